"""A repair from an `s3://` log with another ETag gives the original model, or changes nothing."""

import asyncio
import os

import pytest

import scatterfit
from scatterfit.config.platform import PlatformConfig
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.emulator.store.seeding import link_file
from scatterfit.errors import RepairError
from scatterfit.protocol.garbage import sweep_finished_run
from scatterfit.service.connection import Connection
from scatterfit.service.submission.uploads import restore_inputs
from scatterfit.storage.interface import Location
from tests.minio import create_s3_client, start_minio
from tests.released.sample_store import EMULATOR, create_job
from tests.service.damage import damage_objects, list_locations


def require_extended_attributes(directory):
    try:
        os.setxattr(directory, "user.probe", b"")
    except OSError:
        pytest.skip("the emulator's ETags have no digest without extended attributes")


def link_log(directory, platform):
    """A hard link has an opaque ETag, which is the same after each call."""
    location = Location(platform.store.buckets[0], "logs/1.csv")
    link_file(directory / "emulator/store", location, directory / "original.csv")


def write_log(platform, content):
    client = create_s3_client(platform.store.endpoint, platform.credentials)
    client.put_object(Bucket=platform.store.buckets[0], Key="logs/1.csv", Body=content)


def train_damaged_run(directory, platform, has_opaque_etag=False):
    job = create_job(directory, 1, registry=None)
    content = job["data"]["train"].read_bytes()
    write_log(platform, content)
    if has_opaque_etag:
        (directory / "original.csv").write_bytes(content)
        link_log(directory, platform)
    del job["data"]["holdout"]
    job["data"]["train"] = f"s3://{platform.store.buckets[0]}/logs/1.csv"
    job["data"]["holdout_fraction"] = 0.2
    result = scatterfit.train(job, platform=platform)
    scatterfit.prune(result.run_id, platform=platform)
    damage_objects(platform, f"runs/{result.run_id}/versions/0002/", "delete")
    return result, content


def test_repair_stores_nothing_from_a_replaced_log_of_the_same_size(tmp_path):
    require_extended_attributes(tmp_path)
    with open_local_emulator(tmp_path / "emulator", EMULATOR) as platform:
        result, content = train_damaged_run(tmp_path, platform)
        write_log(platform, content.replace(b"1,a3", b"0,a3"))
        with pytest.raises(RepairError, match=r"1\.csv: the file changed"):
            scatterfit.resume(result.run_id, platform=platform)
        assert list_locations(platform, f"runs/{result.run_id}/rounds/") == []


def test_committed_digests_verify_a_repair_from_a_log_with_an_opaque_etag(tmp_path):
    with open_local_emulator(tmp_path / "emulator", EMULATOR) as platform:
        expected, content = train_damaged_run(tmp_path, platform, has_opaque_etag=True)
        write_log(platform, content.replace(b"1,a3", b"0,a3"))
        with pytest.raises(RepairError, match="differs from the committed one"):
            scatterfit.resume(expected.run_id, platform=platform)
        write_log(platform, content)
        result = scatterfit.resume(expected.run_id, platform=platform)
        assert result.model_digest == expected.model_digest
        assert scatterfit.verify(result.run_id, platform=platform).is_valid


def test_repair_from_a_replaced_log_does_not_change_a_later_result(tmp_path):
    with open_local_emulator(tmp_path / "emulator", EMULATOR) as platform:
        expected, content = train_damaged_run(tmp_path, platform, has_opaque_etag=True)
        write_log(platform, content.replace(b"1,a3", b"0,a3"))
        with pytest.raises(RepairError):
            scatterfit.resume(expected.run_id, platform=platform)
        link_log(tmp_path, platform)
        delete_records(platform, expected.run_id, "result.json", "commit-0003")
        result = scatterfit.resume(expected.run_id, platform=platform)
        assert (result.model_digest, result.metrics) == (expected.model_digest, expected.metrics)


def test_unconfirmed_log_does_not_recreate_a_manifest(tmp_path):
    with open_local_emulator(tmp_path / "emulator", EMULATOR) as platform:
        result, content = train_damaged_run(tmp_path, platform, has_opaque_etag=True)
        write_log(platform, content)
        delete_records(platform, result.run_id, "manifests/0002.json", "commit-0002")
        with pytest.raises(RepairError, match=r"1\.csv: the file changed"):
            scatterfit.resume(result.run_id, platform=platform)


def test_unconfirmed_log_is_not_evaluated_if_the_result_is_lost_in_a_repair(tmp_path, monkeypatch):
    async def restore_and_delete(connection, run, replay):
        await restore_inputs(connection, run, replay)
        await run.client.delete(run.get_manifest_copies(run.topology.result_round_index))

    monkeypatch.setattr("scatterfit.service.api.training.restore_inputs", restore_and_delete)
    with open_local_emulator(tmp_path / "emulator", EMULATOR) as platform:
        result, content = train_damaged_run(tmp_path, platform, has_opaque_etag=True)
        write_log(platform, content)
        reason = scatterfit.resume(result.run_id, platform=platform).reason
        assert "1.csv: the file changed" in reason


def delete_records(platform, run_id, *names):
    locations = list_locations(platform, f"runs/{run_id}/")
    copies = [location for location in locations if location.key.endswith(names)]
    assert len(copies) == 2
    asyncio.run(Connection(platform).client.delete(copies))


def test_repair_reads_a_restored_log_despite_a_concurrent_prune(tmp_path, monkeypatch):
    async def restore_and_sweep(connection, run, replay):
        await restore_inputs(connection, run, replay)
        await run.find_latest_commit()
        await sweep_finished_run(run)

    monkeypatch.setattr("scatterfit.service.api.training.restore_inputs", restore_and_sweep)
    with start_minio(tmp_path / "minio") as (store, credentials):
        platform = PlatformConfig(store=store, credentials=credentials)
        expected, content = train_damaged_run(tmp_path, platform)
        client = create_s3_client(store.endpoint, credentials)
        key = {"Bucket": store.buckets[0], "Key": "logs/1.csv"}
        upload = key | {"UploadId": client.create_multipart_upload(**key)["UploadId"]}
        etag = client.upload_part(**upload, PartNumber=1, Body=content)["ETag"]
        parts = {"Parts": [{"ETag": etag, "PartNumber": 1}]}
        client.complete_multipart_upload(**upload, MultipartUpload=parts)
        result = scatterfit.resume(expected.run_id, platform=platform)
        assert result.model_digest == expected.model_digest
        assert scatterfit.verify(result.run_id, platform=platform).is_valid
