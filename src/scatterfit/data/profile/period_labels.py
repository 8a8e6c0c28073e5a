"""Sums the labels of each hour, so that the intercept's fit sees time in any training order."""

from collections.abc import Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from scatterfit.config.data import MAX_LABEL_COUNT
from scatterfit.config.times import MICROSECONDS_PER_HOUR
from scatterfit.core.labels import POSITIVE
from scatterfit.core.rows import RowBatch
from scatterfit.core.statistics import MAX_RELATIVE_WEIGHT
from scatterfit.data.labels.flags import Flags, get_head_flags
from scatterfit.data.profile.interface import ProfiledRun, ProfiledTask, ProfileMember
from scatterfit.kernels.decorators import kernel

MAX_PERIOD_COUNT = 1024
WEIGHT_SCALE = 2**12
"""Keeps the sums of a batch exact in float64."""
_MAX_TIME = 1e27
"""A plain number may be larger, but its conversion to an integer would depend on the CPU."""


class PeriodLabels(msgspec.Struct, frozen=True, array_like=True):
    hour_count: int = 1
    """The length of a period: the lowest power of 2 that gives at most `MAX_PERIOD_COUNT`."""
    sums: dict[int, tuple[int, int]] = {}
    """By period index, the scaled weight of all rows and that of the positive ones."""


def compute_periods(times: NDArray[np.float64], hour_count: int) -> NDArray[np.int64]:
    """Return the period index of each instant. A missing one counts as 1970."""
    hours = _compute_hours(np.require(times, requirements=("C", "W")))
    return hours if hour_count == 1 else hours // hour_count


@kernel
def _compute_hours(times: NDArray[np.float64]) -> NDArray[np.int64]:
    hours = np.empty(len(times), np.int64)
    for row in range(len(times)):
        time = times[row] if times[row] == times[row] else 0.0
        hours[row] = int(min(max(time, -_MAX_TIME), _MAX_TIME) / MICROSECONDS_PER_HOUR)
    return hours


class _Counter:
    def __init__(self, unit_weight: float, label_index: int) -> None:
        self._label_index = label_index
        self._unit_weight = unit_weight
        self._total = PeriodLabels()

    def add_rows(self, batch: RowBatch) -> None:
        if batch.times is None or not batch.row_count:
            return
        flags = get_head_flags(batch, self._label_index)
        weights = np.empty(0, np.int64)
        if batch.weights is not None:
            ratios = np.minimum(batch.weights / np.float64(self._unit_weight), MAX_RELATIVE_WEIGHT)
            weights = np.rint(WEIGHT_SCALE * ratios).astype(np.int64)
        hours, indices = index_periods(compute_periods(batch.times, 1))
        sums = _sum_hours(indices, len(hours), flags, weights).tolist()
        pairs = zip(hours.tolist(), map(tuple, sums), strict=True)
        by_hour = PeriodLabels(1, {hour: pair for hour, pair in pairs if pair[0]})
        self._total = PERIOD_LABELS[0].merge_values([self._total, by_hour])

    def get_value(self) -> PeriodLabels | None:
        return self._total if self._total.sums else None


def index_periods(periods: NDArray[np.int64]) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Return a superset of the distinct `periods`, and the index of each period in it."""
    first = periods.min()
    if periods.max() - first < MAX_PERIOD_COUNT:  # Avoids a sort.
        return np.arange(first, periods.max() + 1), periods - first
    return np.unique(periods, return_inverse=True)


@kernel
def _sum_hours(
    indices: NDArray[np.int64], hour_count: int, flags: Flags, weights: NDArray[np.int64]
) -> NDArray[np.int64]:
    """Return the weight of a head's rows and of its positive ones, for each of `indices`.

    Empty `weights` are all `WEIGHT_SCALE`. Consecutive rows mostly have one hour, whose sums stay
    in registers.
    """
    sums = np.zeros((hour_count, 2), np.int64)
    index = indices[0]
    weight_sum = positive_sum = 0
    for row in range(len(indices)):
        if indices[row] != index:
            sums[index, 0] += weight_sum
            sums[index, 1] += positive_sum
            index = indices[row]
            weight_sum = positive_sum = 0
        weight = weights[row] if len(weights) else WEIGHT_SCALE
        weight_sum += weight * (flags[row] <= POSITIVE)
        positive_sum += weight * (flags[row] == POSITIVE)
    sums[index, 0] += weight_sum
    sums[index, 1] += positive_sum
    return sums


def compile_period_kernels() -> None:
    rows = RowBatch(np.zeros(1, np.float32), np.zeros((1, 0), np.uint32), times=np.zeros(1))
    _Counter(1.0, 0).add_rows(rows)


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
