"""Converts an Arrow array of any common type to numbers or to categorical hashes."""

from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from scatterfit.config.features import FEATURE_VERSION
from scatterfit.data.arrow.lists import flatten_lists
from scatterfit.data.features import column_kernels, notations
from scatterfit.data.features.canonical_kernels import INVALID_TEXT
from scatterfit.data.features.notations import VERSION_1, VERSION_MASK
from scatterfit.data.features.profiles import hash_text

_PADDING = np.zeros(8, np.uint8)
BINARY_TYPES = {pa.binary(), pa.large_binary(), pa.binary_view()}
STRING_TYPES = {pa.string(), pa.large_string(), pa.string_view(), *BINARY_TYPES}
_LARGE_TYPES = {pa.string_view().id: pa.large_string(), pa.binary_view().id: pa.large_binary()}
_OFFSET_TYPES = {
    pa.string(): "i4",
    pa.binary(): "i4",
    pa.large_string(): "i8",
    pa.large_binary(): "i8",
}
_PLAIN_EXTENSION_NAMES = {"arrow.uuid", "arrow.json", "arrow.bool8"}
_UNIT_DIGIT_COUNTS = {"s": 0, "ms": 3, "us": 6, "ns": 9}

Validity = NDArray[np.bool_] | None
"""Whether each value is valid. None means that all are."""
Converted = tuple[NDArray[Any], Validity]
HashedValues = tuple[NDArray[np.uint32], Validity]


class ColumnTypeError(Exception):
    """A column cannot have the role that the job gives it."""


def convert_numbers(
    array: pa.Array, version: int = FEATURE_VERSION
) -> tuple[NDArray[np.float64], Validity]:
    """Return the values, NaN where missing, and for strings whether each is a valid number.

    From feature version 2, a date, an instant, a time of day or a duration is its seconds.
    """
    array = _get_storage(array)
    kind = array.type
    if pa.types.is_dictionary(kind):
        return _convert_entries(array, partial(convert_numbers, version=version), np.nan)
    if kind in STRING_TYPES or pa.types.is_decimal(kind):
        return column_kernels.parse_strings(*get_strings(array), version > 1)
    if version > 1 and _is_time_type(kind):
        return _convert_seconds(array), None
    is_number = pa.types.is_integer(kind) or pa.types.is_floating(kind)
    if not (is_number or pa.types.is_boolean(kind) or pa.types.is_null(kind)):
        raise ColumnTypeError(f"has type {kind}, expected a number, a boolean or a string")
    array = array if is_number else array.cast(pa.float64())
    numbers = view_numbers(array).astype(np.float64)
    if array.null_count:
        numbers[get_null_mask(array)] = np.nan
    return numbers, None


def hash_categories(hash_key: int, array: pa.Array, mask: int = 0) -> HashedValues:
    """Return the hashes that the values have as text, and whether each is valid under `mask`."""
    array = _get_storage(array)
    kind = array.type
    if pa.types.is_nested(kind):
        raise ColumnTypeError(f"has the nested type {kind}, expected one value per row")
    if pa.types.is_dictionary(kind):
        missing = np.uint32(hash_text(hash_key, b""))
        return _convert_entries(array, partial(hash_categories, hash_key, mask=mask), missing)
    if kind in STRING_TYPES:
        return _hash_text(hash_key, array, mask)
    _check_spelling(array, mask)
    if mask & notations.LONG_INTEGER and (pa.types.is_integer(kind) or pa.types.is_floating(kind)):
        return _hash_text(hash_key, array, mask & (notations.CLASS_MASK | VERSION_MASK))
    if pa.types.is_floating(kind):
        return _hash_floats(hash_key, array, mask & (notations.LONG_FRACTION | VERSION_MASK)), None
    if pa.types.is_boolean(kind) and not mask & (notations.BOOLEAN_WORD | VERSION_1):
        array = array.cast(pa.int8())
    if not pa.types.is_integer(array.type):
        is_typed = pa.types.is_decimal(kind) or _is_time_type(kind)
        return _hash_text(hash_key, array, mask & VERSION_MASK if is_typed else mask)
    hashes = hash_integers(hash_key, view_numbers(array).astype(np.int64), kind != pa.uint64())
    if array.null_count:
        hashes[get_null_mask(array)] = hash_text(hash_key, b"")
    return hashes, None


