"""The retail workload from its raw files, against flattened files and Vowpal Wabbit.

    python -m benchmarks.retail_quality [--row-count 2000000] [--seeds 11] [--negative-rate 0.1]

Prints one JSON line per run. Every learner reads the same rows and the same holdout. The
calibration is relative to the true probabilities, so it has none of the holdout's label noise.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ProcessPoolExecutor
from itertools import product
from multiprocessing import get_context
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

import scatterfit
from benchmarks.peers.vowpal_wabbit import DRIVER
from scatterfit.core.concurrency import get_core_count
from scatterfit.synthetic.retail_files import JOB_TEXT

DATA = tomllib.loads(JOB_TEXT)["data"]
LIST_NAMES = ("query_tokens", "viewed_product_ids")
SCALAR_NAMES = [name for name in DATA["categorical"] if name not in LIST_NAMES]
CROSS_NAMES = ["_x_".join(members) for members in DATA["crosses"]]
FLATTENED_LENGTHS = (1, 3)
BIN_COUNT = 32
VOWPAL_WABBIT_OPTIONS = [
    *(f"-l {rate}" for rate in (0.03, 0.06, 0.12, 0.25)),
    *(f"--ftrl --ftrl_alpha {rate} --ftrl_beta 1" for rate in (0.03, 0.06, 0.12)),
    "--ftrl --ftrl_alpha 0.12 --ftrl_beta 1 --l1 1",
    "--ftrl --ftrl_alpha 0.12 --ftrl_beta 4",
    "--ftrl --ftrl_alpha 0.25 --ftrl_beta 4 --l1 1",
]


def list_files(directory):
    return sorted(directory.rglob("*.parquet"))


def join_text(*parts, separator=""):
    parts = [part if isinstance(part, str) else part.cast(pa.string()) for part in parts]
    return pc.binary_join_element_wise(*parts, separator, null_handling="replace")


def read_prepared_columns(path):
    """Return the columns of a file after the job's filter, derived columns and crosses."""
    table = pq.ParquetFile(path).read()
    table = table.filter(pc.invert(table["is_bot"])).flatten()
    columns = {name: table[name].combine_chunks() for name in table.column_names}
    views = columns["viewed_product_ids"]
    rows = pc.list_parent_indices(views).to_numpy()
    is_match = views.flatten().to_numpy() == columns["product_id"].to_numpy()[rows]
    columns["has_viewed"] = pa.array(np.bincount(rows, is_match, len(table)) > 0)
    columns["weekday"] = pc.day_of_week(columns["event_time"])
    columns["hour"] = pc.hour(columns["event_time"])
    for name, members in zip(CROSS_NAMES, DATA["crosses"], strict=True):
        columns[name] = join_text(*(columns[member] for member in members), separator="_")
    return columns


def write_flattened_files(directory):
    """Write `flat/`, in which a list is a column for each of its first elements."""
    for path in (*list_files(directory / "train"), *list_files(directory / "holdout")):
        columns = read_prepared_columns(path)
        for name in LIST_NAMES:
            lists = columns.pop(name)
            lengths = pc.list_value_length(lists).to_numpy()
            for index in range(max(FLATTENED_LENGTHS)):
                indices = pa.array(lists.offsets.to_numpy()[:-1] + index, mask=lengths <= index)
                columns[f"{name}_{index}"] = lists.values.take(indices)
        del columns["hour"]  # The directory's name has it.
        output = directory / "flat" / path.relative_to(directory)
        output.parent.mkdir(parents=True, exist_ok=True)
        pq.write_table(pa.table(columns), output)


def train_scatterfit(directory, flattened_length, shard_count, shuffle):
    """Train on the raw files if `flattened_length` is None."""
    data = {key: value for key, value in DATA.items() if key != "segments"}
    if flattened_length is not None:
        directory /= "flat"
        elements = [f"{name}_{index}" for name in LIST_NAMES for index in range(flattened_length)]
        data = {key: DATA[key] for key in ("label", "weight", "numeric")}
        data["categorical"] = SCALAR_NAMES + CROSS_NAMES + elements
    data |= {name: str(directory / name) for name in ("train", "holdout")} | {"shuffle": shuffle}
    result = scatterfit.train_reference({"data": data, "training": {"shard_count": shard_count}})
    name = "raw" if flattened_length is None else f"first {flattened_length} elements"
    learner = f"scatterfit, {name}, {shard_count} shards"
    return learner, result.metrics.log_loss, result.metrics.calibration


