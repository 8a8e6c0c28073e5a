"""Decides from sampled blocks whether a feature other than time sorts the rows."""

import re
from bisect import bisect_right
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig
from scatterfit.config.features import Field
from scatterfit.data.batches import compute_field_hashes, concatenate_batches, select_rows
from scatterfit.data.dataset import Dataset
from scatterfit.data.date_notations import is_time_name
from scatterfit.data.inspection.sortedness import BLOCK_ROW_COUNT, MIN_PAIR_COUNT, Agreements, Mask
from scatterfit.data.row_sampling import draw_row_fractions
from scatterfit.data.sampling.sample_scales import RowSample

MIN_BLOCK_COUNT = 8
MAX_BLOCK_COUNT = 128
NEGATIVE_CANDIDATE_COUNT = 1024
MIN_TIME_AGREEMENT = 1 / 4096
"""A finer time field has too few rows for each value for their order to matter."""
MIN_ALTERNATION_COUNT = 8
"""Values that occur in this many separate ranges are mixed well enough in file order."""
MIN_ADVANCE_RATIO = 8
"""Rows are in time order if `data.time` advances this many times as often as it goes back."""

_RELEASE_NAME = re.compile(
    r"((server|service|software|code|config|schema|model)[ _]?)?"
    r"(release|version|build|revision|deployment)([ _]?(id|name|number|tag|version))?",
    re.IGNORECASE,
)
"""The versions of clients, such as `app_version`, coexist, so only sorting clusters them."""


class GroupingResult(NamedTuple):
    """What the features say about the order."""

    is_grouped: bool = False
    reason: str = ""
    are_files_periods: bool = False
    time_indices: Sequence[int] = ()
    """The time fields in which neighbors agree."""


def detect_grouping(
    dataset: Dataset,
    samples: Sequence[RowSample],
    file_periods: NDArray[np.int64] | None,
    file_groups: NDArray[np.int64],
    is_label_sorted: bool,
) -> GroupingResult:
    """Compare blocks of the same group of files and, if the paths have dates, the same period."""
    blocks = _cut_blocks(samples, dataset.is_exact, MAX_BLOCK_COUNT)
    if is_label_sorted:  # Features differ between the labels in any order.
        negative_blocks = _cut_negative_blocks(samples, dataset.is_exact)
        blocks = negative_blocks if len(negative_blocks) >= MIN_BLOCK_COUNT else blocks
    if len(blocks) < MIN_BLOCK_COUNT:
        return GroupingResult()
    fields = dataset.columns.features.fields
    names = [field.name for field in fields]
    is_time = np.array([_is_time_field(field, dataset.config) for field in fields])
    hashes = np.stack([compute_field_hashes(block.rows) for block in blocks])
    if dataset.options.has_real_labels:  # Such a label is a sort key like any other.
        hashes = np.dstack((hashes, [block.rows.labels.view(np.uint32) for block in blocks]))
        names.append(dataset.config.first_label)
        is_time = np.append(is_time, False)
    if is_label_sorted:  # That splits each group of a sort key, so then short groups matter too.
        hashes = np.hstack([hashes[:, ::2], hashes[:, 1::2]])
    agreements = Agreements(hashes, np.array([block.position for block in blocks]))
    file_indices = np.array([block.file_index for block in blocks])
    same_file = _compare_pairs(file_indices)
    same_period = same_file if file_periods is None else _compare_pairs(file_periods[file_indices])
    pairs = agreements.distinct_pairs & _compare_pairs(file_groups[file_indices])
    if file_periods is not None and np.count_nonzero(pairs & same_period) >= MIN_PAIR_COUNT:
        pairs &= same_period
    # A few files may be sampled densely. Their pairs must not outweigh those between files.
    is_clustered_in_files = agreements.find_clustered_fields(pairs & same_file)
    is_clustered = is_clustered_in_files | agreements.find_clustered_fields(pairs & ~same_file)
    # All samples of a period, or of a label, may be from one row group with one time.
    is_ordered = is_clustered | agreements.find_clustered_fields(agreements.distinct_pairs)
    within_blocks = agreements.compute_mean(np.eye(len(blocks), dtype=bool))
    is_ordered |= (within_blocks == 1) & (not dataset.is_exact)
    is_coarse = agreements.compute_mean(agreements.distinct_pairs) >= MIN_TIME_AGREEMENT
    time_indices = np.flatnonzero(is_time & is_ordered & is_coarse).tolist()
    is_recurring = agreements.find_recurring_fields()
    # Successive releases and sorted campaigns give the same samples, so only the name can tell.
    is_release = [bool(_RELEASE_NAME.fullmatch(name.split(".")[-1])) for name in names]
    is_time |= np.array(is_release) & ~is_recurring & (not is_label_sorted)
    is_key = is_clustered & ~is_time
    if not is_key.any():
        return GroupingResult(time_indices=time_indices)
    time_steps = _list_time_steps(blocks, file_groups[file_indices], dataset.config)
    is_time_ordered = np.count_nonzero(time_steps > 0) > MIN_ADVANCE_RATIO * np.sum(time_steps < 0)
    time_reason = "rows are in the order of data.time"
    if is_time_ordered and np.mean(time_steps > 0) > 0.5:
        return GroupingResult(reason=time_reason, time_indices=time_indices)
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
    is_ascending = is_clustered & is_time & ~is_recurring
    if is_ascending.any() and not (has_periods or (is_recurring[key_index] and is_label_sorted)):
        reason = f"rows are in the order of {names[is_ascending.argmax()]!r}"
        return GroupingResult(reason=reason, time_indices=time_indices)
    if is_time_ordered and not has_periods:
        return GroupingResult(reason=time_reason, time_indices=time_indices)
    reason = f"rows are grouped by {names[key_index]!r}"
    return GroupingResult(True, reason, bool(file_periods is None and are_files_alike))


