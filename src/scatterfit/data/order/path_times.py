"""The time that a file's path or its `{date}` template states.

It is the default of `data.time`, and names the partitions that a schedule waits for.
"""

import datetime
import re
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from functools import cache, lru_cache
from itertools import groupby
from typing import NamedTuple
from urllib.parse import unquote_plus

from msgspec.structs import replace

from scatterfit.config.times import format_time
from scatterfit.core.input_files import InputFile
from scatterfit.data.date_notations import (
    DATE_DIGITS,
    DATE_VALUE,
    DateFields,
    convert_fields,
    find_time_unit,
    get_fields,
    parse_unit_numbers,
)
from scatterfit.data.schema import parse_partitions

_Origin = tuple[int, int]
"""The part of a path that states a date, and the index of the date in that part."""
_PARTITION, _DIRECTORY, _TEMPLATE, _FILE_NAME, _MONTH = range(5)
_DateIndex = dict[_Origin, DateFields]

_DATE = re.compile(rf"{DATE_DIGITS}(?![0-9])")
_PARTITION_DIRECTORY = re.compile(r"(?<![^/])[^/=]*=[^/]*/")
_GENERATED_NAME = re.compile(r"[0-9]{8}_[0-9]{6}_[0-9]{5}_\w{5}.*|[0-9a-f]{8}(-?[0-9a-f]{4}){6}")
"""A UUID, or the query id of Athena and Trino, which has the time of writing."""
_DAY_NUMBER = re.compile(r"(?<![a-z])day[-_]?([0-9]+)", re.IGNORECASE)
_SERIES_END = re.compile(r"(?<![a-z])(?:month=|mm?=|day[-_=]?)[0-9]|/[0-9]+/day", re.IGNORECASE)
_OWN_DATE = re.compile(rf"/{DATE_DIGITS}/(?:[0-9]+/)*\Z")
"""A date that names the directory of a file, and not only an ancestor."""
_HOUR = r"(?:[-T_/ ]?(?:(?:h|hr|hour)[-_]?)?([01][0-9]|2[0-3])(?=[/.]|:00|\Z))"
_DATE_AND_HOUR = re.compile(rf"(?={DATE_DIGITS}{_HOUR})")
"""Matches may overlap, since a month's directory and the next digits also look like a date."""
_DATE_BEFORE_HOUR = re.compile(rf"{DATE_DIGITS}(?=[0-2][0-9][/.])")
_NUMBER_PARTITION = re.compile(rf"(?<=/)([^/=]+)=[0-9][^/]*(?=(/{_HOUR})?)")
_PATH_TIME = re.compile(rf"{DATE_DIGITS}(?![0-9]){_HOUR}?")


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


def assign_path_times(
    files: Sequence[InputFile], template_days: Sequence[datetime.date | None] = ()
) -> list[InputFile]:
    """Return `files` with the times that their paths state, or the days of their templates.

    Of several dates in a path, the first one counts that differs between the files.
    """
    days = template_days or [None] * len(files)
    paths = list(map(_split_path, files))
    dates = _choose_dates(paths, days)
    has_days = len({date[:3] for date in dates if len(date) >= 3}) > 1 or any(days)
    if not has_days and (ranks := _rank_day_numbers(paths)):
        return [
            replace(file, time_kind="number", time_range=(rank, rank))
            for file, rank in zip(files, ranks, strict=True)
        ]
    intervals = map(convert_fields, dates)
    return [
        replace(file, time_kind="instant", time_range=interval) if interval else file
        for file, interval in zip(files, intervals, strict=True)
    ]


def assign_partitions(files: Sequence[InputFile]) -> list[Partition | None]:
    """Return the partition of each file whose path states a day.

    Unlike a row's time, it may have the date of an ancestor that all files share, and the hour of
    a bare number after the date, as in `2026/03/01/07/`. Those only tell partitions apart.
    """
    files = [replace(file, name=_DATE_BEFORE_HOUR.sub(r"\g<0>T", file.name)) for file in files]
    paths = list(map(_split_path, files))
    dates = _choose_dates(paths, [None] * len(files))
    return [_create_partition(*path, date) for path, date in zip(paths, dates, strict=True)]


def _create_partition(directory: str, name: str, date: DateFields) -> Partition | None:
    if len(date) < 3:
        date = [(), *_iterate_dates(_PARTITION_DIRECTORY.sub("", directory))][-1]
    if len(date) == 3 and (hour := _find_hour(directory, name, date)) is not None:
        date = (*date, hour)
    if (interval := convert_fields(date)) is None:
        return None
    start_time, last_time = map(int, interval)
    return Partition(start_time, last_time + 1 - start_time, _mask_times(directory))


def _find_hour(directory: str, name: str, day: DateFields) -> int | None:
    """Return the hour of a partition key, or the number that follows `day` in the path."""
    if (hour := _parse_hour(directory)) is not None:
        return hour
    path = directory + name
    dates = map(get_fields, _DATE_AND_HOUR.finditer(path))
    hours = [date[3] for date in dates if date[:3] == day]
    matches = _NUMBER_PARTITION.finditer(path)
    hours += (int(match[3]) for match in matches if match[3] and find_time_unit(match[1]) == "day")
    return next(iter(hours), None)


@lru_cache(maxsize=1)
def _mask_times(directory: str) -> str:
    def mask_value(match: re.Match[str]) -> str:
        return f"{match[1]}=*" if find_time_unit(match[1]) else match[0]

    return _NUMBER_PARTITION.sub(mask_value, _PATH_TIME.sub("*", directory))[1:]


