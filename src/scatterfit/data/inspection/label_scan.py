"""Reads all rows of files to find the ranges that have one label and one time."""

import math
from collections.abc import Iterator, Sequence
from itertools import groupby, pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.input_files import FileRange, FileSource
from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import collect_batches, compute_field_hashes
from scatterfit.data.dataset import Dataset
from scatterfit.data.inspection.sortedness import is_concentrated
from scatterfit.data.order.plan import split_range
from scatterfit.data.reader import RangeReader
from scatterfit.data.sources.reading import map_ahead

MAX_SCANNED_SIZE = 16 << 30
PART_COUNT = 8192
MIN_FILE_PART_COUNT = 256
MIN_LOG_ODDS = 20
"""Against a range having only one label by chance."""
SCANNER_COUNT = 8


class ScannedRange(NamedTuple):
    """Its offsets are interpolated within a part, so a few rows may belong to an adjacent range."""

    file_range: FileRange
    label: int | None
    """That of all rows, or the rarer label if it is concentrated here."""
    time_hash: int
    row_count: int
    positive_count: int


def scan_files(
    dataset: Dataset,
    indices: Sequence[int],
    source: FileSource,
    time_indices: Sequence[int] = (),
    allows_impure: bool = True,
) -> list[ScannedRange]:
    """Partition the files with `indices`. A range has no label if chance could explain it."""
    reader = RangeReader(dataset.files, dataset.request, source)
    size = dataset.size

    def scan_file(whole: FileRange) -> list[ScannedRange]:
        cursor = reader.open_cursor(whole)
        ranges: list[ScannedRange] = []
        start = 0
        for part in split_range(whole, max(MIN_FILE_PART_COUNT, PART_COUNT * whole.size // size)):
            rows = collect_batches(list(cursor.read_rows(part.start, part.end)), dataset.columns)
            if rows.row_count:
                hashes = hash_times(rows, time_indices)
                ranges += _split_part(part._replace(start=start), rows.labels != 0, hashes)
                start = part.end
        end = whole._replace(start=start)  # The last parts may have no rows.
        return ranges + [
            r._replace(file_range=end, row_count=0, positive_count=0) for r in ranges[-1:]
        ]

    wholes = [FileRange(i, 0, dataset.files[i].size) for i in indices if dataset.files[i].size]
    concurrency = dataset.layout.limit_concurrency(SCANNER_COUNT)
    ranges = [r for ranges in map_ahead(scan_file, wholes, concurrency) for r in ranges]
    rate = sum(r.positive_count for r in ranges) / max(1, sum(r.row_count for r in ranges))
    result = []
    groups = groupby(
        ranges, lambda r: _choose_label([r], rate, r.label) if allows_impure else r.label
    )
    for label, group in groups:
        members = list(group)
        log_odds = -sum(r.row_count for r in members) * math.log((rate if label else 1 - rate) or 1)
        for _, equal in groupby(members, lambda r: (r.file_range[0], r.time_hash, not r.row_count)):
            file_ranges, _, hashes, row_counts, positive_counts = zip(*equal, strict=True)
            file_range = file_ranges[0]._replace(end=file_ranges[-1].end)
            counts = (sum(row_counts), sum(positive_counts))
            kept_label = label if log_odds >= MIN_LOG_ODDS else None
            result.append(ScannedRange(file_range, kept_label, hashes[0], *counts))
    if not allows_impure:
        return result
    labels = {
        file_index: _choose_label(list(group), rate, None)
        for file_index, group in groupby(result, lambda r: r.file_range.file_index)
    }
    return [r._replace(label=labels[r.file_range[0]]) if r.label is None else r for r in result]


def _choose_label(
    ranges: list[ScannedRange], positive_rate: float, default: int | None
) -> int | None:
    """Return the rarer label if it is concentrated in `ranges`."""
    label = int(positive_rate < 0.5)
    row_count = sum(r.row_count for r in ranges)
    positive_count = sum(r.positive_count for r in ranges)
    count = positive_count if label else row_count - positive_count
    rate = min(positive_rate, 1 - positive_rate)
    return label if is_concentrated(count, row_count, rate) else default


def hash_times(rows: RowBatch, time_indices: Sequence[int]) -> NDArray[np.uint32]:
    """Return one hash of the fields with `time_indices` for each row."""
    return np.asarray(compute_field_hashes(rows)[:, list(time_indices)].sum(1, np.uint32))


def _split_part(
    part: FileRange, labels: NDArray[np.bool_], hashes: NDArray[np.uint32]
) -> Iterator[ScannedRange]:
    changes = (np.flatnonzero(np.diff(labels)) + 1).tolist()
    if len(changes) > 1:
        yield ScannedRange(part, None, 0, len(labels), int(labels.sum()))
        return
    for first, last in pairwise([0, *changes, len(labels)]):
        label = int(labels[first])
        values, inverse, counts = np.unique(hashes[first:last], False, True, True)
        order = np.argsort(np.bincount(inverse, np.arange(last - first)) / counts, kind="stable")
        order = order[4 * counts[order] >= counts.max()]  # The others arrived out of order.
        ends = first + (last - first) * np.cumsum(counts[order]) // counts[order].sum()
        for value, (start, end) in zip(
            values[order], pairwise([first, *ends.tolist()]), strict=True
        ):
            offsets = (part.start + part.size * row // len(labels) for row in (start, end))
            file_range = FileRange(part.file_index, *offsets)
            yield ScannedRange(file_range, label, int(value), end - start, label * (end - start))
