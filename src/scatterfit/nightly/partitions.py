"""Compares the dated partitions of runs. See journal/complete-input.md."""

import re
from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import chain, islice, pairwise
from typing import NamedTuple

from scatterfit.config.times import MICROSECONDS_PER_DAY, MICROSECONDS_PER_HOUR, format_time
from scatterfit.core.input_files import InputFile
from scatterfit.data.date_notations import DATE_DIGITS, find_time_unit
from scatterfit.data.order.path_times import assign_path_times, get_directory

DENSE_PARTITION_COUNT = 168

_DATE_AND_HOUR = re.compile(
    rf"{DATE_DIGITS}(?:[-T_/ ]?(?:(?:h|hr|hour)[-_]?)?(?P<hour>[01][0-9]|2[0-3])(?=[/.]|:00|\Z))?"
)
_DATE_BEFORE_HOUR = re.compile(rf"{DATE_DIGITS}(?=[0-2][0-9][/.])")
_NUMBER_PARTITION = re.compile(r"(?<=/)([^/=]+)=[0-9][^/]*")


class Partition(NamedTuple):
    """The files of one directory pattern whose paths state one day or one hour."""

    start_time: int
    duration: int
    series: str
    """The directory, with `*` for its date and its hour."""

    @property
    def end_time(self) -> int:
        return self.start_time + self.duration

    def shift_time(self, microseconds: int) -> "Partition":
        return self._replace(start_time=self.start_time + microseconds)

    def describe(self) -> str:
        return f"{self.series} for {format_time(self.start_time)}"


class RunPartitions(NamedTuple):
    time: int
    """The run's value of `{date}`."""
    partitions: set[Partition]


def assign_partitions(groups: Sequence[Sequence[InputFile]]) -> list[list[Partition | None]]:
    """Return the partition of each file. All groups together decide which date of a path counts."""
    files = [
        InputFile(_DATE_BEFORE_HOUR.sub(r"\g<0>T", file.name), file.size, table_key=file.table_key)
        for file in chain(*groups)
    ]
    partitions = map(_get_partition, assign_path_times(files))
    return [list(islice(partitions, len(group))) for group in groups]


def _get_partition(file: InputFile) -> Partition | None:
    if file.time_kind != "instant" or file.time_range is None:
        return None
    start_time = int(file.time_range[0])
    duration = int(file.time_range[1]) + 1 - start_time
    hours = [match["hour"] for match in _DATE_AND_HOUR.finditer(file.name)]
    if duration == MICROSECONDS_PER_DAY and hours and hours[0] and not file.table_key:
        start_time += int(hours[0]) * MICROSECONDS_PER_HOUR
        duration = MICROSECONDS_PER_HOUR
    directory = _NUMBER_PARTITION.sub(_mask_time_value, get_directory(file))
    series = _DATE_AND_HOUR.sub("*", directory)[1:]
    return Partition(start_time, duration, series) if duration <= MICROSECONDS_PER_DAY else None


def _mask_time_value(match: re.Match[str]) -> str:
    return f"{match[1]}=*" if find_time_unit(match[1]) else match[0]


def list_missing_partitions(
    run: RunPartitions, earlier: Sequence[RunPartitions]
) -> list[Partition]:
    """Return what all `earlier` runs had relative to their dates, and `run` lacks, oldest first.

    A gap that the last of them had too is not awaited again.
    """
    if not earlier:
        return []
    expected = set.intersection(
        *({part.shift_time(run.time - time) for part in parts} for time, parts in earlier)
    )
    last = earlier[-1].partitions
    end_times = {part.series: part.end_time for part in sorted(last)}
    return sorted(
        part
        for part in expected - run.partitions
        if part in last or part.start_time >= end_times[part.series]
    )


def list_sparse_series(partitions: Iterable[Partition]) -> set[str]:
    """Return the series that have a gap among their last `DENSE_PARTITION_COUNT` partitions."""
    series = defaultdict(list)
    for part in sorted(partitions):
        series[part.series].append(part)
    return {
        name
        for name, parts in series.items()
        if any(a.end_time < b.start_time for a, b in pairwise(parts[-DENSE_PARTITION_COUNT:]))
    }


def list_marker_directories(file_name: str) -> Iterable[str]:
    """Yield the directory of a file, and the parents whose marker covers it too.

    The marker of a table's root may be that of an earlier write, so it covers no dated directory.
    """
    directory = file_name.partition("#/")[0].rpartition("/")[0]
    day = _get_day(directory)
    while True:
        yield directory
        directory, _, name = directory.rpartition("/")
        if _get_day(directory) != day or (day is None and "=" not in name):
            return


def _get_day(directory: str) -> int | None:
    partition = assign_partitions([[InputFile(f"{directory}/", 0)], [_OTHER_DAY]])[0][0]
    return partition.start_time // MICROSECONDS_PER_DAY if partition else None


_OTHER_DAY = InputFile("1970-01-01/", 0)
"""Makes the date of an ancestor directory count, as it does if it differs between files."""
