"""Converts a column, however its source stores it, to the type that it had in training.

A column that has that type passes unchanged. Any other becomes the widest Arrow type of the same
family, or is refused if a value would change. The engine's cast then narrows it, or overflows.
"""

import json
from collections.abc import Callable
from typing import Any

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from duckdb.sqltypes import DuckDBPyType
from numpy.typing import NDArray

from scatterfit.config.features import InputType
from scatterfit.data.arrow.columns import STRING_TYPES, ColumnTypeError, convert_numbers
from scatterfit.data.arrow.lists import flatten_lists, is_list_type
from scatterfit.data.arrow.maps import flatten_map, get_map_value_type, is_map_type, look_up_key
from scatterfit.data.expressions.queries import TypedArray, parse_type, run_query
from scatterfit.data.features.notations import NULL_MARKERS

NUMBER_PATTERN = r"(?i)^ *[-+]?(\d+\.?\d*|\.\d+)(e[-+]?\d+)? *$"

_SQL_TYPE_NAMES = {
    "boolean": "BOOLEAN",
    "integer": "BIGINT",
    "float": "DOUBLE",
    "date": "DATE",
    "timestamp": "TIMESTAMP",
    "string": "VARCHAR",
    "verbatim": "VARCHAR",
}
_NULL_MARKERS = pa.array([b"", *NULL_MARKERS], pa.large_binary())
_TEXT_NULL_MARKERS = pa.array([b"", rb"\N"], pa.large_binary())
"""The markers that are no ordinary string."""
_MAX_EXACT_FLOAT = 2.0**53
_FLOAT_TOLERANCE = 1e-14
"""The relative error up to which a float, such as 0.1 + 0.2, stands for a decimal."""
_GUARD_DIGIT_COUNT = 6
"""So does a difference such as 20 - 19.99, if it is exact to this many further decimal places."""
_MAX_DECIMAL_PRECISION = 76
_TIMESTAMP = pa.timestamp("us")
_INSTANT = pa.timestamp("us", "UTC")
TIMESTAMP_REWRITES = (
    (r"^(\d{4})[/. ](\d\d?)[/. ]", r"\1-\2-"),
    (r" ?(?:UTC|Z)$", ""),
    (r" ([+-][\d:]+)$", r"\1"),
    (r"([T ]\d\d)([+-][\d:]+|)$", r"\1:00\2"),
)
"""From the notations of an instant to those that the engine parses."""


class InvalidValuesError(ColumnTypeError):
    """Strings are no value of a type, nor of any wider one."""

    def __init__(self, strings: pa.Array, is_invalid: NDArray[np.bool_], expected: str) -> None:
        self.is_invalid = is_invalid
        self._strings = strings
        self._expected = expected
        super().__init__(self.describe_value(0))

    def describe_value(self, index: int) -> str:
        """Return the cause of an error about the invalid string with the rank `index`."""
        value = self._strings.filter(self.is_invalid)[index].as_py()
        return f"{value!r:.60} is not {self._expected}"

    def group_by_list(self, offsets: NDArray[np.int64]) -> "InvalidValuesError":
        """Return the error of the lists with `offsets` whose elements have raised this one."""
        indices = np.flatnonzero(self.is_invalid)
        starts = np.searchsorted(indices, offsets)
        strings = self._strings.take(indices[np.minimum(starts[:-1], len(indices) - 1)])
        return type(self)(strings, np.diff(starts) > 0, self._expected)


class InvalidEncodingError(InvalidValuesError):
    """Strings are not UTF-8, so no type can hold them."""


def resolve_column_type(column_type: str) -> InputType:
    """Return the SQL type of a `ColumnType`."""
    name, bracket, _ = column_type.partition("[")
    return InputType(_SQL_TYPE_NAMES[name] + "[]" * bool(bracket), True, name == "verbatim")


def convert_column(array: pa.Array, input_type: InputType, is_exact: bool = True) -> TypedArray:
    """Return `array` as an argument of the type `input_type`, or raise `ColumnTypeError`.

    Without `is_exact`, as before feature version 4, the engine's lenient casts apply to decimals,
    durations and JSON.
    """
    is_version_2 = input_type.is_version_2
    input_type = resolve_column_type(input_type.name) if is_version_2 else input_type
    try:
        converter = _Converter(input_type, is_version_2, is_exact)
        converted = converter.convert(array, parse_type(input_type.name))
    except (pa.ArrowInvalid, pa.ArrowNotImplementedError, pa.ArrowTypeError) as error:
        raise ColumnTypeError(str(error)[:200]) from None
    return TypedArray(converted, input_type.name)


