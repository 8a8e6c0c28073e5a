"""The input rows of a run, read from the store by the data layer in threads. Imports no kernel."""

import asyncio
from collections.abc import Callable, Sequence
from concurrent.futures import Executor
from typing import Any, Protocol, TypeVar

import msgspec

from scatterfit.core.concurrency import ThreadBridge
from scatterfit.core.rows import RowBatch
from scatterfit.core.schedule import (
    get_holdout_interval,
    list_shard_intervals,
)
from scatterfit.data.input_index import InputIndex, build_input_index, list_chunks, read_chunk
from scatterfit.protocol.inputs import Inputs, StoreInputStorage
from scatterfit.protocol.records import retry_corrupt_read
from scatterfit.protocol.run import Run
from scatterfit.protocol.topology import RoundKind

Result = TypeVar("Result")


class Chunk(Protocol):
    @property
    def size(self) -> int:
        """The number of bytes to download."""


class StoreRowSource:
    """The `RowSource` of a real worker."""

    def __init__(
        self, run: Run, inputs: Inputs, executor: Executor, has_kernels: asyncio.Event | None = None
    ) -> None:
        """Chunks are parsed only after `has_kernels`, if any, is set."""
        self._has_kernels = has_kernels
        self._run = run
        self._inputs = inputs
        self._executor = executor
        self._input_indices: list[InputIndex] = []

    async def stage_shard(self, shard_index: int, on_progress: Callable[[], None]) -> bytes:
        def stage_datasets(storage: StoreInputStorage) -> list[bytes]:
            from scatterfit.data.staging.shards import stage_shard

            shard_count = self._run.spec.shard_count
            lifetime_seconds = self._run.spec.job.workers.lifetime_seconds
            return [
                stage_shard(
                    dataset, shard_index, shard_count, storage, lifetime_seconds, on_progress
                )
                for dataset in self._inputs.list_datasets()
            ]

        return msgspec.msgpack.encode(await self._run_in_thread(stage_datasets))

    def set_staged(self, staged: Sequence[bytes]) -> None:
        shards = [msgspec.msgpack.decode(output, type=list[bytes]) for output in staged]
        self._input_indices = [
            build_input_index(dataset, [shard[index] for shard in shards])
            for index, dataset in enumerate(self._inputs.list_datasets())
        ]

    def list_chunks(self, round_index: int, shard_index: int) -> Sequence[Chunk]:
        spec = self._run.spec
        if self._run.topology.get_round_kind(round_index) is RoundKind.TRAINING:
            intervals = list_shard_intervals(spec.job.training, round_index, shard_index)
            return [
                chunk for part in intervals for chunk in list_chunks(self._input_indices[0], *part)
            ]
        if self._inputs.holdout is None:
            return []
        interval = get_holdout_interval(spec.shard_count, shard_index)
        return list_chunks(self._input_indices[1], *interval)

    async def read_chunk(self, round_index: int, chunk: Any) -> RowBatch:
        is_holdout = self._run.topology.get_round_kind(round_index) is RoundKind.EVALUATION
        input_index = self._input_indices[1 if is_holdout else 0]
        with ThreadBridge() as bridge:

            def read_rows(storage: StoreInputStorage) -> RowBatch:
                if (event := self._has_kernels) is None or event.is_set():
                    return read_chunk(input_index, chunk, storage)
                return read_chunk(input_index, chunk, storage, lambda: bridge.run(event.wait()))

            return await retry_corrupt_read(lambda: self._run_in_thread(read_rows))

    async def _run_in_thread(self, function: Callable[[StoreInputStorage], Result]) -> Result:
        with ThreadBridge() as bridge:
            storage = StoreInputStorage(self._run.client, self._run.keys, bridge)
            loop = asyncio.get_running_loop()
            return await loop.run_in_executor(self._executor, function, storage)
