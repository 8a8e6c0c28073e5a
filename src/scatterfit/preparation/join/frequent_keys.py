"""Bounds what one key sends to its owner: a source *retains* most records of a frequent key.

Of the rows with one key, only the earliest can be kept, so the others are known to be duplicates.
Of its events, a few decide the label. The source counts the others itself, once the owner has
replied with the time of their row.
"""

from collections.abc import Sequence
from typing import Protocol

import numpy as np
from numpy import int64, uint64
from numpy.typing import NDArray

from scatterfit.kernels.decorators import kernel
from scatterfit.preparation.join.cutoffs import CutoffHour
from scatterfit.preparation.join.entries import DUPLICATE_FLAG, FLAG_BIT_COUNT
from scatterfit.preparation.join.integer_codes import decode_integers, encode_integers
from scatterfit.preparation.join.messages import LabelSummary, join_integers
from scatterfit.preparation.join.record_kernels import MISSING_TIME, Integers, Records
from scatterfit.preparation.join.time_counts import BinCounter

MAX_SENT_COPY_COUNT = 8
"""A key with more records in a block is frequent. A block has hundreds for each owner, so no other
key adds more than a few percent to its owner's records."""

Mask = NDArray[np.bool_]


@kernel
def group_frequent_keys(records: Records) -> tuple[Integers, Integers]:
    """Return for each record the index of its frequent key or -1, and each such key's first row.

    Both are empty if no counter of the keys' hashes exceeds the limit, which is usual.
    """
    high_keys, low_keys, _, _ = records
    mask = 1
    while mask < len(high_keys):
        mask = 2 * mask + 1
    counters = np.zeros(mask + 1, np.uint8)
    max_count = 0
    for row in range(len(high_keys)):
        slot = uint64(high_keys[row] & mask)
        count = min(int(counters[slot]) + ((high_keys[row] | low_keys[row]) != 0), 0xFF)
        counters[slot] = count
        max_count = max(max_count, count)
    if max_count <= MAX_SENT_COPY_COUNT:
        return np.empty(0, int64), np.empty(0, int64)

    # A table of first rows gives the exact counts. It has room for a block of distinct keys.
    slots = np.full(2 * (mask + 1), -1, np.int32)
    counts = np.zeros(len(high_keys), np.int32)
    groups = np.full(len(high_keys), -1, int64)
    for row in range(len(high_keys)):
        high, low = high_keys[row], low_keys[row]
        if counters[uint64(high & mask)] <= MAX_SENT_COPY_COUNT or not high | low:
            continue
        index = high & len(slots) - 1
        while slots[index] >= 0:
            if high_keys[slots[index]] == high and low_keys[slots[index]] == low:
                break
            index = (index + 1) & len(slots) - 1
        if slots[index] < 0:
            slots[index] = row
        counts[slots[index]] += 1
        groups[row] = slots[index]
    first_rows = np.flatnonzero(counts > MAX_SENT_COPY_COUNT)
    counts[:] = -1
    for index in range(len(first_rows)):
        counts[first_rows[index]] = index
    for row in range(len(high_keys)):
        if groups[row] >= 0:
            groups[row] = counts[groups[row]]
    return groups, first_rows


@kernel
def mark_later_rows(records: Records, groups: Integers, group_count: int, late_flag: int) -> Mask:
    """Mark all but the first of the earliest rows of each group, with and without `late_flag`."""
    _, _, times, entries = records
    earliest_rows = np.full(2 * group_count, -1, int64)
    for row in range(len(groups)):
        if groups[row] >= 0:
            index = 2 * groups[row] + (entries[row] & late_flag != 0)
            if earliest_rows[index] < 0 or times[row] < times[earliest_rows[index]]:
                earliest_rows[index] = row
    is_later = groups >= 0
    for index in range(len(earliest_rows)):
        if earliest_rows[index] >= 0:
            is_later[earliest_rows[index]] = False
    return is_later


class Retention(Protocol):
    def retain_records(self, records: Records, groups: Integers, group_count: int) -> Mask:
        """Keep and mark the records of a block that no owner needs. See `group_frequent_keys`."""


class RetainedRows:
    """The duplicates that a source finds within its blocks."""

    def __init__(self, sent_flag_count: int, late_flag: int) -> None:
        self._sent_flag_count = sent_flag_count
        self._late_flag = late_flag
        self.entries: list[memoryview] = []
        self.count = 0

    def retain_records(self, records: Records, groups: Integers, group_count: int) -> Mask:
        is_retained = mark_later_rows(records, groups, group_count, self._late_flag)
        entries = records.entries.take(np.flatnonzero(is_retained))
        self.count += len(entries)
        positions = entries >> self._sent_flag_count
        self.entries.append(encode_integers(positions << FLAG_BIT_COUNT | DUPLICATE_FLAG))
        return is_retained


class RetainedEvents:
    """The events of one stream whose key has earlier and later events at a similar time.

    Time is divided into intervals of the window's length. A window reaches an end of each interval
    that it overlaps, so if it has any event, it also has the first or the last one of an interval.
    """

    def __init__(self, window_length: int) -> None:
        self._interval_length = min(window_length + 1, MISSING_TIME)
        self.blocks: list[tuple[memoryview, memoryview]] = []

    def retain_records(self, records: Records, groups: Integers, group_count: int) -> Mask:
        rows = np.flatnonzero(groups >= 0)
        rows = rows[np.lexsort((records.times[rows], groups[rows]))]
        times = records.times[rows]
        # A missing time must not pass for the last event of an interval.
        intervals = np.where(times == MISSING_TIME, times, times // self._interval_length)
        has_successor = (np.diff(intervals) == 0) & (np.diff(groups[rows]) == 0)
        rows = rows[1:-1][has_successor[:-1] & has_successor[1:]]
        counts = np.bincount(groups[rows], minlength=group_count)
        self.blocks.append((encode_integers(counts), encode_integers(records.times[rows])))
        is_retained = np.zeros(len(groups), np.bool_)
        is_retained[rows] = True
        return is_retained


def count_retained_events(
    summary: LabelSummary,
    blocks: Sequence[tuple[memoryview, memoryview]],
    replied_times: Integers,
    window: tuple[int, int],
) -> None:
    """Add `RetainedEvents.blocks` to `summary`, given the `Reply.row_times` of all owners."""
    if not blocks:
        return
    key_counts = [decode_integers([counts]) for counts, _ in blocks]
    row_times = np.full(sum(map(len, key_counts)), MISSING_TIME)
    row_times[replied_times[::2]] = replied_times[1::2]
    cutoff_hour = CutoffHour(*summary.cutoff_hour)
    newest_times = join_integers([summary.newest_times])
    bins = BinCounter()
    bins.add_encoded_counts(summary.times.events)
    for counts, (_, encoded_times) in zip(key_counts, blocks, strict=True):
        times = decode_integers([encoded_times])
        starts = row_times[: len(counts)].repeat(counts)
        row_times = row_times[len(counts) :]
        delays = (times - starts)[(times != MISSING_TIME) & (starts != MISSING_TIME)]
        is_labelling = (window[0] <= delays) & (delays <= window[1])
        summary.event_count += len(times)
        summary.labelling_event_count += int(np.count_nonzero(is_labelling))
        newest_times = cutoff_hour.select_newest(np.append(newest_times, times))
        bins.add_times(times, summary.times.bin_size)
    summary.newest_times = newest_times.data
    summary.times.events = bins.encode_counts()
