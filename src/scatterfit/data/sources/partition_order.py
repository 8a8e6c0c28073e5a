"""The order of a table's files without `data.time`: by date partitions, and then by commit."""

from collections.abc import Sequence

from scatterfit.data.date_notations import (
    TIME_UNITS,
    find_time_unit,
    parse_partition_time,
    parse_unit_numbers,
)
from scatterfit.data.sources.patterns import get_natural_sort_key
from scatterfit.data.sources.snapshots import LiveFile

_CLOCK_UNITS = ("weekday", "hour", "minute")
"""Their values recur, unless they are counted from an epoch."""

SortKey = tuple[str, ...]


def sort_live_files(files: Sequence[LiveFile]) -> list[LiveFile]:
    """Without a day, hours order only the files of one commit, and so does a sole time column."""
    has_days = has_day_partition(files)

    def get_sort_key(file: LiveFile) -> tuple[object, ...]:
        date, clock = split_partition_time(file)
        name = get_natural_sort_key(file.name)
        if has_days:
            return date, clock, file.commit_order, name
        bounds = file.find_bounds(file.time_names[0]) if len(file.time_names) == 1 else None
        return date, file.commit_order, clock, bounds[:2] if bounds else (), name

    return sorted(files, key=get_sort_key)


def split_partition_time(file: LiveFile) -> tuple[SortKey, SortKey]:
    """Return sort keys for the time partitions of `file` that never recur, and for the others."""
    values = _get_partition_values(file)
    dates = [value for value in values.values() if parse_partition_time(value)]
    clocks: list[str] = []
    for unit in TIME_UNITS:
        for key, value in values.items():
            if find_time_unit(key) == unit:
                (clocks if _is_recurring(unit, value) else dates).append(value)
    return get_natural_sort_key("/".join(dates)), get_natural_sort_key("/".join(clocks))


def has_day_partition(files: Sequence[LiveFile]) -> bool:
    """Return whether the partitions of a file state its day."""
    items = {item for file in files for item in _get_partition_values(file).items() if item[1]}
    return any(_is_day(key, value) for key, value in items)


def _is_day(key: str, value: str) -> bool:
    unit = find_time_unit(key)
    if unit in (None, "year", "month"):
        return unit is None and bool(parse_partition_time(value))
    is_month = "month" in parse_unit_numbers(f"/{key}={value}/")
    return unit != "week" and not is_month and not _is_recurring(unit, value)


def _is_recurring(unit: str | None, value: str) -> bool:
    return unit == "weekday" or (unit in (*_CLOCK_UNITS, "time") and len(value) <= 2)


def _get_partition_values(file: LiveFile) -> dict[str, str]:
    partition = {key: lower for key, (lower, _) in file.bounds.items()} | file.partition
    return {key: value or "" for key, value in partition.items()}
