"""64-bit hashes of whole rows, which depend on neither the file format nor the row's position."""

from collections.abc import Collection
from functools import cache

import numpy as np
import xxhash
from numpy.typing import NDArray

from scatterfit.config.features import FeatureSpec, HoldoutKey
from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import append_list_sums
from scatterfit.data.hash_columns import sum_columns
from scatterfit.kernels.arithmetic import mix_bits
from scatterfit.kernels.decorators import kernel

Fingerprints = NDArray[np.uint64]
"""One uniform hash per row."""


def compute_fingerprints(
    batch: RowBatch, features: FeatureSpec, hash_keys: Collection[int] | None = None
) -> Fingerprints:
    """Hash each row's fields with `hash_keys`, by default all. The label is not hashed."""
    multipliers = _compute_multipliers(features, hash_keys)
    sums = np.zeros(batch.row_count, np.uint64)
    if batch.hash_columns is not None and batch.column_indices is not None:
        sums = sum_columns(batch.hash_columns, batch.column_indices, multipliers)
        multipliers = multipliers[len(batch.hash_columns) :]
    if batch.vector_values is not None:
        sums += _hash_vectors(batch.vector_values, features, hash_keys)
    hashes = np.require(append_list_sums(batch.hashes, batch), requirements=("C", "W"))
    return _hash_rows(hashes, multipliers, sums)


def compute_key_fingerprints(
    batch: RowBatch, features: FeatureSpec, key: HoldoutKey
) -> Fingerprints:
    """Hash the fields of `key`. Its `value_keys` need `value_hashes` or `numeric_values`."""
    fingerprints = compute_fingerprints(batch, features, set(key.hash_keys))
    if not (key.value_keys and batch.row_count):
        return fingerprints
    if batch.value_hashes is None:
        return fingerprints + hash_numeric_values(batch, features, key.value_keys)
    return fingerprints + batch.value_hashes


def hash_numeric_values(
    batch: RowBatch, features: FeatureSpec, value_keys: Collection[int]
) -> Fingerprints:
    """Hash each row's `numeric_values` of the fields with `value_keys`."""
    assert batch.numeric_values is not None
    values = batch.numeric_values + np.float32(0)  # Zero and NaN each get one bit pattern.
    values[np.isnan(values)] = np.nan
    multipliers = _compute_multipliers(features, set(value_keys))
    return _hash_rows(values.view(np.uint32), multipliers, np.zeros(len(values), np.uint64))


def _hash_vectors(
    values: NDArray[np.float32], features: FeatureSpec, hash_keys: Collection[int] | None
) -> Fingerprints:
    """The hash of a vector field only tells whether a row has a vector."""
    sums = np.zeros(len(values), np.uint64)
    for field, columns in features.list_vector_columns():
        if field.vector.length and (hash_keys is None or field.hash_key in hash_keys):
            vectors = np.nan_to_num(values[:, columns] + np.float32(0))
            multipliers = _draw_dimension_multipliers(field.hash_key, field.vector.length)
            sums += _hash_rows(vectors.view(np.uint32), multipliers, np.zeros_like(sums))
    return sums


@cache
def _draw_dimension_multipliers(hash_key: int, length: int) -> NDArray[np.uint32]:
    digests = [xxhash.xxh32_intdigest(b"%d" % index, hash_key) | 1 for index in range(length)]
    return np.array(digests, np.uint32)


def _compute_multipliers(
    features: FeatureSpec, hash_keys: Collection[int] | None
) -> NDArray[np.uint32]:
    multipliers = [
        xxhash.xxh32_intdigest(b"", field.hash_key) | 1
        if hash_keys is None or field.hash_key in hash_keys
        else 0
        for field in features.fields
    ]
    return np.array(multipliers, np.uint32)


def compute_logged_fingerprints(batch: RowBatch, features: FeatureSpec) -> Fingerprints:
    """Hash the fields that no update of a lookup table changes."""
    return compute_fingerprints(batch, features, features.logged_hash_keys)


def identify_rows(batch: RowBatch, features: FeatureSpec) -> Fingerprints:
    """Return the hash of each row's `data.row_id`, or of its logged features if it has none."""
    if batch.row_keys is None:
        return compute_logged_fingerprints(batch, features)
    keys = batch.row_keys[:, 0]
    return (
        keys if keys.all() else np.where(keys, keys, compute_logged_fingerprints(batch, features))
    )


def select_lowest(
    fingerprints: Fingerprints, fraction: float | NDArray[np.float64]
) -> NDArray[np.bool_]:
    """Return which `fingerprints` lie in the lowest `fraction` of their range."""
    return fingerprints >> np.uint64(1) < np.uint64(fraction * 2**63)


@kernel
def _hash_rows(
    hashes: NDArray[np.uint32], multipliers: NDArray[np.uint32], sums: Fingerprints
) -> Fingerprints:
    """`sums` has the terms of other fields, and becomes the result."""
    for row in range(len(hashes)):
        total = sums[row]
        for index in range(hashes.shape[1]):
            total += np.uint64(hashes[row, index]) * np.uint64(multipliers[index])
        sums[row] = mix_bits(total)
    return sums
