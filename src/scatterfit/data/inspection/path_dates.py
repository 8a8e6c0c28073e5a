"""The dates in the paths of input files."""

import re
from collections.abc import Sequence

Date = tuple[int, ...]

_YEAR = r"(?<![0-9])((?:19|20)[0-9]{2})"
_HOUR = r"(?:.*?/(?:hour|hr|h)=([0-9]+))?"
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
