"""Runs the job once on a new emulator, with one core for each traced worker."""

import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import psutil

from benchmarks.timeline.cores import CoreSamples, sample_cores
from benchmarks.timeline.logs import link_bucket, read_summary
from benchmarks.timeline.traces import CORES_FILE_NAME, Trace, read_traces
from scatterfit.emulator.control import PLATFORM_FILE_NAME
from scatterfit.emulator.daemon import STORE_DIRECTORY_NAME

PACKAGE_DIRECTORY = Path(__file__).parent


class Measurement(NamedTuple):
    result: dict[str, Any]
    """As `benchmarks.fortnight run` records it."""
    client: Trace
    workers: list[Trace]
    samples: CoreSamples
    disk_read_bytes: int


def measure_run(
    log_directory: Path, run_directory: Path, worker_cores: Sequence[int], options: Sequence[str]
) -> Measurement:
    """The emulators and the client use the cores of the caller."""
    with tempfile.TemporaryDirectory(dir=run_directory) as name:
        directory = Path(name)
        link_bucket(log_directory, directory / STORE_DIRECTORY_NAME)
        layout = read_summary(log_directory).layout
        (directory / "streams.json").write_bytes(msgspec.json.encode(layout))
        (directory / CORES_FILE_NAME).write_text(json.dumps(worker_cores))
        process_count = len(os.sched_getaffinity(0))
        (directory / "emulator.toml").write_text(f"store_process_count = {process_count}")
        python_path = f"{PACKAGE_DIRECTORY / 'hook'}{os.pathsep}{PACKAGE_DIRECTORY.parents[1]}"
        environment = os.environ | {"TMPDIR": name, "PYTHONPATH": python_path}

        def start_module(*arguments: str) -> subprocess.Popen[bytes]:
            command = [sys.executable, "-m", *arguments]
            return subprocess.Popen(command, cwd=name, env=environment, stdout=sys.stderr)

        emulator = start_module(
            "scatterfit", "emulator", "--directory", name, "--config", "emulator.toml"
        )
        try:
            while emulator.poll() is None and not (directory / PLATFORM_FILE_NAME).exists():
                time.sleep(0.1)
            start_byte_count = psutil.disk_io_counters().read_bytes
            client = start_module(
                *("benchmarks.fortnight", name, "run", "--results=results.json", "--host-count=0"),
                *(f"--{key}-count={len(worker_cores)}" for key in ("shard", "worker")),
                *options,
            )
            samples = sample_cores(lambda: client.poll() is None)
            disk_read_bytes = psutil.disk_io_counters().read_bytes - start_byte_count
        finally:
            emulator.terminate()
            emulator.wait()
        if client.returncode:
            sys.exit(f"benchmarks.fortnight exited with {client.returncode}")
        (result,) = json.loads((directory / "results.json").read_text())
        client_trace, *worker_traces = read_traces(directory)
        return Measurement(result, client_trace, worker_traces, samples, disk_read_bytes)
