"""What checkpoints cost and save on real processes, with the slices and rows of the fortnight job.

python -m benchmarks.checkpoints recovery   # An owner dies just before a checkpoint.
python -m benchmarks.checkpoints interval   # The planned interval against 1, alternately.
python -m benchmarks.checkpoints chaos --shard-row-count 5000 --slice-parameter-count 2000000
"""

import argparse
import json
import statistics
import tempfile
from collections import Counter
from pathlib import Path
from unittest.mock import patch

import msgspec
import pyarrow.parquet as pq
import tomli_w

import scatterfit
from benchmarks.main_job import read_round_seconds
from benchmarks.working_sets.rows import LABEL, LABELS, generate_table
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.service.operations import operate_on_run
from tests.faults.checked_run import run_checked_job


def write_logs(arguments, directory):
    """Return a job on one file per round."""
    row_count = arguments.shard_count * arguments.shard_row_count
    for index in range(arguments.round_count):
        table = generate_table(index * row_count, row_count)
        pq.write_table(table, directory / f"part-{index:04}.parquet", row_group_size=50_000)
    parameter_count = arguments.shard_count * arguments.slice_parameter_count
    counts = {"shard_count": arguments.shard_count, "round_count": arguments.round_count}
    features = table.drop_columns(LABELS).column_names
    return {
        "data": {"train": str(directory), "label": LABEL, "categorical": features},
        "model": {"type": arguments.type, "parameter_count": parameter_count},
        "training": counts | {"epoch_count": 1, "tune": False},
        "workers": {"count": arguments.shard_count, "memory_mb": 3008, "update": arguments.update},
    }


async def describe_versions(_, run):
    sizes = Counter()
    for prefix in run.keys.list_striped_prefixes("versions"):
        for info in await run.client.list_objects(prefix):
            sizes["slice_mb" if "/slice-" in info.key else "retained_mb"] += info.size / 1e6
    interval = run.topology.get_stage(1).spec.checkpoint_interval
    return {"interval": interval} | {name: round(size) for name, size in sizes.items()}


def run_job(job, rules=()):
    config = msgspec.convert({"rules": rules, "store_process_count": 1}, EmulatorConfig)
    with tempfile.TemporaryDirectory() as name, open_local_emulator(Path(name), config) as platform:
        result = scatterfit.train(job, platform=platform)
        assert result.state == "succeeded", result.reason
        assert scatterfit.verify(result.run_id, platform=platform).is_valid
        seconds = operate_on_run(result.run_id, platform, read_round_seconds)
        figures = operate_on_run(result.run_id, platform, describe_versions)
    figures |= {
        "model_digest": result.model_digest,
        "wall_seconds": round(result.wall_seconds, 1),
        "total_usd": round(result.cost_usd.total, 5),
        "median_round_seconds": round(statistics.median(seconds), 2),
        "max_round_seconds": [round(value, 2) for value in sorted(seconds)[-3:]],
    }
    print(json.dumps(figures), flush=True)
    return figures


def measure_recovery(job, _):
    baseline = run_job(job)
    key = f"/{1 + baseline['interval']:04}/0/slice-0001"
    assert run_job(job, [{"fault": "kill", "key": key}])["model_digest"] == baseline["model_digest"]


def measure_interval(job, _):
    digest = run_job(job)["model_digest"]
    with patch("scatterfit.planner.checkpoints.get_max_repeat_seconds", lambda *_: 0):
        assert run_job(job)["model_digest"] == digest


def check_chaos(job, seed):
    with tempfile.TemporaryDirectory() as name:
        path = Path(name, "job.toml")
        path.write_text(tomli_w.dumps(job | {"emulator": {"faults": "chaos", "seed": seed}}))
        run = run_checked_job(path)
    assert any("versions/0002/" in r.key and "slice" not in r.key for r in run.history.requests)
    print(f"seed {seed}: {run.usage.fault_counts}, problems: {run.problems}", flush=True)


def main():
    variants = {"recovery": measure_recovery, "interval": measure_interval, "chaos": check_chaos}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("variant", choices=variants)
    parser.add_argument("--type", default="deepfm")
    parser.add_argument("--update", default="working-sets")
    parser.add_argument("--shard-count", type=int, default=2)
    parser.add_argument("--round-count", type=int, default=44)
    parser.add_argument("--shard-row-count", type=int, default=610_000)
    parser.add_argument("--slice-parameter-count", type=int, default=15_625_000)
    parser.add_argument("--repeat-count", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        job = write_logs(arguments, Path(name))
        for index in range(arguments.repeat_count):
            variants[arguments.variant](job, index)


if __name__ == "__main__":
    main()
