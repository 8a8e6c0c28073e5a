"""Applies the label cutoff to a cursor, or gives its rows a feature's time. Imports no kernel."""

import dataclasses
from collections.abc import Callable

from msgspec.structs import replace

from scatterfit.config.times import MICROSECONDS_PER_HOUR
from scatterfit.core.input_files import InputFile
from scatterfit.core.rows import RowBatch
from scatterfit.data.formats.interface import Cursor, RowRequest
from scatterfit.data.formats.mapped_cursor import MappedCursor
from scatterfit.data.labels.maturity import drop_open_rows, get_open_start
from scatterfit.data.order.times import MAX_TIME

OpenCursor = Callable[[RowRequest], Cursor]


def open_label_cursor(file: InputFile, request: RowRequest, open_cursor: OpenCursor) -> Cursor:
    """Return a cursor that obeys `data.label_cutoff` and `Columns.time_field_index`.

    The cutoff does not apply to a `file` without instants, which only a holdout may have.
    """
    open_start = get_open_start(request.config)
    if open_start is not None and file.time_kind == "instant" and not request.is_prediction:
        return _open_closed_rows(request, open_start, open_cursor)
    if (index := request.columns.time_field_index) is not None:
        return _open_with_field_times(request, index, open_cursor)
    return open_cursor(request)


def _open_closed_rows(request: RowRequest, open_start: int, open_cursor: OpenCursor) -> Cursor:
    def select_closed_rows(batch: RowBatch) -> RowBatch:
        batch = drop_open_rows(batch, open_start)
        return batch if request.columns.has_times else dataclasses.replace(batch, times=None)

    columns = request.columns._replace(has_times=True)
    return MappedCursor(open_cursor(request._replace(columns=columns)), select_closed_rows)


def _open_with_field_times(request: RowRequest, index: int, open_cursor: OpenCursor) -> Cursor:
    options = request.columns.options
    scale = MICROSECONDS_PER_HOUR / request.columns.features.fields[index].units_per_hour

    def copy_times(batch: RowBatch) -> RowBatch:
        values = batch.numeric_values
        assert values is not None
        times = (scale * values[:, index].astype("float64")).clip(-MAX_TIME, MAX_TIME)
        values = values if options.has_numeric_values else None
        return dataclasses.replace(batch, times=times, numeric_values=values)

    columns = request.columns._replace(
        options=replace(options, has_numeric_values=True), has_times=False
    )
    return MappedCursor(open_cursor(request._replace(columns=columns)), copy_times)
