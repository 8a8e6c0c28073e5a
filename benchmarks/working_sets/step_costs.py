"""Measures the bytes and the CPU time of each task in one round of the fortnight job.

    python -m benchmarks.working_sets.step_costs --max-one-level-shards 64

It needs about 12 GB and three minutes. All figures are means per task.
"""

import argparse
import statistics
import time
from collections import defaultdict

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from benchmarks.working_sets.rows import FORTNIGHT_ROW_COUNT, LABEL, generate_table
from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.core.grid import create_grid
from scatterfit.core.rows import InputSummary, RowBatch
from scatterfit.core.statistics import Statistics, sum_statistics
from scatterfit.models.factory import create_model
from scatterfit.models.interface.defaults import resolve_model


def generate_batch(start, row_count):
    table = generate_table(start, row_count)
    columns = []
    for index, column in enumerate(table.drop_columns(LABEL).columns):
        if pa.types.is_integer(column.type):
            values = column.to_numpy()
        else:
            values = pc.index_in(column, column.unique().sort()).to_numpy()
        mixed = (values.astype(np.uint64) + np.uint64(index << 40)) * np.uint64(0x9E3779B97F4A7C15)
        columns.append((mixed ^ mixed >> 29) * np.uint64(0xBF58476D1CE4E5B9) >> 32)
    labels = table[LABEL].to_numpy().astype(np.float32)
    return RowBatch(labels, np.stack(columns, axis=1).astype(np.uint32))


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
            arguments = ([batches[index]], index, history)
            contributions.append(self.measure_call(working_set.train_shard, *arguments))
        history.append(sum_statistics(part.statistics for part in contributions))
        sections = [part.sections for part in contributions]
        for index, inputs in enumerate(self.send_to_owners(sections, self.model.sum_sections)):
            arguments = (index, self.states[index], inputs, history)
            self.states[index], _ = self.measure_call(self.model.merge_slice, *arguments)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--type", default="deepfm")
    parser.add_argument("--parameter-count", type=int, default=1_000_000_000)
    parser.add_argument("--shard-count", type=int, default=64)
    parser.add_argument("--round-count", type=int, default=128)
    parser.add_argument("--max-one-level-shards", type=int, default=32)
    options = parser.parse_args()
    row_count = FORTNIGHT_ROW_COUNT // options.shard_count // options.round_count
    batches = [generate_batch(i * row_count, row_count) for i in range(options.shard_count)]
    first = batches[0]
    summary = InputSummary(
        first.hashes.shape[1], 0, FORTNIGHT_ROW_COUNT, float(first.labels.mean())
    )
    configs = resolve_model(
        ModelConfig(type=options.type, parameter_count=options.parameter_count),
        TrainingConfig(shard_count=options.shard_count, round_count=options.round_count),
        summary,
    )
    grid = create_grid(options.shard_count, options.max_one_level_shards)
    meter = RoundMeter(create_model(*configs, summary, grid), grid)
    history = [Statistics()]  # Stands for the pilot round.
    for _ in range(2):  # The second round finds no initial row, which a response would omit.
        meter.seconds.clear()
        meter.sizes.clear()
        meter.run_round(batches, history)
    print(f"{row_count:,} rows and {len(np.unique(first.hashes)):,} distinct hashes per shard")
    for name, seconds in meter.seconds.items():
        size = statistics.mean(meter.sizes.get(name, [0]))
        print(f"{name:20} {statistics.mean(seconds):6.3f} s {size / 1e6:6.1f} MB")


if __name__ == "__main__":
    main()
