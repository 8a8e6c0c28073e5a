"""Fault sweeps on real processes. Every run is checked by `tests.faults.checked_run`.

python -m benchmarks.chaos_sweep seeds [--first-seed 0 --seed-count 20 --shard-count 64]
python -m benchmarks.chaos_sweep kills [--shard-count 49 --worker-count 8]

A seed draws every setting of its job, with at most `--shard-count` shards.
"""

import argparse
import functools
import json
import shutil
import sys
import tempfile
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from scatterfit.config.job import load_job
from scatterfit.core.grid import create_grid
from scatterfit.protocol.topology import Step, Task, TrainingGraph
from tests.faults.checked_run import assign_join_workers, run_checked_job
from tests.faults.random_job import draw_join_workers, write_random_job
from tests.jobs import write_job

KILLS_PER_JOB = 20


def list_seed_cases(arguments):
    for seed in range(arguments.first_seed, arguments.first_seed + arguments.seed_count):
        yield functools.partial(write_random_job, seed=seed, max_shard_count=arguments.shard_count)


def list_kill_cases(arguments):
    """Kill before and after each write of a round, with one kill in each round of a job."""
    graph = TrainingGraph(create_grid(arguments.shard_count))
    tasks = [task for shard in graph.shards for task in graph.list_tasks(1, shard)]
    tasks.append(Task(1, Step.MANIFEST, 0))
    kills = [(task, timing) for task in tasks for timing in ("before", "after")]
    for start in range(0, len(kills), KILLS_PER_JOB):
        rules = [
            {"fault": "kill", "key": get_key_pattern(task, round_index), "timing": timing}
            for round_index, (task, timing) in enumerate(kills[start:][:KILLS_PER_JOB], 2)
        ]
        yield functools.partial(
            write_job,
            row_count=20_000,
            training={"shard_count": arguments.shard_count, "round_count": len(rules) + 1},
            workers={"count": arguments.worker_count},
            limits={"stall_timeout_seconds": 30},
            emulator={"rules": rules},
        )


def get_key_pattern(task, round_index):
    if task.step is Step.MANIFEST:
        return f"manifests/{round_index:04}"
    return f"/{round_index:04}/0/{task.step}-{task.shard_index:04}"


def count_generations(history):
    """Return the fewest invocations that held any one worker index as their own."""
    counts = Counter()
    for request in history.requests:
        if "/claim-" in request.key and request.method == "create":
            claim = json.loads(request.body)["body"]
            counts[claim["worker_index"]] += claim["kind"] not in ("takeover", "reclaim")
    return min(counts.values())


def run_case(write_case):
    """Return the summary of one job. Its directory is kept if it has a problem."""
    directory = Path(tempfile.mkdtemp(prefix="chaos-"))
    job_path = write_case(directory)
    job = load_job(job_path)
    start_time = time.monotonic()
    try:
        with assign_join_workers(draw_join_workers(job)):
            result, usage, history, problems = run_checked_job(job_path)
    except Exception:
        print(f"the job in {directory} raised {traceback.format_exc()}", flush=True)
        return {"problems": ["exception"], "fault_counts": {}}
    kill_count = len(job.emulator.rules)
    if job.emulator.faults == "none" and usage.fault_counts.get("kill") != kill_count:
        problems.append(f"expected {kill_count} kills, got {usage.fault_counts}")
    if not problems:
        shutil.rmtree(directory)
    summary = {
        "seed": job.emulator.seed,
        "job": f"{job.model.type}, {job.training.shard_count} shards",
        "problems": problems and [*problems[:5], f"see {directory}"],
        "elapsed_seconds": round(time.monotonic() - start_time),
        "wall_seconds": result.wall_seconds,
        "generation_count": count_generations(history),
        "invocation_count": result.invocation_count,
        "fault_counts": usage.fault_counts,
    }
    print(json.dumps(summary), flush=True)
    return summary


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sweep", choices=["seeds", "kills"])
    defaults = {
        "first-seed": 0,
        "seed-count": 20,
        "shard-count": 64,
        "worker-count": 16,
        "parallel-job-count": 4,
    }
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    arguments = parser.parse_args()
    cases = (list_seed_cases if arguments.sweep == "seeds" else list_kill_cases)(arguments)
    with ProcessPoolExecutor(arguments.parallel_job_count) as executor:
        summaries = list(executor.map(run_case, cases))
    passed_count = sum(not summary["problems"] for summary in summaries)
    fault_counts = sum((Counter(summary["fault_counts"]) for summary in summaries), Counter())
    print(f"{passed_count} of {len(summaries)} jobs passed; faults: {dict(fault_counts)}")
    return int(passed_count < len(summaries))


if __name__ == "__main__":
    sys.exit(main())
