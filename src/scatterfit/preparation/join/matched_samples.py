"""Short runs of rows with real labels, from streams that are too large for the client to join.

Each run is matched with the events of one short period, so it lacks the labels that came later or
that other files hold. That still shows which rows have higher rates than others of the same run.
See journal/sampling-quality.md.
"""

import dataclasses
from collections.abc import Sequence
from itertools import accumulate

import numpy as np

from scatterfit.core.input_files import FileRange, FileSource
from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import collect_batches, concatenate_batches
from scatterfit.data.dataset import Dataset
from scatterfit.data.formats.interface import Layout
from scatterfit.data.labels.labelling_source import LabellingSource
from scatterfit.data.reader import RangeReader
from scatterfit.data.sources.reading import map_ahead
from scatterfit.preparation.join.reading import create_key_reader
from scatterfit.preparation.join.spec import KeyInput

SAMPLE_COUNT = 6
EVENT_COUNT = 200_000
MAX_EVENT_FILE_COUNT = 16
"""Both limit one sample."""
ROW_TIME_QUANTILE = 0.3
"""Events follow their rows, so the rows come from the earlier part of the events' period."""
MAX_ROW_GROUP_SIZE = 128 << 20
MIN_POSITIVE_RATIO = 0.1
"""A sample with a lower share of the expected positives has missed the events of its rows."""


def read_matched_samples(
    train: Dataset, events: KeyInput, source: LabellingSource, row_count: int
) -> list[RowBatch]:
    """Return up to about `row_count` rows, whose label is whether a sampled event has their key.

    `source` supplies the other labels of `train`. The result is empty if no times match.
    """
    columns = train.columns._replace(has_row_keys=True)
    request = train.request._replace(columns=columns, reads_heads=True)
    reader = RangeReader(train.files, request, source, train.layout)
    size = 1 + round(row_count / SAMPLE_COUNT * train.layout.row_size)

    def read_sample(event_ranges: Sequence[FileRange]) -> RowBatch | None:
        batches = _read_events(events, event_ranges, source.inner_source)
        if not batches or batches[0].times is None:
            return None
        times = np.sort(batches[0].times)
        position = _locate_time(train, float(times[int(ROW_TIME_QUANTILE * len(times))]))
        if position is None:
            return None
        file_index, start = position
        end = min(start + size, train.files[file_index].size)
        start = max(0, end - size)  # Near the end of a file, the run would be too short.
        rows = collect_batches(reader.read_range(FileRange(file_index, start, end)), columns)
        if rows.row_keys is None:
            return None
        keys = np.concatenate([b.row_keys[:, 0] for b in batches if b.row_keys is not None])
        labels = np.isin(rows.row_keys[:, 0], keys[keys != 0]).astype(np.float32)
        return dataclasses.replace(rows, labels=labels, label_flags=None)

    if _has_large_row_groups(events.layout) or _has_large_row_groups(train.layout):
        return []
    concurrency = min(
        layout.limit_concurrency(SAMPLE_COUNT) for layout in (events.layout, train.layout)
    )
    samples = filter(None, map_ahead(read_sample, _list_event_ranges(events), concurrency))
    min_rate = MIN_POSITIVE_RATIO * train.summary.select_head(0).positive_rate
    return [rows for rows in samples if np.count_nonzero(rows.labels) > min_rate * rows.row_count]


def _has_large_row_groups(layout: Layout) -> bool:
    return not layout.is_streamed and layout.unit_size * layout.read_fraction > MAX_ROW_GROUP_SIZE


def _list_event_ranges(events: KeyInput) -> list[list[FileRange]]:
    """Return the starts of consecutive files at evenly spaced offsets of the stream."""
    ends = np.array(list(accumulate(file.size for file in events.files)))
    offsets = (np.arange(SAMPLE_COUNT) + 0.5) * events.size / SAMPLE_COUNT
    groups = []
    for first in np.unique(ends.searchsorted(offsets)).tolist() if events.size else ():
        remaining_size = 1 + round(EVENT_COUNT * events.layout.row_size)
        ranges = []
        for index, file in enumerate(events.files[first : first + MAX_EVENT_FILE_COUNT], first):
            if size := min(remaining_size, file.size):
                ranges.append(FileRange(index, 0, size))
                remaining_size -= size
        groups.append(ranges)
    return groups


def _read_events(
    events: KeyInput, ranges: Sequence[FileRange], source: FileSource
) -> list[RowBatch]:
    """Return one batch for each of `ranges` that has events."""
    reader = create_key_reader(events, source, reads_heads=True)
    parts = ([batch for batch in reader.read_range(part) if batch.row_count] for part in ranges)
    return [concatenate_batches(batches) for batches in parts if batches]


def _locate_time(train: Dataset, time: float) -> tuple[int, int] | None:
    """Return the index of a file and an offset in it at which the rows have about `time`.

    Late rows lower the start of a file's range. So the range that ends first is the nearest, and
    most of its rows follow the ends of the earlier files.
    """
    ranges = [file.time_range for file in train.files if file.size and file.time_range]
    if not (containing := [(start, end) for start, end in ranges if start <= time < end]):
        return None
    start, end = nearest = min(containing, key=lambda bounds: bounds[1])
    start = max([start, *(other_end for _, other_end in ranges if other_end <= time)])
    # The files of one partition may all have its range.
    indices = [i for i, file in enumerate(train.files) if file.size and file.time_range == nearest]
    index, fraction = divmod(len(indices) * (time - start) / (end - start), 1)
    file_index = indices[min(int(index), len(indices) - 1)]
    is_seekable = not (train.layout.is_streamed and train.layout.unit_size)
    return file_index, int(fraction * train.files[file_index].size) * is_seekable
