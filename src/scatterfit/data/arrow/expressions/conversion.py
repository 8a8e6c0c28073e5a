"""Converts a column, however its format stores it, to the type that an expression expects.

A conversion is exact or fails, so an expression sees the same value in every format.
"""

from collections.abc import Callable

import pyarrow as pa
import pyarrow.compute as pc

from scatterfit.data.arrow.columns import STRING_TYPES, ColumnTypeError, convert_numbers
from scatterfit.data.arrow.lists import flatten_lists, is_list_type
from scatterfit.data.features.notations import NULL_MARKERS

LIST_SUFFIX = "[]"

_NULL_STRINGS = pa.array([b"", *NULL_MARKERS], pa.large_binary())
_MAX_EXACT_FLOAT = 2.0**53
_TIMESTAMP = pa.timestamp("us")
_INSTANT = pa.timestamp("us", "UTC")
_TIMESTAMP_REWRITES = (
    (r"^(\d{4}-\d\d-\d\d)$", r"\1 00:00"),
    (r"(\.\d{6})\d+", r"\1"),
    (r" ?(?:UTC|Z)$", ""),
    (r"(:[\d.]+) ([+-][\d:]+)$", r"\1\2"),
    (r"([T ][\d:.]+)$", r"\1Z"),
)
"""From the notations of an instant to the one that Arrow parses. Without a zone, it is UTC."""


def convert_column(array: pa.Array, type_name: str) -> pa.Array:
    """Return `array` as a `ColumnType`, or raise `ColumnTypeError`. NaN, an empty string and the
    null markers of text become null."""
    try:
        return _convert_values(array, type_name)
    except (pa.ArrowInvalid, pa.ArrowNotImplementedError) as error:
        raise ColumnTypeError(str(error)[:200]) from None


def _convert_values(array: pa.Array, type_name: str) -> pa.Array:
    array = _normalize_values(array)
    if type_name.endswith(LIST_SUFFIX):
        return _convert_lists(array, type_name.removesuffix(LIST_SUFFIX))
    arrow_type, convert = _CONVERSIONS[type_name]
    if array.null_count == len(array):
        return pa.nulls(len(array), arrow_type)
    return array if array.type == arrow_type else convert(array)


def _normalize_values(array: pa.Array) -> pa.Array:
    """Reduce the representations of strings and of fractions to one each."""
    kind = array.type
    if pa.types.is_dictionary(kind):
        entries = array.dictionary
        entries = entries.cast(pa.large_binary()) if entries.type in STRING_TYPES else entries
        return _normalize_values(entries.take(array.indices))
    if kind in STRING_TYPES:
        array = array.cast(pa.large_binary())
        # The cast from bytes checks UTF-8.
        return _set_null(array, pc.is_in(array, _NULL_STRINGS)).cast(pa.large_string())
    if pa.types.is_floating(kind):
        if kind != pa.float64():  # The float32 0.1 equals the 0.1 of text and of a literal.
            array = array.cast(pa.string()).cast(pa.float64())
        return _set_null(array, pc.is_nan(array))
    return array.cast(pa.large_string()) if pa.types.is_decimal(kind) else array


def _set_null(array: pa.Array, mask: pa.Array) -> pa.Array:
    return pc.if_else(mask, None, array) if mask.true_count else array


def _convert_lists(array: pa.Array, element_type_name: str) -> pa.Array:
    if array.null_count == len(array):
        return pa.nulls(len(array), pa.large_list(_CONVERSIONS[element_type_name][0]))
    _check_type(array, is_list_type(array.type))
    offsets, elements = flatten_lists(array)
    values = _convert_values(elements, element_type_name)
    return pa.LargeListArray.from_arrays(offsets, values, mask=array.is_null())


