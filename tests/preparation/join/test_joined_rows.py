"""Every row's labels and all counts equal those of a join in DuckDB."""

from fractions import Fraction
from itertools import pairwise
from pathlib import Path
from random import Random

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from msgspec.structs import replace

from scatterfit.core.labels import OPEN, POSITIVE
from scatterfit.core.rows import RowOptions
from scatterfit.data.arrow.columns import ColumnTypeError
from scatterfit.data.arrow.row_times import rank_times
from scatterfit.data.batches import concatenate_batches
from scatterfit.data.inspection.files import inspect_files
from scatterfit.data.reader import RowReader
from scatterfit.data.row_order import RowOrder
from simulation.streams import (
    KEY_KINDS,
    START_TIME,
    WINDOW_SECONDS,
    StreamSettings,
    generate_streams,
)
from tests.preparation.join.joining import LABEL_NAMES, join_in_duckdb, join_streams, write_streams

HOUR = 3600 * 10**6


@pytest.fixture(autouse=True)
def shuffle_few_blocks(monkeypatch):
    monkeypatch.setattr("scatterfit.data.order.plan.MIN_BLOCK_COUNT", 32)


def read_rows(config, files, source, random):
    """Return all rows in the order of their serial numbers, read by several shards."""
    dataset, _ = inspect_files(files, config, source, RowOptions(has_numeric_values=True))
    order = RowOrder(shuffles_blocks=random.random() < 0.4)
    dataset = replace(dataset, is_resident=random.random() < 0.2, order=order)
    count = random.choice([1, 5])
    reader = RowReader(dataset, count, source)
    intervals = pairwise(Fraction(index, count) for index in range(count + 1))
    rows = concatenate_batches([batch for part in intervals for batch in reader.read_rows(part)])
    order = rows.numeric_values[:, 0].argsort()
    flags = rows.labels[:, None].astype(int) if rows.label_flags is None else rows.label_flags
    return rows.numeric_values[order, 0], flags[order]


