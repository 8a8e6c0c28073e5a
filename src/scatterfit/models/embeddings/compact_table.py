"""The table of a working set."""

from collections.abc import Sequence

import numpy as np

from scatterfit.core.buffers import Buffer
from scatterfit.exchange.keys import KeySet
from scatterfit.exchange.requests import RowRequests
from scatterfit.exchange.slice_layout import list_flagged
from scatterfit.kernels.arrays import Floats, Indices


class CompactTable:
    """Like a `LazyTable` that stays packed. Its rows are the pulled hash buckets, ascending."""

    is_packed = True

    def __init__(self, requests: RowRequests, responses: Sequence[Buffer], column_count: int):
        records = list(requests.read_responses(responses, requests.partition.slices))
        self._keys = np.concatenate(
            [record.offsets + np.uint32(rows.start) for rows, record in records]
        )
        self._key_set = KeySet(requests.partition.row_count, requests.index_pool)
        self._key_set.add_keys(self._keys)
        self._key_set.number_keys()
        # With a power of two, a shifted index is a hash of its row. Unused rows take no memory.
        bit_count = max(len(self._keys), 1).bit_length()
        self._left_shift = 32 - bit_count
        data = requests.row_pool.allocate_bytes(4 * column_count << bit_count)
        self.rows = data.view(np.float32).reshape(-1, column_count)
        start = 0
        for _, record in records:
            part = slice(start, start := start + len(record.offsets))
            self.rows[part].view(np.uint8).fill(0)
            requests.layout.initialize_rows(self.rows[part], self._keys[part])
            record.values.scatter_rows(self.rows[part], list_flagged(record.is_stored))

    def pack_hashes(self, hashes: Indices) -> Indices:
        """Return hashes that select the rows of the hash buckets of `hashes`."""
        return self._key_set.find_hashes(hashes, self._left_shift)

    def list_packed_rows(self, block: range) -> tuple[Indices, Indices]:
        """Return the hash buckets among `block` that have a row, ascending, and their rows."""
        start, end = self._keys.searchsorted(np.array([block.start, block.stop], np.uint32))
        return self._keys[start:end], np.arange(start, end, dtype=np.uint32)

    def start_filling(self) -> None:
        """Every row is filled from the start."""

    def wait_until_filled(self) -> Floats:
        return self.rows
