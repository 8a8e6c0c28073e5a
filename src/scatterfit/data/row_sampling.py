"""Pseudorandom samples of rows. Every sample of single rows comes from this module.

Logs are periodic: a request has a fixed number of ranked rows, and a writer alternates between
partitions. A fixed stride that shares a factor with such a period selects only some of its
positions. See journal/bugs/fixed-strides-alias-with-periodic-rows.md.
"""

import numpy as np
from numpy.typing import NDArray

_SEED = 0x5CA77E2F17
"""A common seed, such as 0, could repeat the draws with which the logs were generated or split."""


def draw_row_fractions(first_row: int, row_count: int) -> NDArray[np.float64]:
    """Return a uniform number from 0 to 1 for each row, which depends only on the row's index."""
    return np.random.Generator(np.random.PCG64(_SEED).advance(first_row)).random(row_count)


def draw_row_indices(row_count: int, max_count: int) -> NDArray[np.intp]:
    """Return the ascending indices of a uniform sample of `max_count` rows, or of all rows."""
    if row_count <= max_count:
        return np.arange(row_count)
    return np.sort(np.argpartition(draw_row_fractions(0, row_count), max_count)[:max_count])
