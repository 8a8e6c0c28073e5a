"""The join gives each positive row of a delayed label the delay that DuckDB computes."""

import numpy as np
import pytest

from scatterfit.core.rows import RowOptions
from scatterfit.data.batches import concatenate_batches
from scatterfit.data.inspection.files import inspect_files
from scatterfit.data.labels.flags import select_head
from scatterfit.data.labels.intervals import MAX_LEVEL, decode_intervals
from scatterfit.data.reader import RangeReader, list_whole_ranges
from simulation.streams import (
    KEY_KINDS,
    START_TIME,
    WINDOW_SECONDS,
    StreamSettings,
    create_data_table,
    generate_streams,
)
from tests.preparation.join.joining import join_in_duckdb, join_streams, write_streams

WINDOW = 10**6 * WINDOW_SECONDS["converted"][1]
CUTOFF = START_TIME + 3 * 86_400 * 10**6


def read_intervals(names, shard_count):
    """Return the serial numbers, labels and intervals of the conversion head's rows."""
    keys = {"conditional_labels": {"converted": "clicked"}, "label_cutoff": "2026-03-04"}
    keys["events"] = create_data_table("", names)["events"]
    keys["events"]["converted"]["lateness_seconds"] = 0
    config, files, source = join_streams(names, shard_count, **keys)
    dataset, _ = inspect_files(files, config, source, RowOptions(has_numeric_values=True))
    reader = RangeReader(dataset.files, dataset.request, source)
    batches = [batch for part in list_whole_ranges(files) for batch in reader.read_range(part)]
    rows = select_head(concatenate_batches(batches), names.index("converted"), has_open_rows=True)
    order = rows.numeric_values[:, 0].argsort()
    return rows.numeric_values[order, 0], rows.labels[order], rows.label_intervals[order, 0]


@pytest.mark.parametrize("seed", range(6))
def test_intervals_follow_from_the_first_event(seed, monkeypatch):
    monkeypatch.setattr("scatterfit.preparation.join.owner.MIN_PASS_ROW_COUNT", 1)
    settings = StreamSettings(seed, 7000, KEY_KINDS[seed % 3], seed % 2 * 3)
    tables = generate_streams(settings)
    write_streams(settings, tables)
    names = ["clicked", "converted"][:: -1 if seed > 3 else 1]
    serials, labels, column = read_intervals(names, 1)
    np.testing.assert_array_equal(read_intervals(names, 7)[2], column)

    database = join_in_duckdb(tables, conversion_condition="clicked")
    database.register("events", tables["converted"])
    expected = database.sql(
        f"""SELECT serial, converted, {CUTOFF} - r.time AS age,
            coalesce(min(e.time - r.time) FILTER (e.time - r.time BETWEEN 0 AND {WINDOW}), 0) delay,
            coalesce(bool_or(e.time < r.time), false) AS has_early_event
        FROM joined r LEFT JOIN events e USING (id)
        WHERE clicked AND age >= 3600e6 GROUP BY ALL ORDER BY serial"""
    ).df()
    np.testing.assert_array_equal(serials, expected.serial)
    np.testing.assert_array_equal(labels, expected.converted)
    intervals = decode_intervals(column)
    levels = MAX_LEVEL * np.sqrt((expected.age / WINDOW).clip(upper=1))
    np.testing.assert_array_equal(intervals.end_levels, levels.astype(int))
    assert not intervals.start_levels.any()
    # After an event before the window, a later one within it may stand for the first.
    rows = ~expected.has_early_event
    has_events = expected.converted & (expected.delay <= expected.age)
    assert 0 < has_events[rows].sum() < expected.converted[rows].sum()
    np.testing.assert_array_equal(intervals.has_events[rows], has_events[rows])
    steps = (128 * np.sqrt(expected.delay / WINDOW)).astype(int).clip(upper=127)
    np.testing.assert_array_equal(intervals.delay_steps[rows], steps[rows])
