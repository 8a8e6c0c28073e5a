"""Hash keys along a warm-start chain."""

import pytest
from msgspec.structs import replace

import scatterfit
from scatterfit.config.data import DataConfig
from scatterfit.data.features.resolution import create_feature_spec
from scatterfit.errors import InvalidJobError


def resolve_config(base=None, list_names=(), **keys):
    config = DataConfig(train=(), **keys)
    return replace(config, features=create_feature_spec(config, base, list_names))


def get_keys(config):
    return {field.name: field.hash_key for field in config.features.fields}


def test_fields_keep_their_keys_by_name_and_no_key_is_reused():
    released = DataConfig(train=(), numeric=("a",), categorical=("b", "c"))
    second = resolve_config(released, numeric=("d", "a"), categorical=("B",))
    assert get_keys(second) == {"d": 3, "a": 0, "B": 1}
    third = resolve_config(second, categorical=("b",))
    assert get_keys(resolve_config(third, categorical=("c", "b"))) == {"c": 4, "b": 1}


def test_other_kind_gives_a_column_and_its_crosses_new_keys():
    base = resolve_config(categorical=("a", "b"), crosses=(("a", "b"), ("b", "c")))
    config = resolve_config(
        base, numeric=("a",), categorical=("b",), crosses=(("c", "b"), ("a", "b"))
    )
    assert get_keys(config) == {"a": 4, "b": 1, "c*b": 3, "a*b": 5}


def test_other_expression_gives_every_dependent_field_a_new_key():
    derived = {"day": "x // 24", "week": "day // 7", "other": "daytime + 1"}
    keys = {"categorical": ("week", "other"), "crosses": (("day", "x"),)}
    base = resolve_config(derived=derived, **keys)
    config = resolve_config(base, derived=derived | {"day": "x // 86400"}, **keys)
    assert get_keys(config) == {"week": 3, "other": 1, "day*x": 4}


def test_name_in_a_string_literal_is_no_dependency():
    derived = {"day": "x // 24", "start": "date_trunc('day', time)"}
    base = resolve_config(derived=derived, categorical=("day", "start"))
    config = resolve_config(base, derived=derived | {"day": "x"}, categorical=("day", "start"))
    assert get_keys(config) == {"day": 2, "start": 1}


def test_lists_and_their_crosses_come_last_and_stay_lists():
    keys = {"categorical": ("tokens", "ad"), "crosses": (("tokens", "ad"), ("ad", "site"))}
    base = resolve_config(list_names={"tokens"}, **keys)
    assert list(get_keys(base).items()) == [
        ("ad", 1),
        ("ad*site", 3),
        ("tokens", 0),
        ("tokens*ad", 2),
    ]
    assert [field.name for field in base.features.list_fields] == ["tokens", "tokens*ad"]
    assert resolve_config(base, **keys).features.fields == base.features.fields


def test_job_cannot_set_the_feature_spec():
    with pytest.raises(InvalidJobError, match=r"data\.features is set by inspection"):
        scatterfit.load_job({"data": {"train": "logs", "features": {"fields": []}}})
