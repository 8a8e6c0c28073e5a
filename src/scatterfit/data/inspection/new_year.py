"""Orders partitions that have a month but no year."""

from itertools import pairwise

from scatterfit.core.input_files import InputFile
from scatterfit.data.inspection.paths import parse_month_without_year

MAX_MONTH_STEP = 6
"""If consecutive months are further apart, they are closer across the new year."""


def sort_across_new_year(files: list[InputFile]) -> list[InputFile]:
    """Return the files of one pattern with December before January, if they span the new year."""
    months: dict[str, int] = {}
    for file in files:
        if (month := parse_month_without_year(file.name)) is None:
            return files
        months[file.name] = month
    for previous, month in pairwise(sorted(set(months.values()))):
        if month - previous > MAX_MONTH_STEP:
            return sorted(files, key=lambda file: months[file.name] < month)
    return files
