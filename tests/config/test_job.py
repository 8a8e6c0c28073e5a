"""Errors in a job file, and the reference page of its keys."""

from pathlib import Path

import numpy as np
import pandas as pd
import pytest

from scatterfit.config.job import load_job
from scatterfit.config.overrides import apply_overrides
from scatterfit.errors import InvalidJobError

DATA = '[data]\ntrain = "logs"\n'


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        (DATA + "holdot = 'a'", "unknown key `data.holdot`: did you mean `data.holdout`?"),
        (DATA + "[modle]", "unknown key `modle`: did you mean `model`?"),
        (DATA + "[workers]\ngpu = 1", "`workers.gpu`: the valid keys are count, memory_mb, "),
        (DATA + "[registry]\nwarmstart = true", "did you mean `registry.warm_start`?"),
        (DATA + "[[emulator.rules]]\nfalt = 'a'", "did you mean `emulator.rules[0].fault`?"),
        (DATA + "format = 'json'", "'json'; the valid values are 'criteo', 'csv', "),
        (DATA + "[model]\nparameter_count = 5e6", "`model.parameter_count`: Expected `int`, got"),
        (DATA + "[model]\nrank = 0", "`model.rank`: Expected `int` >= 1"),
        (DATA + "[model]\nrank = 65", "`model.rank`: Expected `int` <= 64"),
        (DATA + "[model]\ntype = 'linear'\nrank = 4", "model.rank requires model.type 'fm'"),
        (DATA + "[training]\nshard_count = 0", "`training.shard_count`: Expected `int` >= 1"),
        pytest.param("name = " + "1" * 5000, "not valid UTF-8 TOML", id="long integer"),
        ("data = 1", "`data`: Expected `table`"),
        ("[data]", "missing key `data.train`"),
        ("[data]\ntrain = 'gs://logs'", "gs://logs: input must be a local path or an s3:// URL"),
    ],
)
def test_error_names_the_key_and_the_alternatives(tmp_path, text, expected):
    (tmp_path / "job.toml").write_text(text)
    with pytest.raises(InvalidJobError) as error:
        load_job(tmp_path / "job.toml")
    assert expected in str(error.value)


@pytest.mark.parametrize(
    ("model_type", "key", "value"),
    [
        ("fm", "batch_size", 64),
        ("fm", "dense_learning_rate", 0.1),
        ("linear", "embedding_learning_rate", 0.1),
        ("linear", "factor_learning_rate", 0.1),
        ("dcn", "linear_learning_rate", 0.1),
        ("dcn", "factor_learning_rate", 0.1),
        ("dcn", "l2_regularization", 0.1),
        ("dcn", "negative_sampling_rate", 0.1),
    ],
)
def test_key_of_another_model_type_is_refused(model_type, key, value):
    job = {"data": {"train": "logs"}, "model": {"type": model_type}, "training": {key: value}}
    with pytest.raises(InvalidJobError, match=f"training.{key} requires .* is '{model_type}'"):
        load_job(job)


@pytest.mark.parametrize("depth", [100, 2000])
@pytest.mark.parametrize(
    "format_value",
    [
        lambda depth: "a = " + "[" * depth + "]" * depth,
        lambda depth: "a = " + "{a = " * depth + "1" + "}" * depth,
        lambda depth: "a." * depth + "a = 1",
    ],
    ids=["lists", "inline tables", "dotted keys"],
)
def test_deeply_nested_file_is_refused(tmp_path, format_value, depth):
    text = DATA + "[model]\ntype = 'dcn'\n[model.arguments]\n" + format_value(depth)
    (tmp_path / "job.toml").write_text(text)
    with pytest.raises(InvalidJobError, match="nested more than 64 levels"):
        load_job(tmp_path / "job.toml")


def test_cyclic_arguments_are_refused():
    arguments = {}
    arguments["a"] = [arguments]
    with pytest.raises(InvalidJobError, match="nested more than 64 levels"):
        load_job({"data": {"train": "logs"}, "model": {"type": "dcn", "arguments": arguments}})


def test_byte_order_mark_and_crlf_are_accepted(tmp_path):
    (tmp_path / "job.toml").write_text(DATA, encoding="utf-8-sig", newline="\r\n")
    assert load_job(tmp_path / "job.toml").data.train == (str(tmp_path / "logs"),)


@pytest.mark.parametrize("value", ["nan", "inf", "-inf"])
def test_non_finite_serving_value_is_refused(tmp_path, value):
    (tmp_path / "job.toml").write_text(f"{DATA}serving_values = {{ I1 = {value} }}")
    with pytest.raises(InvalidJobError, match=f"serving_values.I1 is {value}, expected a finite"):
        load_job(tmp_path / "job.toml")


@pytest.mark.parametrize(
    ("key", "value", "builtin_value"),
    [
        ("training.linear_learning_rate", np.float64(0.1) / 3, 0.1 / 3),
        ("training.round_count", np.int64(8), 8),
        ("training.seed", np.uint32(8), 8),
        ("training.tune", np.False_, False),
        ("model.arguments", {"has_bias": np.False_}, {"has_bias": False}),
        ("model.arguments", {"sizes": np.array([[8, 4]])}, {"sizes": [[8, 4]]}),
        ("data.serving_values", {"C1": np.float32(0.1)}, {"C1": 0.1}),
        ("data.categorical", pd.Index(["ad", "site"]), ["ad", "site"]),
        ("data.categorical", np.array(["ad", "site"]), ["ad", "site"]),
        ("data.train", np.array([Path("a"), Path("b")]), ["a", "b"]),
        ("data.label_cutoff", np.datetime64("2026-03-01T06:00:00"), "2026-03-01T06:00:00"),
        ("date", np.datetime64("2026-03-01"), "2026-03-01"),
    ],
)
def test_numpy_value_equals_its_builtin_value(key, value, builtin_value):
    tables = {"data": {"train": "logs"}}
    if key.startswith("model."):
        tables["model"] = {"type": "torch", "builder": "models:build_model"}
    expected = load_job(tables, overrides={key: builtin_value})
    assert load_job(tables, overrides={key: value}) == expected
    apply_overrides(tables, {key: value})
    assert load_job(tables) == expected
