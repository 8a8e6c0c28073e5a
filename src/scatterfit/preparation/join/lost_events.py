"""Refuses a stream that lacks the events of an interval, whose rows would count as negatives."""

from collections.abc import Sequence
from functools import partial
from pathlib import PurePosixPath

import numpy as np
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig
from scatterfit.config.times import format_time
from scatterfit.core.input_files import InputFile, TimeInterval
from scatterfit.data.order.path_times import assign_partitions, assign_path_times
from scatterfit.errors import InvalidInputError
from scatterfit.preparation.join.event_gaps import (
    MAX_PREDICTED_SHARE,
    Gap,
    Series,
    find_gap,
    find_stream_gap,
)
from scatterfit.preparation.join.messages import LabelSummary
from scatterfit.preparation.join.time_counts import BinCounts, sum_bin_counts
from scatterfit.preparation.join.time_kernels import HOUR

MAX_BIN_DISTANCE = 1 << 18
"""Farther from the median match, only wrong clocks have rows."""
CONTEXT_HOUR_COUNT = 8 * 24
"""The events of so many hours before and after those of the selected rows show what is usual."""
MIN_COMPLETE_SHARE = 2 / 3
MIN_EXPOSED_SHARE = 0.1
"""Limits the rate of a delay that only the oldest rows have reached before the stream's end."""


class LostEventsError(InvalidInputError):
    """An interval lacks its usual events."""

    label_name: str = ""
    interval: TimeInterval | None = None
    """Set if it has almost all selected rows, so that only other rows show the usual traffic."""


