"""Reads and validates the footer of a Parquet file."""

import io
import threading
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from itertools import count
from typing import NamedTuple, Self

import pyarrow as pa
import pyarrow.parquet as pq

from scatterfit.core.buffers import Buffer
from scatterfit.core.input_files import InputFile
from scatterfit.core.memory import MIN_CHECKED_SIZE, check_free_memory
from scatterfit.data.arrow.column_selection import FieldPath
from scatterfit.data.arrow.parquet_projection import ColumnPaths
from scatterfit.data.sources.content import TAIL_SIZE
from scatterfit.data.sources.reading import FileReader
from scatterfit.errors import InvalidInputError

MAX_FOOTER_SIZE = 32 << 20
"""A decoded footer takes about ten times its stored size."""
TRAILER_SIZE = 8
"""A file ends with the size of the footer and 4 magic bytes."""

_PEAK_SIZE_FACTOR = 20
_MAX_CACHED_FOOTER_COUNT = 16
_MAX_CACHED_SIZE = 4 << 20


class Footer(NamedTuple):
    """The metadata of a file."""

    metadata: pq.FileMetaData
    schema: pa.Schema
    is_signed: bool
    """A signature follows the plaintext footer of a file with encrypted columns."""
    has_unsupported_type: bool
    """Whether the Arrow schema that the writer embedded is ignored, because pyarrow refuses it."""

    @property
    def is_empty(self) -> bool:
        """Some writers leave the total at 0, so the row groups must confirm it."""
        groups = map(self.metadata.row_group, range(self.metadata.num_row_groups))
        return not self.metadata.num_rows and not any(group.num_rows for group in groups)


class Leaf(NamedTuple):
    """What Parquet stores as one chunk per row group: a flat column, or a part of a nested one."""

    leaf_index: int
    column_name: str
    path: FieldPath
    kind: pa.DataType
    is_nested: bool

    @property
    def name(self) -> str:
        """The name by which a job selects it."""
        return ".".join((self.column_name, *self.path))


_footers: dict[InputFile, Footer] = {}
_large_footer_lock = threading.Lock()
"""Otherwise concurrent checks would count the same free memory."""


def read_footer(reader: FileReader) -> Footer:
    """Return the file's metadata. It is cached only if an ETag identifies the content."""
    footer = _footers.get(reader.file)
    if footer is None:
        footer = _decode_footer(reader)
        if reader.file.etag:
            size = sum(cached.metadata.serialized_size for cached in [*_footers.values(), footer])
            if len(_footers) >= _MAX_CACHED_FOOTER_COUNT or size > _MAX_CACHED_SIZE:
                _footers.clear()
            _footers[reader.file] = footer
    return footer


def get_stored_schema(metadata: pq.FileMetaData) -> pq.ParquetSchema:
    """Unlike `metadata.schema`, this creates no reference cycle that keeps the footer alive."""
    return pq.ParquetSchema(metadata)


def locate_leaves(reader: FileReader, footer: Footer, paths: ColumnPaths) -> list[Leaf]:
    """Return the leaves under `paths`, in the order of the file.

    Raises `InvalidInputError` if one of them is encrypted or has an unsupported type.
    """
    columns: list[list[Leaf]] = []
    indices = count()
    for field in footer.schema:
        kind = field.type
        types = _iterate_leaf_types(kind)
        columns.append([Leaf(next(indices), field.name, *t, t[1] != kind) for t in types])
    selected = {}
    for index, path in paths:
        # If an optional field is missing, any leaf stands in for its column.
        for leaf in columns[index][: 1 if path is None else None]:
            if path is None or leaf.path[: len(path)] == path[: len(leaf.path)]:
                selected[leaf.leaf_index] = leaf
    leaves = [selected[index] for index in sorted(selected)]
    if footer.is_signed:
        for leaf in leaves:
            _check_not_encrypted(reader, footer, leaf)
    if footer.has_unsupported_type:
        _check_no_wide_integer(reader.file, leaves)
    _check_chunk_metadata(reader, footer, sorted(selected))
    return leaves