def view_numbers(array: pa.Array) -> NDArray[Any]:
    """Return the values, which are arbitrary where null. `to_numpy` would import pandas."""
    kind = array.type
    code = "f" if pa.types.is_floating(kind) else "i" if pa.types.is_signed_integer(kind) else "u"
    data = array.buffers()[1] or b""
    return np.frombuffer(data, f"{code}{kind.byte_width}", array.offset + len(array))[
        array.offset :
    ]


def get_null_mask(array: pa.Array) -> NDArray[np.bool_]:
    """Return whether each value is null, for an array that has a validity bitmap."""
    bits = np.frombuffer(array.buffers()[0], np.uint8)
    is_valid = np.unpackbits(bits, count=array.offset + len(array), bitorder="little")
    return ~is_valid[array.offset :].view(np.bool_)


def get_plain_values(array: pa.Array) -> pa.Array:
    """Return the values that occur in `array`, without a dictionary, view or extension type."""
    array = _get_storage(array)
    if not pa.types.is_dictionary(array.type):
        return replace_views(array)
    return get_plain_values(array.dictionary).take(array.indices.unique())


def get_value_bytes(array: pa.Array, index: int) -> bytes:
    """Return the text of one value, which need not be valid UTF-8."""
    offsets, data = get_strings(get_plain_values(array[index : index + 1]))
    return data[: offsets[1]].tobytes()


def replace_named_zones(array: pa.Array) -> pa.Array:
    """Return `array` with an offset for each zone name, as in `2024-01-02 13:00 Europe/Berlin`."""
    if pa.types.is_dictionary(array.type):
        return pa.DictionaryArray.from_arrays(array.indices, replace_named_zones(array.dictionary))
    if array.type not in STRING_TYPES:
        return array
    array = array.cast(pa.large_binary())
    parts = pc.extract_regex(array, r"^ *(?P<time>\d[ -~]*:\d[\d.]*) (?P<zone>\w+/[\w/+-]+) *$")
    times, zones = (part.cast(pa.string()) for part in parts.flatten())
    seconds = np.floor(np.nan_to_num(convert_numbers(times)[0])).astype("datetime64[s]")
    for zone in zones.drop_null().unique().to_pylist():
        is_in_zone = pc.equal(zones, zone).fill_null(False)
        with suppress(pa.ArrowInvalid):  # Text with an unknown zone is a value of its own.
            local_times = pa.array(seconds).filter(is_in_zone)
            instants = pc.assume_timezone(
                local_times, zone, ambiguous="latest", nonexistent="latest"
            )
            offsets = pc.strftime(instants, "%z")
            texts = pc.binary_join_element_wise(times.filter(is_in_zone), offsets, "")
            array = pc.replace_with_mask(array, is_in_zone, texts.cast(pa.large_binary()))
    return array.view(pa.large_string())


def _check_spelling(array: pa.Array, mask: int) -> None:
    """Refuse a type in which the values that training has kept apart are equal."""
    kind = array.type
    lost_notations = notations.TIME * _is_time_type(kind)
    if pa.types.is_floating(kind) or pa.types.is_decimal(kind):
        lost_notations = notations.FRACTION | notations.WHOLE_NUMBER
    if mask & lost_notations and not pc.all(array.is_null(nan_is_null=True), min_count=0).as_py():
        raise ColumnTypeError(
            f"has type {kind}, but the training input distinguishes spellings of one value, such "
            "as 1.10 and 1.1; read it as strings"
        )


