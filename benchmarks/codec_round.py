"""Bytes and CPU time of one worker in one round, without a store.

    python benchmarks/codec_round.py [--shard-count 300] [--variant float32] [--type linear]

One shard group is trained on generated rows. Its partial sums stand in for those of all groups.
"""

import argparse
import json
import math
import resource
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from statistics import median

from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.core.grid import Grid, create_grid
from scatterfit.core.memory import retain_freed_memory
from scatterfit.core.model import Model
from scatterfit.core.rows import Columns, InputSummary, RowBatch
from scatterfit.core.statistics import sum_statistics
from scatterfit.data.formats.delimited.criteo import parse_lines
from scatterfit.exchange.columns import EncodingSettings
from scatterfit.models.factory import compile_kernels, create_model
from scatterfit.models.interface.defaults import resolve_model
from scatterfit.synthetic.rows import generate_text
from scatterfit.synthetic.workload import Workload

BATCH_ROW_COUNT = 20_000
DEVIATION = math.sqrt(Workload().click_rate * (1 - Workload().click_rate))
VARIANTS = {
    "float32": EncodingSettings(is_quantized=False),
    **{f"bits-{count}": EncodingSettings(vector_bit_count=count) for count in (8, 4, 2)},
    "short-mantissas": EncodingSettings(has_short_mantissas=True),
    "bfloat16": EncodingSettings(has_bfloat16_values=True),
    **{f"sample-{k}": EncodingSettings(sampling_threshold=k * DEVIATION) for k in (0.5, 1, 2)},
    **{f"delta-{k}": EncodingSettings(delta_row_fraction=k) for k in (0.2, 0.1, 0.05)},
}
"""Each changes one setting of plain 4-bit quantization. "default" is what a job uses."""


def generate_batches(
    workload: Workload, rows: range, total_row_count: int, is_holdout: bool = False
) -> Iterator[RowBatch]:
    columns = Columns(workload.field_count, workload.numeric_field_count)
    for start in rows[::BATCH_ROW_COUNT]:
        row_count = min(BATCH_ROW_COUNT, rows.stop - start)
        text = generate_text(workload, start, row_count, total_row_count, is_holdout)
        yield parse_lines(text, columns)


def summarize_workload(workload: Workload, row_count: int) -> InputSummary:
    return InputSummary(
        workload.field_count, workload.numeric_field_count, row_count, workload.click_rate
    )


def create_workload_model(
    arguments: argparse.Namespace,
) -> tuple[Model, Grid, Workload, InputSummary]:
    shard_count = arguments.shard_count
    workload = Workload(seed=5)
    summary = summarize_workload(workload, 12 * shard_count * arguments.row_count)
    grid = create_grid(shard_count)
    configs = resolve_model(
        ModelConfig(type=arguments.type, parameter_count=arguments.parameter_count),
        TrainingConfig(shard_count=shard_count, round_count=12),
        summary,
    )
    compile_kernels(configs[0])
    encoding = VARIANTS.get(arguments.variant)
    return create_model(*configs, summary, grid, encoding), grid, workload, summary


def measure_round(arguments: argparse.Namespace) -> dict:
    retain_freed_memory()
    model, grid, workload, summary = create_workload_model(arguments)
    row_count = arguments.row_count
    seconds = defaultdict(list)

    @contextmanager
    def record_time(step: str) -> Iterator[None]:
        start = time.perf_counter()
        yield
        seconds[step].append(time.perf_counter() - start)

    def iterate_batches(batches: list[RowBatch], step_ends: list[float]) -> Iterator[RowBatch]:
        with record_time("train"):
            yield from batches
        step_ends.append(time.perf_counter())

    with record_time("create version 0"):
        replica = model.create_replica()
        assert replica.learner.arrays  # Fills the table, as in every round after the first.
    contributions = []
    training_ends = []
    for shard_index in grid.shard_groups[0]:
        rows = range(shard_index * row_count, (shard_index + 1) * row_count)
        batches = iterate_batches(
            list(generate_batches(workload, rows, summary.row_count)), training_ends
        )
        contributions.append(replica.train_shard(batches, shard_index, []))
        seconds["restore and encode"].append(time.perf_counter() - training_ends[-1])
    history = [sum_statistics([part.statistics for part in contributions] * len(grid.shard_groups))]
    inputs = [
        [part.sections[index] for part in contributions] for index in range(len(grid.slice_groups))
    ]
    sizes = {"contribution up": sum(map(len, contributions[0].sections))}
    sizes["sections down"] = sum(map(len, inputs[-1]))
    if grid.is_two_level:
        partial_sums = []
        for index, sections in enumerate(inputs):
            with record_time("sum sections"):
                partial_sums += (output := model.sum_sections(index, sections))
        inputs = [[partial_sum] * len(grid.shard_groups) for partial_sum in partial_sums]
        sizes["partial sums up"] = sum(map(len, output))
        sizes["partial sums down"] = sum(map(len, inputs[-1]))
    deltas = []
    for index, sections in enumerate(inputs):
        parent, _ = model.merge_slice(index, None, sections, history)
        with record_time("merge slice"):
            state, delta = model.merge_slice(index, parent, sections, history * 2)
        deltas.append(delta)
    sizes["slice up"] = len(delta) + len(state.parameters) + len(state.optimizer_state)
    sizes["deltas down"] = sum(map(len, deltas))
    for _ in range(3):
        with record_time("apply all deltas"):
            for index, delta in enumerate(deltas):
                replica.apply_delta(index, delta)
    usage = resource.getrusage(resource.RUSAGE_SELF)
    return {
        "megabytes": {name: round(size / 1e6, 2) for name, size in sizes.items()},
        "total_megabytes": round(sum(sizes.values()) / 1e6, 1),
        "median_milliseconds": {step: round(1e3 * median(s), 1) for step, s in seconds.items()},
        "user_and_system_seconds": [round(usage.ru_utime, 1), round(usage.ru_stime, 1)],
    }


def create_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--shard-count", type=int, default=300)
    parser.add_argument("--row-count", type=int, default=460_000, help="per shard and round")
    parser.add_argument("--parameter-count", type=int, default=50_000_000)
    parser.add_argument("--type", default="fm")
    parser.add_argument("--variant", choices=["default", *VARIANTS], default="default")
    return parser


if __name__ == "__main__":
    print(json.dumps(measure_round(create_parser(__doc__).parse_args())))
