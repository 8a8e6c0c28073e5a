"""No deletion that was decided before a repair started can remove the repair's inputs."""

import asyncio

import pytest

import scatterfit
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.errors import RepairError
from scatterfit.protocol.keys import KeyLayout
from scatterfit.service.connection import Connection
from scatterfit.service.maintenance import orphans
from scatterfit.service.submission.uploads import restore_inputs
from tests.minio import create_s3_client
from tests.released.sample_store import EMULATOR, create_job
from tests.service.damage import damage_objects, list_locations


@pytest.fixture
def platform(tmp_path):
    with open_local_emulator(tmp_path / "emulator", EMULATOR) as platform:
        yield platform


@pytest.fixture
def job(tmp_path):
    return create_job(tmp_path, 1, registry=None)


@pytest.fixture
def run_id(job, platform):
    run_id = scatterfit.train(job, platform=platform).run_id
    damage_objects(platform, f"runs/{run_id}/versions/0002/", "delete")
    return run_id


def test_repair_survives_the_late_deletion_of_earlier_copies(job, platform, run_id, monkeypatch):
    connection = Connection(platform)
    location = KeyLayout(run_id, connection.buckets).get_uploaded_input("train-0")
    asyncio.run(connection.client.put(location, job["data"]["train"].read_bytes()))

    async def restore_and_delete(connection, *arguments):
        await restore_inputs(connection, *arguments)
        await connection.client.delete([location])

    monkeypatch.setattr("scatterfit.service.api.training.restore_inputs", restore_and_delete)
    scatterfit.resume(run_id, platform=platform)
    assert scatterfit.verify(run_id, platform=platform).is_valid
    scatterfit.prune(run_id, platform=platform)
    assert list_locations(platform, f"runs/{run_id}/inputs/") == []


def test_abandon_deletes_the_copies_of_a_repair_that_never_started(platform, run_id, monkeypatch):
    async def restore_and_fail(*arguments):
        await restore_inputs(*arguments)
        raise RepairError("interrupted")

    monkeypatch.setattr("scatterfit.service.api.training.restore_inputs", restore_and_fail)
    with pytest.raises(RepairError, match="interrupted"):
        scatterfit.resume(run_id, platform=platform)
    scatterfit.prune(run_id, platform=platform)
    assert len(list_locations(platform, f"runs/{run_id}/inputs/", min_size=1)) == 2
    scatterfit.prune(run_id, abandon=True, platform=platform)
    assert list_locations(platform, f"runs/{run_id}/inputs/") == []


def test_prune_all_aborts_the_upload_of_a_repair_only_after_a_day(platform, run_id, monkeypatch):
    client = create_s3_client(platform.store.endpoint, platform.credentials)
    bucket = platform.store.buckets[0]
    client.create_multipart_upload(Bucket=bucket, Key=f"runs/{run_id}/inputs/train-0.replays/0001")
    scatterfit.prune_all(platform=platform)
    assert len(client.list_multipart_uploads(Bucket=bucket)["Uploads"]) == 1
    monkeypatch.setattr(orphans, "UNLEASED_TIMEOUT_SECONDS", -1)
    scatterfit.prune_all(platform=platform)
    assert "Uploads" not in client.list_multipart_uploads(Bucket=bucket)
