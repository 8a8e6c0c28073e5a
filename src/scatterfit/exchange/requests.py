"""The requests for rows of one table, and their responses. `WorkingSetModel` has the contracts.

A payload for several slices concatenates one record per slice. The record of a request has the
keys, relative to the slice. A response adds one bit per key, and the values of the keys
whose bit is set. The other rows are those of version 0.
"""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.buffers import Buffer
from scatterfit.core.grid import Grid
from scatterfit.core.rows import RowBatch
from scatterfit.errors import ModelError
from scatterfit.exchange.keys import KeySet, encode_keys, read_keys
from scatterfit.exchange.partition import TablePartition
from scatterfit.exchange.slice_layout import SentRows, SliceLayout, read_flags
from scatterfit.exchange.sparse_rows import PayloadReader, check_consumed, open_payloads
from scatterfit.kernels.arrays import Indices
from scatterfit.kernels.page_pool import PagePool


class PulledRows(NamedTuple):
    """The record of one slice in a response."""

    offsets: Indices
    is_stored: NDArray[np.bool_]
    values: SentRows

    def list_parts(self) -> list[Buffer]:
        return [
            encode_keys(self.offsets),
            np.packbits(self.is_stored).data,
            self.values.get_bytes(),
        ]


@dataclass(frozen=True)
class RowRequests:
    """Thread-safe. No result depends on an earlier call."""

    partition: TablePartition
    grid: Grid
    layout: SliceLayout
    index_pool: PagePool = field(default_factory=PagePool)
    """For a `KeySet` of the whole table."""
    row_pool: PagePool = field(default_factory=PagePool)
    """For the rows of a working set."""

    def collect_keys(self, batches: Iterable[RowBatch]) -> Indices:
        """Return the hash buckets that `batches` use, ascending."""
        key_set = KeySet(self.partition.row_count, self.index_pool)
        for batch in batches:
            key_set.add_hashes(batch.hashes)
            if batch.list_hashes is not None:
                key_set.add_hashes(batch.list_hashes)
        return key_set.sort_keys()

    def list_keys(self, batches: Iterable[RowBatch]) -> list[Buffer]:
        keys = self.collect_keys(batches)
        starts = np.array([rows.start for rows in self.partition.slices], np.uint32)
        bounds = pairwise([*keys.searchsorted(starts), len(keys)])
        records = [
            encode_keys(keys[first:end] - start)
            for start, (first, end) in zip(starts, bounds, strict=True)
        ]
        return [b"".join(records[group.start : group.stop]) for group in self.grid.slice_groups]

    def unite_requests(self, slice_group_index: int, requests: Sequence[Buffer]) -> list[Buffer]:
        readers = open_payloads(requests)
        unions: list[Buffer] = []
        for rows in self._list_slices(slice_group_index):
            key_set = KeySet(len(rows))
            for reader in readers:
                key_set.add_keys(read_keys(reader, len(rows)))
            unions.append(encode_keys(key_set.sort_keys()))
        check_consumed(readers)
        return unions

    def gather_rows(
        self, slice_index: int, parameters: Buffer | None, requests: Sequence[Buffer]
    ) -> list[list[Buffer]]:
        """Return the parts of each response."""
        rows = self.partition.slices[slice_index]
        values = self.layout.open_values(range(0) if parameters is None else rows, parameters)
        readers = open_payloads(requests)
        responses = []
        for reader in readers:
            offsets = read_keys(reader, len(rows))
            if parameters is None:
                is_stored = np.zeros(len(offsets), np.bool_)
                stored_values = self.layout.encode_values(values, offsets[:0])
            else:
                is_stored, stored_values = self.layout.encode_changed(rows, values, offsets)
            responses.append(PulledRows(offsets, is_stored, stored_values).list_parts())
        check_consumed(readers)
        return responses

    def split_responses(
        self, slice_group_index: int, responses: Sequence[Buffer], requests: Sequence[Buffer]
    ) -> list[list[Buffer]]:
        """Return the parts of each response."""
        readers = open_payloads(requests)
        results: list[list[Buffer]] = [[] for _ in requests]
        for rows, union in self.read_responses(responses, self._list_slices(slice_group_index)):
            key_set = KeySet(len(rows))
            key_set.add_keys(union.offsets)
            key_set.number_keys()
            value_indices = np.cumsum(union.is_stored, dtype=np.uint32) - np.uint32(1)
            for reader, parts in zip(readers, results, strict=True):
                offsets = read_keys(reader, len(rows))
                positions = key_set.find_keys(offsets)
                is_stored = union.is_stored.take(positions)
                values = union.values.take_rows(value_indices.take(positions.compress(is_stored)))
                parts += PulledRows(offsets, is_stored, values).list_parts()
        check_consumed(readers)
        return results

    def read_responses(
        self, responses: Sequence[Buffer], slices: Sequence[range]
    ) -> Iterator[tuple[range, PulledRows]]:
        """Yield each of `slices` with its record. Raises `ModelError` for another record count."""
        readers = iter(open_payloads(responses))
        reader = PayloadReader(b"")
        for rows in slices:
            reader = next(readers, reader) if reader.is_consumed else reader
            offsets = read_keys(reader, len(rows))
            is_stored = read_flags(reader, len(offsets))
            values = self.layout.read_values(reader, int(np.count_nonzero(is_stored)))
            yield rows, PulledRows(offsets, is_stored, values)
        if not reader.is_consumed or next(readers, None):
            raise ModelError(f"{len(responses)} responses cover more than {len(slices)} slices")

    def _list_slices(self, slice_group_index: int) -> Sequence[range]:
        group = self.grid.slice_groups[slice_group_index]
        return self.partition.slices[group.start : group.stop]
