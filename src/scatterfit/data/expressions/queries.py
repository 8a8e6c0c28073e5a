"""Runs one checked expression on Arrow arrays."""

import threading
from collections.abc import Sequence
from functools import lru_cache
from typing import Any, NamedTuple

import duckdb
import pyarrow as pa
from duckdb.sqltypes import DuckDBPyType

from scatterfit.config.sql.database import open_connection

_MAX_CACHED_QUERY_COUNT = 1024


class TypedArray(NamedTuple):
    """Values and their SQL type, which Arrow's type does not always tell."""

    array: pa.Array
    type_name: str | None = None
    """None for the type with which the engine reads `array`."""


def run_query(sql: str, arguments: Sequence[TypedArray], row_count: int) -> TypedArray:
    """Return the value of `sql` for each row. `arguments` are the columns `c0`, `c1` and so on."""
    arrays, type_names = zip(*arguments or [TypedArray(pa.nulls(row_count))], strict=True)
    batch = pa.record_batch({f"c{index}": array for index, array in enumerate(arrays)})
    query = _Query(threading.get_ident(), sql, tuple(batch.schema.types), type_names)
    return TypedArray(query.run(batch), query.type_name)


@lru_cache(maxsize=_MAX_CACHED_QUERY_COUNT)
def parse_type(name: str) -> DuckDBPyType:
    """Return the SQL type `name`. Raises `duckdb.Error` if there is none."""
    with open_connection() as connection:
        return connection.sqltype(name)


@lru_cache(maxsize=_MAX_CACHED_QUERY_COUNT)
def get_type_name(kind: pa.DataType) -> str:
    """Return the SQL type with which the engine reads the Arrow type `kind`."""
    with open_connection() as connection:
        return str(connection.from_arrow(pa.table({"c0": pa.nulls(0, kind)})).types[0])


@lru_cache(maxsize=_MAX_CACHED_QUERY_COUNT)
def unify_types(name: str, other_name: str) -> str:
    """Return the type of a union of columns with the two types."""
    selects = (f"SELECT NULL::{parse_type(type_name)}" for type_name in (name, other_name))
    with open_connection() as connection:
        return str(connection.sql(" UNION ALL ".join(selects)).types[0])


@lru_cache(maxsize=_MAX_CACHED_QUERY_COUNT)
class _Query:
    """A relation that scans the current batch. Creating one costs more than 10,000 rows."""

    def __init__(
        self, thread_id: int, sql: str, types: Sequence[Any], type_names: Sequence[str | None]
    ) -> None:
        """`thread_id` only keeps two threads from sharing a connection through the cache."""
        self._input = _Input(pa.schema((f"c{index}", kind) for index, kind in enumerate(types)))
        self._connection = open_connection()
        self._connection.register("input", self._input)
        casts = [
            f"{_format_cast(f'c{index}', kind, name)} AS c{index}"
            for index, (kind, name) in enumerate(zip(types, type_names, strict=True))
            if name is not None and name != get_type_name(kind)
        ]
        source = f"(SELECT * REPLACE ({', '.join(casts)}) FROM input)" if casts else "input"
        self._relation = self._connection.sql(f"SELECT {sql} FROM {source}")
        self.type_name = str(self._relation.types[0])

    def run(self, batch: pa.RecordBatch) -> pa.Array:
        self._input.batches = [batch]
        try:
            return self._relation.to_arrow_table()[0].combine_chunks()
        except UnicodeDecodeError as error:  # The engine's message has a part of a character.
            raise duckdb.Error(error.object.decode(errors="replace")) from None
        finally:
            self._input.batches = []


def _format_cast(column: str, kind: pa.DataType, type_name: str) -> str:
    if type_name == "UHUGEINT" and pa.types.is_decimal(kind):  # Its bits left the engine as signed.
        signed = f"{column}::HUGEINT"
        return f"if({signed} < 0, ~((~({signed}))::UHUGEINT), {signed}::UHUGEINT)"
    return f"{column}::{parse_type(type_name)}"


class _Input:
    def __init__(self, schema: pa.Schema) -> None:
        self._schema = schema
        self.batches: list[pa.RecordBatch] = []

    def __arrow_c_stream__(self, requested_schema: Any = None) -> Any:
        return pa.Table.from_batches(self.batches, self._schema).__arrow_c_stream__()
