"""The columns of synthetic logs, and the lookup tables that a workload derives from them."""

from typing import NamedTuple

import numpy as np
import xxhash
from numpy.typing import NDArray

from scatterfit.synthetic.sampling import (
    AD,
    CAMPAIGN,
    GROUP_COUNT,
    PAGE,
    ROW,
    SEGMENT_COUNT,
    USER,
    Distribution,
)
from scatterfit.synthetic.workload import Workload

# fmt: off
# A workload with more fields than these tuples have entries repeats them.
NUMERIC_CARDINALITIES = (1500, 20000, 9000, 400, 65000, 12000, 2500, 900, 7000, 9, 160, 600, 1200)
NUMERIC_MISSING_RATES = (0.45, 0, 0.21, 0.22, 0.03, 0.22, 0.04, 0, 0.04, 0.45, 0.04, 0.79, 0.22)
# The cardinalities of the Criteo 1TB click logs.
CATEGORICAL_CARDINALITIES = (
    39884406, 39043, 17289, 7420, 20263, 3, 7120, 1543, 63, 38532951, 2953546, 403346, 10,
    2208, 11938, 155, 4, 976, 14, 39979771, 25641295, 39664984, 585935, 12972, 108, 36,
)
CATEGORICAL_MISSING_RATES = (
    0.03, 0, 0, 0, 0, 0.12, 0, 0, 0, 0.03, 0, 0.03, 0,
    0, 0.44, 0.44, 0, 0.44, 0.76, 0.03, 0.03, 0.03, 0, 0.44, 0.22, 0.44,
)
# fmt: on
IDENTIFIER_SOURCES = {0: USER, 1: CAMPAIGN, 9: USER, 10: AD, 19: USER, 20: USER, 21: USER, 22: PAGE}
"""The categorical columns that identify an entity, by index."""
NUMERIC_SKEW = 1.25
GOLDEN_RATIO = (5**0.5 - 1) / 2


class Field(NamedTuple):
    """The distribution of one column."""

    source: int
    group: int
    is_identifier: bool
    missing_rate: float
    quantiles: NDArray[np.float64]


def build_distribution(workload: Workload) -> Distribution:
    """Return the lookup tables of `workload`."""
    indexes = range(-workload.numeric_field_count, workload.categorical_field_count)
    fields = [_build_field(workload, index) for index in indexes]
    groups = np.array([field.group for field in fields])
    user_count, campaign_count, ad_count, page_count = (
        CATEGORICAL_CARDINALITIES[index] for index in (0, 1, 10, 22)
    )
    key_quantiles = [
        _build_zipf_quantiles(user_count, workload.skew / 1.05),
        _build_zipf_quantiles(ad_count // campaign_count, workload.skew),
        _build_zipf_quantiles(page_count, workload.skew * 1.05),
        _build_zipf_quantiles(campaign_count, workload.skew),
    ]
    squared_ranks = np.arange(max(NUMERIC_CARDINALITIES) + 2) ** 2
    return Distribution(
        numeric_field_count=workload.numeric_field_count,
        drift=float(workload.drift),
        sources=np.array([field.source for field in fields]),
        groups=groups,
        is_identifier=np.array([field.is_identifier for field in fields]),
        missing_rates=np.array([field.missing_rate for field in fields], np.float32),
        salts=np.array([derive_salt(workload, f"field {index}") for index in indexes]),
        quantiles=np.array([field.quantiles for field in fields]),
        key_quantiles=np.array(key_quantiles),
        group_sizes=np.bincount(groups, minlength=GROUP_COUNT),
        numeric_bins=np.frexp(squared_ranks)[1].astype(np.uint8),  # Two bins per power of two.
    )


def derive_salt(workload: Workload, purpose: str) -> np.uint64:
    """Return 64 bits that are independent for each seed and `purpose`."""
    return np.uint64(xxhash.xxh64_intdigest(purpose.encode(), workload.seed))


def _build_field(workload: Workload, index: int) -> Field:
    """Return a column. Numeric columns have a negative `index`; categorical ones start at 0."""
    if index < 0:
        column = (index + workload.numeric_field_count) % len(NUMERIC_CARDINALITIES)
        missing_rate = NUMERIC_MISSING_RATES[column]
        quantiles = _build_zipf_quantiles(NUMERIC_CARDINALITIES[column], NUMERIC_SKEW)
    else:
        column = index % len(CATEGORICAL_CARDINALITIES)
        missing_rate = CATEGORICAL_MISSING_RATES[column]
        quantiles = _build_zipf_quantiles(CATEGORICAL_CARDINALITIES[column], workload.skew)
    group = index % GROUP_COUNT
    # Multiples of the golden ratio are evenly distributed for every field count. The user and
    # campaign identifiers, at index 0 and 1, are present at every correlation.
    if index not in (0, 1) and (index * GOLDEN_RATIO) % 1 >= workload.correlation:
        return Field(ROW, group, False, missing_rate, quantiles)
    if index in IDENTIFIER_SOURCES:
        source = IDENTIFIER_SOURCES[index]
        return Field(source, AD if source == CAMPAIGN else source, True, missing_rate, quantiles)
    source = CAMPAIGN if group == AD and index % 2 else group
    return Field(source, group, False, missing_rate, quantiles)


def _build_zipf_quantiles(cardinality: int, exponent: float) -> NDArray[np.float64]:
    """Return the quantiles of the density `x ** -exponent` on [1, cardinality + 1]."""
    fractions = np.linspace(0, 1, SEGMENT_COUNT + 1)
    power = (1 - exponent) or 1e-9
    logarithms = np.log1p(fractions * np.expm1(power * np.log(cardinality + 1))) / power
    # Rounding to float32 removes the last-digit differences between math libraries.
    return np.asarray(np.exp(logarithms).astype(np.float32), np.float64)