def decode_strings(array: pa.Array, null_markers: pa.Array = _NULL_MARKERS) -> pa.Array:
    """Return any array of strings as `large_string`, with null instead of `null_markers`."""
    array = _decode_dictionary(array).cast(pa.large_binary())
    return _decode_utf8(_set_null(array, pc.is_in(array, null_markers)))


def _decode_utf8(array: pa.Array) -> pa.Array:
    """Return `large_binary` as `large_string`, or raise `InvalidValuesError`."""
    try:
        return array.cast(pa.large_string())
    except pa.ArrowInvalid:
        values = array.fill_null(b"").to_pylist()
        is_invalid = np.array([value.decode(errors="ignore").encode() != value for value in values])
        raise InvalidEncodingError(array, is_invalid, "UTF-8; convert the file to UTF-8") from None


def decode_tokens(array: pa.Array) -> pa.Array:
    """Like `decode_strings`, without the spaces around a number, a time or a null marker."""
    strings = _decode_dictionary(array).cast(pa.large_binary()).view(pa.large_string())
    return decode_strings(pc.ascii_trim_whitespace(strings))


def get_value_type(array: pa.Array) -> pa.DataType:
    """Return the type of the values of `array`, which may be a dictionary."""
    return array.type.value_type if pa.types.is_dictionary(array.type) else array.type


