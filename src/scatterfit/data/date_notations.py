"""The notations of dates and hours in paths, partitions and column names."""

import datetime
import re
from functools import lru_cache

from scatterfit.config.times import MICROSECONDS_PER_DAY, MICROSECONDS_PER_HOUR, count_microseconds
from scatterfit.core.input_files import TimeInterval
from scatterfit.data.schema import parse_partitions

TIME_UNITS = {
    "year": "year|yr|y|yyyy",
    "month": "month|m|mm",
    "week": "week",
    "day": "day|date|dt|ds|d|dd",
    "weekday": "weekday|dow",
    "hour": "hour|hr|h|hh",
    "minute": "minute",
    "time": "time|timestamp|datetime|ts",
}
"""The words by which a partition key names each unit, the longest unit first."""

DateFields = tuple[int, ...]
"""A year, and as many of its month, day and hour as are stated."""

_WORD_BOUNDARY = re.compile(r"[_ -]|(?<=[a-z])(?=[A-Z])")
_WEEKDAY_KEY = re.compile(r"day_?of_?week|week_?day", re.IGNORECASE)
_MONTH_DIGITS = r"(?<![0-9])((?:19|20)[0-9]{2})[-_/.]?(0[1-9]|1[0-2])"
DATE_DIGITS = rf"{_MONTH_DIGITS}[-_/.]?([0-3][0-9])"
DATE_VALUE = re.compile(rf"{DATE_DIGITS}(?:[-T_/ +]?([0-2][0-9])(?::00:00[.0Z+:]*)?)?")
_MONTH_VALUE = re.compile(_MONTH_DIGITS)
_DIRECTORY_BEFORE_PARTITION = re.compile(r"/((?:19|20)[0-9]{2})(?:[-_/.]?([01][0-9]))?/[^/=]+=")
_TIME_NAME = re.compile(
    r"(event|click|impression|request|log|partition|local|utc|is)?[ _]?"
    r"(time|timestamp|ts|date|datetime|dt|ds|year|month|week|weekday|weekend|day|dow|hour|hr|minute)"
    r"([ _]?of[ _]?(day|week|month|year)|[ _]?(id|index|utc|year|month|day|hour))?",
    re.IGNORECASE,
)


def is_time_name(name: str) -> bool:
    """Return whether a column or a partition key is named like a time."""
    return bool(_TIME_NAME.fullmatch(name.split(".")[-1].strip(" _")))


def is_date_value(value: str) -> bool:
    """Return whether a partition value is a month, a date or an instant."""
    return bool(re.fullmatch(rf"{_MONTH_DIGITS}|{DATE_DIGITS}[-T _]?[0-9:.+Z-]*", value))


@lru_cache(maxsize=1024)
def find_time_unit(key: str) -> str | None:
    """Return the entry of `TIME_UNITS` that a partition key such as `load_hour` names."""
    if _WEEKDAY_KEY.search(key):
        return "weekday"
    words = " ".join(_WORD_BOUNDARY.split(key)).lower().partition(" of ")[0].split()
    units = (u for word in words[::-1] for u in TIME_UNITS if re.fullmatch(TIME_UNITS[u], word))
    return next(units, None)


def parse_unit_numbers(directory: str) -> dict[str, int]:
    """Return the year, month and so on that the partitions of `directory` state, by unit.

    Of several keys for one unit, the shortest counts, such as `day` beside `cohort_day`.
    """
    numbers = {}
    if match := _DIRECTORY_BEFORE_PARTITION.search(directory):
        numbers = dict(zip(("year", "month"), get_fields(match), strict=False))
    partitions = parse_partitions(directory)
    for key in sorted(partitions, key=len)[::-1]:
        unit = find_time_unit(key)
        value = partitions[key]
        if unit and (match := _MONTH_VALUE.fullmatch(value)):
            numbers["year"], numbers["month"] = get_fields(match)
        elif unit and value.isdecimal() and len(value) < 20 and not DATE_VALUE.fullmatch(value):
            numbers[unit] = int(value)
    return numbers


def parse_partition_time(value: str) -> TimeInterval | None:
    """Return the bounds of a partition value such as `2026-03-01`, `20260301` or `2026030107`."""
    match = DATE_VALUE.fullmatch(value)
    return convert_fields(get_fields(match)) if match else None


def get_fields(match: re.Match[str]) -> DateFields:
    return tuple(int(number) for number in match.groups() if number)


@lru_cache(maxsize=1024)
def convert_fields(fields: DateFields) -> TimeInterval | None:
    """Return the first and the last microsecond, or None if `fields` is no date."""
    if not fields or not 1900 <= fields[0] < 2100:
        return None
    year, month, day, hour = (*fields, *(1, 1, 0)[len(fields) - 1 :])
    try:
        start = count_microseconds(datetime.datetime(year, month, day, hour))
    except (ValueError, OverflowError):
        return None
    if len(fields) > 2:
        length = MICROSECONDS_PER_HOUR if len(fields) > 3 else MICROSECONDS_PER_DAY
        return start, start + length - 1
    year_count, month_index = divmod(month if len(fields) > 1 else 12, 12)
    return start, count_microseconds(datetime.datetime(year + year_count, month_index + 1, 1)) - 1
