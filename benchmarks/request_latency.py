"""The latency of `predict` on requests of 15 fields, beside LightGBM's with its defaults.

Every request has other rows, with Zipf-distributed ids, and must give the bits of a Parquet file.
The script also runs under release a154f47, which lacks some of the forms and `deepfm`.
"""

import argparse
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from importlib.util import find_spec
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import scatterfit

NUMERIC = [f"n{index}" for index in range(5)]
CATEGORICAL = [f"c{index}" for index in range(10)]
REQUEST_COUNT = 100
JOBS = {
    "fm": ({}, "fm"),
    "deepfm": ({}, "deepfm"),
    "lists": ({"categorical": [*CATEGORICAL[:8], "tags", "viewed"]}, "fm"),
    "derived": (
        {
            "categorical": [*CATEGORICAL[:8], "prefix", "is_higher"],
            "derived": {"prefix": "left(c9, 3)", "is_higher": "n0 > n1"},
        },
        "fm",
    ),
}


def generate_table(row_count, seed, has_strings=True):
    """Half of the ids are strings, unless `has_strings` is false."""
    random = np.random.default_rng(seed)
    ids = random.zipf(1.2, (10, row_count)) % np.geomspace(5, 1e6, 10).astype(int)[:, None]
    numbers = random.lognormal(size=(5, row_count))
    logits = np.sin(ids).sum(axis=0) / 2 + np.log(numbers).sum(axis=0) / 3 - 3
    columns = dict(zip(NUMERIC + CATEGORICAL, [*numbers, *ids], strict=True))
    for name in CATEGORICAL[5:]:
        values = columns[name] * 40503 % 10**8
        columns[name] = values.astype(str) if has_strings else values
    for name in ("tags", "viewed"):
        offsets = np.append(0, random.integers(0, 11, row_count).cumsum())
        columns[name] = pa.ListArray.from_arrays(offsets, random.zipf(1.2, offsets[-1]) % 10**5)
    return pa.table(columns | {"label": random.random(row_count) < 1 / (1 + np.exp(-logits))})


def convert_to_arrays(table):
    return {name: table[name].to_numpy() for name in table.column_names}


def convert_to_matrix(table):
    return np.column_stack([table[name] for name in NUMERIC + CATEGORICAL])


FORMS = {
    "dict of lists": pa.Table.to_pydict,
    "dict of numeric arrays": convert_to_arrays,
    "list of dicts": pa.Table.to_pylist,
    "2-D array": convert_to_matrix,
    "Arrow": lambda table: table,
    "pandas": pa.Table.to_pandas,
}


def split_table(table, row_count):
    return [table.slice(index * row_count, row_count) for index in range(REQUEST_COUNT)]


def format_latency(predict, requests):
    seconds = []
    for request in requests * 21:
        start_time = time.perf_counter()
        predict(request)
        seconds.append(time.perf_counter() - start_time)
    return "p50 {:.0f} µs, p99 {:.0f} µs".format(*1e6 * np.percentile(seconds[100:], [50, 99]))


def format_scaling(predict, requests):
    def count_requests(deadline):
        count = 0
        while time.perf_counter() < deadline:
            predict(requests[count % len(requests)])
            count += 1
        return count

    with ThreadPoolExecutor(4) as executor:
        rates = [sum(executor.map(count_requests, [time.perf_counter() + 1] * n)) for n in (1, 4)]
    return f"{rates[0]}/s, and {rates[1] / rates[0]:.2f} times that on 4 threads"


def measure_job(name, directory, forms):
    data, model_type = JOBS[name]
    data = {"train": directory / "train", "numeric": NUMERIC, "categorical": CATEGORICAL} | data
    job = {"data": data, "model": {"type": model_type}, "training": {"tune": False}}
    scatterfit.train_reference(job, directory / name)
    model = scatterfit.load_model(directory / name)
    names = NUMERIC + (data["categorical"] if name == "lists" else CATEGORICAL)
    forms = {"fm": forms, "lists": ["dict of lists", "Arrow"]}.get(name, ["dict of lists"])
    for form in forms:
        table = generate_table(1000 * REQUEST_COUNT, 1, "array" not in form).select(names)
        pq.write_table(table, directory / "rows")
        expected = model.predict(directory / "rows")
        small, large = (list(map(FORMS[form], split_table(table, count))) for count in (100, 1000))
        for requests in (small, large):
            predictions = np.concatenate(list(map(model.predict, requests)))
            assert np.array_equal(predictions, expected[: len(predictions)])
        latency, scaling = (
            format_latency(model.predict, small),
            format_scaling(model.predict, large),
        )
        print(f"{name}, {form}: {latency}; 1,000 rows: {scaling}", flush=True)


def measure_lightgbm(row_count):
    import lightgbm

    table = generate_table(row_count, 0, has_strings=False)
    rows = lightgbm.Dataset(convert_to_matrix(table), table["label"].to_numpy())
    booster = lightgbm.train({"objective": "binary", "verbosity": -1}, rows)
    tables = split_table(generate_table(100 * REQUEST_COUNT, 1, has_strings=False), 100)
    latency = format_latency(booster.predict, list(map(convert_to_matrix, tables)))
    print(f"LightGBM, 2-D array: {latency}")


def run_benchmark():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--row-count", type=int, default=500_000)
    parser.add_argument("--jobs", nargs="+", choices=JOBS, default=list(JOBS))
    arguments = parser.parse_args()
    is_released = not hasattr(scatterfit, "evaluate")
    forms = [form for form in FORMS if not (is_released and form in ("list of dicts", "2-D array"))]
    with tempfile.TemporaryDirectory() as directory:
        pq.write_table(generate_table(arguments.row_count, 0), Path(directory, "train"))
        for name in arguments.jobs:
            if not (is_released and name == "deepfm"):
                measure_job(name, Path(directory), forms)
    if find_spec("lightgbm"):
        measure_lightgbm(arguments.row_count)


if __name__ == "__main__":
    run_benchmark()
