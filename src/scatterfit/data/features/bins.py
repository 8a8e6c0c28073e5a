"""The bins of numeric fields."""

import numpy as np
from numpy.typing import NDArray

from scatterfit.config.features import Field
from scatterfit.data.features import column_kernels


def hash_numeric_field(field: Field, values: NDArray[np.float64]) -> NDArray[np.uint32]:
    """Return the hash of the bin of each value. NaN is missing."""
    hashes = np.empty(len(values), np.uint32)
    if field.boundaries:
        column_kernels.hash_bins(field.hash_key, np.array(field.boundaries), values, hashes)
    else:
        column_kernels.hash_numbers(field.hash_key, values, hashes)
    return hashes