@pytest.mark.parametrize("seed", range(30))
def test_random_streams_get_the_labels_and_counts_of_duckdb(seed, monkeypatch):
    random = Random(seed)
    if seed % 5 < 3:  # A source then has many blocks, and an owner many passes.
        monkeypatch.setattr("scatterfit.preparation.join.record_writer.MAX_BLOCK_RECORD_COUNT", 200)
        monkeypatch.setattr("scatterfit.preparation.join.owner.BLOCK_RECORD_COUNT", 150)
        monkeypatch.setattr("scatterfit.preparation.join.owner.MIN_PASS_ROW_COUNT", 1)
    settings = StreamSettings(seed, random.choice([300, 7000]), KEY_KINDS[seed % 3], seed % 2 * 3)
    tables = generate_streams(settings)
    if seed % 4 == 0:  # Readers then reorder files and row groups.
        rows = tables["rows"][::-1]
        tables["rows"] = rows.set_column(2, "serial", tables["rows"]["serial"])
    write_streams(settings, tables)
    keys = {}
    conditions = ["true"]
    if random.random() < 0.4:
        conditions.append(keys.setdefault("filter", "serial % 5 != 1"))
    if random.random() < 0.4:
        keys["train_range"] = ["2026-03-01T20:00:00Z", "2026-03-04T12:00:00Z"]
        conditions.append(f"time - {START_TIME} BETWEEN {20 * HOUR} AND {84 * HOUR - 1}")
    if random.random() < 0.4:
        keys["label_cutoff"] = "2026-03-04T06:00:00Z"
    if condition := random.choice([None, "clicked", "viewed"]):
        keys["conditional_labels"] = {"converted": condition}
    names = LABEL_NAMES + ["viewed"] * (condition == "viewed")
    random.shuffle(names)
    config, files, source = join_streams(names, random.choice([1, 2, 9]), **keys)
    serials, flags = read_rows(config, files, source, random)

    database = join_in_duckdb(tables, " AND ".join(conditions), condition or "true")
    expected = database.sql("FROM joined ORDER BY serial").fetchnumpy()
    is_closed = np.ones((len(expected["serial"]), len(names)), bool)
    for name in LABEL_NAMES:
        events = database.sql(f"FROM {name}_events").fetchnumpy()
        times = np.sort(np.ma.compressed(events["time"]))
        cutoff = times[-1 - max(1, len(times) // 1000)]
        cutoff = START_TIME + 78 * HOUR if "label_cutoff" in keys else cutoff
        ends = np.ma.filled(expected["time"] + 10**6 * WINDOW_SECONDS[name][1], 2**62)
        is_closed[:, names.index(name)] = ends <= cutoff
        is_counted = ends <= cutoff - cutoff % (60 * 10**6)
        is_counted &= expected[condition] if condition and name == "converted" else True
        counts = source.counts.labels[name]
        assert counts.cutoff == cutoff
        assert counts.unmatched_event_count == (~events["is_matched"]).sum()
        assert counts.closed_row_count == is_counted.sum()
        assert counts.closed_positive_count == expected[name][is_counted].sum()
    is_kept = is_closed.any(axis=1)
    assert np.array_equal(serials, expected["serial"][is_kept])
    assert np.array_equal(flags & POSITIVE, np.transpose([expected[n] for n in names])[is_kept])
    assert np.array_equal(flags & OPEN == 0, is_closed[is_kept])
    record_count = len(database.sql(f"FROM records WHERE {' AND '.join(conditions)}"))
    assert source.counts.row_count == len(is_kept)
    assert source.counts.duplicate_row_count == record_count - len(is_kept) > 0


@pytest.mark.parametrize("time", ["time", "rank", None])
def test_row_id_without_events_keeps_the_earliest_and_then_the_first_record(time):
    settings = StreamSettings(1, 500)
    rows = generate_streams(settings)["rows"]
    rows = rows.append_column("rank", [np.random.default_rng(0).integers(-2, 3, len(rows)) / 2])
    write_streams(settings, {"rows": rows})
    serials, _ = read_rows(*join_streams(["viewed"], time=time), Random(0))
    tables = generate_streams(settings) | {
        "rows": rows.set_column(1, "time", rows[time or "serial"])
    }
    expected = join_in_duckdb(tables).sql("SELECT serial FROM joined ORDER BY 1").fetchnumpy()
    assert np.array_equal(serials, expected["serial"])


def test_a_record_of_a_trained_file_supersedes_an_earlier_one_of_a_new_file():
    settings = StreamSettings(0, 600)
    rows = generate_streams(settings)["rows"]
    write_streams(settings, {"rows": rows})
    config, files, source = join_streams(["viewed"], trained_file_count=1)
    assert len(files) == 3
    serials, _ = read_rows(config, files, source, Random(0))
    ids = rows["id"].to_pylist()
    assert {ids[int(serial)] for serial in serials[serials < 200]} == set(ids[:200])


def test_integer_times_beyond_a_double_select_the_earliest_record():
    serials = np.arange(100)
    rows = {"id": serials // 2, "time": serials, "serial": serials, "site": serials % 7}
    rows |= {"viewed": serials % 3 == 0, "rank": 2**60 - serials}
    write_streams(StreamSettings(0, 100), {"rows": pa.table(rows)})
    kept_serials, _ = read_rows(*join_streams(["viewed"], time="rank"), Random(0))
    assert np.array_equal(kept_serials, serials[1::2])


@pytest.mark.parametrize("first_time", [2**53 - 50, 20260301120000000, 4 * 10**18 - 100, -(2**60)])
def test_integer_times_have_one_order_in_all_formats(first_time):
    """Each record is in its own file, whose bounds therefore are one double."""
    Path("rows").mkdir()
    times = first_time + np.random.default_rng(0).permutation(90)
    rows = pd.DataFrame({"id": np.arange(90) // 3, "time": times, "serial": range(90), "site": 1})
    rows["viewed"] = rows.serial % 2
    for serial in rows.serial:
        record = rows[serial : serial + 1]
        path = f"rows/{serial:02d}"
        if serial % 3 == 0:
            record.to_parquet(f"{path}.parquet", index=False)
        elif serial % 3 == 1:
            record.to_csv(f"{path}.csv", index=False)
        else:
            record.to_json(f"{path}.jsonl", orient="records", lines=True)
    kept_serials, _ = read_rows(*join_streams(["viewed"]), Random(0))
    assert sorted(kept_serials) == rows.groupby("id").time.idxmin().tolist()


def test_ranks_have_the_order_of_the_exact_numbers():
    numbers = [0, 0.5, 1, 2**52 - 0.5, 2**52, 2**53 + 1, 4 * 10**18 - 1, 4 * 10**18, 2**63, 1e30]
    numbers = sorted({*numbers, *(-number for number in numbers)})
    texts = pa.array(list(map(str, numbers)))
    ranks = rank_times(texts, np.array(numbers, np.float64))
    assert (ranks[1:] > ranks[:-1]).all()
    with pytest.raises(ColumnTypeError, match=r"data\.time"):
        rank_times(pa.array([2**63 - 1]), np.array([2.0**63]))
