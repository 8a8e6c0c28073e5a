"""The tasks of `reference.py`, for one of its threads or processes."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from itertools import chain
from pathlib import Path
from typing import TypeVar

from scatterfit.config.data import DataConfig
from scatterfit.config.model import ModelConfig, ResolvedTraining
from scatterfit.core.buffers import Buffer
from scatterfit.core.dropped_rows import DroppedRowCounter
from scatterfit.core.grid import Grid
from scatterfit.core.input_files import FileSource
from scatterfit.core.memory import retain_freed_memory
from scatterfit.core.model import Contribution, Model, Replica, SliceState, WorkingSet
from scatterfit.core.rows import InputSummary, RowBatch
from scatterfit.core.schedule import Interval, get_holdout_interval
from scatterfit.core.set_aside import SetAsidePlan
from scatterfit.core.statistics import Statistics
from scatterfit.data.dataset import Dataset
from scatterfit.data.holdout.set_aside import RowSplitter, SetAsideRows, decode_set_aside
from scatterfit.data.negatives.training_reader import TrainingReader
from scatterfit.data.reader import RowReader
from scatterfit.models.embeddings.sliced_version import SlicedVersion
from scatterfit.models.embeddings.table_model import TableModel
from scatterfit.models.evaluation.final_evaluation import Evaluator
from scatterfit.models.factory import create_model
from scatterfit.models.interface.warm_start import remove_warm_start

Rows = TypeVar("Rows", bound=RowBatch | SetAsideRows)
RoundReader = Callable[[int, int], Iterator[RowBatch]]
"""Yields the rows of a round index and a shard index."""
IntervalReader = Callable[[Interval], Iterator[RowBatch]]


@dataclass(frozen=True)
class SetAsideFiles:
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


@dataclass(frozen=True)
class TaskRunner:
    """Trains or evaluates one shard at a time."""

    model: Model
    read_train: RoundReader
    read_holdout: IntervalReader | None
    set_aside: SetAsideFiles
    states: list[SliceState | None]
    """One per slice. The runners of one process share the list."""
    replica: Replica | None
    """Without one, each task holds its rows and gathers its working set from `states`."""

    def train_shard(self, shard_index: int, history: Sequence[Statistics]) -> Contribution:
        dropped = DroppedRowCounter()
        batches = dropped.observe_batches(self.read_train(len(history) + 1, shard_index))
        batches = self.set_aside.split_batches(batches, shard_index, history)
        working_set, rows = self._open_working_set(batches)
        result = working_set.train_shard(rows, shard_index, history)
        return Contribution(result.sections, dropped.add_counts(result.statistics))

    def evaluate_shard(self, shard_index: int, evaluator: Evaluator) -> tuple[Buffer, int]:
        """Return the shard's evaluation, and the number of skipped rows in a separate holdout."""
        dropped = DroppedRowCounter()
        interval = get_holdout_interval(len(self.states), shard_index)
        holdout = dropped.observe_batches(self.read_holdout(interval) if self.read_holdout else ())
        rows: Iterable[SetAsideRows | RowBatch]
        rows = chain(self.set_aside.iterate_rows(shard_index), holdout)
        return evaluator.evaluate_shard(*self._open_working_set(rows)), dropped.skipped_count

    def sum_sections(self, slice_group_index: int, sections: Sequence[Buffer]) -> Sequence[Buffer]:
        return self.model.sum_sections(slice_group_index, sections)

    def merge_slice(
        self, slice_index: int, sections: Sequence[Buffer], history: Sequence[Statistics]
    ) -> Buffer:
        """Advance the slice's state, and return its delta if replicas need it."""
        parent = self.states[slice_index]
        self.states[slice_index], delta = self.model.merge_slice(
            slice_index, parent, sections, history
        )
        return delta if self.replica else b""

    def apply_deltas(self, deltas: Sequence[Buffer]) -> None:
        if self.replica:
            for slice_index, delta in enumerate(deltas):
                self.replica.apply_delta(slice_index, delta)

    def get_parameters(self, slice_index: int) -> Buffer:
        """Return those of a slice that this runner has merged."""
        state = self.states[slice_index]
        assert state is not None
        return state.parameters

    def get_version(self) -> SlicedVersion:
        model = remove_warm_start(self.model)
        assert isinstance(model, TableModel)
        return SlicedVersion(model, [state.parameters for state in self.states if state])

    def _open_working_set(self, rows: Iterable[Rows]) -> tuple[WorkingSet, Iterable[Rows]]:
        """Return the replica or a new working set, and `rows` again."""
        if self.replica:
            return self.replica, rows
        rows = list(rows)
        batches = chain.from_iterable(map(_list_batches, rows))
        return self.get_version().create_working_set(batches), rows


def create_process_runner(
    model_config: ModelConfig,
    training: ResolvedTraining,
    summary: InputSummary,
    grid: Grid,
    train: Dataset,
    holdout: Dataset | None,
    source: FileSource,
    set_aside: SetAsideFiles,
) -> TaskRunner:
    """Return the only runner of a new process, with a replica. All arguments are picklable."""
    retain_freed_memory()
    model = create_model(model_config, training, summary, grid)
    return TaskRunner(
        model=model,
        read_train=TrainingReader(train, training, set_aside.plan, source).read_round,
        read_holdout=RowReader(holdout, grid.shard_count, source).read_rows if holdout else None,
        set_aside=set_aside,
        states=[None] * grid.shard_count,
        replica=model.create_replica(),
    )


def _list_batches(rows: RowBatch | SetAsideRows) -> list[RowBatch]:
    return [rows] if isinstance(rows, RowBatch) else rows.list_batches()
