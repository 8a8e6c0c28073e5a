"""Every way to predict gives a row one value, whether the caller or a table supplies its columns.

DuckDB's joins are the oracle for the supplied columns.
"""

import http.client
import json
import pickle
from pathlib import Path
from types import SimpleNamespace

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

import scatterfit
from scatterfit.core.rows import DEFAULT_OPTIONS
from scatterfit.errors import InvalidInputError, InvalidJobError
from scatterfit.models.serving import lookup_tables
from scatterfit.models.serving.serving_input import open_local_files
from scatterfit.service.serving.table_follower import TableFollower
from tests.jobs import run_command
from tests.service.serving.logs import upload_files
from tests.service.serving.test_server import (
    INFER_PATH,
    encode_inputs,
    send_request,
    start_server,
    wait_until,
)

START = np.datetime64("2026-03-01", "us")
HOUR = np.timedelta64(1, "h")
ITEM_NAMES = ["item.price", "item.category", "item.tags", "item.embedding"]
USER_NAMES = ["user.segment", "user.favorite"]
DATA = {
    "time": "time",
    "numeric": ["item.price"],
    "categorical": ["site", "item.category", "item.tags", "user.segment", "is_favorite"],
    "vectors": ["item.embedding"],
    "derived": {"is_favorite": "item.category = user.favorite"},
    "crosses": [["site", "user.segment"]],
}


def generate_items(seed=0):
    random = np.random.default_rng(seed)
    columns = {
        "id": np.arange(50),
        "price": random.integers(1, 400, 50) / 4,
        "category": random.choice(["shoes", "hats", None], 50).tolist(),
        "tags": [[f"tag{tag}" for tag in random.integers(0, 9, i % 3)] for i in range(50)],
        "embedding": [random.random(4).tolist() if i % 9 else None for i in range(50)],
    }
    return pa.table(columns)


def generate_users():
    random = np.random.default_rng(1)
    columns = {
        "id": [f"u{index // 3}" for index in range(90)],
        "updated": START + HOUR * (np.arange(90) % 3 * 8 + random.integers(0, 8, 90)),
        "segment": random.integers(0, 5, 90),
        "favorite": random.choice(["shoes", "hats"], 90),
    }
    return pa.table(columns)


def generate_logs(row_count, seed):
    random = np.random.default_rng(seed)
    items = random.integers(0, 55, row_count)
    columns = {
        "time": START + HOUR * np.sort(random.integers(0, 24, row_count)),
        "item_id": items,
        "user_id": [f"u{user}" if user else None for user in random.integers(0, 33, row_count)],
        "site": random.choice(["a.com", "b.org"], row_count),
        "label": random.random(row_count) < 0.1 + 0.2 * (items % 3),
    }
    return pa.table(columns)


def join_tables(logs, items, time="l.time"):
    """Return `logs` with flat columns of both tables, as of the SQL expression `time`."""
    columns = ", ".join(f'{name} AS "{name}"' for name in ITEM_NAMES + USER_NAMES)
    with duckdb.connect() as connection:
        connection.register("logs", logs.append_column("n", [np.arange(len(logs))]))
        connection.register("items", items)
        connection.register("users", generate_users())
        query = f"""
            SELECT l.* EXCLUDE (n, as_of), {columns} FROM (SELECT *, {time} AS as_of FROM logs l) l
            LEFT JOIN items item ON item_id = item.id
            ASOF LEFT JOIN users user ON user_id = user.id AND as_of >= updated + INTERVAL 1 HOUR
            ORDER BY n"""
        return connection.sql(query).to_arrow_table().combine_chunks()


def join_latest(logs, items):
    return join_tables(logs, items, "TIMESTAMP '2030-01-01'").drop_columns("time")


@pytest.fixture(scope="module")
def job(tmp_path_factory):
    directory = tmp_path_factory.mktemp("lookups")
    tables = {"item": str(directory / "items.parquet"), "user": str(directory / "users.parquet")}
    pq.write_table(generate_items(), tables["item"])
    pq.write_table(generate_users(), tables["user"])
    lookups = {
        "item": {"input": tables["item"], "keys": {"item_id": "id"}},
        "user": {"input": tables["user"], "keys": {"user_id": "id"}, "time": "updated"},
    }
    lookups["user"]["delay_seconds"] = 3600
    settings = {
        "data": DATA | {"train": generate_logs(5000, 0), "lookups": lookups},
        "model": {"type": "deepfm", "parameter_count": 8000},
        "training": {"tune": False},
    }
    scatterfit.train_reference(settings, directory / "model")
    logs = generate_logs(200, 1)
    joined = join_tables(logs, generate_items())
    model = scatterfit.load_model(directory / "model")
    pq.write_table(joined, directory / "joined.parquet")
    pq.write_table(logs, directory / "logs.parquet")
    expected = model.predict(directory / "joined.parquet")
    return SimpleNamespace(**locals())


