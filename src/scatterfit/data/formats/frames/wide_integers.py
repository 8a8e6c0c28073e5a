"""Polars' integers of 128 bits, which it infers for unsigned 64-bit ids, and which Arrow lacks."""

import sys
from typing import Any

_WIDE_TYPE_NAMES = ("Int128", "UInt128")


def narrow_wide_integers(series: Any) -> Any:
    """Return a Polars series with 64-bit integers instead, or with digits if a value needs more."""
    polars = sys.modules["polars"]
    text_type = _replace_wide_types(series.dtype, polars.String)
    if text_type == series.dtype:
        return series
    for replacement in (polars.Int64, polars.UInt64):
        narrow = series.cast(_replace_wide_types(series.dtype, replacement), strict=False)
        if narrow.cast(series.dtype).equals(series):
            return narrow
    return series.cast(text_type)


def _replace_wide_types(dtype: Any, replacement: Any) -> Any:
    polars = sys.modules["polars"]
    if isinstance(dtype, polars.Struct):
        fields = {
            field.name: _replace_wide_types(field.dtype, replacement) for field in dtype.fields
        }
        return polars.Struct(fields)
    if isinstance(dtype, polars.List):
        return polars.List(_replace_wide_types(dtype.inner, replacement))
    if isinstance(dtype, polars.Array):
        return polars.Array(_replace_wide_types(dtype.inner, replacement), dtype.size)
    return replacement if dtype.base_type().__name__ in _WIDE_TYPE_NAMES else dtype
