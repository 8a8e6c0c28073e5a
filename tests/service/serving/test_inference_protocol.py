"""Requests whose encoding or size could change a prediction, or exhaust the server."""

import datetime
import json
import math
import tracemalloc
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import scatterfit
from scatterfit.errors import InvalidInputError
from scatterfit.models.serving.export import predict_request, warm_up_model
from scatterfit.service.serving.inference_protocol import decode_request, describe_signature
from tests.service.serving.logs import export_model, generate_rows

ROW = {"ad": 3, "bid": 0.5, "viewed": [1], "queries": ["a b"], "device": {"os": "a"}, "cell": None}


def create_nested_data(feature, **derived):
    """Return a `[data]` table with lists, a cross of lists, objects and one further feature."""
    rows = generate_rows(2000)
    rows = rows.assign(
        bid=rows.ad % 3 / 10,
        viewed=[[ad, 1] for ad in rows.ad],
        queries=[[f"{site} b"] for site in rows.site],
        device=[{"os": site} for site in rows.site],
        cell=[{"x": ad} for ad in rows.ad],
    )
    return {
        "train": rows,
        "numeric": [],
        "categorical": ["ad", feature, "viewed", "device.os", "x"],
        "crosses": [["viewed", "queries"]],
        "derived": {"x": "struct_extract(cell, 'x')"} | derived,
    }


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    return export_model(tmp_path_factory.mktemp("model"), create_nested_data("bid"))


def create_tensor(data, shape=None, datatype="BYTES", **parameters):
    shape = shape or [len(data)]
    return {"data": data, "shape": shape, "datatype": datatype, "parameters": parameters}


def predict_tensors(model, **tensors):
    tensors = {name: create_tensor([value]) for name, value in ROW.items()} | tensors
    body = json.dumps({"inputs": [{"name": name} | tensor for name, tensor in tensors.items()]})
    signature = describe_signature(model.description)
    return model.predict(decode_request(body.encode(), None, signature)[1]).tolist()


def measure_peak_size(function):
    """Return the most bytes that Python and NumPy have allocated during a call."""
    tracemalloc.start()
    try:
        function()
        return tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize(
    ("tensors", "message"),
    [
        ({"viewed": create_tensor(["[1, 2]"], [1, 1])}, "'viewed'.*serialized list"),
        ({"queries": create_tensor(['["a b"]'], [1, 1])}, "'queries'.*serialized list"),
        ({"queries": create_tensor(['["a b"]'])}, "'queries'.*expected a list"),
        ({"device": create_tensor(['{"os": "a"}'])}, "expected an object"),
        ({"ad": create_tensor(["Mw=="], content_type="base64")}, "content_type is 'base64'"),
        ({"ad": create_tensor(["3"], content_type="pd_json")}, "'ad': content_type is 'pd_json'"),
        ({"viewed": create_tensor([[1], "[1, 2]"])}, "serialized list"),
        ({"ad": create_tensor([3], shared_memory_region="a")}, "not supported"),
        ({"bid": create_tensor([0.1], datatype="FP16")}, "0.1 is inexact in FP16"),
        ({"bid": create_tensor([10**400], datatype="FP64")}, "input 'bid'"),
        ({"bid": create_tensor([math.nan, "\ud800"])}, "not an inference request"),
        ({"viewed": create_tensor([], [0, 2**62], "FP32")}, "more than the limit"),
        ({"ad": create_tensor([1] * 30_000), "viewed": create_tensor([[1] * 200])}, "the limit"),
        ({"viewed": create_tensor(json.loads("[" * 400 + "]" * 400))}, "levels of nesting"),
        ({"ad": create_tensor([{"a": 1}])}, "nested type"),
        ({"ad": create_tensor([{"a": 1}, 3])}, "both objects and"),
    ],
)
def test_request_without_a_known_meaning_is_refused(model, tensors, message):
    with pytest.raises(InvalidInputError, match=message):
        predict_tensors(model, **tensors)


def test_encodings_of_one_row_have_one_prediction(model):
    expected = predict_tensors(model)
    for tensors in [
        {"ad": create_tensor(["3"], [1, 1], content_type="str")},
        {"bid": create_tensor([0.5], datatype="FP16")},
        {"viewed": create_tensor([1, math.nan], [1, 2], "FP32")},
        {"queries": create_tensor(["a b"], [1, 1])},
    ]:
        assert predict_tensors(model, **tensors) == expected
    missing = predict_tensors(model, bid=create_tensor([None]))
    assert predict_tensors(model, bid=create_tensor([math.nan], datatype="FP64")) == missing


