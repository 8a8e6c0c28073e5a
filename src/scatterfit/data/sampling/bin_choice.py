"""Chooses the bins of numeric fields from a sample. See journal/numeric-bins.md.

The choice depends only on the float32 values of the sample, and not on their order or notation.
"""

from collections.abc import Sequence
from itertools import pairwise

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from scatterfit.config.features import FeatureSpec, Field
from scatterfit.data.features.bins import hash_numeric_field
from scatterfit.data.sampling.time_cycles import add_time_cycle

QUANTILE_COUNT = 32
MAX_EXACT_VALUE_COUNT = 64
"""Up to this many distinct values, each has a bin of its own."""
TAIL_FRACTIONS = (1 / 64, 1 / 128)
MIN_TAIL_ROW_COUNT = 200
"""An outermost bin also gets all values beyond the sample, so its weight must not be noisy."""
MIN_SENTINEL_ROW_COUNT = 16
MIN_SENTINEL_FRACTION = 1 / 4096
"""A value with fewer rows is an outlier, which shares the bin of its neighbors."""
MAX_BOUNDARY_COUNT = 512
"""Beyond this count, a chain merges the bins that are farthest from the new ones."""
MAX_MOVED_RANGE_COUNT = 64
MIN_LOGARITHMIC_BIN_COUNT = 16
MAX_MERGED_FRACTION_PER_BIN = 0.125
NEGLIGIBLE_MERGED_FRACTION = 0.01

Values = NDArray[np.float64]
Counts = NDArray[np.intp]
Range = tuple[float, float]


def choose_bins(
    features: FeatureSpec, numeric_values: NDArray[np.float32], part_count: int = 1
) -> FeatureSpec:
    """Return `features` with bins for its numeric fields, which are the columns of the sample.

    The sample pools `part_count` equal parts, of which only one may cover a field's range.
    """
    fields = list(features.fields)
    for index, column in enumerate(numeric_values.T):
        field = fields[index]
        time_unit = features.get_value_rules(field.name).time_unit
        if not field.boundaries:
            fields[index] = _choose_field_bins(field, column, part_count)
            if time_unit and fields[index].boundaries:
                fields[index] = add_time_cycle(fields[index], column, time_unit)
        elif not time_unit:  # Instants never recur.
            fields[index] = _extend_bins(field, column)
    return replace(features, fields=tuple(fields))


def _extend_bins(field: Field, column: NDArray[np.float32]) -> Field:
    """Divide an inherited bin that has most of the sample. All other bins keep their hashes."""
    distinct, counts = np.unique(column[np.isfinite(column)], return_counts=True)
    values = distinct.astype(np.float64)
    weights = np.minimum(counts, np.sort(counts)[:-1].max(initial=0))  # Without a default like 0.
    positions = np.searchsorted(field.boundaries, values, side="right")
    position = int(np.bincount(positions, weights, 1).argmax())
    is_inside = positions == position
    merged_count = weights[is_inside].sum() - weights[is_inside].max(initial=0)
    if merged_count < max(MIN_TAIL_ROW_COUNT, weights.sum() / 2):
        return replace(field, moved_ranges=())
    moved_values = np.repeat(values[is_inside], weights[is_inside])
    start, median, end = np.quantile(moved_values, [0.05, 0.5, 0.95]).tolist()
    ranges = (*field.moved_ranges, (start, end))[-MAX_MOVED_RANGE_COUNT:]
    if not _is_counter(ranges) or any(lower <= median <= upper for lower, upper in ranges[:-1]):
        added = _compute_boundaries(values[is_inside], counts[is_inside], QUANTILE_COUNT)
        field = _divide_bin(field, position, added)
    return replace(field, moved_ranges=ranges)


def _is_counter(ranges: Sequence[Range]) -> bool:
    """Return whether a night has continued the range of the previous one, instead of jumping.

    All later values of a counter would get the weight of the few rows in its last bin.
    """
    return any(
        max(start - previous_end, previous_start - end) < (end - start) / 2
        for (previous_start, previous_end), (start, end) in pairwise(ranges)
    )


