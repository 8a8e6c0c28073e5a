"""Requests that are too small for the profile check, or too large for a cross."""

import pandas as pd
import pytest

import scatterfit
from scatterfit.errors import InvalidInputError
from tests.data.expressions.test_expression_parity import train_model


def test_shifted_column_is_noted_in_small_calls(tmp_path, caplog):
    rows = pd.DataFrame({"os": ["iOS", "Android"] * 500, "label": [1, 0] * 500})
    train_model(rows, tmp_path, categorical=["os"])
    model = scatterfit.load_model(tmp_path)
    for _ in range(100):
        model.predict({"os": ["iOS"]})
    for _ in range(99):
        model.predict({"os": ["ios"]})
    assert "unseen" not in caplog.text
    model.predict({"os": ["ios"]})
    assert caplog.text.count("'os' has 100% unseen values") == 1
    caplog.clear()
    for _ in range(20):
        model.predict({"os": ["ios"] * 99})
    assert "'os' has 100% unseen values" in caplog.text


def test_cross_of_long_lists_does_not_depend_on_their_order(tmp_path):
    lists = [["x"], ["y"]] * 500
    rows = pd.DataFrame({"a": lists, "b": lists, "label": [1, 0] * 500})
    train_model(rows, tmp_path, categorical=["a", "b"], crosses=[["a", "b"]])
    model = scatterfit.load_model(tmp_path)
    values = ["x"] * 1000 + ["y"] * 1000
    column = [values, values[::-1]]
    first, second = model.predict({"a": column, "b": column})
    assert first == pytest.approx(second, abs=0.001)
    distinct = list(map(str, range(1024)))
    with pytest.raises(InvalidInputError, match=r"row 2.*'a\*b' has 1049600 values.* 1048576"):
        model.predict({"a": [distinct] * 2, "b": [distinct, [*distinct, "x"]]})
