"""`score` copies a kept column of the input, whatever the model derives from it."""

from functools import partial

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import scatterfit
from scatterfit.errors import InvalidInputError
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


@pytest.mark.parametrize("is_int96", [True, False])
def test_kept_int96_timestamps_stay_instants(is_int96):
    export_model("model")
    table = pa.Table.from_pandas(generate_rows(100))
    times = pa.array(range(100), pa.timestamp("us"))
    columns = {
        "time": times,
        "click": pa.StructArray.from_arrays([times], ["time"]),
        "views": pa.ListArray.from_arrays(range(101), times),
    }
    for name, column in columns.items():
        table = table.append_column(name, column)
    options = {"use_deprecated_int96_timestamps": is_int96, "store_schema": False}
    pq.write_table(table, "input.parquet", **options)
    names = [*columns, "click.time"]
    scatterfit.score("model", "input.parquet", "scores", keep_columns=names, platform=ToyPlatform())
    scores = pq.read_table("scores").combine_chunks()
    time, click, views, click_time = (scores[name].chunk(0) for name in names)
    expected = times.cast(pa.timestamp("us", "UTC" if is_int96 else None))
    assert [time, click.field(0), views.flatten(), click_time] == [expected] * 4


@pytest.mark.parametrize(
    ("zones", "expected_zone"),
    [
        (["Asia/Tokyo", "Asia/Tokyo"], "Asia/Tokyo"),
        (["Asia/Tokyo", "America/New_York"], "UTC"),
        (["+00:00", "Etc/UTC"], "UTC"),
    ],
)
def test_kept_instants_may_have_another_time_zone_in_each_file(zones, expected_zone):
    export_model("model")

    def create_columns(zone):
        times = pa.array(range(100), pa.timestamp("us", zone))
        return {
            "time": times,
            "click": pa.StructArray.from_arrays([times], ["time"]),
            "views": pa.ListArray.from_arrays(range(101), times),
        }

    rows = generate_rows(100).to_dict("list")
    for index, zone in enumerate(zones):
        pq.write_table(pa.table(rows | create_columns(zone)), f"{index}.parquet")
    expected = pa.concat_tables([pa.table(create_columns(expected_zone))] * 2)
    options = {"keep_columns": expected.column_names, "platform": ToyPlatform()}
    scatterfit.score("model", "?.parquet", "scores", **options)
    assert pq.read_table("scores", columns=expected.column_names).equals(expected)


def test_kept_column_with_instants_and_local_times_is_refused():
    export_model("model")
    rows = generate_rows(100).to_dict("list")
    for index, zone in enumerate(["Asia/Tokyo", "UTC", None]):
        times = pa.array(range(100), pa.timestamp("us", zone))
        pq.write_table(pa.table(rows | {"time": times}), f"{index}.parquet")
    with pytest.raises(InvalidInputError, match="a kept column has different types"):
        scatterfit.score(
            "model", "?.parquet", "scores", keep_columns=["time"], platform=ToyPlatform()
        )
