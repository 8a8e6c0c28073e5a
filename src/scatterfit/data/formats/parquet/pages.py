"""Decodes the pages of a flat column without expanding its dictionary.

pyarrow expands a dictionary of numbers, and builds a hash table for one of strings. Here each
entry is decoded and hashed once. Null is entry 0.
"""

from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from functools import partial
from itertools import chain, islice
from typing import Any, NamedTuple, TypeVar

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from isal.isal_zlib import crc32
from numpy.typing import NDArray

from scatterfit.config.features import Field
from scatterfit.core.buffers import Buffer
from scatterfit.core.rows import HashColumn
from scatterfit.data.arrow import columns
from scatterfit.data.arrow.columns import BINARY_TYPES, STRING_TYPES
from scatterfit.data.features.bins import hash_numeric_field
from scatterfit.data.features.canonical_kernels import INVALID_TEXT
from scatterfit.data.features.column_kernels import hash_strings
from scatterfit.data.features.notations import LONG_INTEGER, VERSION_1
from scatterfit.data.features.profiles import hash_text
from scatterfit.data.features.spelling_codes import Codes
from scatterfit.data.features.spellings import extract_codes
from scatterfit.data.formats.parquet import parquet_kernels
from scatterfit.data.formats.parquet.large_pages import Entries, Page, PageSplitter
from scatterfit.data.formats.parquet.page_runs import MAX_PAGE_SIZE, decode_pages
from scatterfit.data.formats.parquet.parquet_kernels import (
    ABSENT,
    ALL_PRESENT,
    ANY_ENTRY_COUNT,
    DATA_PAGE,
    DATA_PAGE_V2,
    DICTIONARY_PAGE,
    FIELD_COUNT,
    PLAIN,
    PLAIN_DICTIONARY,
    RLE,
    RLE_DICTIONARY,
)
from scatterfit.data.formats.parquet.streams import (
    ByteStream,
    decompress_blocks,
    decompress_page,
    download_blocks,
    view_page_bytes,
)
from scatterfit.data.sources.reading import FileReader
from scatterfit.kernels.arrays import Bytes, Indices

MAX_QUEUED_SIZE = 2 << 20
"""A batch ends when the uncompressed pages of one of its columns reach this size."""
MAX_UNCHECKED_CHUNK_SIZE = 64 << 20
MAX_UNSPLIT_PAGE_SIZE = 2 << 20
"""A larger data page is downloaded, decompressed and decoded in parts."""

MIN_SPARSE_SIZE = 3.5
"""With this many bytes per row, a chunk has over a quarter as many entries as rows. Hashing only
the rows that remain after sampling is then faster than hashing the entries."""

Part = TypeVar("Part")

_MAX_HEADER_SIZE = 16 << 20
_CHILD_IDS = {DATA_PAGE: 5, DICTIONARY_PAGE: 7, DATA_PAGE_V2: 8}
_ENCODINGS = {"PLAIN", "PLAIN_DICTIONARY", "RLE_DICTIONARY", "RLE"}
_VALUE_SIZES = {"INT32": 4, "INT64": 8, "FLOAT": 4, "DOUBLE": 8}
_CODECS = {"UNCOMPRESSED", "SNAPPY", "ZSTD", "GZIP", "BROTLI"}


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
    if start < 0:
        raise pa.ArrowInvalid(f"column {chunk.path_in_schema!r} has a negative offset")
    return range(start, start + chunk.total_compressed_size)


class PlainField(NamedTuple):
    """A field that is the only use of its column, and so needs no Arrow array."""

    field_index: int
    field: Field
    version: int
    mask: int
    is_watched: bool
    """Whether it is in `FeatureSpec.watched_notations`."""


def has_plain_integers(field: PlainField, entry_type: pa.DataType) -> bool:
    """Return whether every value is valid, and has the hash of its decimal form."""
    is_category = field.field.kind == "categorical" and not field.mask & LONG_INTEGER
    return is_category and bool(pa.types.is_integer(entry_type))


def _concatenate(parts: list[NDArray[Any]]) -> NDArray[Any]:
    return parts[0] if len(parts) == 1 else np.concatenate(parts)


class InvalidEntryError(Exception):
    """Only `TableConverter` knows whether a row that the filter keeps has the entry."""


class _Details(NamedTuple):
    """How the body of a page is stored."""

    value_count: int
    encoding: int
    codec: str
    level_start: int
    level_end: int
    """The end of the uncompressed definition levels with which a page of version 2 starts."""
    has_level_prefix: bool
    """Whether the decompressed bytes start with the size of the levels, and the levels."""


