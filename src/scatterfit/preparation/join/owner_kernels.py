"""The kernels with which an owner finds duplicates and matches events.

Most rows have neither. A Bloom filter, which fits a cache far better than a table of all rows,
selects the *candidates*: the rows whose key may occur twice. Only those enter a hash table. A
filter word has the bits of the keys that were seen in its low half, and of the candidates above.
"""

from typing import NamedTuple

import numpy as np
from numpy import uint64

from scatterfit.kernels.arrays import Bytes, Indices
from scatterfit.kernels.decorators import inline_kernel, inline_kernel_without_refcounts, kernel
from scatterfit.kernels.intrinsics import prefetch_address
from scatterfit.preparation.join.record_kernels import (
    LOW_KEY_MASK,
    MISSING_TIME,
    Integers,
    Records,
)
from scatterfit.preparation.join.time_kernels import MINUTE

HIGH_KEY, LOW_KEY, TIME, ENTRY = range(4)
"""The columns of `Candidates.rows`."""
MATCHED_SHIFT, EARLY_SHIFT, WINDOW_SHIFT, LABEL_SHIFT = range(16, 48, 8)
"""A candidate's `LOW_KEY` has each label's flag at these shifts: if it has any event, one that is
`MIN_ZONE_OFFSET` too early, one within the window, and if the label is 1."""
MIN_ZONE_OFFSET = 25 * MINUTE
TAG_COUNT = 64
"""A candidate has a tag from 1 to this, which follows from its key. Other rows have the tag 0."""

_PREFETCH_DISTANCE = 32


class Candidates(NamedTuple):
    slots: Indices
    """The hash table, with 1 plus an index into `rows`, or 0."""
    rows: Integers
    """The earliest row of each key."""
    copy_counts: Integers
    """For each of `rows`, the number of records with its key."""


class ChainRule(NamedTuple):
    """Which records a chain has trained on. See `LabelJoin`."""

    first_new_entry: int
    trained_end_time: int
    late_flag: int
    arrival_times: Integers
    """By `entry >> file_shift`. A file without one has `MISSING_TIME`."""
    file_shift: int


@inline_kernel
def _locate_word(word_count: int, high_key: int) -> uint64:
    return (uint64(high_key) >> uint64(32)) * uint64(word_count) >> uint64(32)


@inline_kernel_without_refcounts
def _prefetch_word(words: Integers, high_keys: Integers, index: int) -> None:
    ahead = high_keys[uint64(min(index + _PREFETCH_DISTANCE, len(high_keys) - 1))]
    address = int(np.int64(words.ctypes.data))
    prefetch_address(address + 8 * int(np.int64(_locate_word(len(words), ahead))))


@inline_kernel
def _get_filter_mask(low_key: int) -> int:
    return 1 << (low_key & 31) | 1 << (low_key >> 5 & 31) | 1 << (low_key >> 10 & 31)


@inline_kernel
def _locate_slot(slots: Indices, high: int) -> uint64:
    return uint64(high & 0xFFFFFFFF) * uint64(len(slots)) >> uint64(32)


@inline_kernel_without_refcounts
def _find_slot(slots: Indices, rows: Integers, high: int, low: int) -> uint64:
    """Return the slot of a key, or else a free one."""
    slot = _locate_slot(slots, high)
    while slots[slot]:
        row = uint64(slots[slot] - 1)
        if rows[row, HIGH_KEY] == high and rows[row, LOW_KEY] & LOW_KEY_MASK == low:
            break
        slot = slot - uint64(1) if slot else uint64(len(slots) - 1)
    return slot


@inline_kernel
def _prefetch_slot(slots: Indices, high: int) -> None:
    address = int(np.int64(slots.ctypes.data))
    prefetch_address(address + 4 * int(np.int64(_locate_slot(slots, high))))


@kernel
def mark_keys(words: Integers, high_keys: Integers, low_keys: Integers) -> None:
    """Add keys to the filter."""
    for index in range(len(high_keys)):
        _prefetch_word(words, high_keys, index)
        word_index = _locate_word(len(words), high_keys[index])
        mask = _get_filter_mask(low_keys[index])
        word = words[word_index]
        words[word_index] = word | mask | (mask << 32) * (word & mask == mask)


