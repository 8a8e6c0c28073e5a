"""Decides from sampled blocks whether a feature other than time sorts the rows."""

import re
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from scatterfit.data.formats.interface import RowRequest
from scatterfit.data.inspection.paths import is_time_name
from scatterfit.data.inspection.row_blocks import RowBlock
from scatterfit.data.inspection.sortedness import MIN_PAIR_COUNT, Agreements, Mask

MIN_BLOCK_COUNT = 8
MIN_ALTERNATION_COUNT = 8
"""Values that occur in this many separate ranges are mixed well enough in file order."""


class GroupingResult(NamedTuple):
    """What the features say about the order."""

    is_grouped: bool = False
    reason: str = ""
    are_files_periods: bool = False
    time_name: str | None = None
    """A time feature that changes within a period, if nothing else sorts the rows."""


def detect_grouping(
    blocks: Sequence[RowBlock],
    request: RowRequest,
    file_periods: NDArray[np.int64] | None,
    file_groups: NDArray[np.int64],
    is_label_sorted: bool,
) -> GroupingResult:
    """Compare blocks of the same group of files and, if the paths have dates, the same period."""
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
    is_key = is_clustered & ~is_time
    if not is_key.any():
        time_name = names[is_clustered.argmax()] if is_clustered.any() else None
        return GroupingResult(time_name=time_name)
    within_blocks = agreements.compute_mean(np.eye(len(blocks), dtype=bool))
    key_index = int(np.argmax(is_key * (within_blocks - agreements.compute_mean(pairs))))
    result = GroupingResult(True, f"rows are grouped by {names[key_index]!r}")
    is_recurring = agreements.find_recurring_fields()
    # Servers that flush their logs in turn give such ranges. Separated labels would split them.
    alternation = GroupingResult(reason=f"the values of {names[key_index]!r} alternate")
    range_count = agreements.count_occurrences(key_index, np.ones_like(pairs))
    is_alternating = (
        is_recurring[key_index] and range_count >= MIN_ALTERNATION_COUNT and not is_label_sorted
    )
    if is_alternating and agreements.count_occurrences(key_index, same_period) >= 2:
        return alternation
    if file_periods is not None:
        return result
    # Files that are sorted alike, such as one for each day, may follow each other in time.
    between_files = agreements.compute_mean(pairs & ~same_file)[key_index]
    within_files = agreements.compute_mean(pairs & same_file)[key_index]
    if is_clustered_in_files[key_index] and 2 * between_files > within_files:
        return result._replace(are_files_periods=True)
    if is_alternating:
        return alternation
    is_ascending_time = is_clustered & is_time & ~is_recurring
    if is_ascending_time.any() and not (is_recurring[key_index] and is_label_sorted):
        name = names[is_ascending_time.argmax()]
        return GroupingResult(reason=f"rows are in the order of {name!r}")
    return result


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
