"""Holdout log losses of the base rate and of sequential passes over the Calder logs, as JSON lines.

    python -m benchmarks.calder_baseline --seed 20270107

All passes share one generation of the rows, and no file is written. A pass takes about 12 minutes
of one core, and so does the generation.
"""

import argparse
import json
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from queue import Queue

from benchmarks.calder_logs import estimate_row_count
from benchmarks.quality.workloads import (
    BATCH_ROW_COUNT,
    HOLDOUT_ROW_COUNT,
    create_reader,
    describe_holdout,
    generate_batches,
)
from scatterfit.config.data import DataConfig
from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.core.grid import create_grid
from scatterfit.core.rows import InputSummary
from scatterfit.models.factory import create_model
from scatterfit.models.interface.defaults import resolve_model
from scatterfit.reference import run_rounds
from scatterfit.synthetic.workload import Workload

MODEL = ModelConfig(parameter_count=50_000_000)
RATE_SCALES = ((1, 1), (0.7, 0.7), (1, 1.4), (0.7, 1))
"""Multiples of the default linear and factor learning rates."""
QUEUED_BATCH_COUNT = 16
GENERATOR_THREAD_COUNT = 3


def iterate_batches(workload, row_count):
    def generate_batch(start):
        rows = range(start, min(start + BATCH_ROW_COUNT, row_count))
        return next(generate_batches(workload, rows, row_count))

    pending = deque()
    with ThreadPoolExecutor(GENERATOR_THREAD_COUNT) as executor:
        for start in range(0, row_count, BATCH_ROW_COUNT):
            pending.append(executor.submit(generate_batch, start))
            if len(pending) == QUEUED_BATCH_COUNT:
                yield pending.popleft().result()
        yield from (future.result() for future in pending)


def train_sequentially(workload, row_count, scales, batches):
    summary = InputSummary(
        workload.field_count, workload.numeric_field_count, row_count, workload.click_rate
    )
    _, defaults = resolve_model(MODEL, TrainingConfig(shard_count=1), summary)
    rates = {
        "linear_learning_rate": scales[0] * defaults.linear_learning_rate,
        "factor_learning_rate": scales[1] * defaults.factor_learning_rate,
    }
    config, training = resolve_model(
        MODEL, TrainingConfig(shard_count=1, round_count=1, **rates), summary
    )
    grid = create_grid(1)
    model = create_model(config, training, summary, grid)
    readers = lambda *_: batches, create_reader(workload, HOLDOUT_ROW_COUNT, True)
    result = run_rounds(model, training, grid, *readers, 1, DataConfig(train=()))
    return {**rates, "log_loss": result.metrics.log_loss}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, required=True, help="of the logs")
    parser.add_argument("--input-gb", type=float, default=400)
    parser.add_argument("--pass-count", type=int, default=len(RATE_SCALES))
    arguments = parser.parse_args()
    workload = Workload(seed=arguments.seed)
    row_count = estimate_row_count(arguments.seed, arguments.input_gb * 1e9)
    base_loss, _ = describe_holdout(workload, HOLDOUT_ROW_COUNT)
    print(json.dumps({"row_count": row_count, "base_rate_log_loss": base_loss}), flush=True)
    queues = {scales: Queue(QUEUED_BATCH_COUNT) for scales in RATE_SCALES[: arguments.pass_count]}
    with ThreadPoolExecutor(len(queues)) as executor:
        passes = [
            executor.submit(train_sequentially, workload, row_count, scales, iter(queue.get, None))
            for scales, queue in queues.items()
        ]
        for batch in iterate_batches(workload, row_count):
            for queue in queues.values():
                queue.put(batch)
        for queue in queues.values():
            queue.put(None)
        for future in passes:
            print(json.dumps(future.result()))


if __name__ == "__main__":
    main()
