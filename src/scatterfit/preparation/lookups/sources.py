"""Gives the readers of one process whole lookup tables. Imports no kernel."""

import threading
from collections.abc import Callable, Mapping, Sequence
from typing import TYPE_CHECKING

from scatterfit.config.data import DataConfig
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.core.lookups import LookupRows
from scatterfit.data.formats.interface import Cursor, RowRequest
from scatterfit.data.formats.lookup_source import LookupSource
from scatterfit.data.schema import list_lookup_columns

if TYPE_CHECKING:
    from scatterfit.preparation.lookups.table import LookupTable


class BroadcastSource(LookupSource):
    """Loads each table once, when a cursor first needs it."""

    def __init__(
        self, source: FileSource, config: DataConfig, files: Mapping[str, Sequence[InputFile]]
    ) -> None:
        """`files` has the tables of some of `config.lookups`, which `config` describes."""
        super().__init__(source)
        self._config = config
        self._files = files
        self._tables: dict[str, LookupTable] = {}
        self._lock = threading.Lock()

    def __reduce__(self) -> tuple[type, tuple[object, ...]]:
        """Another process loads the tables again."""
        return BroadcastSource, (self.inner_source, self._config, self._files)

    def open_cursor(
        self,
        file: InputFile,
        offsets: range,
        request: RowRequest,
        open_cursor: Callable[[RowRequest], Cursor],
    ) -> Cursor:
        return open_cursor(add_tables(request, self.load_tables(request)))

    def load_tables(self, request: RowRequest) -> dict[str, LookupRows]:
        """Return those of the tables that `request` reads."""
        columns = list_lookup_columns(request.config, not request.is_prediction)
        return {n: self.load_table(n, columns[n]) for n in columns if n in self._files}

    def load_table(self, name: str, column_names: Sequence[str]) -> "LookupTable":
        """A request for further columns, as for the incumbent's features, loads it again."""
        with self._lock:
            loaded_names = self._tables[name].column_names if name in self._tables else []
            if not set(column_names) <= set(loaded_names):
                self._tables.pop(name, None)
                names = list(dict.fromkeys([*loaded_names, *column_names]))
                self._tables[name] = self._read_table(name, names)
            return self._tables[name]

    def _read_table(self, name: str, column_names: Sequence[str]) -> "LookupTable":
        from scatterfit.preparation.lookups.loading import load_columns  # Loads Numba.

        return load_columns(name, self._config, column_names, self._files[name], self.inner_source)


def add_tables(request: RowRequest, tables: Mapping[str, LookupRows]) -> RowRequest:
    """Return `request` with `tables` besides those that it has."""
    tables = {**request.columns.lookup_tables, **tables}
    return request._replace(columns=request.columns._replace(lookup_tables=tables))
