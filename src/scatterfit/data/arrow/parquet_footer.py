"""Reads and validates the footer of a Parquet file."""

import io
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import NamedTuple, Self

import pyarrow as pa
import pyarrow.parquet as pq

from scatterfit.core.buffers import Buffer
from scatterfit.core.input_files import InputFile
from scatterfit.data.files.reading import FileReader
from scatterfit.data.files.rereading import cache_invalidators
from scatterfit.errors import InvalidInputError

MAX_FOOTER_SIZE = 32 << 20
"""A decoded footer takes about ten times its stored size."""

_TAIL_SIZE = 64 << 10
"""What pyarrow reads first. It ends with the size of the footer and 4 magic bytes."""
_MAX_CACHED_FOOTER_COUNT = 16
_MAX_CACHED_SIZE = 4 << 20


class Footer(NamedTuple):
    """The metadata of a file."""

    metadata: pq.FileMetaData
    schema: pa.Schema
    is_signed: bool
    """A signature follows the plaintext footer of a file with encrypted columns."""


_footers: dict[InputFile, Footer] = {}
cache_invalidators.append(_footers.clear)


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


def locate_columns(reader: FileReader, footer: Footer, names: Sequence[str]) -> dict[str, int]:
    """Return the index in a row group of each of the columns `names` that is not nested.

    Raises `InvalidInputError` if one of the columns is encrypted.
    """
    if footer.is_signed:
        for name in names:
            _check_not_encrypted(reader, footer, name)
    schema = footer.metadata.schema
    indices = {schema[index].path: index for index in range(footer.metadata.num_columns)}
    return {name: indices[name] for name in names if name in indices}


def count_row_group_rows(footer: Footer, column_indices: dict[str, int]) -> tuple[int, ...]:
    """Return the row count of each row group, which the first of the columns must confirm.

    The footer's own total is ignored, because some writers leave it at 0.
    """
    metadata = footer.metadata
    groups = [metadata.row_group(index) for index in range(metadata.num_row_groups)]
    for name, column_index in list(column_indices.items())[:1]:
        if metadata.schema[column_index].max_repetition_level:
            break
        for group in groups:
            value_count = group.column(column_index).num_values
            if value_count != group.num_rows:
                raise pa.ArrowInvalid(
                    f"a row group declares {group.num_rows} rows, but has {value_count} values "
                    f"in column {name!r}"
                )
    return tuple(group.num_rows for group in groups)


@contextmanager
def translate_parquet_errors(name: str) -> Iterator[None]:
    """Raise a decoding error in the file `name` as an `InvalidInputError`."""
    try:
        yield
    except pa.ArrowMemoryError:
        raise
    except (pa.ArrowException, OSError, UnicodeDecodeError) as error:
        raise InvalidInputError(f"{name}: corrupt or truncated Parquet data: {error}") from error


def _decode_footer(reader: FileReader) -> Footer:
    file = reader.file
    tail_reader = FileReader(file, reader)
    tail_reader.prefetch_ranges([range(max(0, file.size - _TAIL_SIZE), file.size)])
    trailer = bytes(tail_reader.read_range(max(0, file.size - 8), file.size))
    size = int.from_bytes(trailer[:4], "little")
    if trailer[4:] == b"PARE":
        raise InvalidInputError(
            f"{file.name}: the Parquet footer is encrypted; write a copy without Parquet encryption"
        )
    if trailer[4:] == b"PAR1" and MAX_FOOTER_SIZE < size < file.size:
        raise InvalidInputError(
            f"{file.name}: the Parquet footer has {size} bytes, more than the limit of "
            f"{MAX_FOOTER_SIZE}; write larger row groups, fewer columns or smaller files"
        )
    with RandomAccessFile(tail_reader) as source:
        metadata = pq.read_metadata(source)
    return Footer(metadata, metadata.schema.to_arrow_schema(), metadata.serialized_size < size)


def _check_not_encrypted(reader: FileReader, footer: Footer, name: str) -> None:
    """Decode one value. pyarrow aborts the process if asked for an encrypted column's metadata."""
    with RandomAccessFile(reader) as source:
        file = pq.ParquetFile(
            source, metadata=footer.metadata, buffer_size=_TAIL_SIZE, pre_buffer=False
        )
        try:
            next(file.iter_batches(1, columns=[name], use_threads=False), None)
        except OSError as error:
            raise InvalidInputError(
                f"{reader.file.name}: column {name!r} is encrypted; remove it from the job, or "
                f"write a copy without Parquet encryption ({error})"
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
