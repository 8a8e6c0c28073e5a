"""What the paths of input files say about their order: dates, and partitions that are no time."""

import re
from collections.abc import Sequence

from scatterfit.data.schema import parse_partitions

Date = tuple[int, ...]

_TIME_NAME = re.compile(
    r"(event|click|impression|request|log|partition|local|utc|is)?[ _]?"
    r"(time|timestamp|ts|date|datetime|dt|ds|year|month|week|weekday|weekend|day|dow|hour|hr|minute)"
    r"([ _]?of[ _]?(day|week|month|year)|[ _]?(id|index|utc|year|month|day|hour))?",
    re.IGNORECASE,
)
_TIME_KEYS = ("y", "m", "d", "h")
_TIME_VALUE = re.compile(r"(19|20)[0-9]{2}-?(0[1-9]|1[0-2])(-?[0-3][0-9]([-T _]?[0-9:.+Z-]*)?)?")
_YEAR = r"((?:19|20)(?<![0-9]{3})[0-9]{2})"
_HOUR = r"(?:(?:[^/]*+/)+?(?:hour|hr|h)=([0-9]+))?"
"""Only a named hour counts: two digits after a date may as well be a part number."""
_PATTERNS = (
    re.compile(rf"{_YEAR}[-_/.]?(0[1-9]|1[0-2])[-_/.]?([0-3][0-9])(?![0-9]){_HOUR}"),
    re.compile(rf"{_YEAR}/(?:month|m)=([0-9]+)(?:/(?:day|d)=([0-9]+))?{_HOUR}"),
    re.compile(rf"(?<![a-z])day[-_=]?([0-9]+){_HOUR}"),
)


def parse_path_dates(paths: Sequence[str]) -> list[Date] | None:
    """Return a sortable date for each path, or None unless all have one and some differ.

    A date that all paths share, such as that of an export directory, is passed over.
    """
    for pattern in _PATTERNS:
        for matches in zip(*(pattern.findall(path.lower()) for path in paths), strict=False):
            dates = [tuple(int(number or 0) for number in match) for match in matches]
            if len(set(dates)) > 1:
                return dates
    return None


def is_time_name(name: str) -> bool:
    """Return whether a column or a partition key is named like a time."""
    return bool(_TIME_NAME.fullmatch(name.split(".")[-1].strip(" _")))


def list_partition_values(paths: Sequence[str]) -> dict[str, list[str]]:
    """Return each path's value of the partition keys that vary and are not a time."""
    directories = [path.rpartition("/")[0] for path in paths]
    partitions = {name: parse_partitions(f"{name}/") for name in dict.fromkeys(directories)}
    keys = dict.fromkeys(key for values in partitions.values() for key in values)
    result = {}
    for key in keys:
        values = {values[key] for values in partitions.values() if key in values}
        is_time = is_time_name(key) or key in _TIME_KEYS or all(map(_TIME_VALUE.fullmatch, values))
        if len(values) > 1 and not is_time:
            result[key] = [partitions[name].get(key, "") for name in directories]
    return result
