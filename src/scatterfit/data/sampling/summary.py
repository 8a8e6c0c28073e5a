"""The figures from which the defaults and the planner's estimates follow."""

import math
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from scatterfit.core.rows import Columns, HeadSummary, InputSummary, RowBatch
from scatterfit.data.features.profiles import list_field_hashes
from scatterfit.data.labels.flags import get_head_flags, select_head
from scatterfit.data.labels.intervals import select_open_rows
from scatterfit.data.sampling.sample_scales import RowSample
from scatterfit.data.sampling.weights import WeightProfile, profile_weights
from scatterfit.data.skew import FieldSkew, Skew


def summarize_samples(samples: Sequence[RowSample], columns: Columns) -> InputSummary:
    """Extrapolate from `samples`, of which one has a row. A whole input gives exact sums."""
    row_counts = [sample.rows.row_count for sample in samples]
    scales = np.repeat([float(sample.scale) for sample in samples], row_counts)
    labels = np.concatenate([sample.rows.labels for sample in samples])
    row_count = weight_sum = math.fsum(s.scale * s.rows.row_count for s in samples)
    profile = WeightProfile()
    if arrays := [sample.rows.weights for sample in samples if sample.rows.weights is not None]:
        weights = np.concatenate(arrays)
        profile = profile_weights(labels, weights, scales)
        scales *= weights
        weight_sum = math.fsum(scales.tolist())
    list_value_count = math.fsum(s.scale * s.rows.list_value_count for s in samples)
    mean_label = math.fsum((scales * labels)[labels != 0].tolist()) / (weight_sum or 1)
    label_variance = 0.0
    if columns.options.has_real_labels:
        squares = np.square(labels.astype(np.float64) - mean_label)
        label_variance = math.fsum((scales * squares).tolist()) / (weight_sum or 1)
    head_indices = range(columns.label_count if columns.label_count > 1 else 0)
    return InputSummary(
        field_count=columns.field_count,
        numeric_count=columns.numeric_count,
        row_count=max(1, round(row_count)),
        positive_rate=mean_label,
        list_count=columns.list_count,
        mean_list_value_count=list_value_count / row_count,
        vector_fields=columns.features.vector_fields,
        mean_weight=weight_sum / row_count,
        label_variance=label_variance,
        heads=tuple(_summarize_head(samples, columns, index, weight_sum) for index in head_indices),
        **profile._asdict(),
    )


def add_open_rows(
    summary: InputSummary, samples: Sequence[RowSample], delayed_indices: Sequence[int]
) -> InputSummary:
    """Return `summary` with those labels, and with their `open_fractions`."""
    fractions = tuple(_measure_open_fraction(samples, index) for index in delayed_indices)
    return replace(summary, delayed_indices=tuple(delayed_indices), open_fractions=fractions)


def _measure_open_fraction(samples: Sequence[RowSample], label_index: int) -> float:
    open_count = math.fsum(
        s.scale * len(select_open_rows(s.rows, label_index, get_head_flags(s.rows, label_index)))
        for s in samples
    )
    return open_count / (math.fsum(s.scale * s.rows.row_count for s in samples) or 1)


def _summarize_head(
    samples: Sequence[RowSample], columns: Columns, label_index: int, weight_sum: float
) -> HeadSummary:
    parts = [sample._replace(rows=select_head(sample.rows, label_index)) for sample in samples]
    count = sum(part.rows.row_count for part in parts)
    min_rate = 0.5 / (count + 1)  # The bias must be near the truth even if the sample is small.
    if not count:
        return HeadSummary(min_rate, 0.0)
    own = summarize_samples(parts, columns._replace(label_count=1))
    has_all_rows = count == sum(sample.rows.row_count for sample in samples)
    return HeadSummary(
        own.positive_rate or min_rate,
        1.0 if has_all_rows else own.row_count * own.mean_weight / (weight_sum or 1),
        own.unit_weight,
        own.high_weight,
        own.class_weight_ratio,
    )


def measure_skew(rows: RowBatch) -> Skew:
    """Count the distinct values of each field in one or more rows."""
    fields = (_count_values(h, rows.row_count) for h in list_field_hashes(rows) if len(h))
    return Skew(rows.row_count, tuple(fields))


def _count_values(hashes: NDArray[np.uint32], row_count: int) -> FieldSkew:
    """A list with n values per row counts as n fields that divide its distinct values."""
    counts = np.unique(hashes, return_counts=True)[1]
    field_count = len(hashes) / row_count
    return FieldSkew(len(counts) / field_count, int(np.sum(counts == 1)) / field_count, field_count)
