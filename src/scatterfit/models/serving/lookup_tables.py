"""The tables from which an export's rows get the columns of `data.lookups`."""

import math
import tempfile
from collections.abc import Callable, Collection, Mapping, Sequence
from typing import TYPE_CHECKING, Any, cast

import numpy as np
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.core.lookups import NO_ROW, LookupRows
from scatterfit.core.rows import RowOptions
from scatterfit.data.formats.interface import Cursor, RowRequest
from scatterfit.data.formats.lookup_source import LookupSource
from scatterfit.data.schema import list_lookup_columns, list_source_names
from scatterfit.errors import InvalidInputError, InvalidJobError
from scatterfit.models.serving.serving_input import (
    ArrowStream,
    FileOpener,
    ListedFiles,
    PathLike,
    is_table,
    iterate_input_batches,
    prepare_config,
    resolve_patterns,
    select_latest_versions,
)
from scatterfit.preparation.lookups.sources import add_tables

if TYPE_CHECKING:
    from scatterfit.preparation.lookups.table import LookupTable

CHECKED_BLOCK_ROW_COUNT = 1 << 16

LookupPaths = Mapping[str, PathLike | Sequence[PathLike]]
"""By the name of a lookup, its table in the notation of `data.train`."""
LookupInputs = Mapping[str, PathLike | Sequence[PathLike] | ArrowStream | Mapping[str, Any]]
"""The same, or a data frame."""


class LoadedTableSource(LookupSource):
    """Gives every reader of `source` tables that are already in memory."""

    def __init__(self, source: FileSource, tables: Mapping[str, LookupRows]) -> None:
        super().__init__(source)
        self._tables = tables

    def open_cursor(
        self,
        file: InputFile,
        offsets: range,
        request: RowRequest,
        open_cursor: Callable[[RowRequest], Cursor],
    ) -> Cursor:
        return open_cursor(add_tables(request, self._tables))


def check_lookup_names(names: Collection[str], known_names: Collection[str]) -> None:
    """Raise `InvalidJobError` for a table that no lookup would read, which may be misspelled."""
    if unknown_names := set(names).difference(known_names):
        raise InvalidJobError(
            f"a table is given for the lookup {min(unknown_names)!r}, but the model's data.lookups "
            f"has {list(known_names)}"
        )


def load_tables(
    config: DataConfig, inputs: LookupInputs, open_files: FileOpener, has_label: bool = False
) -> dict[str, "LookupTable"]:
    """Return those of `inputs` of which `config` reads a column, each with only those columns."""
    check_lookup_names(inputs, config.lookups)
    tables = {}
    for name, column_names in list_lookup_columns(config, has_label).items():
        if name not in inputs:
            continue
        with tempfile.TemporaryDirectory(prefix="scatterfit-table-") as directory:
            source: Any = inputs[name]
            if is_table(source):
                path = f"{directory}/table"
                _write_frame(source, path, config, name, column_names)
                source = path
            with open_files(resolve_patterns(source)) as listed:
                tables[name] = read_listed_table(config, name, column_names, listed)
    return tables


def read_listed_table(
    config: DataConfig,
    name: str,
    column_names: Sequence[str],
    listed: ListedFiles,
    keeps_only_latest: bool = False,
    max_size: float = math.inf,
) -> "LookupTable":
    """Read the table of the lookup `name`, which may have another format than in training."""
    from scatterfit.preparation.lookups.loading import load_columns  # Loads pyarrow.

    config = replace(config, table_schemas=listed.table_schemas)
    files, source = listed.files, listed.source
    return load_columns(name, config, column_names, files, source, keeps_only_latest, max_size)


class _ScannedTable:
    """Implements `LookupRows`. Whatever the keys, searches return all rows of `table` in turn."""

    def __init__(self, table: "LookupTable") -> None:
        self.file_format = table.file_format
        self.time_kind = table.time_kind
        self.take_columns = table.take_columns
        self.remaining_rows = table.versions[:, -1]

    def search_keys(self, keys: Any) -> Any:
        rows, self.remaining_rows = np.split(self.remaining_rows, [len(keys)])
        return np.append(rows, np.full(len(keys) - len(rows), NO_ROW))


def check_table_values(config: DataConfig, options: RowOptions, table: "LookupTable") -> None:
    """Raise `InvalidInputError` if a model would refuse a row for a value of `table`."""
    import pyarrow as pa

    if not len(table.versions):
        raise InvalidInputError(f"data.lookups.{table.name}: no row of the table has a key")
    config = select_latest_versions(config, [table.name])
    names = list_source_names(prepare_config(config), has_label=False)
    scanned = _ScannedTable(table)

    def convert_rows(row_count: int) -> None:
        rows = pa.table(dict.fromkeys(names, pa.nulls(row_count)))
        tables = {table.name: cast(LookupRows, scanned)}
        for _ in iterate_input_batches(rows, config, options, lookup_tables=tables):
            pass

    try:
        while row_count := min(len(scanned.remaining_rows), CHECKED_BLOCK_ROW_COUNT):
            convert_rows(row_count)
    except InvalidInputError as error:
        scanned.remaining_rows = scanned.remaining_rows[:0]
        try:
            convert_rows(1)
        except InvalidInputError:
            return  # The model refuses the nulls of the other columns instead.
        raise InvalidInputError(
            f"data.lookups.{table.name}: the model cannot read a value of the table: {error}"
        ) from None


def _write_frame(
    frame: Any, path: str, config: DataConfig, name: str, column_names: Sequence[str]
) -> None:
    from scatterfit.data.formats.frames.conversion import write_frame  # Both load pyarrow.
    from scatterfit.preparation.lookups.reading import create_table_config

    table_config = create_table_config(config, name, column_names)
    write_frame(frame, path, f"data.lookups.{name}", table_config, has_label=False)
