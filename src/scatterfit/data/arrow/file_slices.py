"""Divides a batch of several files, because a spelling is compared only within its own file."""

from collections.abc import Iterator
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from scatterfit.data.arrow.row_hashing import HashingContext


def iterate_file_slices(
    context: HashingContext, record_indices: NDArray[np.int64]
) -> Iterator[tuple[slice, HashingContext]]:
    """Yield the rows of each file, given the index of each row among the batch's records."""
    if not context.columns.file_starts:
        yield slice(None), context
        return
    starts, names = zip(*context.columns.file_starts, strict=True)
    bounds = pairwise([*record_indices.searchsorted(starts).tolist(), len(record_indices)])
    for name, (start, end) in zip(names, bounds, strict=True):
        if start < end:
            yield slice(start, end), context._replace(file_name=name)
