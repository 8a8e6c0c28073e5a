"""Chooses the center and the scale of each new vector field. See journal/vectors.md.

Only sorting and sums in a fixed order are used, so every CPU computes the same values.
"""

import math
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from scatterfit.config.features import FeatureSpec, VectorSpec
from scatterfit.core.rows import RowBatch
from scatterfit.data.features.vectors import MAX_DISTANCE_RATIO, MAX_NORM
from scatterfit.data.row_sampling import draw_row_indices
from scatterfit.errors import InvalidInputError

MAX_SAMPLED_VALUE_COUNT = 1 << 21
MIN_SCALE = float(np.finfo(np.float32).tiny)
MAX_JOINT_STEP = 8.0
"""How far correlated dimensions may move their field, in units of one hash bucket's step."""


def choose_vector_scales(features: FeatureSpec, batches: Sequence[RowBatch]) -> FeatureSpec:
    """Return `features` with a complete `Field.vector`. An inherited one stays as it is.

    Raises `InvalidInputError` for a column without any vector, whose length is then unknown.
    """
    specs = {}
    for field, columns in features.list_vector_columns():
        if field.vector.scale:
            continue
        arrays = [b.vector_values[:, columns] for b in batches if b.vector_values is not None]
        arrays = [array[~np.isnan(array[:, 0])] for array in arrays if array.size]
        if not (row_count := sum(map(len, arrays))):
            raise InvalidInputError(
                f"data.vectors has {field.name!r}, but that column is missing in all "
                f"{sum(batch.row_count for batch in batches):,} inspected training rows"
            )
        indices = draw_row_indices(row_count, MAX_SAMPLED_VALUE_COUNT // field.vector.length)
        specs[field.hash_key] = _describe_vectors(np.concatenate(arrays)[indices])
    fields = (replace(f, vector=specs.get(f.hash_key, f.vector)) for f in features.fields)
    return replace(features, fields=tuple(fields))


def _describe_vectors(vectors: NDArray[np.float32]) -> VectorSpec:
    """Return the mean and the root mean square distance, after outliers are moved inward."""
    median = np.median(vectors.astype(np.float64), axis=0)
    offsets = vectors - median
    distances = np.sqrt(_sum_rows(np.square(offsets).T))
    if not distances.any():  # Other rows may have other vectors of a similar size.
        norm = math.sqrt(math.fsum(np.square(median).tolist()))
        return VectorSpec(tuple(median.tolist()), norm if norm >= MIN_SCALE else 1.0)
    # Most rows may have one default vector, which says nothing about the spread of the others.
    max_distance = MAX_DISTANCE_RATIO * np.median(distances[distances > 0])
    offsets *= (max_distance / np.maximum(distances, max_distance))[:, None]
    mean = _sum_rows(offsets) / len(offsets)
    offsets = (offsets - mean)[distances > 0]
    scale = max(math.sqrt(_average_products(offsets, offsets, power=1)), MIN_SCALE)
    return VectorSpec(tuple((median + mean).tolist()), scale, _choose_norm(offsets / scale))


def _choose_norm(offsets: NDArray[np.float64]) -> float:
    """Return a norm at which the dimensions cannot overshoot together. `offsets` have norm 1.

    The mean squared product of two random rows is the sum of the squared variances of the principal
    components, so its root bounds the largest variance.
    """
    others = np.roll(offsets, len(offsets) // 2, axis=0)
    largest_variance = min(math.sqrt(_average_products(offsets, others, power=2)), 1.0)
    correlated_count = max(largest_variance * offsets.shape[1], 1.0)
    return min(MAX_NORM, MAX_JOINT_STEP / math.sqrt(correlated_count))


def _average_products(left: NDArray[np.float64], right: NDArray[np.float64], power: int) -> float:
    """Return the mean of the dot products of corresponding rows, or that of their squares."""
    products = _sum_rows((left * right).T)
    return math.fsum((products * products if power == 2 else products).tolist()) / len(products)


def _sum_rows(matrix: NDArray[np.float64]) -> NDArray[np.float64]:
    """Unlike that of `sum`, the order of a cumulative sum's additions is defined."""
    total: NDArray[np.float64] = np.cumsum(matrix, axis=0)[-1]
    return total
