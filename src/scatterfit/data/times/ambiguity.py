"""Refuses input without `data.time` whose paths or commits allow two orders."""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from itertools import groupby, pairwise

from scatterfit.config.times import MICROSECONDS_PER_DAY, MICROSECONDS_PER_HOUR
from scatterfit.core.input_files import InputFile
from scatterfit.data.dataset import describe_files
from scatterfit.data.date_notations import parse_partition_time, parse_unit_numbers
from scatterfit.data.order.path_times import get_directory
from scatterfit.data.schema import format_names, parse_partitions
from scatterfit.data.sources.partition_order import has_day_partition, split_partition_time
from scatterfit.data.sources.snapshots import LiveFile
from scatterfit.errors import InvalidInputError

MAX_LATE_SHARE = 0.01
"""This share of a table's bytes may be committed after newer rows, as in any streamed table."""


def check_default_order(files: Sequence[InputFile], live_files: Mapping[str, LiveFile]) -> None:
    """Raise `InvalidInputError` if the `files` of one pattern may be out of time order."""
    if _may_span_new_year(files):
        raise create_order_error(
            files,
            "the months of the partitions state no year, and may span a new year",
            "a column, or to a derived column such as make_date(if(month::INT > 6, 2025, 2026), "
            "month::INT, day::INT), or name the paths by a range such as "
            "{date-30..date-1:month=%m/day=%d}",
        )
    for table_key, group in groupby(files, lambda file: file.table_key):
        table_files = [live_files[file.name] for file in group if table_key]
        if table_files and not has_day_partition(table_files):
            for cause in _iterate_table_conflicts(table_files):
                names = " or ".join(map(repr, table_files[0].time_names))
                example = f", such as {names}" if names else ""
                raise create_order_error(files, cause, f"the column with each row's time{example}")


def check_single_date(files: Sequence[InputFile]) -> None:
    """Raise `InvalidInputError` if a range could mean either of two partitions of `files`."""
    days: dict[str, list[float]] = defaultdict(list)
    for directory in dict.fromkeys(map(get_directory, files)):
        for key, value in parse_partitions(directory).items():
            if interval := parse_partition_time(value):
                days[key].append(interval[0] // MICROSECONDS_PER_DAY)
    count = max(map(len, days.values()), default=0)
    keys = {tuple(v): key for key, v in days.items() if len(v) == count and len(set(v)) > 1}
    if len(keys) > 1:
        raise InvalidInputError(
            f"{describe_files(files)}: the partitions {format_names(list(keys.values()))} have "
            "different dates; set data.time to the one that the range means"
        )


def create_order_error(files: Sequence[InputFile], cause: str, value: str) -> InvalidInputError:
    """Return the refusal of `files`, which advises to set `data.time` to `value`."""
    return InvalidInputError(
        f"{describe_files(files)}: the time order is unknown, because {cause}. Set data.time to "
        f"{value}. If the order does not matter, set data.shuffle = true"
    )


def _may_span_new_year(files: Sequence[InputFile]) -> bool:
    """Return whether the months are at least as close together across a new year."""
    directories = {get_directory(file) for file in files if file.time_kind != "instant"}
    numbers = map(parse_unit_numbers, directories)
    months = sorted(
        {units["month"] for units in numbers if "month" in units and "year" not in units}
    )
    gaps = [later - earlier for earlier, later in pairwise(months)]
    return bool(gaps) and months[0] >= 1 and 0 < months[0] + 12 - months[-1] <= max(gaps)


def _iterate_table_conflicts(files: list[LiveFile]) -> Iterator[str]:
    """`files` are in the order of `sort_live_files`."""
    partitions = set()
    for file in files:
        partition = tuple(file.partition.items())
        if file.origin == "merge" or (file.origin == "copy" and partition in partitions):
            yield f"a compaction, deletion or update has rewritten {file.name}"
        partitions.add(partition)
    late_shares = [_measure_late_share(files, name) for name in files[0].time_names]
    for name, share in zip(files[0].time_names, late_shares, strict=True):
        if share is not None and share > MAX_LATE_SHARE:
            yield f"the column {name!r} contradicts the order of the table's commits"
    times = pairwise(map(split_partition_time, files))
    if all(share is None for share in late_shares) and any(b < a for a, b in times):
        yield "the table's commits are not in the order of its hour or weekday partitions"


def _measure_late_share(files: list[LiveFile], name: str) -> float | None:
    """Return the share of the bytes that follow a file with later values of the column `name`.

    None means that the column does not advance, so it says nothing about the order.
    """
    late_size = 0
    advances = False
    newest = None
    for file in files:
        if (bounds := file.find_bounds(name)) is None:
            continue
        newest = newest or bounds
        center = (bounds.lower + bounds.upper) / 2
        if center + MICROSECONDS_PER_HOUR <= newest.lower and bounds.upper < newest.upper:
            late_size += file.size
        advances |= bounds.lower > (newest.lower + newest.upper) / 2
        newest = bounds if bounds.lower > newest.lower else newest
    return late_size / sum(file.size for file in files) if late_size or advances else None
