"""Sums the labels of each hour, so that the intercept's fit sees time in any training order."""

from collections.abc import Sequence
from functools import partial

import msgspec
import numpy as np
from numpy.typing import NDArray

from scatterfit.config.data import MAX_LABEL_COUNT
from scatterfit.config.times import MICROSECONDS_PER_HOUR
from scatterfit.core.rows import RowBatch
from scatterfit.core.statistics import MAX_RELATIVE_WEIGHT
from scatterfit.data.batches import RowSelection
from scatterfit.data.labels.flags import select_head
from scatterfit.data.profile.interface import ProfiledRun, ProfiledTask, ProfileMember

MAX_PERIOD_COUNT = 1024
WEIGHT_SCALE = 2**12
"""Keeps the sums of a batch exact in float64."""


class PeriodLabels(msgspec.Struct, frozen=True, array_like=True):
    hour_count: int = 1
    """The length of a period: the lowest power of 2 that gives at most `MAX_PERIOD_COUNT`."""
    sums: dict[int, tuple[int, int]] = {}
    """By period index, the scaled weight of all rows and that of the positive ones."""


def compute_periods(times: NDArray[np.float64], hour_count: int) -> NDArray[np.int64]:
    """Return the period index of each instant. A missing one counts as 1970."""
    return (np.nan_to_num(times) / MICROSECONDS_PER_HOUR).astype(np.int64) // hour_count


class _Counter:
    def __init__(self, unit_weight: float, label_index: int) -> None:
        self._label_index = label_index
        self._unit_weight = unit_weight
        self._total = PeriodLabels()

    def add_rows(self, batch: RowBatch) -> None:
        batch = select_head(batch, self._label_index)
        if batch.times is None or not batch.row_count:
            return
        hour_count = self._total.hour_count
        if batch.weights is None and (batch.times == batch.times[0]).all():  # As in a dated file.
            period = int(compute_periods(batch.times[:1], hour_count)[0])
            positive_count = int(np.count_nonzero(batch.labels > 0))
            sums = {period: (WEIGHT_SCALE * batch.row_count, WEIGHT_SCALE * positive_count)}
        else:
            sums = self._sum_periods(batch, compute_periods(batch.times, hour_count))
        self._total = PERIOD_LABELS[0].merge_values([self._total, PeriodLabels(hour_count, sums)])

    def _sum_periods(
        self, batch: RowBatch, periods: NDArray[np.int64]
    ) -> dict[int, tuple[int, int]]:
        periods, indices = index_periods(periods)
        selections: list[RowSelection] = [slice(None), np.flatnonzero(batch.labels > 0)]
        count_rows = partial(np.bincount, minlength=len(periods))
        if batch.weights is None:
            columns = [WEIGHT_SCALE * count_rows(indices[rows]) for rows in selections]
        else:
            ratios = np.minimum(batch.weights / np.float64(self._unit_weight), MAX_RELATIVE_WEIGHT)
            weights = np.rint(WEIGHT_SCALE * ratios)
            columns = [count_rows(indices[rows], weights[rows]) for rows in selections]
        return {
            int(period): (int(weight), int(positive_weight))
            for period, weight, positive_weight in zip(periods, *columns, strict=True)
            if weight
        }

    def get_value(self) -> PeriodLabels | None:
        return self._total if self._total.sums else None


def index_periods(periods: NDArray[np.int64]) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Return a superset of the distinct `periods`, and the index of each period in it."""
    first = periods.min()
    if periods.max() - first < MAX_PERIOD_COUNT:  # Avoids a sort.
        return np.arange(first, periods.max() + 1), periods - first
    return np.unique(periods, return_inverse=True)


class _PeriodLabelsMember(ProfileMember[PeriodLabels]):
    value_type = PeriodLabels

    def __init__(self, label_index: int) -> None:
        self.name = f"period_labels_{label_index}"
        self._label_index = label_index

    def create_counter(self, task: ProfiledTask) -> _Counter | None:
        """A sample that has all rows is exact already."""
        if task.plan.sample_stride == 1 or self._label_index >= len(task.data.label_names):
            return None
        return _Counter(task.plan.unit_weight, self._label_index)

    def merge_values(self, values: Sequence[PeriodLabels]) -> PeriodLabels:
        hour_count = max(value.hour_count for value in values)
        while True:
            sums: dict[int, tuple[int, int]] = {}
            for value in values:
                for period, (weight, positive_weight) in value.sums.items():
                    index = period * value.hour_count // hour_count
                    earlier = sums.get(index, (0, 0))
                    sums[index] = earlier[0] + weight, earlier[1] + positive_weight
            if len(sums) <= MAX_PERIOD_COUNT:
                return PeriodLabels(hour_count, sums)
            hour_count *= 2

    def finish_value(self, value: PeriodLabels, run: ProfiledRun) -> None:
        """Only the run's own fit needs the sums."""


PERIOD_LABELS = list(map(_PeriodLabelsMember, range(MAX_LABEL_COUNT)))
"""By label index."""