def _get_storage(array: pa.Array) -> pa.Array:
    """Return a logical type of Parquet, such as UUID, as the plain array that stores it."""
    kind = array.type
    if not isinstance(kind, pa.BaseExtensionType):
        return array
    if kind.extension_name not in _PLAIN_EXTENSION_NAMES:
        raise ColumnTypeError(f"has the extension type {kind}; cast it to a string")
    return array.storage


def _is_time_type(kind: pa.DataType) -> bool:
    return bool(pa.types.is_temporal(kind) and not pa.types.is_interval(kind))


def _convert_seconds(array: pa.Array) -> NDArray[np.float64]:
    """Return the seconds since 1970-01-01 in UTC or since midnight, rounded as for text."""
    if pa.types.is_date(array.type):
        array = array.cast(pa.timestamp("ms"))
    counts = array.view(pa.int32() if array.type.bit_width == 32 else pa.int64())
    units_per_second = 10 ** _UNIT_DIGIT_COUNTS[array.type.unit]
    seconds, fractions = np.divmod(counts.fill_null(0).to_numpy(), units_per_second)
    is_missing = array.is_null().to_numpy(zero_copy_only=False)
    return np.where(is_missing, np.nan, seconds + fractions / units_per_second)


def _hash_text(hash_key: int, array: pa.Array, mask: int) -> HashedValues:
    kind = array.type
    is_binary = kind in BINARY_TYPES or (
        pa.types.is_fixed_size_binary(kind) and not pa.types.is_decimal(kind)
    )
    if mask & VERSION_1:
        is_binary = False
    elif pa.types.is_timestamp(kind):
        array = array.view(pa.timestamp(kind.unit)).cast(pa.string())  # The stored value is UTC.
    elif pa.types.is_duration(kind):
        exponent = f"e-{_UNIT_DIGIT_COUNTS[kind.unit]}"
        array = pc.binary_join_element_wise(array.view(pa.int64()).cast(pa.string()), exponent, "")
    hashes = column_kernels.hash_strings(hash_key, mask, *get_strings(array), is_binary)
    is_valid = None if hashes.max(initial=0) < INVALID_TEXT else hashes < INVALID_TEXT
    return hashes.astype(np.uint32), is_valid


def _hash_floats(hash_key: int, array: pa.Array, mask: int) -> NDArray[np.uint32]:
    """Hash whole numbers as integers: pandas stores an integer column with nulls as floats."""
    values = array.to_numpy(zero_copy_only=False)
    # From version 2 the limit itself is refused, because the next integer is rounded to it.
    if (np.abs(values) > 2 ** (np.finfo(values.dtype).nmant + 1) - (not mask & VERSION_1)).any():
        raise ColumnTypeError(
            f"has type {array.type} and values too large to be exact identifiers; "
            "store it as integers or strings"
        )
    is_missing = np.isnan(values)
    integers = np.where(is_missing, 0, values).astype(np.int64)
    hashes = hash_integers(hash_key, integers, is_signed=True)
    is_fraction = (integers != values) & ~is_missing
    if is_fraction.any():
        hashes[is_fraction] = _hash_text(hash_key, array.filter(is_fraction), mask)[0]
    hashes[is_missing] = hash_text(hash_key, b"")
    return hashes


def hash_integers(
    hash_key: int, integers: NDArray[np.int64], is_signed: bool
) -> NDArray[np.uint32]:
    return column_kernels.hash_integers(hash_key, integers, is_signed, np.zeros(32, np.uint8))


def _convert_entries(
    array: pa.Array, convert: Callable[[pa.Array], Converted], missing: float | np.uint32
) -> Converted:
    """Return `convert` of each row of a dictionary, and `missing` for a null.

    No entry is repeated, because that can take far more memory than `array` does.
    """
    entries = array.dictionary
    indices = array.indices
    if len(entries) > len(array):
        used = indices.dictionary_encode()
        entries = replace_views(entries).take(used.dictionary)
        indices = used.indices
    indices = indices.cast(pa.int64())
    rows = view_numbers(indices.fill_null(len(entries)) if indices.null_count else indices)
    values, is_valid = convert(entries)
    is_valid = None if is_valid is None else np.append(is_valid, True)[rows]
    return np.append(values, missing).take(rows), is_valid


