"""Fills a store with a finished, a promoted and a stalled run of local files.

As a script, it archives that store and the logs. The interpreter's release then is the writer:

    python tests/released/sample_store.py tests/released/store-64e03f7.tar.xz
"""

import asyncio
import datetime
import json
import sys
import tarfile
import tempfile
import time
from pathlib import Path
from random import Random

from msgspec.structs import replace

import scatterfit
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.config.faults import FaultRule
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.protocol.control import append_control, find_latest_control
from scatterfit.service.connection import Connection
from scatterfit.storage.interface import Location

EMULATOR = EmulatorConfig(
    latency="none",
    cold_start_seconds=0,
    store_process_count=1,
    bucket_count=2,
    watchdog_interval_seconds=1e6,
)


def write_logs(path, seed):
    random = Random(seed)
    ads = [random.randrange(4) for _ in range(3000)]
    rows = (f"{int(random.random() < 0.05 + 0.2 * ad)},a{ad},u{random.randrange(4)}" for ad in ads)
    path.write_text("\n".join(["label,ad,user", *rows, ""]))


def create_job(directory, day, **tables):
    """Write the logs of `day`, and return its job."""
    write_logs(directory / f"{day}.csv", day)
    write_logs(directory / "holdout.csv", 100)
    return {
        "name": "clicks",
        "date": datetime.date(2024, 3, day),
        "data": {
            "train": directory / f"{day}.csv",
            "holdout": directory / "holdout.csv",
            "categorical": ["ad", "user"],
        },
        "model": {"parameter_count": 4000},
        "training": {"shard_count": 2, "round_count": 2, "epoch_count": 1, "tune": False},
        "workers": {"count": 1},
        "registry": {"max_log_loss_ratio": 1.05},
    } | tables


def write_sample_store(directory):
    """Write `objects/BUCKET/KEY`, and `runs.json` with the id and final digest of each run."""
    rule = FaultRule(fault="internal_error", key="versions/0003", count=0)
    with (
        tempfile.TemporaryDirectory() as emulator_directory,
        open_local_emulator(Path(emulator_directory), replace(EMULATOR, rules=(rule,))) as platform,
    ):
        job = create_job(directory, 1)
        finished = scatterfit.train(job | {"name": "views", "registry": None}, platform=platform)
        promoted = scatterfit.train(job, platform=platform)
        job = create_job(directory, 2, registry=None, warm_start_run=finished.run_id)
        job["training"]["round_count"] = 4
        reference = scatterfit.train_reference(job, platform=platform)
        run_id = scatterfit.submit(job, platform=platform).run_id
        next(scatterfit.iterate_versions(run_id, 2, platform=platform))
        asyncio.run(stall_and_download(Connection(platform), run_id, directory / "objects"))
    runs = {
        "finished": [finished.run_id, finished.model_digest],
        "promoted": [promoted.run_id, promoted.model_digest],
        "stalled": [run_id, reference.model_digest],
    }
    (directory / "runs.json").write_text(json.dumps(runs))


async def stall_and_download(connection, run_id, output_directory):
    run = await connection.open_run(run_id)
    control = await find_latest_control(run)
    await append_control(run, control, "client", time.time(), state="stalled", reason="outage")
    for bucket in connection.buckets:
        for info in await run.client.list_objects(Location(bucket, "")):
            if (data := await run.client.get(Location(bucket, info.key))) is not None:
                path = output_directory / bucket / info.key
                path.parent.mkdir(parents=True, exist_ok=True)
                path.write_bytes(data)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name, tarfile.open(sys.argv[1], "w:xz") as archive:
        write_sample_store(Path(name))
        archive.add(name, ".")
