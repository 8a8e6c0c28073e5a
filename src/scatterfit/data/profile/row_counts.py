"""Counts the rows of each hour and file for the record of a chain. See journal/chain-record.md."""

import dataclasses
from collections.abc import Callable, Mapping, Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from scatterfit.config.features import FeatureSpec
from scatterfit.config.times import MICROSECONDS_PER_HOUR
from scatterfit.core.row_counts import (
    CHECKSUM_MODULUS,
    MAX_SAMPLED_DAY_COUNT,
    PROFILE_KEY,
    SAMPLE_SIZE,
    HashSample,
    RowCount,
    RowCounts,
    merge_counts,
    merge_samples,
    sum_counts,
)
from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import select_rows
from scatterfit.data.dataset import Dataset
from scatterfit.data.fingerprints import Fingerprints, compute_logged_fingerprints
from scatterfit.data.labels.maturity import list_closed_times
from scatterfit.data.order.intervals import ALL_TIMES, select_times, subtract_intervals
from scatterfit.data.order.times import merge_intervals
from scatterfit.data.profile.interface import ProfiledTask, ProfileMember
from scatterfit.data.profile.period_labels import index_periods
from scatterfit.kernels.decorators import inline_kernel, kernel


def count_rows(batch: RowBatch, features: FeatureSpec) -> RowCounts:
    """Return the count of each hour and the sample of each day in which `batch` has rows."""
    if batch.times is None or not (has_time := ~np.isnan(batch.times)).any():
        return RowCounts()
    times = batch.times
    values = compute_logged_fingerprints(batch, features) + (batch.labels > 0)
    if not has_time.all():
        times, values = times[has_time], values[has_time]
    row_hours, time_hashes, value_hashes, instant_hashes = _hash_times(
        times.astype(np.int64), values
    )
    hours, indices = index_periods(row_hours)
    sums = _sum_hashes(indices, len(hours), time_hashes, value_hashes)
    counts = map(RowCount._make, (sums % np.uint64(CHECKSUM_MODULUS)).tolist())
    by_hour = {hour: c for hour, c in zip(hours.tolist(), counts, strict=True) if c.row_count}
    days = sorted({hour // 24 for hour in by_hour})[-MAX_SAMPLED_DAY_COUNT:]
    row_days = None if hours[0] // 24 == hours[-1] // 24 else row_hours // 24
    day_rows = {day: slice(None) if row_days is None else row_days == day for day in days}
    samples, time_samples = (
        {day: _sample_hashes(hashes[selection]) for day, selection in day_rows.items()}
        for hashes in (value_hashes, instant_hashes)
    )
    return RowCounts(by_hour, samples=samples, time_samples=time_samples)


@kernel
def _hash_times(
    times: NDArray[np.int64], values: Fingerprints
) -> tuple[NDArray[np.int64], Fingerprints, Fingerprints, Fingerprints]:
    """Return each row's hour, the terms of both checksums of `RowCount`, and its time's hash."""
    hours = np.empty(len(times), np.int64)
    time_hashes = np.empty(len(times), np.uint64)
    value_hashes = np.empty(len(times), np.uint64)
    instant_hashes = np.empty(len(times), np.uint64)
    mask = np.uint64(CHECKSUM_MODULUS - 1)
    hour = 0
    for row in range(len(times)):
        if np.uint64(times[row] - hour * MICROSECONDS_PER_HOUR) >= np.uint64(MICROSECONDS_PER_HOUR):
            hour = times[row] // MICROSECONDS_PER_HOUR
        hours[row] = hour
        time_hashes[row] = _mix_bits(np.uint64(times[row] - hour * MICROSECONDS_PER_HOUR))
        value_hashes[row] = _mix_bits(values[row] + time_hashes[row]) & mask
        instant_hashes[row] = _mix_bits(np.uint64(times[row])) & mask
    return hours, time_hashes, value_hashes, instant_hashes


@kernel
def _sum_hashes(
    indices: NDArray[np.int64],
    hour_count: int,
    time_hashes: Fingerprints,
    value_hashes: Fingerprints,
) -> NDArray[np.uint64]:
    """Return the fields of a `RowCount` for each of `indices`, modulo 2**64."""
    sums = np.zeros((hour_count, 3), np.uint64)
    for row in range(len(indices)):
        index = np.uint64(indices[row])
        sums[index, 0] += np.uint64(1)
        sums[index, 1] += time_hashes[row]
        sums[index, 2] += value_hashes[row]
    return sums


def count_untimed_rows(batch: RowBatch, features: FeatureSpec) -> RowCounts:
    """Count the rows of `batch` as those of a file whose path has the date of day 0."""
    times = np.zeros(batch.row_count, np.float64)
    return count_rows(dataclasses.replace(batch, times=times), features)


def _sample_hashes(hashes: Fingerprints) -> HashSample:
    """The hashes are uniform, so only the lowest few are sorted, unless those repeat often."""
    limit = 2 * SAMPLE_SIZE * CHECKSUM_MODULUS // max(len(hashes), 1)
    while True:
        is_complete = limit >= CHECKSUM_MODULUS
        ordered = np.sort(hashes if is_complete else hashes.compress(hashes < np.uint64(limit)))
        is_kept = np.ones(len(ordered), np.bool_)
        is_kept[2:] = ordered[2:] != ordered[:-2]
        if len(lowest := ordered[is_kept][:SAMPLE_SIZE]) == SAMPLE_SIZE or is_complete:
            return HashSample(len(hashes), tuple(lowest.tolist()))
        limit *= 8


def create_row_observer(
    dataset: Dataset, file_index: int, cutoffs: Mapping[str, int]
) -> Callable[[RowBatch], RowBatch]:
    """Return a function that adds a batch's `RowCounts` to its observations.

    A chain counts a record once: in the run in which the first of its labels is closed.
    """
    features = dataset.columns.features
    file = dataset.files[file_index]

    def observe_file(batch: RowBatch) -> RowBatch:
        if not batch.row_count:
            return batch
        untimed = count_untimed_rows(batch, features)
        counts = RowCounts({}, {file_index: untimed.hours[0]}, untimed.samples)
        return dataclasses.replace(batch, observations=(*batch.observations, counts))

    if file.time_kind != "instant":
        return observe_file
    times = subtract_intervals(
        merge_intervals(*list_closed_times(dataset.config, cutoffs)),
        merge_intervals(*file.trained_intervals),
    )

    def observe_rows(batch: RowBatch) -> RowBatch:
        counted = batch
        if times != ALL_TIMES and not (is_counted := select_times(batch, times)).all():
            counted = select_rows(batch, is_counted)
        if not (counts := count_rows(counted, features)).hours:
            return batch
        counts = replace(counts, files={file_index: sum_counts(counts.hours.values())})
        return dataclasses.replace(batch, observations=(*batch.observations, counts))

    return observe_rows


@inline_kernel
def _mix_bits(value: np.uint64) -> np.uint64:
    """Maps 0 to 0."""
    value = value * np.uint64(0x9E3779B97F4A7C15)
    return value ^ (value >> np.uint64(29))


class _Counter:
    def __init__(self) -> None:
        self._parts: list[RowCounts] = []

    def add_rows(self, batch: RowBatch) -> None:
        self._parts += (item for item in batch.observations if isinstance(item, RowCounts))
        if len(self._parts) > 16:
            self._parts = [ROW_COUNTS.merge_values(self._parts)]

    def get_value(self) -> RowCounts | None:
        return ROW_COUNTS.merge_values(self._parts) if self._parts else None


class _RowCountsMember(ProfileMember[RowCounts]):
    name = PROFILE_KEY
    value_type = RowCounts

    def create_counter(self, task: ProfiledTask) -> _Counter:
        return _Counter()

    def merge_values(self, values: Sequence[RowCounts]) -> RowCounts:
        return RowCounts(
            merge_counts(value.hours for value in values),
            merge_counts(value.files for value in values),
            merge_samples(value.samples for value in values),
            merge_samples(value.time_samples for value in values),
        )


ROW_COUNTS = _RowCountsMember()
