"""The interface of a merge rule, and the rule of a single shard."""

from collections.abc import Sequence
from typing import Protocol

import numpy as np

from scatterfit.core.statistics import Statistics
from scatterfit.exchange.float32_rows import scatter_rows
from scatterfit.exchange.table import TableRule
from scatterfit.kernels.arrays import Floats, view_read_only
from scatterfit.models.families.fm.shape import RowShape
from scatterfit.models.families.fm.step_sizes import StepSettings
from scatterfit.models.families.fm.undo_log import LocalChanges


class MergeRule(TableRule, Protocol):
    """Defines a shard's local update, and what a slice's owner does with the sum of them all.

    Every matrix has one row per hash bucket. `TableRule` has the owner's part.
    """

    def compute_local_update(self, changes: LocalChanges, steps: StepSettings) -> Floats:
        """Return the additive columns of the hash buckets that one shard touched."""


class SequentialRule:
    """Adopts the values of the only shard bit for bit, so the round count has no effect."""

    def __init__(self, shape: RowShape) -> None:
        self.update_encodings = shape.value_encodings
        self.squared_error_column: int | None = None
        self.state_column_count = 0

    def compute_local_update(self, changes: LocalChanges, steps: StepSettings) -> Floats:
        return changes.new_values

    def merge_rows(
        self, values: Floats, state: Floats, totals: Floats, history: Sequence[Statistics]
    ) -> None:
        # The last value is an accumulator, which is positive in every local update.
        indices = np.flatnonzero(totals[:, -1] != 0).astype(np.uint32)
        scatter_rows(values, indices, view_read_only(totals.take(indices, axis=0)), False)