class _Converter:
    def __init__(self, input_type: InputType, is_version_2: bool, is_exact: bool) -> None:
        self._input_type = input_type
        self._is_version_2 = is_version_2
        self._is_exact = is_exact

    def convert(self, array: pa.Array, target: DuckDBPyType) -> pa.Array:
        if pa.types.is_dictionary(array.type) and array.dictionary.null_count:
            array = array.dictionary_decode()  # `null_count` ignores null entries.
        if array.null_count == len(array):
            return pa.nulls(len(array))
        if isinstance(array.type, pa.BaseExtensionType):
            is_uuid = array.type == pa.uuid()
            return array if is_uuid else self.convert(array.storage, target)
        is_string = get_value_type(array) in STRING_TYPES
        if target.id in ("varchar", "blob", "uuid") and is_string:
            return self._convert_strings(array, target)
        array = decode_tokens(array) if is_string else self._normalize_values(array, target)
        if target.id in ("list", "map", "struct"):
            return self._convert_nested(array, target)
        if array.null_count == len(array):
            return pa.nulls(len(array))
        if target.id == "varchar":
            _check_type(array, not self._input_type.is_verbatim)
            if self._is_exact and pa.types.is_struct(array.type):
                return _format_json(array)
            if is_map_type(array.type):
                return _format_maps(array)
        if self._is_exact and target.id == "decimal":
            _check_scale(array, target)
        if self._is_exact and target.id == "interval" and is_string:
            return _parse_durations(array)
        # "timestamp with time zone", "utinyint" and so on have the conversion of their family.
        family = next((name for name in _CONVERSIONS if name in target.id), None)
        return array if family is None else _CONVERSIONS[family](array, target)

    def _convert_strings(self, array: pa.Array, target: DuckDBPyType) -> pa.Array:
        if target.id == "blob" or (target.id == "uuid" and "binary" in str(array.type)):
            return _decode_dictionary(array).cast(pa.large_binary())
        if self._input_type.has_integers:
            return pc.replace_substring_regex(decode_tokens(array), r"^(-?\d+)\.0*$", r"\1")
        if self._input_type.is_text:
            return decode_strings(
                array, _NULL_MARKERS if self._is_version_2 else _TEXT_NULL_MARKERS
            )
        if get_value_type(array) not in (pa.string(), pa.large_string()):
            array = _decode_dictionary(array).cast(pa.large_string())
        try:
            array.validate(full=True)
        except pa.ArrowInvalid:
            return _decode_utf8(array.cast(pa.large_binary()))
        return array

    def _normalize_values(self, array: pa.Array, target: DuckDBPyType) -> pa.Array:
        array = _decode_dictionary(array)
        if not pa.types.is_floating(array.type):
            return array
        if array.type != pa.float64() and target.id != "float":
            # A frame that was narrowed to float32 still has the 0.1 of training.
            array = array.cast(pa.string()).cast(pa.float64())
        has_markers = self._input_type.is_text or self._input_type.has_integers
        return _set_null(array, pc.is_nan(array)) if has_markers else array

    def _convert_nested(self, array: pa.Array, target: DuckDBPyType) -> pa.Array:
        children: dict[str, Any] = dict(target.children)
        mask = array.is_null() if array.null_count else None
        if target.id == "list":
            if pa.types.is_map(array.type):
                array = array.cast(pa.list_(array.type.field(0)))
            _check_type(array, is_list_type(array.type))
            offsets, elements = flatten_lists(array)
            values = self._convert_elements(elements, children["child"], offsets)
            return pa.LargeListArray.from_arrays(offsets, values, mask=mask)
        if array.type == pa.large_string():  # An object of JSON lines.
            if not self._is_exact:
                return _parse_json(array, target)
            return self.convert(_parse_json(array, _replace_scalar_types(target)), target)
        if target.id == "map":
            offsets, *entries = flatten_map(array)
            if not len(entries[0]):  # Arrow has no map with keys of the null type.
                return run_query(
                    f"if(c0, MAP {{}}::{target}, NULL)", [TypedArray(array.is_valid())], len(array)
                ).array
            keys, values = map(self._convert_elements, entries, children.values(), [offsets] * 2)
            return pa.MapArray.from_arrays(offsets.astype(np.int32), keys, values, mask=mask)
        if is_map_type(array.type):  # As in JSON, the letter case of a key matters.
            fields = [look_up_key(array, name) for name in children]
        else:
            _check_type(array, pa.types.is_struct(array.type))
            names = (field.name.casefold() for field in array.type)
            stored = dict(zip(names, array.flatten(), strict=True))
            fields = [stored.get(name.casefold(), pa.nulls(len(array))) for name in children]
        converted = list(map(self._convert_child, fields, children.values()))
        return pa.StructArray.from_arrays(converted, list(children), mask=mask)

    def _convert_elements(
        self, array: pa.Array, target: DuckDBPyType, offsets: NDArray[np.int64]
    ) -> pa.Array:
        try:
            return self._convert_child(array, target)
        except InvalidValuesError as error:
            raise error.group_by_list(offsets) from None

    def _convert_child(self, array: pa.Array, target: DuckDBPyType) -> pa.Array:
        """DuckDB 2.0 computes `list_has_any` and others wrongly on a nested dictionary."""
        array = self.convert(array, target)
        return array.dictionary_decode() if pa.types.is_dictionary(array.type) else array


def _parse_json(array: pa.Array, target: DuckDBPyType) -> pa.Array:
    structure = json.dumps(str(target)).replace("'", "''")
    return run_query(f"from_json(c0, '{structure}')", [TypedArray(array)], len(array)).array


def _replace_scalar_types(kind: DuckDBPyType) -> DuckDBPyType:
    """Return `kind` with strings as its scalars. `from_json` would round others, or drop them."""
    if kind.id not in ("list", "map", "struct"):
        return kind if kind.id == "varchar" else parse_type("VARCHAR")
    children: dict[str, Any] = dict(kind.children)
    types = {name: _replace_scalar_types(child) for name, child in children.items()}
    if kind.id == "struct":
        return duckdb.struct_type(types)
    return parse_type(("{}[]" if kind.id == "list" else "MAP({}, {})").format(*types.values()))


def _format_json(array: pa.Array) -> pa.Array:
    """Omit null members, because a struct also has the keys of the other rows of its source."""
    sql = "if(c0 IS NULL, NULL, json_merge_patch('{}', to_json(c0)))"
    return run_query(sql, [TypedArray(array)], len(array)).array


def _format_maps(array: pa.Array) -> pa.Array:
    """Unlike a struct, a map has only the keys of its own row."""
    is_map = pa.types.is_map(array.type)
    _check_type(array, is_map or not _has_entry_lists(get_map_value_type(array.type)))
    sql = "to_json(c0)" if is_map else "to_json(map_from_entries(c0))"
    return run_query(sql, [TypedArray(array)], len(array)).array


