"""Field profiles: what a sample of the training rows shows about each field."""

from collections.abc import Sequence
from functools import lru_cache

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from scatterfit.config.features import FeatureSpec, Field, FieldProfile
from scatterfit.core.rows import RowBatch
from scatterfit.data.features.bins import hash_numeric_field
from scatterfit.data.features.column_kernels import hash_strings
from scatterfit.data.features.notations import MISSING_NOTATIONS, get_value_mask
from scatterfit.data.features.spelling_codes import CODE_SHIFT

MAX_FREQUENT_COUNT = 64
MAX_INHERITED_COUNT = 256
"""More than the hours of a week."""
MIN_FREQUENT_OCCURRENCE_COUNT = 5
BLOCK_COUNT = 16
"""A large input is sampled at this many positions. A frequent value occurs at more than one."""

Hashes = NDArray[np.uint32]


def create_string_column(text: bytes) -> tuple[NDArray[np.int64], NDArray[np.uint8]]:
    """Return the offsets and the padded bytes of a column with one string."""
    return np.array([0, len(text)]), np.frombuffer(text + bytes(8), np.uint8).copy()


@lru_cache(maxsize=1024)  # Each column of each row group needs that of the missing value.
def hash_text(hash_key: int, text: bytes, mask: int = 0) -> int:
    """Return the hash of a categorical value. Empty text is the missing value."""
    result = hash_strings(hash_key, mask, *create_string_column(text), False)[0]
    return int(result & ~(np.uint64(0xFFFF) << CODE_SHIFT))


def list_missing_hashes(features: FeatureSpec, name: str, hash_key: int) -> list[int]:
    """Return the hashes of a categorical column's empty value and of its kept null markers."""
    kept_notations = features.get_value_rules(name).kept_notations
    markers = [marker for marker in MISSING_NOTATIONS if marker.decode() in kept_notations]
    mask = get_value_mask(features, name, refuses_lists=False)
    return [hash_text(hash_key, text, mask) for text in (b"", *markers)]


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


def list_field_hashes(batch: RowBatch) -> list[Hashes]:
    """Return the hashes of each field in row order, also of the list fields."""
    if batch.list_lengths is None or batch.list_hashes is None:
        return list(batch.hashes.T)
    indices = index_list_values(batch)
    lists = (batch.list_hashes[indices == index] for index in range(batch.list_lengths.shape[1]))
    return [*batch.hashes.T, *lists]


def profile_fields(features: FeatureSpec, sample: RowBatch) -> tuple[FieldProfile, ...]:
    """Return the profile of each field in `sample`, whose rows are in input order."""
    empty_counts = iter(() if sample.list_lengths is None else (sample.list_lengths == 0).sum(0))
    profiles = []
    for field, hashes in zip(features.fields, list_field_hashes(sample), strict=True):
        if not field.is_list and field.kind != "cross":  # A cross is missing only as an empty list.
            hashes = hashes[hashes != hash_flag(field, None)]
        missing_count = int(next(empty_counts)) if field.is_list else sample.row_count - len(hashes)
        profiles.append(_profile_field(field.name, hashes, sample.row_count, missing_count))
    return tuple(profiles)


def list_known_hashes(profile: FieldProfile) -> Hashes:
    """Return the distinct values that were frequent in a run or in its warm-start chain."""
    return np.frombuffer(profile.frequent_hashes + profile.inherited_hashes, "<u4")


def inherit_profiles(features: FeatureSpec, base: FeatureSpec) -> FeatureSpec:
    """Return `features` with the known values of the fields that continue those of `base`."""
    pairs = zip(base.fields, base.profiles, strict=False)  # An early release has no profiles.
    known_hashes = {field.hash_key: list_known_hashes(profile) for field, profile in pairs}
    profiles = []
    for field, profile in zip(features.fields, features.profiles, strict=True):
        hashes = known_hashes.get(field.hash_key, np.empty(0, "<u4"))
        hashes = hashes[np.isin(hashes, list_known_hashes(profile), invert=True)]
        profiles.append(replace(profile, inherited_hashes=hashes[:MAX_INHERITED_COUNT].tobytes()))
    return replace(features, profiles=tuple(profiles))


def _profile_field(name: str, hashes: Hashes, row_count: int, missing_count: int) -> FieldProfile:
    distinct, counts = np.unique(hashes, return_counts=True)
    is_frequent = counts >= MIN_FREQUENT_OCCURRENCE_COUNT
    is_frequent &= _count_blocks(np.array_split(hashes, BLOCK_COUNT)) > 1
    chosen = np.argsort(-counts[is_frequent], kind="stable")[:MAX_FREQUENT_COUNT]
    return FieldProfile(
        name=name,
        row_count=row_count,
        missing_share=missing_count / max(row_count, 1),
        distinct_count=len(distinct),
        frequent_hashes=distinct[is_frequent][chosen].astype("<u4").tobytes(),
        frequent_share=int(counts[is_frequent][chosen].sum()) / max(len(hashes), 1),
    )


def _count_blocks(blocks: Sequence[Hashes]) -> NDArray[np.intp]:
    """Return for each distinct hash, in ascending order, the number of blocks that have it.

    In sorted rows, one user or one hour fills a block and is rare in the input as a whole.
    """
    # With counts, `np.unique` sorts, which is much faster than its hash table.
    distinct = [np.unique(block, return_counts=True)[0] for block in blocks]
    return np.unique(np.concatenate(distinct), return_counts=True)[1]
