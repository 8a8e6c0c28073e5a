"""The input rows of a run, read from the store by the data layer in threads. Imports no kernel."""

import asyncio
from collections.abc import AsyncGenerator, Iterator
from concurrent.futures import Executor
from functools import cached_property, partial
from itertools import islice

from scatterfit.config.job import PlannedJob
from scatterfit.core.buffers import Buffer
from scatterfit.core.concurrency import ThreadBridge
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.core.negative_sampling import estimate_trained_fraction
from scatterfit.core.rows import RowBatch
from scatterfit.core.schedule import get_holdout_interval, get_round_fraction
from scatterfit.data.dataset import Dataset
from scatterfit.data.negatives.training_reader import TrainingReader
from scatterfit.data.reader import RowReader
from scatterfit.preparation.join.reading import iterate_source_keys
from scatterfit.preparation.lookups.row_selection import create_selections, iterate_source_rows
from scatterfit.preparation.lookups.spec import select_exchanged
from scatterfit.protocol.inputs import StoreFileSource
from scatterfit.protocol.join import open_joined_source
from scatterfit.protocol.lookups import (
    create_block_plan,
    open_broadcast_source,
    open_exchanged_source,
)
from scatterfit.protocol.replay import ReplayRun
from scatterfit.protocol.run import Run
from scatterfit.protocol.stages import LOOKUP_EXCHANGE, Stage, StageKind
from scatterfit.worker.budget import plan_memory_budget, plan_read_ahead
from scatterfit.worker.scored_rows import BatchWithColumns, iterate_scored_rows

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
        bridge: ThreadBridge,
        executor: Executor,
        has_kernels: asyncio.Event,
    ) -> None:
        """Rows are decoded only after `has_kernels` is set: two threads must not import NumPy."""
        self._run = run
        self._training_readers: dict[range, TrainingReader] = {}
        self._holdout_readers: dict[range, RowReader] = {}
        self._executor = executor
        self._has_kernels = has_kernels
        self._files = _GatedFileSource(run, bridge, has_kernels)
        self._bridge = bridge
        self._joined_files: FileSource | None = None
        self._prepared_files: FileSource | None = None
        """With the answers of all stages before the training."""
        self._last_shard_index: int | None = None

    @property
    def downloaded_bytes(self) -> int:
        return self._files.downloaded_bytes

    @cached_property
    def _broadcast_files(self) -> FileSource:
        stage = self._run.topology.stages[0]
        return open_broadcast_source(self._run.get_inputs(stage), self._files)

    async def iterate_batches(
        self, round_index: int, shard_index: int
    ) -> AsyncGenerator[RowBatch, None]:
        stage = self._run.topology.get_stage(round_index)
        train = self._run.get_inputs(stage).train
        # These readers need NumPy before any bytes.
        if train.is_resident or train.order.is_mixed or train.config.lookups:
            await self._has_kernels.wait()
        if stage.spec.exchange_name == LOOKUP_EXCHANGE:
            batches = self._read_lookup_rows(stage, shard_index, await self._open_joined_files())
        elif stage.kind is StageKind.KEYED_EXCHANGE:
            batches = self._read_keys(stage, shard_index)
        elif scoring := self._run.spec.scoring:
            batches = iterate_scored_rows(scoring, train, shard_index, self._broadcast_files)
        else:
            if self._prepared_files is None:
                files = await self._open_joined_files()
                files = await open_exchanged_source(self._run, files, self._bridge)
                self._prepared_files = self._prepared_files or files
            is_training = stage.kind is StageKind.TRAINING
            read_rows = self._read_training_rows if is_training else self._read_holdout_rows
            batches = self._join_batches(read_rows(stage, round_index, shard_index))
        while batch := await self._read_batch(batches):
            yield batch

    async def _open_joined_files(self) -> FileSource:
        if self._joined_files is None:
            files = await open_joined_source(self._run, self._broadcast_files, self._bridge)
            self._joined_files = self._joined_files or files
        return self._joined_files

    async def _read_batch(self, batches: Iterator[RowBatch]) -> RowBatch | None:
        loop = asyncio.get_running_loop()
        return await loop.run_in_executor(self._executor, lambda: next(batches, None))

    def _join_batches(self, batches: Iterator[RowBatch]) -> Iterator[RowBatch]:
        return iter(partial(_join_next_batches, batches), None)

    def _read_keys(self, stage: Stage, shard_index: int) -> Iterator[RowBatch]:
        join = self._run.get_inputs(stage).join
        assert join is not None
        shard_count = len(stage.graph.shards)
        yield from iterate_source_keys(join, shard_index, shard_count, self._broadcast_files)

    def _read_lookup_rows(
        self, stage: Stage, shard_index: int, source: FileSource
    ) -> Iterator[RowBatch]:
        inputs = self._run.get_inputs(stage)
        datasets, tables = inputs.list_datasets(), select_exchanged(inputs.lookups)
        selections = create_selections(datasets, tables, self._run.spec.job.training)
        shares = create_block_plan(inputs, stage), shard_index, len(stage.graph.shards)
        for batch in iterate_source_rows(datasets, selections, tables, *shares, source):
            yield BatchWithColumns(**vars(batch))

    def _read_training_rows(
        self, stage: Stage, round_index: int, shard_index: int
    ) -> Iterator[RowBatch]:
        # A worker that alternates between shards would hold the downloads of each.
        reads_ahead = self._last_shard_index in (None, shard_index)
        self._last_shard_index = shard_index
        # A reader keeps its cursors between tasks, until another stage of its kind begins.
        if (reader := self._training_readers.get(stage.rounds)) is None:
            assert self._prepared_files is not None
            spec = self._run.spec
            train = self._run.get_inputs(stage).train
            arguments = (spec.set_aside, self._prepared_files, _choose_read_ahead(spec.job, train))
            reader = TrainingReader(train, spec.job.training, *arguments)
            self._training_readers = {stage.rounds: reader}
        schedule_index = stage.get_schedule_index(round_index)
        yield from reader.read_round(schedule_index, shard_index, reads_ahead)

    def _read_holdout_rows(
        self, stage: Stage, round_index: int, shard_index: int
    ) -> Iterator[RowBatch]:
        if (holdout := self._run.get_inputs(stage).holdout) is None:
            return
        shard_count = stage.graph.grid.shard_count
        if (reader := self._holdout_readers.get(stage.rounds)) is None:
            assert self._prepared_files is not None
            reader = RowReader(holdout, shard_count, self._prepared_files)
            self._holdout_readers = {stage.rounds: reader}
        yield from reader.read_rows(get_holdout_interval(shard_count, shard_index))


def _choose_read_ahead(job: PlannedJob, train: Dataset) -> int:
    """Return `RowRequest.read_ahead_size`. Other workers keep the link busy by parsing ahead."""
    training = job.training
    if not job.workers.has_working_sets or job.workers.count < training.shard_count:
        return 0
    fractions = (get_round_fraction(training, index + 1) for index in range(training.round_count))
    task_share = float(max(fractions)) / training.shard_count
    row_size = estimate_trained_fraction(training, train.summary) * train.parsed_row_size
    budget = plan_memory_budget(job, 1, job.workers.memory_mb)
    row_bytes = task_share * train.summary.row_count * row_size
    read_bytes = task_share * train.size * train.layout.read_fraction
    return plan_read_ahead(budget, row_bytes, read_bytes).distance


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