def list_forms(table):
    """Return the rows of `table` in each form that `predict` accepts."""
    pq.write_table(table, "rows.parquet")
    Path("rows.jsonl").write_text(
        "\n".join(json.dumps(row, default=str) for row in table.to_pylist())
    )
    frames = [table, table.to_pandas(), table.to_reader(), table.to_pydict(), table.to_pylist()]
    return [*frames, "rows.parquet", "rows.jsonl"]


@pytest.mark.parametrize("supplied_names", [[], ITEM_NAMES, USER_NAMES, ITEM_NAMES + USER_NAMES])
def test_predict_gives_one_value_whoever_supplies_the_columns(job, supplied_names):
    model = scatterfit.load_model(job.directory / "model", lookups=job.tables)
    for form in list_forms(job.joined.select(job.logs.column_names + supplied_names)):
        np.testing.assert_array_equal(model.predict(form), job.expected)
    assert len(set(job.expected)) > 150


def test_rows_without_the_time_column_get_the_latest_versions(job):
    model = pickle.loads(pickle.dumps(job.model.attach_lookups(job.tables)))
    expected = job.model.predict(join_latest(job.logs, generate_items()))
    assert (expected != job.expected).mean() > 0.3
    for form in list_forms(job.logs.drop_columns("time")):
        np.testing.assert_array_equal(model.predict(form), expected)
    columns = job.logs.drop_columns("time").to_pydict()
    assert model._encoder.encode_request(columns).hash_rows() is not None


def test_a_table_may_be_a_frame_or_have_another_format(job):
    pyarrow.csv.write_csv(generate_users(), "users.csv")
    lookups = {"item": generate_items().to_pandas(), "user": "users.csv"}
    np.testing.assert_array_equal(job.model.predict(job.logs, lookups=lookups), job.expected)


def test_supplied_structs_take_precedence_over_the_table(job):
    items = generate_items(seed=5)
    joined = join_tables(job.logs, items)
    members = joined.select(ITEM_NAMES).rename_columns([name[5:] for name in ITEM_NAMES])
    model = job.model.attach_lookups(job.tables)
    for form in list_forms(job.logs.append_column("item", members.to_struct_array())):
        np.testing.assert_array_equal(model.predict(form), job.model.predict(joined))


def test_rows_with_neither_the_columns_nor_a_table_are_refused(job):
    model = job.model.attach_lookups({"item": job.tables["item"]})
    for form in list_forms(job.logs):
        with pytest.raises(InvalidInputError, match=r"needs the lookup 'user'.*--lookup user="):
            model.predict(form)
    with pytest.raises(InvalidInputError, match=r"needs the lookup 'user'"):
        scatterfit.evaluate(model, job.directory / "logs.parquet")
    with pytest.raises(InvalidJobError, match=r"the lookup 'users', but the model's data.lookups"):
        model.attach_lookups({"users": job.tables["user"]})
    with pytest.raises(InvalidInputError, match=r"data.lookups.user: .*no column is named"):
        model.attach_lookups({"user": job.tables["item"]})


def test_evaluate_and_compare_join_as_of_each_row(job):
    expected = scatterfit.evaluate(job.model, job.joined).metrics
    for source in (job.directory / "logs.parquet", job.logs, job.logs.to_pylist()):
        assert scatterfit.evaluate(job.model, source, lookups=job.tables).metrics == expected
    latest = scatterfit.evaluate(job.model, job.logs.drop_columns("time"), lookups=job.tables)
    rows = join_latest(job.logs, generate_items())
    assert latest.metrics == scatterfit.evaluate(job.model, rows).metrics != expected

    data = {"train": generate_logs(1000, 0), "categorical": ["site"]}
    scatterfit.train_reference({"data": data}, "plain")
    result = scatterfit.compare("plain", job.model, job.logs, lookups=job.tables)
    assert result.labels["label"].log_loss.b == pytest.approx(expected.log_loss)


def test_the_commands_accept_tables(job):
    options = [f"--lookup={name}={path}" for name, path in job.tables.items()]
    output = run_command(job.directory, "predict", "model", "logs.parquet", *options).stdout
    np.testing.assert_allclose(np.array(output.split(), float), job.expected, rtol=1e-8)


