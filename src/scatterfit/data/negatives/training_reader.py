"""Reads the rows of a run's training tasks, and samples them if the job does. Imports no kernel."""

from collections.abc import Iterator
from functools import cache
from typing import TYPE_CHECKING

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.input_files import FileSource
from scatterfit.core.negative_sampling import estimate_trained_fraction, has_negative_sampling
from scatterfit.core.rows import RowBatch
from scatterfit.core.set_aside import SetAsidePlan
from scatterfit.data.dataset import Dataset
from scatterfit.data.reader import RowReader

if TYPE_CHECKING:
    from scatterfit.data.negatives.task_sampler import TaskSampler


class TrainingReader:
    """Several threads may read different shards."""

    def __init__(
        self,
        dataset: Dataset,
        training: ResolvedTraining,
        plan: SetAsidePlan | None,
        source: FileSource,
        read_ahead_size: int = 0,
    ) -> None:
        """`read_ahead_size` is that of `RowRequest`."""
        self._dataset = dataset
        self._training = training
        self._plan = plan
        self._is_sampled = has_negative_sampling(training, dataset.summary)
        fraction = None
        if self._is_sampled:
            fraction = estimate_trained_fraction(training, dataset.summary)
        self._reader = RowReader(
            dataset, training.shard_count, source, None, fraction, read_ahead_size
        )

    def read_round(
        self, round_index: int, shard_index: int, reads_ahead: bool = False
    ) -> Iterator[RowBatch]:
        """Like `RowReader.read_round`, without the rows that negative sampling drops."""
        task = (self._training, round_index, shard_index, reads_ahead)
        if not self._is_sampled:
            yield from self._reader.read_round(*task)
            return

        @cache  # A worker downloads the first rows while another thread imports NumPy.
        def get_sampler() -> "TaskSampler":
            from scatterfit.data.negatives.task_sampler import TaskSampler

            return TaskSampler(self._dataset, self._training, self._plan, round_index, shard_index)

        yield from self._reader.read_round(*task, lambda batch: get_sampler().sample_batch(batch))
        if get_sampler.cache_info().currsize:
            yield get_sampler().create_last_batch()
