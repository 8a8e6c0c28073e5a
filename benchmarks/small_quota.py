"""Compares the bill of a job of 300 shards under a concurrency quota of 10 with its plan.

python -m benchmarks.small_quota                      # The planner chooses the workers.
python -m benchmarks.small_quota --worker-count 300   # The planner limits it to the quota.
"""

import argparse
import tempfile
from pathlib import Path

import scatterfit
from benchmarks.main_job import place_logs
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.emulator.launcher import open_local_emulator

DEFAULTS = {
    "quota": 10,
    "shard-count": 300,
    "worker-count": 0,
    "round-count": 4,
    "row-count": 1_500_000,
    "parameter-count": 1_000_000,
    "seed": 0,
}


def compare_with_plan(options, directory):
    logs = directory / "logs"
    scatterfit.generate_logs(
        logs, options.row_count, workload=scatterfit.Workload(seed=options.seed)
    )
    config = EmulatorConfig(concurrency_quota=options.quota)
    with open_local_emulator(directory / "emulator", config) as platform:
        job = {
            "data": place_logs(logs, directory / "emulator", platform.store.buckets),
            "model": {"parameter_count": options.parameter_count},
            "training": {"shard_count": options.shard_count, "round_count": options.round_count},
            "workers": {"count": options.worker_count} if options.worker_count else {},
            "emulator": {"concurrency_quota": options.quota},
        }
        plan = scatterfit.plan(job, platform=platform)
        print(f"{plan.worker_count} workers of {plan.memory_mb} MB", flush=True)
        result = scatterfit.train(job, platform=platform)
    for name, item in (("planned", plan), (result.state, result)):
        print(f"{name}: {item.wall_seconds:.0f} s, {item.invocation_count} invocations")
        print(f"  {item.cost_usd}\n  {item.requests}")
    print(f"bill / plan: {result.cost_usd.total / plan.cost_usd.total:.2f}, {result.model_digest}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in DEFAULTS.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    with tempfile.TemporaryDirectory() as name:
        compare_with_plan(parser.parse_args(), Path(name))


if __name__ == "__main__":
    main()
