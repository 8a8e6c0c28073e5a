"""`init` prints a job that trains."""

import tomllib
from pathlib import Path

import deltalake
import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import scatterfit
from scatterfit.errors import InvalidInputError
from tests.jobs import run_command, run_json_command, write_job

ODD_NAME = 'a "b"\x1b # c'
WRITERS = {
    "rows.csv.gz": lambda rows, path: rows.to_csv(path, sep=";", lineterminator="\r\n"),
    "rows.jsonl": lambda rows, path: rows.to_json(
        path, orient="records", lines=True, date_format="iso"
    ),
    "rows.parquet": lambda rows, path: rows.to_parquet(path, partition_cols=["site"]),
    "table": lambda rows, path: deltalake.write_deltalake(path, rows, partition_by=["site"]),
}


def generate_rows(row_count=2000):
    random = np.random.default_rng(0)
    rows = pd.DataFrame(random.integers(0, 9, (row_count, 2)), columns=["adId", "visit_count"])
    return rows.assign(
        impression_id=range(row_count),
        seen_at=pd.date_range("2026-03-01", periods=row_count, freq="s", unit="us"),
        price=random.random(row_count),
        site=random.choice(["a", "b"], row_count),
        Clicked=(random.random(row_count) < 0.1 + 0.5 * (rows.adId % 2)).astype(int),
    )


@pytest.mark.parametrize("name", WRITERS)
def test_job_has_the_features_and_learns(name):
    rows = generate_rows()
    expected = {"adId", "site"}
    if "csv" not in name:
        rows = rows.assign(device=[{"os": "x"}] * 2000, tags=[[1, 2]] * 2000, grid=[[[1]]] * 2000)
        rows = rows.assign(embedding=[[0.25, -0.5]] * 2000)
        expected |= {"device.os", "tags"}
    WRITERS[name](rows, name)
    job = tomllib.loads(text := scatterfit.init(name, "clicked"))
    assert job["data"]["numeric"] == ["visit_count", "price"]
    assert set(job["data"]["categorical"]) == expected
    assert "'seen_at'" in text and "'impression_id'" in text
    assert scatterfit.train_reference(job).metrics.auc > 0.7


@pytest.mark.parametrize("name", WRITERS)
def test_serialized_lists_are_left_out(name):
    rows = generate_rows()
    rows["tags"] = [str(["a", "b", "c"][: count % 4]) for count in rows.visit_count]
    rows["ids"] = [f"{{{ad},7}}" if ad else None for ad in rows.adId]
    rows["title"] = [f"[sale] {ad}" if ad else "[1, 2]" for ad in rows.adId]
    expected = {"adId", "site", "title"}
    if "csv" not in name:
        rows["user"] = [{"country": "a", "tags": tags} for tags in rows.tags]
        expected.add("user.country")
    WRITERS[name](rows, name)
    job = tomllib.loads(text := scatterfit.init(name, "clicked"))
    assert set(job["data"]["categorical"]) == expected
    assert "serialized lists (split them in data.derived): 'tags', 'ids'" in text
    assert scatterfit.train_reference(job | {"training": {"tune": False}}).metrics.auc > 0.7


@pytest.mark.parametrize("text", ["n/a", "#N/A", "<NA>", "inf", "-Infinity"])
def test_numbers_with_a_null_marker_or_infinity_are_numeric(text):
    rows = generate_rows()
    rows.assign(price=[text, *rows.price[1:]]).to_csv("rows.csv", index=False)
    job = tomllib.loads(scatterfit.init("rows.csv", "clicked"))
    assert job["data"]["numeric"] == ["visit_count", "price"]
    assert scatterfit.train_reference(job | {"training": {"tune": False}}).metrics.auc > 0.7


def test_printed_job_trains_on_workers(tmp_path):
    generate_rows().rename(columns={"adId": ODD_NAME}).to_csv(tmp_path / "a.csv", index=False)
    text = run_command(tmp_path, "init", "a.csv", "--label", "Clicked").stdout
    (tmp_path / "job.toml").write_text(text)
    assert run_json_command(tmp_path, "train", "job.toml")["metrics"]["auc"] > 0.7


def test_criteo_text_needs_no_columns(tmp_path):
    write_job(tmp_path)
    assert scatterfit.train_reference(
        tomllib.loads(scatterfit.init(tmp_path / "train.tsv"))
    ).metrics


