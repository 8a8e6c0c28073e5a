"""`--set`, and `overrides` in the Python API."""

import datetime
import re

import pytest

from scatterfit.config.job import load_job
from scatterfit.config.overrides import parse_override
from scatterfit.errors import InvalidJobError

DATA = '[data]\ntrain = "logs"\nholdout = "holdout"\n'


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("8", 8),
        ("1e-2", 0.01),
        ("false", False),
        ("2026-03-01", datetime.date(2026, 3, 1)),
        ('["a", "b"]', ["a", "b"]),
        ("'8'", "8"),
        ("{}", {}),
        *((text, text) for text in ("", "fm", "02:00", "{date-1}/*.tsv", "site = 'a'", "1 # a")),
        *((text, text) for text in ("1, other = 2", "1\nother = 2")),
    ],
)
def test_value_is_toml_or_else_the_whole_text(text, expected):
    assert parse_override(f"table.key={text}") == ("table.key", expected)


def test_overrides_give_the_job_of_the_edited_file(tmp_path):
    path = tmp_path / "job.toml"
    path.write_text(DATA.replace("logs", "{date}") + "[registry]\nwarm_start = false")
    expected = load_job(path, datetime.date(2024, 3, 1))
    path.write_text(DATA)
    texts = ["date=2024-03-01", "data.train={date}", 'registry."warm_start" = false']
    assert load_job(path, overrides=dict(map(parse_override, texts))) == expected


def test_overrides_leave_their_source_unchanged():
    tables = {"data": {"train": "logs", "holdout": "holdout"}}
    overrides = {"registry": {}, "registry.warm_start": False, "data.train": "other"}
    job = load_job(tables, overrides=overrides)
    assert not job.registry.warm_start
    assert (tables["data"]["train"], overrides["registry"]) == ("logs", {})
    assert load_job(load_job(tables), overrides=overrides) == job


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("data.holdot=a", "with overrides: unknown key `data.holdot`: did you mean `data.holdout`"),
        ("training.shard_count=many", "`training.shard_count`: Expected `int`, got `str`"),
        ("training.batch_size=8", "batch_size"),
        ("data.train.path=a", "`train` is not a table"),
        ("data.train", "expected table.key=value"),
        ("data..train=a", "expected a key like table.key"),
        ("=a", "expected a key like table.key"),
        ("#data.train=a", "expected a key like table.key"),
        pytest.param("model.arguments" + ".a" * 70 + "=1", "nested more than", id="deep"),
    ],
)
def test_invalid_override_names_its_cause(tmp_path, text, expected):
    (tmp_path / "job.toml").write_text(DATA)
    with pytest.raises(InvalidJobError, match=re.escape(expected)):
        load_job(tmp_path / "job.toml", overrides=dict([parse_override(text)]))
