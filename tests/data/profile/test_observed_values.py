"""A value that only the workers see reaches the export, or fails the run by name."""

import gzip
import json

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from pyarrow import parquet

import scatterfit
from scatterfit.core.profile import ObservedValues
from scatterfit.core.rows import RowBatch
from scatterfit.data.formats.jsonl.json_lines import JsonDecoder
from scatterfit.data.json_paths import list_paths
from scatterfit.data.profile.members import merge_profiles
from scatterfit.data.profile.observed_values import profile_sample
from scatterfit.errors import InvalidInputError, InvalidJobError
from tests.data.features.test_value_rules import (
    FORMATS,
    create_job,
    train_model,
    write_columns,
)
from tests.jobs import INSTANT_EMULATOR

ROW_COUNT = 6000
UNSAMPLED_ROW = 1500
SEVERAL_TASKS = {"shard_count": 3, "round_count": 2}


@pytest.fixture
def small_sample(monkeypatch):
    limits = {"SMALL_INPUT_SIZE": 0, "SAMPLE_COUNT": 1, "SAMPLE_ROW_COUNT": 100}
    for name, value in (limits | {"MIN_KEPT_ROW_COUNT": 1}).items():
        monkeypatch.setattr(f"scatterfit.data.sampling.sampler.{name}", value)