def replace_views(array: pa.Array) -> pa.Array:
    """Return `array` without a view type, for which Arrow's `take` and `filter` have no kernel."""
    kind = replace_view_types(array.type)
    if kind == array.type:
        return array
    if not kind.num_fields:
        return array.cast(kind)
    # Arrow's cast of a list view returns invalid offsets, so nested arrays are rebuilt.
    mask = array.is_null()
    if pa.types.is_struct(kind):
        members = [replace_views(array.field(index)) for index in range(kind.num_fields)]
        return pa.StructArray.from_arrays(members, fields=list(kind), mask=mask)
    if pa.types.is_map(kind):
        offsets, entries = flatten_lists(array.view(pa.list_(array.type.field(0))))
        keys, values = replace_views(entries).flatten()
        return pa.MapArray.from_arrays(offsets, keys, values, kind, mask=mask)
    offsets, elements = flatten_lists(array)
    return pa.LargeListArray.from_arrays(offsets, replace_views(elements), kind, mask=mask)


def replace_table_views(table: pa.Table) -> pa.Table:
    """Like `replace_views`, for each column."""
    schema = pa.schema(replace_view_types(pa.struct(table.schema)))
    columns = [
        pa.chunked_array(list(map(replace_views, column.chunks)), kind)
        for column, kind in zip(table.columns, schema.types, strict=True)
    ]
    return pa.table(columns, schema=schema)


def replace_view_types(kind: pa.DataType) -> pa.DataType:
    """Return `kind` with large strings, binaries and lists instead of views, at every depth."""
    if pa.types.is_dictionary(kind):
        return pa.dictionary(kind.index_type, replace_view_types(kind.value_type), kind.ordered)
    fields = list(map(kind.field, range(kind.num_fields)))
    replaced = [field.with_type(replace_view_types(field.type)) for field in fields]
    if replaced == fields and not isinstance(kind, pa.ListViewType | pa.LargeListViewType):
        return _LARGE_TYPES.get(kind.id, kind)
    if pa.types.is_map(kind):
        return pa.map_(*replaced[0].type)
    return pa.struct(replaced) if pa.types.is_struct(kind) else pa.large_list(replaced[0])


def get_strings(array: pa.Array) -> tuple[NDArray[np.int64], NDArray[np.uint8]]:
    """Return the offsets and the padded bytes of the values as text. Null is empty."""
    kind = array.type
    if kind not in STRING_TYPES and not pa.types.is_fixed_size_binary(kind):
        array = array.cast(pa.large_string())
        if pa.types.is_timestamp(kind) or pa.types.is_time(kind):
            # The text must not depend on the unit in which the column is stored.
            array = pc.replace_substring_regex(array, r"(?:(\.\d*[1-9])|\.)0*([Z+-].*)?$", r"\1\2")
    if array.type not in _OFFSET_TYPES:
        array = array.cast(pa.large_binary())
    _, offset_buffer, data_buffer = array.buffers()
    offset_count = array.offset + len(array) + 1
    offsets = np.frombuffer(offset_buffer, _OFFSET_TYPES[array.type], offset_count)[array.offset :]
    # Arrow allows arbitrary bytes in the slot of a null.
    if array.null_count and (get_null_mask(array) & (offsets[1:] > offsets[:-1])).any():
        return get_strings(array.cast(pa.large_binary()).fill_null(b""))
    data = np.frombuffer(data_buffer or b"", np.uint8)[offsets[0] : offsets[-1]]
    return offsets - np.int64(offsets[0]), np.concatenate((data, _PADDING))
