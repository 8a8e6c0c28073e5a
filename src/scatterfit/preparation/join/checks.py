"""The refusals that follow from the exact counts of the join."""

import statistics
from collections.abc import Mapping, Sequence

import numpy as np

from scatterfit.config.data import DataConfig
from scatterfit.config.times import format_time
from scatterfit.core.join_counts import EventCounts
from scatterfit.errors import InvalidInputError
from scatterfit.preparation.join.messages import HourCounts, LabelSummary
from scatterfit.preparation.join.record_kernels import MISSING_TIME
from scatterfit.preparation.join.time_kernels import HOUR

MIN_MATCHED_EVENT_SHARE = 0.01
MIN_MATCHED_ROW_SHARE = 0.001
"""A key is refused only below both shares, since a job may select few of a stream's rows."""
MIN_JUDGED_ROW_COUNT = 20
MIN_WINDOW_SHARE = 0.02
MAX_EARLY_SHARE = 0.25
MAX_SHIFTED_SHARES = (0.005, 0.05)
"""Another time zone moves at least the prompt events before their rows, whereas wrong clocks move
few. The limit is therefore half of the prompt rows' share, within these bounds."""
MIN_ONSET_FACTOR = 4
"""In the right zone, events become this much more frequent at their rows' times. Another zone
moves that onset, so with it the upper bound applies."""
MIN_UNIT_DIFFERENCE = 3 * 365 * 24 * HOUR


def check_skipped_events(config: DataConfig, name: str, skipped_count: int) -> None:
    if skipped_count > (max_count := config.events[name].max_skipped_row_count):
        raise InvalidInputError(
            f"the events have {skipped_count} malformed records, more than "
            f"data.events.{name}.max_skipped_row_count = {max_count}"
        )


def estimate_own_event_count(
    config: DataConfig, rows: HourCounts, events: HourCounts, excluded_row_count: int
) -> float:
    """Return the events in the rows' hours, times the share of the rows that a filter keeps."""
    row_count = int(rows.counts.sum())
    kept_share = row_count / (row_count + excluded_row_count) if config.filter else 1
    return kept_share * int(events.counts[np.isin(events.hours, rows.hours)].sum())


def check_keys(
    config: DataConfig,
    name: str,
    parts: Sequence[LabelSummary],
    rows: HourCounts,
    events: HourCounts,
    own_event_count: float,
) -> None:
    """Refuse a key that matches almost no row, although events occur in the rows' hours."""
    table = config.events[name]
    if not (event_count := int(events.counts.sum())):
        selection = f" that data.events.{name}.filter keeps" if table.filter else ""
        raise InvalidInputError(
            f"data.events.{name}.input has no event with a value in {table.time!r}{selection}"
        )
    matched_count = sum(part.matched_row_count for part in parts)
    row_count = int(rows.counts.sum())
    min_count = min(MIN_MATCHED_EVENT_SHARE * own_event_count, MIN_MATCHED_ROW_SHARE * row_count)
    if not matched_count or matched_count < min_count:
        raise InvalidInputError(
            f"data.events.{name}.key {table.key!r} matches almost nothing: {event_count:,} events "
            f"have the data.row_id {config.row_id!r} of only {matched_count:,} of {row_count:,} "
            "rows. Check that both columns have the same ids in the same notation. If most events "
            f"belong to other rows, select the relevant ones with data.events.{name}.filter"
        )


def check_time_resolution(
    config: DataConfig, name: str, parts: Sequence[LabelSummary], rows: HourCounts
) -> None:
    """Refuse dates as the rows' times if the window then misses most of their events."""
    table = config.events[name]
    matched_count = sum(part.matched_row_count for part in parts)
    window_count = sum(part.window_row_count for part in parts)
    # Local dates begin in one hour of the UTC day. Real times of that hour have prompt events.
    are_dates = len(np.unique(rows.hours % 24)) == 1
    is_short = table.window_microseconds[1] < 24 * HOUR
    if are_dates and is_short and 2 * window_count < matched_count >= MIN_JUDGED_ROW_COUNT:
        raise InvalidInputError(
            f"data.time {config.time!r} has only one hour of each day, as a date does, so only "
            f"{window_count:,} of {matched_count:,} rows with an event have one within "
            f"data.events.{name}.window_seconds; name the column with each row's exact time, or "
            "use a window of at least a day"
        )


def check_delays(config: DataConfig, name: str, parts: Sequence[LabelSummary]) -> None:
    """Refuse events that match rows by key but not in time. Rows count, so a hot key does not."""
    matched_count = sum(part.matched_row_count for part in parts)
    window_count = sum(part.window_row_count for part in parts)
    early_count = sum(part.early_row_count for part in parts)
    is_early = early_count >= max(MIN_JUDGED_ROW_COUNT, MAX_EARLY_SHARE * matched_count)
    table = config.events[name]
    if table.window_microseconds[0] > -HOUR:  # Otherwise the job expects events before their row.
        times = [part.times for part in parts]
        prompt_count = sum(part.prompt_row_count for part in times)
        limit = matched_count * np.clip(prompt_count / matched_count / 2, *MAX_SHIFTED_SHARES)
        barely_early_count = sum(part.barely_early_row_count for part in times)
        if prompt_count >= MIN_JUDGED_ROW_COUNT + MIN_ONSET_FACTOR * barely_early_count:
            limit = matched_count * MAX_SHIFTED_SHARES[1]
        is_early |= sum(part.shifted_row_count for part in times) >= max(
            MIN_JUDGED_ROW_COUNT, limit
        )
    if window_count >= MIN_WINDOW_SHARE * matched_count and not is_early:
        return
    delay = statistics.median_low(delay for part in parts for delay in part.sampled_delays)
    cause = "Check the window and the time zones: a time without a zone is taken as UTC"
    if abs(delay) > MIN_UNIT_DIFFERENCE:
        cause = "The two times seem to have different units, such as seconds and milliseconds"
    raise InvalidInputError(
        f"data.events.{name}.time {table.time!r} does not fit data.time {config.time!r}: of "
        f"{matched_count:,} rows with an event, only {window_count:,} have one within "
        f"window_seconds [{table.window_seconds[0]:.15g}, {table.window_seconds[1]:.15g}], and "
        f"{early_count:,} have one long before the row. A typical event is "
        f"{abs(delay) / HOUR:,.1f} hours {'before' if delay < 0 else 'after'} its row. {cause}"
    )


def check_closed_rows(
    config: DataConfig, labels: Mapping[str, EventCounts], first_training_time: int
) -> None:
    """Refuse a job in which no head has a closed training row."""
    if config.label_columns or first_training_time == MISSING_TIME:
        return
    ends = {name: table.window_microseconds[1] for name, table in config.events.items()}
    if all(first_training_time + ends[name] > counts.cutoff for name, counts in labels.items()):
        name = config.first_label
        raise InvalidInputError(
            f"data.events.{name}.window_seconds ends after the cutoff "
            f"{format_time(labels[name].cutoff)} for every training row, so no label is complete; "
            "train on older rows, or set data.label_cutoff to the time up to which the events are "
            'known, such as "{date}"'
        )
