"""`ConvergenceRule` for a table that row-wise AdaGrad trains. Does not import PyTorch.

A module's curvature is unknown, and the squared gradient estimates it.
"""

from collections.abc import Sequence

import numpy as np

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.rows import InputSummary
from scatterfit.core.schedule import count_rounds
from scatterfit.core.statistics import Statistics
from scatterfit.exchange.columns import ColumnEncodings, ColumnGroup, Kind
from scatterfit.kernels.arrays import Floats
from scatterfit.models.families.pytorch.type_settings import NetworkSettings
from scatterfit.models.network.rounds import list_round_plans
from scatterfit.models.network.table_rule import ConvergenceRule, ParameterGroup

INITIAL_ACCUMULATOR = 0.1
SHRINKAGE_PRIOR = 10
"""After the first epoch. A lower one lets more epochs memorize rare values."""
WARM_START_PRIOR_RATIO = 4
"""The damped updates of all epochs add up, whereas shrinking also reduces the earlier ones."""


class ModuleRule(ConvergenceRule):
    """The rule of a user's module. A linear one needs its epochs to learn rare values."""

    collinearity_per_input = 0.5
    """An input is one column of one field."""
    min_fraction = 0.3

    def __init__(
        self, shape: tuple[int, ...], training: ResolvedTraining, summary: InputSummary
    ) -> None:
        width = shape[1]
        rate = NetworkSettings.read(training).embedding_learning_rate
        collinearity = self.collinearity_per_input * width * summary.total_field_count
        step_size = np.float32(1 / (rate * rate)), np.float32(0)
        group = ParameterGroup(0, width, *step_size, collinearity, self.min_fraction)
        super().__init__((group,), list_round_plans(training, summary))
        self.update_encodings: ColumnEncodings = (
            ColumnGroup(Kind.VECTOR, width),
            ColumnGroup(Kind.NON_NEGATIVE, 2),
        )
        self.squared_error_column: int | None = None
        # Also without momentum, since a warm start may continue with other settings.
        self.state_column_count = width

    def compute_local_update(self, old_values: Floats, new_values: Floats) -> Floats:
        local_update = np.empty((len(old_values), old_values.shape[1] + 1), np.float32)
        np.subtract(new_values, old_values, out=local_update[:, :-1])
        self.fill_fractions(self._plans[0], old_values, local_update)  # Equal in all rounds.
        return local_update


class ShrinkingRule(ModuleRule):
    """Shrinks the rows of rare values after each epoch but the last.

    Such a row encodes the labels of its examples, and the dense layers would learn to read those.
    A warm start damps its updates instead, since shrinking would erase the base. See
    journal/bugs/dcn-overfits-in-several-epochs.md.
    """

    collinearity_per_input = 1.0
    min_fraction = 0.0
    """For the log loss of type `dcn`, the squared gradient is an unbiased estimate."""
    is_always_damped = False

    def __init__(
        self, shape: tuple[int, ...], training: ResolvedTraining, summary: InputSummary
    ) -> None:
        super().__init__(shape, training, summary)
        weight = min(summary.mean_weight / summary.unit_weight, 1.0)
        # By round, the growth of the accumulator at which a row keeps half of its weights.
        self._priors = {
            count_rounds(training, count): SHRINKAGE_PRIOR * weight * weight * count * count
            for count in range(1, training.epoch_count)
        }
        self._hash_buckets_per_row = shape[0] / summary.row_count
        self._is_damped = self.is_always_damped or summary.is_warm_start

    def merge_rows(
        self, values: Floats, state: Floats, totals: Floats, history: Sequence[Statistics]
    ) -> None:
        if self._is_damped:
            totals = self._damp_updates(values, totals, len(history))
        super().merge_rows(values, state, totals, history)
        if not self._is_damped and (prior := self._priors.get(len(history))):
            shares = self._compute_shares(values[:, -1:], prior)
            values[:, :-1] *= shares
            state *= shares

    def _damp_updates(self, values: Floats, totals: Floats, round_index: int) -> Floats:
        if not (epoch_ends := [end for end in self._priors if end >= round_index]):
            return totals
        changes, growth, others = np.hsplit(totals, [values.shape[1] - 1, values.shape[1]])
        # The base may have trained many more hash buckets than the rounds of one epoch update.
        max_trained_share = min(self._priors) * float(np.mean(growth > 0))
        prior = WARM_START_PRIOR_RATIO * self._priors[min(epoch_ends)]
        shares = self._compute_shares(values[:, -1:] + growth, prior, max_trained_share)
        return np.hstack((changes * shares, growth, others))

    def _compute_shares(
        self, accumulators: Floats, prior: float, max_trained_share: float = 1.0
    ) -> Floats:
        """With fewer values than examples, the prior is lower."""
        growth = np.maximum(accumulators - np.float32(INITIAL_ACCUMULATOR), 0)
        trained_share = min(float(np.mean(growth > 0)), max_trained_share)
        values_per_row = self._hash_buckets_per_row * trained_share
        prior *= min(values_per_row * values_per_row, 1.0)
        shares: Floats = growth / (growth + np.float32(prior or 1))
        return shares


class DampedModuleRule(ShrinkingRule):
    """For a user's table that feeds a hidden layer. Shrinking would erase pretrained rows."""

    collinearity_per_input = ModuleRule.collinearity_per_input
    min_fraction = ModuleRule.min_fraction
    is_always_damped = True