class PageDecoder:
    """Decodes one column chunk, either with `hash_rows` or with `decode_rows`.

    Raises `pa.ArrowInvalid` or `OSError` if it is corrupt.
    """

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
        self._type = entry_type
        self._value_size = _VALUE_SIZES.get(chunk.physical_type)
        self._is_optional = is_optional
        self._codec = chunk.compression
        self._unread = get_byte_range(chunk)
        self._buffer_size = buffer_size or len(self._unread)
        self._buffer = ALL_PRESENT[:0]
        """The first bytes of `_unread`."""
        self._unread_row_count = chunk.num_values
        self._max_page_size = max(chunk.total_uncompressed_size, MAX_UNCHECKED_CHUNK_SIZE)
        self._pages: deque[Page] = deque()
        self._parts: Iterator[Page] = iter(())
        """The rest of a large page."""
        self._dictionary = Entries(self._buffer, 0)
        self._has_usual_pages = False
        """Whether `decode_pages` may continue: after a dictionary, and before any other page."""

    def skip_rows(self, row_count: int) -> None:
        """Of the pages that are skipped as a whole, only the headers are decoded."""
        while row_count:
            if self._pages:
                output = np.empty(min(row_count, 1 << 16), np.uint32)
                row_count -= self._decode_page(ANY_ENTRY_COUNT, 1, output)
            else:
                row_count -= self._read_page(row_count)

    def hash_rows(self, field: PlainField, row_count: int) -> HashColumn:
        """Return the next rows, or raise `InvalidEntryError`."""
        is_sparse = self._chunk.total_uncompressed_size >= MIN_SPARSE_SIZE * self._chunk.num_values
        if is_sparse and has_plain_integers(field, self._type):
            indices, integers = self._decode_indices(row_count, self._convert_integers)
            hash_key = field.field.hash_key
            hash_values = partial(
                columns.hash_integers, hash_key, is_signed=self._type != pa.uint64()
            )
            null_hash = hash_text(hash_key, b"")
            return HashColumn(indices, _concatenate(integers), None, hash_values, null_hash)
        indices, parts = self._decode_indices(row_count, partial(self._hash_entries, field))
        hashes = _concatenate([hashes for hashes, _ in parts])
        code_parts = [codes for _, codes in parts if codes is not None]
        indices = indices.astype(np.uint16) if len(hashes) <= 1 << 16 else indices
        return HashColumn(indices, hashes, _concatenate(code_parts) if code_parts else None)

    def has_loaded_rows(self, row_count: int) -> bool:
        """Return whether the next `row_count` rows need no further page."""
        return sum(page.row_count for page in self._pages) >= row_count

    def load_rows(self, max_row_count: int, size_factor: float = 1) -> int:
        """Decompress pages, and return the number of rows that `decode_rows` can then decode."""
        max_size = size_factor * MAX_QUEUED_SIZE
        is_buffered = self._buffer_size >= self._chunk.total_compressed_size
        if is_buffered and self._chunk.total_uncompressed_size <= max_size:
            return max_row_count
        row_count = sum(page.row_count for page in self._pages)
        size = sum(len(page.values) for page in islice(self._pages, 1, None))
        while row_count < max_row_count and size < max_size:
            page_count = len(self._pages)
            self._read_page(0)
            if len(self._pages) > page_count:
                row_count += self._pages[-1].row_count
                size += len(self._pages[-1].values)
        return min(row_count, max_row_count)

    def decode_rows(self, row_count: int) -> pa.DictionaryArray:
        """Return the next rows. The entries need not be distinct."""
        indices, parts = self._decode_indices(row_count, self._decode_entries)
        values = pa.concat_arrays(parts) if len(parts) > 1 else parts[0]
        kind = pa.dictionary(pa.uint32(), self._type)
        buffers = [None, pa.py_buffer(indices)]
        return pa.DictionaryArray.from_buffers(kind, row_count, buffers, values, 0)

    def _decode_indices(
        self, row_count: int, convert_entries: Callable[[Entries], Part]
    ) -> tuple[Indices, list[Part]]:
        """Return the next rows as indices into the concatenation of the converted parts.

        A part is the dictionary or a plain page, after an entry for null.
        """
        indices = np.empty(row_count, np.uint32)
        parts: list[Part] = []
        start = first_index = end_index = 0
        while start < row_count:
            if not self._pages and not self._has_usual_pages:
                self._read_page(0)
                continue
            entries = self._pages[0].entries if self._pages else self._dictionary
            if entries.converted is None:
                entries.converted = convert_entries(entries)
            if not parts or parts[-1] is not entries.converted:
                parts.append(entries.converted)
                first_index = end_index + 1
                end_index = first_index + entries.count
            if self._pages:
                start += self._decode_page(entries.count, first_index, indices[start:])
            elif (start := start + self._decode_pages(first_index, indices[start:])) < row_count:
                self._read_page(0)
        return indices, parts

    def _decode_page(self, entry_count: int, first_index: int, output: Indices) -> int:
        """Fill the start of `output` from the first page, and return the number of rows."""
        page = self._pages[0]
        output = output[: page.row_count]
        is_plain = page.entries is not self._dictionary
        is_valid = parquet_kernels.decode_indices(
            page.levels, page.values, is_plain, entry_count, first_index, page.state, output
        )
        self._check(is_valid, "invalid definition levels, invalid indices or too few values")
        page.row_count -= len(output)
        if not page.row_count:
            self._pages.popleft()
        return len(output)

    def _decode_pages(self, first_index: int, output: Indices) -> int:
        """Like `_decode_page`, for the unread pages that `decode_pages` accepts."""
        buffer = view_page_bytes(np.empty(MAX_PAGE_SIZE, np.uint8).data)
        row_count, size = decode_pages(
            self._buffer,
            self._codec == "SNAPPY",
            self._is_optional,
            buffer,
            self._dictionary.count,
            first_index,
            output[: self._unread_row_count],
        )
        self._unread_row_count -= row_count
        self._buffer = self._buffer[size:]
        self._unread = self._unread[size:]
        return row_count

    def _convert_integers(self, entries: Entries) -> NDArray[np.int64]:
        """Return the entry for null, which is 0, and the others."""
        assert self._value_size
        stored = entries.values[: entries.count * self._value_size].view(f"<u{self._value_size}")
        code = "i" if pa.types.is_signed_integer(self._type) else "u"
        width = self._type.byte_width
        integers = np.empty(1 + entries.count, np.int64)
        integers[0] = 0
        integers[1:] = stored.astype(f"<u{width}", copy=False).view(f"<{code}{width}")
        return integers

    def _hash_entries(
        self, plain_field: PlainField, entries: Entries
    ) -> tuple[Indices, Codes | None]:
        _, field, version, mask, is_watched = plain_field
        if field.kind == "categorical" and not mask & VERSION_1 and not self._value_size:
            strings = self._split_strings(entries)
            is_binary = self._type in BINARY_TYPES
            results = hash_strings(field.hash_key, mask, *strings, is_binary)
            if results.max() < INVALID_TEXT:
                return results.astype(np.uint32), extract_codes(results) if is_watched else None
            raise InvalidEntryError
        if has_plain_integers(plain_field, self._type):
            integers = self._convert_integers(entries)
            hashes = columns.hash_integers(field.hash_key, integers, self._type != pa.uint64())
            hashes[0] = hash_text(field.hash_key, b"")
            return hashes, None
        array = self._decode_entries(entries)
        with suppress(columns.ColumnTypeError, pa.ArrowNotImplementedError):
            if field.kind == "numeric":
                numbers, is_valid = columns.convert_numbers(array, version)
                hashes = hash_numeric_field(field, numbers)
            else:
                hashes, is_valid = columns.hash_categories(field.hash_key, array, mask)
            if is_valid is None or is_valid.all():
                return hashes, None
        raise InvalidEntryError

    def _decode_entries(self, entries: Entries) -> pa.Array:
        if size := self._value_size:
            numbers = np.zeros(1 + entries.count, f"<u{self._type.byte_width}")
            numbers[1:] = entries.values[: entries.count * size].view(f"<u{size}")
            buffers: tuple[NDArray[Any], ...] = (numbers,)
        else:
            buffers = self._split_strings(entries)
        length = len(buffers[0]) + 1 - len(buffers)
        validity = b"\xfe" + b"\xff" * (length // 8)
        arrow_buffers = list(map(pa.py_buffer, [validity, *buffers]))
        return pa.Array.from_buffers(self._type, length, arrow_buffers, 1)

    def _split_strings(self, entries: Entries) -> tuple[NDArray[np.int64], Bytes]:
        """Also lowers `entries.count`, which for strings is only a bound, to their number."""
        offsets, data = parquet_kernels.split_strings(entries.values, entries.count)
        entries.count = len(offsets) - 2
        return offsets, data

    def _read_page(self, max_skipped_count: int) -> int:
        """Load the next page, or skip and count its rows if it has at most `max_skipped_count`."""
        if part := next(self._parts, None):
            self._pages.append(part)
            return 0
        fields = np.empty((2, FIELD_COUNT), np.int64)
        for size in (1, min(self._buffer_size, _MAX_HEADER_SIZE), _MAX_HEADER_SIZE):
            if (header_size := parquet_kernels.parse_header(self._fill_buffer(size), fields)) > 0:
                break
        header, details = fields.tolist()
        page_type, size, stored_size, checksum = header[1:5]
        end = header_size + stored_size
        is_valid = 0 < header_size <= end <= len(self._unread) and 0 <= size <= self._max_page_size
        is_valid &= page_type not in _CHILD_IDS or header[_CHILD_IDS[page_type]] != ABSENT
        self._check(is_valid, "an invalid or missing page header")
        row_count = details[1] if page_type in (DATA_PAGE, DATA_PAGE_V2) else 0
        self._check(0 <= row_count <= self._unread_row_count, "more values than the footer says")
        self._unread_row_count -= row_count
        if page_type == DICTIONARY_PAGE or row_count > max_skipped_count:
            if page_type != DICTIONARY_PAGE and size > MAX_UNSPLIT_PAGE_SIZE:
                body_range = self._unread[header_size:end]
                self._verify_checksum(download_blocks(self._reader, body_range), checksum)
                self._split_page(page_type, details, body_range, size)
            else:
                body = self._fill_buffer(end)[header_size:end]
                self._verify_checksum([body.data], checksum)
                self._load_page(page_type, details, body, size)
            row_count = 0
        self._buffer = self._buffer[end:]
        self._unread = self._unread[end:]
        return int(row_count)

    def _verify_checksum(self, blocks: Iterable[Buffer], expected: int) -> None:
        if expected != ABSENT:
            checksum = 0
            for block in blocks:
                checksum = crc32(block, checksum)
            self._check(checksum == expected & 0xFFFFFFFF, "a page with a wrong CRC checksum")

    def _parse_details(self, page_type: int, details: list[int], max_level_end: int) -> _Details:
        """`details` has the fields of the header's child struct, by their ids in parquet.thrift."""
        count, encoding, level_encoding = details[1:4]
        level_size = level_start = 0
        is_compressed = 1
        if page_type == DATA_PAGE_V2:
            encoding, level_size, level_start, is_compressed = details[4:8]
        level_end = level_start + level_size
        has_level_prefix = page_type == DATA_PAGE and self._is_optional
        is_valid = level_encoding == RLE or not has_level_prefix
        self._check(is_valid and 0 <= level_start <= level_end <= max_level_end, "invalid levels")
        is_valid = encoding in (PLAIN, PLAIN_DICTIONARY, RLE_DICTIONARY)
        self._check(is_valid, "a page whose encoding the footer does not list")
        codec = self._codec if is_compressed else "UNCOMPRESSED"
        return _Details(count, encoding, codec, level_start, level_end, has_level_prefix)

    def _load_page(self, page_type: int, fields: list[int], body: Bytes, size: int) -> None:
        details = self._parse_details(page_type, fields, min(len(body), size))
        count, encoding, codec, level_start, level_end, has_level_prefix = details
        levels = body[level_start:level_end]
        values = view_page_bytes(decompress_page(body[level_end:].data, codec, size - level_end))
        if has_level_prefix:
            level_end = 4 + int.from_bytes(values[:4].data, "little")
            self._check(level_end <= len(values), "invalid levels")
            levels = values[4:level_end]
            values = values[level_end:]
        entries = Entries(values, min(count, len(values) // (self._value_size or 4)))
        if page_type == DICTIONARY_PAGE:
            is_valid = encoding != RLE_DICTIONARY and entries.count == count >= 0
            self._check(is_valid and not self._dictionary.count, "an invalid dictionary page")
            self._dictionary.values, self._dictionary.count = values, count
            self._dictionary.converted = None
            self._has_usual_pages = self._codec in ("UNCOMPRESSED", "SNAPPY")
            return
        levels = levels if self._is_optional else ALL_PRESENT
        self._has_usual_pages &= encoding != PLAIN
        entries = entries if encoding == PLAIN else self._dictionary
        self._pages.append(Page(count, levels, values, entries, np.zeros(4, np.int64)))

    def _split_page(self, page_type: int, fields: list[int], body: range, size: int) -> None:
        self._has_usual_pages = False
        details = self._parse_details(page_type, fields, min(len(body), size))
        count, encoding, codec, level_start, level_end, has_level_prefix = details
        blocks = decompress_blocks(self._reader, body[level_end:], codec, size - level_end)
        stream = ByteStream(chain(download_blocks(self._reader, body[:level_end]), blocks))
        if has_level_prefix:
            level_end = int.from_bytes(stream.read(4), "little")
            self._check(level_end < size, "invalid levels")
        levels = view_page_bytes(bytes(stream.read(level_end)[level_start:]))
        levels = levels if self._is_optional else ALL_PRESENT
        splitter = PageSplitter(self._chunk.path_in_schema, stream, size, levels, count)
        if encoding == PLAIN:
            self._parts = splitter.split_plain_values(self._value_size)
        else:
            self._parts = splitter.split_indices(self._dictionary)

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
