"""Simulates the time and the bill of a keyed exchange whose payloads have a label join's sizes.

Run it from the repository root: `python -m benchmarks.simulate_keyed_exchange --help`.
"""

import argparse
import os
from unittest.mock import patch

from msgspec.structs import replace

from scatterfit.core.billing import compute_cost
from scatterfit.planner.join import SLOT_MARGIN
from scatterfit.preparation.keyed_exchange import Answer, Split
from scatterfit.protocol.topology import Step
from scatterfit.worker.rounds.slow_sources import SLOW_RATIO
from simulation.inputs import InputFiles
from simulation.resources import Link
from simulation.scenario import Scenario, Workload
from simulation.spec import create_spec
from simulation.stages import DuplicateSearchRound
from simulation.world import World, simulate

BYTE_SCALE = 512
# The sizes and the times per record of `benchmarks.join_workers`.
RECORD_SIZE = 13.3
REPLY_BYTES_PER_ROW = 0.15
INPUT_BYTES_PER_ROW = 38
"""The stored key and time."""
SPLIT_SECONDS_PER_ROW = 0.055e-6
OWNER_SECONDS_PER_ROW = 0.05e-6
INPUT_BUCKET_COUNT = 16
FAST_BUCKET_BYTES_PER_SECOND = 1e12


class SizedExchange:
    """Sends zeros."""

    def __init__(self, runtime, shard_count, task_row_count):
        self._runtime = runtime
        self._shard_count = shard_count
        self._row_count = task_row_count

    def split_rows(self, source_index, batches):
        return Split(self._create_parts(RECORD_SIZE), b"")

    def reply_to_sources(self, owner_index, records):
        self._runtime.charge_cpu(OWNER_SECONDS_PER_ROW * self._row_count)
        return self._create_parts(REPLY_BYTES_PER_ROW)

    def combine_replies(self, source_index, retained, replies):
        return Answer(b"", b"".join(replies))

    def revise_input(self, summaries):
        return None

    def _create_parts(self, row_size):
        size = round(row_size * self._row_count / self._shard_count / BYTE_SCALE)
        return [bytes(size)] * self._shard_count


def simulate_exchange(options):
    task_row_count = options.row_count / options.shard_count
    task_size = RECORD_SIZE * task_row_count
    sizes = {Step.KEYS: SLOT_MARGIN * RECORD_SIZE, Step.REPLIES: REPLY_BYTES_PER_ROW}
    sizes = {step: int(size * task_row_count / BYTE_SCALE) for step, size in sizes.items()}

    def create_sized_spec(*arguments):
        spec = create_spec(*arguments)
        return replace(spec, stages=(replace(spec.stages[0], output_sizes=sizes), *spec.stages[1:]))

    def create_exchange(self):
        return SizedExchange(self._worker.runtime, options.shard_count, task_row_count)

    def select_file(self, chunk):
        """As in a real stream, the files of a source and of its neighbors share a bucket."""
        return self.files[chunk.label[1] * len(self.files) // options.shard_count]

    def run_to_first_commit(world):
        rates = {"logs-5": options.slow_input_mb_s, "bucket-3": options.slow_store_mb_s}
        for bucket, rate in rates.items():
            if rate:
                world.store.bucket_links[bucket] = Link(world.loop, rate * 1e6)
        submitter = world.clients.start_all()
        world.loop.run_until(lambda: world.commit_snapshots or submitter.done(), 900)

    has_slow_bucket = options.slow_input_mb_s or options.slow_store_mb_s
    workload = Workload(
        byte_scale=BYTE_SCALE,
        input_bytes=INPUT_BYTES_PER_ROW * task_row_count,
        chunk_bytes=8e6,
        import_seconds=1.0,
        parse_seconds=options.parse_ns * 1e-9 * task_row_count,
        train_seconds=SPLIT_SECONDS_PER_ROW * task_row_count,
    )
    scenario = Scenario(
        seed=options.seed,
        model="sized",
        workload=workload,
        shard_count=2,
        exchange_fleet=(options.worker_count, options.memory_mb),
        exchange_shard_count=options.shard_count,
        round_count=1,
        bucket_count=options.bucket_count,
        input_bucket_count=INPUT_BUCKET_COUNT,
        bucket_bytes_per_second=FAST_BUCKET_BYTES_PER_SECOND if has_slow_bucket else 0,
        has_recorded_speeds=options.host_speeds == "recorded",
        has_phases=options.phases,
        constants={
            "scatterfit.protocol.outputs.MIN_SLOT_SIZE": 1024 // BYTE_SCALE,
            "scatterfit.worker.rounds.slow_sources.SLOW_RATIO": options.slow_ratio,
        },
    )
    with (
        patch("simulation.clients.create_spec", create_sized_spec),
        patch.object(DuplicateSearchRound, "create_exchange", create_exchange),
        patch.object(DuplicateSearchRound, "estimate_task_size", lambda _: task_size),
        patch.object(InputFiles, "select_file", select_file),
        patch.object(World, "run_to_end", run_to_first_commit),
    ):
        return simulate(scenario)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--row-count", type=float, default=5.17e9, help="with the events")
    parser.add_argument("--worker-count", type=int, default=100)
    parser.add_argument("--shard-count", type=int, default=200)
    parser.add_argument("--memory-mb", type=int, default=1024)
    parser.add_argument("--bucket-count", type=int, default=8, help="for the run's objects")
    parser.add_argument("--phases", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--host-speeds", default="even", choices=["even", "recorded"])
    parser.add_argument("--slow-input-mb-s", type=float, help="of one of 16 input buckets")
    parser.add_argument("--slow-store-mb-s", type=float, help="of one of 8 buckets of the run")
    parser.add_argument("--parse-ns", type=float, default=220, help="CPU per row to read the logs")
    parser.add_argument(
        "--slow-ratio", type=float, default=SLOW_RATIO, help="inf repeats no source"
    )
    parser.add_argument("--seed", type=int, default=0)
    world = simulate_exchange(parser.parse_args())
    time, usage, request_counts = world.commit_snapshots[0]
    cost = compute_cost(replace(usage, short_lived_bytes=usage.stored_bytes))
    print(f"version 0 after {time:.1f} s and ${cost.total:.3f} (simulated)")
    print(f"{usage.invocation_count} invocations, {usage.requests}, {cost}")
    start_times = {}
    for runtime in world.functions.started:
        if runtime.invocation:
            start_times.setdefault(runtime.invocation.launch_epoch, round(runtime.start_time, 1))
    print(f"launches at {list(start_times.values())} s")
    print(request_counts.most_common(24), flush=True)
    os._exit(0)  # The simulated workers are still running.


if __name__ == "__main__":
    main()
