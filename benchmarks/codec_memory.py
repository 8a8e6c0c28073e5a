"""Peak memory of one worker's computation, with a full prefetch buffer and without a store.

    python benchmarks/codec_memory.py [--shard-count 8] [--type linear] [--row-count N]

The worker's own sections and delta stand in for those of the other shards.
"""

import argparse
import resource

import numpy as np
from codec_round import create_parser, create_workload_model, generate_batches

from scatterfit.config.job import ResolvedJob, load_job
from scatterfit.config.model import resolve_training
from scatterfit.config.section import extend_section
from scatterfit.core.memory import retain_freed_memory
from scatterfit.worker.budget import plan_memory_budget

MEMORY_MB = 3008


def copy_payloads(payload: bytes, count: int) -> list[bytearray]:
    return [bytearray(payload) for _ in range(count)]


def measure_peak_megabytes(arguments: argparse.Namespace) -> float:
    retain_freed_memory()
    model, grid, workload, summary = create_workload_model(arguments)
    job = {"data": {"train": "logs"}, "training": {"shard_count": arguments.shard_count}}
    loaded_job = load_job(job)
    training = resolve_training(loaded_job.training, round_count=1)
    budget = plan_memory_budget(
        extend_section(loaded_job, ResolvedJob, training=training), 1, MEMORY_MB
    )
    prefetched_rows = np.ones(budget.prefetch_bytes, np.uint8)
    replica = model.create_replica()
    state = None
    history = []
    for round_index in range(2):
        rows = range(round_index * arguments.row_count, (round_index + 1) * arguments.row_count)
        result = replica.train_shard(
            generate_batches(workload, rows, summary.row_count), 0, history
        )
        history.append(result.statistics)
        inputs = copy_payloads(result.sections[0], len(grid.shard_groups[0]))
        del result
        if grid.is_two_level:
            inputs = copy_payloads(model.sum_sections(0, inputs)[0], len(grid.shard_groups))
        state, delta = model.merge_slice(0, state, inputs, history)
        inputs = copy_payloads(delta, grid.shard_count)
        replica.apply_delta(0, inputs[0])
        del inputs
    del prefetched_rows
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024


if __name__ == "__main__":
    print(f"peak memory: {measure_peak_megabytes(create_parser(__doc__).parse_args()):.0f} MB")
