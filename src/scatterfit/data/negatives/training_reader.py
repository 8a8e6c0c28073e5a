"""Reads the rows of a run's training tasks, and samples them if the job does. Imports no kernel."""

import dataclasses
from collections.abc import Iterable, Iterator
from itertools import chain

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.input_files import FileSource
from scatterfit.core.negative_sampling import has_negative_sampling
from scatterfit.core.rows import RowBatch
from scatterfit.core.schedule import get_epoch_index
from scatterfit.core.set_aside import SetAsidePlan
from scatterfit.data.dataset import Dataset
from scatterfit.data.reader import RowReader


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
        self._reader = RowReader(
            dataset, training.shard_count, source, None, self._is_sampled, read_ahead_size
        )

    def read_round(
        self, round_index: int, shard_index: int, reads_ahead: bool = False
    ) -> Iterator[RowBatch]:
        """Like `RowReader.read_round`, without the rows that negative sampling drops."""
        batches = self._reader.read_round(self._training, round_index, shard_index, reads_ahead)
        return self._sample_task(batches, round_index, shard_index) if self._is_sampled else batches

    def _sample_task(
        self, batches: Iterator[RowBatch], round_index: int, shard_index: int
    ) -> Iterator[RowBatch]:
        # A worker downloads the first rows while another thread imports NumPy.
        if (first_batch := next(batches, None)) is None:
            return
        from scatterfit.data.negatives.sampler import NegativeSampler

        epoch_index = get_epoch_index(self._training, round_index)
        sampler = NegativeSampler(self._training, self._dataset.summary, epoch_index)
        batches = chain([first_batch], batches)
        del first_batch
        yield from sampler.sample_batches(self._set_rows_aside(batches, round_index, shard_index))

    def _set_rows_aside(
        self, batches: Iterable[RowBatch], round_index: int, shard_index: int
    ) -> Iterator[RowBatch]:
        """The holdout, the intercept's sample and the profile need the rows before sampling."""
        from scatterfit.data.batches import create_empty_batch
        from scatterfit.data.holdout.set_aside import EncodedSetAside, RowSplitter

        if self._plan is None:
            yield from batches
            return
        splitter = RowSplitter(self._plan, self._dataset.config, shard_index, (), round_index)
        yield from splitter.split_batches(batches)
        if splitter.is_first_epoch:
            observations = (EncodedSetAside(splitter.encode_rows()),)
            no_rows = create_empty_batch(self._dataset.columns)
            yield dataclasses.replace(no_rows, observations=observations)
