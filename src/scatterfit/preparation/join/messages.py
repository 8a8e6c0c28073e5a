"""What the tasks of the join send to each other, in MessagePack."""

from collections.abc import Iterable
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import astuple

from scatterfit.core.buffers import Buffer
from scatterfit.preparation.join.record_kernels import Integers


class StreamDetails(msgspec.Struct, array_like=True):
    """What a source has found in one stream."""

    excluded_count: int
    """The records that a filter or a range has dropped."""
    file_indices: list[int]
    """The files with any record. Empty for the rows."""
    key_class_counts: list[int]
    """The fields of `KeyClasses`."""


class SourceSummary(msgspec.Struct, array_like=True):
    end_position: int
    """The position after the source's last row, or 0."""
    first_training_time: int
    hour_counts: list[memoryview]
    """For each stream, an encoded `HourCounts`."""
    skipped_counts: list[int]
    details: list[StreamDetails] | None = None


class KeyPart(msgspec.Struct, array_like=True):
    """From a source to an owner. The lists have one item per stream."""

    record_counts: list[int]
    records: list[memoryview]
    event_hour_counts: list[memoryview]
    """Of all events of the source, so that each owner knows the hour of the default cutoff."""
    summary: SourceSummary | None
    """Only for the owner with the source's index."""


class EventTimes(msgspec.Struct, array_like=True, kw_only=True):
    """When an owner's rows and events occur. A `memoryview` is an encoded `BinCounter`."""

    bin_size: int
    rows: memoryview
    """Without the duplicates."""
    trained_rows: memoryview
    """Those that a chain has trained on, and that the join reads only to find duplicates."""
    keyless_rows: memoryview
    events: memoryview
    """Those that have a key."""
    matches: memoryview
    """The first event in each row's window, or else one shortly before it, up to the cutoff."""
    delays: memoryview
    """The bins of those events minus those of their rows."""
    shifted_row_count: int
    """The rows of `LabelSummary.early_row_count` for which a time zone can explain the event."""
    prompt_row_count: int
    """The rows whose first event is at most `MIN_ZONE_OFFSET` after them."""
    barely_early_row_count: int = 0
    """The shifted rows whose event is within the next `MIN_ZONE_OFFSET` before the others."""


class LabelSummary(msgspec.Struct, array_like=True, kw_only=True):
    """What an owner has found in one stream of events."""

    event_count: int
    labelling_event_count: int
    matched_row_count: int
    """The rows with any event."""
    window_row_count: int
    """The rows with an event within their window."""
    early_row_count: int
    """The other rows with an event that is as early as another time zone would make it."""
    sampled_delays: list[int]
    newest_times: memoryview
    """The times in the hour of the default cutoff that may be that cutoff or after it."""
    closed_row_counts: list[int]
    """By the minutes after `CutoffHour.start_time` at which their windows have ended."""
    closed_positive_counts: list[int]
    times: EventTimes | None = None


class OwnerSummary(msgspec.Struct, array_like=True):
    source: SourceSummary
    row_count: int
    duplicate_row_count: int
    labels: dict[str, LabelSummary]

    def encode_summary(self, has_details: bool) -> bytes:
        """Without `LabelJoin.has_details`, the source and the labels lack their last field."""
        if has_details:
            return msgspec.msgpack.encode(self)
        source, *counts, _ = astuple(self)
        labels = {name: astuple(label)[:-1] for name, label in self.labels.items()}
        return msgspec.msgpack.encode([astuple(source)[:-1], *counts, labels])


class Reply(msgspec.Struct, array_like=True):
    entries: memoryview
    summary: memoryview
    """An encoded `OwnerSummary`, only for the source with the owner's index."""


class HourCounts(NamedTuple):
    """The hours since 1970 that have records, in ascending order, and their numbers of records."""

    hours: Integers
    counts: Integers

    def encode_counts(self) -> memoryview:
        return memoryview(np.stack(self, axis=1).tobytes())


def sum_hour_counts(parts: Iterable[Buffer]) -> HourCounts:
    """Return the sum of encoded `HourCounts`."""
    pairs = join_integers(parts).reshape(-1, 2)
    hours, indices = np.unique(pairs[:, 0], return_inverse=True)
    return HourCounts(hours, np.bincount(indices, pairs[:, 1]).astype(np.int64))


def join_integers(parts: Iterable[Buffer]) -> Integers:
    """Return the 64-bit integers of all `parts` as a new array."""
    return np.frombuffer(bytearray().join(parts), np.int64)
