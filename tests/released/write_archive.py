"""Writes `release-0.1.0.tar.xz`. It needs an environment with release 0.1.0 and PyTorch:

    python tests/released/write_archive.py tests/released/release-0.1.0.tar.xz

Its imports are those of that release, so they do not follow this tree's modules.
The archive has `store/BUCKET/KEY`, `exports/TYPE/`, `holdout.tsv`
and `expected.json`, which has what the release computed.
"""

import asyncio
import datetime
import io
import json
import sys
import tarfile
import tempfile
import time
from pathlib import Path
from unittest import mock

from msgspec.structs import replace
from scatterfit.data.interface import InputFile
from scatterfit.service.nightly.submission import submit_scheduled_job

import scatterfit
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.config.faults import FaultRule
from scatterfit.data.synthetic import generate_text
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.service.connection import Connection
from scatterfit.storage.interface import Location

EMULATOR = EmulatorConfig(
    latency="none", cold_start_seconds=0, bucket_count=2, watchdog_interval_seconds=1e6
)
WORKLOAD = scatterfit.Workload(click_rate=0.25, numeric_field_count=2, categorical_field_count=3)
ROW_COUNT = 3000
HOLDOUT_ROW_COUNT = 1000
DATES = [datetime.date(2024, 3, day) for day in (1, 2, 3)]
NIGHTLY_JOB = {
    "name": "clicks",
    "data": {
        "train": "s3://scatterfit-0/logs/{date}/train.tsv",
        "holdout": "s3://scatterfit-0/logs/{date}/holdout.tsv",
        "numeric_field_count": WORKLOAD.numeric_field_count,
        "categorical_field_count": WORKLOAD.categorical_field_count,
        "shuffle": False,
    },
    "model": {"parameter_count": 1600},
    "training": {"shard_count": 2, "round_count": 6},
    "workers": {"count": 2, "memory_mb": 1769},
    "schedule": {"time": "02:00"},
    "registry": {"max_log_loss_ratio": 1.02, "max_normalized_entropy": 1.0},
}


def create_job(name, model_type, **training):
    """Return a job without a registry on the logs of the first date."""
    job = {key: NIGHTLY_JOB[key] for key in ("data", "workers")}
    job["model"] = NIGHTLY_JOB["model"] | {"type": model_type}
    job["training"] = NIGHTLY_JOB["training"] | training
    return scatterfit.load_job(job | {"name": name}, DATES[0])


async def upload_logs(platform):
    client = Connection(platform).client
    for index, date in enumerate(DATES):
        for name, count in (("train", ROW_COUNT), ("holdout", HOLDOUT_ROW_COUNT)):
            text = generate_text(WORKLOAD, index * count, count, 3 * count, name == "holdout")
            await client.put(Location("scatterfit-0", f"logs/{date}/{name}.tsv"), text)


def describe_run(result):
    return {"run_id": result.run_id, "model_digest": result.model_digest}


def train_nights(platform):
    """Promote a scheduled run and a warm start from it. The last date stays untrained."""
    # The release accepted and stored the keys of other model types.
    scheduled_job = NIGHTLY_JOB | {"training": NIGHTLY_JOB["training"] | {"batch_size": 64}}
    scatterfit.schedule(scheduled_job, first_date=DATES[0], platform=platform)
    run_id = asyncio.run(submit_scheduled_job(Connection(platform), "clicks", DATES[0]))
    first = scatterfit.resume(run_id, platform=platform)
    second = scatterfit.train(scatterfit.load_job(NIGHTLY_JOB, DATES[1]), platform=platform)
    for result in (first, second):
        assert result.promotion.is_promoted, result.promotion
        scatterfit.prune(result.run_id, platform=platform)
    return {"first_night": describe_run(first), "fm": describe_run(second)}


