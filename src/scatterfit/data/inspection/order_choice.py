"""Chooses the order of the training rows from the paths and from samples of the input.

File order is kept unless something other than time groups the rows. They are then mixed within
each period that the evidence for time order leaves.
"""

from collections.abc import Hashable, Sequence
from typing import TypeVar

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.data.dataset import Dataset, describe_files
from scatterfit.data.inspection.grouping import GroupingResult, detect_grouping
from scatterfit.data.inspection.label_scan import MAX_SCANNED_SIZE, scan_labels
from scatterfit.data.inspection.paths import list_partition_values, parse_path_dates
from scatterfit.data.inspection.row_blocks import cut_blocks
from scatterfit.data.inspection.sampling import RowSample
from scatterfit.data.inspection.sortedness import are_labels_sorted, has_label_gap
from scatterfit.data.row_order import RowOrder
from scatterfit.data.schema import fold_name
from scatterfit.errors import InvalidInputError

MAX_GROUP_COUNT = 16
"""More partitions than this in one period are shuffled, because a task would open each."""
MAX_RESIDENT_SIZE = 256 << 20
"""Up to this stored and parsed size, grouped rows are mixed one by one in each worker's memory."""

Key = TypeVar("Key", bound=Hashable)


def choose_order(
    dataset: Dataset, samples: Sequence[RowSample], seed: int, source: FileSource
) -> Dataset:
    """Return `dataset` with its order. Raises `InvalidInputError` if none would train well."""
    config = dataset.config
    if config.shuffle is False:
        return replace(dataset, order=RowOrder(reason="data.shuffle = false"))
    names = [file.name for file in dataset.files]
    partitions = list_partition_values(names)
    groups = _number_values(list(zip([""] * len(names), *partitions.values(), strict=True)))
    is_binary = not dataset.options.has_real_labels
    has_label_key = is_binary and fold_name(config.label) in map(fold_name, partitions)
    is_label_sorted = has_label_key
    if is_binary and not has_label_key:
        dataset, is_label_sorted = _detect_label_order(dataset, samples, source)
    blocks = cut_blocks(samples, dataset.is_exact)
    is_sorted_in_files = is_label_sorted and not has_label_key
    periods = None if config.shuffle else _find_periods(dataset.files, samples, is_sorted_in_files)
    cells = np.unique([groups, 0 * groups if periods is None else periods], axis=1)
    has_many_groups = np.bincount(cells[1]).max() > MAX_GROUP_COUNT
    if config.shuffle or has_many_groups:
        grouping = GroupingResult(True, "data.shuffle = true" * bool(config.shuffle))
    else:
        grouping = detect_grouping(blocks, dataset.request, periods, groups, is_label_sorted)
    is_resident = dataset.is_resident
    if grouping.is_grouped or is_label_sorted:
        is_resident |= _fits_in_memory(dataset)
    if grouping.is_grouped and is_label_sorted and not (is_resident or config.shuffle):
        raise _create_order_error(dataset, "the label and by another column", MAX_RESIDENT_SIZE)
    if is_label_sorted and grouping.time_name and is_resident:
        # The click rate varies with time, so equal fractions of each label's rows have different
        # times. Side by side, a value of the feature would get one label first, and then the other.
        # Shuffled blocks would make that worse. See journal/labels-and-time-features.md.
        grouping = GroupingResult(True, f"each label is sorted by {grouping.time_name!r}")
    if grouping.is_grouped:
        labels = (
            values
            for key, values in partitions.items()
            if has_label_key and _is_label(key, dataset)
        )
        groups = _number_values(next(labels, [None] * len(names)))
    if grouping.are_files_periods:
        periods = np.arange(len(names))
    reasons = ["rows are grouped by the label"] * is_label_sorted
    keys = [repr(key) for key in partitions if not _is_label(key, dataset)]
    reasons += [f"files are partitioned by {', '.join(keys)}"] * bool(keys) + [grouping.reason]
    order = replace(
        dataset.order,
        file_groups=tuple(groups.tolist()) if groups.any() else (),
        interleaves_labels=is_label_sorted,
        shuffles_blocks=grouping.is_grouped,
        seed=seed,
        reason="; ".join(filter(None, reasons)),
    )
    dataset = replace(dataset, order=order, is_resident=is_resident)
    return _sort_by_period(dataset, periods) if order.is_mixed and periods is not None else dataset


