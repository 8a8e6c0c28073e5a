"""The records of the streams, and the true result of their join, as Arrow tables."""

from collections.abc import Callable
from importlib import import_module
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from scatterfit.synthetic.streams import row_kernels
from scatterfit.synthetic.streams.deliveries import (
    Records,
    is_in_window,
    list_records,
    list_speedups,
)
from scatterfit.synthetic.streams.timeline import Integers, compute_times, count_earlier_rows
from scatterfit.synthetic.streams.workload import DAY_MS, FIRST_DAY, WINDOW_SECONDS, StreamWorkload

_WORDS = {
    "country": [first + second for first in "ABCDE" for second in "AEILNRTU"],
    "os": ["android", "ios", "windows", "macos", "linux"],
    "device_type": ["phone", "desktop", "tablet"],
    "page_type": ["home", "search", "category", "product", "cart", "article"],
}
_UNITS = {"price": 100, "rating": 10}


Values = NDArray[np.int32]
"""One row for each impression, which starts with `FEATURE_NAMES`."""
Outcomes = tuple[NDArray[np.float64], NDArray[np.bool_]]


class Sampler(NamedTuple):
    """What distinguishes workloads with the same streams. The integers are indices and times."""

    sample_values: Callable[[Any, Integers, Integers], Values]
    sample_outcomes: Callable[[int, Integers, Integers, Values], Outcomes]
    """Like `row_kernels.sample_outcomes`."""
    create_columns: Callable[[Values], dict[str, Any]]
    """Returns the logged features."""


def _load_sampler(workload: StreamWorkload) -> Sampler:
    sampler: Sampler = import_module(workload.sampler_module).SAMPLER
    return sampler


def generate_stream_table(
    workload: StreamWorkload, stream: str, start_time: int, end_time: int
) -> pa.Table:
    """Return the records of `stream` that arrive from `start_time` until just before `end_time`."""
    speedups = list_speedups(workload, stream)
    schedules = (list_records(workload, stream, start_time, end_time, s) for s in speedups)
    return pa.concat_tables(
        _create_records(workload, stream, records, index) for index, records in enumerate(schedules)
    )


def _create_records(
    workload: StreamWorkload, stream: str, records: Records, schedule_index: int
) -> pa.Table:
    sampler = _load_sampler(workload)
    times, values = _sample_impressions(workload, records.indices)
    if stream not in WINDOW_SECONDS:
        features = sampler.create_columns(values)
        return pa.table(_create_keys(workload, records.indices, times) | features)
    has_events = sampler.sample_outcomes(workload.seed, records.indices, times, values)[1]
    exists = has_events[list(WINDOW_SECONDS).index(stream)]
    exists &= (
        values[:, row_kernels.ADVERTISER] % len(list_speedups(workload, stream)) == schedule_index
    )
    keys = np.where(records.is_unmatched, -1 - records.indices, records.indices)
    return pa.table(_create_keys(workload, keys[exists], records.times[exists]))


def generate_labelled_table(
    workload: StreamWorkload, indices: Integers, has_features: bool = True
) -> pa.Table:
    """Return impressions with their complete labels, and the true probabilities of their events."""
    times, values = _sample_impressions(workload, indices)
    sampler = _load_sampler(workload)
    probabilities, has_events = sampler.sample_outcomes(workload.seed, indices, times, values)
    is_clicked = has_events[0] & is_in_window(workload, "clicks", indices)
    is_converted = is_clicked & has_events[1] & is_in_window(workload, "conversions", indices)
    labels = {
        "clicked": is_clicked.astype(np.int8),
        "converted": is_converted.astype(np.int8),
        "click_probability": probabilities[0].astype(np.float32),
        "conversion_probability": probabilities[1].astype(np.float32),
    }
    features = sampler.create_columns(values) if has_features else {}
    return pa.table(_create_keys(workload, indices, times) | features | labels)


def list_holdout_indices(workload: StreamWorkload, max_count: int) -> Integers:
    """Return an even sample of the impressions of the day after the streams."""
    end = int(count_earlier_rows(workload, np.array((workload.day_count + 1) * DAY_MS)))
    count = min(max_count, end - workload.row_count)
    return workload.row_count + np.arange(count) * (end - workload.row_count) // count


def _sample_impressions(
    workload: StreamWorkload, indices: Integers
) -> tuple[Integers, NDArray[np.int32]]:
    times = compute_times(workload, indices)
    return times, _load_sampler(workload).sample_values(workload, indices, times)


def _create_keys(workload: StreamWorkload, keys: Integers, times: Integers) -> dict[str, pa.Array]:
    digits = row_kernels.format_ids(workload.seed, keys)
    offsets = np.arange(0, digits.size + 1, digits.shape[1], dtype=np.int32)
    epoch_times = times + int(1000 * FIRST_DAY.timestamp())
    return {
        "impression_id": pa.StringArray.from_buffers(
            len(keys), *map(pa.py_buffer, (offsets, digits))
        ),
        "event_time": pa.array(epoch_times, pa.timestamp("ms", "UTC")),
    }


def _sample_values(workload: StreamWorkload, indices: Integers, times: Integers) -> Values:
    return row_kernels.sample_features(workload.seed, workload.row_count, indices, times)


def create_features(values: Values) -> dict[str, Any]:
    """Return a column for each of `FEATURE_NAMES`."""
    columns = dict(zip(row_kernels.FEATURE_NAMES, np.ascontiguousarray(values.T), strict=True))
    columns |= {name: pa.array(words).take(columns[name]) for name, words in _WORDS.items()}
    return columns | {name: columns[name] / unit for name, unit in _UNITS.items()}


SAMPLER = Sampler(_sample_values, row_kernels.sample_outcomes, create_features)
