"""Small jobs, and the command line as a subprocess."""

import json
import subprocess
import sys

import tomli_w

from scatterfit.synthetic.logs import generate_text
from scatterfit.synthetic.workload import Workload

COMMAND = [sys.executable, "-m", "scatterfit"]
INSTANT_EMULATOR = {"latency": "none", "cold_start_seconds": 0, "store_process_count": 1}


def write_job(directory, row_count=3000, **tables):
    """Write generated logs and a job file. `tables` are merged into the job's tables."""
    workload = Workload(click_rate=0.2)
    (directory / "train.tsv").write_bytes(generate_text(workload, 0, row_count, row_count))
    (directory / "holdout.tsv").write_bytes(generate_text(workload, 0, 500, 500, True))
    job = {
        "data": {"train": "train.tsv", "holdout": "holdout.tsv"},
        "model": {"parameter_count": 40_000},
        "training": {"shard_count": 4, "round_count": 3},
        "emulator": INSTANT_EMULATOR,
    }
    for name, table in tables.items():
        job[name] = {**job.get(name, {}), **table}
    path = directory / "job.toml"
    path.write_text(tomli_w.dumps(job))
    return path


def run_command(directory, *arguments, exit_status=0):
    process = subprocess.run(
        [*COMMAND, *map(str, arguments)], cwd=directory, capture_output=True, text=True, timeout=600
    )
    assert process.returncode == exit_status, process.stderr
    assert "Traceback" not in process.stderr or exit_status == 1, process.stderr
    return process


def run_json_command(directory, *arguments, exit_status=0):
    return json.loads(run_command(directory, *arguments, "--json", exit_status=exit_status).stdout)
