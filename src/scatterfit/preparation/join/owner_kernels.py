"""The kernels with which an owner finds duplicates and matches events.

Most rows have neither. A Bloom filter, which fits a cache far better than a table of all rows,
selects the *candidates*: the rows whose key may occur twice. Only those enter a hash table. A
filter word has the bits of the keys that were seen in its low half, and of the candidates above.
"""

from typing import NamedTuple

import numpy as np
from numpy import uint64
from numpy.typing import NDArray

from scatterfit.kernels.decorators import inline_kernel, inline_kernel_without_refcounts, kernel
from scatterfit.kernels.intrinsics import prefetch_address
from scatterfit.preparation.join.record_kernels import (
    ENTRY,
    HIGH_KEY,
    LOW_KEY,
    LOW_KEY_MASK,
    MISSING_TIME,
    TIME,
    Integers,
)

HOUR = 3_600_000_000
MINUTE = HOUR // 60
HOUR_COUNT = 1 << 20
"""Earlier hours than those of 1970 count as the first one, and those after 2089 as the last."""
MATCHED_SHIFT, EARLY_SHIFT, WINDOW_SHIFT, LABEL_SHIFT = range(16, 48, 8)
"""A candidate's `LOW_KEY` has each label's flag at these shifts: if it has any event, one that is
`MIN_ZONE_OFFSET` too early, one within the window, and if the label is 1."""
MIN_ZONE_OFFSET = 25 * MINUTE

_PREFETCH_DISTANCE = 24


class Candidates(NamedTuple):
    words: Integers
    """The filter."""
    slots: NDArray[np.uint32]
    """The hash table, with 1 plus an index into `records`, or 0."""
    records: Integers
    """The earliest row of each key."""


@inline_kernel
def _locate_word(words: Integers, records: Integers, index: int) -> uint64:
    return (uint64(records[uint64(index), HIGH_KEY]) >> uint64(32)) * uint64(len(words)) >> uint64(
        32
    )


@inline_kernel
def _load_filter(words: Integers, records: Integers, index: int) -> tuple[uint64, int]:
    """Return the index of a key's word, and its three bits."""
    ahead = _locate_word(words, records, min(index + _PREFETCH_DISTANCE, len(records) - 1))
    prefetch_address(int(np.int64(words.ctypes.data)) + 8 * int(np.int64(ahead)))
    low = records[uint64(index), LOW_KEY]
    mask = 1 << (low & 31) | 1 << (low >> 5 & 31) | 1 << (low >> 10 & 31)
    return _locate_word(words, records, index), mask


@inline_kernel
def _locate_slot(slots: NDArray[np.uint32], high: int) -> uint64:
    return uint64(high & 0xFFFFFFFF) * uint64(len(slots)) >> uint64(32)


@inline_kernel_without_refcounts
def _find_slot(slots: NDArray[np.uint32], rows: Integers, high: int, low: int) -> uint64:
    """Return the slot of a key, or else a free one."""
    slot = _locate_slot(slots, high)
    while slots[slot]:
        row = uint64(slots[slot] - 1)
        if rows[row, HIGH_KEY] == high and rows[row, LOW_KEY] & LOW_KEY_MASK == low:
            break
        slot = slot - uint64(1) if slot else uint64(len(slots) - 1)
    return slot


@inline_kernel
def _prefetch_slot(slots: NDArray[np.uint32], high: int) -> None:
    address = int(np.int64(slots.ctypes.data))
    prefetch_address(address + 4 * int(np.int64(_locate_slot(slots, high))))


@kernel
def mark_keys(words: Integers, records: Integers) -> None:
    """Add keys to the filter."""
    for index in range(len(records)):
        word_index, mask = _load_filter(words, records, index)
        word = words[word_index]
        words[word_index] = word | mask | (mask << 32) * (word & mask == mask)


