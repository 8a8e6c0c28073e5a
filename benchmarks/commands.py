"""Times each command through the command line and the Python API, in a few minutes.

    python -m benchmarks.commands DIRECTORY [INPUT ...] [--python OTHER/.venv/bin/python]

DIRECTORY keeps the generated inputs (2.5 GB). With `--python`, that installation runs alternately
with this one. A time through the API is that of a call in a process that has made it before.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import msgspec

from benchmarks.command_inputs import PLANNED_INPUTS, TRAINED_INPUTS

COMMANDS = {
    "plan": ("plan job.toml", "plan('job.toml')"),
    "plan_again": ("plan job.toml", "plan('job.toml')"),
    "reference": ("reference job.toml", "train_reference('job.toml')"),
    "train_registry": ("train registry.toml", "train('registry.toml')"),
    "train": ("train job.toml --json", "train('job.toml')"),
    "status": ("status RUN", "get_status('RUN')"),
    "list": ("list", "list_runs()"),
    "logs": ("logs RUN", "get_logs('RUN')"),
    "verify": ("verify RUN", "verify('RUN')"),
    "report": ("report RUN --output report.html", "write_report('RUN', 'report.html')"),
    "export": ("export RUN model", "export('RUN', 'model')"),
    "predict": ("predict model holdout", "load_model('model').predict('holdout')"),
    "prune": ("prune RUN", "prune('RUN')"),
}
"""Only `plan_again` may reuse an earlier inspection."""
API_PROGRAM = """
import shutil, time, scatterfit
for _ in range(2):
    if {clears_cache}:
        shutil.rmtree("cache", ignore_errors=True)
    start_time = time.monotonic()
    scatterfit.{call}
print(time.monotonic() - start_time)
"""


def prepare_input(directory, write_input):
    if not (directory / "registry.toml").exists():
        directory.mkdir(parents=True)
        job = write_input(directory)
        (directory / "job.toml").write_bytes(msgspec.toml.encode(job))
        registry = {"warm_start": False, "max_normalized_entropy": 2.0}
        (directory / "registry.toml").write_bytes(msgspec.toml.encode(job | {"registry": registry}))


def run_python(python, directory, arguments):
    environment = os.environ | {"SCATTERFIT_CACHE": str(directory / "cache")}
    process = subprocess.run(
        [python, *arguments], cwd=directory, env=environment, capture_output=True, text=True
    )
    if process.returncode and not process.stdout:
        sys.exit(f"{arguments} exited with {process.returncode}: {process.stderr}")
    return process.stdout


def measure_commands(python, directory, names):
    """Yield each command's name with its seconds through the command line and the API."""
    for path in directory.glob(".scatterfit/store/buckets/scatterfit-*"):
        shutil.rmtree(path)
    run_id = ""
    for name in names:
        line, call = (text.replace("RUN", run_id) for text in COMMANDS[name])
        if clears_cache := name != "plan_again":
            shutil.rmtree(directory / "cache", ignore_errors=True)
        start_time = time.monotonic()
        output = run_python(python, directory, ["-m", "scatterfit", *line.split()])
        seconds = time.monotonic() - start_time
        run_id = json.loads(output)["run_id"] if name == "train" else run_id
        program = API_PROGRAM.format(call=call, clears_cache=clears_cache)
        yield name, seconds, float(run_python(python, directory, ["-c", program]))


def main():
    inputs = TRAINED_INPUTS | PLANNED_INPUTS
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("inputs", nargs="*", default=list(inputs), help=" ".join(inputs))
    parser.add_argument("--commands", nargs="+", default=list(COMMANDS), choices=COMMANDS)
    parser.add_argument("--python", action="append", default=[sys.executable])
    parser.add_argument("--repeat-count", type=int, default=1)
    arguments = parser.parse_args()
    print(f"{'input':11}{'command':15}{'CLI, s':>8}{'API, s':>8}  installation")
    for input_name in arguments.inputs:
        directory = arguments.directory.resolve() / input_name
        prepare_input(directory, inputs[input_name])
        names = [n for n in arguments.commands if input_name in TRAINED_INPUTS or "plan" in n]
        for python in arguments.python * arguments.repeat_count:
            for name, seconds, api_seconds in measure_commands(python, directory, names):
                times = f"{seconds:8.2f}{api_seconds:8.2f}"
                print(f"{input_name:11}{name:15}{times}  {python}", flush=True)


if __name__ == "__main__":
    main()
