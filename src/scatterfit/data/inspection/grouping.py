"""Decides from sampled blocks whether a feature other than time sorts the rows."""

import re
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from scatterfit.data.dataset import Dataset
from scatterfit.data.formats.interface import RowRequest
from scatterfit.data.inspection.paths import is_time_name
from scatterfit.data.inspection.row_blocks import cut_blocks
from scatterfit.data.inspection.sampling import RowSample
from scatterfit.data.inspection.sortedness import MIN_PAIR_COUNT, Agreements, Mask

MIN_BLOCK_COUNT = 8
MIN_TIME_AGREEMENT = 1 / 256
"""Of several time fields, the finest one with at most 256 values represents the time."""
MIN_ALTERNATION_COUNT = 8
"""Values that occur in this many separate ranges are mixed well enough in file order."""


class GroupingResult(NamedTuple):
    """What the features say about the order."""

    is_grouped: bool = False
    reason: str = ""
    are_files_periods: bool = False
    time_index: int | None = None
    """The index of a time field that changes within a period."""


def detect_grouping(
    dataset: Dataset,
    samples: Sequence[RowSample],
    file_periods: NDArray[np.int64] | None,
    file_groups: NDArray[np.int64],
    is_label_sorted: bool,
) -> GroupingResult:
    """Compare blocks of the same group of files and, if the paths have dates, the same period."""
    request = dataset.request
    blocks = cut_blocks(samples, dataset.is_exact)
    names = [field.name for field in request.columns.features.fields]
    is_time = _find_time_fields(request)
    if request.columns.options.has_real_labels:  # Such a label is a sort key like any other.
        blocks = [
            block._replace(hashes=np.column_stack((block.hashes, block.labels.view(np.uint32))))
            for block in blocks
        ]
        names.append(request.config.label)
        is_time = np.append(is_time, False)
    if is_label_sorted:  # Features differ between the labels in any order.
        negative_blocks = [block for block in blocks if block.labels.mean() < 0.5]
        blocks = negative_blocks if len(negative_blocks) >= MIN_BLOCK_COUNT else blocks
    if len(blocks) < MIN_BLOCK_COUNT:
        return GroupingResult()
    # Separating the labels splits each group of a sort key, so then even short groups matter.
    agreements = Agreements(blocks, compares_adjacent_rows=is_label_sorted)
    file_indices = np.array([block.file_index for block in blocks])
    same_file = _compare_pairs(file_indices)
    same_period = same_file if file_periods is None else _compare_pairs(file_periods[file_indices])
    pairs = agreements.distinct_pairs & _compare_pairs(file_groups[file_indices])
    if file_periods is not None and np.count_nonzero(pairs & same_period) >= MIN_PAIR_COUNT:
        pairs &= same_period
    # A few files may be sampled densely. Their pairs must not outweigh those between files.
    is_clustered_in_files = agreements.find_clustered_fields(pairs & same_file)
    is_clustered = is_clustered_in_files | agreements.find_clustered_fields(pairs & ~same_file)
    overall = agreements.compute_mean(agreements.distinct_pairs)
    ranks = np.where(overall < MIN_TIME_AGREEMENT, 2 - overall, overall)
    time_index = min(np.flatnonzero(is_clustered & is_time).tolist(), key=ranks.item, default=None)
    is_key = is_clustered & ~is_time
    if not is_key.any():
        return GroupingResult(time_index=time_index)
    within_blocks = agreements.compute_mean(np.eye(len(blocks), dtype=bool))
    key_index = int(np.argmax(is_key * (within_blocks - agreements.compute_mean(pairs))))
    # Files that are sorted alike, such as one for each day, may follow each other in time.
    between_files = agreements.compute_mean(pairs & ~same_file)[key_index]
    within_files = agreements.compute_mean(pairs & same_file)[key_index]
    are_files_alike = is_clustered_in_files[key_index] and 2 * between_files > within_files
    has_periods = file_periods is not None or are_files_alike
    # Servers that flush their logs in turn give such ranges. Separated labels would split them.
    if (
        agreements.count_occurrences(key_index, np.ones_like(pairs)) >= MIN_ALTERNATION_COUNT
        and (not has_periods or agreements.count_occurrences(key_index, same_period) >= 2)
        and not is_label_sorted
    ):
        return GroupingResult(reason=f"the values of {names[key_index]!r} alternate")
    is_recurring = agreements.find_recurring_fields()
    is_ascending = is_clustered & is_time & ~is_recurring
    if is_ascending.any() and not (has_periods or (is_recurring[key_index] and is_label_sorted)):
        reason = f"rows are in the order of {names[is_ascending.argmax()]!r}"
        return GroupingResult(reason=reason, time_index=time_index)
    reason = f"rows are grouped by {names[key_index]!r}"
    return GroupingResult(True, reason, bool(file_periods is None and are_files_alike))


def _compare_pairs(values: NDArray[np.int64]) -> Mask:
    return np.asarray(values[:, None] == values)


def _find_time_fields(request: RowRequest) -> Mask:
    """A cross, a struct field or a derived column counts as time if one of its parts does."""
    is_time = []
    for field in request.columns.features.fields:
        names = list(field.members or [field.name])
        expressions = " ".join(request.config.derived.get(name, "") for name in names)
        is_time.append(any(map(is_time_name, names + re.findall(r"\w+", expressions))))
    return np.array(is_time)
