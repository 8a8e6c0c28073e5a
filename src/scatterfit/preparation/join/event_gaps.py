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
MIN_UNMATCHED_COUNT = 300
"""Replaces that limit if the other rows have their events, since a campaign's rate may collapse."""
MIN_USUAL_COUNT = 20
MIN_OTHER_RATIO = 0.1
"""Fewer events of other rows per match are no evidence of a complete stream."""
STRAY_SHARE = 0.01
MAX_PREDICTED_SHARE = 0.95
MIN_SIDE_SHARE = 0.1
MIN_RELEVANT_COUNT = 0.5
MAX_REMAINING_MATCH_SHARE = 1 / 3
BINS_PER_BATCH_BIN = 50
MIN_DEFICIT_FACTOR = 10
"""The late events of a lost interval remain, because they are in other files."""
MAX_BIN_EVENT_COUNT = 2
"""More events in one bin are not counted, because one key may have them all."""
PRIOR_COUNT = 2
CYCLE_HOUR_COUNTS = (1, 24, 168)


class Gap(NamedTuple):
    bins: slice
    event_count: int
    expected_count: float


def find_gap(
    predicted: Series, relevant: Series, matches: Series, events: Series, hour_size: int
) -> Gap | None:
    """Return an interval that has almost no matches, although no cycle explains that.

    `matches` counts each row's first event, and `predicted` is their number if all rows had one
    rate and one distribution of delays. Only its part `relevant` can be missing. `events` counts
    those of any key, without the usual share of repetitions. An hour has `hour_size` bins.
    """
    cycles = _Cycles(predicted, matches, hour_size)
    deficits = _accumulate_deficits(predicted, matches)
    for levels in (deficits, _accumulate_while_empty(predicted, matches)):
        for bins in _iterate_rises(levels, MIN_PREDICTED_COUNT / 4):
            count = float(matches[bins].sum())
            margin = MIN_DEFICIT_FACTOR * count
            expected_count, usual_count = cycles.estimate_counts(bins)
            # Events that belong into `bins` are no evidence of the others' rate either.
            displaced_count = _count_displaced_events(matches, bins)
            expected_count *= 1 - displaced_count / max(1, matches.sum())
            expected_count -= displaced_count
            # Rows that never have events, such as a bot's, raise the prediction but lower no count.
            usual_count = max(usual_count, *(matches[side].sum() for side in _list_sides(bins)))
            missing_count = (expected_count - margin) * relevant[bins].sum() / predicted[bins].sum()
            if missing_count < MIN_PREDICTED_COUNT or usual_count - margin < MIN_USUAL_COUNT:
                continue
            # The days of other rows may show a cycle that those of the selected ones cannot.
            stream_count = _estimate_by_time(events, bins, hour_size)
            mean_count = min(usual_count, events.mean() * (bins.stop - bins.start))
            if stream_count < min(MIN_USUAL_COUNT, mean_count / MIN_DEFICIT_FACTOR):
                continue
            # Unlike a lower rate, a change of the keys leaves no match in the whole deficit.
            is_unmatched = levels is deficits and not matches[bins][1:-1].any()
            is_changed = is_unmatched and missing_count >= MIN_UNMATCHED_COUNT
            lost_count = min(expected_count, usual_count)
            if is_changed or not _has_other_events(matches, events, bins, lost_count, hour_size):
                return Gap(bins, round(count), expected_count)
    return None


