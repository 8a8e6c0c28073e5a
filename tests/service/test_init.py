"""`init` prints a job that trains."""

import tomllib
from pathlib import Path

import deltalake
import numpy as np
import pandas as pd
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
