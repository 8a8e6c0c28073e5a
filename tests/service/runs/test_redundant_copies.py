"""`verify` covers every copy that a recovery depends on, and the other copy restores it."""

import asyncio

import pytest

from scatterfit.nightly.manual_entries import promote_manually
from scatterfit.protocol.model_copies import open_model, read_model
from scatterfit.service.maintenance.repair import restore_registry_copies
from scatterfit.service.maintenance.verification import verify_run
from scatterfit.service.runs.lifecycle import resume_run
from scatterfit.service.runs.reader import read_version
from scatterfit.storage.memory import MemoryStore
from tests.nightly.test_promotion import promote_night
from tests.service.idle_runs import RecordingLauncher


@pytest.fixture(autouse=True)
def _skip_retry_delays(monkeypatch):
    monkeypatch.setattr("scatterfit.protocol.visibility.RETRY_DELAYS_SECONDS", ())


@pytest.mark.parametrize("is_deleted", [False, True])
@pytest.mark.parametrize("text", ["runs/night-1/backups/", "models/", "registry/"])
def test_each_damaged_copy_is_reported_or_restored(text, is_deleted):
    async def damage_each_copy():
        store = MemoryStore()
        run, _ = await promote_night(store, 1)
        locations = [location for location in store.objects if text in location.key]
        assert locations
        for location in locations:
            expected, _ = store.objects.pop(location)
            if not is_deleted:
                await store.put(location, b"damaged")
            if is_deleted and "backups/" in location.key:
                assert (await verify_run(run)).is_valid
                assert store.objects[location][0] == expected
            else:
                assert not (await verify_run(run)).is_valid, location
                await resume_run(RecordingLauncher(), run)
                await restore_registry_copies(run)
                assert (await verify_run(run)).problems == []

    asyncio.run(damage_each_copy())


@pytest.mark.parametrize("operation", ["read", "promote"])
def test_fallback_to_the_run_repairs_the_copy(operation):
    async def damage_and_read():
        store = MemoryStore()
        run, outcome = await promote_night(store, 1)
        location = next(key for key in store.objects if "models/night-1/versions/" in key.key)
        expected, _ = store.objects[location]
        await store.put(location, b"damaged")
        if operation == "read":
            model = await open_model(run.client, ["bucket"], "night-1")
            await read_model(model, lambda source: read_version(source, 1))
        else:
            await promote_manually(run, outcome, 0.0)
        assert store.objects[location][0] == expected

    asyncio.run(damage_and_read())
