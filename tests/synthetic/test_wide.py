"""The files of the wide workload, joined by DuckDB, against the generator's own truth."""

import duckdb
import numpy as np
import pyarrow.parquet as pq
import pytest

import scatterfit
from scatterfit.synthetic.streams.tables import generate_labelled_table
from scatterfit.synthetic.wide import files
from scatterfit.synthetic.wide.tables import generate_true_attributes

ROW_COUNT = 150_000
WORKLOAD = scatterfit.WideWorkload(row_count=ROW_COUNT, day_count=7, seed=3)


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("wide")
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(files, "FILE_KEY_COUNT", 1000)
        patch.setattr(files, "BLOCK_KEY_COUNT", 300)
        scatterfit.generate_logs(directory, ROW_COUNT, workload=WORKLOAD)
    return directory


@pytest.fixture(scope="module")
def database(directory):
    rows = generate_labelled_table(WORKLOAD, np.arange(ROW_COUNT))
    with duckdb.connect() as connection:
        connection.register("logs", rows.append_column("n", [np.arange(ROW_COUNT)]))
        for name in ("items", "users"):
            connection.register(name, pq.read_table(directory / "train" / name))
        yield connection


def test_an_as_of_join_gives_the_attributes_behind_each_impression(database):
    expected = generate_true_attributes(WORKLOAD, np.arange(ROW_COUNT))
    columns = ", ".join(f'{name} AS "{name}"' for name in expected.column_names)
    joined = database.sql(
        f"""SELECT {columns} FROM logs LEFT JOIN items item ON item_id = item.id
        ASOF LEFT JOIN users user
        ON user_id = user.id AND event_time >= updated_at + INTERVAL 300 SECONDS ORDER BY n"""
    ).to_arrow_table()
    assert len(expected.columns) == 25
    for name in expected.column_names:
        is_found = joined[name].is_valid()
        assert joined[name].filter(is_found).equals(expected[name].filter(is_found)), name
        assert np.mean(is_found) > (0.9 if name.startswith("item") else 0.6)


def test_the_traffic_is_uneven(database):
    def query_numbers(sql):
        return np.array(database.sql(sql).fetchall(), float).ravel()

    null_share, length = query_numbers(
        "SELECT avg((user_id IS NULL)::INT), avg(len(query_tokens)) FROM logs"
    )
    assert (null_share, length) == pytest.approx((1 / 3, 5), rel=0.02)
    days = query_numbers("SELECT count(*) FROM logs GROUP BY weekday")
    assert days.max() > 3 * days.min()
    assert query_numbers("SELECT count(*) / count(DISTINCT id) FROM users") == pytest.approx(
        3, 0.02
    )
    (bot_count,) = query_numbers(
        """SELECT sum(count) FROM (SELECT count(*) count, avg(click_probability) rate FROM logs
        WHERE user_id NOT NULL GROUP BY user_id) WHERE count > 1000 AND rate < 0.015"""
    )
    assert bot_count / ROW_COUNT == pytest.approx(0.1, rel=0.2)


def test_only_the_next_version_of_a_user_tells_more_than_the_true_probability(database):
    def measure_click_ratio(comparison):
        return database.sql(
            f"""SELECT sum(clicked) / sum(click_probability) FROM logs ASOF JOIN users
            ON user_id = id AND event_time {comparison} updated_at WHERE recent_click_count >= 5"""
        ).fetchall()[0][0]

    assert measure_click_ratio("<") > 2.5
    assert measure_click_ratio(">=") < 1.3


def test_the_job_has_exact_counts(directory):
    job = scatterfit.load_job(directory / "job.toml", overrides={"training.tune": False})
    assert len([name for name in job.data.list_field_names() if "." not in name]) == 64 + 1
    result = scatterfit.train_reference(job)
    truth = generate_labelled_table(WORKLOAD, np.arange(ROW_COUNT), has_features=False)
    assert result.row_count == ROW_COUNT
    assert result.labels["clicked"].positive_count == np.count_nonzero(truth["clicked"])
    assert result.lookups["item"].match_rate > 0.9
