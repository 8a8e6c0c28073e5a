"""The gate's check of an hourly run's row count, which follows the daily cycle of the traffic."""

from collections.abc import Mapping
from statistics import median_low

from scatterfit.config.nightly import RegistryConfig
from scatterfit.config.times import MICROSECONDS_PER_HOUR
from scatterfit.core.input_files import TimeInterval
from scatterfit.core.row_counts import RowCount

COMPARED_DAY_COUNT = 7
MAX_LAG_HOUR_COUNT = 3
"""Rows of earlier hours are a backfill, which must not hide an incomplete new hour."""


def is_whole_day(counts: Mapping[int, RowCount], hour: int) -> bool:
    """Return whether `hour` has the rows of a whole day, whose path had no hour."""
    if hour % 24 or counts[hour].time_checksum or hour + 1 in counts:
        return False
    others = (counts.get(other, RowCount()).row_count for other in range(hour + 1, hour + 24))
    return counts[hour].row_count > sum(others)


def estimate_usual_row_count(chain: Mapping[int, RowCount], times: TimeInterval) -> float:
    """Return the rows that the hours of `chain` have at `times` of the days before, or else 0."""
    start, end = (time / MICROSECONDS_PER_HOUR for time in times)
    chain = {hour: count for hour, count in chain.items() if not is_whole_day(chain, hour)}
    row_count = 0.0
    for hour in range(int(start // 1), int(-(-end // 1))):
        earlier_hours = (hour - 24 * day for day in range(1, COMPARED_DAY_COUNT + 1))
        if counts := [chain[other].row_count for other in earlier_hours if other in chain]:
            row_count += median_low(counts) * (min(end, hour + 1) - max(start, hour))
    return row_count


def count_lagging_rows(
    chain: Mapping[int, RowCount], own: Mapping[int, RowCount], first_hour: int
) -> int:
    """Return the `own` rows that bring the hours just before `first_hour` to their usual counts."""
    row_count = 0.0
    for hour in own.keys() & chain.keys() & {*range(first_hour - MAX_LAG_HOUR_COUNT, first_hour)}:
        times = (hour * MICROSECONDS_PER_HOUR, (hour + 1) * MICROSECONDS_PER_HOUR)
        surplus = max(0.0, chain[hour].row_count - estimate_usual_row_count(chain, times))
        row_count += max(0.0, own[hour].row_count - surplus)
    return round(row_count)


def list_hourly_row_failures(
    config: RegistryConfig, row_count: int, usual_row_count: float
) -> list[str]:
    if row_count >= config.min_row_ratio * usual_row_count:
        return []
    return [
        f"the run has {row_count:,} rows in its new hours where those hours of the last days "
        f"have {usual_row_count:,.0f}, and registry.min_row_ratio = {config.min_row_ratio:g}"
    ]
