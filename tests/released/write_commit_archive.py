"""Writes the archive of a release after 0.1.0. It needs an environment with that release:

    python -P tests/released/write_commit_archive.py tests/released/release-a154f47.tar.xz

The archive has `store/BUCKET/KEY` with a schedule and a chain of two nights, `exports/NAME/`,
`rows.FORMAT` to score, and `expected.json`, which has what the release computed.
"""

import asyncio
import csv
import datetime
import io
import json
import sys
import tarfile
import tempfile
import uuid
from contextlib import suppress
from pathlib import Path
from random import Random

import pyarrow as pa
import pyarrow.parquet as pq

import scatterfit
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.service.connection import Connection
from scatterfit.storage.interface import Location

EMULATOR = EmulatorConfig(
    latency="none", cold_start_seconds=0, bucket_count=2, watchdog_interval_seconds=1e6
)
FORMATS = ("csv", "jsonl", "parquet")
DATES = [datetime.date(2024, 3, day) for day in (1, 2, 3)]
PLAIN_FEATURES = {
    "numeric": ["price", "epoch_seconds"],
    "categorical": ["ad_id", "zip", "version", "user", "is_app", "day", "title", "os"],
}
DERIVED_FEATURES = {
    "numeric": ["doubled_price"],
    "categorical": ["ad_id", "hour", "prefix", "is_late", "is_large", "platform", "ad_group"],
    "crosses": [["ad_id", "platform"]],
    "filter": "ad_id < 19",
    "derived": {
        "doubled_price": "price * 2",
        "hour": "hour(event_time)",
        "prefix": "left(zip, 2)",
        "is_late": "day >= '2024-03-02'",
        "is_large": "ad_id >= 10",
        "platform": "coalesce(lower(os), 'other')",
        "ad_group": "ad_id % 3",
    },
}
NESTED_FEATURES = {"categorical": ["ad_id", "tags", "device.model"], "crosses": [["os", "tags"]]}
NIGHTLY_JOB = {
    "name": "clicks",
    "data": {"train": "s3://scatterfit-0/logs/dt={date}", "holdout_fraction": 0.25}
    | DERIVED_FEATURES,
    "model": {"parameter_count": 1600},
    "training": {"shard_count": 2, "round_count": 2, "epoch_count": 1},
    "workers": {"count": 1},
    "schedule": {"time": "02:00"},
    "registry": {"max_log_loss_ratio": 1.05},
}


def draw_row(random, date):
    ad_id = random.randrange(20)
    time = datetime.datetime.combine(date, datetime.time(*map(random.randrange, (24, 60, 60))))
    return {
        "label": int(random.random() < 0.03 + ad_id / 25),
        "price": random.choice([None, 0.5, round(random.expovariate(0.1), 2)]),
        "epoch_seconds": int(time.replace(tzinfo=datetime.UTC).timestamp()),
        "event_time": time,
        "ad_id": ad_id,
        "zip": random.choice(["01234", "1234", "94110", "00501"]),
        "version": random.choice(["2.1", "2.10", "3.0"]),
        "user": str(uuid.UUID(int=Random(random.randrange(9)).getrandbits(128))),
        "is_app": random.random() < 0.5,
        "day": random.choice(DATES),
        "title": random.choice(['a "b"', "c, d", "é"]),
        "os": random.choice(["iOS", "Android", "NA", None]),
        "tags": random.sample(["a", "b", "c", "7"], random.randrange(3)),
        "device": {"model": random.choice(["x1", "x2"])},
    }


def write_rows(path, date, row_count):
    random = Random(date.day)
    rows = [draw_row(random, date) for _ in range(row_count)]
    if path.suffix == ".parquet":
        pq.write_table(pa.Table.from_pylist(rows), path)
    elif path.suffix == ".jsonl":
        path.write_text("".join(json.dumps(row, default=str) + "\n" for row in rows))
    else:
        with path.open("w", newline="") as file:
            writer = csv.DictWriter(file, list(rows[0])[:-2], extrasaction="ignore")
            writer.writeheader()
            writer.writerows(rows)
    return path


def write_exports(directory, work_directory):
    """Return each export's predictions for each file that the release accepts."""
    paths = [write_rows(directory / f"rows.{name}", DATES[1], 60) for name in FORMATS]
    features = {"plain": PLAIN_FEATURES, "derived": DERIVED_FEATURES, "nested": NESTED_FEATURES}
    predictions = {f"{kind}.{name}": {} for kind in features for name in FORMATS}
    del predictions["nested.csv"]
    for name, values in predictions.items():
        train_path = write_rows(work_directory / name, DATES[0], 3000)
        job = {key: NIGHTLY_JOB[key] for key in ("model", "training")}
        job["data"] = {"train": train_path} | features[train_path.stem]
        scatterfit.train_reference(job, directory / "exports" / name)
        model = scatterfit.load_model(directory / "exports" / name)
        for path in paths:
            with suppress(scatterfit.InvalidInputError):
                values[path.name] = model.predict(path).tolist()
    return predictions


async def download_store(connection, directory):
    for bucket in connection.buckets:
        for info in await connection.client.list_objects(Location(bucket, "")):
            path = directory / bucket / info.key
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(await connection.client.get(Location(bucket, info.key)))


def write_store(directory, work_directory):
    """Return the digest of each night by its run id. The last date stays untrained."""
    digests = {}
    with open_local_emulator(work_directory / "emulator", EMULATOR) as platform:
        for date in DATES:
            content = write_rows(work_directory / "day.csv", date, 2000).read_bytes()
            location = Location("scatterfit-0", f"logs/dt={date}/part.csv")
            asyncio.run(Connection(platform).client.put(location, content))
        scatterfit.schedule(NIGHTLY_JOB, first_date=DATES[0], platform=platform)
        for date in DATES[:-1]:
            result = scatterfit.train(scatterfit.load_job(NIGHTLY_JOB, date), platform=platform)
            assert result.promotion.is_promoted, result.promotion
            digests[result.run_id] = result.model_digest
        asyncio.run(download_store(Connection(platform), directory / "store"))
    return digests


def write_archive(path):
    with tempfile.TemporaryDirectory() as name, tarfile.open(path, "w:xz") as archive:
        directory = Path(name, "archive")
        directory.mkdir()
        expected = {
            "predictions": write_exports(directory, Path(name)),
            "digests": write_store(directory, Path(name)),
            "next_date": str(DATES[-1]),
            "nightly_job": NIGHTLY_JOB,
        }
        (directory / "expected.json").write_text(json.dumps(expected))
        for file in sorted(filter(Path.is_file, directory.rglob("*"))):
            member = tarfile.TarInfo(str(file.relative_to(directory)))
            member.size = file.stat().st_size
            archive.addfile(member, io.BytesIO(file.read_bytes()))


if __name__ == "__main__":
    write_archive(sys.argv[1])