def test_list_that_only_a_cross_reads_is_described_as_a_list(model):
    assert describe_signature(model.description).inputs["queries"]["shape"] == [-1, -1]


@pytest.mark.parametrize(("name", "member"), [("device", {"os": "a"}), ("cell", {"x": 2})])
def test_distinct_keys_that_the_model_does_not_read_are_not_converted(model, name, member):
    expected = predict_tensors(model, **{name: create_tensor([member])})
    objects = [member | {f"app{index}": 1} for index in range(3000)]
    pool = pa.default_memory_pool()
    initial_size = pool.total_bytes_allocated()
    assert predict_tensors(model, **{name: create_tensor(objects)}) == expected * len(objects)
    assert (
        model.predict([ROW | {name: member} | row for row in objects]).tolist() == expected * 3000
    )
    assert pool.total_bytes_allocated() - initial_size < 20 << 20  # A struct has 72 MB.


def test_drift_check_retains_few_hashes_of_a_long_cross(model):
    lists = {"viewed": [list(range(300))], "queries": [list(map(str, range(300)))]}
    model.predict(ROW | lists | {"ad": [1] * 20})
    request = ROW | lists | {"ad": [1] * 300}
    assert measure_peak_size(lambda: model.predict(request)) < 100 << 20  # All take over 500 MB.


def test_request_whose_crosses_exceed_the_limit_is_refused(model):
    request = ROW | {"viewed": [list(range(1000))], "queries": [list(map(str, range(1000)))]}
    assert len(predict_request(model, request | {"ad": [1, 2]}, 3_000_000)) == 2
    with pytest.raises(InvalidInputError, match="more than the limit of 3000000 values"):
        predict_request(model, request | {"ad": [1] * 2000}, 3_000_000)


def test_request_on_the_general_path_does_not_affect_later_ones():
    rows = generate_rows(2000).assign(day=datetime.date(2026, 3, 1))
    data = {"train": rows, "categorical": ["ad", "day"], "crosses": [["ad", "site"]]}
    model = export_model("model", data)
    warm_up_model(model)
    rows[:1].to_parquet("rows.parquet")
    request = {"price": rows.price[0], "ad": rows.ad[0], "site": rows.site[0], "day": "2026-03-01"}
    for _ in range(3):
        assert model.predict(request) == model.predict("rows.parquet")


def test_dict_of_arrays_may_have_null_lists_and_lists_of_dates():
    days = [[datetime.date(2026, 3, 1 + index % 5)] if index % 3 else None for index in range(300)]
    table = pa.table({"label": [0, 1] * 150, "days": days})
    model = export_model("model", {"train": table, "numeric": [], "categorical": ["days"]})
    for column in (table["days"], table["days"].to_numpy()):
        np.testing.assert_array_equal(model.predict({"days": column}), model.predict(table))


@pytest.mark.parametrize("scale", [12, 18])
def test_exact_text_and_floats_fit_a_decimal_with_a_large_scale(scale):
    prices = [Decimal(value).scaleb(-2 - 4 * (value % 2)) for value in range(1, 400)]
    labels = [index % 3 == 0 for index in range(len(prices))]
    table = pa.table({"label": labels, "price": pa.array(prices, pa.decimal128(38, scale))})
    pq.write_table(table, "rows.parquet")
    data = {"train": "rows.parquet", "numeric": ["twice"], "categorical": []}
    model = export_model("model", data | {"derived": {"twice": "price + price"}})
    for convert in (str, float):
        predictions = model.predict({"price": list(map(convert, prices))})
        np.testing.assert_array_equal(predictions, model.predict("rows.parquet"))
    with pytest.raises(InvalidInputError, match=f"more than {scale} decimal places"):
        model.predict({"price": [f"15e-{scale + 1}"]})


