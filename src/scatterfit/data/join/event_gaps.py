"""Finds an interval in which a stream has lost its events. See journal/lost-events.md.

All series have one value for each of consecutive bins of a few minutes.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

Series = NDArray[np.float64]

MIN_PREDICTED_COUNT = 30
"""So many are not absent by chance, even if the rows' true rate is half of the usual one."""
MIN_USUAL_COUNT = 20
MIN_DEFICIT_FACTOR = 10
"""The late events of a lost interval remain, because they are in other files."""
MAX_BIN_EVENT_COUNT = 2
"""More events in one bin are not counted, because one key may have them all."""
PRIOR_COUNT = 2
CYCLE_HOUR_COUNTS = (1, 24, 168)


class Gap(NamedTuple):
    bins: slice
    match_count: int
    expected_count: float


def find_gap(predicted: Series, matches: Series, events: Series, hour_size: int) -> Gap | None:
    """Return an interval that has almost no events, although no cycle explains that.

    `matches` counts each row's first event, and `predicted` is their number if all rows had one
    rate and one distribution of delays. `events` counts those of any key, without the usual share
    of repetitions. An hour has `hour_size` bins.
    """
    cycles = _Cycles(predicted, matches, hour_size)
    balance = np.cumsum(predicted - MIN_DEFICIT_FACTOR * matches)
    deficits = balance - np.minimum.accumulate(balance.clip(max=0))
    for levels in (deficits, _accumulate_while_empty(predicted, matches)):
        for bins in _iterate_rises(levels, MIN_PREDICTED_COUNT / 4):
            count = float(matches[bins].sum())
            margin = MIN_DEFICIT_FACTOR * count
            expected_count, usual_count = cycles.estimate_counts(bins)
            # Within a bin, rows are not uniform, so their events may be in an adjacent one.
            expected_count -= matches[max(0, bins.start - 1) : bins.stop + 1].max()
            # Rows that never have events, such as a bot's, raise the prediction but lower no count.
            usual_count = max(usual_count, *(matches[side].sum() for side in _list_sides(bins)))
            if min(expected_count - MIN_PREDICTED_COUNT, usual_count - MIN_USUAL_COUNT) >= margin:
                return Gap(bins, round(count), expected_count)
    # If a job selects few of the rows, the events of the others show a gap sooner.
    events = events.clip(max=MAX_BIN_EVENT_COUNT)
    cycles = _Cycles(predicted, events, hour_size)
    for bins in _iterate_rises(_accumulate_while_empty(predicted, events), 1):
        total = predicted[bins].sum()
        sides = (side for side in _list_sides(bins) if len(events[side]))
        counts = (events[side].sum() * total / max(total, predicted[side].sum()) for side in sides)
        if (expected_count := min(counts, default=0)) >= MIN_PREDICTED_COUNT:
            expected_count = min(expected_count, *cycles.estimate_counts(bins))
        if expected_count >= MIN_PREDICTED_COUNT:
            return Gap(bins, 0, expected_count)
    return None


def _list_sides(bins: slice) -> list[slice]:
    """Return the equally long intervals before and after `bins`."""
    length = bins.stop - bins.start
    return [slice(max(0, bins.start - length), bins.start), slice(bins.stop, bins.stop + length)]


def _accumulate_while_empty(predicted: Series, counts: Series) -> Series:
    totals = np.cumsum(predicted)
    return totals - np.maximum.accumulate(np.where(counts > 0, totals, 0))


def _iterate_rises(levels: Series, min_level: float) -> Iterator[slice]:
    """Yield each run of positive `levels` up to its maximum, if that reaches `min_level`."""
    starts, ends = np.flatnonzero(np.diff(levels > 0, prepend=False, append=False)).reshape(-1, 2).T
    for index in np.flatnonzero(np.maximum.reduceat(levels, starts) >= min_level):
        start = int(starts[index])
        yield slice(start, start + 1 + int(levels[start : ends[index]].argmax()))


class _Cycles:
    """Compares an interval with the same part of the other hours, days and weeks."""

    def __init__(self, predicted: Series, counts: Series, hour_size: int) -> None:
        self._series = np.stack([predicted, counts, predicted * counts])
        self._periods = [1, *(hour_size * hour_count for hour_count in CYCLE_HOUR_COUNTS)]
        self._totals = [_sum_phases(self._series, period) for period in self._periods]

    def estimate_counts(self, bins: slice) -> tuple[float, float]:
        """Return the lowest count that the others suggest by their rate per row, and per bin."""
        series = self._series[:, bins]
        total = series[0].sum()
        effective_length = total * total / (series[0] * series[0]).sum()
        rates = [1.0]
        bin_counts = []
        for period, totals in zip(self._periods, self._totals, strict=True):
            own = _sum_phases(series, period)
            others = totals[:, (bins.start + np.arange(own.shape[1])) % period] - own
            weights = own[0] * total / (own[0] * own[0]).sum()
            predicted, count, products = (others * weights).sum(axis=1).clip(min=0)
            overall_rate = rates[:2][-1]
            rates.append((count + PRIOR_COUNT * overall_rate) / (predicted + PRIOR_COUNT))
            if predicted >= 1:
                bin_counts.append(products / predicted)
        return total * min(rates[1:]), effective_length * min(bin_counts, default=0)


def _sum_phases(series: Series, period: int) -> Series:
    phases = np.arange(series.shape[1]) % period
    return np.stack([np.bincount(phases, values) for values in series])
