"""The generated streams, against an independent join of their files."""

import duckdb
import numpy as np
import pytest

from scatterfit.synthetic.streams import files
from scatterfit.synthetic.streams.deliveries import STREAM_NAMES
from scatterfit.synthetic.streams.tables import (
    generate_labelled_table,
    generate_stream_table,
    list_holdout_indices,
)
from scatterfit.synthetic.streams.timeline import compute_times, count_earlier_rows
from scatterfit.synthetic.streams.workload import DAY_MS, StreamWorkload

WORKLOAD = StreamWorkload(row_count=400_000, day_count=2, seed=3)


@pytest.fixture(scope="module")
def database(tmp_path_factory):
    directory = tmp_path_factory.mktemp("streams")
    with pytest.MonkeyPatch.context() as patch:
        patch.setitem(files.FILE_ROW_COUNTS, "impressions", 6000)
        for file in files.list_stream_files(WORKLOAD):
            files.write_stream_file(WORKLOAD, file, directory)
    database = duckdb.connect(config={"threads": 1})
    for name, suffix in zip(STREAM_NAMES, ("parquet", "jsonl.gz", "jsonl.gz"), strict=True):
        database.sql(f"""
            CREATE TABLE {name} AS SELECT impression_id AS id,
                epoch_ms(event_time::TIMESTAMPTZ) AS time,
                epoch_ms(dt) + hour::BIGINT * 3600000 AS arrival_hour
            FROM '{directory}/{name}/*/*/*.{suffix}'""")
    return database


def test_join_of_the_files_gives_the_true_labels(database):
    def match_events(name, seconds):
        condition = f"e.id = i.id AND e.time - i.time BETWEEN -300000 AND {1000 * seconds}"
        return f"EXISTS (FROM {name} e WHERE {condition})"

    rows = database.sql(f"""
        SELECT id, {match_events("clicks", 3600)} AS clicked,
            {match_events("conversions", 604800)} AS has_conversion
        FROM (SELECT DISTINCT id, time FROM impressions) i""").fetchall()
    table = generate_labelled_table(WORKLOAD, np.arange(WORKLOAD.row_count))
    columns = table.select(["impression_id", "clicked", "converted"]).to_pydict().values()
    assert len(rows) == WORKLOAD.row_count
    assert {(id_, a, a and b) for id_, a, b in rows} == set(zip(*columns, strict=True))


@pytest.mark.parametrize("name", STREAM_NAMES)
def test_stream_has_duplicates_and_records_up_to_two_days_late(database, name):
    duplicate_fraction, lateness = database.sql(
        f"SELECT 1 - count(DISTINCT id) / count(*), max(arrival_hour - time) FROM {name}"
    ).fetchall()[0]
    assert 0.002 < duplicate_fraction < 0.03
    assert DAY_MS / 2 < lateness <= 2 * DAY_MS


def test_clicks_are_also_unmatched_or_outside_their_window(database):
    query = "SELECT c.time - i.time FROM clicks c LEFT JOIN impressions i USING (id)"
    delays = {delay for (delay,) in database.sql(query).fetchall()}
    delays.remove(None)
    assert min(delays) < -300_000 and max(delays) > 3_600_000
    assert delays & {-300_000, 3_600_000}


@pytest.mark.parametrize("row_count", [14, 1000, 5_000_000_000])
def test_indices_and_times_are_inverse(row_count):
    workload = StreamWorkload(row_count=row_count)
    indices = np.random.default_rng(row_count).integers(0, row_count, 1000)
    times = compute_times(workload, indices)
    assert (count_earlier_rows(workload, times) <= indices).all()
    assert (count_earlier_rows(workload, times + 1) > indices).all()
    holdout_times = compute_times(workload, list_holdout_indices(workload, 100))
    assert times.max() < 14 * DAY_MS <= holdout_times.min() <= holdout_times.max() < 15 * DAY_MS


@pytest.mark.parametrize("name", STREAM_NAMES)
def test_records_do_not_depend_on_the_division_into_files(name):
    bounds = [(0, DAY_MS // 4), (0, 12_345_678), (12_345_678, DAY_MS // 4)]
    whole, first, second = (generate_stream_table(WORKLOAD, name, *b).to_pylist() for b in bounds)
    assert first and second and whole == first + second


@pytest.mark.parametrize("seed", range(3))
def test_labels_follow_the_true_probabilities(seed):
    workload = StreamWorkload(row_count=5_000_000_000, seed=seed)
    table = generate_labelled_table(workload, list_holdout_indices(workload, 300_000))
    clicked, converted, click_rates, conversion_rates = map(np.array, table.columns[-4:])
    assert 0.01 < clicked.mean() < 0.08
    for rows in np.array_split(np.argsort(click_rates), 2):
        assert clicked[rows].mean() == pytest.approx(click_rates[rows].mean(), rel=0.1)
    assert converted.sum() == pytest.approx(conversion_rates @ clicked, rel=0.1)
