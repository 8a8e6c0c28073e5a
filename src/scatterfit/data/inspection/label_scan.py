"""Finds the ranges of a large input that have only one label, by reading all of it."""

import math
from collections.abc import Sequence
from itertools import groupby
from typing import NamedTuple

import numpy as np

from scatterfit.core.input_files import FileRange, FileSource, InputFile
from scatterfit.data.files.reading import map_ahead
from scatterfit.data.formats.interface import RowRequest
from scatterfit.data.plan import split_range
from scatterfit.data.reader import RangeReader, list_whole_ranges

MAX_SCANNED_SIZE = 16 << 30
PART_COUNT = 8192
MIN_FILE_PART_COUNT = 256
"""The part in which the label changes counts as mixed, so it must have few of a file's rows."""
MIN_LOG_ODDS = 20
"""Against a range having only one label by chance."""
SCANNER_COUNT = 8


class LabelScan(NamedTuple):
    """The exact counts of an input, and `RowOrder.label_ranges`."""

    row_count: int
    positive_count: int
    label_ranges: tuple[tuple[FileRange, ...], ...]
    """Empty unless the rarer label has a range of its own."""


class _Part(NamedTuple):
    file_range: FileRange
    row_count: int
    positive_count: int

    @property
    def label(self) -> int | None:
        """That of all rows."""
        return {self.row_count: 1, 0: 0}.get(self.positive_count)


def scan_labels(files: Sequence[InputFile], request: RowRequest, source: FileSource) -> LabelScan:
    """Count the labels in small parts of every file."""
    reader = RangeReader(files, request, source)
    size = sum(file.size for file in files)

    def scan_file(whole: FileRange) -> list[_Part]:
        cursor = reader.open_cursor(whole)
        parts: list[_Part] = []
        start = 0
        for part in split_range(whole, max(MIN_FILE_PART_COUNT, PART_COUNT * whole.size // size)):
            labels = [batch.labels for batch in cursor.read_rows(part.start, part.end)]
            if row_count := sum(map(len, labels)):
                positive_count = int(sum(map(np.count_nonzero, labels)))
                parts.append(_Part(part._replace(start=start), row_count, positive_count))
                start = part.end
        return parts

    ranges = [file_range for file_range in list_whole_ranges(files) if file_range.size]
    parts = [part for parts in map_ahead(scan_file, ranges, SCANNER_COUNT) for part in parts]
    row_count = sum(part.row_count for part in parts)
    positive_count = sum(part.positive_count for part in parts)
    rates = (1 - positive_count / row_count, positive_count / row_count)
    label_ranges: tuple[list[FileRange], list[FileRange]] = ([], [])
    for label, group in groupby(parts, lambda part: part.label):
        members = list(group)
        count = sum(part.row_count for part in members)
        if label is not None and -count * math.log(rates[label]) >= MIN_LOG_ODDS:
            for _, same_file in groupby((part.file_range for part in members), lambda r: r[0]):
                first, *others = same_file
                label_ranges[label].append(first._replace(end=(first, *others)[-1].end))
    is_grouped = bool(label_ranges[rates[1] < rates[0]])
    return LabelScan(row_count, positive_count, tuple(map(tuple, label_ranges)) * is_grouped)
