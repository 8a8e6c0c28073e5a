"""The hashes of vector fields, and the scaled values that a hashed table's kernels read.

A vector field has one hash per row, which tells a present vector from a missing one. Each of its
dimensions also has a hash, which is the same in all rows. See journal/vectors.md.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from scatterfit.config.features import Field
from scatterfit.data.features.profiles import hash_flag, hash_text
from scatterfit.kernels.arrays import Floats
from scatterfit.kernels.decorators import kernel

MAX_VECTOR_LENGTH = 4096
MAX_NORM = 3.0
"""The `VectorSpec.norm` of uncorrelated dimensions. With 1, the projection grows too slowly."""
MAX_DISTANCE_RATIO = 4.0
"""The limit on a vector's distance from the center, in units of `VectorSpec.scale`. A more distant
one is moved inward, so that an outlier cannot dominate a step."""


def hash_presence(field: Field, vectors: Floats) -> NDArray[np.uint32]:
    """Return the hash of each row of `vectors`, which are those of `field`."""
    is_missing = np.isnan(vectors[:, :1]).all(axis=1)
    return np.where(is_missing, np.uint32(hash_flag(field, None)), np.uint32(hash_flag(field, 1)))


def hash_dimensions(field: Field) -> NDArray[np.uint32]:
    """Return evenly spaced hashes, so that no two dimensions share a hash bucket.

    The spacing is a power of two, which the odd multiplier of a further head preserves.
    """
    length = field.vector.length
    spacing = 2 ** (32 - (length - 1).bit_length())
    first_hash = hash_text(field.hash_key, b"dimensions")
    return np.array([(first_hash + spacing * index) % 2**32 for index in range(length)], np.uint32)


class VectorScaler:
    """Converts `RowBatch.vector_values` to the weights of their dimensions' hash buckets."""

    def __init__(self, fields: Sequence[Field]) -> None:
        self.lengths = np.array([field.vector.length for field in fields], np.int32)
        self._centers = np.array([value for field in fields for value in field.vector.center])
        self._scales = np.array([field.vector.scale for field in fields])
        self._norms = np.array([field.vector.norm for field in fields])

    def scale_vectors(self, values: Floats) -> Floats:
        """Return zeros for a missing vector."""
        values = np.require(values, np.float32, ("C", "W"))
        return _scale_vectors(values, self.lengths, self._centers, self._scales, self._norms)


@kernel
def _scale_vectors(
    values: Floats,
    lengths: NDArray[np.int32],
    centers: NDArray[np.float64],
    scales: NDArray[np.float64],
    norms: NDArray[np.float64],
) -> Floats:
    """In float64, the square of no float32 overflows."""
    scaled = np.zeros(values.shape, np.float32)
    for row in range(len(values)):
        end = np.uint32(0)
        for index in range(len(lengths)):
            start = end
            end = np.uint32(start + lengths[index])
            if np.isnan(values[row, start]):
                continue
            square_sum = 0.0
            for column in range(start, end):
                offset = values[row, column] - centers[column]
                square_sum += offset * offset
            multiplier = norms[index] / max(scales[index], np.sqrt(square_sum) / MAX_DISTANCE_RATIO)
            for column in range(start, end):
                scaled[row, column] = (values[row, column] - centers[column]) * multiplier
    return scaled