@kernel
def tag_candidates(words: Integers, records: Records, tags: Bytes, tag_counts: Integers) -> None:
    """Fill `tags` for `records`, and add the number of candidates by tag to `tag_counts`."""
    high_keys, low_keys, _, _ = records
    for index in range(len(high_keys)):
        _prefetch_word(words, high_keys, index)
        high = high_keys[index]
        mask = _get_filter_mask(low_keys[index])
        is_candidate = words[_locate_word(len(words), high)] >> 32 & mask == mask
        is_candidate &= (high | low_keys[index]) != 0
        tags[index] = (1 + high % TAG_COUNT) * is_candidate
        tag_counts[uint64(1 + high % TAG_COUNT)] += is_candidate


@inline_kernel_without_refcounts
def _supersedes(rule: ChainRule, time: int, entry: int, other_time: int, other_entry: int) -> bool:
    """Return whether a record replaces another of its key, which has a lower position."""
    is_new = entry >= rule.first_new_entry or entry & rule.late_flag != 0
    is_other_new = other_entry >= rule.first_new_entry or other_entry & rule.late_flag != 0
    if is_new and not is_other_new and other_time < rule.trained_end_time:
        return False
    if is_other_new and not is_new and time < rule.trained_end_time:
        return True
    if not (is_new or is_other_new):
        # A record was first trained when both its time and its file had been reached.
        start = max(time, rule.arrival_times[entry >> rule.file_shift])
        other_start = max(other_time, rule.arrival_times[other_entry >> rule.file_shift])
        if start != other_start and max(start, other_start) != MISSING_TIME:
            return bool(start < other_start)
    return time < other_time


@kernel
def insert_rows(
    candidates: Candidates,
    count: int,
    records: Records,
    tags: Bytes,
    tag_range: tuple[int, int],
    rule: ChainRule,
) -> tuple[int, Integers]:
    """Add the `records` with a tag in the half-open `tag_range` to `count` other candidates.

    Returns the new count, and the entries of the rows that another row has superseded.
    """
    slots, rows, copy_counts = candidates
    high_keys, low_keys, times, entries = records
    selected = np.empty(len(tags) + 1, np.int64)
    selected_count = duplicate_count = 0
    for index in range(len(tags)):
        selected[uint64(selected_count)] = index
        selected_count += (tag_range[0] <= tags[index]) & (tags[index] < tag_range[1])
    for rank in range(selected_count):
        _prefetch_slot(slots, high_keys[selected[min(rank + 8, selected_count - 1)]])
        index = selected[rank]
        slot = _find_slot(slots, rows, high_keys[index], low_keys[index])
        row = int(slots[slot]) - 1
        if row < 0:
            row = count
            count += 1
            slots[slot] = count
            copy_counts[row] = 1
        else:
            copy_counts[row] += 1
            stored_entry = rows[row, ENTRY]
            is_kept = _supersedes(rule, times[index], entries[index], rows[row, TIME], stored_entry)
            selected[duplicate_count] = stored_entry if is_kept else entries[index]
            duplicate_count += 1
            if not is_kept:
                continue
        rows[row, HIGH_KEY] = high_keys[index]
        rows[row, LOW_KEY] = low_keys[index]
        rows[row, TIME] = times[index]
        rows[row, ENTRY] = entries[index]
    return count, selected[:duplicate_count].copy()


@kernel
def find_rows(candidates: Candidates, high_keys: Integers, low_keys: Integers) -> Integers:
    """Return the index of each key in `candidates.rows`, or -1."""
    slots, rows, _ = candidates
    indices = np.empty(len(high_keys), np.int64)
    for index in range(len(high_keys)):
        indices[index] = int(slots[_find_slot(slots, rows, high_keys[index], low_keys[index])]) - 1
    return indices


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
    candidates: Candidates, rule: LabelRule, events: Records, nearest_delays: Integers
) -> tuple[int, Integers]:
    """Set the candidates' flags. Returns the number of events that label a row, and for each row
    that had no event of the stream yet, the delay of the first one.

    Updates each candidate's lowest delay within the window, or else its highest one before it.
    """
    slots, rows, _ = candidates
    high_keys, low_keys, times, _ = events
    delays = np.empty(len(times), np.int64)
    matched_count = delay_count = 0
    for index in range(len(times)):
        _prefetch_slot(slots, high_keys[min(index + 8, len(times) - 1)])
        slot = _find_slot(slots, rows, high_keys[index], low_keys[index])
        row = int(slots[slot]) - 1
        if row < 0 or rows[row, TIME] == MISSING_TIME or times[index] == MISSING_TIME:
            continue
        delay = times[index] - rows[row, TIME]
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
