"""Timestamp fields that grow with the time of the logs, so that all later rows are in the last bin.

Their bins absorb the click rate of each period, which the intercept's fit must see through.
"""

from bisect import bisect_left
from collections.abc import Iterable
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from scatterfit.config.features import FeatureSpec, Field
from scatterfit.core.rows import RowBatch
from scatterfit.data.features.bins import hash_numeric_field

MIN_LATER_SHARE = 0.9
"""A holdout with this share of its values in the last bin follows the training rows."""
MAX_LAST_BIN_SHARE = 0.6
SECONDS_PER_DAY = 86_400
MAX_LAG_DAY_COUNT = 366

_LARGEST_VALUE = float(np.finfo(np.float32).max)


def find_clock_names(
    features: FeatureSpec, rows: RowBatch, holdout_rows: RowBatch | None
) -> tuple[str, ...]:
    """Return the timestamps whose last bin has `holdout_rows`, if any, but not most `rows`."""
    names = []
    for index, field in enumerate(features.scalar_fields):
        has_moved = field.moved_ranges and holdout_rows is not None  # Such as a counter.
        may_grow = has_moved or features.get_value_rules(field.name).time_unit
        if not (field.boundaries and may_grow):
            continue
        last_bin = len(field.boundaries)
        bins = _list_bins(field, rows.hashes[:, index])
        if np.count_nonzero(bins == last_bin) >= MAX_LAST_BIN_SHARE * len(bins):
            continue
        if holdout_rows is not None:
            later_bins = _list_bins(field, holdout_rows.hashes[:, index])
            if np.count_nonzero(later_bins == last_bin) <= MIN_LATER_SHARE * len(later_bins):
                continue
        names.append(field.name)
    return tuple(names)


def advance_clocks(batch: RowBatch, features: FeatureSpec) -> RowBatch:
    """Return `batch` as if its rows had been logged after the training rows."""
    for index, field in enumerate(features.scalar_fields):
        if field.boundaries and field.name in features.clock_names:
            missing_hash, last_hash = hash_numeric_field(field, np.array([np.nan, _LARGEST_VALUE]))
            has_value = batch.hashes[:, index] != missing_hash
            batch = replace(batch, hashes=batch.hashes.copy())
            batch.hashes[has_value, index] = last_hash
            if batch.numeric_values is not None:
                values = batch.numeric_values.copy()
                values[has_value, index] = field.boundaries[-1]
                batch = replace(batch, numeric_values=values)
    return batch


def count_clock_bins(batches: Iterable[RowBatch], features: FeatureSpec) -> list[int]:
    """Return the number of rows in each bin of the first clock, or nothing without a clock."""
    for index, field in enumerate(features.scalar_fields):
        if field.name in features.clock_names[:1]:
            columns = [batch.hashes[:, index] for batch in batches]
            hashes = np.concatenate([np.empty(0, np.uint32), *columns])
            counts = np.bincount(_list_bins(field, hashes), minlength=len(field.boundaries) + 1)
            return list(map(int, counts))
    return []


def compute_day_lags(bin_counts: NDArray[np.int64], features: FeatureSpec) -> list[float]:
    """Return the share of the rows in the 1, 2, ... days before the first clock's last bin.

    `bin_counts` is the sum of `count_clock_bins`. The list ends at the start of the logs.
    """
    field = next(field for field in features.fields if field.name == features.clock_names[0])
    day = SECONDS_PER_DAY * features.get_value_rules(field.name).time_unit
    ranks = np.cumsum(bin_counts).tolist()
    lags = []
    for day_count in range(1, MAX_LAG_DAY_COUNT + 1 if day else 0):
        time = field.boundaries[-1] - day_count * day
        index = bisect_left(field.boundaries, time)
        if not index or not ranks[index - 1]:
            break
        start, end = field.boundaries[index - 1 : index + 1]
        rank = ranks[index - 1] + int(bin_counts[index]) * (time - start) / (end - start)
        lags.append((ranks[-2] - rank) / ranks[-1])
    return lags


def _list_bins(field: Field, hashes: NDArray[np.uint32]) -> NDArray[np.intp]:
    """Return the index of the bin of each value that is not missing."""
    starts = np.nextafter(np.array(field.boundaries, np.float32), np.float32(np.inf))
    bin_hashes = hash_numeric_field(field, np.append(-_LARGEST_VALUE, starts))
    order = np.argsort(bin_hashes, kind="stable")
    bins = order.take(np.searchsorted(bin_hashes[order], hashes), mode="clip")
    return bins.compress(bin_hashes[bins] == hashes)