@kernel
def insert_rows(
    candidates: Candidates,
    count: int,
    records: Integers,
    first_new_entry: int,
    trained_end_time: int,
    late_flag: int,
    arrival_times: Integers,
    file_shift: int,
) -> tuple[int, Integers]:
    """Add the candidates among `records` to `count` others, and clear their entries in `records`.

    `arrival_times[entry >> file_shift]` is that of `LabelJoin` for a file, or `MISSING_TIME`.
    Returns the new count, and the entries of the rows that an earlier row has superseded.
    """
    words, slots, rows = candidates
    selected = np.empty(len(records) + 1, np.int64)
    selected_count = duplicate_count = 0
    for index in range(len(records)):
        word_index, mask = _load_filter(words, records, index)
        has_key = (records[index, HIGH_KEY] | records[index, LOW_KEY]) != 0
        selected[uint64(selected_count)] = index
        selected_count += has_key & (words[word_index] >> 32 & mask == mask)
    for rank in range(selected_count):
        _prefetch_slot(slots, records[selected[min(rank + 8, selected_count - 1)], HIGH_KEY])
        index = selected[rank]
        slot = _find_slot(slots, rows, records[index, HIGH_KEY], records[index, LOW_KEY])
        row = int(slots[slot]) - 1
        if row < 0:
            row = count
            count += 1
            slots[slot] = count
        else:
            is_stored_new = rows[row, ENTRY] >= first_new_entry or rows[row, ENTRY] & late_flag != 0
            is_new = records[index, ENTRY] >= first_new_entry
            is_new |= records[index, ENTRY] & late_flag != 0
            supersedes = records[index, TIME] < rows[row, TIME]
            if is_new and not is_stored_new and rows[row, TIME] < trained_end_time:
                supersedes = False
            elif is_stored_new and not is_new and records[index, TIME] < trained_end_time:
                supersedes = True
            elif not (is_new or is_stored_new):
                # A record was first trained when both its time and its file had been reached.
                time = max(records[index, TIME], arrival_times[records[index, ENTRY] >> file_shift])
                stored_time = max(rows[row, TIME], arrival_times[rows[row, ENTRY] >> file_shift])
                if time != stored_time and max(time, stored_time) != MISSING_TIME:
                    supersedes = time < stored_time
            selected[duplicate_count] = rows[row, ENTRY] if supersedes else records[index, ENTRY]
            duplicate_count += 1
            if not supersedes:
                records[index, ENTRY] = 0
                continue
        for column in range(4):
            rows[row, column] = records[index, column]
        records[index, ENTRY] = 0
    return count, selected[:duplicate_count].copy()


class LabelRule(NamedTuple):
    flag: int
    lower: int
    upper: int
    """The window's ends."""
    event_condition: int
    """The flag of the condition if that is a stream, and otherwise 0."""
    column_condition: int
    """The flag of the condition if that is a column, which the entries then have."""


@kernel
def match_events(
    candidates: Candidates, rule: LabelRule, events: Integers, nearest_delays: Integers
) -> tuple[int, Integers]:
    """Set the candidates' flags. Returns the number of events that label a row, and for each row
    that had no event of the stream yet, the delay of the first one.

    Updates each candidate's lowest delay within the window, or else its highest one before it.
    """
    _, slots, rows = candidates
    delays = np.empty(len(events), np.int64)
    matched_count = delay_count = 0
    for index in range(len(events)):
        _prefetch_slot(slots, events[min(index + 8, len(events) - 1), HIGH_KEY])
        slot = _find_slot(slots, rows, events[index, HIGH_KEY], events[index, LOW_KEY])
        row = int(slots[slot]) - 1
        if row < 0 or rows[row, TIME] == MISSING_TIME or events[index, TIME] == MISSING_TIME:
            continue
        delay = events[index, TIME] - rows[row, TIME]
        flags = rows[row, LOW_KEY]
        if not flags & rule.flag << MATCHED_SHIFT:
            delays[delay_count] = delay
            delay_count += 1
        unmet = rule.event_condition & ~(flags >> LABEL_SHIFT)
        unmet |= rule.column_condition & ~rows[row, ENTRY]
        if flags & rule.flag << WINDOW_SHIFT:
            if rule.lower <= delay < nearest_delays[row]:
                nearest_delays[row] = delay
        elif nearest_delays[row] < delay <= rule.upper:
            nearest_delays[row] = delay
        if rule.lower <= delay <= rule.upper:
            flags |= rule.flag << WINDOW_SHIFT | (0 if unmet else rule.flag << LABEL_SHIFT)
            matched_count += not unmet
        if delay < min(rule.lower, 0) - MIN_ZONE_OFFSET:
            flags |= rule.flag << EARLY_SHIFT
        rows[row, LOW_KEY] = flags | rule.flag << MATCHED_SHIFT
    return matched_count, delays[:delay_count]


@kernel
def count_minutes(records: Integers, mask: int, start_time: int, counts: Integers) -> None:
    """Count the rows whose entry has all of `mask` by their minutes after `start_time`, rounded
    up. `counts[0]` includes all earlier rows, and later ones than `counts` has are left out."""
    earlier_count = 0
    end_time = start_time + (len(counts) - 1) * MINUTE
    for index in range(len(records)):
        time = records[index, TIME]
        is_counted = records[index, ENTRY] & mask == mask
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
