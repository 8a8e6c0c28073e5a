"""What the paths of input files say about their order: dates, and partitions that are no time."""

import re
from collections.abc import Iterable, Sequence
from itertools import groupby, pairwise, product, takewhile

from scatterfit.data.date_notations import find_time_unit
from scatterfit.data.schema import fold_name, parse_partitions

Date = tuple[int, ...]

_TIME_NAME = re.compile(
    r"(event|click|impression|request|log|partition|local|utc|is)?[ _]?"
    r"(time|timestamp|ts|date|datetime|dt|ds|year|month|week|weekday|weekend|day|dow|hour|hr|minute)"
    r"([ _]?of[ _]?(day|week|month|year)|[ _]?(id|index|utc|year|month|day|hour))?",
    re.IGNORECASE,
)
_TIME_VALUE = re.compile(r"(19|20)[0-9]{2}-?(0[1-9]|1[0-2])(-?[0-3][0-9]([-T _]?[0-9:.+Z-]*)?)?")
_YEAR = r"((?:19|20)(?<![0-9]{3})[0-9]{2})"
_HOUR = r"(?:(?:[^/]*+/)+?(?:hour|hr|h)=([0-9]+))?"
"""Only a named hour counts: two digits after a date may as well be a part number."""
_DATE_PART_KEY = re.compile(
    r"(?:\w+_(?<!week_))?(?:(year|y|yyyy)|(month|mm?)|(day|dd?)|(hour|hr|hh?))"
)
_DAY = r"(?:[^/]*+/)+?(?:\w+_(?<!week_))?(?:day|dd?)=([0-9]+)"
_FULL_DATE_PATTERNS = (
    re.compile(rf"{_YEAR}/(?:month|m)=([0-9]+){_DAY}(?![-0-9]){_HOUR}"),
    re.compile(rf"{_YEAR}[-_/.]?(0[1-9]|1[0-2])[-_/.]?([0-3][0-9])(?![0-9]){_HOUR}"),
    re.compile(rf"{_YEAR}[-_/.]?(0[1-9]|1[0-2])(?=/){_DAY}{_HOUR}"),
)
_MONTH_PATTERN = re.compile(rf"{_YEAR}/(?:month|m)=([0-9]+)(){_HOUR}")
_DAY_PATTERNS = (
    re.compile(rf"(?<![a-z])(?:month|mm?)=([0-9]+){_DAY}{_HOUR}"),
    re.compile(rf"(?<![a-z])day[-_=]?([0-9]+){_HOUR}"),
)
"""Days without a year, whose numbers may start again."""
_DAY_START = re.compile(r"(?<![a-z])(?:month=|mm?=|day[-_=]?)[0-9]|/[0-9]+/day")
_EXTENSION = re.compile(r"\.[^/]*\Z")
"""The last part of a date may be the name of a file, as in `hour=07.gz`."""
_QUERY_ID = re.compile(r"[0-9]{8}_[0-9]{6}_[0-9]{5}_[a-z0-9]{5}[^/]*\Z")
"""Athena and Trino name a file by the time at which they write it."""
_YEAR_IN_NAME = re.compile(r"(?<=[a-z_-])([0-9]{4})(?=/month=([0-9]+))")


def parse_path_dates(paths: Sequence[str]) -> list[Date] | None:
    """Return a sortable date for each path, or None unless all have one and some differ.

    `paths` are in the job's order. The day of a directory precedes a date in a file's name, which
    may be the time of writing. A date that all paths share, such as an export's, is passed over.
    """
    paths = _remove_outdated_year([_remove_write_time(path.lower()) for path in paths])
    partition_dates = list(takewhile(bool, map(_parse_partition_date, paths)))
    if len(partition_dates) == len(paths) and len(set(partition_dates)) > 1:
        return partition_dates
    for has_file_name, pattern in product((False, True), _FULL_DATE_PATTERNS):
        if dates := _match_dates(pattern, paths, has_file_name):
            return dates
    for pattern in (_MONTH_PATTERN, *_DAY_PATTERNS):
        if dates := _match_dates(pattern, paths, has_file_name=True):
            return _apply_stated_order(dates, paths) if pattern in _DAY_PATTERNS else dates
    return None


