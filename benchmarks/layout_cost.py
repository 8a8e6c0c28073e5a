"""Project the Calder job for four awkward layouts of the logs, from runs at a fiftieth of the size.

    python -m benchmarks.layout_cost DIRECTORY [LAYOUT ...] --results FILE

DIRECTORY keeps the generated logs, up to 12 GB for a layout. For each one:

1. The inspected input is scaled up, and the planner chooses and predicts the full-size job.
2. A few workers of that size train on the small input, in tasks of nearly the full size. The
   projection is the full-size prediction times this run's measured over its predicted figure.
3. The reference trains on the small input with the full-size job's shards and rounds,
   and with one shard on the same rows in time order.
"""

import argparse
import json
import tempfile
from itertools import cycle, islice
from pathlib import Path

from msgspec.structs import replace

import scatterfit
from benchmarks.log_layouts import list_columns, write_logs
from benchmarks.plan_accuracy import run_job
from scatterfit.config.job import load_job
from scatterfit.data.inspection.files import inspect_files
from scatterfit.data.sources.listing import list_local_files
from scatterfit.data.sources.local import LocalStorage
from scatterfit.planner.environment import Environment
from scatterfit.planner.prediction import predict_run
from scatterfit.protocol.inputs import Inputs
from scatterfit.service.submission.defaults import resolve_job

ROW_COUNT = 33_600_000
SCALE = 50
WORKLOAD = scatterfit.Workload(seed=20_260_108)
MODEL = {"parameter_count": 50_000_000}
MEASURED_SHARD_COUNT = 4
MEASURED_ROUND_COUNT = 4
LAYOUTS = {
    "tsv.gz": (ROW_COUNT // 6, 24),
    "wide.parquet": (400_000, 4200),
    "sorted.parquet": (ROW_COUNT // 8, 8),
    "jsonl.gz": (7000, 240_000),
}
"""The rows of a measured file, and the number of files at the full size."""


def plan_full_size(tables, file_count):
    job = load_job(tables)
    files = list_local_files(tables["data"]["train"])
    dataset, _ = inspect_files(files, job.data, LocalStorage(), order_seed=0)
    factor = SCALE * len(files) / file_count
    files = [replace(file, size=round(factor * file.size)) for file in dataset.files]
    files = tuple(islice(cycle(files), file_count))
    layout = dataset.layout
    if layout.is_streamed:
        layout = replace(layout, unit_size=round(factor * layout.unit_size))
    summary = replace(dataset.summary, row_count=SCALE * ROW_COUNT)
    dataset = replace(dataset, files=files, layout=layout, summary=summary)
    job, inputs = resolve_job(job, Inputs(dataset, None), None, Environment())
    return job, dataset, predict_run(job, inputs, Environment())


def compute_improvement(tables, **training):
    return (
        1 - scatterfit.train_reference(tables | {"training": training}).metrics.normalized_entropy
    )


def create_tables(directory, layout):
    urls = {role: str(directory / role) for role in ("train", "holdout")}
    return {"data": urls | list_columns(layout), "model": MODEL}


def measure_retained_improvement(tables, layout, training):
    sharded = compute_improvement(
        tables,
        shard_count=training.shard_count,
        round_count=training.round_count,
    )
    with tempfile.TemporaryDirectory() as name:
        if layout == "sorted.parquet":
            write_logs(Path(name), "tsv.gz", WORKLOAD, ROW_COUNT, 400_000)
            tables = create_tables(Path(name), "tsv.gz")
        return sharded / compute_improvement(tables, shard_count=1)


def project_layout(directory, layout, measures_quality):
    file_row_count, file_count = LAYOUTS[layout]
    if not directory.exists():
        write_logs(directory, layout, WORKLOAD, ROW_COUNT, file_row_count)
    tables = create_tables(directory, layout)
    job, dataset, prediction = plan_full_size(tables, file_count)
    training = {"shard_count": MEASURED_SHARD_COUNT, "round_count": MEASURED_ROUND_COUNT}
    workers = {"count": MEASURED_SHARD_COUNT, "memory_mb": max(job.workers.memory_mb, 1769)}
    plan, result, usage, _ = run_job(tables | {"training": training, "workers": workers}, directory)
    retained = measures_quality and measure_retained_improvement(tables, layout, job.training)
    cpu_seconds = sum(record.cpu_seconds for record in usage.invocations)
    return {
        "layout": layout,
        "projected": {
            "wall_seconds": round(
                prediction.wall_seconds * result.wall_seconds / plan.wall_seconds
            ),
            "cost_usd": round(
                prediction.cost.total * result.cost_usd.total / plan.cost_usd.total, 4
            ),
        },
        "full_size_plan": {
            "row_count": dataset.summary.row_count,
            "file_count": len(dataset.files),
            "input_bytes": dataset.size,
            "row_order": dataset.order.describe(),
            "round_count": job.training.round_count,
            "shard_count": job.training.shard_count,
            "worker_count": job.workers.count,
            "memory_mb": job.workers.memory_mb,
            "wall_seconds": round(prediction.wall_seconds),
            "cost_usd": round(prediction.cost.total, 4),
        },
        "measured": {
            "row_count": result.row_count,
            "worker_count": plan.worker_count,
            "memory_mb": plan.memory_mb,
            "wall_seconds": result.wall_seconds,
            "total_seconds": result.total_seconds,
            "planned_wall_seconds": plan.wall_seconds,
            "cost_usd": round(result.cost_usd.total, 5),
            "planned_cost_usd": round(plan.cost_usd.total, 5),
            "get_count": result.requests.get,
            "planned_get_count": plan.requests.get,
            "peak_memory_mb": max(record.peak_rss_bytes for record in usage.invocations) >> 20,
            "planned_peak_memory_mb": plan.peak_memory_mb,
            "cpu_microseconds_per_row": round(1e6 * cpu_seconds / result.row_count, 2),
            "retained_improvement": round(retained, 4) if retained else None,
        },
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("layouts", nargs="*", default=list(LAYOUTS), help=" ".join(LAYOUTS))
    parser.add_argument("--results", type=Path, required=True, help="a JSON list to extend")
    parser.add_argument("--skip-quality", action="store_true", help="omit step 3")
    arguments = parser.parse_args()
    for layout in arguments.layouts:
        fields = project_layout(arguments.directory / layout, layout, not arguments.skip_quality)
        results = json.loads(arguments.results.read_text()) if arguments.results.exists() else []
        arguments.results.write_text(json.dumps([*results, fields], indent=2) + "\n")
        print(json.dumps(fields), flush=True)


if __name__ == "__main__":
    main()
