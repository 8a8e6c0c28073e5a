"""What a format provides, and the list of formats. Imports no kernel."""

import dataclasses
import math
import re
from collections.abc import Callable, Iterable, Iterator
from importlib import import_module
from operator import attrgetter
from typing import Any, NamedTuple, Protocol

import msgspec
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.lookups import list_key_names
from scatterfit.core.input_files import InputFile
from scatterfit.core.rows import Columns, RowBatch
from scatterfit.data.schema import list_lookup_columns
from scatterfit.data.sources.content import Content, PlainContent

FORMATS = {
    # Text can start with PAR1 or PARE too, but not followed by a page header or a binary length.
    "scatterfit.data.formats.parquet.cursor": re.compile(
        b"PAR1[^\t -~]|PAR[1E](?s:.{0,3})[\0\x15]"
    ),
    "scatterfit.data.formats.text.cursor": re.compile(b""),
}
"""Each format's module, and the pattern of its first bytes. The first match applies. A module has
an `open_cursor` with the signature of the one here, and is imported only if a file needs it."""

MAX_OPEN_FOOTER_SIZE = 24 << 20
"""Decoding a footer takes about twenty times its stored size."""
MAX_OPEN_WINDOW_SIZE = 512 << 20

_SIGNATURE_SIZE = 64
_PARQUET_HEAD = b"PAR1\x15"
_SIZE_NAMES = ("footer_size", "page_size", "window_size", "column_size")


