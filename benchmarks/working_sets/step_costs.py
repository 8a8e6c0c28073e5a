"""Measures the bytes and the CPU time of each task in a round of the fortnight job.

    python -m benchmarks.working_sets.step_costs              # 10 GB and three minutes.
    python -m benchmarks.working_sets.step_costs --scale 50 --trained-round-count 96

The first command gives the CPU times. A response's size depends on how far its rows are trained, so
the second one runs all rounds, with the rows, the ids and the table divided by 50. All figures are
means per task.
"""

import argparse
import statistics
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import numpy as np

from benchmarks.working_sets.rows import FORTNIGHT_ROW_COUNT, generate_batch
from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.core.concurrency import get_core_count
from scatterfit.core.grid import create_grid
from scatterfit.core.memory import retain_freed_memory
from scatterfit.core.rows import HeadSummary, InputSummary, RowOverlap
from scatterfit.core.statistics import Statistics, sum_statistics
from scatterfit.models.factory import create_model
from scatterfit.models.interface.defaults import resolve_model

REPORTED_ROUND_COUNT = 4


class RoundMeter:
    """Runs the tasks of all shards in turn."""

    def __init__(self, model, grid):
        self.model, self.grid = model, grid
        self.states = [None] * grid.shard_count
        self.seconds, self.sizes = defaultdict(list), defaultdict(list)

    def measure_call(self, function, *arguments):
        start_time = time.process_time()
        result = function(*arguments)
        self.seconds[function.__name__].append(time.process_time() - start_time)
        if isinstance(sections := getattr(result, "sections", result), list):
            self.sizes[function.__name__].append(sum(map(len, sections)))
        return result

    def measure_training(self, batch):
        """The rest of the time of `train_shard` follows its last row, and is the encoding."""
        start_time = time.process_time()
        yield batch
        self.seconds["its training"].append(time.process_time() - start_time)

    def send_to_owners(self, outputs, combine):
        """Return the inputs of each owner, given the sections of each shard."""
        if self.grid.is_two_level:
            outputs = [
                [
                    section
                    for column in enumerate(zip(*(outputs[i] for i in shards), strict=True))
                    for section in self.measure_call(combine, *column)
                ]
                for shards in self.grid.shard_groups
            ]
        return list(zip(*outputs, strict=True))

    def pull_rows(self, batches):
        model, grid = self.model, self.grid
        requests = [self.measure_call(model.list_keys, [batch]) for batch in batches]
        owner_inputs = self.send_to_owners(requests, model.unite_requests)
        rows = [
            self.measure_call(model.gather_rows, index, state and state.parameters, inputs)
            for index, (state, inputs) in enumerate(zip(self.states, owner_inputs, strict=True))
        ]
        if not grid.is_two_level:
            return list(zip(*rows, strict=True))
        responses = []
        for group_index, shards in enumerate(grid.shard_groups):
            columns = [
                self.measure_call(
                    model.split_responses,
                    column,
                    [rows[index][group_index] for index in slices],
                    [requests[index][column] for index in shards],
                )
                for column, slices in enumerate(grid.slice_groups)
            ]
            responses += zip(*columns, strict=True)
        return responses

    def run_round(self, batches, history):
        contributions = []
        for index, responses in enumerate(self.pull_rows(batches)):
            working_set = self.measure_call(self.model.create_working_set, responses)
            arguments = (self.measure_training(batches[index]), index, history)
            contributions.append(self.measure_call(working_set.train_shard, *arguments))
        history.append(sum_statistics(part.statistics for part in contributions))
        sections = [part.sections for part in contributions]
        for index, inputs in enumerate(self.send_to_owners(sections, self.model.sum_sections)):
            arguments = (index, self.states[index], inputs, history)
            self.states[index], _ = self.measure_call(self.model.merge_slice, *arguments)


def generate_batches(options, round_index):
    total_count = FORTNIGHT_ROW_COUNT // options.scale
    row_count = total_count // options.shard_count // options.round_count

    def generate_shard(shard_index):
        start = (round_index * options.shard_count + shard_index) * row_count
        batch = generate_batch(start, row_count, options.negative_rate, total_count)
        return batch if options.type == "deepfm" else replace(batch, label_flags=None)

    with ThreadPoolExecutor(get_core_count()) as executor:
        return list(executor.map(generate_shard, range(options.shard_count)))


def create_meter(options, first):
    """The model takes the sampled rows for its whole input."""
    click_rate = float(first.labels.mean())
    heads = ()
    if first.label_flags is not None:
        conversion_rate = float(first.label_flags[first.labels > 0, 1].mean())
        heads = HeadSummary(click_rate, 1.0), HeadSummary(conversion_rate, click_rate)
    summary = InputSummary(
        field_count=first.hashes.shape[1],
        numeric_count=0,
        row_count=first.row_count * options.shard_count * options.round_count,
        positive_rate=click_rate,
        heads=heads,
        conditional_label_indices=(1,) * bool(heads),
        overlap=RowOverlap(float((first.hashes[1:] == first.hashes[:-1]).sum(axis=1).mean()), 0.0),
    )
    configs = resolve_model(
        ModelConfig(type=options.type, parameter_count=options.parameter_count // options.scale),
        TrainingConfig(shard_count=options.shard_count, round_count=options.round_count),
        summary,
    )
    grid = create_grid(options.shard_count, options.max_one_level_shards)
    return RoundMeter(create_model(*configs, summary, grid), grid)


def print_round(meter, round_index, batch):
    hash_count = len(np.unique(batch.hashes))
    print(f"round {round_index}: {batch.row_count:,} rows and {hash_count:,} hashes per shard")
    for name, seconds in meter.seconds.items():
        size = statistics.mean(meter.sizes.get(name, [0]))
        print(f"  {name:20} {statistics.mean(seconds):6.3f} s {size / 1e6:7.3f} MB", flush=True)


def create_parser():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--type", default="deepfm")
    parser.add_argument("--parameter-count", type=int, default=1_000_000_000)
    parser.add_argument("--shard-count", type=int, default=16)
    parser.add_argument("--round-count", type=int, default=96)
    parser.add_argument("--negative-rate", type=float, default=0.25)
    parser.add_argument("--scale", type=int, default=1)
    parser.add_argument("--trained-round-count", type=int, default=3)
    parser.add_argument("--max-one-level-shards", type=int, default=64)
    return parser


def main():
    options = create_parser().parse_args()
    retain_freed_memory()  # As a worker does.
    meter = create_meter(options, generate_batches(options, 0)[0])
    history = [Statistics()]  # Stands for the pilot round.
    last_index = min(options.trained_round_count, options.round_count)
    interval = max(options.round_count // REPORTED_ROUND_COUNT, 1)
    for round_index in range(2, last_index + 1):
        meter.seconds.clear()
        meter.sizes.clear()
        batches = generate_batches(options, round_index - 1)
        meter.run_round(batches, history)
        if round_index == last_index or round_index % interval == 0:
            print_round(meter, round_index, batches[0])


if __name__ == "__main__":
    main()
