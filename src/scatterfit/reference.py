"""The computation of a job on one machine, without a store. Workers must match it bit for bit."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import Executor, ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import dataclass, replace
from functools import partial
from itertools import chain, islice
from pathlib import Path
from queue import SimpleQueue
from tempfile import TemporaryDirectory
from typing import NamedTuple, TypeVar, cast

from scatterfit.config.data import DataConfig
from scatterfit.config.model import ModelConfig, ResolvedTraining
from scatterfit.config.model_types import BUILT_IN_TYPES
from scatterfit.core.buffers import Buffer
from scatterfit.core.concurrency import get_core_count
from scatterfit.core.grid import Grid, create_grid, get_max_one_level_shard_count
from scatterfit.core.input_files import FileSource
from scatterfit.core.intercept import InterceptFit
from scatterfit.core.label_counts import check_trained_labels
from scatterfit.core.labels import HeadEvaluation
from scatterfit.core.level_history import LevelHistory
from scatterfit.core.memory import read_memory_limit
from scatterfit.core.metrics import Metrics
from scatterfit.core.model import Model, Replica, SliceState
from scatterfit.core.profile import InputProfile
from scatterfit.core.remote_objects import RemoteObject
from scatterfit.core.rows import InputSummary
from scatterfit.core.schedule import (
    sum_first_epoch,
)
from scatterfit.core.segments import SegmentMetrics
from scatterfit.core.set_aside import SetAsidePlan, plan_set_aside
from scatterfit.core.statistics import Statistics, sum_statistics
from scatterfit.data.dataset import Dataset
from scatterfit.data.inspection.order_choice import MAX_RESIDENT_SIZE
from scatterfit.data.malformed_rows import check_skipped_row_count
from scatterfit.data.negatives.training_reader import TrainingReader
from scatterfit.data.order.revision import InputRevision, revise_dataset
from scatterfit.data.reader import RowReader
from scatterfit.data.sources.local import LocalStorage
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
from scatterfit.preparation.lookups.sources import BroadcastSource
from scatterfit.preparation.lookups.spec import LookupInput, index_table_files
from scatterfit.reference_tasks import (
    IntervalReader,
    RoundReader,
    SetAsideFiles,
    TaskRunner,
    create_process_runner,
)

MEMORY_PER_THREAD = 2**28
MEMORY_PER_PROCESS = 640 * 2**20
"""With its own libraries and buffers. It also decodes a resident input for itself."""
MEMORY_PER_RUNNER_AND_PARAMETER = 10
"""A replica and its undo log, in bytes. All runners together get half of the machine's memory."""
DEFAULT_PARAMETER_COUNT = 50_000_000
MIN_PARALLEL_BLOCK_ROW_COUNT = 400
"""A round encodes `shard_count`² blocks. With less work per block, in rows, threads lose more time
on the GIL than they gain: see journal/client-parallelism.md."""
PARAMETERS_PER_ROW_OF_WORK = 30
"""Merging this many parameters takes about as long as reading and training one row."""
MAX_PROCESS_TABLE_SIZE = 128 << 20
"""Each process loads the lookup tables for itself, whereas threads share them."""
MIN_PROCESS_COUNT = 3
MIN_PROCESS_ROW_COUNT = 1_000_000
MIN_PROCESS_TASK_COUNT = 64
"""A small task holds the GIL for most of its time, but a process takes seconds to start."""

Result = TypeVar("Result")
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


