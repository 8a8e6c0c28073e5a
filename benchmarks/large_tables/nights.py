"""Trains two nights of a large table on the emulator, then exports and predicts, all by the CLI.

    python -m benchmarks.large_tables.nights DIRECTORY --parameter-count 1e9 --shard-count 16

Prints each command's seconds and peak private memory. That of `train` includes the gate.
"""

import argparse
import json
import re
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

from scatterfit.synthetic.streams.row_kernels import FEATURE_NAMES
from scatterfit.synthetic.streams.tables import generate_labelled_table
from scatterfit.synthetic.streams.workload import StreamWorkload

DATES = ("2026-03-02", "2026-03-03")
JOB = """name = "large"
registry = {{}}
workers = {{ memory_mb = 3008, count = {shard_count} }}
model = {{ type = "{type}", parameter_count = {parameter_count:.0f} }}
training = {{ shard_count = {shard_count}, round_count = {round_count} }}

[data]
train = "{{date}}/train.parquet"
holdout = "{{date}}/holdout.parquet"
label = "clicked"
categorical = {features}
"""


def write_inputs(arguments):
    directory = arguments.directory
    workload = StreamWorkload(row_count=5_000_000_000)
    start = 0
    for date in DATES:
        (directory / date).mkdir(parents=True, exist_ok=True)
        for name, count in (("train", arguments.row_count), ("holdout", arguments.row_count // 4)):
            table = generate_labelled_table(workload, np.arange(start, start := start + count))
            table = table.select(["clicked", *FEATURE_NAMES])
            pq.write_table(table, directory / date / f"{name}.parquet", row_group_size=20_000)
    pq.write_table(table.slice(0, 1000), directory / "requests.parquet")
    features = json.dumps([name for name in FEATURE_NAMES if name not in ("price", "rating")])
    (directory / "job.toml").write_text(JOB.format(**vars(arguments), features=features))


def measure_command(directory, *words, stdout=None):
    start_time = time.monotonic()
    peak_kb = 0
    with subprocess.Popen(
        [Path(sys.executable).with_name("scatterfit"), *words], cwd=directory, stdout=stdout
    ) as process:
        while process.poll() is None:
            status = Path(f"/proc/{process.pid}/status").read_text()
            peak_kb = max([peak_kb, *map(int, re.findall(r"RssAnon:\s*(\d+)", status))])
            time.sleep(0.01)
    seconds = round(time.monotonic() - start_time, 1)
    result = {"exit_code": process.returncode, "seconds": seconds, "private_mb": peak_kb >> 10}
    print(json.dumps({"command": " ".join(words)} | result), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--type", default="deepfm")
    parser.add_argument("--parameter-count", type=float, default=1e9)
    parser.add_argument("--shard-count", type=int, default=16)
    parser.add_argument("--round-count", type=int, default=8)
    parser.add_argument("--row-count", type=int, default=4_000_000, help="of one night")
    arguments = parser.parse_args()
    write_inputs(arguments)
    measure_command(arguments.directory, "plan", "job.toml", "--date", DATES[0])
    for date in DATES:
        measure_command(arguments.directory, "train", "job.toml", "--date", date)
    measure_command(arguments.directory, "registry", "export", "large", "model")
    for name in ("requests.parquet", f"{DATES[-1]}/holdout.parquet"):
        with (arguments.directory / "predictions.txt").open("w") as output:
            measure_command(arguments.directory, "predict", "model", name, stdout=output)


if __name__ == "__main__":
    main()
