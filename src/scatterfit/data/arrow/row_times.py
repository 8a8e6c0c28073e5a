"""Converts the column of `data.time` to `RowBatch.times`, and selects rows by it."""

from collections.abc import Mapping, Sequence

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from scatterfit.core.input_files import TimeInterval, TimeKind
from scatterfit.data.arrow.column_selection import filter_rows
from scatterfit.data.arrow.columns import (
    STRING_TYPES,
    ColumnTypeError,
    convert_numbers,
    get_strings,
    replace_views,
    view_numbers,
)
from scatterfit.data.features.instant_kernels import parse_instants

Times = NDArray[np.float64]
Indices = NDArray[np.int64]
Mask = NDArray[np.bool_]

_UNIT_MICROSECONDS = {"s": 1e6, "ms": 1e3}


def is_instant_type(kind: pa.DataType) -> bool:
    """Return whether `kind` is a date or a timestamp."""
    return bool(pa.types.is_timestamp(kind) or pa.types.is_date(kind))


def convert_times(array: pa.Array, kind: TimeKind) -> tuple[Times, Mask]:
    """Return the times, and whether each value is missing or has `kind`. All others are NaN.

    An instant is rounded down to its microsecond.
    """
    value_type = array.type.value_type if pa.types.is_dictionary(array.type) else array.type
    if pa.types.is_timestamp(value_type) and kind == "instant":
        return _convert_timestamps(array), np.ones(len(array), np.bool_)
    try:
        numbers, is_parsed = convert_numbers(array)
    except ColumnTypeError:
        return np.full(len(array), np.nan), np.zeros(len(array), np.bool_)
    is_missing = np.isnan(numbers) if is_parsed is None else np.isnan(numbers) & is_parsed
    if value_type in STRING_TYPES:  # Feature version 1 parses only plain numbers.
        times = _parse_text(array) if kind == "instant" else convert_numbers(array, version=1)[0]
    elif is_instant_type(value_type) == (kind == "instant"):
        times = numbers * 1e6 if kind == "instant" else numbers
    else:
        times = np.full(len(array), np.nan)
    has_time = np.isfinite(times)
    return np.where(has_time, times, np.nan), has_time | is_missing


def _parse_text(array: pa.Array) -> Times:
    if pa.types.is_dictionary(array.type):
        array = replace_views(array.dictionary).take(array.indices)
    return parse_instants(*get_strings(array))


def _convert_timestamps(array: pa.Array) -> Times:
    if pa.types.is_dictionary(array.type):
        if not array.null_count and len(array.dictionary) <= 4 * len(array):
            return _convert_timestamps(array.dictionary).take(view_numbers(array.indices))
        array = array.dictionary.take(array.indices)
    counts = view_numbers(array.view(pa.int64()))
    unit = array.type.unit
    times: Times = (counts // 1000 if unit == "ns" else counts) * _UNIT_MICROSECONDS.get(unit, 1.0)
    if array.null_count:
        times[view_numbers(array.is_null().cast(pa.uint8())).view(np.bool_)] = np.nan
    return times


def drop_excluded_rows(
    arrays: Mapping[str, pa.Array],
    row_indices: Indices,
    name: str,
    excluded: Sequence[TimeInterval],
) -> tuple[Mapping[str, pa.Array], Indices]:
    """Apply `InputFile.excluded_intervals` to the column `name`, as a filter would.

    `row_indices` has a further last element. A row with an invalid time stays, and is malformed.
    """
    times, is_valid = convert_times(arrays[name], "instant")
    is_outside = np.searchsorted(np.ravel(excluded), times, side="right") % 2 == 0
    is_kept = (is_outside & ~np.isnan(times)) | ~is_valid
    if is_kept.all():
        return arrays, row_indices
    mask = pa.array(is_kept)
    kept_arrays = {key: filter_rows(array, mask) for key, array in arrays.items()}
    return kept_arrays, row_indices[np.append(is_kept, True)]
