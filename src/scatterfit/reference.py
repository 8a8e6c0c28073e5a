"""The computation of a job in one process, without a store. Workers must match it bit for bit."""

import os
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Executor, ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, replace
from itertools import chain, islice
from pathlib import Path
from queue import SimpleQueue
from tempfile import TemporaryDirectory
from typing import TypeVar

from scatterfit.config.data import DataConfig
from scatterfit.config.model import ModelConfig, ResolvedTraining
from scatterfit.core.buffers import Buffer
from scatterfit.core.concurrency import get_core_count
from scatterfit.core.dropped_rows import DroppedRowCounter
from scatterfit.core.grid import Grid, create_grid, get_max_one_level_shard_count
from scatterfit.core.input_files import FileSource
from scatterfit.core.intercept import InterceptFit
from scatterfit.core.label_counts import check_trained_labels
from scatterfit.core.labels import HeadEvaluation
from scatterfit.core.level_history import LevelHistory
from scatterfit.core.metrics import Metrics
from scatterfit.core.model import Contribution, Model, Replica, SliceState, WorkingSet
from scatterfit.core.profile import InputProfile
from scatterfit.core.rows import InputSummary, RowBatch
from scatterfit.core.schedule import (
    Interval,
    get_holdout_interval,
    sum_first_epoch,
)
from scatterfit.core.segments import SegmentMetrics
from scatterfit.core.set_aside import SetAsidePlan, plan_set_aside
from scatterfit.core.statistics import Statistics, sum_statistics
from scatterfit.data.dataset import Dataset
from scatterfit.data.holdout.set_aside import RowSplitter, SetAsideRows, decode_set_aside
from scatterfit.data.malformed_rows import check_skipped_row_count
from scatterfit.data.negatives.training_reader import TrainingReader
from scatterfit.data.order.revision import InputRevision, revise_dataset
from scatterfit.data.reader import RowReader
from scatterfit.models.embeddings.sliced_version import SlicedVersion
from scatterfit.models.embeddings.table_model import TableModel
from scatterfit.models.evaluation.final_evaluation import Evaluator
from scatterfit.models.evaluation.restart import find_revision
from scatterfit.models.factory import create_model
from scatterfit.models.interface.composite import apply_intercept
from scatterfit.models.interface.family import load_family
from scatterfit.models.interface.warm_start import (
    BaseVersion,
    apply_warm_start,
    get_base_version,
    remove_warm_start,
)
from scatterfit.models.serving.export import has_table_shards
from scatterfit.preparation.join.revision import create_join_revision
from scatterfit.preparation.join.spec import LabelJoin

MEMORY_PER_THREAD = 2**28
MEMORY_PER_THREAD_AND_PARAMETER = 10
"""A replica and its undo log, in bytes. The threads get half of the machine's memory."""
DEFAULT_PARAMETER_COUNT = 50_000_000
MIN_PARALLEL_BLOCK_ROW_COUNT = 400
"""A round encodes `shard_count`² blocks. With less work per block, in rows, threads lose more time
on the GIL than they gain: see journal/client-parallelism.md."""
PARAMETERS_PER_ROW_OF_WORK = 30
"""Merging this many parameters takes about as long as reading and training one row."""

Rows = TypeVar("Rows", bound=RowBatch | SetAsideRows)
RoundReader = Callable[[int, int], Iterator[RowBatch]]
"""Yields the rows of a round index and a shard index."""
IntervalReader = Callable[[Interval], Iterator[RowBatch]]
RoundCallback = Callable[[tuple[Statistics, ...], bool], None]
"""Takes the totals of each finished round, and whether the training has restarted."""


@dataclass(frozen=True)
class ReferenceResult:
    replica: Replica | SlicedVersion
    history: list[Statistics]
    """The totals of each round."""
    metrics: Metrics
    model_digest: str
    holdout_skipped_row_count: int
    segment_metrics: tuple[SegmentMetrics, ...]
    intercept: InterceptFit | None
    profile: InputProfile
    further_heads: tuple[HeadEvaluation, ...]
    revision: InputRevision | None = None
    """Set if the job has a join, or the training has restarted."""