def _is_label(key: str, dataset: Dataset) -> bool:
    return fold_name(key) == fold_name(dataset.config.label)


def _fits_in_memory(dataset: Dataset) -> bool:
    parsed_size = dataset.summary.row_count * dataset.parsed_row_size
    return max(parsed_size, dataset.size * dataset.layout.read_fraction) <= MAX_RESIDENT_SIZE


def _detect_label_order(
    dataset: Dataset, samples: Sequence[RowSample], source: FileSource
) -> tuple[Dataset, bool]:
    """Return whether the labels are grouped. Samples of such an input misstate its click rate,
    and may miss one label altogether, so a doubt is settled by counting all rows."""
    labels = np.concatenate([sample.rows.labels for sample in samples])
    is_sorted = are_labels_sorted(labels)
    is_constant = np.count_nonzero(labels) in (0, len(labels))
    if dataset.is_exact or not (is_sorted or is_constant or has_label_gap(labels)):
        return dataset, is_sorted
    if dataset.size > MAX_SCANNED_SIZE:
        if is_sorted:
            raise _create_order_error(dataset, "the label", MAX_SCANNED_SIZE)
        return dataset, False
    scan = scan_labels(dataset.files, dataset.request, source)
    summary = replace(dataset.summary, row_count=scan.row_count)
    # Sampled weights would need the share of each label, which is what the samples misstate.
    positive_weight = scan.positive_count * summary.class_weight_ratio
    negative_count = scan.row_count - scan.positive_count
    summary = replace(summary, positive_rate=positive_weight / (positive_weight + negative_count))
    order = RowOrder(label_ranges=scan.label_ranges)
    is_sorted = bool(scan.label_ranges) or (is_sorted and _fits_in_memory(dataset))
    return replace(dataset, summary=summary, order=order), is_sorted


def _find_periods(
    files: Sequence[InputFile], samples: Sequence[RowSample], is_label_sorted: bool
) -> NDArray[np.int64] | None:
    """Return the rank of each file's date, unless a date has only clicks, such as late ones."""
    dates = parse_path_dates([file.name for file in files if file.size])
    if dates is None:
        return None
    remaining_dates = iter(dates)
    dates = [next(remaining_dates) if file.size else dates[0] for file in files]
    sampled_dates = {dates[s.file_index] for s in samples if s.rows.row_count}
    negative_dates = {dates[s.file_index] for s in samples if not s.rows.labels.all()}
    if is_label_sorted and sampled_dates != negative_dates:
        return None
    ranks = {date: rank for rank, date in enumerate(sorted(set(dates)))}
    return np.array([ranks[date] for date in dates])


def _number_values(values: Sequence[Key]) -> NDArray[np.int64]:
    """Return the index of each value among the distinct ones."""
    indices = {value: index for index, value in enumerate(dict.fromkeys(values))}
    return np.array([indices[value] for value in values])


def _sort_by_period(dataset: Dataset, periods: NDArray[np.int64]) -> Dataset:
    old_indices = np.argsort(periods, kind="stable")
    new_indices = np.argsort(old_indices).tolist()
    order = dataset.order
    order = replace(
        order,
        period_starts=tuple(np.unique(periods[old_indices], return_index=True)[1].tolist()),
        file_groups=order.file_groups and tuple(order.file_groups[i] for i in old_indices),
        label_ranges=tuple(
            tuple(sorted(r._replace(file_index=new_indices[r.file_index]) for r in ranges))
            for ranges in order.label_ranges
        ),
    )
    return replace(dataset, files=tuple(dataset.files[i] for i in old_indices), order=order)


def _create_order_error(dataset: Dataset, key: str, max_size: int) -> InvalidInputError:
    return InvalidInputError(
        f"{describe_files(dataset.files)}: the rows are sorted by {key}, which can be undone only "
        f"for up to {max_size >> 20:,} MiB; write the logs in time order, if necessary under one "
        f"directory for each label, such as {dataset.config.label}=1/"
    )
