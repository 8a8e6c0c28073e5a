"""A table whose version 0 is written as late as possible.

The page faults of a large table can take longer than the rest of a cold start. So a new table is
*packed*: a hash bucket gets the next unused row when a batch first has it, and the other pages are
not touched. The first round trains on that, and the table is filled during the round's barriers.
"""

from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial

import numpy as np

from scatterfit.exchange.partition import split_into_blocks
from scatterfit.kernels.arrays import Floats, Indices, allocate_rows, view_read_only
from scatterfit.kernels.decorators import kernel
from scatterfit.models.families.fm.flat_rows import compute_hash_bucket
from scatterfit.models.families.fm.logits import prefetch_block

FILLED_BLOCK_SIZE = 16 * 2**20
PREFETCHED_HASH_COUNT = 512


class LazyTable:
    """Used by one thread at a time."""

    def __init__(
        self, shape: tuple[int, int], initialize_rows: Callable[[Floats, Indices | range], None]
    ) -> None:
        """`initialize_rows(rows, hash_buckets)` overwrites version 0 of any other hash buckets."""
        self.rows = allocate_rows(*shape)
        """Valid while the table is packed, and after `wait_until_filled`."""
        self._initialize_rows = initialize_rows
        self._packed_count = 0
        self._row_hashes: Indices | None = allocate_rows(shape[0], 1).view(np.uint32)
        """Per hash bucket of a packed table, a hash that selects its row, or 0."""
        self._writes: list[tuple[Callable[[], None], Future[None]]] = []

    @property
    def is_packed(self) -> bool:
        return self._row_hashes is not None

    def list_packed_rows(self, block: range) -> tuple[Indices, Indices]:
        """Return the hash buckets among `block` that have a row, ascending, and their rows."""
        assert self._row_hashes is not None
        return _list_assigned_rows(self._row_hashes, block.start, block.stop)

    def start_filling(self) -> None:
        """Write version 0 in the background, unless that has begun. Training must be undone."""
        if not self.is_packed:
            return
        self._row_hashes, rows = None, self.rows
        # More threads would use up a worker's CPU share, and delay its merge.
        executor = ThreadPoolExecutor(1)
        for block in split_into_blocks(range(len(rows)), FILLED_BLOCK_SIZE // rows.strides[0]):
            write = partial(self._initialize_rows, rows[block.start : block.stop], block)
            self._writes.append((write, executor.submit(write)))
        executor.shutdown(wait=False)

    def wait_until_filled(self) -> Floats:
        """Return `rows`, with each hash bucket in the row of its own index. Shares the work."""
        self.start_filling()
        while self._writes:
            write, future = self._writes[-1]
            if future.cancel():
                write()
            else:
                future.result()
            self._writes.pop()
        return self.rows

    def pack_hashes(self, hashes: Indices) -> Indices:
        """Give each hash bucket of `hashes` a row, and return hashes that select those rows."""
        assert self._row_hashes is not None
        start = self._packed_count
        packed = np.empty(hashes.size, np.uint32)
        new_hash_buckets = _assign_rows(
            self._row_hashes, start, view_read_only(hashes).reshape(-1), packed
        )
        self._packed_count += len(new_hash_buckets)
        self._initialize_rows(self.rows[start : self._packed_count], new_hash_buckets)
        return packed.reshape(hashes.shape)


@kernel
def _assign_rows(row_hashes: Indices, row_count: int, hashes: Indices, packed: Indices) -> Indices:
    """Fill `packed`. Return the hash buckets that got the rows from `row_count` onward."""
    assert row_hashes.shape[1] == 1  # The compiler treats the stride as a constant.
    new_hash_buckets = np.empty(hashes.size, np.uint32)
    count = 0
    block = np.empty(PREFETCHED_HASH_COUNT, np.uint32)
    for start in range(0, len(hashes), PREFETCHED_HASH_COUNT):
        prefetch_block(row_hashes, hashes[start : start + PREFETCHED_HASH_COUNT], block)
        part = packed[start : start + PREFETCHED_HASH_COUNT]
        for index in range(part.size):
            hash_bucket = block[index]
            if row_hashes[hash_bucket, 0] == 0:
                new_hash_buckets[count] = hash_bucket
                count += 1
                # The largest hash of a row is not 0.
                limit = (np.uint64(row_count + count) << np.uint64(32)) - np.uint64(1)
                row_hashes[hash_bucket, 0] = limit // np.uint64(len(row_hashes))
            part[index] = row_hashes[hash_bucket, 0]
    return new_hash_buckets[:count]


@kernel
def _list_assigned_rows(row_hashes: Indices, start: int, stop: int) -> tuple[Indices, Indices]:
    hash_buckets = np.empty(stop - start, np.uint32)
    count = 0
    for hash_bucket in range(np.uint32(start), np.uint32(stop)):
        hash_buckets[count] = hash_bucket
        count += row_hashes[hash_bucket, 0] != 0
    rows = np.empty(count, np.uint32)
    for entry in range(count):
        rows[entry] = compute_hash_bucket(row_hashes[hash_buckets[entry], 0], len(row_hashes))
    return hash_buckets[:count], rows
