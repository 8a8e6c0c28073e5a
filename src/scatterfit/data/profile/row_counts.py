"""Counts the rows of each hour and file for the record of a chain. See journal/chain-record.md."""

import dataclasses
from collections.abc import Callable, Mapping, Sequence

import numpy as np
from msgspec.structs import replace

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
from scatterfit.data.fingerprints import Fingerprints, compute_fingerprints
from scatterfit.data.labels.maturity import list_closed_times
from scatterfit.data.order.intervals import ALL_TIMES, select_times, subtract_intervals
from scatterfit.data.order.times import merge_intervals
from scatterfit.data.profile.interface import ProfiledTask, ProfileMember
from scatterfit.data.profile.period_labels import index_periods


def count_rows(batch: RowBatch, features: FeatureSpec) -> RowCounts:
    """Return the count of each hour and the sample of each day in which `batch` has rows."""
    if batch.times is None or not (has_time := ~np.isnan(batch.times)).any():
        return RowCounts()
    rows = slice(None) if has_time.all() else has_time
    times = batch.times[rows].astype(np.int64)
    row_hours = times // MICROSECONDS_PER_HOUR
    time_hashes = _mix_bits((times - row_hours * MICROSECONDS_PER_HOUR).view(np.uint64))
    values = compute_fingerprints(batch, features) + (batch.labels > 0)
    value_hashes = _mix_bits(values[rows] + time_hashes) & np.uint64(CHECKSUM_MODULUS - 1)
    hours, indices = index_periods(row_hours)
    sums = np.zeros((3, len(hours)), np.uint64)
    sums[0] = np.bincount(indices, minlength=len(hours))
    np.add.at(sums[1], indices, time_hashes)
    np.add.at(sums[2], indices, value_hashes)
    counts = map(RowCount._make, (sums.T % np.uint64(CHECKSUM_MODULUS)).tolist())
    by_hour = {hour: c for hour, c in zip(hours.tolist(), counts, strict=True) if c.row_count}
    days = sorted({hour // 24 for hour in by_hour})[-MAX_SAMPLED_DAY_COUNT:]
    is_one_day = hours[0] // 24 == hours[-1] // 24
    day_rows = {day: slice(None) if is_one_day else row_hours // 24 == day for day in days}
    instant_hashes = _mix_bits(times.view(np.uint64)) & np.uint64(CHECKSUM_MODULUS - 1)
    samples, time_samples = (
        {day: _sample_hashes(hashes[selection]) for day, selection in day_rows.items()}
        for hashes in (value_hashes, instant_hashes)
    )
    return RowCounts(by_hour, samples=samples, time_samples=time_samples)


def count_untimed_rows(batch: RowBatch, features: FeatureSpec) -> RowCounts:
    """Count the rows of `batch` as those of a file whose path has the date of day 0."""
    times = np.zeros(batch.row_count, np.float64)
    return count_rows(dataclasses.replace(batch, times=times), features)


def _sample_hashes(hashes: Fingerprints) -> HashSample:
    ordered = np.sort(hashes)
    is_kept = np.ones(len(ordered), np.bool_)
    is_kept[2:] = ordered[2:] != ordered[:-2]
    return HashSample(len(hashes), tuple(ordered[is_kept][:SAMPLE_SIZE].tolist()))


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
        counted = batch if times == ALL_TIMES else select_rows(batch, select_times(batch, times))
        if not (counts := count_rows(counted, features)).hours:
            return batch
        counts = replace(counts, files={file_index: sum_counts(counts.hours.values())})
        return dataclasses.replace(batch, observations=(*batch.observations, counts))

    return observe_rows


def _mix_bits(values: Fingerprints) -> Fingerprints:
    """Maps 0 to 0."""
    values = values * np.uint64(0x9E3779B97F4A7C15)
    return values ^ (values >> np.uint64(29))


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
