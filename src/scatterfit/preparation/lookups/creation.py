"""Describes the lookup tables at submission, and gives inspection the looked-up columns."""

import math
import threading
from collections.abc import Callable, Collection, Mapping, Sequence
from contextlib import suppress
from functools import partial
from itertools import chain
from typing import TypeVar

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig
from scatterfit.config.lookups import find_lookup, list_read_lookups, resolve_input_names
from scatterfit.core.input_files import FileRange, FileSource, InputFile, TailSource
from scatterfit.core.lookups import LookupRows
from scatterfit.core.notes import hold_notes, log_note
from scatterfit.core.rows import RowBatch
from scatterfit.data.expressions.typed_calls import call_with_types
from scatterfit.data.formats.interface import Cursor, RowRequest
from scatterfit.data.formats.lookup_source import LookupSource
from scatterfit.data.schema import list_lookup_columns
from scatterfit.data.sources.reading import map_ahead
from scatterfit.errors import InvalidInputError, InvalidJobError
from scatterfit.preparation.lookups.loading import (
    TableDecoder,
    TableRows,
    TableSizeError,
    check_not_empty,
    concatenate_rows,
    create_table,
    describe_layout,
    load_columns,
)
from scatterfit.preparation.lookups.messages import encode_table_rows
from scatterfit.preparation.lookups.partial_tables import ScannedTable, SubstituteTable
from scatterfit.preparation.lookups.reading import (
    create_table_config,
    create_table_reader,
    iterate_table_rows,
    name_lookup,
)
from scatterfit.preparation.lookups.sources import add_tables
from scatterfit.preparation.lookups.spec import LookupInput

MAX_BROADCAST_SIZE = 256 << 20
"""The decoded bytes of all tables that every worker holds."""
SIZE_TOLERANCE = 1.5
"""Inspection stops loading a table that exceeds `max_inspection_mb` by this factor."""
MAX_SCANNED_SIZE = 2 << 30
"""Inspection selects the keys of its samples from a table of up to this many stored bytes."""
MAX_SCAN_COUNT = 6
SAMPLE_COUNT = 8
SAMPLE_ROW_COUNT = 20_000
MESSAGE_ROW_COUNT = 5000
MAX_SUBSTITUTE_RANGE_COUNT = 64
SUBSTITUTE_READ_SIZE = 512 << 20
"""Limits the ranges beyond `SAMPLE_COUNT`, each of which may need a whole row group."""

_SIZE_NAMES = ("row_count", "exchange_size", "decoded_size")

Result = TypeVar("Result")


