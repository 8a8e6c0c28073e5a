"""Loads a lookup table into memory, from files of any input format."""

import math
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple, cast

import numpy as np
import pyarrow as pa

from scatterfit.config.data import DataConfig, Format, LookupConfig
from scatterfit.core.input_files import FileRange, FileSource, InputFile, TimeKind
from scatterfit.core.rows import RowBatch
from scatterfit.data.arrow.columns import ColumnTypeError
from scatterfit.data.dataset import describe_files
from scatterfit.data.expressions.typed_calls import call_with_types
from scatterfit.data.formats.interface import Layout
from scatterfit.data.lookups.keys import (
    MIN_TIME,
    NO_TIME,
    TIME,
    Integers,
    KeyColumnError,
    Keys,
    compute_keys,
    convert_key_times,
    detect_time_kind,
)
from scatterfit.data.reader import list_whole_ranges
from scatterfit.data.schema import find_partition_values, list_lookup_columns
from scatterfit.errors import InvalidInputError
from scatterfit.preparation.lookups.column_types import (
    concatenate_chunks,
    concatenate_keys,
    normalize_array,
)
from scatterfit.preparation.lookups.reading import (
    TableOrigin,
    create_table_config,
    create_table_reader,
    iterate_table_rows,
    name_lookup,
)
from scatterfit.preparation.lookups.table import (
    ROW,
    VERSION_SIZE,
    LookupTable,
    Versions,
    mark_successors,
    sort_versions,
    wrap_indices,
)


class TableSizeError(Exception):
    """The decoded rows of a table exceed the caller's limit."""


class TableRows(NamedTuple):
    """Consecutive rows of one file."""

    keys: Keys
    """Their times include the delay."""
    key_arrays: list[pa.Array]
    """By which an error names a key."""
    columns: dict[str, pa.Array]

    @property
    def size(self) -> int:
        """The bytes that they take in a `LookupTable`."""
        return VERSION_SIZE * len(self.keys) + sum(int(a.nbytes) for a in self.columns.values())

    def take_rows(self, indices: Integers) -> "TableRows":
        rows = wrap_indices(indices)
        columns = {name: array.take(rows) for name, array in self.columns.items()}
        return TableRows(
            self.keys.take(indices, axis=0), [a.take(rows) for a in self.key_arrays], columns
        )


class TableDecoder:
    """Converts the batches of `iterate_table_rows`."""

    def __init__(
        self, lookup: LookupConfig, column_names: Sequence[str], time_kind: TimeKind | None = None
    ) -> None:
        """Without `time_kind`, the first row with a time decides it."""
        self._lookup = lookup
        self._column_names = column_names
        self.time_kind = time_kind

    def decode_batches(self, batches: Iterable[RowBatch]) -> Iterator[TableRows]:
        for batch in batches:
            origin = cast(TableOrigin, batch.observations[0])
            for rows in batch.observations:
                if isinstance(rows, pa.RecordBatch) and len(rows):
                    yield self._decode_rows(rows, origin.file)

    def _decode_rows(self, rows: pa.RecordBatch, file: InputFile) -> TableRows:
        key_names = list(self._lookup.keys.values())
        times: Integers | int = MIN_TIME
        if self._lookup.time is not None:
            times = self._convert_times(rows[self._lookup.time], file)
        key_arrays = [normalize_array(rows[name]) for name in key_names]
        try:
            keys = compute_keys(key_arrays, times)
        except KeyColumnError as error:
            column = key_names[error.column_index]
            raise InvalidInputError(f"{file.name}: column {column!r} {error}") from None
        columns = {name: normalize_array(rows[name]) for name in self._column_names}
        return TableRows(keys, key_arrays, columns)

    def _convert_times(self, array: pa.Array, file: InputFile) -> Integers:
        name = str(self._lookup.time)
        subject = f"{file.name}: the time column {name!r}"
        text = find_partition_values(file.name, [name]).get(name)
        is_partition = text is not None and array.type == pa.string() and array[0].as_py() == text
        try:
            self.time_kind = self.time_kind or detect_time_kind(array, is_partition)
            times, is_valid = convert_key_times(array, self.time_kind or "instant", is_partition)
        except ColumnTypeError as error:
            raise InvalidInputError(f"{subject} {error}") from None
        if not is_valid.all():
            expected = "a number" if self.time_kind == "number" else "a date or a timestamp"
            value = _format_value(array, int(is_valid.argmin()))
            raise InvalidInputError(f"{subject} has the value {value}, expected {expected}")
        if self._lookup.delay_seconds and self.time_kind == "number":
            raise InvalidInputError(
                f"{subject} has plain numbers, but delay_seconds needs dates or timestamps; for "
                "epoch numbers, name a derived column such as to_timestamp(seconds)"
            )
        return np.where(times == NO_TIME, NO_TIME, times + round(self._lookup.delay_seconds * 1e9))


def load_table(
    name: str,
    config: DataConfig,
    files: Sequence[InputFile],
    source: FileSource,
    has_label: bool = False,
    keeps_only_latest: bool = False,
) -> LookupTable:
    """Return the columns of the lookup `name` that `config` reads, from all of `files`.

    `config.table_schemas` must have those of `files`. Raises `InvalidInputError`.
    """
    column_names = list_lookup_columns(config, has_label).get(name, [])
    return load_columns(name, config, column_names, files, source, keeps_only_latest)


