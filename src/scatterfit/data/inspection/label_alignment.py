"""Reads separated labels at the speeds that give both the same value of a time field.

Where the click rate varies, equal fractions of each label's rows have different times, so a value
of the field would get one label first and the other later. See journal/labels-and-time-features.md.
"""

from collections import defaultdict
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from scatterfit.core.input_files import FileRange, FileSource
from scatterfit.data.dataset import Dataset, describe_files
from scatterfit.data.inspection.label_scan import (
    MAX_SCANNED_SIZE,
    ScannedRange,
    hash_times,
    scan_files,
)
from scatterfit.data.sampling.sampler import Sampler
from scatterfit.errors import InvalidInputError

MAX_LAG = 0.05
"""The mean distance between the labels that is harmless, in the mean length of a value."""
MIN_MATCHED_FRACTION = 0.9


def align_labels(
    dataset: Dataset, file_groups: Sequence[int], time_indices: Sequence[int], source: FileSource
) -> Dataset:
    """Align the labels in each period and each of `file_groups`, if the largest period needs it.

    Raises `InvalidInputError` if that is impossible.
    """
    periods = np.array(dataset.order.file_periods or [0] * len(dataset.files))
    largest = np.bincount(periods, [file.size for file in dataset.files]).argmax()
    first_indices = tuple(np.flatnonzero(periods == largest).tolist())
    samples = Sampler([dataset.files[i] for i in first_indices], source).read_samples(
        dataset.request
    )
    if len(np.unique(np.concatenate([hash_times(s.rows, time_indices) for s in samples]))) < 2:
        return dataset
    for indices in dict.fromkeys([first_indices, tuple(range(len(periods)))]):
        if sum(dataset.files[index].size for index in indices) > MAX_SCANNED_SIZE:
            cause = f"they can be aligned only for up to {MAX_SCANNED_SIZE >> 20:,} MiB"
            raise _create_error(dataset, time_indices, cause)
        ranges = scan_files(dataset, indices, source, time_indices)
        streams = defaultdict[tuple[int, int], list[list[ScannedRange]]](lambda: [[], []])
        for r in ranges:
            if r.label is not None:
                index = r.file_range.file_index
                streams[periods[index], file_groups[index]][r.label].append(r)
        durations: dict[FileRange, int] = {}
        counts = [_match_values(a, b, durations) for a, b in streams.values() if a and b]
        value_count, matched_count, lag = np.sum([(0, 0, 0), *counts], axis=0)
        if matched_count < MIN_MATCHED_FRACTION * value_count:
            raise _create_error(
                dataset, time_indices, "the values have another order in each label"
            )
        if lag <= MAX_LAG * value_count and indices == first_indices:
            return dataset
    parts = ((r.file_range, r.label, durations.get(r.file_range, r.row_count or 1)) for r in ranges)
    return replace(dataset, order=replace(dataset.order, ranges=tuple(parts)))


def _match_values(
    negatives: list[ScannedRange], positives: list[ScannedRange], durations: dict[FileRange, int]
) -> tuple[int, int, float]:
    """Add the negative rows beside each range to `durations`.

    Returns how often a value starts, how often it does in both labels, and the sum of their lags.
    """
    rows = [np.cumsum([0, *(r.row_count for r in rs)]) for rs in (negatives, positives)]
    offsets = [np.cumsum([0, *(r.file_range.size for r in rs)]) for rs in (negatives, positives)]
    candidates = defaultdict(list)
    for index in _list_value_starts(negatives, rows[0]):
        candidates[negatives[index].time_hash].append(index)
    positive_starts = _list_value_starts(positives, rows[1])
    pairs = [(0, 0)]
    for index in positive_starts:
        first, second = pairs[-1]
        expected = rows[0][first] + (rows[1][index] - rows[1][second]) / rows[1][-1] * rows[0][-1]
        indices = candidates.get(positives[index].time_hash, [0])
        if (nearest := indices[abs(rows[0][indices] - expected).argmin()]) > first:
            pairs.append((nearest, index))
    firsts, seconds = np.transpose([*pairs, (-1, -1)])
    positions = np.interp(rows[1], rows[1][seconds], rows[0][firsts]).astype(int)
    lengths = np.maximum(1, [*np.diff(rows[0]), *np.diff(positions)]).tolist()
    durations.update(zip((r.file_range for r in negatives + positives), lengths, strict=True))
    hashes = {r.time_hash for r in positives}
    count = max(len(positive_starts), sum(len(candidates[value]) for value in hashes))
    lags = abs(offsets[0][firsts] / offsets[0][-1] - offsets[1][seconds] / offsets[1][-1])
    return count, len(pairs) - 1, count * lags.sum()


def _list_value_starts(ranges: Sequence[ScannedRange], rows: NDArray[np.int64]) -> list[int]:
    """Return the indices at which a value appears after a long absence, unlike one with jitter."""
    starts = [0]
    ends = {ranges[0].time_hash: 0}
    longest = 0
    for index, scanned in enumerate(ranges):
        if 3 * (rows[index] - ends.get(scanned.time_hash, -np.inf)) > longest:
            longest = max(longest, rows[index] - rows[starts[-1]])
            starts.append(index)
        ends[scanned.time_hash] = rows[index + 1]
    return starts[1:]


def _create_error(dataset: Dataset, time_indices: Sequence[int], cause: str) -> InvalidInputError:
    names = ", ".join(repr(dataset.columns.features.fields[i].name) for i in time_indices)
    return InvalidInputError(
        f"{describe_files(dataset.files)}: the labels are stored separately, each in the order of "
        f"{names}, and {cause}; keep both labels together in time order, add a directory "
        f"for each hour, such as dt=2026-03-01/hour=07/, or remove {names} from the features"
    )
