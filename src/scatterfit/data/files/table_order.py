"""Orders the files of a table by the age of their rows. A rewritten file is newer than its rows."""

import re
from bisect import bisect_right
from collections.abc import Sequence
from functools import cache
from itertools import accumulate, pairwise

from scatterfit.data.files.patterns import get_natural_sort_key
from scatterfit.data.files.snapshots import LiveFile, ValueRange

MIN_ADVANCING_SHARE = 2 / 3
"""A column follows time if this share of the files lies entirely above an earlier one in it."""
MAX_CYCLIC_VALUE = 86_400
"""The second of the day has the highest values of the usual parts of a time."""

_TIME_UNITS = (
    "y|year",
    "m|month",
    "week",
    "d|day|date|dt|ds",
    "h|hr|hour",
    "minute",
    "time|timestamp|ts",
)
_WORD_BOUNDARY = re.compile(r"_|(?<=[a-z])(?=[A-Z])")
_DATE_VALUE = re.compile(
    r"\d{4}-\d\d-\d\d.*"
    r"|(19|20)\d\d([_/.]?)(0[1-9]|1[0-2])\2(0[1-9]|[12]\d|3[01])([-T_/ ]?[0-2]\d[\d:]*)?"
)


def sort_live_files(files: Sequence[LiveFile]) -> list[LiveFile]:
    """Order by time partitions and by commit. Without the former, statistics find old rows."""

    def get_order(file: LiveFile) -> tuple[object, ...]:
        time_key = get_natural_sort_key(format_partition_time(file))
        return time_key, file.commit_order, get_natural_sort_key(file.name)

    ordered = sorted(files, key=get_order)
    names = ordered[0].ranges if ordered else ()
    columns = [[file.ranges[name] for file in ordered if name in file.ranges] for name in names]
    columns = [ranges for ranges in columns if len(ranges) == len(files) and _follows_time(ranges)]
    if not columns:
        return ordered
    return [ordered[index] for index in _order_ranges(max(columns, key=_rank_column))]


def format_partition_time(file: LiveFile) -> str:
    """Return the values of the time partitions of `file`, the longest unit first, or ""."""
    partition = {key: lower for key, (lower, _) in file.bounds.items()} | file.partition
    values = {key: value or "" for key, value in partition.items()}
    dates = [value for value in values.values() if _DATE_VALUE.fullmatch(value)]
    return "/".join(dates + [values[key] for key in _list_time_keys(tuple(values))])


@cache
def _list_time_keys(keys: tuple[str, ...]) -> list[str]:
    """Return the keys that are named like a unit of time, the longest unit first."""
    words = [(key, word.lower()) for key in keys for word in _WORD_BOUNDARY.split(key)]
    return [key for unit in _TIME_UNITS for key, word in words if re.fullmatch(unit, word)]


def _rank_column(ranges: Sequence[ValueRange]) -> tuple[bool, bool]:
    """Prefer a time to an integer, and then a column that confirms the order of the commits."""
    return ranges[0].is_time, all(first.lower <= second.lower for first, second in pairwise(ranges))


def _follows_time(ranges: Sequence[ValueRange]) -> bool:
    """An integer must look like a serial number, because an hour or a day starts again."""
    min_uppers = accumulate((r.upper for r in ranges[:-1]), min)
    count = sum(r.lower > upper for r, upper in zip(ranges[1:], min_uppers, strict=True))
    is_disjoint = all(first.upper < second.lower for first, second in pairwise(sorted(ranges)))
    is_serial = is_disjoint and max(ranges).upper > MAX_CYCLIC_VALUE
    if not ranges[0].is_time or all(r.lower == r.upper for r in ranges):
        # An attribute of a batch may be random, and most random values exceed an earlier one too.
        max_lowers = accumulate((r.lower for r in ranges), max)
        count = min(count, sum(r.upper >= low for r, low in zip(ranges, max_lowers, strict=True)))
    return (ranges[0].is_time or is_serial) and count >= MIN_ADVANCING_SHARE * len(ranges)


def _order_ranges(ranges: Sequence[ValueRange]) -> list[int]:
    """Move each index before the first range that lies entirely above its own.

    Sorting by a bound would let one row with a wrong clock move its whole file.
    """
    max_lowers = list(accumulate((r.lower for r in ranges), max))
    keys = [(min(i, bisect_right(max_lowers, r.upper)), r.upper) for i, r in enumerate(ranges)]
    return sorted(range(len(ranges)), key=keys.__getitem__)
