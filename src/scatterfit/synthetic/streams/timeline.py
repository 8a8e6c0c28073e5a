"""Converts between the index of an impression and its time."""

from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from scatterfit.synthetic.streams.workload import HOUR_MS, StreamWorkload

Integers = NDArray[np.int64]

HOURLY_TRAFFIC = (3, 2, 2, 1, 2, 2, 3, 5, 6, 6, 6, 6, 7, 7, 6, 6, 6, 7, 7, 8, 8, 8, 6, 4)


def compute_times(workload: StreamWorkload, indices: Integers) -> Integers:
    """Return the time of each impression. The indices may continue into the holdout's day."""
    starts = _list_hour_starts(workload)
    hours = np.searchsorted(starts, indices, "right") - 1
    offsets = (indices - starts[hours]) * HOUR_MS // (starts[hours + 1] - starts[hours])
    return np.asarray(hours * HOUR_MS + offsets)


def count_earlier_rows(workload: StreamWorkload, times: Integers) -> Integers:
    """Return the number of impressions before each time, including those of the holdout's day."""
    starts = _list_hour_starts(workload)
    hours = (times // HOUR_MS).clip(0, len(starts) - 2)
    offsets = (times - hours * HOUR_MS).clip(0, HOUR_MS)
    return np.asarray(starts[hours] - offsets * (starts[hours] - starts[hours + 1]) // HOUR_MS)


@lru_cache(maxsize=4)
def _list_hour_starts(workload: StreamWorkload) -> Integers:
    days = np.resize(workload.daily_traffic, workload.day_count + 1)
    traffic = np.cumsum([0, *np.outer(days, HOURLY_TRAFFIC).ravel()])
    return np.asarray(workload.row_count * traffic // traffic[24 * workload.day_count])
