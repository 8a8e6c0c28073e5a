"""The kernels that count the join's records by their times."""

import numpy as np
from numpy import uint64

from scatterfit.kernels.decorators import kernel
from scatterfit.preparation.join.record_kernels import MISSING_TIME, Integers

HOUR = 3_600_000_000
MINUTE = HOUR // 60
HOUR_COUNT = 1 << 20
"""Earlier hours than those of 1970 count as the first one, and those after 2089 as the last."""


@kernel
def count_minutes(
    times: Integers, entries: Integers, mask: int, start_time: int, counts: Integers
) -> None:
    """Count the rows whose entry has all of `mask` by their minutes after `start_time`, rounded
    up. `counts[0]` includes all earlier rows, and later ones than `counts` has are left out."""
    earlier_count = 0
    end_time = start_time + (len(counts) - 1) * MINUTE
    for index in range(len(times)):
        time = times[index]
        is_counted = entries[index] & mask == mask
        earlier_count += is_counted & (time <= start_time)
        if uint64(end_time - time) < uint64(end_time - start_time):
            counts[-((start_time - time) // MINUTE)] += is_counted
    counts[0] += earlier_count


@kernel
def count_hours(times: Integers) -> tuple[int, Integers]:
    """Return the first hour of `times`, and the count of it and of each later one."""
    first_time = MISSING_TIME
    last_time = 0
    for index in range(len(times)):
        first_time = min(first_time, times[index])
        last_time = max(last_time, times[index] * (times[index] != MISSING_TIME))
    last_hour = min(last_time // HOUR, HOUR_COUNT - 1)
    first_hour = min(max(first_time, 0) // HOUR, last_hour)
    counts = np.zeros(last_hour - first_hour + 1, np.int64)
    for index in range(len(times)):
        hour = min(uint64(max(times[index], 0)) // uint64(HOUR), uint64(last_hour))
        counts[hour - uint64(first_hour)] += times[index] != MISSING_TIME
    return first_hour, counts


@kernel
def count_bins(times: Integers, bin_size: int, first_bin: int, counts: Integers) -> Integers:
    """Add `times` to the `counts` of the bins from `first_bin`. Returns those in other bins."""
    others = np.empty(len(times), np.int64)
    other_count = run_length = bin_index = 0
    start_time = first_bin * bin_size
    for index in range(len(times)):
        time = times[index]
        # Most times are in the bin of the previous one, and then need no division.
        is_in_run = uint64(time - start_time) < uint64(bin_size)
        run_length += int(is_in_run)
        if is_in_run | (time == MISSING_TIME):
            continue
        if not 0 <= time // bin_size - first_bin < len(counts):
            others[other_count] = time
            other_count += 1
            continue
        counts[bin_index] += run_length
        bin_index = time // bin_size - first_bin
        start_time = (first_bin + bin_index) * bin_size
        run_length = 1
    counts[bin_index] += run_length
    return others[:other_count].copy()
