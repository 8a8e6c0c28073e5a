"""Applies the label cutoff to a cursor, or gives its rows a feature's time. Imports no kernel."""

import dataclasses
from collections.abc import Callable

from msgspec.structs import replace

from scatterfit.config.times import MICROSECONDS_PER_HOUR
from scatterfit.core.input_files import InputFile
from scatterfit.core.rows import RowBatch
from scatterfit.data.formats.interface import Cursor, RowRequest
from scatterfit.data.formats.mapped_cursor import MappedCursor
from scatterfit.data.labels.maturity import get_open_start
from scatterfit.data.order.times import MAX_TIME

OpenCursor = Callable[[RowRequest], Cursor]


def open_label_cursor(file: InputFile, request: RowRequest, open_cursor: OpenCursor) -> Cursor:
    """Return a cursor that applies `finish_labels` and obeys `Columns.time_field_index`.

    The cutoff does not apply to a `file` without instants, which only a holdout may have.
    """
    has_cutoff = file.time_kind == "instant" and not request.is_prediction
    open_start = get_open_start(request.config) if has_cutoff else None
    has_trained_heads = has_cutoff and len(file.trained_intervals) == request.columns.label_count
    needs_times = open_start is not None or has_trained_heads

    def finish_batch(batch: RowBatch) -> RowBatch:
        if not needs_times and batch.label_flags is None:
            return batch
        from scatterfit.data.labels.flags import finish_labels, mark_trained_rows

        if has_trained_heads:
            batch = mark_trained_rows(batch, file.trained_intervals)
        batch = finish_labels(batch, request.config, open_start)
        keeps_times = not needs_times or request.columns.has_times
        return batch if keeps_times else dataclasses.replace(batch, times=None)

    if needs_times:
        cursor = open_cursor(request._replace(columns=request.columns._replace(has_times=True)))
    elif (index := request.columns.time_field_index) is not None:
        cursor = _open_with_field_times(request, index, open_cursor)
    else:
        cursor = open_cursor(request)
    return MappedCursor(cursor, finish_batch)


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
