"""A damaged final version is computed again from logs that are not local files."""

import asyncio

import pandas as pd
import pytest

import scatterfit
from scatterfit.config.platform import PlatformConfig
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.emulator.store.seeding import link_file
from scatterfit.service.connection import Connection, open_connection
from scatterfit.service.runs.lifecycle import cancel_run
from scatterfit.service.submission import uploads
from scatterfit.service.submission.preparation import prepare_spec
from scatterfit.service.submission.start import start_run
from scatterfit.storage.interface import Location
from tests.minio import create_s3_client, start_minio
from tests.released.sample_store import EMULATOR, create_job
from tests.service.damage import damage_objects, list_locations
from tests.service.idle_runs import RecordingLauncher
from tests.service.runs.test_replaced_logs import require_extended_attributes


@pytest.fixture
def platform(tmp_path):
    with open_local_emulator(tmp_path / "emulator", EMULATOR) as platform:
        yield platform


def assert_repair(result, platform):
    damage_objects(platform, f"runs/{result.run_id}/versions/0002/", "delete")
    assert scatterfit.resume(result.run_id, platform=platform).model_digest == result.model_digest
    assert scatterfit.verify(result.run_id, platform=platform).is_valid


def test_run_is_repaired_from_a_log_that_was_restored_on_the_emulator(tmp_path, platform):
    job = create_job(tmp_path, 1, registry=None)
    content = job["data"]["train"].read_bytes()
    location = Location("scatterfit-0", "logs/1.csv")
    job["data"]["train"] = f"s3://{location.bucket}/{location.key}"
    asyncio.run(Connection(platform).client.put(location, content))
    result = scatterfit.train(job, platform=platform)
    asyncio.run(Connection(platform).client.put(location, content))
    assert_repair(result, platform)


def test_run_on_a_frame_is_repaired_until_it_is_pruned(tmp_path, platform):
    job = create_job(tmp_path, 1, registry=None)
    job["data"]["train"] = pd.read_csv(job["data"]["train"])
    result = scatterfit.train(job, platform=platform)
    assert len(list_locations(platform, f"runs/{result.run_id}/inputs/")) == 1
    assert_repair(result, platform)
    scatterfit.prune(result.run_id, platform=platform)
    assert list_locations(platform, f"runs/{result.run_id}/inputs/") == []


def test_repair_survives_a_prune_between_its_uploads(tmp_path, platform, monkeypatch):
    result = scatterfit.train(create_job(tmp_path, 1, registry=None), platform=platform)
    names = []

    def prune_at_second_file(source, file, compute_file_digest=uploads.compute_file_digest):
        names.append(file.name)
        if len(names) == 2:
            scatterfit.prune(result.run_id, platform=platform)
        return compute_file_digest(source, file)

    monkeypatch.setattr(uploads, "UPLOAD_CONCURRENCY", 1)
    monkeypatch.setattr(uploads, "compute_file_digest", prune_at_second_file)
    assert_repair(result, platform)


def test_repair_survives_a_prune_after_its_last_upload(tmp_path, platform, monkeypatch):
    result = scatterfit.train(create_job(tmp_path, 1, registry=None), platform=platform)

    async def restore_and_prune(*arguments):
        await uploads.restore_inputs(*arguments)
        await asyncio.to_thread(scatterfit.prune, result.run_id, platform=platform)

    monkeypatch.setattr("scatterfit.service.api.training.restore_inputs", restore_and_prune)
    assert_repair(result, platform)


OPAQUE_ETAG = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the ETag of a hard link identifies no bytes"
)


@pytest.mark.parametrize("is_linked", [False, pytest.param(True, marks=OPAQUE_ETAG)])
def test_cancelled_run_resumes_on_a_restored_log(tmp_path, platform, is_linked):
    require_extended_attributes(tmp_path)
    job = create_job(tmp_path, 1, registry=None)
    source_path = job["data"]["train"]
    content = source_path.read_bytes()
    location = Location("scatterfit-0", "logs/1.csv")
    job["data"]["train"] = f"s3://{location.bucket}/{location.key}"
    asyncio.run(Connection(platform).client.put(location, content))
    if is_linked:
        link_file(tmp_path / "emulator/store", location, source_path)
    run_id = asyncio.run(start_cancelled_run(platform, job))
    asyncio.run(Connection(platform).client.put(location, content[:-2] + b"9\n"))
    assert "1.csv: the file changed" in scatterfit.resume(run_id, platform=platform).reason
    asyncio.run(Connection(platform).client.put(location, content))
    result = scatterfit.resume(run_id, platform=platform)
    assert result.state == "succeeded", result.reason


@pytest.mark.parametrize("role", ["train", "holdout"])
def test_cancelled_run_resumes_on_a_log_that_was_restored_in_other_parts(tmp_path, role):
    job = create_job(tmp_path, 1)
    content = job["data"][role].read_bytes()
    job["data"][role] = "s3://scatterfit/1.csv"
    key = {"Bucket": "scatterfit", "Key": "1.csv"}
    with start_minio(tmp_path / "minio") as (store, credentials):
        platform = PlatformConfig(store=store, credentials=credentials)
        client = create_s3_client(store.endpoint, credentials)
        upload = key | {"UploadId": client.create_multipart_upload(**key)["UploadId"]}
        etag = client.upload_part(**upload, PartNumber=1, Body=content)["ETag"]
        parts = {"Parts": [{"ETag": etag, "PartNumber": 1}]}
        client.complete_multipart_upload(**upload, MultipartUpload=parts)
        expected_digest = scatterfit.train(job, platform=platform).model_digest
        run_id = asyncio.run(start_cancelled_run(platform, job))
        client.put_object(**key, Body=content[:-2] + b"9\n")
        assert "1.csv: the file changed" in scatterfit.resume(run_id, platform=platform).reason
        client.put_object(**key, Body=content)
        result = scatterfit.resume(run_id, platform=platform)
        assert (result.model_digest, result.promotion.is_compared) == (expected_digest, True)


async def start_cancelled_run(platform, job):
    with open_connection(platform) as connection:
        spec = await prepare_spec(connection, scatterfit.load_job(job))
        launcher = RecordingLauncher()
        await cancel_run(launcher, await start_run(launcher, connection.client, spec))
    return spec.run_id
