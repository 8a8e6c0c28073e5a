"""Orders partitions that have a month but no year."""

import re
from typing import TypeVar

from scatterfit.core.input_files import InputFile
from scatterfit.data.sources.snapshots import LiveFile

MAX_MONTH_COUNT = 6
"""More months may as well be one year with a gap."""
MAX_DAY_STEP = 7
"""The distance from the last day of December to the first of January, as in weekly logs."""
MIN_MONTH_LENGTH = 28

_YEAR = re.compile(r"(?<![0-9])(?:19|20)[0-9]{2}(?=(?:[0-9]{2}){0,2}(?![0-9]))")
_MONTH_WITHOUT_YEAR = re.compile(r"(?<!/[0-9]{4})/(?:\w+_)?month=(0?[1-9]|1[0-2])/")
_DAY = re.compile(r"/(?:\w+_(?<!week_))?(?:day|dd?)=([0-9]{1,2})(?![0-9])")
_YEAR_PARTITION = re.compile(r"(?:year|[/_]y+r?)=|=(?:19|20)[0-9]{2}(?:/|-[01][0-9]|[01][0-9]{3}/)")

File = TypeVar("File", InputFile, LiveFile)


def sort_across_new_year(files: list[File]) -> list[File]:
    """Return the files of one pattern with December first, if its days continue in January."""
    old_files, new_files = _split_at_new_year(files)
    if not old_files:
        return files
    _, last_day = max(map(_parse_date, old_files))
    _, first_day = min(map(_parse_date, new_files))
    is_continuous = _is_monthly(files) or 31 - last_day + first_day <= MAX_DAY_STEP
    return old_files + new_files if is_continuous else files


def sort_table_across_new_year(files: list[LiveFile]) -> list[LiveFile]:
    """Like `sort_across_new_year`, unless all rows of one side were committed before the other."""
    old_files, new_files = _split_at_new_year(files)
    for first, second in ((old_files, new_files), (new_files, old_files)):
        if old_files and max(map(_get_origin_order, first)) < min(map(_get_origin_order, second)):
            return first + second
    return sort_across_new_year(files)


def may_span_new_year(files: list[LiveFile]) -> bool:
    """Return whether `sort_table_across_new_year` reads `origin_order` of `files`."""
    # The names may be relative to the table.
    old_files, _ = _split_at_new_year([file._replace(name=f"/{file.name}") for file in files])
    return bool(old_files)


def _get_origin_order(file: LiveFile) -> tuple[int, ...]:
    return file.origin_order or file.commit_order


def _split_at_new_year(files: list[File]) -> tuple[list[File], list[File]]:
    """Return the files up to December and from January, or no files if they span no new year."""
    dates = []
    for file in files:
        dates.append(_parse_date(file))
        if not dates[-1][0]:
            return [], []
    months = {month for month, _ in dates}
    starts = sorted(month for month in months if month - 1 not in months)
    if len(starts) != 2 or not {1, 12}.issubset(months) or len(months) > MAX_MONTH_COUNT:
        return [], []
    old_files = [file for file, (month, _) in zip(files, dates, strict=True) if month >= starts[1]]
    new_files = [file for file, (month, _) in zip(files, dates, strict=True) if month < starts[1]]
    # A name such as `clicks_2026` may outlive its year, but whole months are rather a part of it.
    _, first_day = min(map(_parse_date, old_files))
    _, last_day = max(map(_parse_date, new_files))
    has_partial_month = not _is_monthly(files) and (
        first_day > 1 or 0 < last_day < MIN_MONTH_LENGTH
    )
    return (old_files, new_files) if has_partial_month or not _has_common_year(files) else ([], [])


def _parse_date(file: InputFile | LiveFile) -> tuple[int, int]:
    """Return the month and the day of partitions without a year. An absent one is 0."""
    path = file.name.lower()
    if not (month := _MONTH_WITHOUT_YEAR.search(path)) or _YEAR_PARTITION.search(path):
        return 0, 0
    day = _DAY.search(path)
    return int(month[1]), int(day[1]) if day else 0


def _is_monthly(files: list[File]) -> bool:
    """Return whether no path has a day after the first of its month."""
    return all(day <= 1 for _, day in map(_parse_date, files))


def _has_common_year(files: list[File]) -> bool:
    return bool(set.intersection(*(set(_YEAR.findall(file.name)) for file in files)))
