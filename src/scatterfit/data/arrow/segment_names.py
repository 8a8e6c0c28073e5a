"""The text of the frequent values of segment columns, which only inspection asks for."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from scatterfit.data.features.lists import SHARED_HASH_KEY
from scatterfit.data.features.profiles import hash_text

MAX_NAME_COUNT = 256
"""Per column and batch. A value that is frequent in a sample is so in one of its batches."""
MAX_NAME_LENGTH = 100


def name_segment_values(
    arrays: Sequence[pa.Array], segment_hashes: NDArray[np.uint32]
) -> dict[tuple[int, int], str | None]:
    """Return `RowBatch.segment_names`, given the array behind each column of `segment_hashes`."""
    names: dict[tuple[int, int], str | None] = {}
    for index, (array, hashes) in enumerate(zip(arrays, segment_hashes.T, strict=True)):
        values, rows, counts = np.unique(hashes, return_index=True, return_counts=True)
        chosen = np.argsort(-counts, kind="stable")[:MAX_NAME_COUNT]
        keys = ((index, value) for value in values[chosen].tolist())
        names |= zip(keys, _format_values(array, rows[chosen]), strict=True)
        names[index, hash_text(SHARED_HASH_KEY, b"")] = None
    return names


def _format_values(array: pa.Array, rows: NDArray[np.intp]) -> list[str]:
    values = array.dictionary_decode() if pa.types.is_dictionary(array.type) else array
    return [_format_value(values[row])[:MAX_NAME_LENGTH] for row in rows.tolist()]


def _format_value(scalar: pa.Scalar) -> str:
    if pa.types.is_temporal(scalar.type) or pa.types.is_boolean(scalar.type):
        scalar = scalar.cast(pa.string())
    # A string can be invalid UTF-8 in a row that is skipped as malformed.
    if scalar.is_valid and isinstance(scalar, pa.BinaryScalar):
        return bytes(scalar.as_buffer()).decode(errors="backslashreplace")
    return str(scalar.as_py())
