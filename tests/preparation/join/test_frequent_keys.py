"""No key sends much to its owner, and the result names an id with a large share of the rows."""

import uuid
from pathlib import Path
from random import Random

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from scatterfit.core.join_counts import FrequentId
from scatterfit.data.sources.local import LocalStorage
from scatterfit.preparation.join.exchange import JoinTasks
from scatterfit.preparation.join.local import run_join
from simulation.streams import START_TIME, StreamSettings, generate_streams
from tests.preparation.join.joining import join_in_duckdb, join_streams, write_streams
from tests.preparation.join.test_joined_rows import read_rows

COPY_COUNT = 100_000
SHARD_COUNT = 4


@pytest.fixture
def owner_sizes(monkeypatch):
    sizes = []
    reply_to_sources = JoinTasks.reply_to_sources

    def measure_input(self, index, records):
        sizes.append(sum(map(len, records)))
        return reply_to_sources(self, index, records)

    monkeypatch.setattr(JoinTasks, "reply_to_sources", measure_input)
    return sizes


@pytest.mark.parametrize("stream", ["rows", "clicked"])
@pytest.mark.parametrize("order", ["ascending", "descending", "random"])
def test_the_copies_of_one_key_stay_at_their_sources(stream, order, owner_sizes):
    settings = StreamSettings(2, 300)
    tables = generate_streams(settings)
    times = START_TIME + 3_000_000 * np.arange(COPY_COUNT)
    times = {"ascending": times, "descending": times[::-1]}.get(order)
    if times is None:
        times = START_TIME + np.random.default_rng(0).integers(3 * 10**11, size=COPY_COUNT)
    row_index = tables["rows"]["id"].to_pylist().index(tables["clicked"]["id"][0].as_py())
    copies = tables[stream].take(np.full(COPY_COUNT, row_index if stream == "rows" else 0))
    copies = copies.set_column(1, "time", pa.array(times))
    if stream == "rows":
        copies = copies.set_column(2, "serial", pa.array(300 + np.arange(COPY_COUNT)))
    tables[stream] = pa.concat_tables([tables[stream], copies])
    write_streams(settings, tables)
    counts = join_streams(shard_count=SHARD_COUNT)[2].counts

    database = join_in_duckdb(tables)
    assert counts.row_count == len(database.sql("FROM joined"))
    assert counts.duplicate_row_count == len(tables["rows"]) - counts.row_count
    assert counts.labels["clicked"].event_count == len(tables["clicked"])
    unmatched_count = len(database.sql("FROM clicked_events WHERE NOT is_matched"))
    assert counts.labels["clicked"].unmatched_event_count == unmatched_count
    assert max(owner_sizes) < 0.5 * COPY_COUNT


def test_records_without_a_key_are_spread_over_all_owners(owner_sizes):
    settings = StreamSettings(2, 300)
    tables = generate_streams(settings)
    events = {"id": pa.nulls(COPY_COUNT, pa.int64()), "time": np.full(COPY_COUNT, START_TIME)}
    tables["clicked"] = pa.concat_tables([tables["clicked"], pa.table(events)])
    write_streams(settings, tables)
    counts = join_streams(shard_count=SHARD_COUNT)[2].counts.labels["clicked"]
    expected_count = len(join_in_duckdb(tables).sql("FROM clicked_events WHERE NOT is_matched"))
    assert counts.unmatched_event_count == expected_count
    assert max(owner_sizes) < 1.1 * min(owner_sizes)


@pytest.mark.parametrize("seed", range(6))
def test_a_chain_keeps_the_same_copy_whether_or_not_a_source_retains_others(seed, monkeypatch):
    """Blocks of at most 8 records have no frequent key, so there the owners see every copy."""
    random = Random(seed)
    settings = StreamSettings(seed, 3000)
    rows = generate_streams(settings)["rows"]
    rows = rows.set_column(0, "id", pa.array(np.random.default_rng(seed).integers(20, size=3000)))
    rows = rows.take(np.random.default_rng(seed).permutation(3000))
    Path("rows").mkdir()
    for index in range(6):
        part = rows.slice(500 * index, 500).to_pandas()
        part["time"] = part["time"].astype("datetime64[us]")
        part.to_parquet(f"rows/{index}.parquet")
    config, files, source = join_streams(["viewed"])
    ends = [START_TIME + random.randrange(3 * 10**10) for _ in range(3)]
    join = replace(
        source._join,
        trained_file_count=4,
        trained_end_time=max(ends),
        late_times={index: ((START_TIME, random.choice(ends)),) for index in (0, 2)},
        arrival_times={index: random.choice(ends) for index in random.sample(range(4), 3)},
    )

    def list_kept_rows():
        joined = run_join(join, config, files, LocalStorage(), 2, 1)
        return read_rows(config, files, joined, Random(0))[0].tolist()

    kept_rows = list_kept_rows()
    monkeypatch.setattr("scatterfit.preparation.join.record_writer.MAX_BLOCK_RECORD_COUNT", 8)
    assert kept_rows == list_kept_rows()
    assert len(kept_rows) == 20


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("placeholder", "format_id"),
    [
        (0, int),
        (-1, int),
        ("the id of this request was not logged", "request {}".format),
        (str(uuid.UUID(int=0)), lambda index: str(uuid.UUID(int=index))),
    ],
)
def test_the_counts_name_a_frequent_id_and_a_missing_one(placeholder, format_id, seed):
    settings = StreamSettings(seed, 5000)
    rows = generate_streams(settings)["rows"]
    draws = np.random.default_rng(seed).random(len(rows))
    ids = [
        placeholder if draw < 0.03 else None if draw < 0.4 else format_id(1 + index)
        for index, draw in enumerate(draws)
    ]
    write_streams(settings, {"rows": rows.set_column(0, "id", pa.array(ids))})
    assert join_streams(["viewed"], 1 + seed)[2].counts.frequent_ids == (
        FrequentId(None, ids.count(None), len(ids)),
        FrequentId(str(placeholder), ids.count(placeholder), len(ids)),
    )


def test_ordinary_duplicates_are_not_named():
    write_streams(StreamSettings(0, 20_000))
    assert join_streams()[2].counts.frequent_ids == ()