def _iterate_leaf_types(
    kind: pa.DataType, path: FieldPath = ()
) -> Iterator[tuple[FieldPath, pa.DataType]]:
    """Parquet stores the leaves of a type in depth-first order."""
    stored = kind.storage_type if isinstance(kind, pa.BaseExtensionType) else kind
    if pa.types.is_map(stored):  # Any key needs all leaves.
        yield from ((path, leaf_type) for _, leaf_type in _iterate_leaf_types(stored.field(0).type))
        return
    if not stored.num_fields:
        yield path, kind
    for field in map(stored.field, range(stored.num_fields)):
        field_path = (*path, field.name) if pa.types.is_struct(stored) else path
        yield from _iterate_leaf_types(field.type, field_path)


def count_row_group_rows(footer: Footer, leaves: Sequence[Leaf]) -> tuple[int, ...]:
    """Return the row count of each row group, which the first of the leaves must confirm.

    The footer's own total is ignored, because some writers leave it at 0.
    """
    metadata = footer.metadata
    groups = [metadata.row_group(index) for index in range(metadata.num_row_groups)]
    for leaf in leaves[:1]:
        if get_stored_schema(metadata)[leaf.leaf_index].max_repetition_level:
            break
        for group in groups:
            value_count = group.column(leaf.leaf_index).num_values
            if value_count != group.num_rows:
                raise pa.ArrowInvalid(
                    f"a row group declares {group.num_rows} rows, but has {value_count} values "
                    f"in column {leaf.name!r}"
                )
    return tuple(group.num_rows for group in groups)


@contextmanager
def translate_parquet_errors(name: str) -> Iterator[None]:
    """Raise a decoding error in the file `name` as an `InvalidInputError`."""
    try:
        yield
    except pa.ArrowMemoryError:
        raise
    except pa.ArrowCapacityError as error:
        raise InvalidInputError(f"{name}: {error}") from error
    except (pa.ArrowException, OSError, UnicodeDecodeError) as error:
        cause = f"corrupt or truncated Parquet data: {error}"
        if "Corrupt Lz4" in str(error):  # Arrow has no other message for a page of several chunks.
            cause = (
                "cannot decompress an LZ4 page. Unless the file is corrupt, it has Hadoop's "
                "framing and a page above about 256 KiB, which pyarrow cannot read; write it with "
                "the compression zstd, snappy or lz4_raw"
            )
        raise InvalidInputError(f"{name}: {cause}") from error


def open_reader(
    source: "RandomAccessFile | pa.BufferReader",
    metadata: pq.FileMetaData | None = None,
    buffer_size: int = 0,
    dictionary_indices: Sequence[int] = (),
) -> pq.ParquetReader:
    """Return the reader behind `pq.ParquetFile`, whose own index of the columns is slow."""
    reader = pq.ParquetReader()
    reader.open(
        source,
        metadata=metadata,
        buffer_size=buffer_size,
        read_dictionary=dictionary_indices,
        pre_buffer=False,
        # In nanoseconds, the years after 2262 overflow silently.
        coerce_int96_timestamp_unit="us",
        page_checksum_verification=True,
        arrow_extensions_enabled=True,
    )
    return reader


def parse_footer_size(tail: Buffer) -> int:
    """Return the size that the last bytes of a file declare, or 0 without a plaintext footer."""
    trailer = bytes(tail[-TRAILER_SIZE:])
    return int.from_bytes(trailer[:4], "little") if trailer[4:] == b"PAR1" else 0


def read_trailer(reader: FileReader) -> tuple[FileReader, int]:
    """Return a reader that holds the file's end, and the size of the footer, or 0 if invalid."""
    file = reader.file
    tail_reader = reader
    start = max(0, file.size - TRAILER_SIZE)
    if not reader.get_buffered_range(start, file.size):
        tail_reader = reader.prefetch_ranges([range(max(0, file.size - TAIL_SIZE), file.size)])
    trailer = bytes(tail_reader.read_range(start, file.size))
    size = parse_footer_size(trailer)
    if trailer[4:] == b"PARE":
        raise InvalidInputError(
            f"{file.name}: the Parquet footer is encrypted; write a copy without Parquet encryption"
        )
    if size >= file.size:  # pyarrow reports it.
        return tail_reader, 0
    if size > MAX_FOOTER_SIZE:
        raise InvalidInputError(
            f"{file.name}: the Parquet footer has {size} bytes, more than the limit of "
            f"{MAX_FOOTER_SIZE}; write larger row groups, fewer columns or smaller files"
        )
    return tail_reader, size


