"""Chooses the values that get holdout metrics of their own, and assigns rows to them."""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import replace

import numpy as np

from scatterfit.config.features import SegmentColumn
from scatterfit.core.rows import RowBatch

MAX_SEGMENT_COUNT = 20
"""The values of one column with metrics of their own. All other values form one more segment."""


def choose_segments(names: Sequence[str], sample: Sequence[RowBatch]) -> tuple[SegmentColumn, ...]:
    """Return the most frequent values of the columns `names` in batches with `segment_names`."""
    all_texts: dict[tuple[int, int], str | None] = {}
    for batch in reversed(sample):
        all_texts |= batch.segment_names or {}
    arrays = [batch.segment_hashes for batch in sample if batch.segment_hashes is not None]
    hashes = np.concatenate([np.empty((0, len(names)), np.uint32), *arrays])
    columns = []
    for index, (name, column) in enumerate(zip(names, hashes.T, strict=True)):
        texts = {key: text for (owner, key), text in all_texts.items() if owner == index}
        values, counts = np.unique(column[np.isin(column, list(texts))], return_counts=True)
        chosen = sorted(values[np.argsort(-counts, kind="stable")[:MAX_SEGMENT_COUNT]].tolist())
        columns.append(SegmentColumn(name, tuple(chosen), tuple(texts[key] for key in chosen)))
    return tuple(columns)


def assign_segments(
    batches: Iterable[RowBatch], columns: Sequence[SegmentColumn]
) -> Iterator[RowBatch]:
    """Yield `batches` with `segment_indices`. Other values get the index after the last value."""
    for batch in batches:
        if not columns or batch.segment_hashes is None:
            yield batch
            continue
        indices = np.empty(batch.segment_hashes.shape, np.uint8)
        for index, column in enumerate(columns):
            hashes = batch.segment_hashes[:, index]
            known = np.array(column.hashes, np.uint32)
            indices[:, index] = np.where(
                np.isin(hashes, known), known.searchsorted(hashes), len(known)
            )
        yield replace(batch, segment_indices=indices)
