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
from scatterfit.data.features.vectors import MAX_DISTANCE_RATIO, list_vector_slices
from scatterfit.data.row_sampling import draw_row_indices
from scatterfit.errors import InvalidInputError

MAX_SAMPLED_VALUE_COUNT = 1 << 21
MIN_SCALE = float(np.finfo(np.float32).tiny)


def choose_vector_scales(features: FeatureSpec, batches: Sequence[RowBatch]) -> FeatureSpec:
    """Return `features` with a complete `Field.vector`. An inherited one stays as it is.

    Raises `InvalidInputError` for a column without any vector, whose length is then unknown.
    """
    specs = {}
    for field, columns in zip(features.vector_fields, list_vector_slices(features), strict=True):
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
    squares = _sum_rows(np.square(offsets - mean).T)[distances > 0]
    scale = math.sqrt(math.fsum(squares.tolist()) / len(squares))
    return VectorSpec(tuple((median + mean).tolist()), max(scale, MIN_SCALE))


def _sum_rows(matrix: NDArray[np.float64]) -> NDArray[np.float64]:
    """Unlike that of `sum`, the order of a cumulative sum's additions is defined."""
    total: NDArray[np.float64] = np.cumsum(matrix, axis=0)[-1]
    return total