def run_reference(
    model: ModelConfig,
    training: ResolvedTraining,
    summary: InputSummary,
    train: Dataset,
    holdout: Dataset | None,
    source: FileSource,
    thread_count: int | None = None,
    base: BaseVersion | None = None,
    join: LabelJoin | None = None,
    on_round: RoundCallback = lambda *_: None,
    level_histories: tuple[LevelHistory, ...] = (),
) -> ReferenceResult:
    """Train and evaluate with resolved tables. The result does not depend on `thread_count`.

    Memory holds one version, the encoded payloads of one round, and for each thread a replica or,
    if that is large, the rows and the working set of one task.
    """
    grid = create_grid(training.shard_count, get_max_one_level_shard_count(model.type))
    join_revision = None
    plan = plan_set_aside(
        train.config, training, summary, train.parsed_row_size, bool(holdout), level_histories
    )
    if join is not None:
        from scatterfit.preparation.join.local import run_join

        source = joined = run_join(join, train.config, train.files, source, None, thread_count)
        join_revision = create_join_revision(train, joined.counts)
        train = revise_dataset(train, join_revision)
        summary = train.summary
    thread_count = thread_count or choose_thread_count(model, training, summary.row_count)
    read_holdout = RowReader(holdout, grid.shard_count, source).read_rows if holdout else None

    def run_pass(
        dataset: Dataset, summary: InputSummary, is_restarted: bool = False
    ) -> ReferenceResult | InputRevision:
        read_train = TrainingReader(dataset, training, plan, source).read_round
        instance = apply_warm_start(create_model(model, training, summary, grid), base)
        arguments = (read_train, read_holdout, thread_count, dataset.config, plan, dataset)
        has_working_sets = _prefers_working_sets(model, training, summary)
        return run_rounds(
            instance,
            training,
            grid,
            *arguments,
            has_working_sets,
            lambda history: on_round(history, is_restarted),
        )

    result = run_pass(train, summary)
    revision = join_revision
    if isinstance(result, InputRevision):
        revision = result.add_join_counts(join_revision)
        result = run_pass(revise_dataset(train, revision), revision.summary, is_restarted=True)
    assert isinstance(result, ReferenceResult)
    check_trained_labels(model, training, result.history)
    return replace(result, revision=revision)


def run_rounds(
    model: Model,
    training: ResolvedTraining,
    grid: Grid,
    read_train: RoundReader,
    read_holdout: IntervalReader | None,
    thread_count: int,
    data: DataConfig,
    plan: SetAsidePlan | None = None,
    train: Dataset | None = None,
    has_working_sets: bool = False,
    on_round: Callable[[tuple[Statistics, ...]], None] = lambda _: None,
) -> ReferenceResult | InputRevision:
    """Like `run_reference`, for any model and any thread-safe source of rows.

    Without a `plan`, no rows are set aside. Only with `train` can the result be a revision of it.
    """
    thread_count = min(thread_count, grid.shard_count)
    with (
        TemporaryDirectory() as directory,
        ThreadPoolExecutor(thread_count) as trainers,
        ThreadPoolExecutor(thread_count) as mergers,
    ):
        run = _Run(model, grid, trainers, mergers, 0 if has_working_sets else thread_count)
        set_aside = _SetAsideFiles(Path(directory), plan, data)
        try:
            for round_index in range(1, training.round_count + 1):
                run.run_round(read_train, round_index, set_aside)
                totals = sum_first_epoch(run.history, training)
                check_skipped_row_count(totals.skipped_row_count, data)
                on_round(tuple(run.history))
            evaluator = Evaluator(data, training, plan, run.history)
            payloads, skipped_count = run.evaluate_shards(evaluator, read_holdout, set_aside)
        finally:
            trainers.shutdown(cancel_futures=True)
    if train and (revision := find_revision(train, payloads)):
        return revision
    evaluation = evaluator.combine_shards(model, payloads)
    check_skipped_row_count(skipped_count, data)
    replica = run.get_final_model(evaluation.intercept)
    digest = replica.compute_digest()
    return ReferenceResult(
        replica,
        run.history,
        evaluation.metrics,
        digest,
        skipped_count,
        evaluation.segments,
        evaluation.intercept,
        evaluation.profile,
        evaluation.further_heads,
    )


