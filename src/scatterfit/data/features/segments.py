"""Chooses the values that get holdout metrics of their own, and assigns rows to them."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from scatterfit.config.features import Field, SegmentColumn
from scatterfit.core.rows import RowBatch, SegmentSpelling
from scatterfit.data.features.bins import hash_numeric_field
from scatterfit.data.features.lists import SHARED_HASH_KEY
from scatterfit.data.features.profiles import hash_flag, hash_text

MAX_SEGMENT_COUNT = 20
"""The values of one column with metrics of their own. All other values form one more segment."""
MAX_UNBINNED_VALUE_COUNT = 64
"""A numeric feature with more distinct values gets ranges, since each value has few rows."""
RANGE_COUNT = 10

_MAGNITUDES = np.outer(2.0 ** np.arange(-64, 64), [1, 1.25, 1.5, 1.75]).ravel()
_LOGARITHMIC_EDGES = np.concatenate([-_MAGNITUDES[::-1], [0, 0], _MAGNITUDES])
"""Between the two zeros lies the bin of 0 itself."""

Names = Mapping[SegmentSpelling, str | None]


class _Segment(NamedTuple):
    hashes: list[int]
    """Those of its spellings, the most frequent one first."""
    text: str | None
    row_count: int


def choose_segments(
    names: Sequence[str], sample: Sequence[RowBatch], fields: Sequence[Field] = ()
) -> tuple[SegmentColumn, ...]:
    """Return the most frequent values of the columns `names` in batches with `segment_names`.

    `fields` are those of the first columns of the batches' `hashes`.
    """
    # The last bin of a timestamp is divided by the hour, so its bins are no ranges.
    numeric_indices = {
        field.name: index
        for index, field in enumerate(fields)
        if field.kind == "numeric" and not field.cycle_hour_count
    }
    all_texts: dict[SegmentSpelling, str | None] = {}
    for batch in reversed(sample):
        all_texts |= batch.segment_names or {}
    arrays = [batch.segment_hashes for batch in sample if batch.segment_hashes is not None]
    hashes = np.concatenate([np.empty((0, len(names)), np.uint32), *arrays])
    columns = []
    for index, (name, column) in enumerate(zip(names, hashes.T, strict=True)):
        field_index = numeric_indices.get(name)
        if field_index is not None and len(np.unique(column)) > MAX_UNBINNED_VALUE_COUNT:
            bin_hashes = np.concatenate([batch.hashes[:, field_index] for batch in sample])
            columns.append(_choose_ranges(fields[field_index], field_index, bin_hashes))
            continue
        texts = {key: text for key, text in all_texts.items() if key.column_index == index}
        segments = sorted(_iterate_segments(texts, column), key=lambda s: (-s.row_count, s.hashes))
        chosen = sorted(segments[:MAX_SEGMENT_COUNT], key=lambda segment: segment.hashes)
        first_hashes = tuple(segment.hashes[0] for segment in chosen)
        aliases = tuple((alias, i) for i, item in enumerate(chosen) for alias in item.hashes[1:])
        columns.append(SegmentColumn(name, first_hashes, tuple(s.text for s in chosen), aliases))
    return tuple(columns)


def _choose_ranges(field: Field, field_index: int, sample: NDArray[np.uint32]) -> SegmentColumn:
    """Join adjacent bins of `field` into ranges with similar shares of the hashes in `sample`."""
    edges = np.array(field.boundaries or _LOGARITHMIC_EDGES)
    centers = np.concatenate([[-np.inf], (edges[:-1] + edges[1:]) / 2, [np.inf]])
    bin_hashes = hash_numeric_field(field, centers)
    ordered = np.sort(sample)
    counts = ordered.searchsorted(bin_hashes, "right") - ordered.searchsorted(bin_hashes)
    # A range ends with each bin that completes a quantile, unless no rows follow.
    quantiles = counts.cumsum() * RANGE_COUNT // max(counts.sum(), 1)
    ends = np.flatnonzero((np.diff(quantiles, prepend=0) > 0) & (quantiles < RANGE_COUNT))
    bounds = [f"{edge:.7g}" for edge in (-np.inf, *edges[ends], np.inf)]
    values = (*(f"{start} to {end}" for start, end in pairwise(bounds)), None)
    range_indices = ends.searchsorted(np.arange(len(counts)))
    indices = dict(zip(bin_hashes.tolist(), range_indices.tolist(), strict=True))
    indices[hash_flag(field, None)] = len(values) - 1
    return SegmentColumn(field.name, (), values, tuple(indices.items()), field_index)


def _iterate_segments(texts: Names, hashes: NDArray[np.uint32]) -> Iterator[_Segment]:
    """The spellings of one canonical text are one segment, unless one writer has two of them."""
    values, row_counts = np.unique(
        hashes[np.isin(hashes, [key.hash for key in texts])], return_counts=True
    )
    counts = dict(zip(values.tolist(), row_counts.tolist(), strict=True))
    groups = defaultdict[int, list[SegmentSpelling]](list)
    for key in texts:
        if key.writer is None or key.hash in counts:
            groups[key.canonical_hash].append(key)
    missing_hash = hash_text(SHARED_HASH_KEY, b"")
    for canonical_hash, keys in groups.items():
        sampled = [key for key in keys if key.writer is not None]
        sampled_texts = {key.hash: texts[key] for key in sampled}
        writers = {key.writer for key in sampled}
        if len(writers) < len(sampled):
            yield from (_Segment([key], text, counts[key]) for key, text in sampled_texts.items())
        elif sampled:
            spellings = sorted({key.hash for key in keys}, key=lambda h: (-counts.get(h, 0), h))
            spellings.sort(key=lambda spelled_hash: spelled_hash not in sampled_texts)
            # Only a string is known to be a value if it resembles a null marker.
            is_missing = canonical_hash == missing_hash and writers != {""}
            names = [name for name in sampled_texts.values() if name is not None]
            text = min(names, key=_rank_name) if names and not is_missing else None
            yield _Segment(spellings, text, sum(counts.get(key, 0) for key in spellings))


def _rank_name(text: str) -> tuple[bool, int, str]:
    """A segment's name must not depend on row counts: `true` precedes `t`, and `7` `7.0`."""
    return text not in ("true", "false"), len(text), text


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
            if column.field_index is not None:
                hashes = batch.hashes[:, column.field_index]
            indices[:, index] = _find_indices(hashes, column)
        yield replace(batch, segment_indices=indices)


def _find_indices(hashes: NDArray[np.uint32], column: SegmentColumn) -> NDArray[np.uint8]:
    pairs = sorted([*((key, index) for index, key in enumerate(column.hashes)), *column.aliases])
    known = np.array([key for key, _ in pairs], np.uint32)
    indices = np.array([*(index for _, index in pairs), len(column.values)], np.uint8)
    return indices[np.where(np.isin(hashes, known), known.searchsorted(hashes), len(known))]
