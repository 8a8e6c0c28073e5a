"""Reads separated labels at the speeds that give both the same value of a time field.

Where the click rate varies, equal fractions of each label's rows have different times, so a value
of the field would get one label first and the other later. See journal/labels-and-time-features.md.
"""

from collections import defaultdict
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.input_files import FileRange
from scatterfit.data.dataset import Dataset, describe_files, scale_range_size
from scatterfit.data.order.label_ranges import LabelRange
from scatterfit.data.row_order import RowOrder
from scatterfit.errors import InvalidInputError

MAX_LAG = 0.05
"""The mean distance between the labels that is harmless, in the mean length of a value."""
MIN_MATCHED_FRACTION = 0.9


def compute_durations(
    train: Dataset, order: RowOrder, ranges: Sequence[LabelRange]
) -> dict[FileRange, int]:
    """Return the durations that align the labels of each period and group, or {} if they are.

    Raises `InvalidInputError` if the labels have the values in different orders.
    """
    if not (names := train.label_counting and train.label_counting.time_field_names):
        return {}
    streams = defaultdict[tuple[int, int], list[list[LabelRange]]](lambda: [[], []])
    for r in ranges:
        if r.label in (0, 1):
            streams[order.locate_file(r.file_range.file_index)][r.label].append(r)
    durations: dict[FileRange, int] = {}
    counts = [
        _match_values(a, b, train.file_scales, durations) for a, b in streams.values() if a and b
    ]
    value_count, matched_count, lag = np.sum([(0, 0, 0), *counts], axis=0)
    if matched_count < MIN_MATCHED_FRACTION * value_count:
        text = ", ".join(map(repr, names))
        raise InvalidInputError(
            f"{describe_files(train.files)}: the labels are stored separately, each in the order "
            f"of {text}, and the values have another order in each label; keep both labels "
            "together in time order, add a directory for each hour, such as "
            f"dt=2026-03-01/hour=07/, or remove {text} from the features"
        )
    return durations if lag > MAX_LAG * value_count else {}


def _match_values(
    negatives: list[LabelRange],
    positives: list[LabelRange],
    file_scales: Sequence[int],
    durations: dict[FileRange, int],
) -> tuple[int, int, float]:
    """Add the negative rows beside each range to `durations`.

    Returns how often a value starts, how often it does in both labels, and the sum of their lags.
    """
    rows = [np.cumsum([0, *(r.row_count for r in rs)]) for rs in (negatives, positives)]
    offsets = [
        np.cumsum([0, *(scale_range_size(r.file_range, file_scales) for r in rs)])
        for rs in (negatives, positives)
    ]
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


def _list_value_starts(ranges: Sequence[LabelRange], rows: NDArray[np.int64]) -> list[int]:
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