def find_stream_gap(
    predicted: Series,
    relevant: Series,
    matches: Series,
    events: Series,
    hour_size: int,
    has_low_traffic: bool = False,
) -> Gap | None:
    """Like `find_gap`, but compares `events`, which show a gap if a job selects few rows.

    With `has_low_traffic`, an interval that has almost all selected rows may have few events.
    """
    capped = events.clip(max=MAX_BIN_EVENT_COUNT)
    typical = events.clip(max=max(MAX_BIN_EVENT_COUNT, np.quantile(events, 0.9)))
    uniform = np.full(len(events), typical.mean())
    cycles = _Cycles(predicted, typical, hour_size)
    deficits = _accumulate_deficits(uniform, events)
    for levels in (deficits, _accumulate_while_empty(uniform, events)):
        for bins in _iterate_rises(levels, MIN_PREDICTED_COUNT / 4):
            if relevant[bins].sum() < MIN_RELEVANT_COUNT:
                continue
            total = predicted[bins].sum()
            has_all_rows = total >= MAX_PREDICTED_SHARE * predicted.sum()
            # The bins from the last remaining event to the end of the stream are no neighbor.
            min_length = has_all_rows * MIN_SIDE_SHARE * (bins.stop - bins.start)
            sides = [side for side in _list_sides(bins) if len(events[side]) > min_length]
            # Fewer selected rows than beside the interval suggest fewer rows of any kind.
            scales = [total / max(total, predicted[side].sum()) for side in sides]
            capped_count, expected_count = (
                min(np.multiply(scales, [counts[side].sum() for side in sides]), default=0)
                for counts in (capped, typical)
            )
            if capped_count < MIN_PREDICTED_COUNT:
                continue
            # Otherwise the prediction comes from the remaining matches, and shows nothing.
            if not has_all_rows:
                if matches[bins].sum() > MAX_REMAINING_MATCH_SHARE * total:
                    continue
                expected_count = min(expected_count, cycles.estimate_counts(bins)[0])
            elif has_low_traffic:
                continue
            expected_count = min(expected_count, _estimate_by_time(typical, bins, hour_size))
            expected_count -= _count_displaced_events(events, bins)
            count = events[bins].sum()
            if expected_count - MIN_DEFICIT_FACTOR * count >= MIN_PREDICTED_COUNT:
                return Gap(bins, round(count), expected_count)
    return None


def _has_other_events(
    matches: Series, events: Series, bins: slice, lost_count: float, hour_size: int
) -> bool:
    """Whether the events of the rows that the job does not select show that `bins` is complete.

    They would fall with a loss, and rise by `lost_count` with a change of the keys.
    """
    others = events - matches
    count = others[bins].sum()
    ratio = (others.sum() - count) / max(1, matches.sum() - matches[bins].sum())
    if ratio < MIN_OTHER_RATIO or count < MIN_USUAL_COUNT:
        return False
    # Among many other events, a rise by `lost_count` is within the usual variation.
    if ratio < 1 / 2 and count > (2 * ratio + 1 / 2) * lost_count:
        return False
    usual_count = _estimate_by_time(others.clip(min=0), bins, hour_size)
    return bool(count >= min(usual_count, ratio * lost_count) / 4)


def _estimate_by_time(counts: Series, bins: slice, hour_size: int) -> float:
    """Return the lowest count that the cycles suggest for `bins`, regardless of the rows.

    The times before and after the stream, which have only stray events, are no evidence.
    """
    shares = np.cumsum(counts) / max(1, counts.sum())
    weights = ((shares >= STRAY_SHARE) & (shares <= 1 - STRAY_SHARE)).astype(np.float64)
    weights[bins] = 1
    return _Cycles(weights, weights * counts, hour_size).estimate_counts(bins)[0]


def _count_displaced_events(counts: Series, bins: slice) -> float:
    """Return the events at the ends of `bins` that may belong into it."""
    # Within a bin, rows are not uniform, so their events may be in an adjacent one.
    adjacent_count = counts[max(0, bins.start - 1) : bins.stop + 1].max()
    # Events may have the time of a batch, whose start and size vary.
    length = bins.stop - bins.start
    width = length // BINS_PER_BATCH_BIN
    before, after = counts[max(0, bins.start - width) : bins.start], counts[bins.stop :][:width]
    batch_count = max(before.sum(), after.sum())
    # Unlike the edge of a gap, a batch has almost no events on its other side either.
    nearby_count = counts[max(0, bins.start - 10 * width) : bins.stop + 10 * width].sum()
    is_batch = before.sum() + after.sum() > 0.9 * nearby_count
    return float(max(adjacent_count, 2 * batch_count * is_batch))


def _accumulate_deficits(predicted: Series, counts: Series) -> Series:
    balance = np.cumsum(predicted - MIN_DEFICIT_FACTOR * counts)
    return balance - np.minimum.accumulate(balance.clip(max=0))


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
