"""A repair reads an `s3://` log under another ETag only if the log has its original bytes."""

import pytest

import scatterfit
from scatterfit.config.platform import PlatformConfig
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.errors import RepairError
from scatterfit.protocol.garbage import sweep_finished_run
from scatterfit.service.preparation.uploads import restore_inputs
from tests.minio import create_s3_client, start_minio
from tests.released.sample_store import EMULATOR, create_job
from tests.service.damage import damage_objects, list_locations


def write_log(platform, content):
    client = create_s3_client(platform.store.endpoint, platform.credentials)
    client.put_object(Bucket=platform.store.buckets[0], Key="logs/1.csv", Body=content)


def train_damaged_run(directory, platform):
    job = create_job(directory, 1, registry=None)
    content = job["data"]["train"].read_bytes()
    write_log(platform, content)
    del job["data"]["holdout"]
    job["data"]["train"] = f"s3://{platform.store.buckets[0]}/logs/1.csv"
    job["data"]["holdout_fraction"] = 0.2
    result = scatterfit.train(job, platform=platform)
    scatterfit.prune(result.run_id, platform=platform)
    damage_objects(platform, f"runs/{result.run_id}/versions/0002/", "delete")
    return result, content


def test_repair_stores_nothing_from_a_replaced_log_of_the_same_size(tmp_path):
    with open_local_emulator(tmp_path / "emulator", EMULATOR) as platform:
        result, content = train_damaged_run(tmp_path, platform)
        write_log(platform, content.replace(b"1,a3", b"0,a3"))
        with pytest.raises(RepairError, match=r"1\.csv: the file changed"):
            scatterfit.resume(result.run_id, platform=platform)
        assert list_locations(platform, f"runs/{result.run_id}/rounds/") == []


def test_repair_reads_a_restored_log_despite_a_concurrent_prune(tmp_path, monkeypatch):
    async def restore_and_sweep(connection, run, replay):
        await restore_inputs(connection, run, replay)
        await run.find_latest_commit()
        await sweep_finished_run(run)

    monkeypatch.setattr("scatterfit.service.training.restore_inputs", restore_and_sweep)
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
