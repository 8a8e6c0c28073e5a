"""Loads `serve` from processes with Triton's client, while two models replace each other.

Every response must have the bits that the model which it names predicts for a Parquet file.
"""

import argparse
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, wait
from itertools import count, cycle
from multiprocessing import get_context
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import tritonclient.http as triton
from tritonclient.utils import np_to_triton_dtype

import scatterfit
from benchmarks.request_latency import (
    CATEGORICAL,
    NUMERIC,
    REQUEST_COUNT,
    convert_to_arrays,
    generate_table,
    split_table,
)

ROW_COUNT = 100


def create_inputs(table):
    return [
        triton.InferInput(name, [len(array)], np_to_triton_dtype(array.dtype)).set_data_from_numpy(
            array
        )
        for name, array in convert_to_arrays(table).items()
    ]


def send_requests(address, table, expected, seconds):
    """Return the latency and the model version of each request."""
    requests = list(map(create_inputs, split_table(table, ROW_COUNT)))
    results = []
    deadline = time.perf_counter() + seconds
    with triton.InferenceServerClient(address) as client:
        for index, inputs in cycle(enumerate(requests)):
            if (start_time := time.perf_counter()) > deadline:
                break
            result = client.infer("model", inputs)
            version = result.get_response()["model_version"]
            results.append((time.perf_counter() - start_time, version))
            assert np.array_equal(result.as_numpy("prediction"), expected[version][index])
    return results


def export_models(directory):
    """Return the predictions for each request by model version."""
    expected = {}
    for seed in range(2):
        data = {"train": generate_table(200_000, seed), "numeric": NUMERIC}
        job = {"data": data | {"categorical": CATEGORICAL}, "training": {"tune": False}}
        digest = scatterfit.train_reference(job, directory / str(seed)).model_digest
        predictions = scatterfit.load_model(directory / str(seed)).predict(directory / "rows")
        expected[digest] = predictions.reshape(REQUEST_COUNT, ROW_COUNT)
    return expected


def load_server(directory, address, table, expected, arguments):
    with ProcessPoolExecutor(arguments.client_count, get_context("spawn")) as executor:
        task = (send_requests, address, table, expected, arguments.seconds)
        clients = [executor.submit(*task) for _ in range(arguments.client_count)]
        for index in count(1):
            if not wait(clients, timeout=1).not_done:
                break
            shutil.copy(directory / f"{index % 2}/model.safetensors", directory / "staged")
            (directory / "staged").replace(directory / "served/model.safetensors")
    results = [client.result() for client in clients]
    seconds = [latency for result in results for latency, _ in result]
    versions = np.array([version for _, version in results[0]])
    p50, p99, maximum = 1e3 * np.percentile(seconds, [50, 99, 100])
    print(
        f"{len(seconds)} correct responses, {len(seconds) / arguments.seconds:.0f}/s, across "
        f"{(versions[1:] != versions[:-1]).sum()} model changes: p50 {p50:.2f} ms, "
        f"p99 {p99:.2f} ms, at most {maximum:.0f} ms"
    )


def run_benchmark():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--client-count", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=15)
    arguments = parser.parse_args()
    table = generate_table(ROW_COUNT * REQUEST_COUNT, 2).select(NUMERIC + CATEGORICAL)
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        pq.write_table(table, directory / "rows")
        expected = export_models(directory)
        shutil.copytree(directory / "0", directory / "served")
        command = [sys.executable, "-m", "scatterfit", "serve", directory / "served"]
        command += ["--port=0", "--poll-seconds=0.1"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as server:
            try:
                address = server.stdout.readline().strip().removeprefix("http://")
                load_server(directory, address, table, expected, arguments)
            finally:
                server.terminate()


if __name__ == "__main__":
    run_benchmark()
