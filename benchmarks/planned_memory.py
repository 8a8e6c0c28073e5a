"""Compares the planned and the peak memory of random jobs that leave `[workers]` open.

Each job has two nights on the local emulator, which kills a function at its memory size. A schedule
submits the second, which is a warm start with another shard count. Both pass through the gate, and
the served model then scores the holdout.
Usage: `python -m benchmarks.planned_memory [FIRST_SEED [COUNT [VALUE_COUNT [MAX_PARAMETERS]]]]`.
A job can take minutes, 20 GB of memory and 6 GB of disk.
"""

import datetime
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from random import Random
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import scatterfit
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.config.nightly import get_utc_date
from scatterfit.config.platform import PlatformConfig
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.service.status import RunResult
from tests.invocations import list_failed_invocations

MODEL_TYPES = ("fm", "deepfm", "linear", "torch", "dcn")
UPDATES = ("broadcast", "working-sets")
MAX_NAME_COUNT = 500
"""Of `data.categorical`. Further columns are numeric."""
NIGHT_TIMEOUT_SECONDS = 1200


def describe_model(seed: int, parameter_count: int) -> dict[str, Any]:
    model = {"type": MODEL_TYPES[seed % len(MODEL_TYPES)], "parameter_count": parameter_count}
    if model["type"] != "torch":
        return model
    random = Random(f"module {seed}")
    arguments = {
        "parameter_count": parameter_count,
        "width": random.choice([4, 16, 64]),
        "dense_fraction": random.choice([0.001, 0.05, 0.5]),
        "concatenates_fields": random.random() < 0.5,
    }
    return model | {
        "builder": "sized_module:build_model",
        "import_directory": str(Path(__file__).parent),
        "arguments": arguments,
    }


def write_random_jobs(
    directory: Path, seed: int, value_count: int, parameter_count: int, max_column_count: int = 500
) -> list[dict[str, Any]]:
    """Write inputs of about `value_count` values. The seeds cycle through the types and updates."""
    random = Random(seed)
    column_count = random.choice([3, 40, max_column_count])
    max_list_length = random.choice([1, 30, 1000])
    row_count = value_count // (column_count + max_list_length // 2)
    paths = [directory / f"day-{day}.parquet" for day in range(3)]
    for day, path in enumerate(paths):
        generator = np.random.default_rng([seed, day])
        offsets = np.append(0, generator.integers(max_list_length + 1, size=row_count).cumsum())
        items = generator.integers(10**7, size=offsets[-1])
        columns = {
            f"id_{i}": generator.integers(10**6, size=row_count) for i in range(column_count)
        }
        columns["id_0"] %= 4
        labels = generator.random(row_count) < 0.05 + 0.1 * columns["id_0"]
        table = pa.table(columns | {"items": pa.ListArray.from_arrays(offsets, items)})
        pq.write_table(table.append_column("label", [labels]), path)
    model = describe_model(seed, parameter_count)
    names = ["items", *columns]
    features = {"categorical": names[:MAX_NAME_COUNT], "numeric": names[MAX_NAME_COUNT:]}
    return [
        {
            "data": {"train": path, "holdout": paths[-1], **features},
            "model": model,
            "training": {"shard_count": shard_count, "round_count": 2, "tune": False},
            "workers": {} if model["type"] in ("torch", "dcn") else {"update": UPDATES[seed % 2]},
        }
        for path, shard_count in zip(paths[:2], random.sample([1, 2, 5], 2), strict=True)
    ]


def run_scheduled_night(job: dict[str, Any], platform: PlatformConfig) -> RunResult:
    """Return the run that the watchdog submits for a date that is due, once that has an outcome."""
    now = datetime.datetime.now(datetime.UTC)
    job = job | {"schedule": {"time": f"{now:%H:%M}"}}
    scatterfit.schedule(job, first_date=now.date(), platform=platform)
    end_time = time.monotonic() + NIGHT_TIMEOUT_SECONDS
    while not (day := scatterfit.list_schedules(platform=platform)[0].dates[-1]).outcome:
        if day.reason or time.monotonic() > end_time:
            raise RuntimeError(f"the scheduled date has no outcome: {day}")
        time.sleep(1)
    scatterfit.unschedule(job["name"], platform=platform)
    return scatterfit.get_status(day.run_id, platform=platform)


def run_nights(
    directory: Path, jobs: list[dict[str, Any]], platform: PlatformConfig
) -> Iterator[RunResult]:
    """Yield the results of the first night, of the scheduled second one, and of `score`."""
    # The inputs have little signal. The gate can still refuse a model for its other checks.
    first, second = (job | {"name": "job", "registry": {"max_log_loss_ratio": 2}} for job in jobs)
    yesterday = get_utc_date(time.time()) - datetime.timedelta(1)
    result = scatterfit.train(first | {"date": yesterday}, platform=platform)
    yield result
    if not (result.promotion and result.promotion.is_promoted):
        scatterfit.promote("job", result.run_id, platform=platform)
    yield run_scheduled_night(second, platform)
    scatterfit.export_promoted("job", directory / "model", platform=platform)
    arguments = directory / "model", second["data"]["holdout"], directory / "scores"
    yield scatterfit.score(*arguments, trust_code=True, platform=platform)


def compare_memory(seed: int, value_count: int, max_parameter_count: int) -> None:
    parameter_count = min(Random(seed).choice([10**6, 3 * 10**7, 10**8]), max_parameter_count)
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        jobs = write_random_jobs(directory, seed, value_count, parameter_count, 999)
        shape = pq.read_metadata(jobs[0]["data"]["train"])
        print(f"seed {seed}: {shape.num_rows} x {shape.num_columns}, {jobs[0]['model']}")
        plan = scatterfit.plan(jobs[0])
        print(f"  first night: {plan.memory_mb} MB chosen, {plan.peak_memory_mb} MB predicted")
        config = EmulatorConfig(watchdog_interval_seconds=5)
        with open_local_emulator(directory / "emulator", config) as platform:
            for result in run_nights(directory, jobs, platform):
                print(
                    f"  {result.state} after {result.invocation_count} invocations with "
                    f"{result.settings['workers']}, {result.peak_memory_mb} MB measured: "
                    f"{result.reason or result.promotion}",
                    flush=True,
                )
        print(f"  failed invocations: {list_failed_invocations(directory)}", flush=True)


if __name__ == "__main__":
    defaults = (0, 10, 6 * 10**7, 10**8)
    first_seed, count, *sizes = [*map(int, sys.argv[1:]), *defaults[len(sys.argv) - 1 :]]
    for seed in range(first_seed, first_seed + count):
        compare_memory(seed, *sizes)