def _has_entry_lists(kind: pa.DataType) -> bool:
    """Inside an object, a list of entries may stand for a map or for an array."""
    children = (kind.field(index).type for index in range(kind.num_fields))
    return is_map_type(kind) or any(map(_has_entry_lists, children))


def _decode_dictionary(array: pa.Array) -> pa.Array:
    if not pa.types.is_dictionary(array.type):
        return array
    entries = array.dictionary
    is_string = entries.type in STRING_TYPES  # `take` has no kernel for view types.
    return (entries.cast(pa.large_binary()) if is_string else entries).take(array.indices)


def _set_null(array: pa.Array, mask: pa.Array) -> pa.Array:
    return pc.if_else(mask, None, array) if mask.true_count else array


def _convert_to_float(array: pa.Array, target: DuckDBPyType | None = None) -> pa.Array:
    if pa.types.is_floating(array.type):
        return array.cast(pa.float32()) if array.type == pa.float16() else array
    if pa.types.is_integer(array.type) or array.type == pa.bool_():
        return array.cast(pa.float64())
    _check_type(array, array.type == pa.large_string() or pa.types.is_decimal(array.type))
    array = array.cast(pa.large_string())
    numbers, is_valid = convert_numbers(array)
    assert is_valid is not None
    # A numeric feature may be a time, but an expression must not take it for a number.
    is_time = pc.match_substring_regex(array, r"\d[-:]\d").fill_null(False)
    is_valid &= ~is_time.to_numpy(zero_copy_only=False)
    if not is_valid.all():
        raise InvalidValuesError(array, ~is_valid, "a number")
    # The parser of numeric features decides what is a number, but it is not correctly rounded.
    decimals = _set_null(array, pc.invert(pc.match_substring_regex(array, NUMBER_PATTERN)))
    exact = pc.ascii_trim(decimals, " ").cast(pa.float64())
    return pc.coalesce(exact, pa.array(numbers, from_pandas=True))


def _convert_to_integer(array: pa.Array, target: DuckDBPyType | None = None) -> pa.Array:
    if pa.types.is_integer(array.type):
        return array
    if pa.types.is_decimal(array.type):
        array = array.cast(pa.large_string())
    if array.type == pa.large_string():
        if not pc.ascii_is_decimal(pc.ascii_ltrim(array, "-")).false_count:
            return array if str(target) in ("HUGEINT", "UBIGINT") else array.cast(pa.int64())
        array = _convert_to_float(array)
    _check_type(array, pa.types.is_floating(array.type) or array.type == pa.bool_())
    return _check_exact_floats(array).cast(pa.int64())


def _convert_to_decimal(array: pa.Array, target: DuckDBPyType) -> pa.Array:
    if pa.types.is_decimal256(array.type) or pa.types.is_floating(array.type):
        return _check_exact_floats(array).cast(pa.large_string())
    return array


def _check_scale(array: pa.Array, target: DuckDBPyType) -> None:
    """The engine's cast to the decimal type `target` would round."""
    scale: Any = dict(target.children)["scale"]
    if pa.types.is_decimal(array.type) and array.type.scale > scale:
        values = array.cast(pa.decimal256(_MAX_DECIMAL_PRECISION, array.type.scale))
        is_rounded = pc.not_equal(pc.round(values, scale), values)
    elif pa.types.is_floating(array.type) or array.type == pa.large_string():
        values = _convert_to_float(array)
        # Arrow's rounding to more than 10 decimal places is inexact.
        units = pc.multiply(values, 10.0**scale)
        errors = pc.abs(pc.subtract(pc.floor(pc.add(units, 0.5)), units))
        tolerances = pc.multiply(pc.abs(units), _FLOAT_TOLERANCE)
        is_rounded = pc.greater(errors, pc.add(tolerances, 0.1**_GUARD_DIGIT_COUNT))
    else:
        return
    if is_rounded.true_count:
        raise ColumnTypeError(f"{array.filter(is_rounded)[0]} has more than {scale} decimal places")


def _check_exact_floats(array: pa.Array) -> pa.Array:
    if pa.types.is_floating(array.type):
        array = _set_null(array, pc.is_nan(array))
        if pc.greater_equal(pc.abs(array), _MAX_EXACT_FLOAT).true_count:
            raise ColumnTypeError("a floating-point value is too large to be exact")
    return array