def load_columns(
    name: str,
    config: DataConfig,
    column_names: Sequence[str],
    files: Sequence[InputFile],
    source: FileSource,
    keeps_only_latest: bool = False,
    max_size: float = math.inf,
    selected_keys: Keys | None = None,
) -> LookupTable:
    """Like `load_table`, for any columns, and optionally only the versions of `selected_keys`.

    Raises `TableSizeError` beyond `max_size` bytes.
    """
    lookup = config.lookups[name]
    key_set = None if selected_keys is None else _create_key_set(selected_keys)

    def read_table(table_config: DataConfig) -> LookupTable:
        reader = create_table_reader(table_config, files, source)
        decoder = TableDecoder(lookup, column_names)
        parts = []
        size = 0
        batches = iterate_table_rows(name, reader, files, list_whole_ranges(files))
        for part in decoder.decode_batches(batches):
            parts.append(part)
            if key_set is not None:
                parts[-1] = part.take_rows(np.flatnonzero(key_set.search_keys(part.keys) >= 0))
            if (size := size + parts[-1].size) > max_size:
                raise TableSizeError
        check_not_empty(parts, files)
        file_format = cast(Format, describe_layout(table_config, files, source).format)
        arguments = (parts, column_names, file_format, decoder.time_kind, keeps_only_latest)
        return create_table(name, lookup, *arguments)

    with name_lookup(name):
        return call_with_types(read_table, create_table_config(config, name, column_names))


def _create_key_set(keys: Keys) -> LookupTable:
    keys = keys.copy()
    keys[:, TIME] = MIN_TIME
    return LookupTable("", sort_versions(keys), {}, "parquet", None)


def check_not_empty(parts: Sequence[TableRows], files: Sequence[InputFile]) -> None:
    if not parts:
        raise InvalidInputError(f"{describe_files(files)}: the table is empty (no rows)")


def create_table(
    name: str,
    lookup: LookupConfig,
    parts: Sequence[TableRows],
    column_names: Sequence[str],
    file_format: Format,
    time_kind: TimeKind | None,
    keeps_only_latest: bool = False,
) -> LookupTable:
    """Return the table of `parts`, which lose their columns."""
    versions = index_rows(lookup, parts)
    columns = concatenate_columns(parts, column_names)
    if keeps_only_latest and lookup.time is not None:
        versions, columns = _select_latest(versions, columns)
    return LookupTable(name, versions, columns, file_format, time_kind)


def describe_layout(
    table_config: DataConfig, files: Sequence[InputFile], source: FileSource
) -> Layout:
    """Return the layout of the largest of `files`."""
    index = max(range(len(files)), key=lambda index: files[index].size)
    cursor = create_table_reader(table_config, files, source).open_cursor(FileRange(index, 0, 0))
    return cursor.describe_layout()


def index_rows(lookup: LookupConfig, parts: Sequence[TableRows]) -> Versions:
    """Return the sorted versions of `parts`, which are in the order of the listing.

    Raises `InvalidInputError` for a repeated key of a table without versions.
    """
    versions = sort_versions(np.concatenate([np.empty((0, 3), np.int64), *(p.keys for p in parts)]))
    if lookup.time is None and len(repeats := np.flatnonzero(mark_successors(versions))):
        key = describe_key(lookup, parts, int(versions[repeats, ROW].min()))
        raise InvalidInputError(
            f"the key {key} occurs more than once. If the table has versions, set the lookup's "
            "time to their column; otherwise remove the repeated rows"
        )
    return versions


def describe_key(lookup: LookupConfig, parts: Sequence[TableRows], row_index: int) -> str:
    """Return the text of one row's key, such as `id = 7`."""
    for part in parts:
        if row_index < len(part.keys):
            pairs = zip(lookup.keys.values(), part.key_arrays, strict=True)
            return ", ".join(f"{name} = {_format_value(a, row_index)}" for name, a in pairs)
        row_index -= len(part.keys)
    raise IndexError(row_index)


def concatenate_columns(parts: Sequence[TableRows], names: Sequence[str]) -> dict[str, pa.Array]:
    """Move the columns out of `parts` one at a time, so that only one exists twice."""
    columns = {}
    for name in names:
        try:
            columns[name] = concatenate_chunks([part.columns.pop(name) for part in parts])
        except ColumnTypeError as error:
            raise InvalidInputError(f"column {name!r} {error}") from None
    return columns


def concatenate_rows(parts: Sequence[TableRows]) -> TableRows:
    """Like `concatenate_columns`, for all of one or more `parts`. The arrays have a further row."""
    columns = concatenate_columns(parts, list(parts[0].columns))
    key_arrays = []
    for chunks in zip(*(part.key_arrays for part in parts), strict=True):
        try:
            key_arrays.append(concatenate_keys(chunks))
        except ColumnTypeError as error:
            raise InvalidInputError(f"a column of the key {error}") from None
    return TableRows(np.concatenate([part.keys for part in parts]), key_arrays, columns)


def _select_latest(
    versions: Versions, columns: dict[str, pa.Array]
) -> tuple[Versions, dict[str, pa.Array]]:
    latest = versions[~mark_successors(versions)]
    for name, array in columns.items():
        columns[name] = array.take(wrap_indices(np.append(latest[:, ROW], len(array) - 1)))
    latest[:, ROW] = np.arange(len(latest))
    return latest, columns


def _format_value(array: pa.Array, index: int) -> str:
    """The strings of text files can be invalid UTF-8."""
    try:
        value = array[index].as_py()
    except UnicodeDecodeError as error:
        value = error.object
    return f"{value!r:.100}" if isinstance(value, str | bytes) else str(value)
