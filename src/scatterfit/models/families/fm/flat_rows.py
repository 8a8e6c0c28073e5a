"""The hashes of a batch as one array, in the order in which the kernels read them.

A row has the hashes of its scalar fields, then the elements of each list, and then the dimensions
of each vector. Elements of one list that share a hash bucket count once, so that padding or
repetition cannot enlarge a step.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.rows import RowBatch
from scatterfit.kernels.arrays import Floats, Indices, view_read_only
from scatterfit.kernels.decorators import inline_kernel_without_refcounts, kernel

Lengths = NDArray[np.int32]
Offsets = NDArray[np.int64]

SLOTS_PER_ELEMENT = 4
MIN_SLOT_COUNT = 1024
"""In a sparse hash set, the first probe almost always decides, so its branch is predictable."""


class Lists(NamedTuple):
    """Kernels take None for rows without lists and vectors, and Numba then removes their code."""

    lengths: Lengths
    """Shape (row_count, list_count). The number of distinct hash buckets of each list."""
    offsets: Offsets
    """Where each row's hashes start, and where the last ones end."""
    vector_lengths: Lengths
    """The number of dimensions of each vector."""
    vector_values: Floats
    """Shape (row_count, dimension_count). They multiply the parameters of a row's last hashes."""


class FlatRows(NamedTuple):
    hashes: Indices
    row_count: int
    field_count: int
    """The number of scalar fields."""
    max_value_count: int
    """The largest number of hashes of a row."""


def flatten_rows(batch: RowBatch, hash_bucket_count: int) -> tuple[FlatRows, Lists | None]:
    """Return the rows of `batch`. Those without lists are not copied."""
    hashes = view_read_only(batch.hashes)
    row_count, field_count = hashes.shape
    if batch.list_lengths is None and batch.vector_values is None:
        return FlatRows(hashes.reshape(-1), row_count, field_count, field_count), None
    lengths = np.empty((row_count, 0), np.int32)
    elements = dimension_hashes = view_read_only(np.empty(0, np.uint32))
    if batch.list_lengths is not None and batch.list_hashes is not None:
        lengths = np.array(batch.list_lengths, np.int32, order="C")
        elements = view_read_only(batch.list_hashes)
    if dimensions := batch.vector_dimensions:
        dimension_hashes = view_read_only(dimensions.hashes)
    rows, lists = join_lists(hashes, lengths, elements, dimension_hashes, hash_bucket_count)
    if batch.vector_values is not None:
        assert dimensions, "the batch is no result of encode_vectors"
        lists = lists._replace(vector_lengths=dimensions.lengths, vector_values=batch.vector_values)
    return rows._replace(hashes=view_read_only(rows.hashes)), lists


def create_empty_lists(rows: FlatRows) -> Lists:
    """Return what a kernel for lists takes for `rows`, which have only scalar fields."""
    return Lists(
        np.empty((rows.row_count, 0), np.int32),
        rows.field_count * np.arange(rows.row_count + 1),
        np.empty(0, np.int32),
        np.empty((rows.row_count, 0), np.float32),
    )


@inline_kernel_without_refcounts
def compute_hash_bucket(hash_value: np.uint32, hash_bucket_count: int) -> np.uint32:
    return np.uint32(np.uint64(hash_value) * np.uint64(np.uint32(hash_bucket_count)) >> 32)


@inline_kernel_without_refcounts
def get_offset(rows: FlatRows, lists: Lists | None, row: int) -> int:
    """Return where the hashes of `row` start. Any row after the last one gives their end."""
    row = min(row, rows.row_count)
    if lists is None:
        return row * rows.field_count
    return lists.offsets[row]  # type: ignore[no-any-return]


@inline_kernel_without_refcounts
def count_dimensions(lists: Lists | None) -> int:
    """Return how many of a row's last hashes are the dimensions of vectors."""
    if lists is None:
        return 0
    return int(lists.vector_values.shape[1])


@kernel
def join_lists(
    hashes: Indices,
    lengths: Lengths,
    elements: Indices,
    dimension_hashes: Indices,
    hash_bucket_count: int,
) -> tuple[FlatRows, Lists]:
    """Return the rows of a batch with lists. Subtracts the repeated elements from `lengths`.

    The caller must add the lengths and the values of the vectors that have `dimension_hashes`.
    """
    offsets = np.zeros(len(hashes) + 1, np.int64)
    lists = Lists(lengths, offsets, np.empty(0, np.int32), np.empty((len(hashes), 0), np.float32))
    slot_count = MIN_SLOT_COUNT
    for length in lengths.flat:
        while slot_count < SLOTS_PER_ELEMENT * length:
            slot_count *= 2
    slots = np.zeros(slot_count, np.uint64)
    max_value_count = 0
    joined = np.empty(hashes.size + len(elements) + len(hashes) * len(dimension_hashes), np.uint32)
    count = np.uint64(0)
    element_index = np.uint64(0)
    list_number = np.uint64(0)
    for row in range(len(hashes)):
        for field in range(hashes.shape[1]):
            joined[count] = hashes[row, field]
            count += np.uint64(1)
        for list_index in range(lists.lengths.shape[1]):
            start = count
            list_number += np.uint64(1)
            for _ in range(lists.lengths[row, list_index]):
                joined[count] = elements[element_index]
                hash_bucket = compute_hash_bucket(elements[element_index], hash_bucket_count)
                count += np.uint64(_insert_hash_bucket(slots, list_number, hash_bucket))
                element_index += np.uint64(1)
            lists.lengths[row, list_index] = count - start
        for dimension_hash in dimension_hashes:
            joined[count] = dimension_hash
            count += np.uint64(1)
        lists.offsets[row + 1] = count
        max_value_count = max(max_value_count, lists.offsets[row + 1] - lists.offsets[row])
    return FlatRows(joined[:count], len(hashes), hashes.shape[1], max_value_count), lists


@inline_kernel_without_refcounts
def _insert_hash_bucket(
    slots: NDArray[np.uint64], list_number: np.uint64, hash_bucket: np.uint32
) -> bool:
    """Return whether `hash_bucket` is new to the hash set. Slots of earlier lists count as free."""
    first_entry = list_number << np.uint64(32)
    entry = first_entry | np.uint64(hash_bucket)
    mask = np.uint64(len(slots) - 1)
    # A packed table has consecutive hash buckets, which would form long runs of full slots.
    slot = (np.uint64(hash_bucket) * np.uint64(0x9E3779B1) >> np.uint64(16)) & mask
    while slots[slot] >= first_entry and slots[slot] != entry:
        slot = (slot + np.uint64(1)) & mask
    is_new = slots[slot] != entry
    slots[slot] = entry
    return bool(is_new)
