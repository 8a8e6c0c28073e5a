"""Calibration and retained gain of default jobs on later rows, as a Markdown table.

    python -m benchmarks.order.calibration [--workloads weekly drift] [--shards 1 8 32] [--seeds 1]

Each cell has the gain over a constant as a percentage of the better sequential order's (one shard,
in time order or shuffled), and the mean prediction over the true click rate. Both use the true
probabilities of rows that come after the holdout, so they have no label noise.
"""

import argparse
import logging
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from multiprocessing import get_context
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

import scatterfit
from benchmarks.order.daily_logs import MAIN_WORKLOADS, WORKLOADS, write_table
from scatterfit.core.concurrency import get_core_count


def compute_loss(predictions, probabilities):
    return -np.mean(
        probabilities * np.log(predictions) + (1 - probabilities) * np.log1p(-predictions)
    )


def measure_workload(arguments, name, seed):
    """Return the cells of one row of the table."""
    logging.disable(logging.WARNING)
    with tempfile.TemporaryDirectory() as path:
        directory = Path(path)
        data, rows = WORKLOADS[name].write_files(directory, seed, arguments.rows)
        write_table(rows, directory / "ordered/part.parquet")
        permutation = np.random.default_rng(seed).permutation(len(rows))
        write_table(rows.take(permutation), directory / "shuffled/part.parquet")
        del rows
        later = pq.read_table(directory / "later")
        probabilities = later["true_probability"].to_numpy().astype(np.float64)
        constant_loss = compute_loss(probabilities.mean(), probabilities)

        def measure_job(train, shard_count, **settings):
            job = {
                "data": data | {"train": str(directory / train)} | settings,
                "model": {"type": arguments.model_type},
                "training": {"shard_count": shard_count},
            }
            scatterfit.train_reference(job, directory / "model")
            predictions = scatterfit.load_model(directory / "model").predict(later)
            gain = constant_loss - compute_loss(predictions, probabilities)
            return gain, predictions.mean() / probabilities.mean()

        results = [measure_job(train, 1, shuffle=False) for train in ("ordered", "shuffled")]
        best_gain = max(gain for gain, _ in results)
        holdout = {} if arguments.no_holdout else {"holdout": str(directory / "holdout")}
        results += [measure_job("train", count, **holdout) for count in arguments.shards]
    return [name, str(seed), *(f"{gain / best_gain:.1%}, {ratio:.3f}" for gain, ratio in results)]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=list(MAIN_WORKLOADS))
    parser.add_argument("--shards", nargs="+", type=int, default=[1, 8, 32])
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    parser.add_argument("--rows", type=int, default=3_360_000)
    parser.add_argument("--model-type", choices=["fm", "linear", "dcn"], default="fm")
    parser.add_argument("--no-holdout", action="store_true")
    parser.add_argument("--process-count", type=int, default=get_core_count())
    arguments = parser.parse_args()
    header = ["Logs", "Seed", "Time order", "Shuffled"]
    header += [f"Default, shard_count = {count}" for count in arguments.shards]
    print("|", " | ".join(header), "|\n|" + " --- |" * len(header), flush=True)
    names, seeds = zip(*product(arguments.workloads, arguments.seeds), strict=True)
    with ProcessPoolExecutor(arguments.process_count, get_context("spawn")) as executor:
        for cells in executor.map(partial(measure_workload, arguments), names, seeds):
            print("|", " | ".join(cells), "|", flush=True)


if __name__ == "__main__":
    main()