def list_empty_hours(files: Sequence[InputFile], filled_indices: set[int]) -> list[int]:
    """Return the hours that the paths of the files without any record state.

    Writers leave empty parts beside their others, so there only a file named `empty` counts. The
    same holds for a bare number after the date, as in `2026/03/02/06/`, which may be no hour.
    """
    if len(filled_indices) == len(files):
        return []
    hours = {
        index: int(file.time_range[0] // HOUR)
        for index, file in enumerate(assign_path_times(files))
        if file.time_range and file.time_range[1] - file.time_range[0] < HOUR
    }
    filled_hours = {hour for index, hour in hours.items() if index in filled_indices}
    declared_hours = {
        partition.start_time // HOUR
        for index, partition in enumerate(assign_partitions(files))
        if partition and partition.duration == HOUR and index not in filled_indices
        if PurePosixPath(files[index].name).stem == "empty"
    }
    return sorted(declared_hours.union(set(hours.values()) - filled_hours))


def check_lost_events(
    config: DataConfig,
    name: str,
    summaries: Sequence[LabelSummary],
    cutoff: int,
    empty_hours: list[int],
    has_low_traffic: bool,
) -> None:
    """Raise `InvalidInputError` if an interval before `cutoff` has almost none of its events, or
    if its rows have lost their ids. For `has_low_traffic`, see `LabelJoin.low_traffic_labels`."""
    parts = [summary.times for summary in summaries]
    fields = ((p.rows, p.keyless_rows, p.events, p.matches, p.delays) for p in parts)
    rows, keyless_rows, events, matches, delays = map(sum_bin_counts, zip(*fields, strict=True))
    trained_rows = sum_bin_counts(part.trained_rows for part in parts)
    if not len(matches.bins):
        return
    # The events of a chain's oldest rows may have expired, which must not lower the usual rate.
    is_expired = trained_rows.bins < _find_quantile(matches, 0.001)
    rows.counts[rows.bins.searchsorted(trained_rows.bins)] -= is_expired * trained_rows.counts
    trained_rows.counts[is_expired] = 0
    bin_size = parts[0].bin_size
    center = _find_quantile(matches, 0.5)
    min_delay, max_delay = delays.bins[[0, -1]].clip(-MAX_BIN_DISTANCE, MAX_BIN_DISTANCE).tolist()
    start = max(int(rows.bins[0]) + min(0, min_delay), center - MAX_BIN_DISTANCE)
    end = min(cutoff // bin_size, int(rows.bins[-1]) + max_delay + 1, center + MAX_BIN_DISTANCE)
    if end <= start:
        return

    hour_size = HOUR // bin_size

    def describe_interval(gap: Gap, first_bin: int) -> str:
        first, last = ((first_bin + i) * bin_size for i in (gap.bins.start, gap.bins.stop))
        return f"from {format_time(first)} to {format_time(last)}"

    # The rows count by their share of the events, so that the same limits apply.
    share = matches.counts.sum() / max(1, rows.counts.sum())
    row_counts = share * _expand_counts(rows, start, end)
    new_counts = row_counts - share * _expand_counts(trained_rows, start, end)
    id_counts = (row_counts - share * _expand_counts(keyless_rows, start, end)).clip(min=0)
    if gap := find_gap(row_counts, new_counts, id_counts, id_counts, hour_size):
        raise InvalidInputError(
            f"data.row_id {config.row_id!r} is missing in the rows "
            f"{describe_interval(gap, start)}, so they would wrongly get the label 0 for "
            f"data.events.{name}. If it was renamed, derive it from both names with coalesce, or "
            "exclude the rows with data.filter"
        )
    bins = range(start, end)
    last_event_bin = _find_quantile(events, 0.999)
    predicted, trained = _predict_matches(
        [rows, trained_rows], delays, bins, range(min_delay, max_delay + 1), last_event_bin
    )
    predicted[np.isin(np.arange(start, end) * bin_size // HOUR, empty_hours)] = 0
    match_counts = _expand_counts(matches, start, end)
    relevant = (predicted - trained).clip(min=0)
    relevant[_mark_complete_units(rows, predicted, match_counts, bins, 24 * hour_size)] = 0
    row_count = sum(summary.window_row_count for summary in summaries)
    events_per_row = max(1, sum(summary.labelling_event_count for summary in summaries) / row_count)
    context_size = CONTEXT_HOUR_COUNT * hour_size
    first = min(start, max(start - context_size, _find_quantile(events, 0.01)))
    last = max(end, min(end + context_size, _find_quantile(events, 0.99), cutoff // bin_size))
    padding = (start - first, last - end)
    padded = [np.pad(series, padding) for series in (predicted, relevant, match_counts)]
    event_counts = _expand_counts(events, first, last) / events_per_row
    find_event_gap = partial(find_stream_gap, has_low_traffic=has_low_traffic)
    for find, description in ((find_gap, "match a row"), (find_event_gap, "have a key")):
        if gap := find(padded[0], padded[1], padded[2], event_counts, hour_size):
            table = config.events[name]
            advice = ""
            if first + gap.bins.stop > _find_quantile(matches, 0.999):
                advice = (
                    ". If the stream ends there, set data.label_cutoff to that time instead of "
                    f"{format_time(cutoff)}"
                )
            error = LostEventsError(
                f"data.events.{name}.input is missing the events {describe_interval(gap, first)}: "
                f"{gap.event_count:,} {description} where at least {gap.expected_count:,.0f} are "
                "usual, so rows would wrongly get the label 0. Restore their files, check their "
                f"key {table.key!r} and their time {table.time!r}, or exclude the rows with "
                "data.filter. If no event is lost, add an empty file for each hour, whose path "
                f"states that hour and ends with a name such as empty.csv{advice}"
            )
            if padded[0][gap.bins].sum() >= MAX_PREDICTED_SHARE * predicted.sum():
                error.label_name = name
                error.interval = (
                    (first + gap.bins.start) * bin_size,
                    (first + gap.bins.stop) * bin_size,
                )
            raise error


def _find_quantile(counts: BinCounts, share: float) -> int:
    return int(counts.bins[np.cumsum(counts.counts).searchsorted(share * counts.counts.sum())])


def _mark_complete_units(
    rows: BinCounts, predicted: Series, matches: Series, bins: range, day_size: int
) -> NDArray[np.bool_]:
    """If the rows' times are cut to a unit such as a day, mark the units that have their usual
    total of matches. Where their rows are within them is unknown."""
    unit_size = int(np.gcd.reduce(np.append(np.diff(rows.bins), day_size)))
    if unit_size == 1:
        return np.zeros(len(bins), np.bool_)
    units = (np.arange(len(bins)) + (bins.start - rows.bins[0]) % unit_size) // unit_size
    is_complete = np.bincount(units, matches) >= MIN_COMPLETE_SHARE * np.bincount(units, predicted)
    return np.asarray(is_complete[units])


def _predict_matches(
    selections: list[BinCounts], delays: BinCounts, bins: range, delay_bins: range, last_bin: int
) -> list[Series]:
    """Return a series for each selection of rows, of which the first has all.

    A delay's rate is that among the rows for which it ends within `bins` and by `last_bin`, where
    the stream ends. Otherwise a stream that ends early would lower its own prediction.
    """
    start, end = bins.start - delay_bins[-1], bins.stop - delay_bins.start
    row_counts = [_expand_counts(rows, start, end) for rows in selections]
    totals = np.cumsum(row_counts[0])
    observed_totals = np.pad(totals, (max(0, bins.stop - 1 - last_bin), 0))[: len(totals)]
    exposures = np.maximum(observed_totals, MIN_EXPOSED_SHARE * totals)[len(bins) - 1 :][::-1]
    rates = _expand_counts(delays, delay_bins.start, delay_bins.stop) / np.maximum(1, exposures)
    return [_convolve_series(counts, rates) for counts in row_counts]


def _expand_counts(counts: BinCounts, start: int, end: int) -> Series:
    is_inside = (start <= counts.bins) & (counts.bins < end)
    series = np.zeros(end - start)
    series[counts.bins[is_inside] - start] = counts.counts[is_inside]
    return series


def _convolve_series(values: Series, weights: Series) -> Series:
    """Like `np.convolve(values, weights, "valid")`, whose time is quadratic."""
    size = 1 << len(values).bit_length()
    result = np.fft.irfft(np.fft.rfft(values, size) * np.fft.rfft(weights, size), size)
    return result[len(weights) - 1 : len(values)].round(6).clip(min=0)
