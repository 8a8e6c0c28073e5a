"""The operations that are the same for all of Arrow's list types."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

_LIST_TYPES = (
    pa.ListType,
    pa.LargeListType,
    pa.FixedSizeListType,
    pa.ListViewType,
    pa.LargeListViewType,
)


def is_list_type(kind: pa.DataType) -> bool:
    """Return whether a value of the type `kind` is a list. A map is not."""
    return isinstance(kind, _LIST_TYPES) and not pa.types.is_map(kind)


def get_list_lengths(array: pa.Array) -> NDArray[np.int64]:
    """Return the length of each list. A null list is empty."""
    lengths = pc.list_value_length(array)
    if lengths.null_count:
        lengths = lengths.fill_null(0)
    return np.asarray(lengths.to_numpy(), np.int64)


def flatten_lists(array: pa.Array) -> tuple[NDArray[np.int64], pa.Array]:
    """Return `offsets` and `elements`, where list i is `elements[offsets[i] : offsets[i + 1]]`."""
    offsets = np.zeros(len(array) + 1, np.int64)
    np.cumsum(get_list_lengths(array), out=offsets[1:])
    return offsets, array.flatten()
