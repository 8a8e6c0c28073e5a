"""Input files and the `RowSource` that reads them."""

from __future__ import annotations

import asyncio
import math
import zlib
from collections import deque
from collections.abc import AsyncIterator, Sequence
from random import Random
from typing import TYPE_CHECKING, NamedTuple

from scatterfit.core.buffers import Buffer
from scatterfit.core.input_files import InputFile
from scatterfit.protocol.inputs import read_input_range
from scatterfit.protocol.run import Run
from scatterfit.protocol.versions import read_answer
from scatterfit.storage.interface import Location
from simulation.duplicates import compute_expected_answers

if TYPE_CHECKING:
    from simulation.runtime import SimulatedRuntime
    from simulation.world import World

READ_AHEAD_BYTES = 20 << 20


class Chunk(NamedTuple):
    size: int
    label: tuple[int, int, int]
    """The round index, the shard index and the chunk index."""


class Batch(NamedTuple):
    checksum: int
    """Depends on the chunk's label and on the bytes that were read."""
    round_fraction: float
    """The chunk's size as a fraction of a shard's input in one round."""
    size: int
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
        self.expected_answers: dict[int, list[bytes]] = {}
        self._key_count = 1
        """The `row_count` of the toy input, after the revisions so far."""
        for round_index, exchange in self._scenario.exchanges.items():
            answers, key_count = compute_expected_answers(
                self._list_batches(round_index, index) for index in range(exchange.shard_count)
            )
            self.expected_answers[round_index] = answers
            self._key_count = key_count if exchange.revises_input else self._key_count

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
        reads_input = round_index <= 0 or self._is_training(round_index)
        size = workload.input_bytes if reads_input else workload.holdout_bytes
        count = math.ceil(size / workload.chunk_bytes)
        labels = ((round_index, shard_index, index) for index in range(count))
        return [Chunk(int(size / count), label) for label in labels]

    def select_file(self, chunk: Chunk) -> InputFile:
        return self.files[sum(chunk.label) % len(self.files)]

    def get_stored_size(self, chunk: Chunk) -> int:
        return max(1, chunk.size // self._workload.byte_scale)

    def create_batch(self, chunk: Chunk, data: Buffer, answers: bytes) -> Batch:
        checksum = zlib.crc32(data[:1024], zlib.crc32(repr(chunk.label).encode() + answers))
        return Batch(checksum, chunk.size / self._workload.input_bytes, chunk.size)

    def list_reference_batches(self, round_index: int, shard_index: int) -> list[Batch]:
        """Return the rows that a single machine reads from the unchanged input."""
        return self._list_batches(round_index + self._scenario.base_round_index, shard_index)

    def list_answer_sources(self, round_index: int, shard_index: int) -> list[tuple[int, int]]:
        """Return the round and the shard of each answer on which the rows of a task depend."""
        if round_index > 0 and not self._is_training(round_index):
            return []
        exchanges = self._scenario.exchanges
        shard_count = exchanges.get(round_index, self._scenario).shard_count
        return [
            (index, source_index)
            for index, exchange in exchanges.items()
            if index < round_index
            for source_index in range(shard_index, exchange.shard_count, shard_count)
        ]

    def _is_training(self, round_index: int) -> bool:
        return round_index % (self._scenario.round_count + 1) > 0

    def _list_batches(self, round_index: int, shard_index: int) -> list[Batch]:
        sources = self.list_answer_sources(round_index, shard_index)
        contents = [self.expected_answers[index][source_index] for index, source_index in sources]
        answers = join_answers(contents, self._key_count)
        return [
            self.create_batch(chunk, self._content[: self.get_stored_size(chunk)], answers)
            for chunk in self.list_chunks(round_index, shard_index)
        ]


def join_answers(answers: Sequence[Buffer], key_count: int) -> bytes:
    """Return bytes that depend on both results of the keyed exchange, or none without `answers`."""
    return b"".join(b"%d:%b" % (key_count, answer) for answer in answers)


class SimulatedRowSource:
    def __init__(self, runtime: SimulatedRuntime, run: Run) -> None:
        self._runtime = runtime
        self._run = run
        self._inputs = runtime.world.inputs
        self._workload = runtime.world.scenario.workload
        self.downloaded_bytes = 0

    async def iterate_batches(self, round_index: int, shard_index: int) -> AsyncIterator[Batch]:
        """Read ahead, as the data layer does. After an interruption, those reads run out."""
        chunks = self._inputs.list_chunks(round_index, shard_index)
        run = self._run
        sources = self._inputs.list_answer_sources(round_index, shard_index)
        summary = run.get_inputs(run.topology.get_stage(round_index)).train.summary
        answers = join_answers(
            [await read_answer(run, *source) for source in sources], summary.row_count
        )
        reads: deque[asyncio.Task[Batch]] = deque()
        for index, chunk in enumerate(chunks):
            while len(reads) * chunk.size < READ_AHEAD_BYTES and index + len(reads) < len(chunks):
                next_chunk = chunks[index + len(reads)]
                reads.append(asyncio.create_task(self._read_chunk(next_chunk, answers)))
                reads[-1].add_done_callback(lambda read: read.cancelled() or read.exception())
            yield await reads.popleft()

    async def _read_chunk(self, chunk: Chunk, answers: bytes) -> Batch:
        inputs = self._inputs
        file = inputs.select_file(chunk)
        data = await read_input_range(self._run.client, file, 0, inputs.get_stored_size(chunk))
        self.downloaded_bytes += chunk.size
        await self._runtime.has_kernels.wait()
        batch = inputs.create_batch(chunk, data, answers)
        await self._runtime.consume_cpu(self._workload.parse_seconds * batch.round_fraction)
        return batch