def test_float16_category_in_a_table_is_refused_or_has_its_shortest_text(model):
    def replace_bids(values, dtype):
        return table.set_column(1, "bid", pa.array(np.array(values, dtype), from_pandas=True))

    bids = [0.1, 0.2, 0, np.nan]
    table = pa.Table.from_pylist([ROW] * len(bids))
    expected = model.predict(replace_bids(bids, np.float64))
    assert len(set(expected)) == len(bids)
    pq.write_table(replace_bids(bids, np.float16), "rows.parquet")
    records = [ROW | {"bid": np.float16(bid)} for bid in bids]
    for rows in (replace_bids(bids, np.float16), "rows.parquet", records):
        np.testing.assert_array_equal(model.predict(rows), expected)
    with pytest.raises(scatterfit.InvalidInputError, match=r"'bid' has type float16 .* 123\.44"):
        model.predict(replace_bids([0.1, 123.45, 0, 0], np.float16))


def test_model_of_float16_categories_scores_their_decimals():
    rows = generate_rows(2000)
    bids = rows.ad.to_numpy() % 3 / 10
    rows = rows.assign(bid=bids.astype(np.float16), other=bids.astype(np.float16))
    data = {"numeric": [], "categorical": ["bid"], "crosses": [["other", "site"]]}
    model = export_model("model", data | {"train": rows, "segments": ["bid"]})
    expected = model.predict(rows)
    assert len(set(expected)) == 9
    np.testing.assert_array_equal(model.predict(rows.assign(bid=bids, other=bids)), expected)


@pytest.mark.parametrize("value", ["[red shoes]", "{keyword} sale"])
def test_value_in_brackets_needs_no_padding(model, value):
    predictions = predict_tensors(model, queries=create_tensor([value], [1, 1]))
    assert predictions == model.predict([ROW | {"queries": [value]}]).tolist()


def test_numeric_times_are_accepted_in_their_advertised_datatypes(tmp_path):
    rows = generate_rows(2000)
    times = [datetime.datetime(2026, 3, 1 + ad % 9, ad % 24) for ad in rows.ad]
    columns = {
        "instant": times,
        "zoned": [time.replace(tzinfo=datetime.UTC) for time in times],
        "day": [time.date() for time in times],
        "clock": [time.time() for time in times],
        "quantity": rows.ad.tolist(),
    }
    derived = {f"has_{name}": f"{name} IS NOT NULL" for name in columns}
    data = {"numeric": [*columns], "categorical": [*derived], "derived": derived}
    model = export_model(tmp_path, data | {"train": rows.assign(**columns)})
    signature = describe_signature(model.description)
    assert signature.inputs["quantity"]["datatype"] == "FP64"
    tensors = []
    for name, tensor in signature.inputs.items():
        convert_value = float if tensor["datatype"] == "FP64" else str
        tensors.append(tensor | {"shape": [9], "data": [*map(convert_value, columns[name][:9])]})
    request = decode_request(json.dumps({"inputs": tensors}).encode(), None, signature)[1]
    assert model.predict(request).tolist() == model.predict(pa.table(columns)[:9]).tolist()


@pytest.mark.parametrize("missing_value", [None, math.nan])
@pytest.mark.parametrize("expression", ["list_cosine_similarity(query, item)", "query <-> scaled"])
def test_vector_without_any_element_is_null_unlike_a_padded_list(expression, missing_value):
    rows = generate_rows(2000)
    vectors = np.random.default_rng(0).normal(size=(2, 2000, 3))
    rows = rows.assign(query=vectors[0].tolist(), item=vectors[1].tolist())
    rows["bids"] = [[0.5] * (ad % 3) for ad in rows.ad]
    derived = {"score": expression, "scaled": "list_transform(item, lambda x: 2 * x)"}
    data = {"numeric": ["score", "bid_count"], "derived": derived | {"bid_count": "len(bids)"}}
    model = export_model("model", data | {"train": rows, "categorical": []})
    columns = {"query": [[1.0, 0.0, 2.0]] * 2, "item": [None, [0.5, 1.0, 1.5]], "bids": [[], [0.5]]}
    expected = model.predict(columns).tolist()
    matrices = columns | {"item": [[missing_value] * 3, columns["item"][1]]}
    assert (
        model.predict(matrices | {"item": np.array(matrices["item"], float)}).tolist() == expected
    )
    matrices["bids"] = [[missing_value], [0.5]]
    inputs = [
        {"name": name} | create_tensor(matrix, [2, len(matrix[0])], "FP32")
        for name, matrix in matrices.items()
    ]
    body = json.dumps({"inputs": inputs}).encode()
    request = decode_request(body, None, describe_signature(model.description))[1]
    assert model.predict(request).tolist() == expected
