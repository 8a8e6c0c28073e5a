"""Trains on random combinations of workload, shard count and round count, as JSON lines.

python -m benchmarks.quality.stability [--first-seed 0] [--count 200]

A case is bad if the guard fails it, or if its holdout loss is 1% above the base rate's.
"""

import argparse
import json
import math
import os
import random
from concurrent.futures import ProcessPoolExecutor, as_completed

from msgspec.structs import asdict

from benchmarks.quality.workloads import draw_log_uniform, draw_workload, train_model
from scatterfit.config.model import ModelConfig

MAX_ROW_COUNT = 3_000_000


def run_case(seed):
    generator = random.Random(seed)
    workload = draw_workload(generator, seed)
    training = {
        "shard_count": round(draw_log_uniform(generator, 2, 300)),
        "round_count": round(draw_log_uniform(generator, 1, 48)),
    }
    row_count = round(draw_log_uniform(generator, 20_000, MAX_ROW_COUNT))
    model = ModelConfig(type=generator.choice(["fm", "fm", "linear"]), parameter_count=2_000_000)
    result = train_model(workload, row_count, 1, model, 200_000, **training)
    is_failed = math.isinf(result.log_loss)
    ratio = (
        None if is_failed else round(result.log_loss / (result.log_loss + result.improvement), 4)
    )
    case = {"type": model.type, "rows": row_count} | asdict(workload)
    return case | training | {"loss_ratio": ratio, "is_bad": is_failed or ratio > 1.01}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=200)
    parser.add_argument("--process-count", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
    with ProcessPoolExecutor(arguments.process_count) as executor:
        for future in as_completed([executor.submit(run_case, seed) for seed in seeds]):
            print(json.dumps(future.result()), flush=True)
