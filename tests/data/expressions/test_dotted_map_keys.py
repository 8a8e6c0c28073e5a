"""The stored keys of a map decide where a dotted name is divided."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.data.arrow.column_selection import ColumnSelector
from scatterfit.data.features.columns import get_features
from scatterfit.data.formats.frames.object_columns import select_members
from scatterfit.errors import InvalidInputError
from tests.data.expressions.test_format_independence import (
    compute_expected_rows,
    create_job,
    read_hashed_rows,
)

CITY_MAP = pa.map_(pa.string(), pa.string())
CITY_STRUCT = pa.struct({"city": pa.string()})
CONFIG = DataConfig(train="logs")


def select_values(name, rows, value_type, config=CONFIG):
    batch = pa.record_batch({"tags": pa.array(rows, pa.map_(pa.string(), value_type))})
    return ColumnSelector(["tags"], "logs", config, [name]).select_columns(batch)[name]


@pytest.mark.parametrize("value_type", [CITY_MAP, CITY_STRUCT], ids=["map", "struct"])
@pytest.mark.parametrize("text", ["\"tags.user.geo\"['city']", "tags.user.geo.city"])
def test_a_dotted_key_of_nested_values_gives_the_rows_of_duckdb(
    value_type, text, tmp_path, monkeypatch
):
    monkeypatch.chdir(tmp_path)
    keys = ["other"] * 100 + ["user.geo"] * 100 + ["other"] * 100
    rows = [{key: {"city": f"city {index % 3}"}} for index, key in enumerate(keys)]
    tags = pa.array(rows, pa.map_(pa.string(), value_type))
    table = pa.table({"label": [0, 1] * 150, "id": range(300), "tags": tags})
    (tmp_path / "logs").mkdir()
    for start in range(0, 300, 100):
        pq.write_table(table.slice(start, 100), f"logs/{start}.parquet")
    sql, condition = "coalesce({}, 'none')", "coalesce({}, '') <> 'city 0'"
    subscripts = "tags['user.geo']['city']"
    expected = compute_expected_rows(
        table, {"x": sql.format(subscripts)}, condition.format(subscripts)
    )
    job = create_job("logs", ["x"], derived={"x": sql.format(text)}, filter=condition.format(text))
    assert read_hashed_rows(job) == expected


def test_a_name_with_two_stored_readings_is_refused():
    rows = [{"a": {"b.c": "inner"}}, {"a.b": {"d": "other"}}, {"a.b": {"c": "outer"}}]
    assert select_values("tags.a.b.c", rows[:2], CITY_MAP).to_pylist() == ["inner", None]
    assert select_values("tags.a.b.c", rows[1:], CITY_MAP).to_pylist() == [None, "outer"]
    with pytest.raises(InvalidInputError, match="is ambiguous"):
        select_values("tags.a.b.c", rows, CITY_MAP)


def test_a_misspelled_field_below_a_stored_key_is_refused():
    with pytest.raises(InvalidInputError, match=r"'tags\.user' has the fields"):
        select_values("tags.user.town", [{"user": {"city": "Rome"}}], CITY_STRUCT)


@pytest.mark.parametrize(
    ("trained_type", "expected"), [("STRUCT(city VARCHAR)", None), ("VARCHAR", "Rome")]
)
def test_a_name_keeps_the_type_that_it_had_in_feature_version_5(trained_type, expected):
    name = "tags.user.city"
    features = replace(get_features(CONFIG), version=5, column_types={name: trained_type})
    config = replace(CONFIG, features=replace(features, object_paths=("tags.MAP",)))
    values = select_values(name, [{"user": {"city": "Rome"}}], CITY_STRUCT, config)
    members = select_members([{"user": {"city": "Rome"}}], name, "user.city", config, None, False)
    assert values.to_pylist() == members == [expected]
