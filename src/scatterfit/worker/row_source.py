"""The input rows of a run, read from the store by the data layer in threads. Imports no kernel."""

import asyncio
from collections.abc import AsyncGenerator, Iterator
from concurrent.futures import Executor
from functools import cached_property
from itertools import islice

from scatterfit.core.buffers import Buffer
from scatterfit.core.concurrency import ThreadBridge
from scatterfit.core.input_files import InputFile
from scatterfit.core.rows import RowBatch
from scatterfit.core.schedule import get_holdout_interval
from scatterfit.data.reader import RowReader
from scatterfit.protocol.inputs import Inputs, StoreFileSource
from scatterfit.protocol.replay import ReplayRun
from scatterfit.protocol.run import Run
from scatterfit.protocol.topology import RoundKind

MIN_BATCH_SIZE = 5 << 19
"""Smaller batches are joined, because each costs four handoffs between threads."""
JOINED_SIZE = 8 << 20
MAX_JOINED_COUNT = 8


class _GatedFileSource(StoreFileSource):
    """Downloads at once, but returns the bytes only after `gate` is set."""

    def __init__(self, run: Run, bridge: ThreadBridge, gate: asyncio.Event) -> None:
        super().__init__(run.client, bridge, run.keys, run.has_replay_inputs)
        self._run = run
        self._gate = gate

    async def _admit_unconfirmed_log(self, file: InputFile) -> bool:
        return isinstance(self._run, ReplayRun) and await self._run.admit_unconfirmed_log(file)

    async def _read_range(self, file: InputFile, start: int, end: int) -> Buffer:
        data = await super()._read_range(file, start, end)
        await self._gate.wait()
        return data


class StoreRowSource:
    """The `RowSource` of a real worker. Its cursors are usable until `bridge` ends."""

    def __init__(
        self,
        run: Run,
        inputs: Inputs,
        bridge: ThreadBridge,
        executor: Executor,
        has_kernels: asyncio.Event,
    ) -> None:
        """Rows are decoded only after `has_kernels` is set: two threads must not import NumPy."""
        self._run = run
        self._inputs = inputs
        self._executor = executor
        self._has_kernels = has_kernels
        self._files = _GatedFileSource(run, bridge, has_kernels)
        self._last_shard_index: int | None = None

    @property
    def downloaded_bytes(self) -> int:
        return self._files.downloaded_bytes

    async def iterate_batches(
        self, round_index: int, shard_index: int
    ) -> AsyncGenerator[RowBatch, None]:
        batches = self._read_rows(round_index, shard_index)
        while batch := await self._read_batch(batches):
            yield batch

    async def _read_batch(self, batches: Iterator[RowBatch]) -> RowBatch | None:
        train = self._inputs.train
        if train.is_resident or train.order.is_mixed:  # Their readers need NumPy before any bytes.
            await self._has_kernels.wait()
        loop = asyncio.get_running_loop()
        return await loop.run_in_executor(self._executor, _join_next_batches, batches)

    @cached_property
    def _training_reader(self) -> RowReader:
        return RowReader(self._inputs.train, self._run.spec.shard_count, self._files)

    @cached_property
    def _holdout_reader(self) -> RowReader | None:
        holdout = self._inputs.holdout
        return RowReader(holdout, self._run.spec.shard_count, self._files) if holdout else None

    def _read_rows(self, round_index: int, shard_index: int) -> Iterator[RowBatch]:
        spec = self._run.spec
        if self._run.topology.get_round_kind(round_index) is RoundKind.TRAINING:
            # A worker that alternates between shards would hold the downloads of each.
            reads_ahead = self._last_shard_index in (None, shard_index)
            self._last_shard_index = shard_index
            task = (round_index, shard_index)
            yield from self._training_reader.read_round(spec.job.training, *task, reads_ahead)
        elif reader := self._holdout_reader:
            yield from reader.read_rows(get_holdout_interval(spec.shard_count, shard_index))


def _join_next_batches(batches: Iterator[RowBatch]) -> RowBatch | None:
    """An empty batch reports progress, and so is not delayed."""
    parts = []
    for batch in islice(batches, MAX_JOINED_COUNT):
        parts.append(batch)
        if not batch.row_count or batch.size >= MIN_BATCH_SIZE:
            break
        if sum(part.size for part in parts) >= JOINED_SIZE:
            break
    if not parts:
        return None
    from scatterfit.data.batches import concatenate_batches

    return concatenate_batches(parts)
