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
from scatterfit.core.rows import RowBatch, VectorDimensions
from scatterfit.data.features.vectors import VectorScaler, hash_dimensions
from scatterfit.models.embeddings.head_rows import remix_hashes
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
        hashes = self._create_dimension_row(batch).hashes[0]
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
                yield self._create_dimension_row(batch)

    def _create_dimension_row(self, batch: RowBatch) -> RowBatch:
        row = RowBatch(np.zeros(1, np.float32), self._hashes[None], label_index=batch.label_index)
        return remix_hashes(row)


@dataclass(frozen=True)
class VectorPredictor:
    """Implements `Predictor` for an export with a hashed table and vector fields."""

    encoder: VectorEncoder
    predictor: Predictor

    def iterate_predictions(self, batches: Iterable[RowBatch]) -> Iterator[NDArray[np.float64]]:
        return self.predictor.iterate_predictions(map(self.encoder.encode_vectors, batches))
