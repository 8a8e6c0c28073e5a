"""`serve` answers the costliest requests within its limits, under a cap on its address space.

With `-s`, the test prints the memory and the CPU time of each request.
"""

import gzip
import json
import resource
import subprocess
from pathlib import Path

import psutil
import pytest

from scatterfit.service.serving.http_application import MAX_LIST_VALUE_COUNT
from scatterfit.service.serving.inference_protocol import MAX_VALUE_COUNT
from tests.jobs import COMMAND
from tests.service.serving.logs import export_model
from tests.service.serving.test_inference_protocol import create_nested_data, create_tensor
from tests.service.serving.test_server import INFER_PATH, send_request

ROW = {"ad": 3, "site": "a", "viewed": [1], "queries": ["a"], "device": {"os": "a"}, "cell": None}
MAX_BODY_SIZE = 8_000_000
ADDRESS_SPACE_MARGIN = 2 << 30
"""Beyond that of the idle server. Arrow's allocator reserves 1 GiB at a time."""
BASE_SIZE = 48 << 20
"""The resident memory that any request may add."""
SIZE_FACTOR = 100
"""The further resident bytes for each byte of a request's body or each value that it repeats."""


def create_lists(length):
    return {name: create_tensor([list(range(length))]) for name in ("viewed", "queries")}


def create_ragged_lists(count):
    return {"viewed": create_tensor([[1] * (count // 16), *[[]] * (count // 16)])}


def create_objects(count):
    objects = create_tensor([{f"key{index}": 1, "os": "a", "x": 1} for index in range(count // 96)])
    return {"device": objects, "cell": objects}


def create_nested_objects(count):
    value = json.loads('{"a":' * 30 + "1" + "}" * 30)
    return {"cell": create_tensor([{"x": 1, "other": value}] * (count // 240))}


def create_crosses(count):
    row_count = MAX_LIST_VALUE_COUNT * count // MAX_BODY_SIZE // 1_010_000
    return create_lists(1000) | {"ad": create_tensor([1] * row_count)}


CREATE_TENSORS = {
    "rows": lambda size: {"ad": create_tensor([1] * (size // 12), datatype="INT8")},
    "long string": lambda size: {"site": create_tensor(["a" * (size - 1000)])},
    "repeated string": lambda size: {
        "site": create_tensor(["a" * (size // 1000)]),
        "ad": create_tensor([1] * 8000),
    },
    "long list": lambda size: {"viewed": create_tensor([[1] * (size // 8)])},
    "padded lists": lambda size: {"viewed": create_tensor([1] * (size // 4), [size // 400, 100])},
    "ragged lists": create_ragged_lists,
    "distinct keys": create_objects,
    "nested objects": create_nested_objects,
    "unread inputs": lambda size: {f"a{index}": create_tensor([1]) for index in range(size // 100)},
    "crosses": create_crosses,
}
"""For the size `MAX_BODY_SIZE`, each request is near one of the limits."""


def encode_request(tensors):
    tensors = {name: create_tensor([value]) for name, value in ROW.items()} | tensors
    inputs = [{"name": name} | tensor for name, tensor in tensors.items()]
    return json.dumps({"inputs": inputs}, separators=(",", ":")).encode()


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    """Yield the process and the address of a server that has loaded all its kernels."""
    data = create_nested_data("upper_site", upper_site="upper(site)")
    export_model(directory := tmp_path_factory.mktemp("model"), data)
    command = [*COMMAND, "serve", str(directory), "--port=0"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as child:
        try:
            address = child.stdout.readline().strip().removeprefix("http://")
            for create_tensors in CREATE_TENSORS.values():
                send_request(address, INFER_PATH, encode_request(create_tensors(100_000)))
            process = psutil.Process(child.pid)
            cap = process.memory_info().vms + ADDRESS_SPACE_MARGIN
            process.rlimit(resource.RLIMIT_AS, (cap, cap))
            yield process, address
        finally:
            child.terminate()


def measure_request(server, name, body, headers=None):
    """Return the status, the response and the peak of the added resident memory."""
    process, address = server
    Path(f"/proc/{process.pid}/clear_refs").write_text("5")  # Resets `VmHWM`.
    initial_size, initial_seconds = process.memory_info().rss, sum(process.cpu_times()[:2])
    status, text = send_request(address, INFER_PATH, body, headers)
    fields = Path(f"/proc/{process.pid}/status").read_text().split()
    size = 1024 * int(fields[fields.index("VmHWM:") + 1]) - initial_size
    seconds = sum(process.cpu_times()[:2]) - initial_seconds
    print(f"{name}: {len(body)} bytes, status {status}, {size >> 20} MiB, {seconds:.2f} CPU s")
    return status, text, size


@pytest.mark.parametrize("name", CREATE_TENSORS)
def test_memory_is_proportional_to_a_request_within_the_limits(server, name):
    for size in (MAX_BODY_SIZE // 8, MAX_BODY_SIZE):
        body = encode_request(CREATE_TENSORS[name](size))
        status, text, added_size = measure_request(server, name, body)
        assert status == 200, text
        assert added_size < BASE_SIZE + SIZE_FACTOR * size


@pytest.mark.parametrize(
    "tensors",
    [
        {"ad": create_tensor([1] * 30_000), "viewed": create_tensor([[1] * 30_000])},
        {"ad": create_tensor([1] * 30_000), "site": create_tensor(["a" * 100_000])},
        {"viewed": create_tensor([], [0, MAX_VALUE_COUNT + 1], "FP32")},
        create_lists(1000) | {"ad": create_tensor([1] * 2000)},
        create_lists(30_000),
    ],
)
def test_small_request_beyond_the_limits_is_refused_before_its_expansion(server, tensors):
    status, text, added_size = measure_request(server, "refused", encode_request(tensors))
    assert (status, added_size < BASE_SIZE) == (400, True), text


def test_compressed_request_is_refused_before_its_expansion(server):
    body = gzip.compress(b" " * (200 << 20), 1)
    status, _, added_size = measure_request(server, "gzip", body, {"Content-Encoding": "gzip"})
    assert (status, added_size < BASE_SIZE) == (413, True)