class InspectedTables(LookupSource):
    """The client's view of the tables. Its time and memory are bounded, whatever their sizes.

    What it yields depends on the tables and the rows, and never on a lookup's `method`.
    """

    def __init__(
        self,
        source: TailSource,
        config: DataConfig,
        table_files: Mapping[str, Sequence[InputFile]],
        further_columns: Mapping[str, Sequence[str]],
    ) -> None:
        """`further_columns` are those of the gate's incumbent, which a table may now lack."""
        super().__init__(source)
        self.read_tails = source.read_tails
        self.map_file_groups = source.map_file_groups
        self._config = config
        self._table_files = table_files
        self._may_scan = False
        self._columns = list_lookup_columns(config, has_label=True)
        self._further_columns = further_columns
        self._tables: dict[str, tuple[LookupInput, LookupRows]] = {}
        self._lock = threading.Lock()

    def open_cursor(
        self,
        file: InputFile,
        offsets: range,
        request: RowRequest,
        open_cursor: Callable[[RowRequest], Cursor],
    ) -> Cursor:
        names = list_lookup_columns(request.config, not request.is_prediction)
        # A request for only the keys has its own tables, and must not cause a scan.
        skipped_names = request.columns.lookup_key_names
        tables = {
            name: self._get_table(name)[1]
            for name in names
            if name in self._columns and name not in skipped_names
        }
        return open_cursor(add_tables(request, tables))

    def call_with_scans(self, inspect_rows: Callable[[], Result]) -> Result:
        """Repeat `inspect_rows` until the scans of the large tables have had all of its keys.

        The result, the error and the notes are those of the last attempt, whose values were real.
        """
        self._may_scan = True
        for scan_count in range(MAX_SCAN_COUNT + 1):
            error = None
            with hold_notes() as notes:
                try:
                    result = inspect_rows()
                except (InvalidInputError, InvalidJobError) as caught:
                    error = caught
            tables = {
                name: table
                for name, (_, table) in self._tables.items()
                if isinstance(table, ScannedTable) and table.has_requests
            }
            if not tables:
                break
            if scan_count == MAX_SCAN_COUNT:
                raise InvalidInputError(
                    f"data.lookups.{min(tables)}: inspection needs more keys than {scan_count} "
                    f"scans of the table select; {self._describe_limit(min(tables))}"
                )
            for table in tables.values():
                table.load_requested_rows(has_failed=error is not None)
        for note in notes:
            log_note(note)
        if error is not None:
            raise error
        return result

    def list_substituted_names(self) -> list[str]:
        """Return the lookups for which rows do not get their real values."""
        tables = {name: self._get_table(name)[1] for name in self._columns}
        return [name for name, table in tables.items() if type(table) is SubstituteTable]

    def check_substitutes(self, inherited_names: Collection[str]) -> None:
        """Raise `InvalidInputError` if the model would depend on values that no row has.

        A substitute is independent of the row's other columns, so an expression of both has another
        distribution. The features `inherited_names` have the bins and scales of a warm start.
        """
        config = self._config
        names = self.list_substituted_names()
        binned = [n for n in (*config.numeric, *config.vectors) if n not in inherited_names]
        columns = filter(None, [*binned, config.weight, *config.label_columns])
        inputs = {repr(column): resolve_input_names(config, [column]) for column in columns}
        inputs["data.filter"] = resolve_input_names(config, (), has_filter=True)
        for subject, input_names in inputs.items():
            origins = {find_lookup(config, input_name) for input_name in input_names}
            if len(origins) > 1 and (name := next((n for n in names if n in origins), None)):
                raise InvalidInputError(
                    f"{subject} combines columns of data.lookups.{name} with others, so inspection "
                    f"needs that table's real rows; {self._describe_limit(name)}. A categorical "
                    "feature, such as a rounded number, needs no inspection"
                )
        for name in filter(list_read_lookups(config, binned).__contains__, names):
            log_note(
                f"the bins and scales of the columns of data.lookups.{name} come from a "
                "sample of that table, in which a frequent key counts no more than a rare one; for "
                f"those of the rows, {self._describe_limit(name)}"
            )

    def check_selecting_tables(self) -> None:
        """Raise `InvalidInputError` if a chain cannot tell which rows the job selects."""
        for name in list_read_lookups(self._config, [self._config.weight], has_filter=True):
            if isinstance(self._get_table(name)[1], SubstituteTable):
                raise InvalidInputError(
                    f"data.lookups.{name}: a chain compares the rows that data.filter and "
                    f"data.weight select, so it needs all rows; {self._describe_limit(name)}"
                )

    def _describe_limit(self, name: str) -> str:
        size_mb = math.ceil(self._get_table(name)[0].decoded_size / 2**20)
        limit = self._config.lookups[name].max_inspection_mb
        return f"raise its max_inspection_mb from {limit} to {size_mb}"

    def describe_tables(self) -> dict[str, LookupInput]:
        """Return the tables that the job reads. The smallest ones are broadcast.

        Raises `InvalidInputError` if the label join needs one that is not.
        """
        config = self._config
        conditions = [name for name in config.conditional_labels.values() if config.events]
        join_names = list_read_lookups(config, conditions, has_filter=True) if config.row_id else []
        tables = {name: self._get_table(name)[0] for name in self._columns}
        for name, names in self._further_columns.items():
            names = list(dict.fromkeys([*self._columns.get(name, ()), *names]))
            if names != self._columns.get(name):
                with suppress(InvalidInputError):  # The gate then reports the missing column.
                    tables[name] = self._describe_table(name, names)
        free_size = MAX_BROADCAST_SIZE
        for name in sorted(
            tables, key=lambda name: (name not in join_names, tables[name].decoded_size)
        ):
            method = self._config.lookups[name].method
            if method == "exchange" or (method is None and tables[name].decoded_size > free_size):
                if name in join_names:
                    raise _create_join_error(name, tables[name])
                tables[name] = replace(tables[name], is_exchanged=True)
            else:
                free_size -= tables[name].decoded_size
        return tables

    def _get_table(self, name: str) -> tuple[LookupInput, LookupRows]:
        with self._lock:
            if name not in self._tables:
                self._tables[name] = self._inspect_table(name)
            return self._tables[name]

    def _describe_table(self, name: str, column_names: Sequence[str]) -> LookupInput:
        arguments = name, self._config, column_names, self._table_files[name], self.inner_source
        table_config = create_table_config(self._config, name, column_names)
        with name_lookup(name):
            return call_with_types(partial(_describe_table, *arguments), table_config)

    def _inspect_table(self, name: str) -> tuple[LookupInput, LookupRows]:
        config, source, files = self._config, self.inner_source, self._table_files[name]
        column_names = self._columns[name]
        described = self._describe_table(name, column_names)
        load_rows = partial(load_columns, name, config, column_names, files, source)
        max_size = config.lookups[name].max_inspection_mb << 20
        if described.decoded_size <= max_size:
            max_size = round(SIZE_TOLERANCE * max_size)
            with suppress(TableSizeError):
                table = load_rows(max_size=max_size)
                if table.size > SIZE_TOLERANCE * described.decoded_size > 0:
                    described = _scale_table(described, table.size / described.decoded_size)
                return replace(described, time_kind=table.time_kind), table
        with name_lookup(name):
            parts, sampled_size = _read_even_sample(name, config, described, source)
            check_not_empty(parts, files)
            sizes = _measure_parts(parts) * (described.size / sampled_size)
            sizes *= max(1, max_size / sizes[-1])  # The table has been found to exceed that.
            described = replace(
                described, **dict(zip(_SIZE_NAMES, map(math.ceil, sizes), strict=True))
            )
            arguments = (parts, column_names, described.file_format, described.time_kind)
            table = create_table(name, config.lookups[name], *arguments)
        if self._may_scan and described.size * described.layout.read_fraction <= MAX_SCANNED_SIZE:
            return described, ScannedTable(table, lambda keys: load_rows(selected_keys=keys))
        return described, SubstituteTable(table)


