"""Compare `plan` with runs on the emulator, on newly generated logs.

python -m benchmarks.plan_accuracy                 # The ten validation jobs: 5 cores, 7 minutes.
python -m benchmarks.plan_accuracy --steps c1 c2   # Named jobs, with the time of each step.

The exit status is 1 if a predicted time or bill is off by more than 20%.
"""

import argparse
import statistics
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

import scatterfit
from benchmarks.main_job import place_logs
from benchmarks.plan_jobs import CALIBRATION_JOBS, VALIDATION_JOBS
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.emulator.client import get_run_usage
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.protocol.reports import read_reports
from scatterfit.service.operations import operate_on_run

MAX_ERROR = 0.2


def run_job(tables, logs):
    """Return the plan, the result, the metered usage and the workers' reports."""
    config = EmulatorConfig(**tables.get("emulator", {}))
    with (
        tempfile.TemporaryDirectory(dir=logs) as name,
        open_local_emulator(Path(name), config) as platform,
    ):
        urls = place_logs(logs, Path(name), platform.store.buckets)
        tables = tables | {"data": tables["data"] | urls}
        plan = scatterfit.plan(tables, platform=platform)
        result = scatterfit.train(tables, platform=platform)
        if result.state != "succeeded":
            raise RuntimeError(f"the run is {result.state}: {result.reason}")
        reports = operate_on_run(result.run_id, platform, lambda _, run: read_reports(run))
        return plan, result, get_run_usage(platform, result.run_id), reports


def format_comparison(plan, result, usage):
    peak_mb = max(record.peak_rss_bytes for record in usage.invocations) / 2**20
    pairs = {
        "s": (plan.wall_seconds, result.wall_seconds),
        "USD": (plan.cost_usd.total, result.cost_usd.total),
        "MB": (plan.peak_memory_mb, peak_mb),
        "GET": (plan.requests.get, result.requests.get),
        "PUT": (plan.requests.put, result.requests.put),
        "storage USD": (plan.cost_usd.storage, result.cost_usd.storage),
    }
    text = ", ".join(f"{a:.4g}/{b:.4g} {unit} ({a / b - 1:+.0%})" for unit, (a, b) in pairs.items())
    return f"{plan.shard_count} shards, {plan.worker_count} x {plan.memory_mb} MB: {text}"


def format_steps(plan, usage, reports):
    """Measured: the mean duration of an activity, and when it last ends in a typical round."""
    durations = defaultdict(list)
    ends = defaultdict(dict)
    starts = {}
    for report in reports:
        for index, activity, start, end, *_ in report.spans:
            starts[index] = min(starts.get(index, float("inf")), report.start_time + start)
            ends[activity][index] = max(ends[activity].get(index, 0), report.start_time + end)
            durations[activity].append(end - start)
    measured = (
        f"{activity} {statistics.mean(durations[activity]):.3f}"
        f"@{statistics.median(time - starts[index] for index, time in times.items()):.2f}"
        for activity, times in ends.items()
    )
    launch_time = min(record.start_time for record in usage.invocations)
    offsets = " ".join(f"{time - launch_time:.1f}" for time in sorted(starts.values()))
    cpu_seconds = sum(record.cpu_seconds for record in usage.invocations) / plan.worker_count
    return (
        f"predicted: {', '.join(f'{k} {v:.2f}' for k, v in plan.step_seconds.items())}\n"
        f"measured: {', '.join(measured)}\n"
        f"round starts: {offsets}; "
        f"{cpu_seconds:.1f} CPU s and {len(reports) / plan.worker_count:.1f} invocations per worker"
    )


def main():
    jobs = CALIBRATION_JOBS | VALIDATION_JOBS
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=list(VALIDATION_JOBS), help=" ".join(jobs))
    parser.add_argument("--steps", action="store_true", help="also print the time of each step")
    parser.add_argument("--run-count", type=int, default=1, help="for each job, on the same logs")
    arguments = parser.parse_args()
    print("predicted/measured; dollars are computed at list prices")
    errors = []
    for name in arguments.names:
        with tempfile.TemporaryDirectory() as directory:
            jobs[name].generate_logs(Path(directory))
            for _ in range(arguments.run_count):
                plan, result, usage, reports = run_job(jobs[name].create_tables(), Path(directory))
                ratios = (
                    plan.wall_seconds / result.wall_seconds,
                    plan.cost_usd.total / result.cost_usd.total,
                )
                errors.append(max(abs(ratio - 1) for ratio in ratios))
                print(name, format_comparison(plan, result, usage), flush=True)
                if arguments.steps:
                    print(format_steps(plan, usage, reports), flush=True)
    passed_count = sum(error <= MAX_ERROR for error in errors)
    print(f"{passed_count} of {len(errors)} within {MAX_ERROR:.0%}, at worst {max(errors):.0%}")
    sys.exit(passed_count < len(errors))


if __name__ == "__main__":
    main()
