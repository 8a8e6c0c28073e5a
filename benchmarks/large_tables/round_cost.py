"""Measures one round with working sets: the CPU time and the bytes of each step, per shard.

    python -m benchmarks.large_tables.round_cost 50e6 1e9 --type deepfm

The rows are those of the fortnight job. No table row is initial, which is the worst case.
"""

import argparse
import json
import time
from collections import Counter
from unittest.mock import patch

from benchmarks.large_tables.rows import FIELD_COUNT, iterate_batches
from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.core.grid import create_grid
from scatterfit.core.memory import retain_freed_memory
from scatterfit.core.rows import InputSummary
from scatterfit.core.statistics import Statistics
from scatterfit.exchange.table import TableExchange
from scatterfit.models.factory import compile_kernels, create_model
from scatterfit.models.interface.defaults import resolve_model
from scatterfit.synthetic.streams.workload import StreamWorkload

WORKLOAD = StreamWorkload(row_count=5_000_000_000)
SUMMARY = InputSummary(FIELD_COUNT, 0, WORKLOAD.row_count, 0.04)
HISTORY = [Statistics()] * 8


def build_model(model_type, parameter_count, grid, seed):
    model = ModelConfig(type=model_type, parameter_count=parameter_count)
    training = TrainingConfig(shard_count=grid.shard_count, round_count=128, seed=seed)
    return create_model(*resolve_model(model, training, SUMMARY), SUMMARY, grid)


class Round:
    def __init__(self, model_type, parameter_count, shard_count, shard_row_count):
        self.grid = create_grid(shard_count)
        self.model = build_model(model_type, parameter_count, self.grid, 0)
        self.base = build_model(model_type, parameter_count, self.grid, 1)
        self.shard_row_count = shard_row_count
        self.parameters = [self.create_state(index).parameters for index in range(shard_count)]
        self.totals = Counter()

    def create_state(self, index):
        return self.base.merge_slice(index, None, [], HISTORY)[0]

    def measure_call(self, function, *arguments):
        start_time = time.thread_time()
        result = function(*arguments)
        self.totals[f"{function.__name__}_ms"] += 1000 * (time.thread_time() - start_time)
        if isinstance(result, list):
            self.totals[f"{function.__name__}_mb"] += sum(map(len, result)) / 1e6
        return result

    def relay_rows(self, group_index, requests):
        unions = self.measure_call(self.model.unite_requests, group_index, requests)
        responses = [
            self.measure_call(self.model.gather_rows, index, self.parameters[index], [union])[0]
            for index, union in zip(self.grid.slice_groups[group_index], unions, strict=True)
        ]
        return self.measure_call(self.model.split_responses, group_index, responses, requests)

    def train_group(self, shards):
        """Return the group's partial sum for every slice."""
        count = self.shard_row_count
        rows = [list(iterate_batches(WORKLOAD, k * count, (k + 1) * count)) for k in shards]
        requests = [self.measure_call(self.model.list_keys, batches) for batches in rows]
        responses = [self.relay_rows(*item) for item in enumerate(zip(*requests, strict=True))]
        sections = []
        for index, batches, *pulled in zip(shards, rows, *responses, strict=True):
            working_set = self.measure_call(self.model.create_working_set, pulled)
            result = self.measure_call(working_set.train_shard, batches, index, HISTORY)
            sections.append(result.sections)
        columns = enumerate(zip(*sections, strict=True))
        return [p for item in columns for p in self.measure_call(self.model.sum_sections, *item)]

    def measure_steps(self):
        encode = TableExchange.stream_sections  # Part of `train_shard`.
        with patch.object(TableExchange, encode.__name__, lambda *a: self.measure_call(encode, *a)):
            sums = list(map(self.train_group, self.grid.shard_groups))
        for index, sections in enumerate(zip(*sums, strict=True)):
            # The first merge faults in the pages of the owner's state.
            state, _ = self.model.merge_slice(index, self.create_state(index), sections, HISTORY)
            _, delta = self.measure_call(self.model.merge_slice, index, state, sections, HISTORY)
            self.totals["delta_mb"] += len(delta) / 1e6
        total = sum(value for name, value in self.totals.items() if name.endswith("_ms"))
        self.totals["total_ms"] = total - self.totals["stream_sections_ms"]
        return {
            name: round(value / self.grid.shard_count, 1) for name, value in self.totals.items()
        }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("parameter_counts", type=float, nargs="+")
    parser.add_argument("--type", default="deepfm")
    parser.add_argument("--shard-count", type=int, default=64, help="more than 32")
    parser.add_argument("--shard-row-count", type=int, default=600_000)
    arguments = parser.parse_args()
    retain_freed_memory()
    compile_kernels(ModelConfig(type=arguments.type))
    for count in map(int, arguments.parameter_counts):
        job = Round(arguments.type, count, arguments.shard_count, arguments.shard_row_count)
        print(json.dumps({"parameter_count": count} | job.measure_steps()), flush=True)


if __name__ == "__main__":
    main()
