"""Gives every cursor the subsets of the tables that the exchange has stored. Imports no kernel."""

import threading
from collections import deque
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial
from typing import Any
from weakref import WeakValueDictionary

from scatterfit.core.buffers import Buffer, split_parts
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.core.lookups import LookupRows
from scatterfit.core.rows import RowBatch
from scatterfit.data.formats.interface import Cursor, Layout, RowRequest
from scatterfit.data.formats.lookup_source import LookupSource, add_lookup_source
from scatterfit.data.schema import list_lookup_columns
from scatterfit.data.sources.reading import ReadAhead
from scatterfit.preparation.lookups.blocks import Block, BlockPlan
from scatterfit.preparation.lookups.row_keys import EmptyTable
from scatterfit.preparation.lookups.sources import add_tables
from scatterfit.preparation.lookups.spec import LookupInput

MAX_RECENT_SIZE = 64 << 20
"""The last decoded blocks stay in memory without a cursor, because the next range often begins in
one of them."""


class _StoredBlock:
    """Downloaded when a cursor approaches it, and decoded when that reads its first row."""

    def __init__(self, read_block: Callable[[], Buffer], tables: Mapping[str, LookupInput]) -> None:
        self._read_block = read_block
        self._tables = tables
        self._data: Buffer | None = None
        self._subsets: dict[str, LookupRows] | None = None
        self._lock = threading.Lock()
        self.decoded_size = 0

    def download_data(self) -> "_StoredBlock":
        with self._lock:
            if self._data is None:
                self._data = self._read_block()
        return self

    def decode_subsets(self) -> Mapping[str, LookupRows]:
        from scatterfit.preparation.lookups.messages import Subset  # Loads Numba.

        self.download_data()
        with self._lock:
            if self._subsets is None:
                parts = zip(self._tables.items(), split_parts(self._data or b""), strict=True)
                subsets = {
                    name: Subset.decode_parts([data]).create_table(name, table)
                    for (name, table), data in parts
                }
                self.decoded_size = sum(subset.size for subset in subsets.values())
                self._subsets = dict(subsets)
                self._data = b""
            return self._subsets


class _CurrentSubset:
    """The `LookupRows` of one cursor, whose converter outlives a block."""

    def __init__(self, table: LookupInput) -> None:
        self.file_format = table.file_format
        self.time_kind = table.time_kind
        self.max_time = None
        self.rows: LookupRows = EmptyTable(table)
        """Text that is decoded only to be skipped may precede every block."""

    def search_keys(self, keys: Any) -> Any:
        return self.rows.search_keys(keys)

    def take_columns(self, indices: Any, names: Sequence[str] | None = None) -> dict[str, Any]:
        return self.rows.take_columns(indices, names)


class ExchangedSource(LookupSource):
    """Has the answers of a complete exchange. Its inner source may have the other tables."""

    def __init__(
        self,
        source: FileSource,
        tables: Mapping[str, LookupInput],
        plan: BlockPlan,
        read_block: Callable[[Block], Buffer],
    ) -> None:
        super().__init__(source)
        self._tables = tables
        self.plan = plan
        self._read_block = read_block
        self._blocks = WeakValueDictionary[Block, _StoredBlock]()
        self._recent_blocks: deque[_StoredBlock] = deque()
        self._lock = threading.Lock()

    def open_cursor(
        self,
        file: InputFile,
        offsets: range,
        request: RowRequest,
        open_cursor: Callable[[RowRequest], Cursor],
    ) -> Cursor:
        names = list_lookup_columns(request.config, not request.is_prediction)
        subsets = {n: _CurrentSubset(table) for n, table in self._tables.items() if n in names}
        if not subsets:
            return open_cursor(add_lookup_source(request, self.inner_source))
        # A group of small files would be decoded with the block of one of them.
        request = add_tables(request, subsets)._replace(file_groups=None)
        cursor = open_cursor(add_lookup_source(request, self.inner_source))
        return _BlockCursor(cursor, self, file, offsets, subsets)

    def get_block(self, block: Block) -> _StoredBlock:
        """Return the instance that all cursors share."""
        with self._lock:
            if (stored := self._blocks.get(block)) is None:
                stored = _StoredBlock(partial(self._read_block, block), self._tables)
                self._blocks[block] = stored
            return stored

    def retain_block(self, stored: _StoredBlock) -> None:
        with self._lock:
            blocks = self._recent_blocks
            if stored not in blocks:
                blocks.append(stored)
            while len(blocks) > 1 and sum(b.decoded_size for b in blocks) > MAX_RECENT_SIZE:
                blocks.popleft()


class _BlockCursor:
    """A `Cursor` that divides each range at the ends of the blocks, and reads one block ahead."""

    def __init__(
        self,
        cursor: Cursor,
        source: ExchangedSource,
        file: InputFile,
        offsets: range,
        subsets: Mapping[str, _CurrentSubset],
    ) -> None:
        self._cursor = cursor
        self._source = source
        self._file = file
        self._subsets = subsets
        # Cursors are opened ahead of the reader, so this download overlaps with earlier rows.
        parts = source.plan.split_range(file, offsets)
        self._block = source.get_block(parts[0][0]).download_data() if parts else None

    def prefetch_until(self, end: int) -> None:
        self._cursor.prefetch_until(end)

    def describe_layout(self) -> Layout:
        return self._cursor.describe_layout()

    def read_rows(self, start: int, end: int) -> Iterator[RowBatch]:
        if not (parts := self._source.plan.split_range(self._file, range(start, end))):
            yield from self._cursor.read_rows(start, end)
            return
        downloads = ReadAhead[_StoredBlock](max_size=1, max_count=1)
        for block, _ in parts:
            downloads.add_call(1, partial(self._download_block, block))
        for _, offsets in parts:
            self._block = downloads.take_result()
            tables = self._block.decode_subsets()
            self._source.retain_block(self._block)
            for name, subset in self._subsets.items():
                subset.rows = tables[name]
            yield from self._cursor.read_rows(offsets.start, offsets.stop)

    def _download_block(self, block: Block) -> _StoredBlock:
        return self._source.get_block(block).download_data()