def _create_join_error(name: str, table: LookupInput) -> InvalidInputError:
    return InvalidInputError(
        f"data.lookups.{name}: with data.row_id, a table that data.filter or the condition of a "
        f"label reads must be broadcast, which by default is limited to {MAX_BROADCAST_SIZE >> 20} "
        f"MB, and this one has about {table.decoded_size >> 20:,} MB. Set its method to "
        '"broadcast" if the workers have that much memory, or give the filter a smaller table'
    )


def _measure_encoding(parts: Sequence[TableRows]) -> int:
    """Return the bytes of `parts` in messages of a typical size."""
    if not parts:
        return 0
    rows = concatenate_rows([part._replace(columns=dict(part.columns)) for part in parts])
    indices = np.arange(len(rows.keys))
    messages = np.array_split(indices, math.ceil(len(indices) / MESSAGE_ROW_COUNT))
    return sum(len(encode_table_rows(rows.take_rows(message))) for message in messages)


def _measure_parts(parts: Sequence[TableRows]) -> NDArray[np.float64]:
    """Return the `_SIZE_NAMES` of `parts`."""
    row_count = sum(len(part.keys) for part in parts)
    return np.array([row_count, _measure_encoding(parts), sum(p.size for p in parts)], np.float64)


def _scale_table(table: LookupInput, factor: float) -> LookupInput:
    return replace(
        table, **{name: math.ceil(factor * getattr(table, name)) for name in _SIZE_NAMES}
    )


def _describe_table(
    name: str,
    config: DataConfig,
    column_names: Sequence[str],
    files: Sequence[InputFile],
    source: FileSource,
    table_config: DataConfig,
) -> LookupInput:
    """Estimate the sizes from the first rows of files that are drawn by their sizes."""
    ends = np.cumsum([0, *(file.size for file in files)])[1:]
    if not (len(ends) and ends[-1]):
        check_not_empty([], files)
    drawn = ends.searchsorted((np.arange(SAMPLE_COUNT) + 0.5) * ends[-1] / SAMPLE_COUNT)
    indices, draw_counts = np.unique(drawn, return_counts=True)
    layout = describe_layout(table_config, files, source)
    reader = create_table_reader(table_config, files, source)
    decoder = TableDecoder(config.lookups[name], column_names)

    def read_head(index: int) -> tuple[int, list[RowBatch]]:
        row_size = reader.open_cursor(FileRange(index, 0, 0)).describe_layout().row_size
        head = FileRange(index, 0, min(files[index].size, 1 + round(SAMPLE_ROW_COUNT * row_size)))
        return head.size, list(iterate_table_rows(name, reader, files, [head]))

    totals = np.zeros(3)
    heads = map_ahead(read_head, indices.tolist(), layout.limit_concurrency(4))
    for (size, batches), draw_count in zip(heads, draw_counts, strict=True):
        sizes = _measure_parts(list(decoder.decode_batches(batches)))
        totals += sizes * (draw_count * ends[-1] / SAMPLE_COUNT / size)
    return LookupInput(
        files=tuple(files),
        config=table_config,
        requires_times=False,
        layout=replace(layout, unit_offsets=()),
        row_count=round(totals[0]),
        exchange_size=round(totals[1]),
        decoded_size=round(totals[2]),
        column_names=tuple(column_names),
        time_kind=decoder.time_kind,
    )


def _read_even_sample(
    name: str, config: DataConfig, table: LookupInput, source: FileSource
) -> tuple[list[TableRows], int]:
    """Return evenly spaced rows and their stored bytes. A table's values often follow its order."""
    files, layout = table.files, table.layout
    count = int(SUBSTITUTE_READ_SIZE / max(1, layout.unit_size * layout.read_fraction))
    count = min(max(count, SAMPLE_COUNT), MAX_SUBSTITUTE_RANGE_COUNT)
    starts = np.cumsum([0, *(file.size for file in files)])
    stride = math.ceil(table.size / count)
    size = min(stride, math.ceil(SAMPLE_COUNT * SAMPLE_ROW_COUNT / count * layout.row_size))
    reader = create_table_reader(table.config, files, source)

    ranges = []
    for position in range((stride - size) // 2, table.size, stride):
        index = int(starts.searchsorted(position, "right")) - 1
        start = position - int(starts[index])
        ranges.append(FileRange(index, start, min(start + size, files[index].size)))

    def read_range(part: FileRange) -> list[RowBatch]:
        return list(iterate_table_rows(name, reader, files, [part]))

    batches = chain.from_iterable(map_ahead(read_range, ranges, layout.limit_concurrency(4)))
    decoder = TableDecoder(config.lookups[name], table.column_names, table.time_kind)
    return list(decoder.decode_batches(batches)), sum(part.size for part in ranges)
