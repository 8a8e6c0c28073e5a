"""`serve`, as a process, with NVIDIA's client of the protocol and with plain JSON."""

import gzip
import http.client
import json
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from pathlib import Path

import msgspec
import numpy as np
import pytest
import tomli_w
import tritonclient.http as triton
from prometheus_client.parser import text_string_to_metric_families
from tritonclient.utils import np_to_triton_dtype

import scatterfit
from scatterfit.service.serving.model_sources import open_model_source
from tests.jobs import COMMAND
from tests.released.sample_store import create_job
from tests.service.serving.logs import BUCKET, export_model, force_table_shards, generate_rows

INFER_PATH = "/v2/models/ctr/infer"


@contextmanager
def start_server(*arguments):
    """Yield the address of a server."""
    command = [*COMMAND, "serve", *map(str, arguments), "--port=0", "--poll-seconds=0.05"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            url = process.stdout.readline().strip()
            assert url.startswith("http://127.0.0.1:")
            yield url.removeprefix("http://")
        finally:
            process.terminate()


def send_request(address, path, body=None, headers=None):
    with closing(http.client.HTTPConnection(address, timeout=120)) as connection:
        connection.request("GET" if body is None else "POST", path, body, headers or {})
        response = connection.getresponse()
        return response.status, response.read().decode()


def encode_inputs(*tensors):
    keys = ("name", "datatype", "shape", "data")
    return json.dumps({"id": "7", "inputs": [dict(zip(keys, t, strict=True)) for t in tensors]})


def wait_until(condition):
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.02)


@pytest.fixture(scope="module")
def served(tmp_path_factory):
    directory = tmp_path_factory.mktemp("served")
    rows = generate_rows(4000)
    rows = rows.assign(tags=[[ad, ad % 7] for ad in rows.ad], second=rows.id % 3 == 0)
    data = {"train": rows, "label": ["label", "second"], "categorical": ["ad", "site", "tags"]}
    model = export_model(directory, data, {"type": "deepfm", "parameter_count": 8000})
    with start_server(directory, "--name=ctr", "--max-request-mb=0.5") as address:
        yield model, address


@pytest.mark.parametrize("is_binary", [True, False])
@pytest.mark.parametrize("row_count", [0, 1, 100, 5000])
def test_independent_client_gets_the_bits_of_a_file(served, is_binary, row_count):
    model, address = served
    rows = generate_rows(5000, 1).assign(site="a.com")
    tags = np.stack([rows.ad, rows.ad % 5, rows.ad % 3], axis=1)
    rows.assign(tags=list(tags)).to_parquet("rows.parquet")
    arrays = {
        "price": rows.price.to_numpy(np.float32),
        "ad": rows[["ad"]].to_numpy(),
        "site": np.array([b"a.com"], object),
        "tags": tags.astype(np.int32),
    }
    inputs = []
    for name, array in arrays.items():
        array = array[:row_count]
        tensor = triton.InferInput(name, list(array.shape), np_to_triton_dtype(array.dtype))
        inputs.append(tensor.set_data_from_numpy(array, binary_data=is_binary))
    names = ["prediction_label", "prediction_second"]
    outputs = None if is_binary else [triton.InferRequestedOutput(name, False) for name in names]
    with triton.InferenceServerClient(address) as client:
        assert client.is_server_live() and client.is_server_ready()
        assert client.is_model_ready("ctr") and not client.is_model_ready("other")
        assert client.get_server_metadata()["name"] == "scatterfit"
        assert [item["name"] for item in client.get_model_metadata("ctr")["inputs"]] == list(arrays)
        result = client.infer("ctr", inputs, outputs=outputs, request_compression_algorithm="gzip")
    predictions = np.column_stack(list(map(result.as_numpy, names)))
    np.testing.assert_array_equal(predictions, model.predict("rows.parquet")[:row_count])


def test_json_may_have_nulls_and_lists_of_different_lengths(served):
    model, address = served
    tensors = [
        ("price", "FP64", [2], [None, 2.5]),
        ("ad", "INT64", [2], [3, None]),
        ("site", "BYTES", [2], ["a.com", None]),
        ("tags", "BYTES", [2], [[1, 2, 3], []]),
    ]
    response = json.loads(send_request(address, INFER_PATH, encode_inputs(*tensors))[1])
    expected = model.predict({name: data for name, _, _, data in tensors})
    assert [output["data"] for output in response["outputs"]] == expected.T.tolist()
    assert (response["id"], response["model_version"]) == ("7", model.description.model_digest)


def test_client_that_offers_http2_gets_its_predictions(served):
    model, address = served
    columns = {"price": [2.5], "ad": [3], "site": ["a.com"], "tags": [[1, 2]]}
    body = encode_inputs(*((name, "BYTES", [1], data) for name, data in columns.items()))
    headers = {
        "Connection": "Upgrade, HTTP2-Settings",
        "Upgrade": "h2c",
        "HTTP2-Settings": "AAMAAABk",
    }
    with closing(http.client.HTTPConnection(address, timeout=120)) as connection:
        for _ in range(2):
            connection.request("POST", INFER_PATH, body, headers)
            outputs = json.load(connection.getresponse())["outputs"]
            assert [output["data"] for output in outputs] == model.predict(columns).T.tolist()


