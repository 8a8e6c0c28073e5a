"""Run jobs on awkward inputs on the emulator, with its default latency and bandwidth.

`python benchmarks/input_jobs.py small-files` trains on 10,000 small files, plain and gzip.
`python benchmarks/input_jobs.py large-gzip` trains on one gzip member, which each successor
decodes from its start. Each digest is checked against the reference computation.
"""

import argparse
import contextlib
import secrets
import tempfile
import time
from pathlib import Path

from isal import igzip

import scatterfit
from scatterfit.synthetic.logs import generate_text

BLOCK_ROW_COUNT = 100_000


def run_job(name, path, row_count, **tables):
    job = {"data": {"train": path}, "model": {"parameter_count": 400_000}, **tables}
    start_time = time.monotonic()
    result = scatterfit.train(job)
    total_seconds = time.monotonic() - start_time
    assert (result.state, result.row_count) == ("succeeded", row_count), result
    print(
        f"{name}: {total_seconds:.1f} s in all, {result.wall_seconds:.1f} s after submission, "
        f"{result.invocation_count} invocations, {result.requests.get} GET, "
        f"{result.requests.put} PUT",
        flush=True,
    )
    assert result.model_digest == scatterfit.train_reference(job).model_digest


def measure_small_files(workload, row_count):
    for name in ("plain", "gzip"):
        scatterfit.generate_logs(
            name, row_count, workload=workload, file_count=10_000, compress=name == "gzip"
        )
        run_job(name, f"{name}/train", row_count, training={"shard_count": 4, "round_count": 4})


def measure_large_gzip(workload, row_count):
    with igzip.open("day.gz", "wb", compresslevel=1) as file:
        for start in range(0, row_count, BLOCK_ROW_COUNT):
            count = min(BLOCK_ROW_COUNT, row_count - start)
            file.write(generate_text(workload, start, count, row_count))
    print(f"day.gz has {Path('day.gz').stat().st_size / 1e6:.0f} MB")
    training = {"shard_count": 2, "round_count": 60}
    run_job("one member", "day.gz", row_count, training=training, workers={"lifetime_seconds": 20})


def main():
    scenarios = {
        "small-files": (measure_small_files, 1_000_000),
        "large-gzip": (measure_large_gzip, 6_000_000),
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=scenarios)
    parser.add_argument("--row-count", type=int)
    parser.add_argument("--seed", type=int, default=secrets.randbits(31))
    arguments = parser.parse_args()
    measure, row_count = scenarios[arguments.scenario]
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        measure(scatterfit.Workload(seed=arguments.seed), arguments.row_count or row_count)


if __name__ == "__main__":
    main()
