"""The latency of one request that ranks 100 items for a user, with both tables of the wide job.

The request has the logged columns alone. Its response must have the bits of `predict` on a table.
"""

import argparse
import socket
import subprocess
import sys
import tempfile
import time
import tomllib
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import tritonclient.http as triton

import scatterfit
from benchmarks.request_latency import REQUEST_COUNT, format_latency, split_table
from benchmarks.server_load import ROW_COUNT, create_inputs
from scatterfit.synthetic.wide.files import list_table_files, write_table_file
from scatterfit.synthetic.wide.tables import LIST_NAMES, LOGGED_NAMES


def export_model(directory, has_all_features):
    """Train on the logs in `directory`. Return the logged columns that a request needs."""
    data = tomllib.loads((directory / "job.toml").read_text())["data"]
    logged = {"user_id", "item_id", *LOGGED_NAMES}
    names = {
        key: [
            name
            for name in data[key]
            if "." in name or (name not in LIST_NAMES if has_all_features else name in logged)
        ]
        for key in ("numeric", "categorical")
    }
    overrides = {f"data.{key}": value for key, value in names.items()}
    overrides |= {"training.tune": False}
    job = scatterfit.load_job(directory / "job.toml", overrides=overrides)
    scatterfit.train_reference(job, directory / "model")
    return [name for name in names["numeric"] + names["categorical"] if "." not in name]


def generate_requests(directory, names, table_workload):
    """Return rows whose requests each have one user and context, and distinct random items."""
    rows = pq.read_table(directory / "holdout", columns=[n for n in names if n != "is_favorite"])
    rows = rows.drop_null().take(np.arange(REQUEST_COUNT).repeat(ROW_COUNT))
    random = np.random.default_rng(0)
    for name, repeat_count in (("item", 1), ("user", ROW_COUNT)):
        ids = pq.read_table(directory / f"tables/{name}s", columns=["id"])["id"].to_numpy()
        values = random.choice(ids, len(rows) // repeat_count).repeat(repeat_count)
        rows = rows.set_column(
            rows.column_names.index(f"{name}_id"), f"{name}_id", pa.array(values)
        )
    print(f"{table_workload.item_count:,} items and {table_workload.user_count:,} users")
    return rows


def create_short_inputs(table):
    """Only `item_id` differs between the rows, so each other tensor has one value."""
    return create_inputs(table.select(["item_id"])) + create_inputs(table[:1].drop(["item_id"]))


def encode_request(inputs):
    body, header_length = triton.InferenceServerClient.generate_request_body(inputs)
    lines = [
        "POST /v2/models/model/infer HTTP/1.1",
        "Host: localhost",
        f"Content-Length: {len(body)}",
        f"Inference-Header-Content-Length: {header_length}",
    ]
    return "\r\n".join([*lines, "", ""]).encode() + body


def send_request(connection, reader, request):
    """Read the whole response, without the time that a Python client needs to encode and parse."""
    connection.sendall(request)
    assert b" 200 " in reader.readline()
    headers = dict(line.lower().split(b":", 1) for line in iter(reader.readline, b"\r\n"))
    reader.read(int(headers[b"content-length"]))


def measure_form(address, inputs, expected):
    with triton.InferenceServerClient(address) as client:
        results = [client.infer("model", i).as_numpy("prediction_clicked") for i in inputs]
        assert np.array_equal(np.concatenate(results), expected[:, 0])
        yield f"Triton's client {format_latency(partial(client.infer, 'model'), inputs)};"
    with socket.create_connection(tuple(address.split(":"))) as connection:
        send = partial(send_request, connection, connection.makefile("rb"))
        yield f"encoded {format_latency(send, list(map(encode_request, inputs)))}"


def measure_server(directory, lookups, requests, expected):
    command = [sys.executable, "-m", "scatterfit", "serve", directory / "model", "--port=0"]
    command += [f"--lookup={name}={path}" for name, path in lookups.items()]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as server:
        try:
            address = server.stdout.readline().strip().removeprefix("http://")
            for form, create in (("shared", create_short_inputs), ("repeated", create_inputs)):
                print(
                    f"serve, {form} context:",
                    *measure_form(address, list(map(create, requests)), expected),
                )
        finally:
            server.terminate()


def run_benchmark():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--all-features", action="store_true", help="61 logged ones, without lists")
    parser.add_argument("--table-scale", type=int, default=140_000_000, help="in impressions")
    arguments = parser.parse_args()
    table_workload = scatterfit.WideWorkload(row_count=arguments.table_scale)
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        scatterfit.generate_logs(directory, 100_000, workload=scatterfit.WideWorkload())
        names = export_model(directory, arguments.all_features)
        for file in list_table_files(table_workload):
            write_table_file(table_workload, file, directory / "tables")
        rows = generate_requests(directory, names, table_workload)
        lookups = {name: directory / f"tables/{name}s" for name in ("item", "user")}
        start_time = time.perf_counter()
        model = scatterfit.load_model(directory / "model", lookups=lookups)
        print(f"{rows.num_columns} columns, loaded in {time.perf_counter() - start_time:.1f} s")
        requests = split_table(rows, ROW_COUNT)
        print("predict:", format_latency(model.predict, [r.to_pydict() for r in requests]))
        measure_server(directory, lookups, requests, model.predict(rows))


if __name__ == "__main__":
    run_benchmark()
