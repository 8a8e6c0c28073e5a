"""`score` copies a kept column of the input, whatever the model derives from it."""

from functools import partial

import pyarrow.parquet as pq
import pytest

import scatterfit
from tests.platforms.test_toy_platform import ToyPlatform
from tests.service.serving.logs import export_model, generate_rows


@pytest.mark.parametrize("suffix", ["parquet", "csv", "jsonl"])
def test_kept_column_is_the_stored_one_that_a_derived_column_replaces(suffix):
    derived = {"id": "id % 10", "site": "upper(site)", "tier": "ad % 3"}
    data = {"derived": derived, "categorical": ["id", "site", "tier"]}
    model = export_model("model", data)
    rows = generate_rows(3000, seed=1)
    writers = {
        "parquet": rows.to_parquet,
        "csv": partial(rows.to_csv, index=False),
        "jsonl": partial(rows.to_json, orient="records", lines=True),
    }
    writers[suffix](f"input.{suffix}")
    options = {"keep_columns": list(derived), "platform": ToyPlatform()}
    scatterfit.score("model", f"input.{suffix}", "scores", **options)
    scores = pq.read_table("scores").to_pandas()
    expected = rows.assign(tier=rows.ad % 3)[list(derived)].astype(str)
    assert scores[list(derived)].astype(str).to_dict("list") == expected.to_dict("list")
    assert scores.prediction.tolist() == model.predict(rows).tolist()


def test_kept_column_is_the_stored_one_that_no_expression_reads():
    export_model("model", {"derived": {"id": "ad % 3"}, "categorical": ["id"]})
    rows = generate_rows(100, seed=1)
    rows.to_parquet("input.parquet")
    scatterfit.score("model", "input.parquet", "scores", keep_columns="id", platform=ToyPlatform())
    assert pq.read_table("scores")["id"].to_pylist() == rows.id.tolist()
