"""How the tables of `data.lookups` reach the readers. Imports no kernel."""

from abc import ABC, abstractmethod
from collections.abc import Callable

from scatterfit.core.buffers import Buffer
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.data.formats.interface import Cursor, RowRequest


class LookupSource(ABC):
    """A `FileSource` through which a `RangeReader` yields rows with their looked-up columns."""

    def __init__(self, source: FileSource) -> None:
        self.inner_source = source

    def read_file(self, file: InputFile, start: int, end: int) -> Buffer:
        return self.inner_source.read_file(file, start, end)

    @abstractmethod
    def open_cursor(
        self,
        file: InputFile,
        offsets: range,
        request: RowRequest,
        open_cursor: Callable[[RowRequest], Cursor],
    ) -> Cursor:
        """Return `open_cursor` of `request` with `Columns.lookup_tables`.

        The caller will first read the rows of `offsets`.
        """


def add_lookup_source(request: RowRequest, source: FileSource | None) -> RowRequest:
    """Return `request` with the `LookupSource` that `source` is or wraps as `inner_source`."""
    while source is not None and not isinstance(source, LookupSource):
        source = getattr(source, "inner_source", None)
    return request if source is None else request._replace(open_with_tables=source.open_cursor)
