"""Chooses the order of the training rows from the paths and from samples of the input.

File order is kept unless something other than time groups the rows. They are then mixed within
each period that the evidence for time order leaves. The tasks count the labels of a large input,
and `data/order/revision_choice.py` corrects what the samples have missed.
"""

from collections.abc import Iterable, Sequence
from fractions import Fraction
from itertools import chain, groupby, pairwise
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from scatterfit.core.input_files import FileSource
from scatterfit.data.dataset import Dataset, describe_files, scale_range_size
from scatterfit.data.inspection.grouping import GroupingResult, detect_grouping
from scatterfit.data.inspection.partition_drift import check_integer_partitions
from scatterfit.data.inspection.sortedness import are_labels_sorted, are_values_sorted
from scatterfit.data.labels.flags import select_head
from scatterfit.data.order.label_ranges import hash_times
from scatterfit.data.order.mixing import list_moved_runs
from scatterfit.data.order.paths import list_partition_values
from scatterfit.data.order.plan import Stream
from scatterfit.data.order.times import rank_periods
from scatterfit.data.reader import RangeReader, list_whole_ranges
from scatterfit.data.row_order import LABEL_REASON, LabelCounting, RowOrder
from scatterfit.data.sampling.sample_scales import RowSample, exclude_probes
from scatterfit.data.sampling.sampler import Sampler
from scatterfit.data.sampling.summary import summarize_samples
from scatterfit.data.schema import fold_name, list_time_sources
from scatterfit.errors import InvalidInputError

MAX_GROUP_COUNT = 16
"""More partitions than this in one period are shuffled, because a task would open each."""
MAX_RESIDENT_SIZE = 256 << 20
"""Up to this stored and parsed size, grouped rows are mixed one by one in each worker's memory."""
MAX_MEAN_DISPLACEMENT = 1 / 32
"""Rows that are this share of the input from their position in time count as ordered."""
MIN_GAP_FRACTION = 1 / 8
MIN_EXCLUDED_FRACTION = 1 / 2


def choose_order(
    dataset: Dataset, samples: Sequence[RowSample], seed: int, source: FileSource
) -> Dataset:
    """Return `dataset` with its order. Raises `InvalidInputError` if none would train well."""
    is_binary = not dataset.options.has_real_labels
    if is_binary and not dataset.is_exact:
        dataset = replace(dataset, label_counting=LabelCounting())
    if dataset.config.shuffle is False:
        return replace(dataset, order=RowOrder(reason="data.shuffle = false"))
    order, grouping = _mix_groups(dataset, samples, seed)
    is_reordered = order.shuffles_blocks or order.interleaves_labels
    if (is_reordered or _has_unordered_times(dataset, samples)) and _fits_in_memory(dataset):
        dataset = replace(dataset, is_resident=True)
    if dataset.is_resident and is_binary:
        order = _mix_resident_labels(dataset, samples, order, grouping)
    if dataset.is_resident and dataset.config.time is not None and not dataset.config.shuffle:
        order = replace(order, sorts_by_time=True)
    if not replace(order, file_periods=()).is_mixed:
        return replace(dataset, order=_keep_file_order(dataset, samples, order))
    dataset = replace(dataset, order=order)
    if dataset.is_exact or not order.interleaves_labels:
        return dataset
    if dataset.is_resident:
        return _summarize_resident_rows(dataset, source)
    return replace(dataset, label_counting=_plan_label_counting(dataset, grouping, source))


def count_file_rows(samples: Sequence[RowSample], file_count: int) -> list[int]:
    """Return the number of sampled rows of each file."""
    row_counts = [0] * file_count
    for sample in samples:
        row_counts[sample.file_index] += sample.rows.row_count
    return row_counts


