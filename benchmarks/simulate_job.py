"""Simulates the Calder job on the production worker, and prints time, requests and dollars.

Run it from the repository root: `python -m benchmarks.simulate_job --help`.
"""

import argparse
import dataclasses
import statistics
from collections import Counter, defaultdict
from itertools import pairwise

from benchmarks.simulated_schedule import install_schedule
from scatterfit.config.job import LimitsConfig
from scatterfit.core.billing import USD_PER_GET, USD_PER_PUT, compute_cost
from scatterfit.core.grid import MAX_ONE_LEVEL_SHARD_COUNT
from scatterfit.core.latency import NEW_CONNECTION_SECONDS
from simulation.faults import Fault
from simulation.scenario import Scenario, Workload
from simulation.world import simulate

STATE_BYTES_PER_PARAMETER = 7
OPTIONS = {
    "seed": (0, "the seed of the history"),
    "shards": (300, "shard_count"),
    "workers": (0, "workers.count; 0 means one per shard"),
    "rounds": (12, "round_count"),
    "schedule": ("strided", "training.schedule; strided rounds grow"),
    "pilot_fraction": (0.0006, "the share of the input that shard 0 trains on alone in round 1"),
    "set_aside_kb": (20.0, "the rows that a task stores for the evaluation; 0 means none"),
    "memory_mb": (3008, "workers.memory_mb"),
    "lifetime_seconds": (900, "workers.lifetime_seconds"),
    "buckets": (8, "buckets for the run's objects"),
    "input_buckets": (1, "buckets that hold the logs"),
    "bucket_mb_per_second": (0.0, "what the server of one bucket sends at most; 0 means no limit"),
    "quota": (1000, "the concurrency quota"),
    "host_speeds": ("even", "even, or recorded for hosts with the speeds of real runs"),
    "new_connection_seconds": (NEW_CONNECTION_SECONDS, "the handshakes of a connection"),
    "max_one_level_shards": (MAX_ONE_LEVEL_SHARD_COUNT, "the largest grid with one level"),
    "input_gb": (400.0, "training logs"),
    "holdout_gb": (1.0, "holdout logs"),
    "chunk_mb": (8.4, "one read of the logs"),
    "read_ahead_mb": (0.0, "the logs downloaded before they are parsed; 0 means the toy reader"),
    "parsed_fraction": (1.0, "with that option, the size of the parsed rows relative to the logs"),
    "contribution_mb": (4.0, "per shard and round"),
    "partial_sum_mb": (1.5, "per task and round"),
    "slice_mb": (1.6, "one slice object"),
    "delta_mb": (7.4, "the deltas of all slices in one round"),
    "checkpoint_interval": (1, "the rounds from one checkpoint to the next"),
    "response_mb": (0.0, "the rows of a shard's working set; 0 means the broadcast update"),
    "request_mb": (0.0, "the keys of those rows"),
    "union_factor": (1.0, "the keys of a shard group, relative to those of a shard"),
    "list_seconds": (0.0, "CPU time to list the keys of one shard and round"),
    "gather_seconds": (0.0, "CPU time of an owner's responses"),
    "relay_seconds": (0.0, "CPU time of a relay"),
    "import_seconds": (0.8, "CPU time to load the kernels"),
    "create_replica_seconds": (0.5, "CPU time to create version 0"),
    "parse_seconds": (0.4, "CPU time to receive and parse the rows of one shard and round"),
    "train_seconds": (0.6, "CPU time to train on them"),
    "encode_seconds": (0.08, "CPU time to build a contribution"),
    "sum_seconds": (0.04, "CPU time of a partial sum"),
    "merge_seconds": (0.03, "CPU time of a slice"),
    "apply_seconds": (0.08, "CPU time to apply all deltas, or to create a working set"),
    "byte_scale": (256, "simulated bytes per real byte"),
    "kill_fraction": (0.0, "the fraction of invocations that are killed"),
    "kill_window_seconds": (35.0, "a kill comes at a uniform time up to this long after the start"),
    "pause_seconds": (0.0, "pauses one worker for this long"),
    "pause_at_seconds": (20.0, "the time of the pause"),
    "fault": ("", "one more fault, such as slow_cpu, slow_link or kill_all"),
    "fault_at_seconds": (10.0, "the time of that fault"),
}


def count_parameters(options):
    """With working sets, the slices' size decides what fits in memory, and when a spare is late."""
    if not options.response_mb:
        return 50_000_000
    return max(1000, round(options.slice_mb * 1e6 * options.shards / STATE_BYTES_PER_PARAMETER))


