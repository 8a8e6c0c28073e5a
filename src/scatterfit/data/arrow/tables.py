"""Converts Arrow tables and data frames to rows. Only imported for such input."""

import sys
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig
from scatterfit.core.rows import Columns, RowBatch
from scatterfit.data.arrow.columns import ColumnTypeError, convert_numbers, hash_categories
from scatterfit.data.batches import build_batch, select_rows
from scatterfit.data.features import column_kernels
from scatterfit.data.malformed_rows import (
    MalformedRowError,
    create_row_error,
    describe_invalid_label,
)
from scatterfit.data.schema import match_columns
from scatterfit.errors import InvalidInputError

BATCH_VALUE_COUNT = 1 << 20
TABLE_NAME = "the table"


class TableConverter:
    """Converts the record batches of one table or file, whose columns are `names`."""

    def __init__(
        self, names: Sequence[str], name: str, config: DataConfig, columns: Columns, has_label: bool
    ) -> None:
        self._names = names
        self._name = name
        self._config = config
        self._columns = columns
        self._label, self._fields = match_columns(names, config, name, has_label)
        indices = {source for source in (self._label, *self._fields) if isinstance(source, int)}
        self.column_names = [names[index] for index in sorted(indices)]
        """The columns that `convert_batches` needs."""
        self.batch_row_count = BATCH_VALUE_COUNT // (1 + columns.field_count)

    def convert_batches(
        self, batches: Iterable[pa.RecordBatch], first_row: int, max_skipped_count: int
    ) -> Iterator[RowBatch]:
        """Yield the rows of `batches`, the first of which is row `first_row` of the source."""
        for batch in batches:
            for start in range(0, batch.num_rows, self.batch_row_count):
                try:
                    rows = self._convert(
                        batch.slice(start, self.batch_row_count), max_skipped_count
                    )
                except MalformedRowError as error:
                    position = f"{self._name}: row {first_row + start + error.offset + 1}"
                    raise create_row_error(position, error, self._config) from None
                max_skipped_count -= rows.skipped_row_count
                yield rows
            first_row += batch.num_rows

    def _convert(self, batch: pa.RecordBatch, max_skipped_count: int) -> RowBatch:
        columns = self._columns
        labels = np.full(batch.num_rows, np.nan, np.float32)
        hashes = np.empty((columns.field_count, batch.num_rows), np.uint32)
        values = np.empty((batch.num_rows, columns.value_count), np.float32)
        checks: list[tuple[int | str, NDArray[np.bool_]]] = []
        if self._label is not None:
            with self._open_column(batch, self._label) as array:
                numbers = convert_numbers(array)[0]
            labels = column_kernels.convert_labels(numbers, columns.options.has_real_labels)
            checks.append((self._label, ~np.isnan(labels)))
        for index, source in enumerate(self._fields):
            with self._open_column(batch, source) as array:
                if index >= columns.numeric_count:
                    hashes[index] = hash_categories(index, array)
                    continue
                numbers, is_valid = convert_numbers(array)
            column_kernels.hash_numbers(index, numbers, hashes[index])
            if is_valid is not None:
                checks.append((source, is_valid))
            if columns.value_count:
                with np.errstate(over="ignore"):
                    values[:, index] = numbers
        rows = self._select_valid_rows(batch, checks, max_skipped_count)
        skipped_count = batch.num_rows - len(labels[rows])
        return select_rows(build_batch(columns, labels, hashes.T, values), rows, skipped_count)

    def _select_valid_rows(
        self,
        batch: pa.RecordBatch,
        checks: Sequence[tuple[int | str, NDArray[np.bool_]]],
        max_skipped_count: int,
    ) -> slice | NDArray[np.bool_]:
        is_valid: NDArray[np.bool_] = np.logical_and.reduce([check for _, check in checks])
        if is_valid.all():
            return slice(None)
        malformed_rows = np.flatnonzero(~is_valid)
        if len(malformed_rows) <= max_skipped_count:
            return is_valid
        row = int(malformed_rows[max_skipped_count])
        source = next(source for source, check in checks if not check[row])
        with self._open_column(batch, source) as array:
            value = array[row].as_py()
        if source == self._label:
            raise MalformedRowError(row, describe_invalid_label(value, self._columns))
        raise MalformedRowError(row, f"invalid number {value!r:.40} in {self._describe(source)}")

    @contextmanager
    def _open_column(self, batch: pa.RecordBatch, source: int | str) -> Iterator[pa.Array]:
        try:
            if isinstance(source, str):
                yield pa.repeat(source, batch.num_rows)
            else:
                yield batch.column(self._names[source])
        except (ColumnTypeError, pa.ArrowNotImplementedError) as error:
            raise InvalidInputError(f"{self._name}: {self._describe(source)} {error}") from None

    def _describe(self, source: int | str) -> str:
        is_constant = isinstance(source, str)
        return "a partition directory" if is_constant else f"column {self._names[int(source)]!r}"


def iterate_table_batches(table: Any, config: DataConfig, columns: Columns) -> Iterator[RowBatch]:
    """Yield every row of a data frame, an Arrow stream or a mapping of columns, without labels."""
    pandas = sys.modules.get("pandas")
    try:
        if isinstance(table, Mapping) or (pandas and isinstance(table, pandas.DataFrame)):
            # Other columns may hold objects that Arrow cannot convert.
            keys = list(table)
            converter = TableConverter(list(map(str, keys)), TABLE_NAME, config, columns, False)
            arrays = {
                str(key): _convert_column(table[key])
                for key in keys
                if str(key) in converter.column_names
            }
            batches = pa.table(arrays).to_batches()
        else:
            batches = pa.RecordBatchReader.from_stream(table)
            converter = TableConverter(batches.schema.names, TABLE_NAME, config, columns, False)
        yield from converter.convert_batches(batches, 0, 0)
    except (pa.ArrowInvalid, pa.ArrowTypeError, OverflowError) as error:
        raise InvalidInputError(f"{TABLE_NAME} cannot be converted to Arrow: {error}") from None


def _convert_column(values: Any) -> pa.Array:
    if isinstance(values, str | bytes) or not isinstance(values, Iterable):
        raise pa.ArrowTypeError(f"{values!r:.40} is one value, expected a list with one per row")
    try:
        return pa.array(values, from_pandas=True)
    except OverflowError:  # Arrow infers int64, and identifiers can have all 64 bits.
        return pa.array(values, pa.uint64(), from_pandas=True)