def get_directory(file: InputFile) -> str:
    """Return the part of the name of `file` that has its partitions."""
    return _split_path(file)[0]


def _split_path(file: InputFile) -> tuple[str, str]:
    """Return the directory with its final slash, and the part of the name that may have a date."""
    directory, _, name = file.name.rpartition("/")
    if file.table_key:
        return f"/{directory.rpartition('#/')[2]}/", ""
    if "=" in name:  # The last partition may be a file, as in `hour=07.gz`.
        directory += f"/{name.partition('.')[0]}"
    return f"/{directory}/", _GENERATED_NAME.sub("", name)


def _choose_dates(
    paths: Sequence[tuple[str, str]], days: Sequence[datetime.date | None]
) -> list[DateFields]:
    index_directory = cache(_index_directory_dates)
    indices = [
        _add_file_dates(index_directory(directory), name, day)
        for (directory, name), day in zip(paths, days, strict=True)
    ]
    values: dict[_Origin, set[DateFields]] = defaultdict(set)
    for index in indices:
        for origin, fields in index.items():
            values[origin].add(fields)
    varying = {origin for origin in values if len(values[origin]) > 1}
    # A timestamp partition whose values are all at midnight has whole days.
    hourly = {origin for origin in values if any(sum(fields[3:]) for fields in values[origin])}
    return [
        _choose_date(index, directory, varying, hourly)
        for index, (directory, _) in zip(indices, paths, strict=True)
    ]


def _index_directory_dates(directory: str) -> _DateIndex:
    numbers = parse_unit_numbers(directory)
    units = ("year", "month", "day")
    count = next((index for index, unit in enumerate(units) if unit not in numbers), len(units))
    fields = tuple(numbers[unit] for unit in units[:count])
    partitions = [fields] * (count == len(units))
    for value in map(unquote_plus, parse_partitions(directory).values()):
        match = DATE_VALUE.fullmatch(value) or _DATE.match(value)
        partitions += [get_fields(match)] if match else []
    dates = {
        _PARTITION: partitions,
        _DIRECTORY: list(_iterate_dates(_PARTITION_DIRECTORY.sub("", directory))),
        _MONTH: [fields] * (0 < count < len(units)),
    }
    return {
        (part, index): date
        for part in dates
        for index, date in enumerate(filter(convert_fields, dates[part]))
    }


def _add_file_dates(dates: _DateIndex, name: str, day: datetime.date | None) -> _DateIndex:
    """Below a partition or a template, the date in a file's name may be that of writing."""
    if day:
        return dates | {(_TEMPLATE, 0): (day.year, day.month, day.day)}
    if (_PARTITION, 0) in dates:
        return dates
    return dates | {(_FILE_NAME, index): date for index, date in enumerate(_iterate_dates(name))}


def _choose_date(
    dates: _DateIndex, directory: str, varying: set[_Origin], hourly: set[_Origin]
) -> DateFields:
    """A date that all paths share in an ancestor, such as that of an export, is passed over."""
    origins = sorted(varying.intersection(dates))
    if not origins or origins[0][0] == _MONTH:
        parts = [
            _TEMPLATE,
            _PARTITION,
            *[_DIRECTORY] * _has_own_date(directory),
            _FILE_NAME,
            _MONTH,
        ]
        origins = [origin for part in parts for origin in reversed(dates) if origin[0] == part]
    if not origins:
        return ()
    fields = dates[origins[0]][: 3 + (origins[0] in hourly)]
    hour = _parse_hour(directory) if len(fields) == 3 else None
    return fields if hour is None else (*fields, hour)


@lru_cache(maxsize=1)
def _has_own_date(directory: str) -> bool:
    return bool(_OWN_DATE.search(_PARTITION_DIRECTORY.sub("", directory)))


@lru_cache(maxsize=1)
def _parse_hour(directory: str) -> int | None:
    hour = parse_unit_numbers(directory).get("hour", 24)
    return hour if hour < 24 else None


def _iterate_dates(text: str) -> Iterator[DateFields]:
    return filter(convert_fields, map(get_fields, _DATE.finditer(text)))


def _rank_day_numbers(paths: Sequence[tuple[str, str]]) -> list[int] | None:
    """Rank days without a full date, if all paths have one and some differ.

    Such numbers can start again. If the listing passes over each of them once, its order counts.
    """
    days = []
    series: dict[str, list[DateFields]] = defaultdict(list)
    for directory, name in paths:
        numbers: Mapping[str, int] = parse_unit_numbers(directory)
        if matches := _DAY_NUMBER.findall(directory + name):
            numbers = {"day": int(matches[-1]), **numbers}
        if "day" not in numbers:
            return None
        days.append(tuple(numbers.get(u, 0) for u in ("year", "month", "week", "day", "hour")))
        series[_SERIES_END.split(directory + name, maxsplit=1)[0]].append(days[-1])
    if len(set(days)) < 2 or all(convert_fields((*day[:2], day[3])) for day in days):
        return None
    sequences = [[day for day, _ in groupby(values)] for values in series.values()]
    is_single_pass = all(len(set(sequence)) == len(sequence) for sequence in sequences)
    is_listed = is_single_pass and any(sequence != sorted(sequence) for sequence in sequences)
    ordered = dict.fromkeys(days) if is_listed else sorted(set(days))
    ranks = {day: rank for rank, day in enumerate(ordered)}
    return [ranks[day] for day in days]
