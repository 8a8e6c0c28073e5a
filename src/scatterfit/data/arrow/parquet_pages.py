"""Decodes the pages of a flat column without expanding its dictionary.

pyarrow expands a dictionary of numbers, and builds a hash table for one of strings. Here each
entry is decoded once, so that `RowHasher` also hashes it once.
"""

from collections import deque
from dataclasses import dataclass, field
from itertools import islice

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from isal.isal_zlib import crc32
from numpy.typing import NDArray

from scatterfit.data.arrow import parquet_kernels
from scatterfit.data.arrow.columns import BINARY_TYPES, STRING_TYPES
from scatterfit.data.arrow.parquet_kernels import FIELD_COUNT, Bytes
from scatterfit.data.files.reading import FileReader

MAX_QUEUED_SIZE = 2 << 20
"""A batch ends when the uncompressed pages of one of its columns reach this size."""
MAX_UNCHECKED_CHUNK_SIZE = 64 << 20

_MAX_HEADER_SIZE = 16 << 20
_DATA_PAGE, _DICTIONARY_PAGE, _DATA_PAGE_V2 = 0, 2, 3
_CHILD_IDS = {_DATA_PAGE: 5, _DICTIONARY_PAGE: 7, _DATA_PAGE_V2: 8}
_PLAIN, _PLAIN_DICTIONARY, _RLE, _RLE_DICTIONARY = 0, 2, 3, 8
_ENCODINGS = {"PLAIN", "PLAIN_DICTIONARY", "RLE_DICTIONARY", "RLE"}
_VALUE_SIZES = {"INT32": 4, "INT64": 8, "FLOAT": 4, "DOUBLE": 8}
_CODECS = {"UNCOMPRESSED", "SNAPPY", "ZSTD", "GZIP", "BROTLI"}
_ABSENT = 1 << 62
_ALL_PRESENT = np.frombuffer(b"\xfe\xff\xff\xff\x0f\x01", np.uint8)
"""The definition levels of a required column: one run of 2**31 - 1 ones."""


def get_entry_type(kind: pa.DataType, chunk: pq.ColumnChunkMetaData) -> pa.DataType | None:
    """Return the type of a flat column's entries, or None if `PageDecoder` does not support it."""
    encodings = set(chunk.encodings)
    if "RLE" in encodings:  # parquet-java lists BIT_PACKED for the levels that a column lacks.
        encodings.discard("BIT_PACKED")
    if not encodings <= _ENCODINGS or chunk.compression not in _CODECS:
        return None
    kind = kind.value_type if pa.types.is_dictionary(kind) else kind
    if kind in STRING_TYPES and chunk.physical_type == "BYTE_ARRAY":
        return pa.large_binary() if kind in BINARY_TYPES else pa.large_string()
    size = _VALUE_SIZES.get(chunk.physical_type)
    if size and pa.types.is_primitive(kind) and kind != pa.null():
        return kind if pa.types.is_integer(kind) or kind.bit_width == 8 * size else None
    return None


def get_byte_range(chunk: pq.ColumnChunkMetaData) -> range:
    """Return the offsets of the chunk's pages in the file."""
    start = min(chunk.dictionary_page_offset or chunk.data_page_offset, chunk.data_page_offset)
    return range(start, start + chunk.total_compressed_size)


@dataclass(slots=True)
class _Page:
    """The rows of a data page that have not been decoded."""

    row_count: int
    levels: Bytes
    values: Bytes
    is_plain: bool
    state: NDArray[np.int64] = field(default_factory=lambda: np.zeros(4, np.int64))


