"""The main job at any size: generate new logs, train on the emulator, print time and bill.

python benchmarks/main_job.py --row-count 4000000 --parameter-count 5000000 --shard-count 8
"""

import argparse
import json
import secrets
import statistics
import tempfile
from itertools import pairwise
from pathlib import Path

import scatterfit
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.emulator.client import get_run_usage
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.emulator.store import link_file
from scatterfit.protocol.reports import read_reports
from scatterfit.service.operations import operate_on_run
from scatterfit.service.report.steps import compute_step_table, format_step_table
from scatterfit.storage.interface import Location


def create_parser():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--row-count", type=int, default=40_000_000)
    parser.add_argument("--parameter-count", type=int, default=50_000_000)
    parser.add_argument("--shard-count", type=int, default=16)
    parser.add_argument("--round-count", type=int, default=12)
    parser.add_argument("--worker-count", type=int)
    parser.add_argument("--memory-mb", type=int, default=3008)
    parser.add_argument("--lifetime-seconds", type=int, default=900)
    parser.add_argument("--seed", type=int, default=secrets.randbelow(2**32), help="of the logs")
    parser.add_argument("--emulator", type=json.loads, default={}, help="[emulator] keys as JSON")
    return parser


def place_logs(directory, emulator_directory, buckets):
    """Link the generated files into the buckets, and return their URLs by role."""
    urls = {}
    for role in ("train", "holdout"):
        urls[role] = []
        for index, path in enumerate(sorted((directory / role).iterdir())):
            location = Location(buckets[index % len(buckets)], f"logs/{role}/{path.name}")
            link_file(emulator_directory / "store", location, path)
            urls[role].append(f"s3://{location.bucket}/{location.key}")
    return urls


def create_job(arguments, urls):
    return {
        "data": urls,
        "model": {"parameter_count": arguments.parameter_count},
        "training": {"shard_count": arguments.shard_count, "round_count": arguments.round_count},
        "workers": {
            "count": arguments.worker_count or arguments.shard_count,
            "memory_mb": arguments.memory_mb,
            "lifetime_seconds": arguments.lifetime_seconds,
        },
    }


async def read_round_seconds(connection, run):
    """Return the time between consecutive commits, without the cold start in round 1."""
    commits = [await run.get_commit(index + 1) for index in range(run.spec.round_count)]
    return [b.manifest.commit_time - a.manifest.commit_time for a, b in pairwise(commits)]


def print_figures(result, usage, round_seconds):
    peak_mb = max(record.peak_rss_bytes for record in usage.invocations) / 2**20
    print(result.encode_json().decode())
    print(
        f"emulator utilization: store {usage.store_server_utilization:.0%}, "
        f"functions {usage.function_server_utilization:.0%}; peak worker memory {peak_mb:.0f} MB"
    )
    print(f"{result.state}, {result.invocation_count} invocations, {result.requests}")
    print(
        f"per round: {statistics.median(round_seconds or [result.wall_seconds]):.2f} s, "
        f"{result.cost_usd.requests / result.round_count:.4f} USD of requests"
    )
    print(f"{result.wall_seconds:.1f} s, {result.cost_usd.total:.4f} USD at list prices")


def main():
    arguments = create_parser().parse_args()
    with tempfile.TemporaryDirectory() as name:
        logs = Path(name, "logs")
        emulator = Path(name, "emulator")
        workload = scatterfit.Workload(seed=arguments.seed)
        scatterfit.generate_logs(logs, arguments.row_count, workload=workload)
        with open_local_emulator(emulator, EmulatorConfig(**arguments.emulator)) as platform:
            job = create_job(arguments, place_logs(logs, emulator, platform.store.buckets))
            result = scatterfit.train(job, platform=platform)
            reports = operate_on_run(result.run_id, platform, lambda _, run: read_reports(run))
            for round_index in (1, arguments.round_count // 2 + 1, None):
                print(f"round {round_index}" if round_index else "all rounds")
                steps = compute_step_table(reports, round_index)
                print(format_step_table(steps, job["workers"]["count"]))
            round_seconds = operate_on_run(result.run_id, platform, read_round_seconds)
            print_figures(result, get_run_usage(platform, result.run_id), round_seconds)


if __name__ == "__main__":
    main()