class Processes(NamedTuple):
    process_count: int
    create_runner: Callable[[SetAsideFiles], TaskRunner]
    """Picklable. Each process calls it once."""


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
    lookups: Mapping[str, LookupInput] | None = None,
) -> ReferenceResult:
    """Train and evaluate with resolved tables. The result does not depend on `thread_count`.

    Without `thread_count`, a large job of local files uses processes instead of threads. Memory
    holds one version, the encoded payloads of one round, and for each of either a replica or, if
    that is large, the rows and the working set of one task. It also holds all of `lookups`.
    """
    grid = create_grid(training.shard_count, get_max_one_level_shard_count(model.type))
    join_revision = None
    plan = plan_set_aside(
        train.config, training, summary, train.parsed_row_size, bool(holdout), level_histories
    )
    table_files = index_table_files(lookups or {})
    files = chain(train.files, holdout.files if holdout else (), *table_files.values())
    process_source: FileSource | None = None
    is_local = isinstance(source, LocalStorage) and not any(file.bucket for file in files)
    if is_local and thread_count is None and base is None:
        process_source = LocalStorage()
    if lookups:
        source = BroadcastSource(source, train.config, table_files)
        process_source = process_source and BroadcastSource(
            process_source, train.config, table_files
        )
        if sum(table.decoded_size for table in lookups.values()) > MAX_PROCESS_TABLE_SIZE:
            process_source = None
    if join is not None:
        from scatterfit.preparation.join.local import run_join

        source = joined = run_join(join, train.config, train.files, source, None, thread_count)
        if process_source:
            process_source = joined.replace_source(process_source)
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
        process_count = choose_process_count(model, training, summary, dataset.is_resident)
        processes = None
        if process_source and process_count and not has_working_sets:
            inputs = (dataset, holdout, process_source)
            create_runner = partial(create_process_runner, model, training, summary, grid, *inputs)
            processes = Processes(process_count, create_runner)
        return run_rounds(
            instance,
            training,
            grid,
            *arguments,
            has_working_sets,
            lambda history: on_round(history, is_restarted),
            processes,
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
    processes: Processes | None = None,
) -> ReferenceResult | InputRevision:
    """Like `run_reference`, for any model and any thread-safe source of rows.

    Without a `plan`, no rows are set aside. Only with `train` can the result be a revision of it.
    `processes` replace the threads, and must compute the same as `model` and both readers.
    """
    count = min(processes.process_count if processes else thread_count, grid.shard_count)
    with ExitStack() as stack:
        set_aside = SetAsideFiles(Path(stack.enter_context(TemporaryDirectory())), plan, data)
        trainers, mergers = ThreadPoolExecutor(count), ThreadPoolExecutor(count)
        for executor in (mergers, trainers):
            stack.callback(executor.shutdown, cancel_futures=True)
        if processes:
            # Closing them first ends the calls that the executors wait for.
            remotes = [stack.enter_context(closing(RemoteObject())) for _ in range(count)]
            create_runner = partial(processes.create_runner, set_aside)
            list(trainers.map(lambda remote: remote.create_target(create_runner), remotes))
            runners = cast(list[TaskRunner], remotes)
        else:
            states = _read_states(model, grid, mergers, has_working_sets)
            runner = TaskRunner(model, read_train, read_holdout, set_aside, states, replica=None)
            runners = [runner] * count
            if not has_working_sets:
                replicas = trainers.map(lambda _: model.create_replica(), runners)
                runners = [replace(runner, replica=replica) for replica in replicas]
        run = _Run(grid, runners, trainers, mergers)
        for _ in range(training.round_count):
            run.run_round()
            totals = sum_first_epoch(run.history, training)
            check_skipped_row_count(totals.skipped_row_count, data)
            on_round(tuple(run.history))
        evaluator = Evaluator(data, training, plan, run.history)
        payloads, skipped_count = run.evaluate_shards(evaluator)
        final = run.load_replica(model) if processes else runners[0].replica
    if train and (revision := find_revision(train, payloads)):
        return revision
    evaluation = evaluator.combine_shards(model, payloads)
    check_skipped_row_count(skipped_count, data)
    replica: Replica | SlicedVersion
    if final is None:
        replica = replace(runners[0].get_version(), intercept=evaluation.intercept)
    else:
        replica = apply_intercept(final, evaluation.intercept)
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
    value_count = summary.row_count * summary.mean_hash_bucket_count * training.epoch_count
    task_value_count = value_count / training.shard_count / training.round_count
    return has_table_shards(model) and task_value_count < (model.parameter_count or 0)


def choose_thread_count(model: ModelConfig, training: ResolvedTraining, row_count: int) -> int:
    """Return the number of threads that the cores, the memory and the work of a round allow."""
    if not load_family(model).has_known_size:  # Users' code also shares the global generators.
        return 1
    parameter_count = model.parameter_count or DEFAULT_PARAMETER_COUNT
    round_work = row_count / training.round_count + parameter_count / PARAMETERS_PER_ROW_OF_WORK
    if round_work < MIN_PARALLEL_BLOCK_ROW_COUNT * training.shard_count**2:
        return 1
    return _count_affordable_runners(model, MEMORY_PER_THREAD)


