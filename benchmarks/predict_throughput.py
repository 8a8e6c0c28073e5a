"""Measure `predict` on one core, for a file and for tables in memory.

Run `python benchmarks/predict_throughput.py`. Each run uses newly generated rows.
"""

import secrets
import statistics
import tempfile
import time
from pathlib import Path

import numpy as np
import polars as pl
from parse_throughput import read_with_library

import scatterfit
from scatterfit.synthetic.logs import generate_text

ROW_COUNT = 300_000
REPEAT_COUNT = 3


def main():
    workload = scatterfit.Workload(seed=secrets.randbits(31))
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "criteo")
        path.write_bytes(generate_text(workload, 0, ROW_COUNT, ROW_COUNT))
        scatterfit.train_reference({"data": {"train": path}}, directory)
        model = scatterfit.load_model(directory)
        table = read_with_library(path, "criteo")
        expected = model.predict(path)
        sources = {"Criteo file": path, "Arrow": table, "pandas": table.to_pandas()}
        sources |= {"polars": pl.from_arrow(table), "One Arrow row": table[:1]}
        for name, source in sources.items():
            predictions = model.predict(source)
            np.testing.assert_array_equal(predictions, expected[: len(predictions)])
            durations = []
            for _ in range(REPEAT_COUNT):
                start_time = time.perf_counter()
                model.predict(source)
                durations.append((time.perf_counter() - start_time) * 1e6 / len(predictions))
            median = statistics.median(durations)
            low = min(durations)
            high = max(durations)
            print(f"| {name} | {median:,.2f} | {low:,.2f} to {high:,.2f} |")


if __name__ == "__main__":
    main()
