"""Kernels that sample the values and the true logits of synthetic rows.

All randomness is a hash of the row index, so a row does not depend on the rows before it.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from scatterfit.kernels.arithmetic import hash_key
from scatterfit.kernels.decorators import inline_kernel, kernel

# The keys that a field's value is a function of. The first three are also the groups of fields
# that interact with each other.
USER, AD, PAGE, CAMPAIGN, ROW = range(5)
GROUP_COUNT = 3
SEGMENT_COUNT = 512
"""The number of linear segments of a quantile table."""
MISSING = 0
"""The value of an empty field. Other values start at 1."""

# A feature's hash holds its 8 true parameters, one per byte. The even bytes are latent factors
# and the odd bytes are linear weights. Four bytes are added at once, in 16-bit lanes.
LANE_MASK = np.uint64(0x00FF00FF00FF00FF)
ZERO_PARAMETERS = np.uint64(0x8080808080808080)
BYTE_DEVIATION = 73.9
LINEAR_DEVIATION = 0.9
FACTOR_DEVIATION = 0.48


class Distribution(NamedTuple):
    """The lookup tables of a workload. Arrays are indexed by field unless stated otherwise."""

    numeric_field_count: int
    drift: float
    sources: NDArray[np.int64]
    groups: NDArray[np.int64]
    is_identifier: NDArray[np.bool_]
    missing_rates: NDArray[np.float32]
    salts: NDArray[np.uint64]
    quantiles: NDArray[np.float64]
    key_quantiles: NDArray[np.float64]
    """Indexed by USER, AD, PAGE and CAMPAIGN."""
    group_sizes: NDArray[np.int64]
    """The number of fields in each group."""
    numeric_bins: NDArray[np.uint8]
    """Indexed by value. The values of one bin have the same true parameters."""


@inline_kernel
def sample_uniform(key: np.uint64, salt: int | np.uint64) -> float:
    """Return a number in [0, 1) that is a function of `key` and `salt`."""
    return float(np.int64(hash_key(key, np.uint64(salt)) >> np.uint64(11))) * 2.0**-53


@inline_kernel
def interpolate_quantile(tables: NDArray[np.float64], index: int, fraction: float) -> np.uint64:
    """Return the quantile `fraction`, in [0, 1), of the distribution `tables[index]`."""
    position = fraction * SEGMENT_COUNT
    segment = np.uint32(np.int32(position))
    lower = tables[index, segment]
    upper = tables[index, segment + np.uint32(1)]
    return np.uint64(np.int32(lower + (upper - lower) * (position - segment)))


@inline_kernel
def get_lane(lanes: np.uint64, index: int, term_count: int) -> float:
    """Return lane `index`, a sum of `term_count` bytes, with mean 0 and unit variance per term."""
    total = np.int64((lanes >> np.uint64(16 * index)) & np.uint64(0xFFFF))
    return float(total - 127.5 * term_count) * (1 / BYTE_DEVIATION)


@kernel
def sample_keys(
    distribution: Distribution,
    stream: np.uint64,
    first_row: int,
    total_row_count: int,
    is_sorted_by_time: bool,
    is_sorted_by_campaign: bool,
    is_holdout: bool,
    keys: NDArray[np.uint64],
    times: NDArray[np.float64],
    label_thresholds: NDArray[np.float64],
) -> None:
    """Fill `keys[source, row]`, `times` in [0, 1] and the uniform `label_thresholds`."""
    tables = distribution.key_quantiles
    ads_per_campaign = np.uint64(tables[AD, SEGMENT_COUNT])
    for row in range(len(times)):
        key = hash_key(np.uint64(first_row + row), stream)
        position = (first_row + row + 0.5) / total_row_count
        time = position if is_sorted_by_time else sample_uniform(key, ROW)
        times[row] = 1.0 if is_holdout else time
        fraction = position if is_sorted_by_campaign else sample_uniform(key, CAMPAIGN)
        campaign = interpolate_quantile(tables, CAMPAIGN, fraction)
        ad = campaign * ads_per_campaign + interpolate_quantile(tables, AD, sample_uniform(key, AD))
        is_replaced = sample_uniform(ad, distribution.salts[0]) < distribution.drift * times[row]
        keys[USER, row] = interpolate_quantile(tables, USER, sample_uniform(key, USER))
        keys[AD, row] = ad + (np.uint64(is_replaced) << np.uint64(31))
        keys[PAGE, row] = interpolate_quantile(tables, PAGE, sample_uniform(key, PAGE))
        keys[CAMPAIGN, row] = campaign
        keys[ROW, row] = key
        label_thresholds[row] = sample_uniform(key, ROW + 1)


@kernel
def sample_fields(
    distribution: Distribution,
    keys: NDArray[np.uint64],
    values: NDArray[np.uint64],
    weights: NDArray[np.uint64],
    factors: NDArray[np.uint64],
) -> None:
    """Fill `values[field, row]` and add the lanes of each to `weights` and `factors[group]`.

    A numeric value is its rank; a categorical value is a hash. The fields of a group tend to be
    missing together, because they compare one random number with their missing rates.
    """
    row_count = len(weights)
    quantiles = distribution.quantiles
    numeric_bins = distribution.numeric_bins
    presence = np.empty((GROUP_COUNT, row_count), np.float32)
    for group in range(GROUP_COUNT):
        for row in range(row_count):
            presence[group, row] = sample_uniform(keys[ROW, row], ROW + 2 + group)
    ranks = np.empty(row_count, np.uint64)
    for field in range(len(values)):
        salt = distribution.salts[field]
        group = distribution.groups[field]
        field_keys = keys[distribution.sources[field]]
        field_values = values[field]
        group_factors = factors[group]
        group_presence = presence[group]
        missing_rate = distribution.missing_rates[field]
        if distribution.is_identifier[field]:
            for row in range(row_count):
                ranks[row] = field_keys[row]
        else:
            for row in range(row_count):
                fraction = sample_uniform(field_keys[row], ~salt)
                ranks[row] = interpolate_quantile(quantiles, field, fraction)
        is_numeric = field < distribution.numeric_field_count
        if is_numeric:
            for row in range(row_count):
                field_values[row] = ranks[row]
                ranks[row] = numeric_bins[ranks[row]]
        for row in range(row_count):
            feature = hash_key(ranks[row], salt)
            is_missing = group_presence[row] < missing_rate
            value = field_values[row] if is_numeric else feature
            field_values[row] = np.uint64(MISSING) if is_missing else value
            parameters = ZERO_PARAMETERS if is_missing else feature
            group_factors[row] += parameters & LANE_MASK
            weights[row] += (parameters >> np.uint64(8)) & LANE_MASK


@kernel
def compute_logits(
    distribution: Distribution,
    times: NDArray[np.float64],
    weights: NDArray[np.uint64],
    factors: NDArray[np.uint64],
    logits: NDArray[np.float64],
) -> None:
    """Fill `logits` with the linear term and the rank-4 interactions, without the bias.

    Drift rotates the linear weights towards an independent set, at a constant variance.
    """
    field_count = len(distribution.groups)
    sizes = distribution.group_sizes
    linear_scale = LINEAR_DEVIATION / np.sqrt(2 * field_count)
    user_scale = FACTOR_DEVIATION / np.sqrt(max(sizes[USER], 1))
    ad_scale = FACTOR_DEVIATION / np.sqrt(max(sizes[AD], 1))
    page_scale = FACTOR_DEVIATION / np.sqrt(max(sizes[PAGE], 1))
    for row in range(len(logits)):
        lanes = weights[row]
        sine = distribution.drift * times[row]
        initial = get_lane(lanes, 0, field_count) + get_lane(lanes, 1, field_count)
        final = get_lane(lanes, 2, field_count) + get_lane(lanes, 3, field_count)
        logit = linear_scale * (np.sqrt(1 - sine * sine) * initial + sine * final)
        for axis in range(4):
            user = user_scale * get_lane(factors[USER, row], axis, sizes[USER])
            ad = ad_scale * get_lane(factors[AD, row], axis, sizes[AD])
            page = page_scale * get_lane(factors[PAGE, row], axis, sizes[PAGE])
            logit += user * ad + ad * page + user * page
        logits[row] = logit
