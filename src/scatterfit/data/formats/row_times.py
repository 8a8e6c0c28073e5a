"""Decides for each file whether its time column is read. Imports no kernel."""

import dataclasses
import math
from collections.abc import Callable, Iterator

from msgspec.structs import replace

from scatterfit.core.input_files import InputFile
from scatterfit.core.rows import RowBatch
from scatterfit.data.formats.interface import Cursor, Layout, RowRequest


def open_timed_cursor(
    file: InputFile, request: RowRequest, open_format: Callable[[RowRequest], Cursor]
) -> Cursor:
    """Return a cursor that obeys `InputFile.excluded_intervals` and `Columns.has_times`."""
    config = request.config
    columns = request.columns
    lower, upper = file.time_range or (math.nan, math.nan)
    needs_column = file.excluded_intervals or (columns.has_times and lower != upper)
    if config.time is not None and file.time_kind and needs_column and not request.is_prediction:
        columns = columns._replace(
            time_kind=file.time_kind, excluded_intervals=file.excluded_intervals
        )
        return open_format(request._replace(columns=columns))
    # Inspection chooses the types of a derived time, which other files may need.
    if config.time and not (columns.features.is_provisional and config.time in config.derived):
        config = replace(config, time=None)
    cursor = open_format(request._replace(config=config, columns=columns._replace(has_times=False)))
    return _ConstantTimeCursor(cursor, lower) if columns.has_times else cursor


class _ConstantTimeCursor:
    def __init__(self, cursor: Cursor, time: float) -> None:
        self._cursor = cursor
        self._time = time

    def prefetch_until(self, end: int) -> None:
        self._cursor.prefetch_until(end)

    def describe_layout(self) -> Layout:
        return self._cursor.describe_layout()

    def read_rows(self, start: int, end: int) -> Iterator[RowBatch]:
        import numpy as np

        for batch in self._cursor.read_rows(start, end):
            yield dataclasses.replace(batch, times=np.full(batch.row_count, self._time, np.float64))
