"""Field profiles: what a sample of the training rows shows about each field."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from scatterfit.config.features import FeatureSpec, Field, FieldProfile
from scatterfit.core.rows import RowBatch
from scatterfit.data.features.bins import hash_numeric_field
from scatterfit.data.features.column_kernels import hash_strings

MAX_FREQUENT_COUNT = 64
MIN_FREQUENT_OCCURRENCE_COUNT = 5
BLOCK_COUNT = 16
"""A large input is sampled at this many positions. A frequent value occurs at more than one."""

Hashes = NDArray[np.uint32]


class _FieldValues(NamedTuple):
    """One field of some rows."""

    hashes: Hashes
    """Of the values that are not missing, in row order."""
    row_count: int
    missing_count: int
    """The rows without a value, or with an empty list."""


def create_string_column(text: bytes) -> tuple[NDArray[np.int64], NDArray[np.uint8]]:
    """Return the offsets and the padded bytes of a column with one string."""
    return np.array([0, len(text)]), np.frombuffer(text + bytes(8), np.uint8).copy()


def hash_text(hash_key: int, text: bytes) -> int:
    """Return the hash of a categorical value. Empty text is the missing value."""
    return int(hash_strings(hash_key, *create_string_column(text))[0])


def hash_flag(field: Field, flag: int | None) -> int:
    """Return the hash of 0, 1 or a missing value in a field that is not a cross."""
    if field.kind == "numeric":
        return int(hash_numeric_field(field, np.array([flag], np.float64))[0])
    return hash_text(field.hash_key, b"" if flag is None else b"%d" % flag)


def index_list_values(batch: RowBatch) -> NDArray[np.intp]:
    """Return the index of the list field of each of `batch.list_hashes`."""
    lengths = batch.list_lengths
    assert lengths is not None
    return np.tile(np.arange(lengths.shape[1]), batch.row_count).repeat(lengths.ravel())


def _iterate_field_values(features: FeatureSpec, batch: RowBatch) -> Iterator[_FieldValues]:
    """Yield the values of each of `features.fields`. A cross is missing only as an empty list."""
    for field, column in zip(features.scalar_fields, batch.hashes.T, strict=True):
        hashes = column if field.kind == "cross" else column[column != hash_flag(field, None)]
        yield _FieldValues(hashes, batch.row_count, batch.row_count - len(hashes))
    if batch.list_lengths is not None and batch.list_hashes is not None:
        list_indices = index_list_values(batch)
        for index, counts in enumerate(batch.list_lengths.T):
            hashes = batch.list_hashes[list_indices == index]
            yield _FieldValues(hashes, batch.row_count, int(np.count_nonzero(counts == 0)))


def profile_fields(features: FeatureSpec, sample: RowBatch) -> tuple[FieldProfile, ...]:
    """Return the profile of each field in `sample`, whose rows are in input order."""
    columns = zip(features.fields, _iterate_field_values(features, sample), strict=True)
    return tuple(_profile_field(field.name, values) for field, values in columns)


def _profile_field(name: str, values: _FieldValues) -> FieldProfile:
    distinct, counts = np.unique(values.hashes, return_counts=True)
    is_frequent = counts >= MIN_FREQUENT_OCCURRENCE_COUNT
    is_frequent &= _count_blocks(np.array_split(values.hashes, BLOCK_COUNT)) > 1
    chosen = np.argsort(-counts[is_frequent], kind="stable")[:MAX_FREQUENT_COUNT]
    return FieldProfile(
        name=name,
        row_count=values.row_count,
        missing_share=values.missing_count / max(values.row_count, 1),
        distinct_count=len(distinct),
        frequent_hashes=distinct[is_frequent][chosen].astype("<u4").tobytes(),
        frequent_share=int(counts[is_frequent][chosen].sum()) / max(len(values.hashes), 1),
    )


def _count_blocks(blocks: Sequence[Hashes]) -> NDArray[np.intp]:
    """Return for each distinct hash, in ascending order, the number of blocks that have it.

    In sorted rows, one user or one hour fills a block and is rare in the input as a whole.
    """
    # With counts, `np.unique` sorts, which is much faster than its hash table.
    distinct = [np.unique(block, return_counts=True)[0] for block in blocks]
    return np.unique(np.concatenate(distinct), return_counts=True)[1]
