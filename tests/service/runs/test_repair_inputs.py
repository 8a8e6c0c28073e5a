"""A damaged final version is computed again from logs that are not local files."""

import asyncio

import pandas as pd
import pytest

import scatterfit
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.errors import RepairError
from scatterfit.service.connection import Connection
from scatterfit.storage.interface import Location
from tests.released.sample_store import EMULATOR, create_job
from tests.service.damage import damage_objects


@pytest.fixture
def platform(tmp_path):
    with open_local_emulator(tmp_path / "emulator", EMULATOR) as platform:
        yield platform


def assert_repair(result, platform):
    damage_objects(platform, f"runs/{result.run_id}/versions/0002/", "corrupt")
    assert scatterfit.resume(result.run_id, platform=platform).model_digest == result.model_digest
    assert scatterfit.verify(result.run_id, platform=platform).is_valid


@pytest.mark.xfail(
    strict=True, raises=RepairError, reason="a log in the store is identified by its ETag"
)
def test_log_with_the_same_bytes_and_another_etag_repairs_a_run(tmp_path, platform):
    job = create_job(tmp_path, 1, registry=None)
    content = job["data"]["train"].read_bytes()
    location = Location("scatterfit-0", "logs/1.csv")
    job["data"]["train"] = f"s3://{location.bucket}/{location.key}"
    asyncio.run(Connection(platform).client.put(location, content))
    result = scatterfit.train(job, platform=platform)
    asyncio.run(Connection(platform).client.put(location, content))
    assert_repair(result, platform)


@pytest.mark.xfail(
    strict=True, raises=RepairError, reason="the only copy is deleted when the run succeeds"
)
def test_run_on_a_frame_is_repaired(tmp_path, platform):
    job = create_job(tmp_path, 1, registry=None)
    job["data"]["train"] = pd.read_csv(job["data"]["train"])
    assert_repair(scatterfit.train(job, platform=platform), platform)
