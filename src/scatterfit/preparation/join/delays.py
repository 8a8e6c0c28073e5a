"""The delay of each positive row of `LabelJoin.delayed_labels`, from its owner to its reader.

A *delay record* is a row's position above its label's index, and the microseconds until its event.
"""

from collections.abc import Iterable, Sequence

import numpy as np

from scatterfit.config.data import MAX_LABEL_COUNT
from scatterfit.core.buffers import Buffer
from scatterfit.preparation.join.integer_codes import decode_integers, encode_integers
from scatterfit.preparation.join.owner_kernels import (
    LABEL_SHIFT,
    LOW_KEY,
    TIME,
    Candidates,
    LabelRule,
    find_rows,
)
from scatterfit.preparation.join.record_kernels import MISSING_TIME, Integers, Records


def measure_delays(
    candidates: Candidates, rule: LabelRule, blocks: Iterable[Records]
) -> tuple[Integers, Integers]:
    """Return the indices of the positive candidates, and the delay of each one's first event.

    A source sends only the first and the last event of a frequent key in each interval of
    `RetainedEvents`. If an interval also has an event before the window, its first one within the
    window may be missing. Its last one then counts, so that no shard count changes the result.
    """
    rows = candidates.rows
    is_positive = rows[:, LOW_KEY] >> LABEL_SHIFT & rule.flag != 0
    parts = [np.empty((2, 0), np.int64)]
    for events in blocks:
        indices = find_rows(candidates, events.high_keys, events.low_keys)
        selected = np.flatnonzero((indices >= 0) & (events.times != MISSING_TIME))
        selected = selected[is_positive[indices[selected]]]
        parts.append(np.stack([indices[selected], events.times[selected]]))
    event_rows, times = np.concatenate(parts, axis=1)
    indices, groups = np.unique(event_rows, return_inverse=True)
    row_times = rows[event_rows, TIME]
    delays = times - row_times
    length = rule.upper - rule.lower + 1
    is_in_first_interval = times // length == (row_times + rule.lower) // length
    is_in_window = (rule.lower <= delays) & (delays <= rule.upper)
    has_early_event = np.zeros(len(indices), np.bool_)
    has_early_event[groups[is_in_first_interval & ~is_in_window]] = True
    first_delays = np.full(len(indices), MISSING_TIME)
    np.minimum.at(first_delays, groups[is_in_window], delays[is_in_window])
    is_ambiguous = has_early_event[groups] & is_in_first_interval & is_in_window
    np.maximum.at(first_delays, groups[is_ambiguous], delays[is_ambiguous])
    return indices, first_delays


def encode_delays(
    positions: Integers, label_index: int, delays: Integers, source_ends: Integers
) -> list[memoryview]:
    """Return the delay records of each source. `source_ends` lacks that of the last one."""
    records = _sort_records(np.stack([positions * MAX_LABEL_COUNT + label_index, delays]))
    parts = np.split(records, records[0].searchsorted(source_ends * MAX_LABEL_COUNT), axis=1)
    return [encode_integers(part.ravel()) for part in parts]


def decode_delays(parts: Sequence[Buffer]) -> Integers:
    """Return the records of all `parts` as two rows."""
    decoded = [decode_integers([part]).reshape(2, -1) for part in parts if len(part)]
    return np.concatenate([np.empty((2, 0), np.int64), *decoded], axis=1)


def split_delays_by_file(parts: Sequence[Buffer], file_shift: int) -> dict[int, memoryview]:
    """Return the items of an answer: by the complement of a file's index, its sorted records."""
    records = _sort_records(decode_delays(parts))
    file_indices, records[0] = np.divmod(records[0], MAX_LABEL_COUNT << file_shift)
    indices, starts = np.unique(file_indices, return_index=True)
    files = zip(indices.tolist(), np.split(records, starts, axis=1)[1:], strict=True)
    return {~index: encode_integers(part.ravel()) for index, part in files}


def look_up_delays(
    records: Integers, positions: Integers, label_index: int, delays: Integers
) -> None:
    """Set the `delays` of those `positions` that have one of a file's sorted `records`."""
    if records.size:
        keys = positions * MAX_LABEL_COUNT + label_index
        indices = records[0].searchsorted(keys).clip(max=records.shape[1] - 1)
        np.copyto(delays, records[1, indices], where=records[0, indices] == keys)


def _sort_records(records: Integers) -> Integers:
    return np.asarray(records.take(records[0].argsort(), axis=1))
