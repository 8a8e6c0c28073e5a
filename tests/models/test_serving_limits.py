"""Requests that are too small for the profile check, or too large for a cross."""

import pandas as pd
import pytest

import scatterfit
from tests.data.arrow.test_expression_parity import train_model


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="each call is checked alone, and needs 100 rows"
)
def test_shifted_column_is_noted_in_small_calls(tmp_path, caplog):
    rows = pd.DataFrame({"os": ["iOS", "Android"] * 500, "label": [1, 0] * 500})
    train_model(rows, tmp_path, categorical=["os"])
    model = scatterfit.load_model(tmp_path)
    for _ in range(20):
        model.predict({"os": ["ios"] * 99})
    assert "'os' has 100% unseen values" in caplog.text


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only the first 2**20 combinations are used"
)
def test_cross_of_long_lists_does_not_depend_on_their_order(tmp_path):
    lists = [["x"], ["y"]] * 500
    rows = pd.DataFrame({"a": lists, "b": lists, "label": [1, 0] * 500})
    train_model(rows, tmp_path, categorical=["a", "b"], crosses=[["a", "b"]])
    values = ["x"] * 1000 + ["y"] * 1000
    column = [values, values[::-1]]
    first, second = scatterfit.load_model(tmp_path).predict({"a": column, "b": column})
    assert first == pytest.approx(second, abs=0.001)
