"""Fills a store with a `deepfm` chain on raw streams, and a run that ends between checkpoints.

As a script, it archives that store. The interpreter's release then is the writer:

    python -m tests.released.stream_store tests/released/release-785eb06d-streams.tar.xz
"""

import asyncio
import datetime
import hashlib
import json
import sys
import tarfile
import tempfile
from pathlib import Path
from unittest import mock

from msgspec.structs import replace

import scatterfit
from scatterfit.config.faults import FaultRule
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.service.connection import Connection
from scatterfit.service.submission import preparation
from scatterfit.storage.interface import Location
from tests import streams
from tests.released.sample_store import EMULATOR, stall_and_download

DATES = [datetime.date(2026, 3, day) for day in (12, 13, 14, 15)]
CHECKPOINT_INTERVAL = 4
UNFINISHED_VERSION = 3
"""Of the unfinished run. Its last checkpoint is an earlier version."""
NIGHTLY_JOB = {
    "name": "ads",
    "data": streams.create_data(
        "s3://scatterfit-0/logs/impressions",
        {name: f"s3://scatterfit-0/logs/{name}" for name in streams.WINDOW_SECONDS},
        ["clicked", "converted"],
        conditional_labels={"converted": "clicked"},
        train_range=["{date-10}", "{date-1}"],
        holdout_range=["{date-1}", "{date}"],
        label_cutoff="{date}",
    ),
    "model": {"type": "deepfm", "parameter_count": 4000, "arguments": {"hidden_widths": [8]}},
    "training": {"shard_count": 2, "round_count": 6, "epoch_count": 1, "tune": False},
    "workers": {"count": 1},
    "registry": {"max_log_loss_ratio": 1.05, "keep_count": 2},
}


def generate_rows():
    return streams.generate_rows(28_000)


def upload_streams(platform):
    """Write one file for each stream and day."""
    impressions, events = streams.split_streams(generate_rows())
    for name, frame in (events | {"impressions": impressions}).items():
        for date, rows in frame.groupby(frame.ts.dt.date):
            location = Location("scatterfit-0", f"logs/{name}/dt={date}/part.parquet")
            asyncio.run(Connection(platform).client.put(location, rows.to_parquet(index=False)))


def hash_versions(run_id, version_count, platform):
    """Return a digest of the bytes that a reader gets for each of the first versions."""
    versions = scatterfit.iterate_versions(run_id, platform=platform)
    slices = (next(versions).slices for _ in range(version_count))
    return [hashlib.sha256(b"".join(parts)).hexdigest() for parts in slices]


def submit_with_checkpoints(job, platform):
    """The planner stores every version of a model this small as a checkpoint."""
    create_spec = preparation.create_spec

    def create_spaced_spec(*arguments):
        return create_spec(*arguments[:-1], CHECKPOINT_INTERVAL)

    with mock.patch.object(preparation, "create_spec", create_spaced_spec):
        return scatterfit.submit(job, platform=platform).run_id


def write_stream_store(directory):
    """Write `store/BUCKET/KEY`, `export/`, and `expected.json` with what the release computed."""
    key = f"unfinished.*/versions/{UNFINISHED_VERSION + 1:04}"
    config = replace(EMULATOR, rules=(FaultRule(fault="internal_error", key=key, count=0),))
    with (
        tempfile.TemporaryDirectory() as emulator_directory,
        open_local_emulator(Path(emulator_directory), config) as platform,
    ):
        upload_streams(platform)
        digests = {}
        for date in DATES[:-1]:
            result = scatterfit.train(scatterfit.load_job(NIGHTLY_JOB, date), platform=platform)
            assert result.promotion.is_promoted, result.promotion
            digests[result.run_id] = result.model_digest
        scatterfit.export_promoted("ads", directory / "export", platform=platform)
        model = scatterfit.load_model(directory / "export")
        predictions = model.predict(generate_rows()[streams.FEATURES][:50]).tolist()
        job = NIGHTLY_JOB | {"name": "unfinished", "registry": None}
        run_id = submit_with_checkpoints(scatterfit.load_job(job, DATES[0]), platform)
        version_hashes = hash_versions(run_id, UNFINISHED_VERSION, platform)
        asyncio.run(stall_and_download(Connection(platform), run_id, directory / "store"))
    expected = {
        "digests": digests,
        "predictions": predictions,
        "unfinished_run": run_id,
        "version_hashes": version_hashes,
    }
    (directory / "expected.json").write_text(json.dumps(expected))


def write_archive(archive_path, write_members):
    with tempfile.TemporaryDirectory() as name, tarfile.open(archive_path, "w:xz") as archive:
        write_members(Path(name))
        for path in sorted(filter(Path.is_file, Path(name).rglob("*"))):
            member = tarfile.TarInfo(str(path.relative_to(name)))
            member.size = path.stat().st_size
            with path.open("rb") as file:
                archive.addfile(member, file)


if __name__ == "__main__":
    write_archive(sys.argv[1], write_stream_store)
