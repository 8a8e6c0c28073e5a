"""Gives the dimensions of `data.vectors` their hash buckets. See journal/vectors.md.

The dimensions of a vector are one field, like a list. Its parameters are the sum of those of the
dimensions' hash buckets, each multiplied by its scaled value. So they are a learned projection of
the vector, which the table stores, exchanges and merges like any other rows.
"""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from scatterfit.config.features import Field
from scatterfit.core.rows import InputSummary, RowBatch, VectorDimensions
from scatterfit.data.features.vectors import MAX_NORM, VectorScaler, hash_dimensions
from scatterfit.kernels.arrays import Floats, Indices
from scatterfit.models.embeddings.head_rows import remix_array
from scatterfit.models.interface.family import Predictor


class VectorEncoder:
    """Thread-safe. Without vector fields, its methods return their arguments."""

    def __init__(self, fields: Sequence[Field]) -> None:
        self._scaler = VectorScaler(fields)
        self._hashes = np.concatenate([np.empty(0, np.uint32), *map(hash_dimensions, fields)])

    def encode_vectors(self, batch: RowBatch) -> RowBatch:
        """Return `batch` with scaled values, and the dimensions of the head `batch.label_index`."""
        if batch.vector_values is None:
            return batch
        hashes = remix_array(self._hashes, batch.label_index)
        return replace(
            batch,
            vector_values=self._scaler.scale_vectors(batch.vector_values),
            vector_dimensions=VectorDimensions(hashes, self._scaler.lengths),
        )

    def add_dimension_rows(self, batches: Iterable[RowBatch]) -> Iterator[RowBatch]:
        """Yield `batches`, and rows with the hashes that `encode_vectors` would add to them."""
        for batch in batches:
            yield batch
            if batch.vector_values is not None:
                hashes = remix_array(self._hashes, batch.label_index)
                yield RowBatch(np.zeros(1, np.float32), hashes[None], label_index=batch.label_index)


class CorrelatedDimensions:
    """The hash buckets of vectors whose dimensions are strongly correlated.

    A merge treats each hash bucket as independent, so it would add one correction once for each of
    them. Their curvature is therefore that of the direction which they share.
    """

    def __init__(self, summary: InputSummary, hash_bucket_count: int) -> None:
        self._groups: list[tuple[NDArray[np.int64], np.float32]] = []
        for field in summary.vector_fields:
            norm_ratio = MAX_NORM / field.vector.norm
            if (multiplier := np.float32(norm_ratio * norm_ratio / 2)) <= 1:
                continue
            indices = range(len(summary.heads) or 1)
            hashes = np.concatenate([remix_array(hash_dimensions(field), i) for i in indices])
            self._groups.append((hashes.astype(np.int64) * hash_bucket_count >> 32, multiplier))

    def scale_curvatures(self, hash_buckets: Indices, curvatures: Floats) -> None:
        """Multiply rows of `curvatures` in place. `hash_buckets` ascend, and are not empty."""
        for members, multiplier in self._groups:
            indices = np.searchsorted(hash_buckets, members.astype(hash_buckets.dtype))
            indices = indices[hash_buckets[np.minimum(indices, len(hash_buckets) - 1)] == members]
            curvatures[indices] *= multiplier


@dataclass(frozen=True)
class VectorPredictor:
    """Implements `Predictor` for an export with a hashed table and vector fields."""

    encoder: VectorEncoder
    predictor: Predictor

    def iterate_predictions(self, batches: Iterable[RowBatch]) -> Iterator[NDArray[np.float64]]:
        return self.predictor.iterate_predictions(map(self.encoder.encode_vectors, batches))