def _convert_to_float(array: pa.Array) -> pa.Array:
    if array.type != pa.large_string():
        _check_type(array, pa.types.is_integer(array.type) or array.type == pa.bool_())
        return array.cast(pa.float64())
    numbers, is_valid = convert_numbers(array)
    assert is_valid is not None
    # A numeric feature may be a time, but an expression must not take it for a number.
    is_time = pc.match_substring_regex(array, r"\d[-:]\d").fill_null(False)
    is_valid &= ~is_time.to_numpy(zero_copy_only=False)
    if not is_valid.all():
        value = array[int(is_valid.argmin())].as_py()
        raise ColumnTypeError(f"{value!r:.40} is not a number")
    return pa.array(numbers, from_pandas=True)


def _convert_to_integer(array: pa.Array) -> pa.Array:
    if pa.types.is_integer(array.type):
        return array.cast(pa.int64())
    if array.type == pa.large_string() and not _has_only_digits(array):
        array = _convert_to_float(array)
    if array.type == pa.float64() and pc.greater_equal(pc.abs(array), _MAX_EXACT_FLOAT).true_count:
        raise ColumnTypeError("a floating-point value is too large to be an exact integer")
    _check_type(array, array.type in (pa.large_string(), pa.float64(), pa.bool_()))
    return array.cast(pa.int64())


def _has_only_digits(array: pa.Array) -> bool:
    return not pc.ascii_is_decimal(pc.ascii_ltrim(array, "-")).false_count


def _convert_to_boolean(array: pa.Array) -> pa.Array:
    numbers = _convert_to_integer(array)
    others = numbers.filter(pc.not_equal(pc.bit_wise_and(numbers, -2), 0))
    if len(others):
        raise ColumnTypeError(f"{others[0]} is not a boolean")
    return numbers.cast(pa.bool_())


def _convert_to_timestamp(array: pa.Array) -> pa.Array:
    if array.type == pa.large_string():
        return _parse_instants(array).cast(_TIMESTAMP)
    _check_type(array, pa.types.is_timestamp(array.type) or pa.types.is_date(array.type))
    options = pc.CastOptions(_TIMESTAMP, allow_time_truncate=True)
    return array.cast(options=options)


def _parse_instants(array: pa.Array) -> pa.Array:
    for arrow_type in (_INSTANT, _TIMESTAMP):
        try:
            # A failing cast is slow for every value, so one value selects the notation.
            array.drop_null()[:1].cast(arrow_type)
            return array.cast(arrow_type)
        except pa.ArrowInvalid:
            continue
    for pattern, replacement in _TIMESTAMP_REWRITES:
        array = pc.replace_substring_regex(array, pattern, replacement)
    return array.cast(_INSTANT)


def _convert_to_date(array: pa.Array) -> pa.Array:
    timestamps = _convert_to_timestamp(array)
    dates = timestamps.cast(pa.date32())
    others = timestamps.filter(pc.not_equal(dates.cast(_TIMESTAMP), timestamps))
    if len(others):
        raise ColumnTypeError(f"{others.cast(pa.string())[0]} is not a date")
    return dates


def _convert_to_string(array: pa.Array) -> pa.Array:
    """A reader that infers types turns the strings of a few rows into numbers."""
    _check_type(array, pa.types.is_integer(array.type) or array.type == pa.float64())
    integers = array if pa.types.is_integer(array.type) else _convert_to_integer(array)
    return integers.cast(pa.large_string())


def _refuse_conversion(array: pa.Array) -> pa.Array:
    raise ColumnTypeError(f"it has the type {array.type}")


def _check_type(array: pa.Array, is_convertible: bool) -> None:
    if not is_convertible:
        _refuse_conversion(array)


_CONVERSIONS: dict[str, tuple[pa.DataType, Callable[[pa.Array], pa.Array]]] = {
    "boolean": (pa.bool_(), _convert_to_boolean),
    "integer": (pa.int64(), _convert_to_integer),
    "float": (pa.float64(), _convert_to_float),
    "date": (pa.date32(), _convert_to_date),
    "timestamp": (_TIMESTAMP, _convert_to_timestamp),
    "string": (pa.large_string(), _convert_to_string),
    "verbatim": (pa.large_string(), _refuse_conversion),
}
