"""The values that training overwrote, so that a replica needs no second copy of its table.

An *inline* log takes no memory per touched hash bucket. It requires a version in bfloat16 whose
accumulators training leaves unchanged, and saves the parameters in unused bits of their own row,
inverted, so that a finite value is never 0. Any other log has one entry per touched hash bucket.
"""

from typing import NamedTuple

import numpy as np
from numba.cpython.unsafe.numbers import trailing_zeros
from numpy.typing import NDArray

from scatterfit.kernels.arithmetic import ZERO, prefetch_row
from scatterfit.kernels.arrays import Floats, Indices, allocate_rows
from scatterfit.kernels.decorators import inline_kernel_without_refcounts, kernel
from scatterfit.kernels.vector import (
    Vector,
    fill_vector,
    load_inverted_bfloat16,
    load_vector,
    store_inverted_bfloat16,
    truncate_to_bfloat16,
)
from scatterfit.models.families.fm.logits import load_parameters, store_parameters
from scatterfit.models.families.fm.shape import (
    FM_SHAPE,
    FM_VALUE_COUNT,
    FM_WIDTH,
    LINEAR_VALUE_COUNT,
    LINEAR_WIDTH,
    RowShape,
)

PREFETCH_DISTANCE = 32
FM_SAVED_START = 2 * (FM_VALUE_COUNT + FM_SHAPE.group_count)
LINEAR_SAVED_START = 2 * LINEAR_WIDTH
"""Indices into `UndoLog.halves`: the last 4 columns, or the lower half of the accumulator."""
MAX_REUSED_SIZE = 48 * 2**20
"""A log that used more bytes is released after training, so that the merge has the memory."""


class UndoLog(NamedTuple):
    is_inline: bool
    is_complete: bool
    """Whether `save_all_rows` has recorded every hash bucket, so that training need not."""
    halves: NDArray[np.uint16]
    """The table. Each value is its lower half, then its upper half."""
    entry_numbers: Indices
    """The table. Unless the log is inline, its last column is 1 plus the entry's index, or 0."""
    values: Floats
    """The entries. Unused capacity takes no memory."""
    pending: Indices
    """The hash buckets that were recorded since `flush_undo_log`."""
    touched_bits: NDArray[np.uint64]
    """The earlier ones, as one bit per hash bucket."""
    counts: NDArray[np.int64]
    """The number of recorded hash buckets, then the number of those that are not pending."""


class LocalChanges(NamedTuple):
    """What training did to some hash buckets, with one row for each."""

    old_values: Floats
    new_values: Floats
    round_curvatures: Floats
    """The curvature that this round's rows added, with one column per parameter group."""


