"""A cursor that transforms each batch of another one. Imports no kernel."""

from collections.abc import Callable, Iterator

from scatterfit.core.rows import RowBatch
from scatterfit.data.formats.interface import Cursor, Layout


class MappedCursor:
    """Implements `Cursor`."""

    def __init__(self, cursor: Cursor, transform_batch: Callable[[RowBatch], RowBatch]) -> None:
        self._cursor = cursor
        self._transform_batch = transform_batch

    def prefetch_until(self, end: int) -> None:
        self._cursor.prefetch_until(end)

    def describe_layout(self) -> Layout:
        return self._cursor.describe_layout()

    def read_rows(self, start: int, end: int) -> Iterator[RowBatch]:
        return map(self._transform_batch, self._cursor.read_rows(start, end))