def train_other_types(platform):
    linear_job = create_job("linear", "linear", encoding="float32", dense_learning_rate=0.01)
    dcn_job = create_job("dcn", "dcn", round_count=2, linear_learning_rate=0.1)
    dcn_job = replace(dcn_job, model=replace(dcn_job.model, arguments={"hidden_widths": [8]}))
    runs = {}
    for job in (linear_job, dcn_job):
        result = scatterfit.train(job, platform=platform)
        scatterfit.prune(result.run_id, platform=platform)
        runs[job.name] = describe_run(result)
    return runs


def write_cancelled_run(platform, name):
    """Return a run that was cancelled after version 2, with the digest that it must reach."""
    job = create_job(name, "fm", embedding_learning_rate=0.1)
    run_id = scatterfit.submit(job, platform=platform).run_id
    while (scatterfit.get_status(run_id, platform=platform).version or 0) < 2:
        time.sleep(0.1)
    assert scatterfit.cancel(run_id, platform=platform).state == "cancelled"
    model_digest = scatterfit.train_reference(job, platform=platform).model_digest
    return {"run_id": run_id, "model_digest": model_digest}


def write_cancelled_runs(platform):
    """Return one run with staged input, and one that reads ranges of the logs like a large job."""

    def create_file_without_etag(name, size, bucket, key, _etag):
        # The emulator's ETag has the inode number, which no restored object can have.
        return InputFile(name, size, bucket, key, "*")

    runs = {"cancelled_staged": write_cancelled_run(platform, "staged")}
    with (
        mock.patch("scatterfit.data.dataset.SMALL_INPUT_SIZE", 0),
        mock.patch("scatterfit.service.inputs.InputFile", create_file_without_etag),
    ):
        return runs | {"cancelled_direct": write_cancelled_run(platform, "direct")}


async def read_store(platform):
    client = Connection(platform).client
    locations = [
        Location(bucket, info.key)
        for bucket in platform.store.buckets
        for info in await client.list_objects(Location(bucket, ""))
    ]
    return {
        f"store/{location.bucket}/{location.key}": bytes(await client.get(location))
        for location in locations
    }


def collect_members(directory):
    """Return the content of each member of the archive."""
    holdout = bytes(generate_text(WORKLOAD, 0, 200, 200, True))
    (directory / "holdout.tsv").write_bytes(holdout)
    members = {"holdout.tsv": holdout}
    predictions = {}
    with open_local_emulator(directory / "emulator", EMULATOR) as platform:
        asyncio.run(upload_logs(platform))
        runs = train_nights(platform) | train_other_types(platform)
        next_job = scatterfit.load_job(NIGHTLY_JOB, DATES[2])
        next_digest = scatterfit.train_reference(next_job, platform=platform).model_digest
        for name in ("fm", "linear", "dcn"):
            scatterfit.export(runs[name]["run_id"], directory / name, platform=platform)
            model = scatterfit.load_model(directory / name)
            predictions[name] = model.predict(directory / "holdout.tsv").tolist()
            for path in (directory / name).iterdir():
                members[f"exports/{name}/{path.name}"] = path.read_bytes()
    pause = FaultRule(fault="pause", method="PUT", key="rounds/0003/", until="control/0001")
    with open_local_emulator(directory / "emulator", replace(EMULATOR, rules=(pause,))) as platform:
        runs |= write_cancelled_runs(platform)
        members |= asyncio.run(read_store(platform))
    expected = {
        "runs": runs,
        "predictions": predictions,
        "nightly_job": NIGHTLY_JOB,
        "next_night": {"date": str(DATES[2]), "model_digest": next_digest},
    }
    return members | {"expected.json": json.dumps(expected).encode()}


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        archive_members = collect_members(Path(temporary_directory))
    with tarfile.open(sys.argv[1], "w:xz") as archive:
        for member_name, content in archive_members.items():
            member = tarfile.TarInfo(member_name)
            member.size = len(content)
            archive.addfile(member, io.BytesIO(content))
