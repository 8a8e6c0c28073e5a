"""How the result of a join reaches the readers. Imports no kernel."""

from abc import ABC, abstractmethod

from scatterfit.core.buffers import Buffer
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.data.formats.interface import Cursor, RowRequest
from scatterfit.data.labels.cursors import OpenCursor


class LabellingSource(ABC):
    """A `FileSource` through which a `RangeReader` yields distinct, labelled rows."""

    def __init__(self, source: FileSource) -> None:
        self.inner_source = source

    def read_file(self, file: InputFile, start: int, end: int) -> Buffer:
        return self.inner_source.read_file(file, start, end)

    def get_exact_cutoffs(self) -> dict[str, int]:
        """Return the cutoff of each stream, if all its events were read."""
        return {}

    @abstractmethod
    def open_cursor(
        self, file: InputFile, start: int, request: RowRequest, open_cursor: OpenCursor
    ) -> Cursor:
        """Return `open_cursor(request)`, which reads from offset `start`, with the join applied."""


def find_labelling_source(source: FileSource | None) -> LabellingSource | None:
    """A source that wraps another one has that as `inner_source`."""
    while source is not None and not isinstance(source, LabellingSource):
        source = getattr(source, "inner_source", None)
    return source
