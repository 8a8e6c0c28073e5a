"""Runs one checked expression on Arrow arrays."""

import threading
from collections.abc import Sequence
from functools import lru_cache
from typing import Any

import pyarrow as pa

from scatterfit.config.sql.database import open_connection

_MAX_CACHED_QUERY_COUNT = 1024


def run_query(sql: str, arguments: Sequence[pa.Array], row_count: int) -> pa.Array:
    """Return the value of `sql` for each row. `arguments` are the columns `c0`, `c1` and so on."""
    arguments = arguments or [pa.nulls(row_count, pa.bool_())]
    batch = pa.record_batch({f"c{index}": array for index, array in enumerate(arguments)})
    return _prepare_query(threading.get_ident(), sql, tuple(batch.schema.types)).run(batch)


class _Query:
    """A relation that scans the current batch. Creating one costs more than 10,000 rows."""

    def __init__(self, sql: str, types: Sequence[pa.DataType]) -> None:
        self._input = _Input(pa.schema((f"c{index}", kind) for index, kind in enumerate(types)))
        self._connection = open_connection()
        self._connection.register("input", self._input)
        self._relation = self._connection.sql(f"SELECT {sql} FROM input")

    def run(self, batch: pa.RecordBatch) -> pa.Array:
        self._input.batches = [batch]
        try:
            return self._relation.to_arrow_table()[0].combine_chunks()
        finally:
            self._input.batches = []


class _Input:
    def __init__(self, schema: pa.Schema) -> None:
        self._schema = schema
        self.batches: list[pa.RecordBatch] = []

    def __arrow_c_stream__(self, requested_schema: Any = None) -> Any:
        return pa.Table.from_batches(self.batches, self._schema).__arrow_c_stream__()


@lru_cache(maxsize=_MAX_CACHED_QUERY_COUNT)
def _prepare_query(thread_id: int, sql: str, types: tuple[pa.DataType, ...]) -> _Query:
    """`thread_id` only keeps two threads from sharing a connection."""
    return _Query(sql, types)
