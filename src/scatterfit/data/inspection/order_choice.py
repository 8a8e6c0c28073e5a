"""Chooses the order of the training rows from the paths and from samples of the input.

File order is kept unless something other than time groups the rows. They are then mixed within
each period that the evidence for time order leaves.
"""

import math
from collections.abc import Iterable, Sequence
from fractions import Fraction
from itertools import groupby, pairwise
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from scatterfit.config.job import list_patterns
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.data.batches import concatenate_batches
from scatterfit.data.dataset import Dataset, describe_files
from scatterfit.data.inspection.grouping import GroupingResult, detect_grouping
from scatterfit.data.inspection.label_alignment import align_labels
from scatterfit.data.inspection.label_runs import RunSeparator
from scatterfit.data.inspection.label_scan import MAX_SCANNED_SIZE, scan_files
from scatterfit.data.inspection.repeats import is_aggregated
from scatterfit.data.inspection.sortedness import (
    BLOCK_ROW_COUNT,
    are_labels_sorted,
    has_final_label_gap,
    has_label_gap,
    is_concentrated,
)
from scatterfit.data.order.paths import list_partition_values, parse_path_dates
from scatterfit.data.order.plan import Stream
from scatterfit.data.reader import list_whole_ranges
from scatterfit.data.row_order import RowOrder
from scatterfit.data.sampling.sample_scales import RowSample, exclude_probes
from scatterfit.data.schema import fold_name
from scatterfit.errors import InvalidInputError

MAX_GROUP_COUNT = 16
"""More partitions than this in one period are shuffled, because a task would open each."""
MAX_RESIDENT_SIZE = 256 << 20
"""Up to this stored and parsed size, grouped rows are mixed one by one in each worker's memory."""
MIN_GAP_FRACTION = 1 / 8
MIN_EXCLUDED_FRACTION = 1 / 2
MIN_CONCENTRATED_SHARE = 0.01
"""The model forgets a smaller share of the rarer label in one place, except at the input's end."""


def choose_order(
    dataset: Dataset,
    samples: Sequence[RowSample],
    concentrated_share: float,
    seed: int,
    source: FileSource,
) -> Dataset:
    """Return `dataset` with its order. Raises `InvalidInputError` if none would train well.

    `concentrated_share` is the result of `count_rows`, or 0 if the rows were not counted.
    """
    try:
        return _choose_order(dataset, samples, concentrated_share, seed, source, allows_impure=True)
    except InvalidInputError:
        # A campaign or a bot concentrates clicks too. Only runs of one label justify a refusal.
        return _choose_order(dataset, samples, 0, seed, source, allows_impure=False)


def _choose_order(
    dataset: Dataset,
    samples: Sequence[RowSample],
    concentrated_share: float,
    seed: int,
    source: FileSource,
    allows_impure: bool,
) -> Dataset:
    """With `allows_impure`, rows in which the rarer label is the majority count as a run of it."""
    config = dataset.config
    if config.shuffle is False:
        return replace(dataset, order=RowOrder(reason="data.shuffle = false"))
    is_binary = not dataset.options.has_real_labels
    partitions = list_partition_values([file.name for file in dataset.files])

    def number_partitions(keys: Iterable[str]) -> NDArray[np.int64]:
        return _rank_values(
            list(zip([0] * len(dataset.files), *map(partitions.__getitem__, keys), strict=True))
        )

    label_keys = [k for k in partitions if is_binary and fold_name(k) == fold_name(config.label)]
    other_keys = [key for key in partitions if key not in label_keys]
    is_label_sorted = bool(label_keys)
    if is_binary and not label_keys:
        dataset, is_label_sorted = _detect_label_order(
            dataset, samples, concentrated_share, source, allows_impure
        )
    is_sorted_in_files = (is_label_sorted or bool(dataset.order.ranges)) and not label_keys
    periods = None if config.shuffle else _find_periods(dataset.files, samples, is_sorted_in_files)
    groups = number_partitions(partitions)
    cells = np.unique([groups, 0 * groups if periods is None else periods], axis=1)
    is_shuffled = bool(config.shuffle or np.bincount(cells[1]).max() > MAX_GROUP_COUNT)
    label_groups = number_partitions(label_keys)
    grouping = detect_grouping(
        dataset,
        exclude_probes(samples),
        periods,
        label_groups if is_shuffled else groups,
        is_label_sorted,
    )
    if not grouping.is_grouped and _is_sorted_by_count(dataset, samples):
        grouping = GroupingResult(True, f"rows are sorted by {config.weight!r}")
    is_shuffled |= grouping.is_grouped
    time_indices = grouping.time_indices if is_label_sorted else ()
    if (is_shuffled or is_label_sorted) and _fits_in_memory(dataset):
        dataset = replace(dataset, is_resident=True)
    if dataset.is_resident:
        is_shuffled |= bool(time_indices)
    elif is_label_sorted and is_shuffled and (grouping.is_grouped or time_indices):
        # A block would give a value of that column only one label.
        raise _create_order_error(dataset, "the label and by another column", MAX_RESIDENT_SIZE)
    if grouping.are_files_periods and not config.shuffle:
        periods = np.arange(len(groups))
    groups = label_groups if is_shuffled else groups
    interleaves_labels = is_label_sorted or bool(dataset.order.ranges)
    has_label_groups = interleaves_labels or bool(dataset.order.final_run_length)
    reasons = ["rows are grouped by the label"] * has_label_groups
    reasons += [f"files are partitioned by {', '.join(map(repr, other_keys))}"] * bool(other_keys)
    reasons.append("data.shuffle = true" if config.shuffle else grouping.reason)
    order = replace(
        dataset.order,
        file_groups=tuple(groups.tolist()) if groups.any() else (),
        interleaves_labels=interleaves_labels,
        shuffles_blocks=is_shuffled,
        seed=seed,
        reason="; ".join(filter(None, reasons)),
    )
    if not order.is_mixed:
        has_stated_order = len(list_patterns(config.train)) > 1
        if periods is not None and not has_stated_order and _has_recurring_dates(dataset.files):
            reason = "the dates of the paths recur"
            order = replace(order, file_periods=tuple(periods.tolist()), reason=reason)
        return replace(dataset, order=_spread_excluded_rows(dataset, samples) or order)
    has_runs = order.final_run_length or any(label is not None for _, label, _ in order.ranges)
    if periods is not None and has_runs and not (is_label_sorted or is_shuffled or groups.any()):
        periods = _merge_ordered_periods(dataset.files, periods)
    if periods is not None and periods.any():
        order = replace(order, file_periods=tuple(periods.tolist()))
    dataset = replace(dataset, order=order)
    if is_shuffled or not time_indices:
        return dataset
    return align_labels(dataset, number_partitions(other_keys).tolist(), time_indices, source)


