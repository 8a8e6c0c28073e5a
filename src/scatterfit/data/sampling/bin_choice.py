"""Chooses the bins of numeric fields from a sample. See journal/numeric-bins.md.

The choice depends only on the float32 values of the sample, and not on their order or notation.
"""

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from scatterfit.config.features import FeatureSpec, Field
from scatterfit.data.features.bins import hash_numeric_field
from scatterfit.data.sampling.time_cycles import add_time_cycle

MAX_SAMPLE_ROW_COUNT = 32768
QUANTILE_COUNT = 32
MAX_EXACT_VALUE_COUNT = 64
"""Up to this many distinct values, each has a bin of its own."""
TAIL_FRACTIONS = (1 / 64, 1 / 128)
MIN_TAIL_ROW_COUNT = 200
"""An outermost bin also gets all values beyond the sample, so its weight must not be noisy."""
MAX_BOUNDARY_COUNT = 512
"""Limits the bins of a field that leaves its range every night, such as a counter."""
MAX_MOVED_RANGE_COUNT = 64
MIN_LOGARITHMIC_BIN_COUNT = 16
MAX_MERGED_FRACTION_PER_BIN = 0.125
NEGLIGIBLE_MERGED_FRACTION = 0.01

Values = NDArray[np.float64]
Counts = NDArray[np.intp]


def choose_bins(
    features: FeatureSpec, numeric_values: NDArray[np.float32], part_count: int = 1
) -> FeatureSpec:
    """Return `features` with bins for its numeric fields, which are the columns of the sample.

    The sample pools `part_count` equal parts, of which only one may cover a field's range.
    """
    fields = list(features.fields)
    sample = numeric_values[:: 1 + len(numeric_values) // MAX_SAMPLE_ROW_COUNT]
    for index, column in enumerate(sample.T):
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
    """Divide an outermost inherited bin that has most of the sample. All bins keep their hashes.

    A field that had also moved in the base must repeat a range first. A counter never does, and
    its later values would get the weight of a few last rows.
    """
    distinct, counts = np.unique(column[np.isfinite(column)], return_counts=True)
    values = distinct.astype(np.float64)
    weights = np.minimum(counts, np.sort(counts)[:-1].max(initial=0))  # Without a default like 0.
    min_merged_count = max(MIN_TAIL_ROW_COUNT, weights.sum() / 2)
    for is_inside in (values < field.boundaries[0], values >= field.boundaries[-1]):
        if weights[is_inside].sum() - weights[is_inside].max(initial=0) >= min_merged_count:
            moved_values = np.repeat(values[is_inside], weights[is_inside])
            start, median, end = np.quantile(moved_values, [0.05, 0.5, 0.95]).tolist()
            ranges = field.moved_ranges
            if not ranges or any(lower <= median <= upper for lower, upper in ranges):
                added = _compute_boundaries(values[is_inside], counts[is_inside], QUANTILE_COUNT)
                field = _add_boundaries(field, added)
            return replace(field, moved_ranges=(*ranges, (start, end))[-MAX_MOVED_RANGE_COUNT:])
    return replace(field, moved_ranges=())


def _add_boundaries(field: Field, added: tuple[float, ...]) -> Field:
    boundaries = tuple(sorted((*field.boundaries, *added)))
    lower_count = sum(boundary < field.boundaries[0] for boundary in added)
    if len(boundaries) > MAX_BOUNDARY_COUNT:
        return field
    return replace(
        field, boundaries=boundaries, first_bin_index=field.first_bin_index - lower_count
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
        midpoints = midpoints[_select_gaps(counts, quantile_count)]
    return tuple(midpoints.tolist())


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