class PageDecoder:
    """Decodes one column chunk. Raises `pa.ArrowInvalid` or `OSError` if it is corrupt."""

    def __init__(
        self,
        reader: FileReader,
        chunk: pq.ColumnChunkMetaData,
        entry_type: pa.DataType,
        is_optional: bool,
        buffer_size: int,
    ) -> None:
        """With a `buffer_size` of 0, the chunk is read as a whole."""
        self._reader = reader
        self._chunk = chunk
        self._type = pa.dictionary(pa.uint32(), entry_type)
        self._is_optional = is_optional
        self._codec = chunk.compression
        self._unread = get_byte_range(chunk)
        self._buffer_size = buffer_size or len(self._unread)
        self._buffer = _ALL_PRESENT[:0]
        """The first bytes of `_unread`."""
        self._unread_row_count = chunk.num_values
        self._max_page_size = max(chunk.total_uncompressed_size, MAX_UNCHECKED_CHUNK_SIZE)
        self._pages: deque[_Page] = deque()
        self._dictionary: pa.Array | None = None
        self._check(self._unread.start >= 0, "a negative offset")

    def skip_rows(self, row_count: int) -> None:
        """Skip the chunk's first rows. Only the headers of their pages are decoded."""
        end = self._unread_row_count - row_count
        while self._unread_row_count > end:
            row_count = self._unread_row_count - end
            if page := self._read_page(row_count):
                self._pages.append(page)
        row_count = row_count if self._pages else 0
        while row_count:
            row_count -= len(self.decode_rows(min(row_count, 1 << 16)))

    def load_rows(self, max_row_count: int) -> int:
        """Decompress pages, and return the number of rows that `decode_rows` can then decode."""
        row_count = sum(page.row_count for page in self._pages)
        size = sum(len(page.values) for page in islice(self._pages, 1, None))
        while row_count < max_row_count and size < MAX_QUEUED_SIZE:
            if page := self._read_page(0):
                self._pages.append(page)
                row_count += page.row_count
                size += len(page.values)
        return min(row_count, max_row_count)

    def decode_rows(self, row_count: int) -> pa.DictionaryArray:
        """Return the next rows. Null is an entry, and the entries need not be distinct."""
        indices = np.empty(row_count, np.uint32)
        parts: list[pa.Array] = []
        start = 0
        while start < row_count:
            page = self._pages[0]
            output = indices[start : start + page.row_count]
            if not page.is_plain and parts and parts[-1] is self._dictionary:
                parts.pop()
            entry_count = -1 if page.is_plain else len(self._dictionary or [None]) - 1
            value_count = parquet_kernels.decode_indices(
                page.levels, page.values, entry_count, sum(map(len, parts)), page.state, output
            )
            self._check(value_count >= 0, "invalid definition levels or dictionary indices")
            entries = self._dictionary
            if page.is_plain or entries is None:
                entries, page.values = self._decode_entries(page.values, value_count)
            parts.append(entries)
            start += len(output)
            page.row_count -= len(output)
            if not page.row_count:
                self._pages.popleft()
        entries = pa.concat_arrays(parts) if len(parts) > 1 else parts[0]
        buffers = [None, pa.py_buffer(indices)]
        return pa.DictionaryArray.from_buffers(self._type, row_count, buffers, entries, 0)

    def _decode_entries(self, values: Bytes, count: int) -> tuple[pa.Array, Bytes]:
        """Return a null followed by `count` plain values, and the rest of `values`."""
        kind = self._type.value_type
        value_size = _VALUE_SIZES.get(self._chunk.physical_type)
        size = count * (value_size or 4)
        self._check(size <= len(values), "a page with too few values")
        if value_size:
            numbers = np.zeros(1 + count, f"<u{kind.byte_width}")
            numbers[1:] = values[:size].view(f"<u{value_size}")
            buffers = [numbers]
        else:
            buffers = [np.zeros(2 + count, np.int64), np.empty(len(values) + 16, np.uint8)]
            size = parquet_kernels.split_strings(values, buffers[0][2:], buffers[1])
            self._check(size >= 0, "a string that exceeds its page")
        validity = np.full(count // 8 + 1, 0xFF, np.uint8)
        validity[0] = 0xFE
        arrow_buffers = list(map(pa.py_buffer, [validity, *buffers]))
        return pa.Array.from_buffers(kind, 1 + count, arrow_buffers, 1), values[size:]

    def _read_page(self, max_skipped_count: int) -> _Page | None:
        """Return the next page, if it is a data page with more than `max_skipped_count` rows."""
        fields = np.full((2, FIELD_COUNT), _ABSENT)
        for size in (1, min(self._buffer_size, _MAX_HEADER_SIZE), _MAX_HEADER_SIZE):
            if (header_size := parquet_kernels.parse_header(self._fill_buffer(size), fields)) > 0:
                break
        (_, page_type, size, stored_size, checksum, *_), details = fields.tolist()
        end = header_size + stored_size
        is_valid = 0 < header_size <= end <= len(self._unread) and 0 <= size <= self._max_page_size
        is_valid &= page_type not in _CHILD_IDS or fields[0, _CHILD_IDS[page_type]] != _ABSENT
        self._check(is_valid, "an invalid or missing page header")
        row_count = details[1] if page_type in (_DATA_PAGE, _DATA_PAGE_V2) else 0
        self._check(0 <= row_count <= self._unread_row_count, "more values than the footer says")
        self._unread_row_count -= row_count
        page = None
        if page_type == _DICTIONARY_PAGE or row_count > max_skipped_count:
            body = self._fill_buffer(end)[header_size:end]
            is_valid = checksum == _ABSENT or crc32(body.data) == checksum & 0xFFFFFFFF
            self._check(is_valid, "a page with a wrong CRC checksum")
            page = self._load_page(page_type, details, body, size)
        self._buffer = self._buffer[end:]
        self._unread = self._unread[end:]
        return page

    def _load_page(
        self, page_type: int, details: list[int], body: Bytes, size: int
    ) -> _Page | None:
        """`details` has the fields of the header's child struct, by their ids in parquet.thrift."""
        count, encoding, level_encoding = details[1:4]
        if page_type == _DATA_PAGE_V2:
            encoding, level_size, level_start, is_compressed = details[4:8]
            level_end = level_start + level_size
            self._check(0 <= level_start <= level_end <= min(len(body), size), "invalid levels")
            levels = body[level_start:level_end]
            values = body[level_end:]
            values = self._decompress(values, size - level_end) if is_compressed else values
        else:
            levels = values = self._decompress(body, size)
        if page_type == _DICTIONARY_PAGE:
            is_valid = encoding in (_PLAIN, _PLAIN_DICTIONARY) and count >= 0
            self._check(is_valid and self._dictionary is None, "an invalid dictionary page")
            self._dictionary = self._decode_entries(values, count)[0]
            return None
        if page_type == _DATA_PAGE and self._is_optional:
            level_end = 4 + int.from_bytes(values[:4].data, "little")
            self._check(level_encoding == _RLE and level_end <= len(values), "invalid levels")
            levels = values[4:level_end]
            values = values[level_end:]
        is_valid = encoding in (_PLAIN, _PLAIN_DICTIONARY, _RLE_DICTIONARY)
        self._check(is_valid, "a page whose encoding the footer does not list")
        levels = levels if self._is_optional else _ALL_PRESENT
        return _Page(count, levels, values, encoding == _PLAIN)

    def _decompress(self, body: Bytes, size: int) -> Bytes:
        """`pa.decompress` does not report a shorter result, except for zstd."""
        if self._codec == "UNCOMPRESSED" or not size:
            return body if size else body[:0]
        if self._codec in ("GZIP", "BROTLI"):
            data = pa.CompressedInputStream(pa.py_buffer(body), self._codec).read(size + 1)
        else:
            data = pa.decompress(body, size, self._codec, asbytes=True)
        stored_size = len(data)
        if self._codec == "SNAPPY":
            stored_size = 0
            for index, byte in enumerate(body[:5].tolist()):
                stored_size |= (byte & 127) << 7 * index
                if byte < 128:
                    break
        self._check(stored_size == size, "a page whose size differs from its header")
        return np.frombuffer(data, np.uint8)

    def _fill_buffer(self, size: int) -> Bytes:
        """Return at least `size` of the unread bytes, or all."""
        if len(self._buffer) < min(size, len(self._unread)):
            byte_range = self._unread[: max(size, self._buffer_size)]
            data = self._reader.read_range(byte_range.start, byte_range.stop)
            self._check(len(data) == len(byte_range), "pages beyond the end of the file")
            self._buffer = np.frombuffer(memoryview(data).toreadonly(), np.uint8)
        return self._buffer

    def _check(self, is_valid: bool, cause: str) -> None:
        if not is_valid:
            raise pa.ArrowInvalid(f"column {self._chunk.path_in_schema!r} has {cause}")