@pytest.mark.parametrize(
    "text", ["", "\n", "a,b\n1,2\n", "label\n1\n", "1,2\n", '{"a":' * 500, "\0\1", '"a\n' * 9]
)
def test_input_without_the_label_or_a_feature_is_refused(text):
    Path("rows").write_text(text)
    with pytest.raises(InvalidInputError, match="rows"):
        scatterfit.init("rows")


def train_printed_job(source):
    """Return the `[data]` table that `init` prints, after a check that its model learns."""
    job = tomllib.loads(scatterfit.init(source, "clicked"))
    assert scatterfit.train_reference(job | {"training": {"tune": False}}).metrics.auc > 0.7
    return job["data"]


WHOLE_FLOATS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may be a quantity")


@pytest.mark.parametrize("name", [pytest.param("rows.csv.gz", marks=WHOLE_FLOATS), "rows.parquet"])
def test_roles_of_integers_do_not_depend_on_their_stored_type(name):
    rows = generate_rows().rename(columns={"adId": "CAMPAIGN"})
    for column in ("CAMPAIGN", "visit_count"):
        rows[column] = rows[column].mask(rows.index == 7)
        if "parquet" in name:
            rows[column] = rows[column].astype(pd.ArrowDtype(pa.decimal128(38, 0)))
    rows["level"] = rows.index % 5 * 1.0
    rows["discount"] = (rows.level / 2).mask(rows.index == 7)
    WRITERS[name](rows, name)
    data = train_printed_job(name)
    assert data["numeric"] == ["visit_count", "price", "level", "discount"]
    assert set(data["categorical"]) == {"CAMPAIGN", "site"}


@pytest.mark.parametrize("name", ["rows.csv.gz", "rows.jsonl", "rows.parquet"])
@pytest.mark.parametrize("lacking_index", [None, 0, 18])
def test_column_that_a_file_lacks_is_optional(name, lacking_index):
    Path("logs").mkdir()
    Path("logs/empty.csv").touch()
    Path("logs/a-frame.csv").write_text('""\n')
    rows = generate_rows().assign(coupon="spring")
    for index in range(20):
        part = rows[100 * index : 100 * index + (100 if index == 19 else 80)]
        part = part.drop(columns="coupon") if index == lacking_index else part
        path = f"logs/part-{index:02}-{name}"
        part.to_parquet(path) if "parquet" in name else WRITERS[name](part, path)
    data = train_printed_job("logs")
    assert "coupon" in data["categorical"]
    assert data.get("optional_columns") == (None if lacking_index is None else ["coupon"])


@pytest.mark.parametrize("name", ["rows.csv.gz", "rows.jsonl", "rows.parquet"])
def test_columns_that_differ_in_letter_case_are_distinct(name):
    rows = generate_rows().rename(columns={"Clicked": "clicked"})
    WRITERS[name](rows.assign(Clicked=rows.index % 2, ADID=rows.index % 3), name)
    data = train_printed_job(name)
    assert data["label"] == "clicked"
    assert {"adId", "ADID", "Clicked"} <= set(data["categorical"])
    with pytest.raises(InvalidInputError, match="2 columns are named 'CLICKED'"):
        scatterfit.init(name, "CLICKED")


@pytest.mark.parametrize("is_table", [False, True])
@pytest.mark.parametrize(
    ("key", "value", "is_feature"),
    [
        ("ingestion_date", "2026-03-01", False),
        ("date_key", "20260301", False),
        ("p", "2026-03-01", False),
        ("campaign", "20260301", True),
        ("release", "2026.03", True),
        ("load_hour", "07", True),
    ],
)
def test_date_partition_is_left_out(key, value, is_feature, is_table):
    rows = generate_rows().assign(**{key: value})
    if is_table:
        deltalake.write_deltalake("logs", rows, partition_by=[key])
    else:
        rows.to_parquet("logs", partition_cols=[key])
    data = tomllib.loads(scatterfit.init("logs", "clicked"))["data"]
    assert (key in data["categorical"]) == is_feature


def test_weights_and_integer_times_are_left_out():
    rows = generate_rows()
    rows = rows.assign(sample_weight=10.0 - 9 * rows.Clicked, createdAt=1_772_323_200 + rows.index)
    rows.assign(item_weight=rows.price, seat=rows.adId).to_csv("rows.csv", index=False)
    data = tomllib.loads(text := scatterfit.init("rows.csv", "clicked"))["data"]
    assert data["numeric"] == ["visit_count", "price", "item_weight"]
    assert data["categorical"] == ["adId", "site", "seat"]
    assert "'sample_weight'" in text and "'createdAt'" in text
