"""Everything that a task does with all its rows, before negative sampling drops most of them."""

from dataclasses import replace

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.rows import RowBatch
from scatterfit.core.schedule import get_epoch_index
from scatterfit.core.set_aside import SetAsidePlan
from scatterfit.data.batches import create_empty_batch
from scatterfit.data.dataset import Dataset
from scatterfit.data.holdout.set_aside import EncodedSetAside, RowSplitter
from scatterfit.data.negatives.sampler import NegativeSampler


class TaskSampler:
    """Sets aside the holdout and the intercept's sample, counts the profile, and then samples.

    So those are the same as without sampling, and being set aside never makes a row train.
    """

    def __init__(
        self,
        dataset: Dataset,
        training: ResolvedTraining,
        plan: SetAsidePlan | None,
        round_index: int,
        shard_index: int,
    ) -> None:
        self._columns = dataset.columns
        epoch_index = get_epoch_index(training, round_index)
        self._sampler = NegativeSampler(training, dataset.summary, epoch_index)
        self._splitter = None
        if plan is not None:
            self._splitter = RowSplitter(plan, dataset.config, shard_index, (), round_index)

    def sample_batch(self, batch: RowBatch) -> RowBatch:
        """Return the rows that any head trains on."""
        if self._splitter is None:
            return self._sampler.sample_batch(batch)
        return self._splitter.split_batch(batch, self._sampler.sample_batch)

    def create_last_batch(self) -> RowBatch:
        """Return no rows, with the totals of the dropped ones and with what was set aside."""
        no_rows = self._sampler.sample_batch(create_empty_batch(self._columns))
        observations: list[object] = [self._sampler.get_totals()]
        if self._splitter and self._splitter.is_first_epoch:
            observations.append(EncodedSetAside(self._splitter.encode_rows()))
        return replace(no_rows, observations=tuple(observations))
