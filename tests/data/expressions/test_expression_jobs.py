"""Jobs whose filter or derived columns meet optional columns, maps and earlier releases."""

import datetime
import json

import polars as pl
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

import scatterfit
from scatterfit.config.data import DataConfig
from scatterfit.data.expressions.evaluation import Evaluator
from scatterfit.data.expressions.inference import infer_types
from scatterfit.data.features.columns import ExpressionError
from scatterfit.data.features.resolution import create_feature_spec
from scatterfit.data.schema import list_job_steps
from scatterfit.errors import InvalidInputError
from tests.data.expressions.test_expression_parity import train_model

WRITERS = {"parquet": pq.write_table, "csv": pyarrow.csv.write_csv}


def train_on_two_days(directory, suffix, condition):
    """Only the second day has `is_bot` and `score`."""
    for day in (1, 2):
        columns = {"label": [0, 1, 1, 0], "ad_id": [1, 2, 3, None], "day": [day] * 4}
        added = {"is_bot": [False, False, True, False], "score": [9] * 4} if day == 2 else {}
        WRITERS[suffix](pa.table(columns | added), directory / f"day_{day}.{suffix}")
    keys = {"optional_columns": ["is_bot", "score"], "derived": {"is_human": "NOT is_bot"}}
    return train_model(directory, categorical=["ad_id"], filter=condition, **keys)


@pytest.mark.parametrize("suffix", WRITERS)
@pytest.mark.parametrize(
    "condition",
    ["NOT is_bot", "is_bot IS FALSE", "ad_id > 0 AND is_human", "score > ad_id"],
)
def test_filter_that_drops_files_without_an_optional_column_is_refused(condition, suffix, tmp_path):
    with pytest.raises(
        InvalidInputError, match=r"day_1.*lacks the optional column '(is_bot|score)"
    ):
        train_on_two_days(tmp_path, suffix, condition)


@pytest.mark.parametrize("suffix", WRITERS)
@pytest.mark.parametrize(
    ("condition", "row_count"),
    [
        ("NOT coalesce(is_bot, false) AND ad_id > 0", 5),
        ("day = 2 AND NOT is_bot", 3),
        ("NOT is_bot OR ad_id = 1", 4),
    ],
)
def test_other_filters_on_an_optional_column_are_applied(condition, row_count, suffix, tmp_path):
    assert train_on_two_days(tmp_path, suffix, condition).row_count == row_count


def test_operand_of_and_only_sees_the_rows_that_passed_earlier_ones(tmp_path):
    table = pa.table({"label": [1, 0] * 3, "age": ["17", "unknown", "40"] * 2})
    pq.write_table(table, tmp_path / "logs")
    condition = "age <> 'unknown' AND CAST(age AS INT) >= 18"
    assert train_model(tmp_path / "logs", categorical=["age"], filter=condition).row_count == 2


def test_key_of_a_map_is_a_column(tmp_path):
    maps = [{"os": "a", "site": "b"}, {}, None, {"site": "c"}, {"os": "b"}] * 4
    labels = [1, 0] * 10
    sites = [(entries or {}).get("site") for entries in maps]
    table = pa.table({"label": labels, "context": pa.array(maps, pa.map_("string", "string"))})
    pq.write_table(table, tmp_path / "map", row_group_size=7)
    pq.write_table(pa.table({"label": labels, "context.site": sites}), tmp_path / "flat")
    train_model(tmp_path / "map", tmp_path / "model", categorical=["context.site"])
    train_model(tmp_path / "flat", tmp_path / "expected", categorical=["context.site"])
    model = scatterfit.load_model(tmp_path / "model")
    expected = scatterfit.load_model(tmp_path / "expected").predict(tmp_path / "flat").tolist()
    frames = [table, table.to_pandas(), pl.read_parquet(tmp_path / "map"), {"context": maps}]
    for source in (tmp_path / "map", *frames):
        assert model.predict(source).tolist() == expected


def test_objects_of_json_lines_are_structs(tmp_path):
    rows = [
        {"label": index % 2, "cart": [{"count": index % 3}], "context": {"site": f"s{index % 5}"}}
        for index in range(30)
    ]
    (tmp_path / "logs.jsonl").write_text("".join(json.dumps(row) + "\n" for row in rows))
    pq.write_table(pa.Table.from_pylist(rows), tmp_path / "logs.parquet")
    derived = {"x": "cart[1].count + 1", "y": "context['site']", "z": "context->>'site'"}
    keys = {"categorical": list(derived), "derived": derived}
    result = train_model(tmp_path / "logs.jsonl", tmp_path / "model", **keys)
    assert result.model_digest == train_model(tmp_path / "logs.parquet", **keys).model_digest
    model = scatterfit.load_model(tmp_path / "model")
    expected = model.predict(tmp_path / "logs.jsonl").tolist()
    assert model.predict(tmp_path / "logs.parquet").tolist() == expected


def create_version_2_config(derived, column_types):
    config = DataConfig(train=(), categorical=tuple(derived), derived=derived)
    features = replace(create_feature_spec(config), version=2, column_types=column_types)
    return replace(config, features=features)


VERSION_2_DERIVED = {
    "local_hour": "hour(local_time AT TIME ZONE 'Europe/Berlin')",
    "next_code": "code + 1",
    "has_region": "region IS NOT NULL",
}
VERSION_2_CONFIG = create_version_2_config(
    VERSION_2_DERIVED, {"local_time": "timestamp", "code": "integer", "region": "string"}
)
VERSION_2_TABLE = pa.table(
    {"local_time": [datetime.datetime(2026, 3, 1, 12)], "code": ["07"], "region": ["NA"]}
)


def evaluate_row(features):
    steps = list_job_steps(VERSION_2_CONFIG, has_label=False)
    arrays = {name: VERSION_2_TABLE[name].chunk(0) for name in VERSION_2_TABLE.column_names}
    evaluator = Evaluator(steps, features, "", dict.fromkeys(arrays, "declared"), ())
    (rows,) = evaluator.evaluate_rows(arrays, range(1))
    return [rows.arrays[name][0].as_py() for name in VERSION_2_DERIVED]


def test_spec_of_feature_version_2_keeps_its_rules():
    assert evaluate_row(VERSION_2_CONFIG.features) == [13, 8, False]


def test_warm_start_keeps_only_the_rules_that_an_expression_needs():
    sample = {
        name: (VERSION_2_TABLE[name].chunk(0), "declared") for name in VERSION_2_TABLE.schema.names
    }
    base = VERSION_2_CONFIG
    for _ in range(2):
        features = infer_types(create_feature_spec(base), base, base, [ExpressionError("", sample)])
        assert evaluate_row(features) == [13, 8, True]
        base = replace(base, features=features)
