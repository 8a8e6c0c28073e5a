"""One damaged record affects only its own run, schedule or registry entry.

The store is that of release 0.1.0, whose records have no backups.
"""

import asyncio
import datetime
import time

import pytest

import scatterfit
from scatterfit.errors import CorruptObjectError
from scatterfit.nightly.registry import DamagedEntry
from scatterfit.nightly.schedules import get_schedule_location, read_schedule
from scatterfit.protocol.keys import KeyLayout
from scatterfit.service import events
from scatterfit.service.connection import Connection
from scatterfit.service.scheduling.history import describe_schedule
from scatterfit.storage.interface import Location
from tests.jobs import run_command
from tests.released.archive import EXPECTED, open_released_store
from tests.service.damage import DAMAGE_ACTIONS, damage_object, damage_objects

RUN_ID = EXPECTED["runs"]["fm"]["run_id"]


@pytest.fixture
def platform(tmp_path, monkeypatch):
    monkeypatch.setattr("scatterfit.protocol.visibility.RETRY_DELAYS_SECONDS", ())
    with open_released_store(tmp_path / ".scatterfit") as platform:
        yield platform


def damage_key(platform, key, action="corrupt"):
    location = Location(platform.store.buckets[0], key)
    asyncio.run(damage_object(Connection(platform).client, location, action))


def list_states(platform):
    return {run.run_id: run.state for run in scatterfit.list_runs(platform=platform)}


async def delete_backups(connection):
    prefix = Location(connection.buckets[0], f"runs/{RUN_ID}/backups/")
    infos = await connection.client.list_objects(prefix)
    await connection.client.delete([Location(prefix.bucket, info.key) for info in infos])


async def read_date_states(connection):
    stored = await read_schedule(connection.client, connection.buckets[0], "clicks")
    now = datetime.datetime(2024, 3, 2, 23, 59, tzinfo=datetime.UTC).timestamp()
    return [day.state for day in (await describe_schedule(connection, stored, now)).dates]


@pytest.mark.parametrize(
    ("name", "action", "date_state"),
    [
        ("spec.json", "corrupt", "unavailable"),
        ("spec.json", "delete", "unavailable"),
        ("result.json", "corrupt", "damaged"),
    ],
)
def test_damaged_run_leaves_the_others_listed_and_pruned(
    tmp_path, platform, name, action, date_state
):
    states = list_states(platform)
    asyncio.run(delete_backups(Connection(platform)))  # The listing has created one.
    damage_key(platform, f"runs/{RUN_ID}/{name}", action)
    assert list_states(platform) == states | {RUN_ID: "damaged"}
    assert "damaged" in run_command(tmp_path, "list").stdout
    assert asyncio.run(read_date_states(Connection(platform)))[:2] == [date_state, "succeeded"]
    results = scatterfit.prune_all(platform=platform)
    assert {result.run_id: bool(result.error) for result in results} == {
        run_id: run_id == RUN_ID for run_id in states
    }
    assert f"{RUN_ID}: skipped" in run_command(tmp_path, "prune", "--all").stdout


def test_result_that_was_listed_once_survives_later_damage(platform):
    states = list_states(platform)
    damage_key(platform, f"runs/{RUN_ID}/result.json")
    assert list_states(platform) == states


def test_run_without_a_control_record_is_damaged_only_without_its_other_objects(platform):
    damage_key(platform, f"runs/{RUN_ID}/control/0000.json", "delete")
    connection = Connection(platform)
    connection.client.retry_timeout_seconds = 0
    assert asyncio.run(read_date_states(connection))[:2] == ["succeeded", "succeeded"]
    asyncio.run(delete_backups(connection))
    damage_key(platform, f"runs/{RUN_ID}/result.json", "delete")
    for directory in ("manifests", "liveness"):
        damage_objects(platform, f"runs/{RUN_ID}/{directory}/", "delete")
    assert asyncio.run(read_date_states(connection))[:2] == ["damaged", "succeeded"]


def test_watchdog_submits_a_schedule_despite_a_damaged_run(platform, monkeypatch):
    async def record_action(connection, action, memory_mb):
        actions.append(action)

    actions = []
    monkeypatch.setattr(events, "invoke_action", record_action)
    connection = Connection(platform)
    keys = KeyLayout(RUN_ID, connection.buckets)
    asyncio.run(connection.client.create(keys.get_active_marker(0), b""))
    damage_key(platform, keys.spec.key)
    with pytest.raises(CorruptObjectError, match=RUN_ID):
        asyncio.run(events.check_store(connection, time.time()))
    assert [action.name for action in actions] == ["clicks"]


def test_damaged_schedule_is_listed_and_can_be_replaced(tmp_path, platform):
    job = {**EXPECTED["nightly_job"], "schedule": {"time": "02:00"}}
    scatterfit.schedule({**job, "name": "views"}, platform=platform)
    damage_key(platform, get_schedule_location("", "clicks").key)
    statuses = scatterfit.list_schedules(platform=platform)
    assert {status.name: bool(status.error) for status in statuses} == {
        "clicks": True,
        "views": False,
    }
    assert "clicks: damaged" in run_command(tmp_path, "schedules").stdout
    scatterfit.schedule(job, platform=platform)
    assert not any(status.error for status in scatterfit.list_schedules(platform=platform))


@pytest.mark.parametrize("action", DAMAGE_ACTIONS)
def test_damaged_registry_entry_does_not_hide_a_later_one(tmp_path, platform, action):
    damage_key(platform, "registry/clicks/000001.json", action)
    first, second = scatterfit.list_models("clicks", platform=platform)
    assert (type(first), second.run_id) == (DamagedEntry, RUN_ID)
    assert "damaged" in run_command(tmp_path, "registry", "list", "clicks").stdout
    assert scatterfit.export_promoted("clicks", tmp_path / "model", platform=platform) == second
    with pytest.raises(CorruptObjectError, match="model 1 is damaged"):
        scatterfit.export_promoted("clicks", tmp_path / "model", number=1, platform=platform)


@pytest.mark.parametrize("numbers", [[2], [1, 2]])
def test_deleted_newest_entry_without_a_backup_keeps_its_number(tmp_path, platform, numbers):
    for number in numbers:
        damage_key(platform, f"registry/clicks/{number:06}.json", "delete")
    with pytest.raises(CorruptObjectError, match="model 2 is damaged"):
        scatterfit.export_promoted("clicks", tmp_path / "model", platform=platform)
    assert [entry.number for entry in scatterfit.list_models("clicks", platform=platform)] == [1, 2]
    assert scatterfit.list_models("click", platform=platform) == []