def test_score_joins_local_and_stored_tables(job, platform):
    tables = job.tables | {"item": upload_files(platform, [job.tables["item"]], "items")}
    arguments = job.directory / "model", job.directory / "logs.parquet"
    with pytest.raises(InvalidInputError, match=r"needs the lookup 'item'"):
        scatterfit.score(*arguments, "scores", platform=platform)
    kept_names = ["item.price"]
    scatterfit.score(
        *arguments, "scores", keep_columns=kept_names, lookups=tables, platform=platform
    )
    scores = pq.read_table(sorted(Path("scores").glob("part-*")))
    np.testing.assert_array_equal(scores["prediction"], job.expected)
    assert scores["item.price"].to_pylist() == job.joined["item.price"].to_pylist()


def test_serve_looks_up_the_latest_versions_and_follows_a_table(job):
    def request_predictions(*tensors):
        status, text = send_request(address, INFER_PATH, encode_inputs(*keys, *tensors))
        assert status == http.client.OK, text
        return json.loads(text)["outputs"][0]["data"]

    def compute_expected(items):
        return job.model.predict(join_latest(job.logs, items)).tolist()

    def replace_items(items):
        pq.write_table(items, "new")
        Path("new").replace("items/part.parquet")

    count = len(job.logs)
    names = ["item_id", "user_id", "site"]
    keys = [(name, "BYTES", [count], job.logs[name].to_pylist()) for name in names]
    Path("items").mkdir()
    replace_items(generate_items())
    options = "--lookup=item=items", f"--lookup=user={job.tables['user']}"
    with start_server(job.directory / "model", *options) as address:
        metadata = json.loads(send_request(address, "/v2/models/ctr")[1])
        assert {tensor["name"] for tensor in metadata["inputs"]} == set(names)
        assert request_predictions() == compute_expected(generate_items())
        time = ("time", "BYTES", [1], ["2020-01-01 00:00:00"])
        assert request_predictions(time) == compute_expected(generate_items())

        new_items = generate_items(seed=2)
        joined = join_latest(job.logs, new_items)
        vectors = [vector or [None] * 4 for vector in joined["item.embedding"].to_pylist()]
        supplied = [(name, "BYTES", [count], joined[name].to_pylist()) for name in ITEM_NAMES[:3]]
        supplied.append(("item.embedding", "FP64", [count, 4], vectors))
        assert request_predictions(*supplied) == compute_expected(new_items)

        replace_items(new_items)
        wait_until(lambda: request_predictions() == compute_expected(new_items))
        replace_items(pa.concat_tables([generate_items()] * 2))
        wait_until(lambda: "poll_failures_total 0.0" not in send_request(address, "/metrics")[1])
        assert request_predictions() == compute_expected(new_items)


@pytest.mark.parametrize(
    ("name", "values", "message"),
    [
        ("embedding", [[1.0] * 4] * 49 + [[1.0] * 5], "item.embedding"),
        ("price", ["1.5"] * 49 + ["$2"], "item.price"),
        ("id", pa.nulls(50, pa.int64()), "has a key"),
    ],
)
def test_a_server_keeps_its_table_if_the_model_cannot_read_the_next(
    job, monkeypatch, name, values, message
):
    monkeypatch.setattr(lookup_tables, "CHECKED_BLOCK_ROW_COUNT", 7)
    config = job.model.description.data
    follower = TableFollower("item", [str(Path("items").absolute())], open_local_files)
    pq.write_table(items := generate_items(), "items")
    assert follower.refresh_table(config, DEFAULT_OPTIONS)
    table = follower.get_table(config)
    pq.write_table(items.set_column(items.column_names.index(name), name, [values]), "items")
    assert not follower.refresh_table(config, DEFAULT_OPTIONS)
    with pytest.raises(InvalidInputError, match=message):
        follower.refresh_table(config, DEFAULT_OPTIONS)
    assert follower.get_table(config) is table


@pytest.mark.parametrize("keys", [{"item": {"id": 5}}, {"item": {"price": 2}}, {"item.price": 2}])
def test_objects_with_a_part_of_a_lookup_are_refused(job, keys):
    model = job.model.attach_lookups(job.tables)
    row = {"item_id": 5, "user_id": "u1", "site": "a.com"}
    table = pa.Table.from_pylist([row | keys] * 2)
    for form in (row | keys, table.to_pylist(), table.to_pydict(), table.to_pandas(), table):
        with pytest.raises(InvalidInputError, match=r"item\.(category|price)"):
            model.predict(form)
    assert model.predict([row | {"item.id": 5}]) == model.predict(row)
    assert model.predict([row | {"item": None}]) == model.predict(row | {"item_id": -1})