def create_undo_log(table: Floats, shape: RowShape, is_inline: bool = False) -> UndoLog:
    return UndoLog(
        is_inline=is_inline,
        is_complete=False,
        halves=table.view(np.uint16),
        entry_numbers=table.view(np.uint32),
        values=allocate_rows(0 if is_inline else len(table), shape.value_count),
        pending=allocate_rows(len(table), 1).reshape(-1).view(np.uint32),
        touched_bits=np.zeros(-(-len(table) // 64), np.uint64),
        counts=np.zeros(2, np.int64),
    )


def reset_undo_log(table: Floats, shape: RowShape, log: UndoLog) -> UndoLog:
    """Return an empty log after all changes were undone. Reusing pages avoids their faults."""
    if log.values[: log.counts[0]].nbytes > MAX_REUSED_SIZE:
        return create_undo_log(table, shape, log.is_inline)
    log.touched_bits[:] = 0
    log.counts[:] = 0
    return log


def save_all_rows(table: Floats, shape: RowShape, log: UndoLog) -> UndoLog:
    """Record all rows of `table` in the empty inline `log`, and return the log to train with.

    If training touches most rows, one sequential pass costs less than a test at each use.
    """
    _save_all_rows(table, shape.group_count > 1, log)
    return log._replace(is_complete=True)


def flush_undo_log(log: UndoLog, is_listed: bool = True) -> None:
    """Move the pending hash buckets into the bitmap. Doing this during training is slower.

    Without `is_listed`, they are only dropped, and the caller finds them with `find_saved`.
    """
    if is_listed:
        _set_bits(log.touched_bits, log.pending[: log.counts[0] - log.counts[1]])
    log.counts[1] = log.counts[0]


def list_touched_hash_buckets(log: UndoLog, rows: range) -> Indices:
    """Return the flushed hash buckets among `rows`, in ascending order."""
    hash_buckets = np.empty(len(rows), np.uint32)
    return hash_buckets[: _list_set_bits(log.touched_bits, rows.start, rows.stop, hash_buckets)]


def undo_changes(
    table: Floats, shape: RowShape, log: UndoLog, hash_buckets: Indices
) -> LocalChanges:
    """Restore `hash_buckets`, each of which must be in `log`, and return what was undone."""
    if not shape.is_specialized:
        return _undo_changes_of_any_rank(table, shape.value_count, log, hash_buckets)
    widths = (shape.value_count, shape.value_count, shape.group_count)
    changes = LocalChanges(*(np.empty((len(hash_buckets), width), np.float32) for width in widths))
    _undo_changes(table, log, hash_buckets, changes)
    return changes


def _undo_changes_of_any_rank(
    table: Floats, value_count: int, log: UndoLog, hash_buckets: Indices
) -> LocalChanges:
    rows = table[hash_buckets]
    old_values = log.values[rows.view(np.uint32)[:, -1] - 1]
    new_values = rows[:, :value_count].copy()
    changes = LocalChanges(old_values, new_values, rows[:, value_count : value_count + 2].copy())
    rows[:, :value_count] = old_values
    rows[:, value_count:] = 0
    table[hash_buckets] = rows
    return changes


def find_saved(shape: RowShape, log: UndoLog, hash_buckets: Indices) -> NDArray[np.bool_]:
    """Return whether each of `hash_buckets` is in `log` and not restored yet."""
    saved_start = FM_SAVED_START if shape.group_count > 1 else LINEAR_SAVED_START
    markers = log.halves[:, saved_start] if log.is_inline else log.entry_numbers[:, -1]
    return markers[hash_buckets].astype(np.bool_)


@inline_kernel_without_refcounts
def save_values(
    table: Floats, width: int, log: UndoLog, hash_buckets: Indices, unsaved: Indices
) -> None:
    """Record `hash_buckets` in `log`. `unsaved` is scratch space of the same size."""
    if log.is_complete:
        return
    has_factors = width > LINEAR_WIDTH
    count = np.uint64(0)
    # A branch on the first touch of a hash bucket would be mispredicted.
    for hash_bucket in hash_buckets.flat:
        unsaved[count] = hash_bucket
        count += np.uint64(not _is_saved(has_factors, log, hash_bucket))
    for hash_bucket in unsaved[:count]:
        if not _is_saved(has_factors, log, hash_bucket):
            _save_row(table, width, log, hash_bucket)


@inline_kernel_without_refcounts
def prefetch_saved_parameters(log: UndoLog, hash_buckets: Indices) -> None:
    """Start loading what `load_saved_parameters` reads for `hash_buckets`."""
    if not log.is_inline:
        for hash_bucket in hash_buckets.flat:
            _prefetch_entry(log, hash_bucket)


@inline_kernel_without_refcounts
def clear_saved_bits(log: UndoLog, accumulators: Vector) -> Vector:
    """Return the `accumulators` of a linear model without the bits that `log` keeps in them."""
    return truncate_to_bfloat16(accumulators) if log.is_inline else accumulators


@inline_kernel_without_refcounts
def _is_saved(has_factors: bool, log: UndoLog, hash_bucket: np.uint32) -> bool:
    if log.is_inline and not has_factors:
        return bool(log.halves[hash_bucket, LINEAR_SAVED_START])
    return bool(log.entry_numbers[hash_bucket, -1])  # Or the last two inverted parameters.


@inline_kernel_without_refcounts
def _save_inline(table: Floats, has_factors: bool, log: UndoLog, hash_bucket: np.uint32) -> None:
    if has_factors:
        parameters = load_vector(table, hash_bucket, 0)
        store_inverted_bfloat16(log.halves, hash_bucket, FM_SAVED_START, parameters)
    else:
        log.halves[hash_bucket, LINEAR_SAVED_START] = ~log.halves[hash_bucket, 1]


@kernel
def _save_all_rows(table: Floats, has_factors: bool, log: UndoLog) -> None:
    for hash_bucket in range(len(table)):
        _save_inline(table, has_factors, log, np.uint32(hash_bucket))


@inline_kernel_without_refcounts
def _save_row(table: Floats, width: int, log: UndoLog, hash_bucket: np.uint32) -> None:
    has_factors = width > LINEAR_WIDTH
    if log.is_inline:
        _save_inline(table, has_factors, log, hash_bucket)
    else:
        entry = np.uint64(log.counts[0])
        for column in range(width + 2 if has_factors else LINEAR_VALUE_COUNT):
            log.values[entry, column] = table[hash_bucket, column]
        log.entry_numbers[hash_bucket, -1] = log.counts[0] + 1
    log.pending[np.uint64(log.counts[0] - log.counts[1])] = hash_bucket
    log.counts[0] += 1


@inline_kernel_without_refcounts
def load_saved_parameters(has_factors: bool, log: UndoLog, hash_bucket: np.uint32) -> Vector:
    """Return the parameters that `save_values` recorded."""
    if not log.is_inline:
        entry = np.uint32(log.entry_numbers[hash_bucket, -1] - 1)
        return load_parameters(log.values, has_factors, entry)
    if has_factors:
        return load_inverted_bfloat16(log.halves, hash_bucket, FM_SAVED_START)
    return fill_vector(_decode_bfloat16(~log.halves[hash_bucket, LINEAR_SAVED_START]), ZERO)


@inline_kernel_without_refcounts
def _decode_bfloat16(bits: np.uint16) -> np.float32:
    return np.uint32(np.uint32(bits) << 16).view(np.float32)


@inline_kernel_without_refcounts
def _prefetch_entry(log: UndoLog, hash_bucket: np.uint32) -> None:
    entry = log.entry_numbers[hash_bucket, -1] - 1
    prefetch_row(log.values, entry)
    prefetch_row(log.values, entry + 1)  # An entry can end in the next cache line.


@kernel
def _set_bits(words: NDArray[np.uint64], indices: Indices) -> None:
    for index in indices:
        words[index >> 6] |= np.uint64(1) << np.uint64(index & 63)


@kernel
def _list_set_bits(words: NDArray[np.uint64], start: int, stop: int, indices: Indices) -> int:
    """Write the indices of the set bits from `start` up to `stop`, and return their number."""
    count = 0
    for word_index in range(start // 64, (stop + 63) // 64):
        word = words[word_index]
        while word:
            index = 64 * word_index + np.int64(trailing_zeros(word))
            word &= word - np.uint64(1)
            if start <= index < stop:
                indices[count] = index
                count += 1
    return count


@inline_kernel_without_refcounts
def _restore_row(
    table: Floats,
    has_factors: bool,
    log: UndoLog,
    hash_bucket: np.uint32,
    changes: LocalChanges,
    row: np.uint32,
) -> None:
    old_values, new_values, round_curvatures = changes
    width = FM_WIDTH if has_factors else LINEAR_WIDTH
    value_count = FM_VALUE_COUNT if has_factors else LINEAR_VALUE_COUNT
    parameters = load_saved_parameters(has_factors, log, hash_bucket)
    entry = np.uint32(log.entry_numbers[hash_bucket, -1] - 1)
    if log.is_inline:
        for column in range(width):
            half = (FM_SAVED_START if has_factors else LINEAR_SAVED_START) + column
            log.halves[hash_bucket, half] = 0
    else:
        log.entry_numbers[hash_bucket, -1] = 0
    store_parameters(new_values, has_factors, row, load_parameters(table, has_factors, hash_bucket))
    store_parameters(old_values, has_factors, row, parameters)
    store_parameters(table, has_factors, hash_bucket, parameters)
    for group in range(value_count - width):
        column = width + group
        new_values[row, column] = accumulator = table[hash_bucket, column]
        if not log.is_inline:
            table[hash_bucket, column] = accumulator = log.values[entry, column]
        old_values[row, column] = accumulator
        round_curvatures[row, group] = table[hash_bucket, value_count + group]
        table[hash_bucket, value_count + group] = 0


@inline_kernel_without_refcounts
def _restore_rows(
    table: Floats, has_factors: bool, log: UndoLog, hash_buckets: Indices, changes: LocalChanges
) -> None:
    for step in range(len(hash_buckets) + 2 * PREFETCH_DISTANCE):
        if step < len(hash_buckets):
            prefetch_row(table, hash_buckets[step])
        if not log.is_inline and 0 <= step - PREFETCH_DISTANCE < len(hash_buckets):
            _prefetch_entry(log, hash_buckets[step - PREFETCH_DISTANCE])
        if step >= 2 * PREFETCH_DISTANCE:
            row = np.uint32(step - 2 * PREFETCH_DISTANCE)
            _restore_row(table, has_factors, log, hash_buckets[row], changes, row)


@kernel
def _undo_changes(
    table: Floats, log: UndoLog, hash_buckets: Indices, changes: LocalChanges
) -> None:
    if log.values.shape[1] == FM_VALUE_COUNT:  # A constant lets the compiler unroll the copies.
        _restore_rows(table, True, log, hash_buckets, changes)
    else:
        _restore_rows(table, False, log, hash_buckets, changes)
