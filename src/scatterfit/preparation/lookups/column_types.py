"""Gives each column of a lookup table one Arrow type, although its files may have several."""

from collections.abc import Iterable, Sequence
from contextlib import suppress
from functools import reduce

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from scatterfit.data.arrow.columns import (
    BINARY_TYPES,
    STRING_TYPES,
    ColumnTypeError,
    replace_views,
)
from scatterfit.data.arrow.lists import flatten_lists, is_list_type

MAX_STRING_ARRAY_SIZE = 2**31 - 1


def normalize_array(array: pa.Array) -> pa.Array:
    """Return `array` without dictionaries and views, and with offsets for any number of rows.

    `pa.string()` is kept, because in JSON lines it means that all values were quoted.
    """
    array = replace_views(array)
    if pa.types.is_dictionary(array.type):
        array = array.dictionary.take(array.indices)
    if array.type in STRING_TYPES and array.type != pa.string():
        return array.cast(pa.large_binary() if array.type in BINARY_TYPES else pa.large_string())
    if is_list_type(array.type) and not pa.types.is_map(array.type):
        offsets, elements = flatten_lists(array)
        return _create_lists(offsets, normalize_array(elements), array)
    return array


def unify_types(types: Iterable[pa.DataType]) -> pa.DataType:
    """Return the type that holds the values of all `types`. Raises `ColumnTypeError`."""
    return reduce(_unify_pair, types, pa.null())


def _unify_pair(first: pa.DataType, second: pa.DataType) -> pa.DataType:
    if first == second or pa.types.is_null(second):
        return first
    if pa.types.is_null(first):
        return second
    kinds = (first, second)
    if any(map(pa.types.is_large_list, kinds)):  # In JSON, a single value is a list of one.
        elements = (kind.value_type if pa.types.is_large_list(kind) else kind for kind in kinds)
        return pa.large_list(_unify_pair(*elements))
    with suppress(pa.ArrowException):
        schemas = [pa.schema({"": kind}) for kind in kinds]
        return pa.unify_schemas(schemas, promote_options="permissive").field(0).type
    if any(map(pa.types.is_nested, kinds)):
        raise ColumnTypeError(f"has both the types {first} and {second}")
    return pa.large_string()  # A value has the same hash as its text.


def cast_array(array: pa.Array, kind: pa.DataType) -> pa.Array:
    """Return a normalized `array` as `kind`. Raises `ColumnTypeError` if a value would change."""
    if array.type == kind:
        return array
    if array.null_count == len(array):
        return pa.nulls(len(array), kind)
    if pa.types.is_large_list(kind):
        offsets, elements = np.arange(len(array) + 1), array
        if is_list_type(array.type):
            offsets, elements = flatten_lists(array)
        return _create_lists(offsets, cast_array(elements, kind.value_type), array)
    try:
        return array.cast(kind)
    except pa.ArrowException as error:
        raise ColumnTypeError(
            f"has type {array.type}, but type {kind} in other files: {error!s:.200}"
        ) from None


def concatenate_chunks(chunks: Sequence[pa.Array]) -> pa.Array:
    """Return the normalized `chunks` as one array, with a further last row that is null."""
    kind = unify_types(chunk.type for chunk in chunks)
    if sum(chunk.nbytes for chunk in chunks) > MAX_STRING_ARRAY_SIZE:
        kind = _widen_strings(kind)
    return pa.concat_arrays([*(cast_array(chunk, kind) for chunk in chunks), pa.nulls(1, kind)])


def _widen_strings(kind: pa.DataType) -> pa.DataType:
    if pa.types.is_large_list(kind):
        return pa.large_list(_widen_strings(kind.value_type))
    return pa.large_string() if kind == pa.string() else kind


def concatenate_keys(chunks: Sequence[pa.Array]) -> pa.Array:
    """Like `concatenate_chunks`. Chunks of several types become bytes that are the same keys."""
    if len({chunk.type for chunk in chunks} - {pa.null()}) > 1:
        chunks = list(map(_spell_key, chunks))
    return concatenate_chunks(chunks)


def _spell_key(array: pa.Array) -> pa.Array:
    """The hash of a key has already shown that a float is an integer."""
    if isinstance(array.type, pa.BaseExtensionType):
        array = array.storage
    if pa.types.is_floating(array.type):
        array = pc.if_else(pc.is_nan(array), None, array).cast(pa.int64())
    elif pa.types.is_decimal(array.type):
        array = pc.replace_substring_regex(array.cast(pa.string()), r"\.0*$|^(0)E-\d+$", r"\1")
    is_binary = array.type in STRING_TYPES or pa.types.is_fixed_size_binary(array.type)
    return (array if is_binary else array.cast(pa.large_string())).cast(pa.large_binary())


def _create_lists(offsets: np.ndarray, elements: pa.Array, source: pa.Array) -> pa.Array:
    mask = source.is_null() if source.null_count else None
    return pa.LargeListArray.from_arrays(offsets, elements, mask=mask)