@pytest.mark.parametrize("is_binary", [True, False])
def test_independent_client_may_send_nan_and_padded_lists(served, is_binary):
    model, address = served
    arrays = {
        "price": np.array([np.nan, np.inf]),
        "ad": np.array([3, 4]),
        "site": np.array(["a.com"], object),
        "tags": np.array([["1", "2"], ["3", ""]], object),
    }
    inputs = []
    for name, array in arrays.items():
        tensor = triton.InferInput(name, list(array.shape), np_to_triton_dtype(array.dtype))
        inputs.append(tensor.set_data_from_numpy(array, binary_data=is_binary))
    with triton.InferenceServerClient(address) as client:
        predictions = client.infer("ctr", inputs).as_numpy("prediction_label")
    columns = {"price": [None, np.inf], "ad": [3, 4], "site": "a.com", "tags": [[1, 2], [3]]}
    np.testing.assert_array_equal(predictions, model.predict(columns, label="label"))


@pytest.mark.parametrize(
    ("body", "headers", "status", "message"),
    [
        ("{", {}, 400, "not an inference request"),
        (encode_inputs(), {}, 400, "no column is named"),
        (encode_inputs(("ad", "INT64", [3], [1])), {}, 400, "has 1 values"),
        (encode_inputs(("ad", "INT64", [1], [1.5])), {}, 400, "input 'ad'"),
        (encode_inputs(("ad", "TEXT", [1], [1])), {}, 400, "the datatype"),
        (encode_inputs(("ad", "INT8", [2], [1, 2]), ("x", "INT8", [0], [])), {}, 400, "one count"),
        (encode_inputs(("tags", "INT8", [10**12, 0], [])), {}, 400, "more than the limit"),
        ("", {"Content-Length": "600000"}, 413, "--max-request-mb"),
        (gzip.compress(bytes(10**6), mtime=0), {"Content-Encoding": "gzip"}, 413, "more than"),
    ],
    ids=range(9),
)
def test_invalid_request_gets_an_error_and_is_counted(served, body, headers, status, message):
    actual_status, text = send_request(served[1], INFER_PATH, body, headers)
    assert actual_status == status and message in json.loads(text)["error"]
    families = text_string_to_metric_families(send_request(served[1], "/metrics")[1])
    (family,) = (item for item in families if item.name == "scatterfit_requests")
    assert {"status": str(status)} in [sample.labels for sample in family.samples]


@pytest.mark.parametrize("source", ["served", f"s3://{BUCKET}/served", "registry:clicks"])
def test_each_response_under_load_is_that_of_one_whole_model(
    tmp_path, platform, monkeypatch, source
):
    force_table_shards(monkeypatch)
    tables = json.loads(msgspec.json.encode(platform), object_hook=remove_nulls)
    Path("platform.toml").write_text(tomli_w.dumps(tables))
    columns = {"ad": [f"a{index % 4}" for index in range(100)], "user": ["u1"] * 100}
    body = encode_inputs(*((name, "BYTES", [100], data) for name, data in columns.items()))
    expected = {}
    responses = []
    is_stopped = threading.Event()

    def publish_model(day):
        job = create_job(tmp_path, day)
        if source != "registry:clicks":
            scatterfit.train_reference(job | {"registry": None}, source, platform=platform)
            return scatterfit.load_model(source, platform=platform)
        if len(expected) < 2:
            scatterfit.train(job, platform=platform)
        else:
            scatterfit.rollback("clicks", number=day, platform=platform)
        scatterfit.export_promoted("clicks", "promoted", platform=platform)
        return scatterfit.load_model("promoted")

    def expect_model(model):
        expected[model.description.model_digest] = model.predict(columns).tolist()
        return model.description.model_digest

    def send_requests(address):
        while not is_stopped.is_set():
            responses.append(send_request(address, INFER_PATH, body))

    expect_model(publish_model(1))
    with start_server(source, "--platform=platform.toml") as address, ThreadPoolExecutor() as pool:
        clients = [pool.submit(send_requests, address) for _ in range(2)]
        try:
            for day in (2, 1, 2):
                digest = expect_model(publish_model(day))
                wait_until(lambda digest=digest: responses and digest in responses[-1][1])
        finally:
            is_stopped.set()
        assert [client.result() for client in clients] == [None, None]
    assert len(expected) == 2
    for status, text in set(responses):
        response = json.loads(text)
        assert status == 200, text
        assert response["outputs"][0]["data"] == expected[response["model_version"]]


def test_sharded_model_of_a_registry_outlasts_its_temporary_files(tmp_path, platform, monkeypatch):
    force_table_shards(monkeypatch)
    scatterfit.train(create_job(tmp_path, 1, name="sharded"), "model", platform=platform)
    with open_model_source("registry:sharded", False, platform) as source:
        model, _ = source.load_model()
    assert len(model.mapped_table.shards) == 2
    expected = scatterfit.load_model("model").predict(tmp_path / "holdout.csv")
    np.testing.assert_array_equal(model.predict(tmp_path / "holdout.csv"), expected)


def remove_nulls(table):
    return {key: value for key, value in table.items() if value is not None}


def test_damaged_export_leaves_the_served_model():
    digest = export_model("model").description.model_digest
    with start_server("model") as address:
        Path("model/model.safetensors").write_bytes(b"half of a copy")
        wait_until(lambda: "poll_failures_total 0.0" not in send_request(address, "/metrics")[1])
        body = encode_inputs(*((name, "BYTES", [], ["1"]) for name in ("price", "ad", "site")))
        assert json.loads(send_request(address, INFER_PATH, body)[1])["model_version"] == digest
