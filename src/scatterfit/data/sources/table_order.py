"""Orders the files of a table by the age of their rows. A rewritten file is newer than its rows."""

import re
from collections import Counter
from collections.abc import Sequence
from functools import cache
from itertools import groupby

from scatterfit.data.sources.new_year import may_span_new_year, sort_table_across_new_year
from scatterfit.data.sources.patterns import get_natural_sort_key
from scatterfit.data.sources.snapshots import MICROSECONDS_PER_DAY, LiveFile, ValueRange
from scatterfit.data.sources.table_times import (
    is_advancing,
    list_time_columns,
    sort_backfilled_files,
)

_WEEKDAY_UNIT = "day of week"
_TIME_UNITS = (
    "y|year",
    "m|month",
    "week",
    "d|day|date|dt|ds",
    _WEEKDAY_UNIT,
    "h|hr|hour",
    "minute",
    "time|timestamp|ts",
)
_MULTIDAY_UNITS = (*_TIME_UNITS[:3], _WEEKDAY_UNIT)
_CLOCK_UNITS = _TIME_UNITS[4:7]
"""Their values recur, so they order only the files of one cycle."""
_DATE_UNITS = tuple(unit for unit in _TIME_UNITS if unit not in _CLOCK_UNITS)
_MONTH_VALUE = re.compile(r"(19|20)\d\d[-_/.]?(0[1-9]|1[0-2])")
_CLOCK_TIME = re.compile(r"([01]?\d|2[0-4])?(/\d{0,2})*")
_WORD_BOUNDARY = re.compile(r"_|(?<=[a-z])(?=[A-Z])")
_WEEKDAY_KEY = re.compile(r"day_?of_?week|week_?day", re.IGNORECASE)
_DATE_VALUE = re.compile(
    r"\d{4}-\d\d-\d\d.*"
    r"|(19|20)\d\d([_/.]?)(0[1-9]|1[0-2])\2(0[1-9]|[12]\d|3[01])([-T_/ ]?[0-2]\d[\d:]*)?"
)


def sort_live_files(files: Sequence[LiveFile]) -> list[LiveFile]:
    """Order by date partitions, and then by commit within a day, or else by the rows' origin."""
    times = {file.name: get_natural_sort_key(_format_partition_time(file)) for file in files}
    ordered = sorted(
        files, key=lambda f: (times[f.name], f.commit_order, get_natural_sort_key(f.name))
    )
    ordered = sort_table_across_new_year(ordered)
    if has_day_partition(files):
        return ordered
    periods: dict[str, list[LiveFile]] = {}
    for file in ordered:
        periods.setdefault(_format_partition_time(file, _DATE_UNITS), []).append(file)
    return [file for period in periods.values() for file in _sort_period(period)]


def _sort_period(files_by_hour: list[LiveFile]) -> list[LiveFile]:
    committed = sorted(files_by_hour, key=lambda file: file.origin_order or file.commit_order)
    hours = set(map(_format_clock_time, committed))
    if len(hours) > 1 and not _has_several_days(files_by_hour, committed):
        return files_by_hour
    return sort_backfilled_files(committed)


def _has_several_days(files_by_hour: list[LiveFile], files_by_commit: list[LiveFile]) -> bool:
    """Return whether a time advances only with the commits, and not only because of a backfill."""
    if any(map(is_advancing, list_time_columns(files_by_hour).values())):
        return False
    hours = list(map(_format_clock_time, files_by_commit))
    counts = Counter(hour for hour, _ in groupby(hours)).values()
    do_most_hours_recur = 2 * sum(count > 1 for count in counts) > len(counts)
    return any(
        is_advancing(ranges) and (do_most_hours_recur or _matches_cycle(ranges, hours))
        for ranges in list_time_columns(files_by_commit).values()
    )


def _matches_cycle(ranges: Sequence[ValueRange], clock_times: Sequence[str]) -> bool:
    """Return whether each range is centered on its file's hour or weekday, up to one offset."""
    values = [int(time.partition("/")[0] or 0) for time in clock_times]
    pairs = [(sum(times) // 2, value) for times, value in zip(ranges, values, strict=True)]
    return any(
        len({(center // unit - value) % count for center, value in pairs}) == 1
        for unit, count in ((MICROSECONDS_PER_DAY // 24, 24), (MICROSECONDS_PER_DAY, 7))
    )


def needs_history(files: list[LiveFile]) -> bool:
    """Return whether the partitions of `files` leave the order of their days open."""
    return not has_day_partition(files) or may_span_new_year(files)


def has_day_partition(files: Sequence[LiveFile]) -> bool:
    """Return whether the partitions of a file state its day."""
    return any(_is_day(*item) for file in files for item in _get_partition_values(file).items())


def _is_day(key: str, value: str) -> bool:
    if not value or _MONTH_VALUE.fullmatch(value) or _list_time_keys((key,), _MULTIDAY_UNITS):
        return False
    units = _DATE_UNITS if _CLOCK_TIME.fullmatch(value) else _TIME_UNITS
    return bool(_DATE_VALUE.fullmatch(value) or _list_time_keys((key,), units))


def _get_partition_values(file: LiveFile) -> dict[str, str]:
    partition = {key: lower for key, (lower, _) in file.bounds.items()} | file.partition
    return {key: value or "" for key, value in partition.items()}


def _format_partition_time(file: LiveFile, units: tuple[str, ...] = _TIME_UNITS) -> str:
    """Return the values of the time partitions of `file`, the longest unit first, or ""."""
    values = _get_partition_values(file)
    dates = [value for value in values.values() if _DATE_VALUE.fullmatch(value)]
    return "/".join(dates + [values[key] for key in _list_time_keys(tuple(values), units)])


def _format_clock_time(file: LiveFile) -> str:
    """Return the partitions for the weekday, the hour and the minute, as in "7/30", or ""."""
    values = _get_partition_values(file)
    time = "/".join(values[key] for key in _list_time_keys(tuple(values), _CLOCK_UNITS))
    return time if _CLOCK_TIME.fullmatch(time) else ""


def _split_key(key: str) -> list[str]:
    words = [word.lower() for word in _WORD_BOUNDARY.split(key)]
    return [_WEEKDAY_UNIT] if "day" in words and _WEEKDAY_KEY.search(key) else words


@cache
def _list_time_keys(keys: tuple[str, ...], units: tuple[str, ...]) -> list[str]:
    """Return the keys that are named like a unit of time, the longest unit first."""
    words = [(key, word) for key in keys for word in _split_key(key)]
    return [key for unit in units for key, word in words if re.fullmatch(unit, word)]
