"""Type `dcn` on new generated logs: retained improvement, and its time and bill beside `fm`'s.

python benchmarks/deep_model.py --row-count 16000000 --shard-count 32 --worker-count 6
"""

import itertools
import math
import multiprocessing
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from main_job import create_job, create_parser, place_logs

import scatterfit
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.emulator.client import get_run_usage
from scatterfit.emulator.launcher import open_local_emulator


def compute_improvement(metrics):
    """Return the base rate's log loss minus the model's."""
    return metrics.log_loss / metrics.normalized_entropy - metrics.log_loss


def tune_sequential_pass(arguments, logs):
    """Return the largest improvement of one shard over the grid of learning rates."""
    grid = list(itertools.product(arguments.dense_rates, arguments.embedding_rates))
    jobs = [
        {
            "data": {"train": logs / "train", "holdout": logs / "holdout"},
            "model": {"type": "dcn", "parameter_count": arguments.parameter_count},
            "training": {
                "shard_count": 1,
                "dense_learning_rate": dense_rate,
                "embedding_learning_rate": embedding_rate,
            },
        }
        for dense_rate, embedding_rate in grid
    ]
    with ProcessPoolExecutor(arguments.worker_count, multiprocessing.get_context("spawn")) as pool:
        results = list(pool.map(scatterfit.train_reference, jobs))
    for rates, result in zip(grid, results, strict=True):
        print(f"sequential, learning rates {rates}: log loss {result.metrics.log_loss:.6f}")
    return max((compute_improvement(result.metrics) for result in results), default=math.nan)


def print_run(result, usage):
    peak_mb = max(record.peak_rss_bytes for record in usage.invocations) / 2**20
    print(result.encode_json().decode())
    print(f"{result.invocation_count} invocations of at most {peak_mb:.0f} MB")
    print(f"{result.wall_seconds:.1f} s, {result.cost_usd.total:.4f} USD at list prices")


def main():
    parser = create_parser()
    parser.description = __doc__
    parser.set_defaults(row_count=16_000_000, shard_count=32, worker_count=6, round_count=None)
    parser.add_argument("--types", nargs="*", default=["dcn", "fm"], help="in running order")
    parser.add_argument("--dense-rates", type=float, nargs="*", default=[0.0007, 0.002])
    parser.add_argument("--embedding-rates", type=float, nargs="*", default=[0.03, 0.06])
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        logs = Path(name, "logs")
        emulator = Path(name, "emulator")
        workload = scatterfit.Workload(seed=arguments.seed)
        scatterfit.generate_logs(logs, arguments.row_count, workload=workload)
        sequential_improvement = tune_sequential_pass(arguments, logs)
        with open_local_emulator(emulator, EmulatorConfig(**arguments.emulator)) as platform:
            job = create_job(arguments, place_logs(logs, emulator, platform.store.buckets))
            for model_type in arguments.types:
                job["model"]["type"] = model_type
                result = scatterfit.train(job, platform=platform)
                print_run(result, get_run_usage(platform, result.run_id))
                retained = compute_improvement(result.metrics) / sequential_improvement
                print(f"{model_type}: {retained:.1%} of sequential dcn's improvement", flush=True)
                scatterfit.prune(result.run_id, platform=platform)


if __name__ == "__main__":
    main()