def _convert_to_boolean(array: pa.Array, target: DuckDBPyType) -> pa.Array:
    if array.type == pa.bool_():
        return array
    if array.type == pa.large_string():
        words = pc.index_in(pc.ascii_lower(array), pa.array(["no", "yes"], array.type))
        array = pc.coalesce(words.cast(array.type), array)
    numbers = _convert_to_integer(array).cast(pa.int64())
    others = numbers.filter(pc.not_equal(pc.bit_wise_and(numbers, -2), 0))
    if len(others):
        raise ColumnTypeError(f"{others[0]} is not a boolean")
    return numbers.cast(pa.bool_())


def _convert_to_timestamp(array: pa.Array, target: DuckDBPyType) -> pa.Array:
    """A timestamp without a zone is in UTC."""
    if array.type == pa.large_string():
        array = _parse_instants(array)
    _check_type(array, pa.types.is_timestamp(array.type) or pa.types.is_date(array.type))
    zone = "UTC" if "zone" in target.id or "tz" in target.id else None
    kind = pa.timestamp("ns" if target.id.endswith("_ns") else "us", zone)
    return array.cast(options=pc.CastOptions(kind, allow_time_truncate=True))


def _parse_instants(array: pa.Array) -> pa.Array:
    for arrow_type in (_INSTANT, _TIMESTAMP):
        try:
            # A failing cast is slow for every value, so one value selects the notation.
            array.drop_null()[:1].cast(arrow_type)
            return array.cast(arrow_type)
        except pa.ArrowInvalid:
            continue
    for pattern, replacement in TIMESTAMP_REWRITES:
        array = pc.replace_substring_regex(array, pattern, replacement)
    sql = r"if(regexp_matches(c0, '^\d{4}-\d\d?-\d'), TRY_CAST(c0 AS TIMESTAMPTZ), NULL)"
    instants = run_query(sql, [TypedArray(array)], len(array)).array
    if instants.null_count > array.null_count:
        is_invalid = pc.and_(instants.is_null(), array.is_valid())
        raise InvalidValuesError(array, is_invalid.to_numpy(zero_copy_only=False), "a timestamp")
    return instants


def _parse_durations(array: pa.Array) -> pa.Array:
    """pandas writes 25 hours as `1 days 01:00:00`, but the interval of a duration has no days."""
    sql = "to_microseconds(epoch_us(replace(c0, ' +', ' ')::INTERVAL))"
    return run_query(sql, [TypedArray(array)], len(array)).array


def _convert_to_date(array: pa.Array, target: DuckDBPyType) -> pa.Array:
    if array.type == pa.date32():
        return array
    timestamps = _convert_to_timestamp(array, target)
    dates = timestamps.cast(pa.date32())
    others = timestamps.filter(pc.not_equal(dates.cast(_TIMESTAMP), timestamps))
    if len(others):
        raise ColumnTypeError(f"{others.cast(pa.string())[0]} is not a date")
    return dates


def _convert_to_string(array: pa.Array, target: DuckDBPyType) -> pa.Array:
    """A reader that infers types turns strings of digits into numbers, and JSON into structs."""
    if pa.types.is_struct(array.type):
        return run_query("to_json(c0)", [TypedArray(array)], len(array)).array
    if not pa.types.is_decimal(array.type):
        _check_type(array, pa.types.is_integer(array.type) or pa.types.is_floating(array.type))
        array = _convert_to_integer(array)
    return array.cast(pa.large_string())


def _check_type(array: pa.Array, is_convertible: bool) -> None:
    if not is_convertible:
        raise ColumnTypeError(f"it has the type {array.type}")


_CONVERSIONS: dict[str, Callable[[pa.Array, DuckDBPyType], pa.Array]] = {
    **dict.fromkeys(("tinyint", "smallint", "integer", "bigint", "hugeint"), _convert_to_integer),
    **dict.fromkeys(("float", "double"), _convert_to_float),
    "boolean": _convert_to_boolean,
    "decimal": _convert_to_decimal,
    "date": _convert_to_date,
    "timestamp": _convert_to_timestamp,
    "varchar": _convert_to_string,
}