def index_path_days(paths: Iterable[str]) -> dict[str, Date]:
    """Return the year, month and day of the `paths` that state them, unless all have one day."""

    def has_full_date(path: str) -> bool:
        return any(p.search(path) for p in _FULL_DATE_PATTERNS) or bool(_parse_partition_date(path))

    dated_paths = [path for path in dict.fromkeys(paths) if has_full_date(path.lower())]
    days = [date[:3] for date in parse_path_dates(dated_paths) or () if len(date) == 4]
    return dict(zip(dated_paths, days, strict=True)) if len(set(days)) > 1 else {}


def _parse_partition_date(path: str) -> Date:
    """Return the date of partitions for the year, month and day in any order, or else ().

    Of several keys for one unit, that without a prefix counts, or else the first.
    """
    partitions = parse_partitions(_EXTENSION.sub("/", path))
    items = sorted(partitions.items(), key=lambda item: "_" in item[0])
    numbers = {
        match.lastindex: int(value)
        for key, value in reversed(items)
        if value.isdecimal() and (match := _DATE_PART_KEY.fullmatch(key))
    }
    has_date = {1, 2, 3}.issubset(numbers)
    return tuple(numbers.get(group, 0) for group in (1, 2, 3, 4)) if has_date else ()


def _remove_write_time(path: str) -> str:
    """Without a day in the directories, the time of writing is the best evidence."""
    directory = _QUERY_ID.sub("", path)
    patterns = () if directory == path else (*_FULL_DATE_PATTERNS, *_DAY_PATTERNS)
    return directory if any(pattern.search(directory) for pattern in patterns) else path


def _remove_outdated_year(paths: list[str]) -> list[str]:
    """Remove the year of a name such as `clicks_2026` if its December continues in January."""
    matches = list(filter(None, map(_YEAR_IN_NAME.search, paths)))
    months = [int(match[2]) for match in matches]
    spans_new_year = (12, 1) in pairwise(months) and months[-1] < months[0]
    if not spans_new_year or len({match[1] for match in matches}) > 1:
        return paths
    return [_YEAR_IN_NAME.sub("", path) for path in paths]


def _match_dates(
    pattern: re.Pattern[str], paths: Sequence[str], has_file_name: bool
) -> list[Date] | None:
    """Return the first match that differs between `paths`."""

    def find_dates(path: str) -> list[Date]:
        end = len(path) if has_file_name else path.rfind("/")
        matches = (match for match in pattern.finditer(path) if match.start() < end)
        return [tuple(int(number or 0) for number in match.groups()) for match in matches]

    dates_by_path = list(takewhile(bool, map(find_dates, paths)))
    columns = zip(*dates_by_path, strict=False) if len(dates_by_path) == len(paths) else ()
    return next((list(dates) for dates in columns if len(set(dates)) > 1), None)


def _apply_stated_order(dates: list[Date], paths: Sequence[str]) -> list[Date]:
    """Rank `dates` as the job lists them, if it passes once over numbers that start again."""
    series: dict[str, list[Date]] = {}
    for date, path in zip(dates, paths, strict=True):
        series.setdefault(_DAY_START.split(path, maxsplit=1)[0], []).append(date)
    sequences = [[date for date, _ in groupby(values)] for values in series.values()]
    is_single_pass = all(len(set(sequence)) == len(sequence) for sequence in sequences)
    if not is_single_pass or all(sequence == sorted(sequence) for sequence in sequences):
        return dates
    ranks = {date: rank for rank, date in enumerate(dict.fromkeys(dates))}
    return [(ranks[date],) for date in dates]


def is_time_name(name: str) -> bool:
    """Return whether a column or a partition key is named like a time."""
    return bool(_TIME_NAME.fullmatch(name.split(".")[-1].strip(" _")))


def list_partition_values(
    paths: Sequence[str], time_keys: Iterable[str] = ()
) -> dict[str, list[str]]:
    """Return each path's value of the partition keys that vary and are not a time."""
    directories = [path.rpartition("/")[0] for path in paths]
    partitions = {name: parse_partitions(f"{name}/") for name in dict.fromkeys(directories)}
    keys = dict.fromkeys(key for values in partitions.values() for key in values)
    folded_time_keys = set(map(fold_name, time_keys))
    result = {}
    for key in keys:
        values = {values[key] for values in partitions.values() if key in values}
        is_time = fold_name(key) in folded_time_keys or _is_time_partition(key, values)
        if len(values) > 1 and not is_time:
            result[key] = [partitions[name].get(key, "") for name in directories]
    return result


def _is_time_partition(key: str, values: set[str]) -> bool:
    if is_time_name(key) or (find_time_unit(key) and "".join(values).isdecimal()):
        return True
    return all(map(_TIME_VALUE.fullmatch, values))
