"""Refuses a stream that lacks the events of an interval, whose rows would count as negatives."""

from collections.abc import Sequence

import numpy as np

from scatterfit.config.data import DataConfig
from scatterfit.config.times import format_time
from scatterfit.core.input_files import InputFile
from scatterfit.data.join.event_gaps import Gap, Series, find_gap
from scatterfit.data.join.messages import LabelSummary
from scatterfit.data.join.owner_kernels import HOUR
from scatterfit.data.join.time_counts import BinCounts, sum_bin_counts
from scatterfit.data.order.path_times import assign_path_times
from scatterfit.errors import InvalidInputError

MAX_BIN_DISTANCE = 1 << 18
"""Farther from the median match, only wrong clocks have rows."""


def list_empty_hours(files: Sequence[InputFile], filled_indices: set[int]) -> list[int]:
    """Return the hours that the paths of the files without any record state."""
    if len(filled_indices) == len(files):
        return []
    timed_files = enumerate(assign_path_times(files))
    ranges = (file.time_range for index, file in timed_files if index not in filled_indices)
    return [int(lower // HOUR) for lower, upper in filter(None, ranges) if upper - lower < HOUR]


def check_lost_events(
    config: DataConfig,
    name: str,
    summaries: Sequence[LabelSummary],
    cutoff: int,
    empty_hours: list[int],
) -> None:
    """Raise `InvalidInputError` if an interval before `cutoff` has almost none of its events, or
    if its rows have lost their ids."""
    parts = [summary.times for summary in summaries if summary.times]
    fields = ((p.rows, p.keyless_rows, p.events, p.matches, p.delays) for p in parts)
    rows, keyless_rows, events, matches, delays = map(sum_bin_counts, zip(*fields, strict=True))
    if not len(matches.bins):
        return
    bin_size = parts[0].bin_size
    center = int(matches.bins[np.cumsum(matches.counts).searchsorted(matches.counts.sum() / 2)])
    min_delay, max_delay = delays.bins[[0, -1]].clip(-MAX_BIN_DISTANCE, MAX_BIN_DISTANCE).tolist()
    start = max(int(rows.bins[0]) + min(0, min_delay), center - MAX_BIN_DISTANCE)
    end = min(cutoff // bin_size, int(rows.bins[-1]) + max_delay + 1, center + MAX_BIN_DISTANCE)
    if end <= start:
        return

    def describe_interval(gap: Gap) -> str:
        first, last = (format_time((start + i) * bin_size) for i in (gap.bins.start, gap.bins.stop))
        return f"from {first} to {last}"

    # The rows count by their share of the events, so that the same limits apply.
    share = matches.counts.sum() / rows.counts.sum()
    row_counts = share * _expand_counts(rows, start, end)
    id_counts = row_counts - share * _expand_counts(keyless_rows, start, end)
    if gap := find_gap(row_counts, id_counts, id_counts, HOUR // bin_size):
        raise InvalidInputError(
            f"data.row_id {config.row_id!r} is missing in the rows {describe_interval(gap)}, so "
            f"they would wrongly get the label 0 for data.events.{name}. If it was renamed, "
            "derive it from both names with coalesce, or exclude the rows with data.filter"
        )
    predicted = _predict_matches(rows, delays, range(start, end), range(min_delay, max_delay + 1))
    predicted[np.isin(np.arange(start, end) * bin_size // HOUR, empty_hours)] = 0
    row_count = sum(summary.window_row_count for summary in summaries)
    events_per_row = max(1, sum(summary.labelling_event_count for summary in summaries) / row_count)
    event_counts = _expand_counts(events, start, end) / events_per_row
    match_counts = _expand_counts(matches, start, end)
    if gap := find_gap(predicted, match_counts, event_counts, HOUR // bin_size):
        table = config.events[name]
        raise InvalidInputError(
            f"data.events.{name}.input is missing the events {describe_interval(gap)}: "
            f"{gap.match_count:,} match a row where at least {gap.expected_count:,.0f} are usual, "
            "so rows would wrongly get the label 0. Restore their files, check their key "
            f"{table.key!r} and their time {table.time!r}, or exclude the rows with data.filter. "
            "If no event is lost, add an empty file for each hour, whose path states that hour"
        )


def _predict_matches(rows: BinCounts, delays: BinCounts, bins: range, delay_bins: range) -> Series:
    """A delay's rate is that among the rows for which it ends before the end of `bins`."""
    row_counts = _expand_counts(rows, bins.start - delay_bins[-1], bins.stop - delay_bins.start)
    exposures = np.cumsum(row_counts)[len(bins) - 1 :][::-1]
    rates = _expand_counts(delays, delay_bins.start, delay_bins.stop) / np.maximum(1, exposures)
    return _convolve_series(row_counts, rates)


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