def format_examples(columns, boundaries):
    """Return Vowpal Wabbit's lines, with quantile bins and lists scaled as scatterfit does."""
    parts = [pc.if_else(columns["clicked"], "1 ", "-1 "), columns["weight"]]
    for name in SCALAR_NAMES + CROSS_NAMES:
        parts += [f" |{name} v", columns[name]]
    for name, edges in boundaries.items():
        bins = np.searchsorted(edges, columns[name].to_numpy(zero_copy_only=False))
        parts += [f" |{name} v", pa.array(bins)]
    for name in LIST_NAMES:
        lists = columns[name].cast(pa.list_(pa.string()))
        scales = np.maximum(pc.list_value_length(lists).to_numpy(), 1) ** -0.5
        parts += [f" |{name}:", pa.array(scales.round(3)), " ", pc.binary_join(lists, " ")]
    return join_text(*parts, "\n").cast(pa.large_string())


def write_examples(directory):
    """Write the text of the holdout, and of the training rows in both orders."""
    sample = read_prepared_columns(list_files(directory / "train")[0])
    quantiles = np.linspace(0, 1, BIN_COUNT + 1)[1:]
    boundaries = {name: np.unique(pc.quantile(sample[name], quantiles)) for name in DATA["numeric"]}

    def format_files(name):
        files = map(read_prepared_columns, list_files(directory / name))
        return pa.concat_arrays([format_examples(columns, boundaries) for columns in files])

    def write_lines(name, lines):
        (directory / name).write_bytes(
            lines.buffers()[2][: pc.sum(pc.binary_length(lines)).as_py()]
        )

    write_lines("holdout.vw", format_files("holdout"))
    lines = format_files("train")
    write_lines("ordered.vw", lines)
    write_lines("shuffled.vw", lines.take(np.random.default_rng(0).permutation(len(lines))))


def read_holdout(directory):
    """Return the labels and their true probabilities."""
    files = list(map(read_prepared_columns, list_files(directory / "holdout")))
    return [
        np.concatenate([file[name] for file in files]) for name in ("clicked", "true_probability")
    ]


def train_vowpal_wabbit(directory, options, shuffle, labels):
    def run_process(*arguments):
        command = [sys.executable, "-c", DRIVER, "--quiet", *arguments]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    with tempfile.TemporaryDirectory() as scratch:
        model = Path(scratch, "model")
        scores = Path(scratch, "scores")
        examples = directory / ("shuffled.vw" if shuffle else "ordered.vw")
        settings = f"-b 24 --loss_function logistic {options}".split()
        run_process("-d", examples, "-f", model, *settings)
        run_process("-d", directory / "holdout.vw", "-t", "-i", model, "-p", scores)
        logits = np.loadtxt(scores)
    log_loss = np.mean(np.logaddexp(0, logits) - labels * logits)
    return f"vowpal_wabbit {options}", log_loss, np.mean(1 / (1 + np.exp(-logits))) / labels.mean()


def compare_learners(directory, seed, arguments, executor):
    workload = scatterfit.RetailWorkload(seed=seed, negative_rate=arguments.negative_rate)
    scatterfit.generate_logs(
        directory, arguments.row_count, workload=workload, holdout_row_count=500_000
    )
    labels, probabilities = read_holdout(directory)
    lengths = [None] if arguments.raw_only else [None, *FLATTENED_LENGTHS]
    options = [] if arguments.raw_only else VOWPAL_WABBIT_OPTIONS
    if not arguments.raw_only:
        examples = executor.submit(write_examples, directory)
        write_flattened_files(directory)
        examples.result()
    runs = []
    for order in arguments.orders:
        shuffle = order == "shuffled"
        for length, shard_count in product(lengths, arguments.shard_counts):
            future = executor.submit(train_scatterfit, directory, length, shard_count, shuffle)
            runs.append((order, future))
        for option in options:
            future = executor.submit(train_vowpal_wabbit, directory, option, shuffle, labels)
            runs.append((order, future))
    for order, future in runs:
        learner, log_loss, calibration = future.result()
        record = {
            "seed": seed,
            "order": order,
            "learner": learner,
            "log_loss": round(log_loss, 5),
            "calibration": round(float(calibration * labels.mean() / probabilities.mean()), 3),
        }
        print(json.dumps(record), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--row-count", type=int, default=2_000_000)
    parser.add_argument("--seeds", type=int, nargs="+", default=[11])
    parser.add_argument("--shard-counts", type=int, nargs="+", default=[1, 8, 32])
    orders = ["time", "shuffled"]
    parser.add_argument("--orders", nargs="+", choices=orders, default=orders)
    parser.add_argument("--negative-rate", type=float, default=1.0)
    parser.add_argument("--raw-only", action="store_true", help="skip the other learners")
    parser.add_argument("--process-count", type=int, default=get_core_count())
    arguments = parser.parse_args()
    with ProcessPoolExecutor(arguments.process_count, get_context("spawn")) as executor:
        for seed in arguments.seeds:
            with tempfile.TemporaryDirectory() as directory:
                compare_learners(Path(directory), seed, arguments, executor)


if __name__ == "__main__":
    main()
