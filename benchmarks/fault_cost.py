"""What faults cost on real processes. Each variant alternates with the fault-free job.

python -m benchmarks.fault_cost kills       # 5% of the workers are killed at uniform times.
python -m benchmarks.fault_cost paused      # One worker is paused for 60 s, and is taken over.
python -m benchmarks.fault_cost invisible   # Its output is 60 s late, so that everybody waits.
python -m benchmarks.fault_cost handover --worker-count 8 --round-count 48
"""

import argparse
import json
import os
import secrets
import statistics
import tempfile
from pathlib import Path
from random import Random

import msgspec

import scatterfit
from benchmarks.main_job import place_logs, read_round_seconds
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.emulator.client import get_run_usage
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.service.operations import operate_on_run

LATE_FAULTS = {"paused": "pause", "invisible": "delayed_visibility"}
LATE_SECONDS = 60


def list_rules(arguments, random, fault_free_seconds):
    if arguments.variant in LATE_FAULTS:
        shard_index = random.randrange(arguments.worker_count)
        key = f"rounds/{arguments.round_count // 2:04}/0/contribution-{shard_index:04}"
        return [{"fault": LATE_FAULTS[arguments.variant], "key": key, "seconds": LATE_SECONDS}]
    killed_count = round(arguments.killed_percent / 100 * arguments.worker_count)
    return [
        {
            "fault": "kill",
            "method": "INVOKE",
            "key": f"worker-{index:04}",
            "seconds": random.uniform(0, fault_free_seconds),
        }
        for index in random.sample(range(arguments.worker_count), killed_count)
    ]


def run_job(arguments, logs, rules=(), lifetime_seconds=900):
    """Return the figures of one run in a new emulator, so that every start is cold."""
    config = msgspec.convert({"rules": rules, "store_process_count": 3}, EmulatorConfig)
    job = {
        "model": {"parameter_count": arguments.parameter_count},
        "training": {
            "shard_count": arguments.worker_count,
            "round_count": arguments.round_count,
            "schedule": "equal",
        },
        "workers": {
            "count": arguments.worker_count,
            "memory_mb": 3008,
            "lifetime_seconds": lifetime_seconds,
        },
    }
    with tempfile.TemporaryDirectory() as name, open_local_emulator(Path(name), config) as platform:
        job["data"] = place_logs(logs, Path(name), platform.store.buckets)
        result = scatterfit.train(job, platform=platform)
        assert result.state == "succeeded", result.reason
        round_seconds = operate_on_run(result.run_id, platform, read_round_seconds)
        fault_counts = get_run_usage(platform, result.run_id).fault_counts
    figures = {
        "model_digest": result.model_digest,
        "wall_seconds": result.wall_seconds,
        "total_usd": round(result.cost_usd.total, 5),
        "request_usd": round(result.cost_usd.requests, 5),
        "median_round_seconds": round(statistics.median(round_seconds), 2),
        "max_round_seconds": round(max(round_seconds), 2),
        "invocation_count": result.invocation_count,
        "fault_counts": fault_counts,
        "load_average": round(os.getloadavg()[0]),
    }
    print(json.dumps(figures), flush=True)
    return figures


def compare_variant(arguments, logs, random):
    baseline = run_job(arguments, logs)
    seconds = baseline["wall_seconds"]
    if arguments.variant == "handover":
        faulty = run_job(arguments, logs, lifetime_seconds=round(0.8 * seconds))
    else:
        faulty = run_job(arguments, logs, list_rules(arguments, random, seconds))
    assert faulty["model_digest"] == baseline["model_digest"]
    delay_seconds = faulty["max_round_seconds"] - baseline["max_round_seconds"]
    print(
        f"{arguments.variant}: bill x{faulty['total_usd'] / baseline['total_usd']:.2f}, "
        f"requests {faulty['request_usd'] - baseline['request_usd']:+.4f} USD at list prices, "
        f"slowest round {delay_seconds / baseline['median_round_seconds']:+.2f} median rounds",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("variant", choices=["kills", "handover", *LATE_FAULTS])
    defaults = {
        "worker-count": 40,
        "killed-percent": 5,
        "round-count": 12,
        "row-count": 2_000_000,
        "parameter-count": 1_000_000,
        "repeat-count": 3,
        "seed": secrets.randbelow(2**32),
    }
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    arguments = parser.parse_args()
    print(arguments)
    random = Random(arguments.seed)
    with tempfile.TemporaryDirectory() as name:
        workload = scatterfit.Workload(seed=arguments.seed)
        scatterfit.generate_logs(name, arguments.row_count, workload=workload)
        for _ in range(arguments.repeat_count):
            compare_variant(arguments, Path(name), random)


if __name__ == "__main__":
    main()
