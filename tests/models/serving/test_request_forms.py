"""Scalars, lists of dicts and matrices give the predictions of the file with the same rows."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from scatterfit.errors import InvalidInputError
from tests.service.serving.logs import export_model, generate_rows


def predict_file(model, rows):
    rows.to_parquet("rows.parquet")
    return model.predict("rows.parquet").tolist()


@pytest.mark.parametrize("table", [{"type": "linear"}, {}, {"rank": 3}, {"type": "deepfm"}])
def test_rows_matrices_and_scalars(table):
    model = export_model("model", {"serving_values": {"ad": 3}}, table | {"parameter_count": 8000})
    rows = generate_rows(130, 1).assign(site="b.org")
    expected = predict_file(model, rows)
    columns = rows.to_dict("list")
    for request in (
        rows.to_dict("records"),
        rows[["price", "ad", "site"]].to_numpy(),
        columns | {"site": "b.org"},
        columns | {"site": np.str_("b.org"), "ad": iter(columns["ad"])},
    ):
        assert model.predict(request).tolist() == expected
    first, second = rows.to_dict("records")[:2]
    assert model.predict(first).tolist() == expected[:1]
    assert model.predict(first | {"id": [1, 2]}).tolist() == expected[:1] * 2
    sparse_rows = rows[:2].assign(ad=[3, second["ad"]], price=[first["price"], None])
    del first["ad"], second["price"]
    assert model.predict([first, second]).tolist() == predict_file(model, sparse_rows)
    for request, message in [
        (np.zeros((5, 2)), "has 2 columns, expected 3"),
        ([first, 7], "expected a dict"),
        ([second], "no column is named 'price'"),
        (columns | {"site": ["b.org"]}, "length"),
    ]:
        with pytest.raises(InvalidInputError, match=message):
            model.predict(request)


def test_threads_share_a_model():
    model = export_model("model")
    rows = generate_rows(40_000, 1)
    requests = [rows[start : start + 200].to_dict("list") for start in range(0, len(rows), 200)]
    with ThreadPoolExecutor(4) as executor:
        predictions = np.concatenate(list(executor.map(model.predict, requests)))
    assert predictions.tolist() == predict_file(model, rows)


def test_context_of_a_struct_a_list_and_an_embedding():
    random = np.random.default_rng(0)
    rows = generate_rows(2000)
    users, items = random.normal(size=(2, len(rows), 4)).astype(np.float32)
    rows = rows.assign(user=list(users), item=list(items), viewed=[[ad, 1] for ad in rows.ad])
    rows["device"] = [{"os": site} for site in rows.site]
    data = {"train": rows, "numeric": ["similarity"], "categorical": ["ad", "viewed", "device.os"]}
    data["derived"] = {"similarity": 'list_dot_product("user", item)'}
    model = export_model("model", data)
    context = {"user": users[:1], "viewed": [[4, 9]], "device": {"os": "a.com"}}
    rows = rows[:5].assign(user=[users[0]] * 5, viewed=[[4, 9]] * 5, device=[{"os": "a.com"}] * 5)
    request = context | {"item": items[:5], "ad": rows.ad.to_numpy()}
    assert model.predict(request).tolist() == predict_file(model, rows)


@pytest.mark.parametrize("model_type", ["linear", "fm", "deepfm"])
def test_empty_long_and_repetitive_lists(model_type):
    rows = generate_rows(2000)
    rows["viewed"] = [[ad, 1, ad][: index % 4] for index, ad in enumerate(rows.ad)]
    data = {"train": rows, "categorical": ["ad", "viewed"]}
    model = export_model("model", data, {"type": model_type, "parameter_count": 8000})
    rows = rows[:130].assign(viewed=[list(range(500)), *rows.viewed[1:130]])
    assert model.predict(rows.to_dict("list")).tolist() == predict_file(model, rows)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has the shape of a column of ids")
def test_unread_nested_list_does_not_set_the_row_count():
    model = export_model("model")
    row = generate_rows(1).to_dict("records")[0] | {"user": {"tags": [1, 2, 3]}}
    assert model.predict(row).tolist() == model.predict([row]).tolist()
