"""Compares the rates of adjacent intervals. See journal/bugs/quiet-day-is-refused-as-lost.md."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig
from scatterfit.core.input_files import InputFile, TailSource, TimeInterval
from scatterfit.data.features.columns import get_columns
from scatterfit.data.formats.interface import RowRequest
from scatterfit.data.sampling.sampler import Sampler
from scatterfit.data.times.selection import select_interval
from scatterfit.errors import InvalidInputError
from scatterfit.preparation.join.event_gaps import MAX_REMAINING_MATCH_SHARE, MIN_USUAL_COUNT
from scatterfit.preparation.join.reading import iterate_keys
from scatterfit.preparation.join.spec import KeyInput

MIN_TRAFFIC_FACTOR = 3
"""A neighbor without so many times the rows and events may be a part of the same loss."""

Keys = NDArray[np.uint64]


class _Traffic(NamedTuple):
    row_count: float
    """Estimated, with duplicates."""
    event_count: int
    id_count: int
    match_count: int
    """The distinct ids of a sample of the rows, and those with an event in the same interval."""


def has_usual_rate(
    files: Sequence[InputFile],
    config: DataConfig,
    events: KeyInput,
    interval: TimeInterval,
    source: TailSource,
) -> bool:
    """Return whether the rows of `files` in `interval` have a third of the rate of `events` that
    busier rows have in the equally long intervals before and after it.

    `config` is that of the join's rows. Its ranges are ignored, and so is a filter that leaves no
    neighbor to compare with.
    """
    start, end = interval
    intervals = [interval, (2 * start - end, start), (end, 2 * end - start)]
    event_keys = _collect_event_keys(events, intervals, source)
    for row_filter in dict.fromkeys([config.filter, None]):
        own, *neighbors = (
            _measure_traffic(files, replace(config, filter=row_filter), bounds, keys, source)
            for bounds, keys in zip(intervals, event_keys, strict=True)
        )
        rates = [
            other.match_count / other.id_count
            for other in neighbors
            if other.match_count >= MIN_USUAL_COUNT
            and other.row_count >= MIN_TRAFFIC_FACTOR * own.row_count
            and other.event_count >= MIN_TRAFFIC_FACTOR * own.event_count
        ]
        if rates:
            return own.match_count > MAX_REMAINING_MATCH_SHARE * max(rates) * own.id_count
    return False


def _collect_event_keys(
    events: KeyInput, intervals: Sequence[TimeInterval], source: TailSource
) -> list[Keys]:
    """Return the distinct keys of the events in each of `intervals`."""
    parts = [[np.empty(0, np.uint64)] for _ in intervals]
    for batch in iterate_keys(events, events.list_ranges(0, 1), source):
        if batch.row_keys is not None and batch.times is not None:
            for keys, (start, end) in zip(parts, intervals, strict=True):
                keys.append(batch.row_keys[(start <= batch.times) & (batch.times < end), 0])
    return list(map(_unite_keys, parts))


def _measure_traffic(
    files: Sequence[InputFile],
    config: DataConfig,
    interval: TimeInterval,
    event_keys: Keys,
    source: TailSource,
) -> _Traffic:
    columns = get_columns(config)._replace(has_row_keys=True, has_positions=True)
    try:
        sampler = Sampler(select_interval(files, config, interval, source), source)
        samples = sampler.read_samples(RowRequest(config, columns))
    except InvalidInputError:  # The files have no such row, or are not readable.
        samples = []
    ids = _unite_keys([s.rows.row_keys[:, 0] for s in samples if s.rows.row_keys is not None])
    row_count = math.fsum(sample.scale * sample.rows.row_count for sample in samples)
    return _Traffic(row_count, len(event_keys), len(ids), int(np.isin(ids, event_keys).sum()))


def _unite_keys(parts: Sequence[Keys]) -> Keys:
    """A missing key is 0, and is left out."""
    keys = np.unique(np.concatenate([np.empty(0, np.uint64), *parts]))
    return np.asarray(keys[keys != 0])