def _decode_footer(reader: FileReader) -> Footer:
    tail_reader, size = read_trailer(reader)
    peak_size = _PEAK_SIZE_FACTOR * size
    if peak_size < MIN_CHECKED_SIZE:
        return _decode_metadata(tail_reader, size)
    end = reader.file.size
    tail_reader = reader.prefetch_ranges([range(max(0, end - TRAILER_SIZE - size), end)])
    with _large_footer_lock:
        check_free_memory(peak_size, f"{reader.file.name}: the Parquet footer")
        return _decode_metadata(tail_reader, size)


def _decode_metadata(tail_reader: FileReader, size: int) -> Footer:
    file = tail_reader.file
    has_unsupported_type = False
    stored = bytes(tail_reader.read_range(max(0, file.size - TRAILER_SIZE - size), file.size))
    try:
        metadata = open_reader(pa.BufferReader(stored)).metadata
    except pa.ArrowNotImplementedError:  # Such as Polars' Int128. No option ignores that schema.
        renamed = stored.replace(b"ARROW:schema", b"ARROW:unused")
        metadata = open_reader(pa.BufferReader(renamed)).metadata
        has_unsupported_type = True
    schema = get_stored_schema(metadata).to_arrow_schema()
    return Footer(metadata, schema, metadata.serialized_size < size, has_unsupported_type)


def _check_no_wide_integer(file: InputFile, leaves: Sequence[Leaf]) -> None:
    """Its bytes would not have the hash that the number has in other formats."""
    for leaf in leaves:
        if leaf.kind == pa.binary(16):
            raise InvalidInputError(
                f"{file.name}: column {leaf.name!r} has 128-bit integers, which are not supported; "
                "leave it out of the job's columns, or write it as strings"
            )


def _check_chunk_metadata(reader: FileReader, footer: Footer, leaf_indices: list[int]) -> None:
    """`RowGroupMetaData.column` aborts the process for corrupt metadata, where a reader raises.

    A batch of 0 rows opens the column chunks of a row group without reading them.
    """
    with RandomAccessFile(reader) as source:
        file = open_reader(source, footer.metadata, buffer_size=1)
        for index in range(footer.metadata.num_row_groups if leaf_indices else 0):
            next(file.iter_batches(0, [index], leaf_indices, use_threads=False), None)


def _check_not_encrypted(reader: FileReader, footer: Footer, leaf: Leaf) -> None:
    """Decode one value. pyarrow aborts the process if asked for an encrypted column's metadata."""
    with RandomAccessFile(reader) as source:
        file = open_reader(source, footer.metadata, TAIL_SIZE)
        try:
            groups = range(footer.metadata.num_row_groups)
            next(file.iter_batches(1, groups, [leaf.leaf_index], use_threads=False), None)
        except OSError as error:
            raise InvalidInputError(
                f"{reader.file.name}: column {leaf.name!r} is encrypted; remove it from the job, "
                f"or write a copy without Parquet encryption ({error})"
            ) from error


class RandomAccessFile:
    """The part of the file interface that pyarrow calls.

    Leaving its context raises the error of a failed read, which pyarrow may have turned into a
    decoding error. An unavailable store must not fail the job as corrupt input.
    """

    closed = False

    def __init__(self, reader: FileReader) -> None:
        self._reader = reader
        self._offset = 0
        self._error: Exception | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *details: object) -> None:
        if self._error is not None:
            raise self._error

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> None:
        self._offset = offset + (0, self._offset, self._reader.file.size)[whence]

    def tell(self) -> int:
        return self._offset

    def read(self, size: int) -> Buffer:
        try:
            data = self._reader.read_range(self._offset, self._offset + size)
        except Exception as error:
            self._error = error
            raise
        self._offset += len(data)
        return data
