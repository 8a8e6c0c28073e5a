"""Decides from the exact label counts of the first epoch whether the training restarts."""

from collections.abc import Sequence
from itertools import groupby

from msgspec.structs import replace

from scatterfit.core.input_files import FileRange
from scatterfit.core.label_counts import compute_unweighted_rate
from scatterfit.core.rows import InputSummary
from scatterfit.data.dataset import Dataset, scale_range_size
from scatterfit.data.order.label_ranges import LabelRange, get_rarer_label
from scatterfit.data.order.label_speeds import compute_durations
from scatterfit.data.order.revision import InputRevision
from scatterfit.data.order.runs import LabelRuns
from scatterfit.data.order.times import rank_periods
from scatterfit.data.row_order import RowOrder

MAX_RATE_ERROR_FACTOR = 4
MIN_COMPARED_RATE = 1e-4
"""Training treats all lower rates alike."""
MIN_COMPARED_COUNT = 50
MAX_SEQUENCE_COUNT = 1 << 14
MAX_SKIPPED_SIZE = 16 << 30
"""Entering the separated ranges inside their units may decode this much and twice the input."""


def choose_revision(train: Dataset, ranges: Sequence[LabelRange]) -> InputRevision | None:
    """Return None if the training on `train` stands. `ranges` cover all its files in order.

    Raises `InvalidInputError` if no order would train well.
    """
    counting = train.label_counting
    row_count = sum(r.row_count for r in ranges)
    if counting is None or not row_count:
        return None
    rate = sum(r.positive_count for r in ranges) / row_count
    order = None
    if not train.is_resident and train.config.shuffle is not False:
        order = _separate_runs(train, ranges, counting.skips_training)
    if order is None and not _contradicts_summary(train.summary, row_count, rate):
        return None
    return InputRevision(_revise_summary(train.summary, row_count, rate), order or train.order)


def _contradicts_summary(summary: InputSummary, row_count: int, rate: float) -> bool:
    """The bias and the step limits follow from the rate. A warm start has that of its base."""
    low, high = sorted((rate, compute_unweighted_rate(summary)))
    low = max(low, MIN_COMPARED_RATE, MIN_COMPARED_COUNT / row_count)
    return high > MAX_RATE_ERROR_FACTOR * low and not summary.is_warm_start


def _revise_summary(summary: InputSummary, row_count: int, rate: float) -> InputSummary:
    positive_weight = rate * summary.class_weight_ratio
    if not summary.is_warm_start:
        summary = replace(summary, positive_rate=positive_weight / (positive_weight + 1 - rate))
    return replace(summary, row_count=row_count)


def _separate_runs(
    train: Dataset, ranges: Sequence[LabelRange], is_required: bool
) -> RowOrder | None:
    order = train.order
    if not order.file_periods and not train.config.shuffle:
        order = replace(order, file_periods=tuple(rank_periods(train.files) or ()))
    runs = LabelRuns(ranges, get_rarer_label(compute_unweighted_rate(train.summary)), order)
    if not (is_required or runs.is_harmful()):
        return None
    max_count = (2 * train.size + MAX_SKIPPED_SIZE) // max(1, train.layout.unit_size)
    subgroups = runs.list_subgroups(min(max_count, MAX_SEQUENCE_COUNT))
    ranges = [r._replace(label=label) for r, label in zip(ranges, subgroups, strict=True)]
    parts = _list_parts(train, order, ranges)
    return replace(order, interleaves_labels=True, ranges=parts).add_label_reason()


def _list_parts(
    train: Dataset, order: RowOrder, ranges: Sequence[LabelRange]
) -> tuple[tuple[FileRange, int | None, int], ...]:
    """Return `RowOrder.ranges`."""
    if durations := compute_durations(train, order, ranges):
        return tuple(
            (r.file_range, r.label, durations.get(r.file_range, r.row_count or 1)) for r in ranges
        )
    parts = []
    for (_, subgroup), group in groupby(ranges, lambda r: (r.file_range.file_index, r.label)):
        members = [r.file_range for r in group]
        part = members[0]._replace(end=members[-1].end)
        parts.append((part, subgroup, scale_range_size(part, train.file_scales)))
    return tuple(parts)