def _is_sorted_by_count(dataset: Dataset, samples: Sequence[RowSample]) -> bool:
    """Monotonic weights of rows that are not aggregated can be a decay, which is time order."""
    if not dataset.is_exact or not dataset.config.weight:
        return False
    rows = concatenate_batches([sample.rows for sample in samples])
    if rows.weights is None:
        return False
    steps = np.diff(rows.weights)
    is_monotonic = bool((steps >= 0).all() or (steps <= 0).all())
    return is_monotonic and is_aggregated(rows, dataset.columns.features)


def _merge_ordered_periods(
    files: Sequence[InputFile], periods: NDArray[np.int64]
) -> NDArray[np.int64]:
    """Return one period if file order is time order, so that a run spans all dates."""
    is_ordered = (np.diff(periods[[file.size > 0 for file in files]]) >= 0).all()
    return 0 * periods if is_ordered else periods


def _spread_excluded_rows(dataset: Dataset, samples: Sequence[RowSample]) -> RowOrder | None:
    """Read long gaps without a kept row beside the rest, or most rounds would have no rows."""
    bounds = [0.0]
    for is_empty, group in groupby(samples, lambda sample: not sample.rows.row_count):
        positions = [sample.position for sample in group]
        if is_empty and positions[-1] - positions[0] >= MIN_GAP_FRACTION:
            bounds += [positions[0], positions[-1]]
    if dataset.is_resident or sum(bounds[2::2]) - sum(bounds[1::2]) < MIN_EXCLUDED_FRACTION:
        return None
    stream = Stream(list_whole_ranges(dataset.files), {})
    parts = (stream.list_ranges(*pair) for pair in pairwise(map(Fraction, [*bounds, 1])))
    ranges = tuple((r, index % 2, r.size) for index, part in enumerate(parts) for r in part)
    return RowOrder(ranges=ranges, reason="data.filter excludes most of the input")


def _fits_in_memory(dataset: Dataset) -> bool:
    parsed_size = dataset.summary.row_count * dataset.parsed_row_size
    return max(parsed_size, dataset.size * dataset.layout.read_fraction) <= MAX_RESIDENT_SIZE


def _detect_label_order(
    dataset: Dataset,
    samples: Sequence[RowSample],
    concentrated_share: float,
    source: FileSource,
    allows_impure: bool,
) -> tuple[Dataset, bool]:
    """Return whether the labels are grouped. Samples of such an input misstate its click rate,
    and may miss one label altogether, so a doubt is settled by counting all rows."""
    labels = np.concatenate([sample.rows.labels for sample in exclude_probes(samples)])
    is_sorted = are_labels_sorted(labels) or concentrated_share >= MIN_CONCENTRATED_SHARE
    has_runs = not dataset.is_exact and _has_concentrated_samples(samples, allows_impure)
    is_constant = np.count_nonzero(labels) in (0, len(labels))
    if not dataset.is_exact and (is_sorted or has_runs or is_constant or has_label_gap(labels)):
        if dataset.size <= MAX_SCANNED_SIZE:
            dataset, is_sorted = _scan_labels(dataset, is_sorted or has_runs, source, allows_impure)
        elif is_sorted or (has_runs and is_constant):
            raise _create_order_error(dataset, "the label", MAX_SCANNED_SIZE)
    if is_sorted and (run_order := _separate_appended_run(dataset, samples, source)):
        return replace(dataset, order=run_order), False
    if is_sorted or dataset.order.ranges:
        return dataset, is_sorted
    has_pure_runs = has_runs and _has_concentrated_samples(samples, allows_impure=False)
    order = RunSeparator(dataset, source).separate_runs(samples, has_pure_runs)
    return replace(dataset, order=order), False


