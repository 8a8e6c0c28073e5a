"""The default of `data.time`: the time that a file's path or its `{date}` template states."""

import datetime
import re
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from functools import cache, lru_cache
from itertools import groupby
from urllib.parse import unquote_plus

from msgspec.structs import replace

from scatterfit.core.input_files import InputFile
from scatterfit.data.date_notations import (
    DATE_DIGITS,
    DATE_VALUE,
    DateFields,
    convert_fields,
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


def assign_path_times(
    files: Sequence[InputFile], template_days: Sequence[datetime.date | None] = ()
) -> list[InputFile]:
    """Return `files` with the times that their paths state, or the days of their templates.

    Of several dates in a path, the first one counts that differs between the files.
    """
    days = template_days or [None] * len(files)
    paths = list(map(_split_path, files))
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
    dates = [
        _choose_date(index, directory, varying, hourly)
        for index, (directory, _) in zip(indices, paths, strict=True)
    ]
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
