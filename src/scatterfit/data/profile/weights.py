"""Counts the weights of each class, and refuses those that a few rows dominate.

See journal/weight-kinds.md.
"""

import math
from collections import Counter
from collections.abc import Sequence

import numpy as np

from scatterfit.config.data import DataConfig
from scatterfit.core.rows import RowBatch
from scatterfit.data.profile.interface import ProfiledRun, ProfiledTask, ProfileMember
from scatterfit.errors import InvalidInputError

WeightCounts = dict[int, int]
"""Row counts by the leading bits of the float32 weight. The sign bit is set for a positive row.
Unlike sums of floats, these do not depend on the division into batches."""

DROPPED_BIT_COUNT = 19
POSITIVE_BIT = 1 << (31 - DROPPED_BIT_COUNT)
MAX_VARIANCE_RATIO = 16
"""Of the log odds of the weighted rate, relative to equal weights within each class."""
MAX_STANDARD_ERROR = 0.05
MAX_COUNT_STANDARD_ERROR = 0.5
"""Counts add no noise. But a row gets one step per epoch, which a few rows cannot do with."""


class WeightCounter:
    """A `RowCounter` for rows that have weights."""

    def __init__(self) -> None:
        self._counts = np.zeros(2 * POSITIVE_BIT, np.int64)

    def add_rows(self, batch: RowBatch) -> None:
        if batch.weights is not None:
            keys = batch.weights.view(np.int32) >> DROPPED_BIT_COUNT
            keys = (keys + POSITIVE_BIT * (batch.labels > 0))[batch.weights > 0]
            self._counts += np.bincount(keys, minlength=len(self._counts))

    def get_value(self) -> WeightCounts:
        return {key: int(self._counts[key]) for key in np.flatnonzero(self._counts).tolist()}


def check_dominance(counts: WeightCounts, data: DataConfig) -> None:
    """Raise `InvalidInputError` if the labels of a few heavy rows would decide the model."""
    sizes = [size for label in (0, 1) if (size := _measure_class(counts, label))]
    variance = math.fsum(1 / effective_count for _, effective_count in sizes)
    equal_variance = math.fsum(1 / row_count for row_count, _ in sizes)
    max_error = MAX_COUNT_STANDARD_ERROR if data.weight_kind == "count" else MAX_STANDARD_ERROR
    if variance <= max(max_error * max_error, MAX_VARIANCE_RATIO * equal_variance):
        return
    row_count, effective_count = min(sizes, key=lambda size: size[1])
    remedy = f"cap them in data.derived, as with least({data.weight}, LIMIT)"
    if data.weight_kind == "count":
        remedy = "divide each of the largest counts among several rows"
    elif data.weight_kind is None:
        remedy += ', or set data.weight_kind = "count" if they count impressions'
    raise InvalidInputError(
        f"a few rows dominate the weights of data.weight ({data.weight!r}), so their labels would "
        f"move all predictions: {row_count:,} rows of one class act as {effective_count:,.0f} "
        f"rows of equal weight; {remedy}"
    )


def _measure_class(counts: WeightCounts, label: int) -> tuple[int, float] | None:
    """Return the row count and Kish's effective row count of a class, unless it has no rows."""
    keys = [key for key in counts if key // POSITIVE_BIT == label]
    if not keys:
        return None
    bits = (2 * (np.array(keys, np.int32) % POSITIVE_BIT) + 1) << (DROPPED_BIT_COUNT - 1)
    weights = bits.view(np.float32).astype(np.float64)
    sums = weights * [counts[key] for key in keys]
    total = math.fsum(sums)
    return sum(counts[key] for key in keys), total * total / math.fsum(sums * weights)


class _Weights(ProfileMember[WeightCounts]):
    name = "weight_counts"
    value_type = WeightCounts

    def create_counter(self, task: ProfiledTask) -> WeightCounter | None:
        return WeightCounter() if task.data.weight else None

    def merge_values(self, values: Sequence[WeightCounts]) -> WeightCounts:
        return dict(sum(map(Counter, values), Counter()))

    def finish_value(self, value: WeightCounts, run: ProfiledRun) -> None:
        check_dominance(value, run.data)


WEIGHTS = _Weights()
