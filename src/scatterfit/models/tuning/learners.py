"""The sequential learners of trials. Each round of `training` is one block of rows."""

from collections.abc import Iterable
from dataclasses import replace
from functools import partial

import numpy as np

from scatterfit.config.model import ModelConfig, ResolvedTraining
from scatterfit.core.grid import create_grid
from scatterfit.core.model import SliceState
from scatterfit.core.negative_sampling import has_negative_sampling
from scatterfit.core.rows import InputSummary, RowBatch
from scatterfit.core.statistics import Statistics, sum_statistics
from scatterfit.data.negatives.sampler import NegativeSampler
from scatterfit.data.row_weights import collect_unsampled_totals
from scatterfit.kernels.arrays import Floats, allocate_rows
from scatterfit.models.factory import create_model
from scatterfit.models.families.fm.initialization import initialize_values
from scatterfit.models.families.fm.logits import compute_logits
from scatterfit.models.families.fm.shape import LINEAR_SHAPE, create_fm_shape
from scatterfit.models.families.fm.step_sizes import derive_step_settings
from scatterfit.models.families.fm.training import train_batch
from scatterfit.models.families.fm.undo_log import create_undo_log
from scatterfit.models.families.fm.vectors import VectorEncoder
from scatterfit.models.interface.composite import get_intercept_learner


class TableLearner:
    """Trains a table in place. The rounds of one shard would not change its values."""

    def __init__(self, model: ModelConfig, training: ResolvedTraining, summary: InputSummary):
        self._settings = derive_step_settings(training, summary)
        self._shape = shape = create_fm_shape(model.rank) if model.type == "fm" else LINEAR_SHAPE
        hash_bucket_count = max(1, (model.parameter_count or 0) // shape.parameter_count)
        self._table = allocate_rows(hash_bucket_count, shape.min_column_count)
        initialize_values(self._table, range(hash_bucket_count), shape, training.seed)
        self._log = create_undo_log(self._table, shape)
        self._encode_vectors = VectorEncoder(summary.vector_fields).encode_vectors
        self._row_index = 0
        self._sample_block = partial(_sample_block, training, summary)

    def train_block(self, rows: RowBatch) -> Statistics:
        row_index = self._row_index
        self._row_index += rows.row_count
        unsampled: list[Statistics] = []
        batches = collect_unsampled_totals(self._sample_block(rows, row_index), unsampled)
        parts = [
            train_batch(self._table, self._shape, batch, self._settings, row_index, self._log)
            for batch in map(self._encode_vectors, batches)
        ]
        return sum_statistics(parts + unsampled)

    def compute_logits(self, rows: RowBatch) -> Floats:
        rows = self._encode_vectors(rows)
        return compute_logits(self._table, self._shape, float(self._settings.bias), rows)


class RoundLearner:
    """Runs the rounds of any model that has logits."""

    def __init__(self, model: ModelConfig, training: ResolvedTraining, summary: InputSummary):
        self._model = create_model(model, training, summary, create_grid(1))
        self._replica = self._model.create_replica()
        self._state: SliceState | None = None
        self._history: list[Statistics] = []
        self._sample_block = partial(_sample_block, training, summary)

    def train_block(self, rows: RowBatch) -> Statistics:
        batches = self._sample_block(rows, sum_statistics(self._history).row_count)
        contribution = self._replica.train_shard(batches, 0, self._history)
        self._history.append(contribution.statistics)
        sections = contribution.sections
        self._state, delta = self._model.merge_slice(0, self._state, sections, self._history)
        self._replica.apply_delta(0, delta)
        return contribution.statistics

    def compute_logits(self, rows: RowBatch) -> Floats:
        learner = get_intercept_learner(self._replica)
        assert learner is not None
        return learner.compute_logits(rows)


def _sample_block(
    training: ResolvedTraining, summary: InputSummary, rows: RowBatch, first_row_index: int
) -> Iterable[RowBatch]:
    """Apply the job's negative sampling, as the reader of a run does."""
    if not has_negative_sampling(training, summary):
        return [rows]
    rows = replace(rows, positions=first_row_index + np.arange(rows.row_count))
    return NegativeSampler(training, summary).sample_batches([rows])


LEARNER_TYPES: dict[str, type[TableLearner | RoundLearner]] = {
    "fm": TableLearner,
    "linear": TableLearner,
    "deepfm": RoundLearner,
}
