"""What the tasks of the join send to each other, in MessagePack."""

from collections.abc import Iterable
from typing import NamedTuple

import msgspec
import numpy as np

from scatterfit.core.buffers import Buffer
from scatterfit.preparation.join.integer_codes import PADDING_SIZE, Integers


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
    details: list[StreamDetails]
    retained_row_count: int
    """The duplicates that the source has found itself."""
    key_names: list[tuple[int, int, str]]
    """Both words and the text of each key that has a large share of the source's rows."""


class KeyPart(msgspec.Struct, array_like=True):
    """From a source to an owner, after the frames. The lists have one item per stream."""

    record_counts: list[int]
    frame_ranges: list[tuple[int, int]]
    """Where the frames of each stream start and end."""
    frequent_keys: list[memoryview]
    """An array of integers with the columns of `FrequentKeys`."""
    event_hour_counts: list[memoryview]
    """Of all events of the source, so that each owner knows the hour of the default cutoff."""
    summary: SourceSummary | None
    """Only for the owner with the source's index."""

    def encode_trailer(self) -> bytes:
        """Return the bytes that follow the frames, and are also their padding."""
        encoded = msgspec.msgpack.encode(self)
        return encoded + len(encoded).to_bytes(PADDING_SIZE, "little")


_PART_DECODER = msgspec.msgpack.Decoder(KeyPart)


def decode_trailer(part: Buffer) -> KeyPart:
    size = int.from_bytes(part[-PADDING_SIZE:], "little")
    return _PART_DECODER.decode(memoryview(part)[-PADDING_SIZE - size : -PADDING_SIZE])


class FrequentKeys(NamedTuple):
    """The keys of which a source has retained records, once for each block."""

    high_keys: Integers
    low_keys: Integers
    retained_counts: Integers
    indices: Integers
    """The number of each among all of its source and stream."""


def decode_frequent_keys(data: Buffer) -> FrequentKeys:
    columns = join_integers([data]).reshape(-1, len(FrequentKeys._fields)).T
    return FrequentKeys(*np.ascontiguousarray(columns))


class RetainedRecords(msgspec.Struct, array_like=True):
    """From a source to its own answer. A `memoryview` is a result of `encode_integers`."""

    duplicates: list[memoryview]
    """Their entries, as in a `Reply`."""
    events: list[list[tuple[memoryview, memoryview]]]
    """By stream of events and block, the retained count of each frequent key, and their times."""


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
    barely_early_row_count: int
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
    times: EventTimes
    cutoff_hour: tuple[int, int]
    """The fields of a `CutoffHour`."""


class OwnerSummary(msgspec.Struct, array_like=True):
    source: SourceSummary
    row_count: int
    duplicate_row_count: int
    labels: dict[str, LabelSummary]
    record_count: int
    """Of the rows, with the duplicates and those outside the training input."""
    keyless_row_count: int
    most_frequent_key: tuple[int, int, int]
    """Its number of records among the rows, and its two words."""


class Reply(msgspec.Struct, array_like=True):
    entries: list[memoryview]
    """Results of `encode_integers`."""
    row_times: list[memoryview]
    """For each stream of events, pairs of one of `FrequentKeys.indices` and the time of the row
    that its events can label."""
    summary: memoryview
    """An encoded `OwnerSummary`, only for the source with the owner's index."""
    delays: list[memoryview] = []
    """Results of `encode_delays`."""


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
