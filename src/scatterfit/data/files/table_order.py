"""Orders the files of a table by the age of their rows. A rewritten file is newer than its rows."""

import re
from bisect import bisect_right
from collections import Counter
from collections.abc import Hashable, Sequence
from functools import cache
from itertools import accumulate, groupby, pairwise

from scatterfit.data.files.new_year import sort_across_new_year
from scatterfit.data.files.patterns import get_natural_sort_key
from scatterfit.data.files.snapshots import LiveFile, ValueRange

MIN_ADVANCING_SHARE = 2 / 3
"""A column follows time if this share of the files lies entirely above an earlier one in it."""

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
        return _sort_months(ordered)
    committed = sorted(ordered, key=lambda file: file.origin_order or file.commit_order)
    names = committed[0].ranges if committed else ()
    columns = [[file.ranges[name] for file in committed if name in file.ranges] for name in names]
    columns = [ranges for ranges in columns if len(ranges) == len(files)]
    hours = [hour for hour, _ in groupby(times[file.name] for file in committed)]
    if len(hours) > 1 and not _has_several_days(hours, columns):
        return ordered
    columns = list(filter(_follows_time, columns))
    return (
        _move_rewritten_files(committed, max(columns, key=_is_ascending)) if columns else committed
    )


def _sort_months(files: list[LiveFile]) -> list[LiveFile]:
    """Start before the new year, unless all those files were committed after the last month."""
    rotated = sort_across_new_year(files)
    moved = rotated[: rotated.index(files[0])]
    return rotated if any(f.commit_order <= rotated[-1].commit_order for f in moved) else files


def _has_several_days(hours: Sequence[Hashable], columns: list[list[ValueRange]]) -> bool:
    """Return whether most hours return while a time ascends. A backfill repeats only some."""
    counts = Counter(hours).values()
    return 2 * sum(count > 1 for count in counts) > len(counts) and any(
        _is_ascending(ranges) and ranges[0].upper < ranges[-1].lower for ranges in columns
    )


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


def _is_ascending(ranges: Sequence[ValueRange]) -> bool:
    return all(first.lower <= second.lower for first, second in pairwise(ranges))


def _follows_time(ranges: Sequence[ValueRange]) -> bool:
    min_uppers = accumulate((r.upper for r in ranges[:-1]), min)
    count = sum(r.lower > upper for r, upper in zip(ranges[1:], min_uppers, strict=True))
    if all(r.lower == r.upper for r in ranges):
        # An attribute of a batch may be random, and most random values exceed an earlier one too.
        max_lowers = accumulate((r.lower for r in ranges), max)
        count = min(count, sum(r.upper >= low for r, low in zip(ranges, max_lowers, strict=True)))
    return count >= MIN_ADVANCING_SHARE * len(ranges)


def _move_rewritten_files(files: list[LiveFile], ranges: Sequence[ValueRange]) -> list[LiveFile]:
    """Move each file before the first range that lies entirely above its own.

    This covers expired commits, and rows that were deleted and appended again.
    Sorting by a bound would let a row with a wrong clock move a file.
    """
    max_lowers = list(accumulate((r.lower for r in ranges), max))

    def get_position(index: int) -> tuple[int, int]:
        upper = ranges[index].upper
        limit = bisect_right(max_lowers, upper)
        return min(index, limit), upper

    return [files[index] for index in sorted(range(len(files)), key=get_position)]