def create_columns(usual_values, rare_value):
    values = usual_values * (ROW_COUNT // len(usual_values))
    values[UNSAMPLED_ROW] = rare_value
    return {"label": np.random.default_rng(0).integers(2, size=ROW_COUNT).tolist(), "value": values}


@pytest.mark.parametrize("suffix", FORMATS)
@pytest.mark.parametrize("data", [{}, {"filter": "label >= 0"}])
def test_unsampled_version_needs_a_declaration(small_sample, tmp_path, suffix, data):
    path = write_columns(tmp_path / f"logs.{suffix}", create_columns(["2.1", "2.9"], "2.10"))
    scatterfit.plan(create_job(path, **data))
    with pytest.raises(InvalidInputError, match=r"both 2\.1 and 2\.10 .* data\.spellings"):
        train_model(tmp_path, path, **data)
    for spellings in ("distinct", "equal"):
        model = train_model(tmp_path, path, spellings={"value": spellings}, **data)
        old, new = model.predict({"value": ["2.1", "2.10"]})
        assert (old == new) == (spellings == "equal")


@pytest.mark.parametrize("suffix", FORMATS)
@pytest.mark.parametrize("data", [{}, {"filter": "label >= 0"}, {"segments": ["value"]}])
@pytest.mark.parametrize(
    "pair", [("7", "007"), ("007", "7"), (None, "NA"), ("NA", None), ("f", "0")]
)
def test_unsampled_spelling_needs_a_declaration(small_sample, tmp_path, suffix, data, pair):
    path = write_columns(tmp_path / f"logs.{suffix}", create_columns([pair[0], "123"], pair[1]))
    with pytest.raises(InvalidInputError, match=r'outside the sample .* data\.spellings\."value"'):
        train_model(tmp_path, path, **data)
    for spellings in ("distinct", "equal"):
        model = train_model(tmp_path, path, spellings={"value": spellings}, **data)
        first, second = model.predict({"value": list(pair)})
        assert (first == second) == (spellings == "equal")


@pytest.mark.parametrize("suffix", FORMATS)
@pytest.mark.parametrize(
    "pair", [("7", "008"), ("a", "NA"), (None, "\\N"), ("a b", "0123"), ("t", "2")]
)
def test_unsampled_spelling_of_no_other_value_is_accepted(small_sample, tmp_path, suffix, pair):
    path = write_columns(tmp_path / f"logs.{suffix}", create_columns([pair[0], "123"], pair[1]))
    assert scatterfit.train_reference(create_job(path)).row_count == ROW_COUNT


@pytest.mark.parametrize("suffix", FORMATS)
def test_spelling_in_a_filtered_row_is_accepted(small_sample, tmp_path, suffix):
    columns = create_columns(["7", "8"], "007") | {"row": list(range(ROW_COUNT))}
    path = write_columns(tmp_path / f"logs.{suffix}", columns)
    job = create_job(path, filter=f'"row" <> {UNSAMPLED_ROW}')
    assert scatterfit.train_reference(job).row_count == ROW_COUNT - 1


def create_distant_job(path, pair, other_values=("123",)):
    """The two spellings are in different rounds and shards."""
    columns = create_columns(list(other_values), pair[0])
    columns["value"][-500] = pair[1]
    return create_job(write_columns(path, columns)) | {"training": SEVERAL_TASKS}


@pytest.mark.parametrize("suffix", FORMATS)
@pytest.mark.parametrize("other_values", [["a"], list(map(str, range(1000, 2000)))])
@pytest.mark.parametrize("pair", [("7", "007"), ("-01", "-1"), ("NA", None), ("NULL", "None")])
def test_spellings_in_different_tasks_need_a_declaration(
    small_sample, tmp_path, suffix, other_values, pair
):
    job = create_distant_job(tmp_path / f"logs.{suffix}", pair, other_values)
    with pytest.raises(InvalidInputError, match=rf'logs\.{suffix}: .* data\.spellings\."value"'):
        scatterfit.train_reference(job)


def test_workers_give_the_verdict_of_the_reference(small_sample, tmp_path):
    job = create_distant_job(tmp_path / "logs.csv", ("7", "007"))
    result = scatterfit.train(job | {"emulator": INSTANT_EMULATOR})
    assert (result.state, result.exit_status) == ("failed", 2)
    assert "data.spellings" in result.reason


@pytest.mark.parametrize("suffix", FORMATS)
@pytest.mark.parametrize("pair", [("7", "007"), ("NA", None)])
def test_unsampled_spellings_of_two_files_are_one_value(small_sample, tmp_path, suffix, pair):
    for index, value in enumerate(pair):
        write_columns(tmp_path / f"logs/{index}.{suffix}", create_columns(["123"], value))
    first, second = train_model(tmp_path, tmp_path / "logs").predict({"value": list(pair)})
    assert first == second


def test_prices_of_two_writers_need_no_declaration(tmp_path):
    for name, values in {"a": ["2.05", "2.1"], "b": ["2.05", "2.10"]}.items():
        write_columns(tmp_path / f"logs/{name}.csv", create_columns(values, values[0]))
    first, second = train_model(tmp_path, tmp_path / "logs").predict({"value": ["2.1", "2.10"]})
    assert first == second


def test_free_text_needs_no_declaration(small_sample, tmp_path):
    path = write_columns(tmp_path / "logs.csv", create_columns(["2.1", "red shoes"], "2.10"))
    assert not train_model(tmp_path, path).description.data.features.fractions


def test_warm_start_knows_an_unsampled_version_of_its_base(small_sample, tmp_path):
    first = write_columns(tmp_path / "first.csv", create_columns(["2.8", "2.9"], "2.1"))
    second = write_columns(tmp_path / "second.csv", create_columns(["2.9", "2.10"], "2.8"))
    tables = {"emulator": INSTANT_EMULATOR}
    tables["warm_start_run"] = scatterfit.train(create_job(first) | tables).run_id
    with pytest.raises(InvalidInputError, match=r"both 2\.1 and 2\.10"):
        scatterfit.train_reference(create_job(second) | tables)
    job = create_job(second, spellings={"value": "distinct"}) | tables
    scatterfit.train_reference(job, tmp_path / "model")
    old, new = scatterfit.load_model(tmp_path / "model").predict({"value": ["2.1", "2.10"]})
    assert old != new


def test_spellings_of_an_unknown_column_are_refused():
    with pytest.raises(InvalidJobError, match="spellings has 'other'"):
        scatterfit.plan(create_job("logs.csv", spellings={"other": "equal"}))


def test_unsampled_null_word_refuses_only_a_frame_that_depends_on_it(small_sample, tmp_path):
    path = write_columns(tmp_path / "logs.csv", create_columns(["search", None], "NULL"))
    model = train_model(tmp_path, path, categorical=["y"], derived={"y": "left(value, 3)"})
    with pytest.raises(InvalidInputError, match=r"'NULL' .* keep_default_na=False"):
        model.predict(pd.read_csv(path))
    frame = pd.read_csv(path, keep_default_na=False, na_values="")
    np.testing.assert_array_equal(model.predict(frame), model.predict(path))
    derived = {"y": "left(nullif(value, 'NULL'), 3)"}
    model = train_model(tmp_path, path, categorical=["y"], derived=derived)
    np.testing.assert_array_equal(model.predict(pd.read_csv(path)), model.predict(path))


def test_unsampled_nan_is_no_null_in_a_dict(small_sample, tmp_path):
    columns = create_columns([1.0, None], np.nan)
    path = tmp_path / "logs.parquet"
    parquet.write_table(pa.table(columns), path)
    model = train_model(tmp_path, path, categorical=["y"], derived={"y": "value IS NULL"})
    np.testing.assert_array_equal(model.predict(columns), model.predict(path))


@pytest.mark.parametrize("key_count", [1, 300])
def test_unsampled_json_key_is_no_renamed_one(small_sample, tmp_path, key_count):
    rare_value = {f"rare{index}": 1 for index in range(key_count)}
    path = write_columns(tmp_path / "logs.jsonl", create_columns([{"a": "b"}, {}], rare_value))
    path.write_bytes(gzip.compress(path.read_bytes()))
    model = train_model(tmp_path, path, categorical=["value.a"])
    assert model.predict({"value": [rare_value]}) == model.predict({"value": [None]})
    expected = {"value": ("a", "rare0")} if key_count == 1 else {}
    assert model.description.data.features.json_keys == expected


TEXTS = st.text('ab"\\{}:é', max_size=3)
JSON_VALUES = st.recursive(
    st.none() | st.integers() | TEXTS,
    lambda children: st.lists(children, max_size=3) | st.dictionaries(TEXTS, children, max_size=3),
    max_leaves=8,
)


@settings(deadline=None, derandomize=True)
@given(st.lists(JSON_VALUES, min_size=1, max_size=6))
def test_decoder_lists_the_keys_of_every_row(values):
    text = "".join(f"{json.dumps({'x': value})}\n" for value in values).encode()
    decoder = JsonDecoder("logs", ["x.unused"], {}, lists_keys=True)
    (observed,) = decoder.decode_text(text, len(text), True, 0)[0].observations
    assert observed.values == set(list_paths(values))


@pytest.mark.parametrize("kind", ["fractions", "json_keys"])
@pytest.mark.parametrize("value_count", [200, 2000])
def test_bounded_union_does_not_depend_on_the_division_of_the_rows(kind, value_count):
    def profile_parts(parts):
        observations = [ObservedValues(kind, "x", list(map(str, part))) for part in parts]
        batches = [RowBatch(None, None, observations=(item,)) for item in observations]
        return merge_profiles([profile_sample([batch]) for batch in batches])

    values = np.random.default_rng(0).permutation(value_count)
    expected = profile_parts([np.sort(values)])
    assert 0 < len(expected[kind]["x"]) <= 512
    assert profile_parts(np.array_split(values, 17)) == expected
