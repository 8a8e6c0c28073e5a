"""Trains on the emulator with even and with recorded host speeds in turns, and prints the tails.

    python -m benchmarks.real_speeds.emulated DIRECTORY

The workers need a core for each 1,769 MB, or the machine's own queueing hides the hosts' speeds.
The exit status is 1 if the digests differ.
"""

import argparse
import os
import sys
import tempfile
from itertools import product
from pathlib import Path

import scatterfit
from benchmarks.main_job import place_logs
from benchmarks.real_speeds import tails
from benchmarks.working_sets.runs import create_tables, write_logs
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.protocol.reports import read_reports
from scatterfit.service.operations import operate_on_run

ROW_COUNT = 2_000_000


def link_copies(logs, copy_count):
    for path in list((logs / "train").iterdir()):
        for index in range(1, copy_count):
            os.link(path, path.with_stem(f"{index * ROW_COUNT + int(path.stem):012}"))


def train_on_hosts(options, logs, config):
    """Return the digest."""
    tables = create_tables(options, "working-sets")
    del tables["emulator"]
    tables["training"] |= {"tune": False, "epoch_count": 1, "schedule": "equal"}
    tables["training"]["divergence_check_fraction"] = 0  # The model overfits the repeated rows.
    with (
        tempfile.TemporaryDirectory(dir=logs) as name,
        open_local_emulator(Path(name), config) as platform,
    ):
        tables["data"] |= place_logs(logs, Path(name), platform.store.buckets)
        result = scatterfit.train(tables, platform=platform)
        if result.state != "succeeded":
            sys.exit(f"the run is {result.state}: {result.reason}")
        reports = operate_on_run(result.run_id, platform, lambda _, run: read_reports(run))
    statistics = tails.measure_tails(tails.collect_task_seconds(reports, options.round_count))
    slowest = ", ".join(
        f"{name} {statistics[f'Slowest {name}, all']:.2f}" for name in tails.ACTIVITIES
    )
    print(
        f"{config.host_speeds}, seed {config.seed}: {result.wall_seconds:.0f} s, "
        f"{len(reports)} invocations, digest {result.model_digest[:8]}; slowest over median: "
        f"{slowest}; autocorrelation {statistics['Autocorrelation of training, lag 1']:.2f}",
        flush=True,
    )
    return result.model_digest


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--shard-count", type=int, default=8)
    parser.add_argument("--round-count", type=int, default=24)
    parser.add_argument("--memory-mb", type=int, default=1769)
    parser.add_argument("--type", default="deepfm")
    parser.add_argument("--parameter-count", type=int, default=8_000_000)
    parser.add_argument("--copy-count", type=int, default=40, help="of 2M rows")
    parser.add_argument("--seed-count", type=int, default=3)
    options = parser.parse_args()
    options.worker_count = options.shard_count
    options.faults = "none"
    logs = options.directory / f"copies-{options.copy_count}"
    if not logs.exists():
        write_logs(logs, ROW_COUNT)
        link_copies(logs, options.copy_count)
    digests = {
        train_on_hosts(options, logs, EmulatorConfig(host_speeds=speeds, seed=seed))
        for seed, speeds in product(range(options.seed_count), ["even", "recorded"])
    }
    sys.exit(len(digests) > 1)


if __name__ == "__main__":
    main()
