"""Reads maps, which each kind of data frame represents in its own way."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from scatterfit.data.arrow.columns import replace_views
from scatterfit.data.arrow.lists import flatten_lists, is_list_type


def is_map_type(kind: pa.DataType) -> bool:
    """Return whether `kind` is a map, or the list of entries that Polars has for one."""
    if not is_list_type(kind):
        return bool(pa.types.is_map(kind))
    entry = kind.value_type
    return bool(pa.types.is_struct(entry) and entry.names == ["key", "value"])


def get_map_value_type(kind: pa.DataType) -> pa.DataType:
    """Return the type of the values of a type that `is_map_type` accepts."""
    return kind.field(0).type.field(1).type


def flatten_map(array: pa.Array) -> tuple[NDArray[np.int64], pa.Array, pa.Array]:
    """Return the offsets of each row's entries, and the keys and values of all entries.

    `array` has maps, lists of entries as in Polars, or the structs that dicts become.
    """
    if pa.types.is_struct(array.type):
        names = pa.array([field.name for field in array.type], pa.string())
        values = pa.concat_arrays(array.flatten() or [pa.nulls(0)])
        is_present = values.is_valid().to_numpy(zero_copy_only=False)
        rows, key_indices = np.nonzero(is_present.reshape(len(names), len(array)).T)
        offsets = np.searchsorted(rows, np.arange(len(array) + 1))
        return offsets, names.take(key_indices), values.take(key_indices * len(array) + rows)
    if pa.types.is_map(array.type):
        array = array.cast(pa.list_(array.type.field(0)))
    if is_list_type(array.type):
        offsets, entries = flatten_lists(array)
        if not len(entries) and pa.types.is_null(entries.type):
            return offsets, entries, entries
        if entries.type.num_fields == 2:
            keys, values = entries.flatten()
            return offsets, keys, values
    raise pa.ArrowTypeError(f"it has the type {array.type}, expected a map")


def look_up_key(array: pa.Array, key: str) -> pa.Array:
    """Return the value of `key` in each map of `array`, or null."""
    values, indices = _locate_key(array, key)
    return replace_views(values).take(pa.array(indices, mask=indices < 0))


def find_lacking_maps(array: pa.Array, key: str) -> pa.Array:
    """Return whether each row of `array` is null, or a map without `key`."""
    return pa.array(_locate_key(array, key)[1] < 0)


def _locate_key(array: pa.Array, key: str) -> tuple[pa.Array, NDArray[np.int64]]:
    """Return the values of all entries, and for each row the index of `key` in them, or -1."""
    offsets, keys, values = flatten_map(array)
    matches = pc.indices_nonzero(pc.equal(keys.cast(pa.large_string()), key)).to_numpy()
    indices = np.full(len(array), -1)
    indices[np.searchsorted(offsets, matches.astype(np.int64), side="right") - 1] = matches
    return values, indices
