"""Labels the samples of a large input before the join. See journal/inspecting-raw-streams.md."""

import dataclasses
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig
from scatterfit.config.times import parse_instant
from scatterfit.core.input_files import FileRange, FileSource, InputFile, clip_bounds
from scatterfit.core.labels import OPEN, POSITIVE
from scatterfit.core.rows import RowBatch
from scatterfit.data.fingerprints import select_lowest
from scatterfit.data.formats.interface import Cursor, RowRequest
from scatterfit.data.formats.mapped_cursor import MappedCursor
from scatterfit.data.labels.cursors import OpenCursor
from scatterfit.data.labels.flags import add_label_flags
from scatterfit.data.labels.intervals import add_label_intervals
from scatterfit.data.labels.labelling_source import LabellingSource
from scatterfit.data.order.times import MAX_TIME
from scatterfit.data.sources.reading import map_ahead
from scatterfit.preparation.join.reading import create_key_reader, iterate_keys
from scatterfit.preparation.join.spec import KeyInput, LabelJoin

MAX_COMPLETE_SIZE = 128 << 20
MAX_COMPLETE_EVENT_COUNT = 4_000_000
HEAD_COUNT = 32
HEAD_EVENT_COUNT = 1024
MIN_RATE = 1e-6
MAX_RATE = 0.5

Events = NDArray[np.complex128]
"""53 bits of each key as the real part and the time as the imaginary one, which sorts by both."""


class _Stream(NamedTuple):
    events: Events
    cutoff: int
    rate: float | None
    """The estimated share of positive rows, or None if `events` are all events."""

    def mark_positive_rows(self, batch: RowBatch, window: tuple[int, int]) -> NDArray[np.bool_]:
        assert batch.row_keys is not None
        if self.rate is not None:
            return select_lowest(batch.row_keys[:, 1], self.rate)
        rows = _encode_events(batch)
        starts = self.events.searchsorted(rows + 1j * window[0])
        return np.asarray(self.events.searchsorted(rows + 1j * window[1], "right") > starts)


class SampledLabelSource(LabellingSource):
    """Keeps duplicates. A row's label is its real one, or a random one at the estimated rate."""

    def __init__(
        self, source: FileSource, join: LabelJoin, config: DataConfig, reads_all_events: bool
    ) -> None:
        """`reads_all_events` applies only to streams of a bounded size."""
        super().__init__(source)
        streams = map_ahead(
            lambda stream: _sample_stream(stream, join.rows, config, source, reads_all_events),
            join.events.values(),
        )
        self._streams = dict(zip(join.events, streams, strict=True))
        self._delayed_labels = join.delayed_labels
        self.cutoffs = {name: stream.cutoff for name, stream in self._streams.items()}
        self.has_real_labels = all(stream.rate is None for stream in self._streams.values())

    def open_cursor(
        self, file: InputFile, start: int, request: RowRequest, open_cursor: OpenCursor
    ) -> Cursor:
        config = request.config
        names = config.label_names

        def label_rows(batch: RowBatch) -> RowBatch:
            for name, events in config.events.items() if batch.row_count else ():
                assert batch.times is not None
                stream = self._streams[name]
                flags = POSITIVE * stream.mark_positive_rows(batch, events.window_microseconds)
                flags |= OPEN * ~(batch.times <= stream.cutoff - events.window_microseconds[1])
                batch = add_label_flags(batch, len(names), names.index(name), flags)
            for name in config.events.keys() & self._delayed_labels.keys():
                cutoffs = self.cutoffs[name], self._delayed_labels[name]
                batch = add_label_intervals(batch, config, name, file, cutoffs, np.zeros_like)
            return dataclasses.replace(
                batch,
                times=batch.times if request.columns.has_times else None,
                row_keys=batch.row_keys if request.columns.has_row_keys else None,
            )

        if not config.events:
            return open_cursor(request)
        columns = request.columns._replace(has_times=True, has_row_keys=True)
        return MappedCursor(open_cursor(request._replace(columns=columns)), label_rows)


def _sample_stream(
    stream: KeyInput, rows: KeyInput, config: DataConfig, source: FileSource, reads_all: bool
) -> _Stream:
    reads_all &= stream.size * stream.layout.read_fraction <= MAX_COMPLETE_SIZE
    reads_all &= stream.row_count <= MAX_COMPLETE_EVENT_COUNT
    if reads_all:
        events = _collect_events(iterate_keys(stream, stream.list_ranges(0, 1), source))
    else:
        events = _read_samples(stream, source)
    cutoff = int(np.quantile(events.imag, 0.999)) if len(events) else 2**62
    if config.label_cutoff is not None:
        cutoff = parse_instant(config.label_cutoff)
    return _Stream(events, cutoff, None if reads_all else _estimate_rate(stream, events, rows))


def _read_samples(stream: KeyInput, source: FileSource) -> Events:
    """Return the first events of some files, and the last ones of that with the newest start."""
    offsets = np.linspace(1, stream.size, HEAD_COUNT if stream.size else 0)
    indices = np.unique(np.cumsum([file.size for file in stream.files]).searchsorted(offsets))
    size = 1 + round(HEAD_EVENT_COUNT * stream.layout.row_size)
    reader = create_key_reader(stream, source, reads_heads=True)

    def read_head(index: int) -> Events:
        head = FileRange(index, 0, min(size, stream.files[index].size))
        return _collect_events(reader.read_range(head))

    parts = list(map_ahead(read_head, indices.tolist(), stream.layout.limit_concurrency(16)))
    starts = {int(i): np.median(p.imag) for i, p in zip(indices, parts, strict=True) if len(p)}
    if starts:
        index = max(starts, key=starts.__getitem__)
        end = stream.files[index].size
        if (
            size < end
            and stream.layout.unit_size * stream.layout.read_fraction <= MAX_COMPLETE_SIZE
        ):
            tail = FileRange(index, max(size, end - size), end)
            parts.append(_collect_events(iterate_keys(stream, [tail], source)))
    return np.concatenate([np.empty(0, np.complex128), *parts])


def _collect_events(batches: Iterable[RowBatch]) -> Events:
    parts = [_encode_events(batch) for batch in batches if batch.row_count]
    events = np.concatenate([np.empty(0, np.complex128), *parts])
    return np.sort(events[(events.real != 0) & ~np.isnan(events)])


def _estimate_rate(stream: KeyInput, events: Events, rows: KeyInput) -> float:
    """Divide the events within the times of the rows by the rows before `data.filter`."""
    bounds = [
        time
        for file in rows.files
        for time in clip_bounds(file.time_range or (0, MAX_TIME), file.excluded_intervals) or ()
    ]
    count = np.count_nonzero((min(bounds) <= events.imag) & (events.imag <= max(bounds)))
    share = max(count / max(len(events), 1), 0.5 / HEAD_COUNT)
    row_count = rows.row_count if rows.config.filter is None else rows.size / rows.layout.row_size
    return float(np.clip(share * stream.row_count / max(row_count, 1), MIN_RATE, MAX_RATE))


def _encode_events(batch: RowBatch) -> Events:
    assert batch.row_keys is not None
    assert batch.times is not None
    return np.asarray((batch.row_keys[:, 0] >> np.uint64(11)) + 1j * batch.times, np.complex128)