def _mix_groups(
    dataset: Dataset, samples: Sequence[RowSample], seed: int
) -> tuple[RowOrder, GroupingResult]:
    """Return the order that undoes the partitions and what sorts the samples."""
    config = dataset.config
    is_binary = not dataset.options.has_real_labels
    partitions = list_partition_values(
        [file.name for file in dataset.files], list_time_sources(config)
    )

    def number_partitions(keys: Iterable[str]) -> NDArray[np.int64]:
        return _rank_values(
            list(zip([0] * len(dataset.files), *map(partitions.__getitem__, keys), strict=True))
        )

    label_keys = [
        k for k in partitions if is_binary and fold_name(k) == fold_name(config.first_label)
    ]
    other_keys = [key for key in partitions if key not in label_keys]
    is_label_sorted = bool(label_keys) or (is_binary and _has_sorted_labels(samples))
    has_sorted_head = _has_sorted_further_label(samples, len(config.label_names))
    # The tasks count only the first label, so only a resident input can interleave the others.
    is_resident = dataset.is_resident or _fits_in_memory(dataset)
    is_label_sorted |= has_sorted_head and is_resident
    ranks = None if config.shuffle else rank_periods(dataset.files)
    periods = np.array(ranks) if ranks else None
    if periods is None and config.time is None and not config.shuffle:
        check_integer_partitions(dataset, samples, partitions)
    groups = number_partitions(partitions)
    cells = np.unique([groups, 0 * groups if periods is None else periods], axis=1)
    is_shuffled = bool(config.shuffle or np.bincount(cells[1]).max() > MAX_GROUP_COUNT)
    labels = number_partitions(label_keys)
    groups = labels if is_shuffled else groups
    grouping = detect_grouping(dataset, exclude_probes(samples), periods, groups, is_label_sorted)
    if not grouping.is_grouped and _is_sorted_by_count(dataset, samples):
        grouping = GroupingResult(True, f"rows are sorted by {config.weight!r}")
    if not (grouping.is_grouped or is_binary) and _has_sorted_real_labels(samples):
        grouping = GroupingResult(True, f"rows are sorted by {config.first_label!r}")
    is_shuffled |= grouping.is_grouped or (has_sorted_head and not is_resident)
    if grouping.are_files_periods and not config.shuffle:
        periods = np.arange(len(groups))
    reasons = [LABEL_REASON] * (is_label_sorted or has_sorted_head)
    reasons += [f"files are partitioned by {', '.join(map(repr, other_keys))}"] * bool(other_keys)
    reasons.append("data.shuffle = true" if config.shuffle else grouping.reason)
    order = RowOrder(
        file_periods=_encode_ranks(periods),
        file_groups=() if is_shuffled else _encode_ranks(number_partitions(other_keys)),
        file_labels=_encode_ranks(labels),
        interleaves_labels=is_label_sorted,
        interleaves_further_labels=has_sorted_head and is_resident,
        shuffles_blocks=is_shuffled,
        seed=seed,
        reason="; ".join(filter(None, reasons)),
    )
    return order, grouping


def _has_sorted_labels(samples: Sequence[RowSample]) -> bool:
    """If the rarer label is very rare, only the first or the last rows of the input show it."""
    labels = np.concatenate([sample.rows.labels for sample in exclude_probes(samples)])
    if np.count_nonzero(labels) in (0, len(labels)):
        labels = np.concatenate([sample.rows.labels for sample in samples])
    return are_labels_sorted(labels)


def _has_sorted_further_label(samples: Sequence[RowSample], label_count: int) -> bool:
    """Return whether the rows of any head but the first are sorted by that head's label."""
    return any(
        _has_sorted_labels([s._replace(rows=select_head(s.rows, index)) for s in samples])
        for index in range(1, label_count)
    )


def _has_sorted_real_labels(samples: Sequence[RowSample]) -> bool:
    """A continuous label has no runs of equal values, which `detect_grouping` would find."""
    return are_values_sorted(np.concatenate([s.rows.labels for s in exclude_probes(samples)]))


def _has_unordered_times(dataset: Dataset, samples: Sequence[RowSample]) -> bool:
    """Return whether sorting by `data.time` would move the sampled rows far."""
    arrays = [sample.rows.times for sample in samples if sample.rows.times is not None]
    if dataset.config.time is None or dataset.is_resident or not arrays:
        return False
    times = np.concatenate(arrays)
    indices = np.argsort(times[~np.isnan(times)], kind="stable")
    distance = np.abs(indices - np.arange(len(indices))).sum()
    return bool(distance > MAX_MEAN_DISPLACEMENT * len(indices) ** 2)


def _mix_resident_labels(
    dataset: Dataset, samples: Sequence[RowSample], order: RowOrder, grouping: GroupingResult
) -> RowOrder:
    if order.interleaves_labels and grouping.time_indices:
        order = replace(order, shuffles_blocks=True)
    spread_order = replace(order, spreads_runs=True)
    if not dataset.is_exact:
        return spread_order
    labels = np.concatenate([sample.rows.labels for sample in samples])
    row_counts = count_file_rows(samples, len(dataset.files))
    runs = list_moved_runs(labels, row_counts, spread_order)
    return spread_order.add_label_reason() if runs else order


