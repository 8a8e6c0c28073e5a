"""The holdout log loss of default jobs with and without tuning, as JSON lines.

python -m benchmarks.quality.tuning real DIRECTORY [NAME...] [--shard-counts 1 8 32]
python -m benchmarks.quality.tuning crosses [SEED...] [--shard-counts 8 32]
python -m benchmarks.quality.tuning sweep [--first-seed 0] [--count 200]

`real` runs DIRECTORY/NAME/job.toml, which sets nothing but its files and columns. `crosses`
generates 100,000 rows a shard whose truth is sparse crosses, and compares with the best logistic
regression that is given those crosses. `sweep` draws workloads of both generators, sizes and shard
counts. A case is bad if the guard fails it, or if its loss is 1% above that of a constant.
"""

import argparse
import json
import logging
import os
import random
import tempfile
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import msgspec
import pyarrow.parquet as pq

import scatterfit
from benchmarks.quality.sparse_crosses import draw_cross_workload, generate_table
from benchmarks.quality.workloads import draw_log_uniform, draw_workload
from scatterfit.errors import ModelError
from scatterfit.synthetic.rows import generate_text

ROWS_PER_SHARD = 100_000
HOLDOUT_ROW_COUNT = 200_000
LINEAR_RATES = (0.05, 0.1, 0.2, 0.4)


def train_model(data, model_type="fm", **training):
    job = {"data": data, "model": {"type": model_type}, "training": training}
    return scatterfit.train_reference(job)


def get_constant_loss(result):
    return result.metrics.log_loss / result.metrics.normalized_entropy


def compute_share(loss, worst_loss, best_loss):
    return round((worst_loss - loss) / (worst_loss - best_loss), 4)


def report_real_data(directory, names, shard_counts):
    for name in names or sorted(path.parent.name for path in directory.glob("*/job.toml")):
        data = scatterfit.load_job(directory / name / "job.toml").data
        linear_loss = train_model(data, "linear", epoch_count=1).metrics.log_loss
        one_pass_loss = train_model(data, shard_count=1, epoch_count=1).metrics.log_loss
        for shard_count in shard_counts:
            result = train_model(data, shard_count=shard_count)
            untuned = train_model(data, shard_count=shard_count, tune=False)
            loss = result.metrics.log_loss
            yield {
                "name": name,
                "shard_count": shard_count,
                "constant": round(get_constant_loss(result), 5),
                "linear": round(linear_loss, 5),
                "one_pass": round(one_pass_loss, 5),
                "untuned": round(untuned.metrics.log_loss, 5),
                "log_loss": round(loss, 5),
                "retained": compute_share(loss, get_constant_loss(result), one_pass_loss),
                "retained_interactions": compute_share(loss, linear_loss, one_pass_loss),
                "tuned": msgspec.to_builtins(result.tuned),
            }


@contextmanager
def write_cross_logs(workload, row_count):
    """Yield the `[data]` table."""
    with tempfile.TemporaryDirectory() as directory:
        data = {key: f"{directory}/{key}.parquet" for key in ("train", "holdout")}
        pq.write_table(generate_table(workload, row_count), data["train"], row_group_size=100_000)
        pq.write_table(generate_table(workload, HOLDOUT_ROW_COUNT, True), data["holdout"])
        yield data | {"categorical": workload.names}


@contextmanager
def write_factor_logs(workload, row_count):
    """Yield the `[data]` table."""
    with tempfile.TemporaryDirectory() as directory:
        data = {key: f"{directory}/{key}.tsv" for key in ("train", "holdout")}
        for key, count in (("train", row_count), ("holdout", HOLDOUT_ROW_COUNT)):
            Path(data[key]).write_bytes(generate_text(workload, 0, count, count, key == "holdout"))
        keys = ("numeric_field_count", "categorical_field_count")
        yield data | {key: getattr(workload, key) for key in keys}


def report_crosses(seeds, shard_counts):
    for seed in seeds or range(100, 105):
        workload = draw_cross_workload(seed)
        for shard_count in shard_counts:
            with write_cross_logs(workload, shard_count * ROWS_PER_SHARD) as data:
                informed = data | {"crosses": workload.cross_names}
                informed_loss = min(
                    train_model(
                        informed, "linear", shard_count=1, linear_learning_rate=rate, tune=False
                    ).metrics.log_loss
                    for rate in LINEAR_RATES
                )
                results = {
                    "untuned": train_model(data, shard_count=shard_count, tune=False),
                    "sequential": train_model(data, shard_count=1, epoch_count=1),
                    "tuned": train_model(data, shard_count=shard_count),
                }
            bounds = get_constant_loss(results["tuned"]), informed_loss
            found = set(map(frozenset, results["tuned"].tuned.crosses))
            yield {
                "seed": seed,
                "shard_count": shard_count,
                "true_crosses": len(workload.crosses),
                "found_crosses": len(found & set(map(frozenset, workload.cross_names))),
                "selected_crosses": len(found),
            } | {
                f"{name}_share": compute_share(result.metrics.log_loss, *bounds)
                for name, result in results.items()
            }


def run_case(seed):
    logging.disable(logging.WARNING)
    generator = random.Random(seed)
    row_count = round(draw_log_uniform(generator, 20_000, 1_000_000))
    shard_count = round(draw_log_uniform(generator, 1, 32))
    model_type = generator.choice(["fm", "fm", "fm", "linear"])
    case = {"seed": seed, "type": model_type, "rows": row_count, "shard_count": shard_count}
    if seed % 2:
        logs = write_cross_logs(draw_cross_workload(seed), row_count)
    else:
        logs = write_factor_logs(draw_workload(generator, seed), row_count)
    with logs as data:
        try:
            result = train_model(data, model_type, shard_count=shard_count)
        except ModelError as error:
            return case | {"is_bad": True, "error": str(error)}
        tuned = result.tuned
        ratio = untuned_ratio = result.metrics.normalized_entropy
        if tuned and (tuned.crosses or tuned.get_training_values()):
            untuned = train_model(data, model_type, shard_count=shard_count, tune=False)
            untuned_ratio = untuned.metrics.normalized_entropy
    return case | {
        "loss_ratio": round(ratio, 4),
        "untuned_ratio": round(untuned_ratio, 4),
        "is_bad": ratio > 1.01,
        "tuned": msgspec.to_builtins(tuned),
    }


def report_sweep(first_seed, count, process_count):
    with ProcessPoolExecutor(process_count) as executor:
        yield from executor.map(run_case, range(first_seed, first_seed + count))


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    real = commands.add_parser("real")
    real.set_defaults(report=report_real_data)
    real.add_argument("directory", type=Path)
    real.add_argument("names", nargs="*")
    real.add_argument("--shard-counts", type=int, nargs="+", default=[1, 8, 32])
    crosses = commands.add_parser("crosses")
    crosses.set_defaults(report=report_crosses)
    crosses.add_argument("seeds", type=int, nargs="*")
    crosses.add_argument("--shard-counts", type=int, nargs="+", default=[8, 32])
    sweep = commands.add_parser("sweep")
    sweep.set_defaults(report=report_sweep)
    sweep.add_argument("--first-seed", type=int, default=0)
    sweep.add_argument("--count", type=int, default=200)
    sweep.add_argument("--process-count", type=int, default=os.cpu_count())
    return vars(parser.parse_args())


if __name__ == "__main__":
    logging.disable(logging.WARNING)
    arguments = parse_arguments()
    for line in arguments.pop("report")(**arguments):
        print(json.dumps(line), flush=True)
