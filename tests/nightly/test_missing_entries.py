"""A number stays taken if a backup lacks its entry, or a listing omits it."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from scatterfit.errors import RepairError, StoreError, StoreUnavailableError
from scatterfit.nightly.manual_entries import promote_manually
from scatterfit.nightly.missing_entries import restore_missing_entries
from scatterfit.nightly.promotion import promote_run
from scatterfit.nightly.registry import Registry
from scatterfit.nightly.verdicts import open_registry, read_promotion
from scatterfit.protocol.run import open_run
from scatterfit.service.maintenance.repair import restore_registry_copies
from scatterfit.service.runs import promotion
from scatterfit.storage.interface import Location
from scatterfit.storage.memory import MemoryStore
from tests.nightly.test_promotion import compare_stored_metrics, create_finished_run, roll_back
from tests.service.idle_runs import RecordingLauncher


def finish_night(store, day, **registry):
    run_id = f"job-2024010{day}-000000-0123abcd"
    return asyncio.run(create_finished_run(store, run_id, day, 0.4, **registry))


@pytest.fixture
def runs():
    """Models 1 to 3, of which the last is promoted by hand."""
    store = MemoryStore()
    runs = [finish_night(store, day, require_approval=day == 3) for day in (1, 2, 3)]
    for run in runs:
        outcome = asyncio.run(promote_run(run, compare_stored_metrics, 0.0))
    asyncio.run(promote_manually(runs[2], outcome, 0.0))
    return runs


def delete_objects(run, *substrings):
    keys = (info.key for info in asyncio.run(run.client.list_objects(Location("bucket", ""))))
    locations = [Location("bucket", key) for key in keys if any(s in key for s in substrings)]
    assert locations
    asyncio.run(run.client.delete(locations))


def delete_models(runs, *numbers):
    for number in numbers:
        delete_objects(runs[0], f"/job/{number:06}", f"models/{runs[number - 1].spec.run_id}/")


def restore_entries(runs):
    asyncio.run(restore_missing_entries(runs[0].client, ["bucket"], "job"))


def list_entries(runs):
    return asyncio.run(open_registry(runs[0]).list_entries())


def test_entries_are_restored_from_their_runs(runs):
    expected = list_entries(runs)
    delete_models(runs, 2, 3)
    restore_entries(runs)
    assert list_entries(runs) == expected


@pytest.mark.parametrize("writer", ["gate", "promote", "rollback"])
def test_no_writer_reuses_the_number_of_a_missing_entry(runs, writer, monkeypatch):
    delete_models(runs, 3)
    if writer == "gate":
        monkeypatch.setattr(promotion, "compare_runs", compare_stored_metrics)
        run = finish_night(runs[0].client.store, 4)
        asyncio.run(promotion.repair_and_promote(RecordingLauncher(), run))
    elif writer == "promote":
        run = runs[0]
        asyncio.run(promote_manually(run, asyncio.run(read_promotion(run)), 0.0))
    else:
        run = runs[0]
        asyncio.run(roll_back(run))
    assert [entry.run_id for entry in list_entries(runs)] == [r.spec.run_id for r in (*runs, run)]


def test_incomplete_run_is_an_error_until_a_rollback_reserves_its_number(runs):
    delete_models(runs, 3)
    delete_objects(runs[0], f"{runs[2].spec.run_id}/versions/")
    with pytest.raises(RepairError, match="registry rollback job --number 2"):
        restore_entries(runs)
    assert len(list_entries(runs)) == 2
    entry = asyncio.run(roll_back(runs[0], 2))
    assert (entry.number, entry.run_id) == (4, runs[1].spec.run_id)
    restore_entries(runs)


def test_entry_of_an_unindexed_run_is_restored(runs):
    delete_models(runs, 3)
    delete_objects(runs[0], runs[2].keys.index_marker.key)
    restore_entries(runs)
    assert len(list_entries(runs)) == 3
    assert asyncio.run(runs[2].client.head(runs[2].keys.index_marker))


@pytest.mark.parametrize("command", ["submit", "resume"])
def test_operator_entries_are_restored_with_the_promotion_after_them(runs, command):
    asyncio.run(roll_back(runs[0]))
    asyncio.run(promote_manually(runs[2], asyncio.run(read_promotion(runs[2])), 0.0))
    asyncio.run(roll_back(runs[0], 1))
    run = finish_night(runs[0].client.store, 4)
    assert asyncio.run(promote_run(run, compare_stored_metrics, 0.0)).model_number == 7
    expected = list_entries(runs)
    delete_objects(run, *(f"/job/{number:06}" for number in range(4, 8)))
    if command == "submit":
        restore_entries(runs)
    else:
        asyncio.run(restore_registry_copies(run))
    assert list_entries(runs) == expected


def test_registry_has_its_models_if_every_listing_is_empty(runs, monkeypatch):
    expected = list_entries(runs)
    monkeypatch.setattr(runs[0].client.store, "list_objects", AsyncMock(return_value=[]))
    assert list_entries(runs) == expected


def test_registry_is_unavailable_if_every_response_is_an_error_page(runs, monkeypatch):
    monkeypatch.setattr(runs[0].client.store, "list_objects", AsyncMock(return_value=[]))
    monkeypatch.setattr(runs[0].client.store, "get", AsyncMock(return_value=b"<Error/>"))
    with pytest.raises(StoreUnavailableError, match="registry/job/000001"):
        list_entries(runs)


def test_run_is_unavailable_if_every_response_is_an_error_page(runs, monkeypatch):
    monkeypatch.setattr(runs[0].client.store, "get", AsyncMock(return_value=b"<Error/>"))
    with pytest.raises(StoreUnavailableError, match="absent keys with status 200"):
        asyncio.run(open_run(runs[0].client, ["bucket"], runs[0].spec.run_id))


def test_reader_accepts_a_refusal_for_an_absent_entry(runs, monkeypatch):
    client = runs[0].client

    async def get_existing_object(location, *arguments, get=client.store.get):
        if "000004" in location.key:
            raise StoreError("AccessDenied")
        return await get(location, *arguments)

    monkeypatch.setattr(client.store, "get", get_existing_object)
    assert (
        asyncio.run(Registry(client, ["bucket"], "job", is_read_only=True).find_last_number()) == 3
    )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no run stores that entry")
def test_rollback_entry_is_restored_if_an_earlier_release_promoted_the_next_run(runs):
    asyncio.run(roll_back(runs[0]))
    run = finish_night(runs[0].client.store, 4)
    asyncio.run(promote_run(run, compare_stored_metrics, 0.0))
    expected = list_entries(runs)
    delete_objects(run, "preceding-entries")  # Earlier releases did not write this record.
    delete_objects(run, "/job/000004", "/job/000005")
    restore_entries(runs)
    assert list_entries(runs) == expected
