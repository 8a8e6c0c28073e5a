"""Orders the files of a table by the age of their rows. A rewritten file is newer than its rows."""

import re
from collections import Counter
from collections.abc import Sequence
from functools import cache
from itertools import groupby

from scatterfit.data.files.new_year import sort_table_across_new_year
from scatterfit.data.files.patterns import get_natural_sort_key
from scatterfit.data.files.snapshots import MICROSECONDS_PER_DAY, LiveFile, ValueRange
from scatterfit.data.files.table_times import is_advancing, list_time_columns, sort_backfilled_files

_TIME_UNITS = (
    "y|year",
    "m|month",
    "week",
    "d|day|date|dt|ds",
    "h|hr|hour",
    "minute",
    "time|timestamp|ts",
)
_CLOCK_UNITS = _TIME_UNITS[4:6]
_CLOCK_TIME = re.compile(r"([01]?\d|2[0-4])?(/\d{0,2})*")
_WORD_BOUNDARY = re.compile(r"_|(?<=[a-z])(?=[A-Z])")
_DATE_VALUE = re.compile(
    r"\d{4}-\d\d-\d\d.*"
    r"|(19|20)\d\d([_/.]?)(0[1-9]|1[0-2])\2(0[1-9]|[12]\d|3[01])([-T_/ ]?[0-2]\d[\d:]*)?"
)


def sort_live_files(files: Sequence[LiveFile]) -> list[LiveFile]:
    """Order by date partitions and by commit, or without them by the origin of the rows."""
    times = {file.name: get_natural_sort_key(_format_partition_time(file)) for file in files}
    ordered = sorted(
        files, key=lambda f: (times[f.name], f.commit_order, get_natural_sort_key(f.name))
    )
    if has_date_partition(files):
        return sort_table_across_new_year(ordered)
    committed = sorted(ordered, key=lambda file: file.origin_order or file.commit_order)
    if len(set(times.values())) > 1 and not _has_several_days(ordered, committed):
        return ordered
    return sort_backfilled_files(committed)


def _has_several_days(files_by_hour: list[LiveFile], files_by_commit: list[LiveFile]) -> bool:
    """Return whether a time advances only with the commits, and not only because of a backfill."""
    if any(map(is_advancing, list_time_columns(files_by_hour).values())):
        return False
    hours = list(map(_format_partition_time, files_by_commit))
    counts = Counter(hour for hour, _ in groupby(hours)).values()
    do_most_hours_recur = 2 * sum(count > 1 for count in counts) > len(counts)
    return any(
        is_advancing(ranges) and (do_most_hours_recur or _has_hours(ranges, hours))
        for ranges in list_time_columns(files_by_commit).values()
    )


def _has_hours(ranges: Sequence[ValueRange], hours: Sequence[str]) -> bool:
    """Return whether each range is centered on its file's hour, in any one time zone."""
    offsets = {
        (12 * sum(times) // MICROSECONDS_PER_DAY - int(hour.partition("/")[0] or 0)) % 24
        for times, hour in zip(ranges, hours, strict=True)
    }
    return len(offsets) == 1


def has_date_partition(files: Sequence[LiveFile]) -> bool:
    """Return whether a file has a time partition other than the time of the day."""
    return any(
        time != _format_partition_time(file, _CLOCK_UNITS) or not _CLOCK_TIME.fullmatch(time)
        for file in files
        if (time := _format_partition_time(file))
    )


def _format_partition_time(file: LiveFile, units: tuple[str, ...] = _TIME_UNITS) -> str:
    """Return the values of the time partitions of `file`, the longest unit first, or ""."""
    partition = {key: lower for key, (lower, _) in file.bounds.items()} | file.partition
    values = {key: value or "" for key, value in partition.items()}
    dates = [value for value in values.values() if _DATE_VALUE.fullmatch(value)]
    return "/".join(dates + [values[key] for key in _list_time_keys(tuple(values), units)])


@cache
def _list_time_keys(keys: tuple[str, ...], units: tuple[str, ...]) -> list[str]:
    """Return the keys that are named like a unit of time, the longest unit first."""
    words = [(key, word.lower()) for key in keys for word in _WORD_BOUNDARY.split(key)]
    return [key for unit in units for key, word in words if re.fullmatch(unit, word)]