def choose_process_count(
    model: ModelConfig, training: ResolvedTraining, summary: InputSummary, is_resident: bool
) -> int:
    """Return the number of processes, or 0 if threads are the better choice."""
    process_size = MEMORY_PER_PROCESS + (MAX_RESIDENT_SIZE if is_resident else 0)
    count = min(_count_affordable_runners(model, process_size), training.shard_count)
    is_large = (
        summary.row_count * training.epoch_count >= MIN_PROCESS_ROW_COUNT
        and training.shard_count * training.round_count >= MIN_PROCESS_TASK_COUNT
    )
    # Another type may exist only in this process, or use several cores itself.
    is_built_in = model.type in BUILT_IN_TYPES and load_family(model).has_hashed_table
    return count if is_large and is_built_in and count >= MIN_PROCESS_COUNT else 0


def _count_affordable_runners(model: ModelConfig, fixed_size: int) -> int:
    parameter_count = model.parameter_count or DEFAULT_PARAMETER_COUNT
    runner_size = fixed_size + MEMORY_PER_RUNNER_AND_PARAMETER * parameter_count
    return max(1, min(get_core_count(), read_memory_limit() // 2 // runner_size))


def _read_states(
    model: Model, grid: Grid, executor: Executor, has_working_sets: bool
) -> list[SliceState | None]:
    """Return the states of version 0. Only the working sets of a warm start need any."""
    if not has_working_sets or not (base := get_base_version(model)):
        return [None] * grid.shard_count
    table_model = remove_warm_start(model)
    assert isinstance(table_model, TableModel)

    def read_state(index: int) -> SliceState:
        return table_model.unpack_state(index, base.read_state(index))

    return list(executor.map(read_state, range(grid.shard_count)))


class _Run:
    """Gives each shard to an idle runner, and each slice always to the same one.

    `mergers` sums each shard group while `trainers` continues with the next ones.
    """

    def __init__(
        self, grid: Grid, runners: Sequence[TaskRunner], trainers: Executor, mergers: Executor
    ) -> None:
        self._grid = grid
        self._runners = runners
        self._trainers = trainers
        self._mergers = mergers
        self.history: list[Statistics] = []
        self._idle_runners: SimpleQueue[TaskRunner] = SimpleQueue()
        for runner in runners:
            self._idle_runners.put(runner)

    def run_round(self) -> None:
        contributions = self._map_shards(
            lambda runner, index: runner.train_shard(index, self.history)
        )
        statistics: list[Statistics] = []
        merge_inputs: list[Sequence[Buffer]] = []
        for shards in self._grid.shard_groups:
            group = list(islice(contributions, len(shards)))
            statistics += (contribution.statistics for contribution in group)
            sections = [contribution.sections for contribution in group]
            merge_inputs += [self._sum_sections(sections)] if self._grid.is_two_level else sections
        self.history.append(sum_statistics(statistics))
        self._merge_slices(merge_inputs)

    def evaluate_shards(self, evaluator: Evaluator) -> tuple[list[Buffer], int]:
        """Return each shard's evaluation, and the number of skipped rows in a separate holdout."""
        results = list(
            self._map_shards(lambda runner, index: runner.evaluate_shard(index, evaluator))
        )
        return [payload for payload, _ in results], sum(count for _, count in results)

    def load_replica(self, model: Model) -> Replica:
        """Return the latest version in this process."""
        replica = model.create_replica()
        for index in range(self._grid.shard_count):
            replica.load_slice(index, self._get_owner(index).get_parameters(index))
        return replica

    def _get_owner(self, index: int) -> TaskRunner:
        return self._runners[index % len(self._runners)]

    def _map_shards(self, function: Callable[[TaskRunner, int], Result]) -> Iterator[Result]:
        def call_function(shard_index: int) -> Result:
            runner = self._idle_runners.get()
            try:
                return function(runner, shard_index)
            finally:
                self._idle_runners.put(runner)

        return self._trainers.map(call_function, range(self._grid.shard_count))

    def _sum_sections(self, contributions: list[Sequence[Buffer]]) -> list[Buffer]:
        """Return the partial sum of one shard group for every slice."""

        def sum_column(index: int) -> Sequence[Buffer]:
            column = [sections[index] for sections in contributions]
            return self._get_owner(index).sum_sections(index, column)

        groups = self._mergers.map(sum_column, range(len(self._grid.slice_groups)))
        return [partial_sum for group in groups for partial_sum in group]

    def _merge_slices(self, inputs: list[Sequence[Buffer]]) -> None:
        def merge_slice(index: int) -> Buffer:
            column = [sections[index] for sections in inputs]
            return self._get_owner(index).merge_slice(index, column, self.history)

        deltas = list(self._mergers.map(merge_slice, range(self._grid.shard_count)))
        list(self._mergers.map(lambda runner: runner.apply_deltas(deltas), self._runners))
