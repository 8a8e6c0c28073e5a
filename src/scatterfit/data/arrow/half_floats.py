"""Gives a float16 category the value of its shortest text, as a float32 category has."""

from decimal import Decimal

import numpy as np
import pyarrow as pa

from scatterfit.data.arrow.columns import ColumnTypeError
from scatterfit.data.arrow.lists import flatten_lists, is_list_type


def has_half_floats(kind: pa.DataType) -> bool:
    """Return whether `kind` is float16, or a list or a dictionary of it."""
    if is_list_type(kind) or pa.types.is_dictionary(kind):
        return has_half_floats(kind.value_type)
    return bool(pa.types.is_float16(kind))


def widen_half_floats(array: pa.Array) -> pa.Array:
    """Return `array`, for whose type `has_half_floats` holds, with doubles.

    Raises `ColumnTypeError` for a value that float16 may have rounded.
    """
    if is_list_type(array.type):
        offsets, elements = flatten_lists(array)
        return pa.LargeListArray.from_arrays(offsets, widen_half_floats(elements))
    if pa.types.is_dictionary(array.type):
        return widen_half_floats(array.dictionary_decode())
    numbers, indices = np.unique(array.to_numpy(zero_copy_only=False), return_inverse=True)
    return pa.array(np.array(list(map(_recover_decimal, numbers)), np.float64)[indices])


def _recover_decimal(number: np.float16) -> float:
    """Float16 preserves every decimal of up to 3 digits, and every integer below 2048."""
    text = str(number)
    is_short = len(Decimal(text).normalize().as_tuple().digits) <= np.finfo(np.float16).precision
    if abs(number) >= 2048 or not (is_short or float(text) == float(number)):
        raise ColumnTypeError(
            f"has type float16 and the value {text}, which has too many digits to be an exact "
            "category; store it as float32, float64 or strings"
        )
    return float(text)
