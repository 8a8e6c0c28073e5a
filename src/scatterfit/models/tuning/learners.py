"""The sequential learners of trials. Each round of `training` is one block of rows."""

from scatterfit.config.model import ModelConfig, ResolvedTraining
from scatterfit.core.grid import create_grid
from scatterfit.core.model import SliceState
from scatterfit.core.rows import InputSummary, RowBatch
from scatterfit.core.statistics import Statistics
from scatterfit.kernels.arrays import Floats, allocate_rows
from scatterfit.models.factory import create_model
from scatterfit.models.families.fm.initialization import initialize_values
from scatterfit.models.families.fm.logits import compute_logits
from scatterfit.models.families.fm.shape import LINEAR_SHAPE, create_fm_shape
from scatterfit.models.families.fm.step_sizes import derive_step_settings
from scatterfit.models.families.fm.training import train_batch
from scatterfit.models.families.fm.undo_log import create_undo_log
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
        self._row_index = 0

    def train_block(self, rows: RowBatch) -> Statistics:
        row_index = self._row_index
        self._row_index += rows.row_count
        return train_batch(self._table, self._shape, rows, self._settings, row_index, self._log)

    def compute_logits(self, rows: RowBatch) -> Floats:
        return compute_logits(self._table, self._shape, float(self._settings.bias), rows)


class RoundLearner:
    """Runs the rounds of any model that has logits."""

    def __init__(self, model: ModelConfig, training: ResolvedTraining, summary: InputSummary):
        self._model = create_model(model, training, summary, create_grid(1))
        self._replica = self._model.create_replica()
        self._state: SliceState | None = None
        self._history: list[Statistics] = []

    def train_block(self, rows: RowBatch) -> Statistics:
        contribution = self._replica.train_shard([rows], 0, self._history)
        self._history.append(contribution.statistics)
        sections = contribution.sections
        self._state, delta = self._model.merge_slice(0, self._state, sections, self._history)
        self._replica.apply_delta(0, delta)
        return contribution.statistics

    def compute_logits(self, rows: RowBatch) -> Floats:
        learner = get_intercept_learner(self._replica)
        assert learner is not None
        return learner.compute_logits(rows)


LEARNER_TYPES: dict[str, type[TableLearner | RoundLearner]] = {
    "fm": TableLearner,
    "linear": TableLearner,
    "deepfm": RoundLearner,
}