def _separate_appended_run(
    dataset: Dataset, samples: Sequence[RowSample], source: FileSource
) -> RowOrder | None:
    """Return an order if the only sorted rows follow the ordinary rows of the last of many dates.

    Interleaving the labels would keep them within that date.
    """
    periods = _find_periods(dataset.files, samples, is_label_sorted=True)
    if periods is None or not periods.any():
        return None
    if not dataset.is_exact:
        sequence = [label for label, _ in groupby(label for _, label, _ in dataset.order.ranges)]
        if len(sequence) != 2 or sequence[0] is not None:
            return None
    order = RunSeparator(dataset, source).separate_runs(samples, checks_all_samples=False)
    if order.final_run_length:
        labels = np.concatenate([sample.rows.labels for sample in samples])
        labels = labels[: -order.final_run_length - BLOCK_ROW_COUNT]
        if are_labels_sorted(labels) or has_final_label_gap(labels):
            return None
    return order if order.is_mixed else None


def _scan_labels(
    dataset: Dataset, is_sorted: bool, source: FileSource, allows_impure: bool
) -> tuple[Dataset, bool]:
    """Like `_detect_label_order`, from all rows."""
    ranges = scan_files(dataset, range(len(dataset.files)), source, allows_impure=allows_impure)
    row_count = sum(scanned.row_count for scanned in ranges)
    positive_count = sum(scanned.positive_count for scanned in ranges)
    # Sampled weights would need the share of each label, which is what the samples misstate.
    positive_weight = positive_count * dataset.summary.class_weight_ratio
    rate = positive_weight / (positive_weight + row_count - positive_count)
    summary = replace(dataset.summary, row_count=row_count, positive_rate=rate)
    dataset = replace(dataset, summary=summary)
    if any(r.label == (2 * positive_count < row_count) for r in ranges):  # The rarer label.
        order = RowOrder(ranges=tuple((r.file_range, r.label, r.file_range.size) for r in ranges))
        return replace(dataset, order=order), True
    if not is_sorted or _fits_in_memory(dataset):
        return dataset, is_sorted
    # Each run of a label is shorter than a scanned part, so permuting the windows dissolves it.
    wholes = tuple((whole, None, whole.size) for whole in list_whole_ranges(dataset.files))
    return replace(dataset, order=RowOrder(ranges=wholes)), False


def _has_concentrated_samples(samples: Sequence[RowSample], allows_impure: bool) -> bool:
    """Return whether the rarer label fills the last rows, or rows with a relevant share of it."""
    row_count = math.fsum(s.scale * s.rows.row_count for s in samples)
    positive_count = math.fsum(s.scale * np.count_nonzero(s.rows.labels) for s in samples)
    rarer_count = min(positive_count, row_count - positive_count)
    concentrated_counts = []
    for sample in samples:
        is_rarer = (sample.rows.labels != 0) == (rarer_count == positive_count)
        blocks = is_rarer[len(is_rarer) % BLOCK_ROW_COUNT :].reshape(-1, BLOCK_ROW_COUNT)
        counts = blocks.sum(axis=1) * (allows_impure | blocks.all(axis=1))
        concentrated_counts += [
            sample.scale * count * is_concentrated(count, BLOCK_ROW_COUNT, rarer_count / row_count)
            for count in counts.tolist()
        ]
    is_relevant = math.fsum(concentrated_counts) > MIN_CONCENTRATED_SHARE * rarer_count
    return is_relevant or any(concentrated_counts[-1:])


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
    return _rank_values(dates)


def _has_recurring_dates(files: Sequence[InputFile]) -> bool:
    """Return whether the paths return to a full date, as `REGION/DATE.parquet` does.

    Numbers of days may start again, and a table states its own order.
    """
    dates = parse_path_dates([file.name for file in files if file.size]) or []
    if files[0].table_key or not all(len(date) == 4 and date[2] for date in dates):
        return False
    return len(list(groupby(dates))) > len(set(dates))


def _rank_values(values: Sequence[tuple[Any, ...]]) -> NDArray[np.int64]:
    ranks = {value: rank for rank, value in enumerate(sorted(set(values)))}
    return np.array([ranks[value] for value in values])


def _create_order_error(dataset: Dataset, key: str, max_size: int) -> InvalidInputError:
    return InvalidInputError(
        f"{describe_files(dataset.files)}: the rows are sorted by {key}, which can be undone only "
        f"for up to {max_size >> 20:,} MiB; write the logs in time order, if necessary under one "
        f"directory for each label, such as {dataset.config.label}=1/"
    )