def _summarize_resident_rows(dataset: Dataset, source: FileSource) -> Dataset:
    """Samples misstate the rate of sorted labels, and a restart costs more than this read."""
    reader = RangeReader(dataset.files, dataset.request, source, dataset.layout)
    ranges = [whole for whole in list_whole_ranges(dataset.files) if whole.size]
    batches = chain.from_iterable(reader.iterate_ranges(ranges, {}))
    samples = [RowSample(0, 0, 1, batch, 0, is_probe=False) for batch in batches]
    summary = summarize_samples(samples, dataset.columns)
    return replace(dataset, summary=summary, label_counting=None)


def _plan_label_counting(
    dataset: Dataset, grouping: GroupingResult, source: FileSource
) -> LabelCounting:
    """Only the counts can locate the labels within files, or align them by a time field."""
    order = dataset.order
    fields = dataset.columns.features.fields
    # The tasks count all rows, of which only the sampled ones get a large table's values.
    indices = [index for index in grouping.time_indices if not fields[index].is_looked_up]
    if order.shuffles_blocks and (grouping.is_grouped or indices):
        # A block would give a value of that column only one label.
        raise InvalidInputError(
            f"{describe_files(dataset.files)}: the rows are sorted by the label and by another "
            f"column, which can be undone only for up to {MAX_RESIDENT_SIZE >> 20:,} MiB; write "
            "the logs in time order, if necessary under one directory for each label, such as "
            f"{dataset.config.first_label}=1/"
        )
    if indices and _has_several_times(dataset, indices, source):
        return LabelCounting(True, tuple(fields[index].name for index in indices))
    return LabelCounting(skips_training=not order.file_labels)


def _has_several_times(dataset: Dataset, time_indices: Sequence[int], source: FileSource) -> bool:
    """Sample the largest period, since all its earlier samples may be from one row group."""
    periods = np.array(dataset.order.file_periods or [0] * len(dataset.files))
    largest = np.bincount(periods, [file.size for file in dataset.files]).argmax()
    files = [dataset.files[index] for index in np.flatnonzero(periods == largest)]
    samples = Sampler(files, source).read_samples(dataset.request)
    return len(np.unique(np.concatenate([hash_times(s.rows, time_indices) for s in samples]))) > 1


def _keep_file_order(dataset: Dataset, samples: Sequence[RowSample], order: RowOrder) -> RowOrder:
    return _spread_excluded_rows(dataset, samples) or replace(order, file_periods=())


def _is_sorted_by_count(dataset: Dataset, samples: Sequence[RowSample]) -> bool:
    """Other weights that rise can be a decay, which is time order."""
    arrays = [sample.rows.weights for sample in samples if sample.rows.weights is not None]
    has_counts = dataset.config.weight_kind == "count" and bool(arrays)
    return has_counts and are_values_sorted(np.concatenate(arrays))


def _spread_excluded_rows(dataset: Dataset, samples: Sequence[RowSample]) -> RowOrder | None:
    """Read long gaps without a kept row beside the rest, or most rounds would have no rows."""
    bounds = [0.0]
    for is_empty, group in groupby(samples, lambda sample: not sample.rows.row_count):
        positions = [sample.position for sample in group]
        if is_empty and positions[-1] - positions[0] >= MIN_GAP_FRACTION:
            bounds += [positions[0], positions[-1]]
    if dataset.is_resident or sum(bounds[2::2]) - sum(bounds[1::2]) < MIN_EXCLUDED_FRACTION:
        return None
    stream = Stream(list_whole_ranges(dataset.files), {}, dataset.file_scales)
    parts = (stream.list_ranges(*pair) for pair in pairwise(map(Fraction, [*bounds, 1])))
    ranges = tuple(
        (r, index % 2, scale_range_size(r, dataset.file_scales))
        for index, part in enumerate(parts)
        for r in part
    )
    return RowOrder(ranges=ranges, reason="the filter or range excludes most of the input")


def _fits_in_memory(dataset: Dataset) -> bool:
    parsed_size = dataset.summary.row_count * dataset.parsed_row_size
    return max(parsed_size, dataset.size * dataset.layout.read_fraction) <= MAX_RESIDENT_SIZE


def _rank_values(values: Sequence[tuple[Any, ...]]) -> NDArray[np.int64]:
    ranks = {value: rank for rank, value in enumerate(sorted(set(values)))}
    return np.array([ranks[value] for value in values])


def _encode_ranks(ranks: NDArray[np.int64] | None) -> tuple[int, ...]:
    return tuple(ranks.tolist()) if ranks is not None and ranks.any() else ()
