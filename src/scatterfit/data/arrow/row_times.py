"""Converts the column of `data.time` to `RowBatch.times`, and selects rows by it."""

from collections.abc import Mapping, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from scatterfit.core.input_files import TimeInterval, TimeKind
from scatterfit.data.arrow.column_selection import filter_rows
from scatterfit.data.arrow.columns import (
    STRING_TYPES,
    ColumnTypeError,
    convert_numbers,
    get_null_mask,
    get_strings,
    replace_views,
    view_numbers,
)
from scatterfit.data.features.instant_kernels import parse_instants

Times = NDArray[np.float64]
Indices = NDArray[np.int64]
Mask = NDArray[np.bool_]

MAX_EXACT_TIME = 4 * 10**18
"""Up to this magnitude, each integer has its own rank. Epoch nanoseconds reach it in 2096."""

_MIN_INTEGRAL_TIME = 2**52
"""From here on, every double is an integer."""
_MAX_RANK = 2**63 - 2
_INTEGER_PATTERN = r"^ *\+?(?P<digits>-?[0-9]+)(?:\.0*)? *$"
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
    is_instant_text = value_type in STRING_TYPES and kind == "instant"
    if is_instant_text and np.isfinite(times := _parse_text(array)).all():
        return times, np.ones(len(array), np.bool_)
    try:
        numbers, is_parsed = convert_numbers(array)
    except ColumnTypeError:
        return np.full(len(array), np.nan), np.zeros(len(array), np.bool_)
    is_missing = np.isnan(numbers) if is_parsed is None else np.isnan(numbers) & is_parsed
    if value_type in STRING_TYPES:  # Feature version 1 parses only plain numbers.
        times = times if is_instant_text else convert_numbers(array, version=1)[0]
    elif is_instant_type(value_type) == (kind == "instant"):
        times = numbers * 1e6 if kind == "instant" else numbers
    else:
        times = np.full(len(array), np.nan)
    has_time = np.isfinite(times)
    return np.where(has_time, times, np.nan), has_time | is_missing


def rank_times(array: pa.Array, times: Times) -> Indices:
    """Return integers in the order of the plain numbers `array`, which `times` has as doubles.

    Equal numbers have one rank in every type, and that of NaN is arbitrary. Raises
    `ColumnTypeError` for an integer beyond `MAX_EXACT_TIME` that no double holds.
    """
    magnitudes = np.abs(times)
    ranks = magnitudes.view(np.int64).copy()
    first_rank = np.float64(_MIN_INTEGRAL_TIME).view(np.int64) - _MIN_INTEGRAL_TIME
    rows = np.flatnonzero((magnitudes >= _MIN_INTEGRAL_TIME) & (magnitudes <= MAX_EXACT_TIME))
    if len(rows):
        integers = _select_integers(array, rows).cast(pa.int64())
        exact_times = pc.coalesce(integers, times[rows].astype(np.int64))
        ranks[rows] = first_rank + np.abs(view_numbers(exact_times))
    if len(rows := np.flatnonzero(magnitudes > MAX_EXACT_TIME)):
        for value in _select_integers(array, rows).drop_null().unique().to_pylist():
            if int(value) != float(value):
                raise ColumnTypeError(
                    f"has the integer {value}, but data.time orders the records of a data.row_id "
                    f"exactly only up to {MAX_EXACT_TIME:.0e}; derive a timestamp or a smaller "
                    "number from it"
                )
        last_rank = first_rank + MAX_EXACT_TIME
        distances = ranks[rows] - np.float64(MAX_EXACT_TIME).view(np.int64)
        ranks[rows] = last_rank + distances.clip(max=_MAX_RANK - last_rank)
    return np.where(times < 0, -ranks, ranks)


def _select_integers(array: pa.Array, rows: Indices) -> pa.Array:
    """Return the `rows` of `array` as integers or as their digits, and any other value as null."""
    values = replace_views(array).take(rows)
    values = values.dictionary_decode() if pa.types.is_dictionary(values.type) else values
    if pa.types.is_integer(values.type):
        return values
    if pa.types.is_floating(values.type):
        return pa.nulls(len(rows), pa.int64())
    return pc.extract_regex(values.cast(pa.large_string()), _INTEGER_PATTERN).flatten()[0]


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
    times: Times = (counts // 1000 if unit == "ns" else counts).astype(np.float64)
    if unit in _UNIT_MICROSECONDS:
        times *= _UNIT_MICROSECONDS[unit]
    if array.null_count:
        times[get_null_mask(array)] = np.nan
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