def _list_time_steps(
    blocks: Sequence[RowSample], groups: NDArray[np.int64], config: DataConfig
) -> NDArray[np.float64]:
    """Return the differences of `data.time` between consecutive blocks of each group."""
    times = np.array(
        [np.sort(b.rows.times)[BLOCK_ROW_COUNT // 2] for b in blocks if b.rows.times is not None]
    )
    if config.time is None or len(times) < len(blocks):
        return np.empty(0)
    return np.concatenate([np.diff(times[groups == group]) for group in np.unique(groups)])


def _compare_pairs(values: NDArray[np.int64]) -> Mask:
    return np.asarray(values[:, None] == values)


def _is_time_field(field: Field, config: DataConfig) -> bool:
    """A cross, a struct field or a derived column counts as time if one of its parts does."""
    names = list(field.members or [field.name])
    expressions = " ".join(config.derived.get(name, "") for name in names)
    return config.time in names or any(map(is_time_name, names + re.findall(r"\w+", expressions)))


def _cut_negative_blocks(samples: Sequence[RowSample], is_exact: bool) -> list[RowSample]:
    """Draw from more blocks, since the tests are noisy with the few that would remain of them."""
    blocks = _cut_blocks(samples, is_exact, NEGATIVE_CANDIDATE_COUNT)
    blocks = [block for block in blocks if block.rows.labels.mean() < 0.5]
    return [blocks[index] for index in _draw_block_indices(len(blocks), MAX_BLOCK_COUNT)]


def _cut_blocks(samples: Sequence[RowSample], is_exact: bool, max_count: int) -> list[RowSample]:
    """Return spread blocks. Those of a whole input do not depend on its files."""
    if is_exact:
        rows = concatenate_batches([sample.rows for sample in samples])
        ends = np.cumsum([sample.rows.row_count for sample in samples])
        indices = _draw_block_indices(rows.row_count // BLOCK_ROW_COUNT, max_count)
        samples = [
            samples[bisect_right(ends, start)]._replace(
                position=start / rows.row_count,
                rows=select_rows(rows, slice(start, start + BLOCK_ROW_COUNT)),
            )
            for start in BLOCK_ROW_COUNT * indices
        ]
    samples = [sample for sample in samples if sample.rows.row_count >= BLOCK_ROW_COUNT]
    chosen = (samples[index] for index in _draw_block_indices(len(samples), max_count))
    return [s._replace(rows=select_rows(s.rows, slice(BLOCK_ROW_COUNT))) for s in chosen]


def _draw_block_indices(block_count: int, max_count: int) -> NDArray[np.intp]:
    """Return one of each stratum. Evenly spaced blocks can have one offset in all sorted files."""
    count = min(block_count, max_count)
    bounds = np.arange(count + 1) * block_count // max(count, 1)
    return bounds[:-1] + (draw_row_fractions(0, count) * np.diff(bounds)).astype(np.intp)
