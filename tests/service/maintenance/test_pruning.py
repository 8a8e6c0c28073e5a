"""`prune` on the emulator, for what a killed command leaves."""

import asyncio

import pytest
from msgspec.structs import replace

import scatterfit
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.errors import InvalidJobError
from scatterfit.protocol.keys import KeyLayout
from scatterfit.service.connection import Connection
from scatterfit.storage.interface import Location
from tests.released.sample_store import EMULATOR, create_job
from tests.service.damage import list_locations


def test_uploads_in_more_buckets_than_the_emulator_has_now_are_pruned(tmp_path, monkeypatch):
    monkeypatch.setattr("scatterfit.service.maintenance.orphans.HEARTBEAT_INTERVAL_SECONDS", 0.01)
    config = replace(EMULATOR, bucket_count=5)
    with open_local_emulator(tmp_path, config) as platform:
        keys = KeyLayout("job-20240301-020000-0123abcd", platform.store.buckets)
        for name in ("lease", *(f"train-{index}" for index in range(9))):
            asyncio.run(Connection(platform).client.put(keys.get_uploaded_input(name), b"x"))
    with open_local_emulator(tmp_path, EMULATOR) as platform:
        assert [result.deleted_bytes for result in scatterfit.prune_all(platform=platform)] == [10]
    with open_local_emulator(tmp_path, config) as platform:
        assert list_locations(platform, "runs/") == []


def test_run_is_abandoned_once_its_status_is_stalled(tmp_path):
    directory = tmp_path / "emulator"
    with open_local_emulator(directory, replace(EMULATOR, cold_start_seconds=60)) as platform:
        run_id = scatterfit.submit(create_job(tmp_path, 1), platform=platform).run_id
        with pytest.raises(InvalidJobError, match="is running"):
            scatterfit.prune(run_id, abandon=True, platform=platform)
    with open_local_emulator(directory, EMULATOR) as platform:
        assert scatterfit.get_status(run_id, platform=platform).state == "stalled"
        assert not scatterfit.prune(run_id, abandon=True, platform=platform).is_resumable
        assert scatterfit.get_status(run_id, platform=platform).state == "failed"


def test_uploads_of_a_store_that_shares_a_bucket_are_kept(tmp_path, monkeypatch):
    monkeypatch.setattr("scatterfit.service.maintenance.orphans.HEARTBEAT_INTERVAL_SECONDS", 0.01)
    monkeypatch.setattr("scatterfit.service.maintenance.orphans.UNLEASED_TIMEOUT_SECONDS", -60)
    config = replace(EMULATOR, cold_start_seconds=60)
    with open_local_emulator(tmp_path / "emulator", config) as platform:
        scatterfit.submit(create_job(tmp_path, 1), platform=platform)
        other = replace(platform, store=replace(platform.store, buckets=("scatterfit-1",)))
        expected_locations = list_locations(other, "runs/")
        assert scatterfit.prune_all(platform=other) == []
        assert list_locations(other, "runs/") == expected_locations != []


def test_listings_ignore_the_other_objects_of_a_bucket(tmp_path):
    with open_local_emulator(tmp_path, EMULATOR) as platform:
        for key in ("index/.DS_Store", "schedules/.DS_Store"):
            asyncio.run(Connection(platform).client.put(Location("scatterfit-0", key), b"x"))
        assert scatterfit.list_runs(platform=platform) == []
        assert scatterfit.list_schedules(platform=platform) == []