class Layout(msgspec.Struct, frozen=True, kw_only=True):
    """How a file stores its rows. These are estimates, which the plan and the planner use."""

    format: str = "criteo"
    row_size: float = 256
    """The stored bytes per row, before the filter."""
    unit_size: int = 0
    """The stored bytes that can be decoded only from their start: a compressed file or a row
    group. 0 if reading can start anywhere."""
    read_fraction: float = 1
    """The share of the stored bytes that has the job's columns."""
    range_count: int = 1
    """The separate byte ranges of a unit that have the job's columns."""
    expansion: float = 1
    """The uncompressed bytes per stored byte of a file that is compressed as a whole."""
    is_streamed: bool = False
    """Whether a file's bytes are read in order, so that its first request can be a large one."""
    unit_offsets: tuple[int, ...] = ()
    """The bounds of the row groups of one file, from 0 to its size."""
    footer_size: int = 0
    """The stored bytes of the metadata that each cursor decodes."""
    page_size: int = 0
    """The uncompressed bytes of the unusually large pages that each cursor holds as a whole."""
    window_size: int = 0
    """The bytes of an unusually large zstd window, which each cursor holds."""
    column_size: int = 0
    """The bytes by which the dictionaries and pages of unusually many columns exceed the usual."""
    delimiter: str | None = None
    """None unless the file is delimited text."""

    @property
    def reading_size(self) -> int:
        """The part of `decoded_size` that fills only while a cursor is read."""
        return self.window_size + self.column_size

    @property
    def decoded_size(self) -> int:
        """The memory of a cursor besides its downloads: the footer, the pages or the window."""
        return 10 * self.footer_size + 2 * self.page_size + self.reading_size

    def copy_memory_sizes(self, layouts: Iterable["Layout"]) -> "Layout":
        """Return this layout with the footer, pages and window of the most demanding one."""
        largest = max(layouts, key=attrgetter("decoded_size", *_SIZE_NAMES))
        return replace(self, **{name: getattr(largest, name) for name in _SIZE_NAMES})

    def limit_concurrency(self, max_count: int) -> int:
        """Return how many cursors may be open at a time."""
        max_count = min(max_count, MAX_OPEN_WINDOW_SIZE // max(1, self.reading_size))
        return max(1, min(max_count, MAX_OPEN_FOOTER_SIZE // max(1, self.footer_size)))


class RowRequest(NamedTuple):
    """What to decode from a file."""

    config: DataConfig
    columns: Columns
    is_prediction: bool = False
    """Whether the rows need no label and pass no filter."""
    reads_heads: bool = False
    """Whether only the first rows of a unit will be read. It affects only the downloads."""
    unit_time: str | None = None
    """`data.time`, if it selects and orders this file's row groups. `open_cursor` sets it."""
    file_groups: dict[object, Any] | None = None
    """State in which a format may collect small files, to decode them together. All cursors that
    share it are opened before any is read, and each is read once, as a whole."""
    is_sampled: bool = False
    """Whether `Columns.has_positions` is for negative sampling, which follows the join."""
    read_ahead_size: int = 0
    """The stored bytes that a cursor downloads ahead of its rows, if that is more than usual."""
    accepts_hash_columns: bool = False
    """Whether a columnar format may yield `RowBatch.hash_columns` instead of `hashes`."""
    kept_fraction: float = 1
    """The expected share of those rows that will be assembled. Batches can then have more rows."""
    open_with_tables: "Callable[..., Cursor] | None" = None
    """`LookupSource.open_cursor`, which `add_lookup_source` sets."""


class Cursor(Protocol):
    """Reads ascending ranges of one file, as `FileRange` defines them. One thread at a time."""

    def prefetch_until(self, end: int) -> None:
        """Start downloading, in bounded memory, the rows before offset `end`."""

    def read_rows(self, start: int, end: int) -> Iterator[RowBatch]:
        """Yield the rows of a range. Batches may be empty, and their sizes are arbitrary."""

    def describe_layout(self) -> Layout:
        """Return the file's layout. Call this before `read_rows`."""


def open_cursor(content: Content, request: RowRequest, start: int, end: int) -> Cursor:
    """Return a cursor at offset `start`, which has begun to download the rows before `end`.

    Raises `InvalidInputError` if the file lacks a column or has an unsupported format.
    """
    config = request.config
    # Inspection chooses the types of a derived key.
    is_inspected = config.row_id in config.derived and request.columns.features.is_provisional
    if config.row_id and not (request.columns.has_row_keys or is_inspected):
        request = request._replace(config=replace(config, row_id=None))
    is_parquet = isinstance(content, PlainContent) and content.is_parquet
    head = _PARQUET_HEAD if is_parquet else content.read_head(_SIGNATURE_SIZE)
    module_name = next(name for name, signature in FORMATS.items() if signature.match(head))

    def open_format(file_request: RowRequest) -> Cursor:
        if (open_with_tables := file_request.open_with_tables) and config.lookups:
            file_request = file_request._replace(open_with_tables=None)
            return open_with_tables(content.file, range(start, end), file_request, open_format)
        cursor: Cursor = import_module(module_name).open_cursor(content, file_request, start, end)
        return cursor

    if request.config.time is None and not request.columns.has_times:
        return open_format(request)
    return _open_timed_cursor(content.file, request, open_format)


def _open_timed_cursor(
    file: InputFile, request: RowRequest, open_format: Callable[[RowRequest], Cursor]
) -> Cursor:
    """Return a cursor that obeys `InputFile.excluded_intervals` and `Columns.has_times`."""
    config = request.config
    columns = request.columns
    lower, upper = file.time_range or (math.nan, math.nan)
    has_ranks = columns.has_time_ranks and file.time_kind == "number"
    columns = columns._replace(has_time_ranks=has_ranks)
    has_one_time = lower == upper and not (file.may_lack_times or has_ranks)
    needs_column = file.excluded_intervals or (columns.has_times and not has_one_time)
    if file.time_kind and not request.is_prediction:
        request = request._replace(unit_time=config.time)
    if request.unit_time is not None and needs_column:
        columns = columns._replace(
            time_kind=file.time_kind, excluded_intervals=file.excluded_intervals
        )
        return open_format(request._replace(columns=columns))
    # Inspection chooses the types of a derived time, which other files may need.
    is_inspected = columns.features.is_provisional and config.time in config.derived
    key_names = list_key_names(config, list_lookup_columns(config, not request.is_prediction))
    if config.time and not is_inspected and config.time not in key_names:
        config = replace(config, time=None)
    cursor = open_format(request._replace(config=config, columns=columns._replace(has_times=False)))
    return _ConstantTimeCursor(cursor, lower) if columns.has_times else cursor


class _ConstantTimeCursor:
    def __init__(self, cursor: Cursor, time: float) -> None:
        self._cursor = cursor
        self._time = time

    def prefetch_until(self, end: int) -> None:
        self._cursor.prefetch_until(end)

    def describe_layout(self) -> Layout:
        return self._cursor.describe_layout()

    def read_rows(self, start: int, end: int) -> Iterator[RowBatch]:
        import numpy as np

        for batch in self._cursor.read_rows(start, end):
            yield dataclasses.replace(batch, times=np.full(batch.row_count, self._time, np.float64))
