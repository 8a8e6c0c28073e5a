"""Sums a shard's holdout rows for any task: all of them, and those of each segment."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.buffers import Buffer
from scatterfit.core.rows import RowBatch
from scatterfit.core.segments import SegmentSums, attach_segment_sums
from scatterfit.kernels.arrays import Floats

OutputBatches = Iterable[tuple[Floats, RowBatch]]
"""Pairs of a model's finite outputs and the rows that they belong to."""


class MetricSums(Protocol):
    """Accumulates what the metrics of one task follow from."""

    def add_rows(self, outputs: Floats, labels: Floats, weights: Floats | None) -> None: ...

    def encode_sums(self) -> bytes: ...


def sum_outputs(
    batches: OutputBatches, totals: MetricSums, create_segment_sums: Callable[[], MetricSums]
) -> Buffer:
    """Return the encoded `totals`, and if rows have `segment_indices`, each segment's sums."""
    segments: dict[tuple[int, int], MetricSums] = defaultdict(create_segment_sums)
    row_counts: Counter[tuple[int, int]] = Counter()
    for outputs, batch in batches:
        totals.add_rows(outputs, batch.labels, batch.weights)
        for key, rows in _iterate_segments(batch):
            weights = None if batch.weights is None else batch.weights[rows]
            segments[key].add_rows(outputs[rows], batch.labels[rows], weights)
            row_counts[key] += len(rows)
    return attach_segment_sums(
        totals.encode_sums(),
        [
            SegmentSums(key, row_counts[key], segments[key].encode_sums())
            for key in sorted(segments)
        ],
    )


def _iterate_segments(batch: RowBatch) -> Iterator[tuple[tuple[int, int], NDArray[np.intp]]]:
    """Yield the column index and the value index of each segment, and the indices of its rows."""
    if batch.segment_indices is not None:
        for column_index, indices in enumerate(batch.segment_indices.T):
            for value_index in np.unique(indices).tolist():
                yield (column_index, value_index), np.flatnonzero(indices == value_index)
