"""Which rows `data.holdout_fraction` holds out.

A hash of `data.row_id` decides, or else of the row's features, so all copies of a row are on one
side, whatever file they are in. Where independent rows have equal features, that would hold out
whole values. The hash then includes the preceding rows, or the number of the occurrence if all rows
have equally many copies. See journal/holdout-fraction.md.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np
from msgspec import UNSET, structs
from numpy.typing import NDArray

from scatterfit.config.features import ROW_ID_KEY, FeatureSpec, HoldoutKey
from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import concatenate_batches
from scatterfit.data.fingerprints import (
    Fingerprints,
    compute_key_fingerprints,
    identify_rows,
    select_lowest,
)
from scatterfit.data.holdout.copies import CopyHasher, count_copies
from scatterfit.data.holdout.grouped_counts import check_row_id_split, check_single_field_split
from scatterfit.kernels.arithmetic import mix_bits
from scatterfit.kernels.decorators import inline_kernel, kernel

CONTEXT_ROW_COUNT = 4
MAX_ROW_COPY_COUNT = 32
MAX_CONTEXT_COPY_COUNT = 2
"""Further occurrences in a sequence are a frequent value and not copies: each gets its own hash."""
MIN_COPY_DISTANCE = 256
"""An occurrence does not count if the last one is this far back, and followed the same 64 rows and
labels: it is then part of a copied file."""
CACHE_SET_COUNT = 2**14
MAX_INDEPENDENT_REPEAT_SHARE = 0.05
MIN_SAMPLED_PAIR_COUNT = 8
PAIRS_PER_LARGER_GROUP = 4
"""A few frequent values give a sample up to this many pairs for each group of more rows."""
MAX_FEW_VALUE_COUNT = 2000
MIN_ROWS_PER_VALUE = 8
"""Features with so few, frequent values repeat independently even if labels never differ."""


def choose_holdout_key(
    features: FeatureSpec,
    batches: Sequence[RowBatch],
    base: FeatureSpec | None,
    row_count: int = 0,
    has_counts: bool = False,
) -> HoldoutKey:
    """Return the key of the warm start's `base` if its fields remain, or else one for `batches`.

    `row_count` is that of the whole input, if it is larger than that sample. With `has_counts`,
    rows with equal features include the classes of one group, which must stay on one side.
    Raises `InvalidInputError` if each such group is a whole value of the only field.
    """
    sample = concatenate_batches(batches)
    key = base.holdout_key if base else None
    if key and key != ROW_ID_KEY and _has_key_fields(features, key):
        if key.copy_count == 1:
            return key
        fingerprints = compute_key_fingerprints(sample, features, key)
    else:
        key = _create_key(features)
        field, *other_fields = [f for f in features.fields if not f.is_looked_up] or features.fields
        if has_counts and (other_fields or field.kind == "numeric" or field.is_list):
            return key
        fingerprints = compute_key_fingerprints(sample, features, key)
        if has_counts:
            check_single_field_split(sample, fingerprints, field.name)
        has_context = has_independent_repeats(fingerprints, sample.labels, row_count)
        key = structs.replace(key, has_context=has_context)
    copy_count = 1 if row_count > sample.row_count else _choose_copy_count(sample, fingerprints)
    return structs.replace(key, copy_count=copy_count)


def choose_row_id_key(
    features: FeatureSpec, sample: RowBatch, base: FeatureSpec | None, has_counts: bool
) -> HoldoutKey:
    """Like `choose_holdout_key`, for a job with `data.row_id`.

    Raises `InvalidInputError` for counts that are grouped by the label, unless the warm start's
    `base` already has the key.
    """
    if has_counts and not (base and base.holdout_key == ROW_ID_KEY):
        fingerprints = compute_key_fingerprints(sample, features, _create_key(features))
        check_row_id_split(sample, fingerprints)
    return ROW_ID_KEY


def _create_key(features: FeatureSpec) -> HoldoutKey:
    """Return a key that no bin and no lookup table affects. It omits crosses of numeric fields."""
    fields = [field for field in features.fields if not field.is_looked_up]
    value_keys = {field.name: field.hash_key for field in fields if field.kind == "numeric"}
    hash_keys = tuple(
        field.hash_key
        for field in fields
        if field.kind != "numeric" and value_keys.keys().isdisjoint(field.members)
    )
    return HoldoutKey(hash_keys, has_context=False, value_keys=tuple(value_keys.values()) or UNSET)


def _has_key_fields(features: FeatureSpec, key: HoldoutKey) -> bool:
    hash_keys = features.logged_hash_keys
    value_keys = hash_keys & {f.hash_key for f in features.fields if f.kind == "numeric"}
    return hash_keys.issuperset(key.hash_keys) and value_keys.issuperset(key.value_keys or ())


def _choose_copy_count(rows: RowBatch, fingerprints: Fingerprints) -> int:
    """Return 1 unless the rows have copies, and independent repeats without those."""
    if (copy_count := count_copies(rows, fingerprints)) == 1:
        return 1
    _, firsts = np.unique(CopyHasher(copy_count).hash_rows(rows, fingerprints), return_index=True)
    return copy_count if has_independent_repeats(fingerprints[firsts], rows.labels[firsts]) else 1


def has_independent_repeats(
    fingerprints: Fingerprints, labels: NDArray[np.float32], row_count: int = 0
) -> bool:
    """Copies of a row have the same label. Independent rows differ about as often as any two.

    A sample from `row_count` rows seldom has a rare value twice, so such a pair stands for many.
    """
    if len(np.unique(fingerprints)) <= min(MAX_FEW_VALUE_COUNT, len(labels) / MIN_ROWS_PER_VALUE):
        return True
    order = np.argsort(fingerprints, kind="stable")
    is_repeat = np.pad(np.diff(fingerprints[order]) == 0, 1)
    is_conflict = is_repeat[1:-1] & (np.diff(labels[order]) != 0)
    conflict_count = float(np.count_nonzero(is_conflict))
    has_third_row = is_repeat[2:][is_conflict & ~is_repeat[:-2]]
    pair_count = len(has_third_row) - (1 + PAIRS_PER_LARGER_GROUP) * int(has_third_row.sum())
    if pair_count >= MIN_SAMPLED_PAIR_COUNT:
        conflict_count += pair_count * max(row_count / len(labels) - 1, 0)
    return conflict_count > MAX_INDEPENDENT_REPEAT_SHARE * count_expected_conflicts(labels)


def count_expected_conflicts(labels: NDArray[np.float32]) -> float:
    """Return how many `labels` are expected to differ from a random one."""
    _, label_counts = np.unique(labels, return_counts=True)
    return len(labels) - int(np.square(label_counts).sum()) / max(len(labels), 1)


class SplitHasher:
    """Hashes a sequence of batches in file order. The rows with the lowest hashes are held out."""

    def __init__(self, features: FeatureSpec) -> None:
        assert features.holdout_key is not None
        self._features = features
        self._key = features.holdout_key
        self._state = np.zeros(4, np.uint64)
        self._counters = np.zeros((CACHE_SET_COUNT, 2, 4), np.uint64)
        self._copy_hasher = CopyHasher(self._key.copy_count)

    def reset_state(self) -> None:
        """Begin another sequence."""
        self._state.fill(0)
        self._counters.fill(0)
        self._copy_hasher = CopyHasher(self._key.copy_count)

    def add_hashes(self, batch: RowBatch) -> RowBatch:
        """Return `batch` with `split_hashes`, which do not depend on the division into batches."""
        if self._key == ROW_ID_KEY:
            return add_row_id_hashes(batch, self._features)
        hashes = compute_key_fingerprints(batch, self._features, self._key)
        if self._key.copy_count > 1:  # As for a frequent row, the sequence's start matters.
            hashes = self._copy_hasher.hash_rows(batch, hashes) | np.uint64(1)
            return replace(batch, split_hashes=hashes)
        _add_context(hashes, batch.labels > 0, self._key.has_context, self._state, self._counters)
        return replace(batch, split_hashes=hashes)


def add_row_id_hashes(batch: RowBatch, features: FeatureSpec) -> RowBatch:
    """Return `batch` with the `split_hashes` of `ROW_ID_KEY`, which depend on no other row."""
    if batch.split_hashes is not None:
        return batch
    return replace(batch, split_hashes=identify_rows(batch, features) & ~np.uint64(1))


def limit_held_out(batch: RowBatch, max_fractions: float | NDArray[np.float64]) -> RowBatch:
    """Give the highest hash to each row that `InputFile.max_holdout_fraction` excludes."""
    if np.all(max_fractions == 1):
        return batch
    hashes = _get_split_hashes(batch)
    is_unseen = select_lowest(hashes, max_fractions)
    return replace(batch, split_hashes=np.where(is_unseen, hashes, ~np.uint64(0)))


def select_held_out(batch: RowBatch, fraction: float) -> NDArray[np.bool_]:
    """Return which rows a `data.holdout_fraction` of `fraction` holds out."""
    return select_lowest(_get_split_hashes(batch), fraction)


def select_always_held_out(batch: RowBatch, fraction: float) -> NDArray[np.bool_]:
    """Like `select_held_out`, without frequent rows, whose side depends on the sequence's start."""
    is_rare: NDArray[np.bool_] = _get_split_hashes(batch) % np.uint64(2) == 0
    return select_held_out(batch, fraction) & is_rare