def create_scenario(options):
    names = [field.name for field in dataclasses.fields(Workload)]
    workload = Workload(
        input_bytes=options.input_gb * 1e9 / options.shards / options.rounds,
        holdout_bytes=options.holdout_gb * 1e9 / options.shards,
        chunk_bytes=options.chunk_mb * 1e6,
        contribution_bytes=options.contribution_mb * 1e6,
        partial_sum_bytes=options.partial_sum_mb * 1e6,
        slice_bytes=options.slice_mb * 1e6,
        delta_bytes=options.delta_mb * 1e6 / options.shards,
        request_bytes=options.request_mb * 1e6,
        response_bytes=options.response_mb * 1e6,
        parameter_count=count_parameters(options),
        **{name: getattr(options, name) for name in names if name in OPTIONS},
    )
    kills = Fault(
        "kill",
        methods=("start",),
        probability=options.kill_fraction,
        max_count=float("inf"),
        max_delay_seconds=options.kill_window_seconds,
    )
    pause = Fault("pause", seconds=options.pause_seconds, at_seconds=options.pause_at_seconds)
    faults = [kills, pause] if options.pause_seconds else [kills]
    if options.fault:
        faults.append(Fault(options.fault, at_seconds=options.fault_at_seconds))
    return Scenario(
        seed=options.seed,
        model="sized",
        workload=workload,
        shard_count=options.shards,
        worker_count=options.workers,
        round_count=options.rounds,
        checkpoint_interval=options.checkpoint_interval,
        has_working_sets=options.response_mb > 0,
        max_one_level_shard_count=options.max_one_level_shards,
        memory_mb=options.memory_mb,
        lifetime_seconds=options.lifetime_seconds,
        limits=LimitsConfig(max_cost_usd=100),
        bucket_count=options.buckets,
        input_bucket_count=options.input_buckets,
        bucket_bytes_per_second=options.bucket_mb_per_second * 1e6,
        concurrency_quota=options.quota,
        has_recorded_speeds={"even": False, "recorded": True}[options.host_speeds],
        new_connection_seconds=options.new_connection_seconds,
        faults=tuple(faults),
        fault_end_seconds=float("inf"),
        max_resume_count=0,
    )


def run_simulation(options):
    with install_schedule(options):
        return simulate(create_scenario(options))


def print_rounds(world):
    print("round   end s  seconds     GET   PUT    503  functions $  requests $")
    for index, (before, after) in enumerate(pairwise(world.commit_snapshots), 1):
        old = before.usage.requests
        new = after.usage.requests
        old_cost = compute_cost(before.usage)
        new_cost = compute_cost(after.usage)
        print(
            f"{index:5} {after.time:7.2f} {after.time - before.time:8.2f} {new.get - old.get:7} "
            f"{new.put - old.put:5} {new.throttled - old.throttled:6} "
            f"{new_cost.functions - old_cost.functions:12.4f} "
            f"{new_cost.requests - old_cost.requests:11.4f}"
        )


def print_requests(request_counts):
    rows = defaultdict(Counter)
    for (kind, method, status), count in request_counts.items():
        if status >= 500:
            rows[kind]["5xx"] += count
        elif method in ("get", "head"):
            rows[kind]["404" if status == 404 else method] += count
        elif method != "delete":
            rows[kind]["put"] += count
    print("\nobject            GET    HEAD     404  PUT+LIST     5xx        $")
    for kind, row in sorted(rows.items()):
        usd = (row["get"] + row["head"] + row["404"]) * USD_PER_GET + row["put"] * USD_PER_PUT
        counts = f"{row['get']:7} {row['head']:7} {row['404']:7} {row['put']:9} {row['5xx']:7}"
        print(f"{kind:13} {counts} {usd:8.4f}")


def print_spans(world, round_indices):
    """Print when each activity starts and ends, relative to the previous commit."""
    for round_index in round_indices:
        origin = world.commit_snapshots[round_index - 1].time
        spans = defaultdict(list)
        for runtime in world.functions.started:
            offset = runtime.handler_start_time - origin
            for span in runtime.report.spans if runtime.report else ():
                if span.round_index == round_index:
                    times = span.start_seconds + offset, span.end_seconds + offset
                    spans[span.activity].append(times)
        print(f"\nround {round_index:<3}             count  start p50  end p50  end max  mean s")
        for activity, times in sorted(
            spans.items(), key=lambda item: statistics.median_low(item[1])
        ):
            starts, ends = zip(*times, strict=True)
            print(
                f"{activity:21} {len(times):5} {statistics.median(starts):10.2f} "
                f"{statistics.median(ends):8.2f} {max(ends):8.2f} "
                f"{statistics.mean(ends) - statistics.mean(starts):7.2f}"
            )


def print_summary(world):
    usage = world.take_snapshot().usage
    workers = world.functions.started
    cost = compute_cost(usage)
    exits = Counter(w.report.exit_reason if w.report else "killed" for w in workers if w.invocation)
    print(f"\nexits: {dict(exits)}; faults: {dict(world.faults.counts)}", *world.history.errors[:1])
    print(
        f"simulated: {world.history.final_state} in {world.commit_snapshots[-1].time:.1f} s, "
        f"${cost.total:.3f} at list prices (functions {cost.functions:.3f}, "
        f"requests {cost.requests:.3f}, storage {cost.storage:.3f}), {usage.requests.get} GET, "
        f"{usage.requests.put} PUT, {usage.downloaded_bytes / 1e9:.0f} GB downloaded"
    )


def create_parser():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, (default, description) in OPTIONS.items():
        flag = f"--{name.replace('_', '-')}"
        text = f"{description} (default: {default})"
        parser.add_argument(flag, type=type(default), default=default, help=text)
    parser.add_argument("--spans", type=int, nargs="*", default=[1, 3], help="rounds to detail")
    return parser


def main(**defaults):
    parser = create_parser()
    parser.set_defaults(**defaults)
    options = parser.parse_args()
    world = run_simulation(options)
    print_rounds(world)
    print_requests(world.store.request_counts)
    print_spans(world, [index for index in options.spans if index <= len(world.commit_snapshots)])
    print_summary(world)


if __name__ == "__main__":
    main()