def _divide_bin(field: Field, position: int, added: tuple[float, ...]) -> Field:
    """The parts that adjoin other bins have the earlier values, and so keep the bin's index."""
    indices = list(field.get_bin_indices())
    old_index = indices[position]
    if position == 0:
        parts = [*range(min(indices) - len(added), min(indices)), old_index]
    else:
        parts = [old_index, *range(max(indices) + 1, max(indices) + 1 + len(added))]
        if position < len(field.boundaries) and len(added) > 1:
            parts[-1] = old_index
    indices[position : position + 1] = parts
    boundaries = (*field.boundaries[:position], *added, *field.boundaries[position:])
    first = max(0, min(position - MAX_BOUNDARY_COUNT // 2, len(boundaries) - MAX_BOUNDARY_COUNT))
    return replace(
        field,
        boundaries=boundaries[first:][:MAX_BOUNDARY_COUNT],
        bin_indices=tuple(indices[first:][: MAX_BOUNDARY_COUNT + 1]),
        first_bin_index=0,
    )


def _choose_field_bins(field: Field, column: NDArray[np.float32], part_count: int) -> Field:
    """Keep inherited logarithmic bins, unless they make the field a constant."""
    distinct, counts = np.unique(column[np.isfinite(column)], return_counts=True)
    if len(distinct) < 2:
        return field
    values = distinct.astype(np.float64)
    hashes = hash_numeric_field(field, values)
    bin_starts = np.flatnonzero(np.append(True, hashes[1:] != hashes[:-1]))
    is_open = field.has_provisional_bins or len(bin_starts) == 1
    field = replace(field, has_provisional_bins=False)
    if not is_open or _are_values_resolved(counts, bin_starts, part_count):
        return field
    boundaries = _compute_boundaries(values, counts, part_count * QUANTILE_COUNT)
    return replace(field, boundaries=boundaries)


def _are_values_resolved(counts: Counts, bin_starts: Counts, part_count: int) -> bool:
    """Return whether the logarithmic bins, which are faster, distinguish the values well.

    A row is merged if its bin has a more frequent value. The field's most frequent value is not
    part of the total, since a default such as 0 would otherwise hide all others.
    """
    merged_counts = np.add.reduceat(counts, bin_starts) - np.maximum.reduceat(counts, bin_starts)
    fractions = part_count * merged_counts / (counts.sum() - counts.max())
    has_many_bins = len(bin_starts) >= MIN_LOGARITHMIC_BIN_COUNT
    is_fine = has_many_bins and fractions.max() <= MAX_MERGED_FRACTION_PER_BIN
    return bool(is_fine or fractions.sum() <= NEGLIGIBLE_MERGED_FRACTION)


def _compute_boundaries(values: Values, counts: Counts, quantile_count: int) -> tuple[float, ...]:
    """Return midpoints of adjacent `values`, so that no rounding moves a value to another bin."""
    midpoints = (values[:-1] + values[1:]) / 2
    if len(values) > MAX_EXACT_VALUE_COUNT:
        is_boundary = _select_gaps(counts, quantile_count) | _select_sentinel_gaps(values, counts)
        midpoints = midpoints[is_boundary]
    return tuple(midpoints.tolist())


def _select_sentinel_gaps(values: Values, counts: Counts) -> NDArray[np.bool_]:
    """Return for each pair of adjacent values whether one repeats and is unlike the other.

    Quantiles see only ranks, so they would merge a rare -1, 0 or 9999 with the nearest real values.
    Two values are unlike if their signs differ, or if a bin of average width fits between them.
    """
    is_repeated = counts >= max(MIN_SENTINEL_ROW_COUNT, MIN_SENTINEL_FRACTION * counts.sum())
    start, end = np.quantile(values, [0.05, 0.95])  # Of distinct values, so without any sentinel.
    is_unlike = (np.diff(np.sign(values)) != 0) | (np.diff(values) > (end - start) / QUANTILE_COUNT)
    return np.asarray(is_unlike & (is_repeated[:-1] | is_repeated[1:]))


def _select_gaps(counts: Counts, quantile_count: int) -> NDArray[np.bool_]:
    """Return for each pair of adjacent values whether a quantile lies between them."""
    # A value that would fill several bins gets one, and the other values share the remaining ones.
    weights = counts
    while weights.max() > (limit := -(-weights.sum() // quantile_count)):
        weights = np.minimum(weights, limit)
    ranks = np.cumsum(weights) - weights
    total = weights.sum()
    tails = [fraction for fraction in TAIL_FRACTIONS if fraction * total >= MIN_TAIL_ROW_COUNT]
    levels = [*(np.arange(1, quantile_count) / quantile_count), *tails, *(1 - np.array(tails))]
    bin_indices = np.searchsorted(np.sort(levels) * total, ranks, side="right")
    is_frequent = weights < counts
    return np.asarray((np.diff(bin_indices) > 0) | is_frequent[:-1] | is_frequent[1:])