def _get_split_hashes(batch: RowBatch) -> Fingerprints:
    hashes = batch.split_hashes if batch.row_count else np.empty(0, np.uint64)
    assert hashes is not None
    return hashes


@kernel
def _add_context(
    hashes: Fingerprints,
    is_positive: NDArray[np.bool_],
    has_context: bool,
    state: NDArray[np.uint64],
    counters: NDArray[np.uint64],
) -> None:
    """The lowest bit of a result, which `select_lowest` ignores, is set for a frequent row."""
    context_hash = state[0]
    running_hash = state[1]
    history_hash = state[2]
    position = state[3]
    max_count = np.uint64(MAX_CONTEXT_COPY_COUNT if has_context else MAX_ROW_COPY_COUNT)
    for row in range(len(hashes)):
        value = hashes[row]
        running_hash = running_hash * np.uint64(0xD1342543DE82EF95) + (value | np.uint64(1))
        if has_context:
            context_hash = (context_hash << np.uint64(64 // CONTEXT_ROW_COUNT)) + value
            value = mix_bits(context_hash)
        count = _count_occurrence(counters, value, history_hash, position)
        history_hash = (history_hash << np.uint64(1)) + hashes[row] + np.uint64(is_positive[row])
        position += np.uint64(1)
        if count <= max_count:
            hashes[row] = value & ~np.uint64(1)
        else:
            hashes[row] = mix_bits(running_hash) | np.uint64(1)
    state[0] = context_hash
    state[1] = running_hash
    state[2] = history_hash
    state[3] = position


@inline_kernel
def _count_occurrence(
    counters: NDArray[np.uint64], value: np.uint64, history_hash: np.uint64, position: np.uint64
) -> np.uint64:
    """Return the occurrences of `value` so far. `counters` is a two-way LRU cache.

    An entry has a value, its count, and the `history_hash` and `position` of its last occurrence.
    """
    index = value % np.uint64(CACHE_SET_COUNT)
    if counters[index, 0, 0] != value:
        for column in range(4):
            older = counters[index, 1, column]
            counters[index, 1, column] = counters[index, 0, column]
            counters[index, 0, column] = older
    is_near = position - counters[index, 0, 3] < np.uint64(MIN_COPY_DISTANCE)
    if counters[index, 0, 0] != value:
        counters[index, 0, 0] = value
        counters[index, 0, 1] = 1
    elif is_near or counters[index, 0, 2] != history_hash:
        counters[index, 0, 1] += np.uint64(1)
    counters[index, 0, 2] = history_hash
    counters[index, 0, 3] = position
    return np.uint64(counters[index, 0, 1])