def _prefers_working_sets(
    model: ModelConfig, training: ResolvedTraining, summary: InputSummary
) -> bool:
    """A task with a working set holds its rows, which must be smaller than a replica."""
    value_count = summary.row_count * summary.mean_value_count * training.epoch_count
    task_value_count = value_count / training.shard_count / training.round_count
    return has_table_shards(model) and task_value_count < (model.parameter_count or 0)


def choose_thread_count(model: ModelConfig, training: ResolvedTraining, row_count: int) -> int:
    """Return the number of threads that the cores, the memory and the work of a round allow."""
    if not load_family(model).has_known_size:  # Users' code also shares the global generators.
        return 1
    memory_size = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    parameter_count = model.parameter_count or DEFAULT_PARAMETER_COUNT
    round_work = row_count / training.round_count + parameter_count / PARAMETERS_PER_ROW_OF_WORK
    if round_work < MIN_PARALLEL_BLOCK_ROW_COUNT * training.shard_count**2:
        return 1
    thread_size = MEMORY_PER_THREAD + MEMORY_PER_THREAD_AND_PARAMETER * parameter_count
    return max(1, min(get_core_count(), memory_size // 2 // thread_size))


@dataclass(frozen=True)
class _SetAsideFiles:
    """Keeps the rows that tasks set aside on disk, since a holdout can exceed the memory."""

    directory: Path
    plan: SetAsidePlan | None
    data: DataConfig

    def split_batches(
        self, batches: Iterable[RowBatch], shard_index: int, history: Sequence[Statistics]
    ) -> Iterator[RowBatch]:
        """Yield the rows to train on, and then store what was set aside."""
        if self.plan is None:
            yield from batches
            return
        splitter = RowSplitter(self.plan, self.data, shard_index, history)
        yield from splitter.split_batches(batches)
        if splitter.is_first_epoch:
            (self.directory / f"{len(history)}-{shard_index}").write_bytes(splitter.encode_rows())

    def iterate_rows(self, shard_index: int) -> Iterator[SetAsideRows]:
        for index in range(self.plan.round_count if self.plan else 0):
            yield decode_set_aside((self.directory / f"{index}-{shard_index}").read_bytes())


def _list_batches(rows: RowBatch | SetAsideRows) -> list[RowBatch]:
    return [rows] if isinstance(rows, RowBatch) else rows.list_batches()


class _Run:
    """The latest version, as slice states and as any number of replicas.

    `mergers` sums each shard group while `trainers` continues with the next ones.
    """

    def __init__(
        self, model: Model, grid: Grid, trainers: Executor, mergers: Executor, replica_count: int
    ) -> None:
        self._model = model
        self._grid = grid
        self._trainers = trainers
        self._mergers = mergers
        self._states: list[SliceState | None] = [None] * grid.shard_count
        self.history: list[Statistics] = []
        self.replicas = list(trainers.map(lambda _: model.create_replica(), range(replica_count)))
        self._idle_replicas: SimpleQueue[Replica] = SimpleQueue()
        for replica in self.replicas:
            self._idle_replicas.put(replica)
        if not replica_count and (base := get_base_version(model)):
            unpack_state = self._get_version().model.unpack_state
            indices = range(grid.shard_count)
            self._states = list(mergers.map(lambda i: unpack_state(i, base.read_state(i)), indices))

    def get_final_model(self, intercept: InterceptFit | None) -> Replica | SlicedVersion:
        if self.replicas:
            return apply_intercept(self.replicas[0], intercept)
        return replace(self._get_version(), intercept=intercept)

    def run_round(self, read: RoundReader, round_index: int, set_aside: _SetAsideFiles) -> None:
        def train_shard(shard_index: int) -> Contribution:
            dropped = DroppedRowCounter()
            batches = dropped.observe_batches(read(round_index, shard_index))
            batches = set_aside.split_batches(batches, shard_index, self.history)
            with self._open_working_set(batches) as (working_set, rows):
                result = working_set.train_shard(rows, shard_index, self.history)
            return Contribution(result.sections, dropped.add_counts(result.statistics))

        contributions = self._trainers.map(train_shard, range(self._grid.shard_count))
        statistics: list[Statistics] = []
        merge_inputs: list[Sequence[Buffer]] = []
        for shards in self._grid.shard_groups:
            group = list(islice(contributions, len(shards)))
            statistics += (contribution.statistics for contribution in group)
            sections = [contribution.sections for contribution in group]
            merge_inputs += [self._sum_sections(sections)] if self._grid.is_two_level else sections
        self.history.append(sum_statistics(statistics))
        self._merge_slices(merge_inputs)

    def evaluate_shards(
        self, evaluator: Evaluator, read_holdout: IntervalReader | None, set_aside: _SetAsideFiles
    ) -> tuple[list[Buffer], int]:
        """Return each shard's evaluation, and the number of skipped rows in a separate holdout."""
        shard_count = self._grid.shard_count

        def evaluate_shard(shard_index: int) -> Buffer:
            interval = get_holdout_interval(shard_count, shard_index)
            holdout = read_holdout(interval) if read_holdout else ()
            holdout = dropped[shard_index].observe_batches(holdout)
            rows: Iterable[SetAsideRows | RowBatch]
            rows = chain(set_aside.iterate_rows(shard_index), holdout)
            with self._open_working_set(rows) as (working_set, rows):
                return evaluator.evaluate_shard(working_set, rows)

        dropped = [DroppedRowCounter() for _ in range(shard_count)]
        payloads = list(self._trainers.map(evaluate_shard, range(shard_count)))
        return payloads, sum(counter.skipped_count for counter in dropped)

    @contextmanager
    def _open_working_set(
        self, rows: Iterable[Rows]
    ) -> Iterator[tuple[WorkingSet, Iterable[Rows]]]:
        """Yield an idle replica or a new working set, and `rows` again."""
        if not self.replicas:
            rows = list(rows)
            batches = chain.from_iterable(map(_list_batches, rows))
            yield self._get_version().create_working_set(batches), rows
            return
        replica = self._idle_replicas.get()
        try:
            yield replica, rows
        finally:
            self._idle_replicas.put(replica)

    def _get_version(self) -> SlicedVersion:
        model = remove_warm_start(self._model)
        assert isinstance(model, TableModel)
        return SlicedVersion(model, [state.parameters for state in self._states if state])

    def _sum_sections(self, contributions: list[Sequence[Buffer]]) -> list[Buffer]:
        """Return the partial sum of one shard group for every slice."""
        indices = range(len(self._grid.slice_groups))
        columns = zip(*contributions, strict=True)
        groups = self._mergers.map(self._model.sum_sections, indices, columns)
        return [partial_sum for group in groups for partial_sum in group]

    def _merge_slices(self, inputs: list[Sequence[Buffer]]) -> None:
        def merge_slice(index: int) -> Buffer:
            self._states[index], delta = self._model.merge_slice(
                index, self._states[index], [sections[index] for sections in inputs], self.history
            )
            return delta if self.replicas else b""

        def apply_deltas(replica: Replica) -> None:
            for index, delta in enumerate(deltas):
                replica.apply_delta(index, delta)

        deltas = list(self._mergers.map(merge_slice, range(self._grid.shard_count)))
        list(self._mergers.map(apply_deltas, self.replicas))
