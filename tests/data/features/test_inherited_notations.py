"""A value that the base of a warm start has trained on keeps its hash."""

import pyarrow as pa
import pytest
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.data.features.columns import get_features
from scatterfit.data.inspection.files import inspect_files
from scatterfit.data.sources.listing import list_local_files
from scatterfit.data.sources.local import LocalStorage
from scatterfit.errors import InvalidInputError
from scatterfit.models.serving.serving_input import iterate_input_batches
from tests.data.features.test_value_rules import DAYS, DISTINCT_PAIRS, write_columns

CONFIG = DataConfig(train=(), categorical=("value",))
SPELLINGS = [value for pair in DISTINCT_PAIRS for value in pair] + [r"\\N", r"\N", "2024/01/02"]


def write_values(path, values):
    write_columns(path, {"label": [index % 2 for index in range(len(values))], "value": values})
    return path


def inspect_night(path, values, base=None, **data):
    files = list_local_files(str(write_values(path, values)), {})
    return inspect_files(files, replace(CONFIG, **data), LocalStorage(), base=base)[0].config


def list_hashes(config, source):
    return [row for batch in iterate_input_batches(source, config) for row in batch.hashes.tolist()]


@pytest.mark.parametrize("is_earlier_release", [False, True])
@pytest.mark.parametrize(("value", "stray"), DISTINCT_PAIRS)
def test_stray_spelling_does_not_change_a_hash(tmp_path, value, stray, is_earlier_release):
    path = tmp_path / "night.csv"
    first = base = inspect_night(path, [value, "a"])
    if is_earlier_release:
        base = replace(base, features=replace(base.features, rewritten_notations={}))
    else:
        base = inspect_night(path, ["a", "b"], base)
    spellings = {}
    if {value, stray} == {"1.1", "1.10"}:
        with pytest.raises(InvalidInputError, match=r"data\.spellings"):
            inspect_night(path, [value, stray], base)
        spellings = {"value": "equal"}
    last = inspect_night(path, [value, stray], base, spellings=spellings)
    assert list_hashes(last, {"value": [value]}) == list_hashes(first, {"value": [value]})


def test_notation_that_is_new_to_the_chain_is_kept(tmp_path):
    base = inspect_night(tmp_path / "first.csv", ["1.1", "1.9"])
    config = inspect_night(tmp_path / "second.csv", ["1.1", "1.10"], base)
    old, new = list_hashes(config, {"value": ["1.1", "1.10"]})
    assert [old] == list_hashes(base, {"value": ["1.1"]}) != [new]


@pytest.mark.parametrize("version", [1, 2])
@pytest.mark.parametrize(
    ("name", "values"),
    [
        *((name, SPELLINGS) for name in ("rows.csv", "rows.jsonl", "rows.parquet")),
        ("rows.parquet", [True, False]),
        ("rows.parquet", [0.30000001192092896, 2.0]),
        ("rows.parquet", [bytes(range(16)), b"07"]),
        ("rows.parquet", pa.array(DAYS)),
    ],
)
def test_chain_keeps_the_hashes_of_an_earlier_feature_version(tmp_path, version, name, values):
    path = tmp_path / name
    trained_values = [v for v in values if v != "1.1"] if values is SPELLINGS else values
    base = replace(CONFIG, features=replace(get_features(CONFIG), version=version))
    last = base
    for _ in range(2):
        last = inspect_night(path, trained_values, last)
    write_values(path, values)
    assert list_hashes(last, path) == list_hashes(base, path)


def test_versions_are_distinct_after_a_night_with_only_the_padded_one(tmp_path):
    path = tmp_path / "night.csv"
    base = inspect_night(path, ["1.10"] * 100)
    with pytest.raises(InvalidInputError, match=r"data\.spellings"):
        inspect_night(path, ["1.1", "1.10"] * 50, base)
    config = inspect_night(path, ["1.1", "1.10"] * 50, base, spellings={"value": "distinct"})
    old, new = list_hashes(config, {"value": ["1.1", "1.10"]})
    assert old != new
