"""Orders partitions that have a month but no year."""

import re
from itertools import pairwise
from typing import TypeVar

from scatterfit.core.input_files import InputFile
from scatterfit.data.files.snapshots import LiveFile

MAX_MONTH_STEP = 6
"""If consecutive months are further apart, they are closer across the new year."""

_YEAR = re.compile(r"(?<![0-9])(?:19|20)[0-9]{2}(?=(?:[0-9]{2}){0,2}(?![0-9]))")
_MONTH_WITHOUT_YEAR = re.compile(r"(?<!/[0-9]{4})/(?:\w+_)?month=(0?[1-9]|1[0-2])/")
_YEAR_PARTITION = re.compile(r"(?:year|[/_]y+r?)=|=(?:19|20)[0-9]{2}(?:/|-[01][0-9]|[01][0-9]{3}/)")

File = TypeVar("File", InputFile, LiveFile)


def sort_across_new_year(files: list[File]) -> list[File]:
    """Return the files of one pattern with December before January, if they span the new year."""
    months: dict[str, int] = {}
    for file in files:
        if (month := parse_month_without_year(file.name)) is None:
            return files
        months[file.name] = month
    for previous, month in pairwise(sorted(set(months.values()))):
        if month - previous > MAX_MONTH_STEP and not _has_common_year(list(months)):
            return sorted(files, key=lambda file: months[file.name] < month)
    return files


def parse_month_without_year(path: str) -> int | None:
    """Return the value of a partition such as `month=03`, unless `path` also states its year."""
    match = _MONTH_WITHOUT_YEAR.search(path := path.lower())
    return int(match[1]) if match and not _YEAR_PARTITION.search(path) else None


def _has_common_year(paths: list[str]) -> bool:
    return bool(set.intersection(*(set(_YEAR.findall(path)) for path in paths)))
