"""Converts an Arrow array of any common type to numbers or to categorical hashes."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from scatterfit.data.features import column_kernels

_PADDING = np.zeros(8, np.uint8)
STRING_TYPES = {
    *(pa.string(), pa.large_string(), pa.string_view()),
    *(pa.binary(), pa.large_binary(), pa.binary_view()),
}


class ColumnTypeError(Exception):
    """A column cannot have the role that the job gives it."""


def convert_numbers(array: pa.Array) -> tuple[NDArray[np.float64], NDArray[np.bool_] | None]:
    """Return the values, NaN where missing, and for strings whether each is a valid number."""
    kind = array.type
    if pa.types.is_dictionary(kind):
        entries, indices = _split_dictionary(array)
        numbers, is_valid = convert_numbers(entries)
        numbers = np.append(numbers, np.nan)[indices]
        return numbers, None if is_valid is None else np.append(is_valid, True)[indices]
    if kind in STRING_TYPES or pa.types.is_decimal(kind):
        return column_kernels.parse_strings(*_get_strings(array))
    is_number = pa.types.is_integer(kind) or pa.types.is_floating(kind)
    if not (is_number or pa.types.is_boolean(kind) or pa.types.is_null(kind)):
        raise ColumnTypeError(f"has type {kind}, expected a number, a boolean or a string")
    values = array.cast(pa.float64(), safe=False).to_numpy(zero_copy_only=False)
    return np.require(values, requirements="W"), None  # One compiled signature per kernel.


def hash_categories(field_index: int, array: pa.Array) -> NDArray[np.uint32]:
    """Return the hashes that the values have as text."""
    kind = array.type
    if isinstance(kind, pa.BaseExtensionType):
        raise ColumnTypeError(f"has the extension type {kind}; cast it to a string")
    if pa.types.is_nested(kind):
        raise ColumnTypeError(f"has the nested type {kind}, expected one value per row")
    if pa.types.is_dictionary(kind):
        entries, indices = _split_dictionary(array)
        missing_hash = np.uint32(_hash_missing(field_index))
        return np.append(hash_categories(field_index, entries), missing_hash).take(indices)
    if pa.types.is_integer(kind):
        integers = (array.fill_null(0) if array.null_count else array).to_numpy()
        hashes = _hash_integers(field_index, integers.astype(np.int64), kind != pa.uint64())
    elif pa.types.is_floating(kind):
        return _hash_floats(field_index, array)
    else:
        return column_kernels.hash_strings(field_index, *_get_strings(array))
    if array.null_count:
        hashes[array.is_null().to_numpy(zero_copy_only=False)] = _hash_missing(field_index)
    return hashes


def _hash_floats(field_index: int, array: pa.Array) -> NDArray[np.uint32]:
    """Hash whole numbers as integers: pandas stores an integer column with nulls as floats."""
    values = array.to_numpy(zero_copy_only=False)
    if (np.abs(values) > 2.0 ** (np.finfo(values.dtype).nmant + 1)).any():
        raise ColumnTypeError(
            f"has type {array.type} and values too large to be exact identifiers; "
            "store it as integers or strings"
        )
    is_missing = np.isnan(values)
    integers = np.where(is_missing, 0, values).astype(np.int64)
    hashes = _hash_integers(field_index, integers, is_signed=True)
    is_fraction = (integers != values) & ~is_missing
    if is_fraction.any():
        strings = _get_strings(array.filter(is_fraction))
        hashes[is_fraction] = column_kernels.hash_strings(field_index, *strings)
    hashes[is_missing] = _hash_missing(field_index)
    return hashes


def _hash_integers(
    field_index: int, integers: NDArray[np.int64], is_signed: bool
) -> NDArray[np.uint32]:
    return column_kernels.hash_integers(field_index, integers, is_signed, np.zeros(32, np.uint8))


def _hash_missing(field_index: int) -> int:
    offsets = np.zeros(2, np.int64)
    return int(column_kernels.hash_strings(field_index, offsets, _PADDING)[0])


def _split_dictionary(array: pa.Array) -> tuple[pa.Array, NDArray[np.int64]]:
    """Return the entries and the index of each row's entry, where a null has the next index.

    No entry is repeated, because that can take far more memory than `array` does.
    """
    entries = array.dictionary
    indices = array.indices
    if len(entries) > len(array):
        used = indices.dictionary_encode()
        entries = _get_plain_array(entries).take(used.dictionary)
        indices = used.indices
    indices = indices.cast(pa.int64())
    return entries, (indices.fill_null(len(entries)) if indices.null_count else indices).to_numpy()


def _get_plain_array(array: pa.Array) -> pa.Array:
    """Arrow's `take` has no kernel for view types."""
    is_view = array.type in (pa.string_view(), pa.binary_view())
    return array.cast(pa.large_binary()) if is_view else array


def _get_strings(array: pa.Array) -> tuple[NDArray[np.int64], NDArray[np.uint8]]:
    """Return the offsets and the padded bytes of the values as text. Null is empty."""
    kind = array.type
    if kind not in STRING_TYPES and not pa.types.is_fixed_size_binary(kind):
        array = array.cast(pa.large_string())
        if pa.types.is_timestamp(kind) or pa.types.is_time(kind):
            # The text must not depend on the unit in which the column is stored.
            array = pc.replace_substring_regex(array, r"(?:(\.\d*[1-9])|\.)0*([Z+-].*)?$", r"\1\2")
    array = array.cast(pa.large_binary())
    _, offset_buffer, data_buffer = array.buffers()
    offsets = np.frombuffer(offset_buffer, np.int64, len(array) + 1, 8 * array.offset)
    if array.null_count and pc.sum(pc.binary_length(array), min_count=0).as_py() != (
        offsets[-1] - offsets[0]
    ):  # Arrow allows arbitrary bytes in the slot of a null.
        return _get_strings(array.fill_null(b""))
    data = np.frombuffer(data_buffer or b"", np.uint8)[offsets[0] : offsets[-1]]
    return offsets - offsets[0], np.concatenate((data, _PADDING))
