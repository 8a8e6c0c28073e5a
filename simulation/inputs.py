"""Input files and the `RowSource` that reads them."""

from __future__ import annotations

import math
import zlib
from collections.abc import Callable, Sequence
from random import Random
from typing import TYPE_CHECKING, NamedTuple

from scatterfit.core.buffers import Buffer
from scatterfit.core.input_files import InputFile
from scatterfit.errors import ModelError
from scatterfit.protocol.inputs import read_input_range
from scatterfit.protocol.run import Run
from scatterfit.protocol.topology import RoundKind, get_round_kind
from scatterfit.storage.interface import Location

if TYPE_CHECKING:
    from simulation.runtime import SimulatedRuntime
    from simulation.world import World


class Chunk(NamedTuple):
    size: int
    label: tuple[int, int, int]
    """The round index, the shard index and the chunk index."""


class Batch(NamedTuple):
    checksum: int
    """Depends on the chunk's label and on the bytes that were read."""
    round_fraction: float
    """The chunk's size as a fraction of a shard's input in one round."""
    skipped_row_count: int = 0


class InputFiles:
    """One file per input bucket. Every chunk reads the start of a file."""

    def __init__(self, world: World) -> None:
        self._world = world
        self._scenario = world.scenario
        self._workload = world.scenario.workload
        self._size = math.ceil(self._workload.chunk_bytes / self._workload.byte_scale)
        self._content = b"\0" + Random(0).randbytes(self._size - 1)
        self.files = self._write_files()

    def _write_files(self) -> list[InputFile]:
        files = []
        for index in range(self._scenario.input_bucket_count):
            location = Location(f"logs-{index}", "input")
            self._world.store.write_object(location, self._content)
            etag = self._world.store.objects[location].info.etag
            files.append(InputFile("input", self._size, *location, etag))
        return files

    def list_chunks(self, round_index: int, shard_index: int) -> list[Chunk]:
        workload = self._workload
        is_training = get_round_kind(round_index, self._scenario.round_count) is RoundKind.TRAINING
        size = workload.input_bytes if is_training else workload.holdout_bytes
        count = math.ceil(size / workload.chunk_bytes)
        labels = ((round_index, shard_index, index) for index in range(count))
        return [Chunk(int(size / count), label) for label in labels]

    def get_stored_size(self, chunk: Chunk) -> int:
        return max(1, chunk.size // self._workload.byte_scale)

    def create_batch(self, chunk: Chunk, data: Buffer) -> Batch:
        checksum = zlib.crc32(data[:1024], zlib.crc32(repr(chunk.label).encode()))
        return Batch(checksum, chunk.size / self._workload.input_bytes)

    def list_reference_batches(self, round_index: int, shard_index: int) -> list[Batch]:
        """Return the rows that a single machine reads from the unchanged input."""
        chunks = self.list_chunks(round_index, shard_index)
        return [self.create_batch(c, self._content[: self.get_stored_size(c)]) for c in chunks]


class SimulatedRowSource:
    def __init__(self, runtime: SimulatedRuntime, run: Run) -> None:
        self._runtime = runtime
        self._run = run
        self._inputs = runtime.world.inputs
        self._workload = runtime.world.scenario.workload

    async def stage_shard(self, shard_index: int, on_progress: Callable[[], None]) -> bytes:
        await self._runtime.processor.consume(self._workload.stage_seconds)
        return str(shard_index).encode()

    def set_staged(self, staged: Sequence[bytes]) -> None:
        shards = range(self._run.spec.shard_count if self._run.spec.needs_staging else 0)
        if [int(output) for output in staged] != list(shards):
            raise ModelError(f"staged = {staged} is not one output per shard")

    def list_chunks(self, round_index: int, shard_index: int) -> list[Chunk]:
        return self._inputs.list_chunks(round_index, shard_index)

    async def read_chunk(self, round_index: int, chunk: Chunk) -> Batch:
        inputs = self._inputs
        file = inputs.files[sum(chunk.label) % len(inputs.files)]
        data = await read_input_range(self._run.client, file, 0, inputs.get_stored_size(chunk))
        await self._runtime.has_kernels.wait()
        batch = inputs.create_batch(chunk, data)
        await self._runtime.processor.consume(self._workload.parse_seconds * batch.round_fraction)
        return batch
