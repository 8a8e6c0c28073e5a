"""The bins of numeric fields."""

from collections.abc import Sequence
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from scatterfit.config.features import Field
from scatterfit.data.features import column_kernels


def hash_numeric_field(field: Field, values: NDArray[np.float64]) -> NDArray[np.uint32]:
    """Return the hash of the bin of each value. NaN is missing."""
    hashes = np.empty(len(values), np.uint32)
    if field.boundaries:
        boundaries = round_boundaries(field.boundaries)
        indices = _create_index_array(field.get_bin_indices())
        cycle = field.cycle_hour_count, field.units_per_hour
        column_kernels.hash_bins(field.hash_key, boundaries, indices, *cycle, values, hashes)
    else:
        column_kernels.hash_numbers(field.hash_key, values, hashes)
    return hashes


@lru_cache(maxsize=1024)
def _create_index_array(indices: Sequence[int]) -> NDArray[np.int64]:
    return np.array(indices, np.int64)


@lru_cache(maxsize=1024)
def round_boundaries(boundaries: tuple[float, ...]) -> NDArray[np.float32]:
    """Return the float32 boundaries that put each float32 value into the same bin."""
    exact = np.array(boundaries)
    rounded = exact.astype(np.float32)
    return np.where(rounded < exact, np.nextafter(rounded, np.float32(np.inf)), rounded)
