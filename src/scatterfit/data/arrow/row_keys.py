"""Converts the column of `data.row_id` to `RowBatch.row_keys`."""

import uuid
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from scatterfit.data.arrow.columns import (
    BINARY_TYPES,
    STRING_TYPES,
    ColumnTypeError,
    get_strings,
    replace_views,
    view_numbers,
)
from scatterfit.data.features.key_kernels import (
    find_exponent_candidates,
    find_frequent_candidates,
    hash_integer_keys,
    hash_text_keys,
    recover_integers,
)

Keys = NDArray[np.uint64]

MIN_NAMED_KEY_SHARE = 0.01
MAX_NAME_LENGTH = 200

_EXPONENT_PATTERN = r"^ *(-?[1-9](?:\.[0-9]+[eE]\+?|[eE]\+)[0-9]{1,3}) *$"
"""How programs print a large float. Without a point or a plus, the text may be hexadecimal."""
_NUMBER_PATTERN = r"^ *-?[0-9]+(\.[0-9]+)?([eE][+-]?[0-9]+)? *$"


class KeyNames(NamedTuple):
    """One of `RowBatch.observations`: the keys with `MIN_NAMED_KEY_SHARE` of a batch's rows."""

    keys: Keys
    values: pa.Array

    def find_name(self, first_word: int) -> str | None:
        """Return the text of the key with this signed `first_word`, if it is one of `keys`."""
        if not len(rows := np.flatnonzero(self.keys[:, 0].view(np.int64) == first_word)):
            return None
        magnitudes, signs = recover_integers(self.keys[rows])
        if magnitudes[0]:  # Its columns may spell an integer in several ways.
            return f"{'-' if signs[0] else ''}{magnitudes[0]}"
        value = self.values[int(rows[0])].as_py()
        if isinstance(value, bytes):
            is_uuid = len(value) == 16 and not (value.isascii() and value.decode().isprintable())
            value = uuid.UUID(bytes=value) if is_uuid else value.decode(errors="backslashreplace")
        return str(value).strip(" \0")[:MAX_NAME_LENGTH]


def observe_key_names(array: pa.Array, keys: Keys) -> tuple[KeyNames, ...]:
    """Return the frequent values of `array`, if it has any, given the result of `hash_keys`."""
    min_count = MIN_NAMED_KEY_SHARE * len(keys)
    if not len(rows := find_frequent_candidates(keys, min_count)):
        return ()
    _, first_rows, counts = np.unique(keys[rows, 0], return_index=True, return_counts=True)
    rows = rows[first_rows[counts >= min_count]]
    values = replace_views(array).take(rows)
    if pa.types.is_dictionary(values.type):  # Otherwise the whole dictionary would stay in memory.
        values = values.dictionary_decode()
    if values.type in STRING_TYPES:  # The text need not be valid UTF-8.
        values = values.cast(pa.large_binary())
    return (KeyNames(keys[rows], values),) if len(rows) else ()


def hash_keys(array: pa.Array) -> Keys:
    """Return 128 bits for each value. Raises `ColumnTypeError` if the type cannot be a key."""
    if pa.types.is_integer(array.type) and not array.null_count:
        return hash_integer_keys(view_numbers(array).astype(np.int64), array.type != pa.uint64())
    if not pa.types.is_dictionary(array.type):
        return _hash_entries(array, np.arange(len(array)))
    indices = array.indices.cast(pa.int64()).fill_null(-1) if array.null_count else array.indices
    return _hash_entries(array.dictionary, view_numbers(indices).astype(np.int64))


def _hash_entries(entries: pa.Array, indices: NDArray[np.int64]) -> Keys:
    entries = entries.storage if isinstance(entries.type, pa.BaseExtensionType) else entries
    kind = entries.type
    if pa.types.is_decimal(kind):
        entries = pc.replace_substring_regex(entries.cast(pa.string()), r"\.0*$|^(0)E-\d+$", r"\1")
    is_binary = kind in BINARY_TYPES or pa.types.is_fixed_size_binary(entries.type)
    if is_binary or entries.type in STRING_TYPES or pa.types.is_null(kind):
        return _hash_text(entries, indices, is_binary)
    if pa.types.is_floating(kind):
        entries = _convert_floats(entries)
    if not pa.types.is_integer(entries.type):
        raise ColumnTypeError(f"has type {kind}, expected an integer, a string or a UUID as a key")
    values = np.append(view_numbers(entries).astype(np.int64), 0)[indices]
    keys = hash_integer_keys(values, kind != pa.uint64())
    is_null = np.append(view_numbers(entries.is_null().cast(pa.uint8())), 1).astype(np.bool_)
    keys[np.flatnonzero(is_null[indices])] = 0
    return keys


def _hash_text(entries: pa.Array, indices: NDArray[np.int64], is_binary: bool) -> Keys:
    """A float with an exponent is the same key as in a column of floats."""
    offsets, data = get_strings(entries)
    keys = hash_text_keys(offsets, data, indices, is_binary)
    rows = find_exponent_candidates(offsets, data, indices)
    if len(rows):
        texts = replace_views(entries).take(indices[rows]).cast(pa.large_binary())
        is_float = pc.match_substring_regex(texts, _EXPONENT_PATTERN).fill_null(False)
        floats = pc.ascii_trim(texts.filter(is_float).cast(pa.string()), " ").cast(pa.float64())
        is_exact = _is_exact(values := view_numbers(floats))
        if not is_exact.all() and _has_mostly_numbers(entries, indices, keys):
            raise ColumnTypeError(
                f"has the value {values[~is_exact][0]}, a float that is no exact integer; "
                "write the key as integers or strings"
            )
        rows = rows[is_float.to_numpy(zero_copy_only=False)][is_exact]
        keys[rows] = hash_integer_keys(values[is_exact].astype(np.int64), True)
    return keys


def _has_mostly_numbers(entries: pa.Array, indices: NDArray[np.int64], keys: Keys) -> bool:
    """Among other text, such as hexadecimal digits, a value resembles a float only by chance.

    A single value is no majority, unless it has a plus, which hexadecimal digits lack.
    """
    texts = replace_views(entries).take(indices[keys.any(axis=1)]).cast(pa.large_binary())
    number_count: int = pc.sum(pc.match_substring_regex(texts, _NUMBER_PATTERN)).as_py()
    return 2 * number_count > len(texts) and (number_count > 1 or b"+" in texts[0].as_py())


def _is_exact(values: NDArray[np.floating]) -> NDArray[np.bool_]:
    max_value = 2 ** (np.finfo(values.dtype).nmant + 1)
    return np.asarray((np.abs(values) < max_value) & (values == np.floor(values)))


def _convert_floats(array: pa.Array) -> pa.Array:
    """pandas stores an integer column with nulls as floats."""
    values = array.to_numpy(zero_copy_only=False)
    is_missing = np.isnan(values)
    values = np.where(is_missing, 0, values)
    if not _is_exact(values).all():
        raise ColumnTypeError(
            f"has type {array.type} and values that are no exact integers; store the key as "
            "integers or strings"
        )
    return pa.array(values.astype(np.int64), mask=is_missing)
