"""`registry.keep_count` under kills and races, on an in-memory store."""

import asyncio
from contextlib import suppress
from functools import partial
from itertools import count
from random import Random

import pytest
from msgspec.structs import replace

from scatterfit.errors import InvalidJobError, StoreError
from scatterfit.nightly import retention
from scatterfit.nightly.registry import Registry
from scatterfit.nightly.retention import delete_expired_runs
from scatterfit.service.maintenance.pruning import prune_run
from scatterfit.service.runs.lifecycle import cancel_run, resume_run
from scatterfit.storage.memory import MemoryStore
from tests.nightly.test_lost_buckets import Deployment
from tests.service.idle_runs import (
    InterleavingStore,
    RecordingLauncher,
    run_other_tasks,
    start_idle_run,
)


@pytest.fixture(autouse=True)
def _skip_retry_delays(monkeypatch):
    monkeypatch.setattr("scatterfit.protocol.visibility.RETRY_DELAYS_SECONDS", ())


def create_deployment(night_count, store=None):
    """The nights have the days from 2 on."""
    deployment = Deployment(3, store or MemoryStore())
    for _ in range(night_count):
        asyncio.run(deployment.promote_night())
    return deployment


def delete_runs(deployment, keep_count=2):
    return delete_expired_runs(deployment.client, deployment.buckets, "job", keep_count)


async def start_cancelled_run(deployment, run_id, **tables):
    tables["registry"] = {}
    run = await start_idle_run(deployment.store, run_id, buckets=deployment.buckets, **tables)
    await cancel_run(RecordingLauncher(), run)
    await prune_run(RecordingLauncher(), run)
    return run


def list_stored_days(deployment):
    paths = (key.split("/") for _, key in deployment.store.objects)
    run_ids = {path[1] for path in paths if path[0] in ("runs", "models", "index")}
    return sorted(int(run_id.split("-")[-3]) % 100 for run_id in run_ids)


@pytest.mark.parametrize("keep_count", [1, 3])
def test_only_the_last_models_and_the_rollback_target_stay(keep_count):
    deployment = create_deployment(0)
    for number in range(1, 8):
        assert asyncio.run(deployment.promote_night()).model_number == number
        asyncio.run(delete_runs(deployment, keep_count))
        assert list_stored_days(deployment) == list(range(2, number + 2))[-max(2, keep_count) :]
    with pytest.raises(InvalidJobError, match=r"registry\.keep_count"):
        asyncio.run(deployment.roll_back(1))
    asyncio.run(deployment.assert_model_is_readable(asyncio.run(deployment.roll_back(None))))


@pytest.mark.parametrize(
    ("name", "registry", "day", "is_kept"),
    [("job", {}, 1, False), ("job", {}, 9, True), ("job", None, 1, True), ("job-a", {}, 1, True)],
)
def test_live_run_keeps_its_base_and_only_an_old_run_of_the_registry_expires(
    name, registry, day, is_kept
):
    deployment = create_deployment(4)

    async def run_and_cancel():
        base = (await deployment.list_entries())[0].run_id
        tables = {"name": name, "registry": registry, "warm_start_run": base}
        run_id = f"{name}-2024010{day}-000000-0123abcd"
        run = await start_idle_run(deployment.store, run_id, buckets=deployment.buckets, **tables)
        await delete_runs(deployment)
        assert list_stored_days(deployment) == sorted([day, 2, 4, 5])
        await cancel_run(RecordingLauncher(), run)
        await prune_run(RecordingLauncher(), run)
        await delete_runs(deployment)
        assert list_stored_days(deployment) == sorted([day] * is_kept + [4, 5])

    asyncio.run(run_and_cancel())


def test_old_base_of_the_served_model_keeps_no_other_run(monkeypatch):
    deployment = create_deployment(4)
    base_id, run_id = "job-20230101-000000-0123abcd", "job-20240101-000000-0123abcd"
    read_entry = Registry.read_entry

    async def read_entry_with_base(registry, number):
        return replace(await read_entry(registry, number), warm_start_run=base_id)

    async def cancel_and_delete():
        await start_cancelled_run(deployment, run_id)
        monkeypatch.setattr(Registry, "read_entry", read_entry_with_base)
        await delete_runs(deployment)

    asyncio.run(cancel_and_delete())
    assert list_stored_days(deployment) == [4, 5]


def test_run_at_version_0_is_not_resumed_without_its_base():
    deployment = create_deployment(4)

    async def delete_and_resume():
        base_id = (await deployment.list_entries())[0].run_id
        run_id = "job-20240109-000000-0123abcd"
        run = await start_cancelled_run(deployment, run_id, warm_start_run=base_id)
        await delete_runs(deployment)
        await resume_run(RecordingLauncher(), run)

    with pytest.raises(InvalidJobError, match=r"deleted, for example by registry\.keep_count"):
        asyncio.run(delete_and_resume())


@pytest.mark.parametrize("step", ["_store_chain_record", "_delete_run"])
def test_run_that_is_resumed_during_a_deletion_is_kept_or_refused(step, monkeypatch):
    deployment = create_deployment(2)
    function = getattr(retention, step)
    states = []

    async def cancel_and_delete():
        run = await start_cancelled_run(deployment, "job-20240101-000000-0123abcd")

        async def resume_and_call(*arguments):
            monkeypatch.setattr(retention, step, function)
            with suppress(InvalidJobError):
                states.append((await resume_run(RecordingLauncher(), run)).state)
            await function(*arguments)

        monkeypatch.setattr(retention, step, resume_and_call)
        await delete_runs(deployment)

    asyncio.run(cancel_and_delete())
    is_before_expiry = step == "_store_chain_record"
    assert states == ["running"] * is_before_expiry
    assert list_stored_days(deployment) == [1] * is_before_expiry + [2, 3]


@pytest.mark.parametrize("is_applied", [False, True])
def test_kill_at_any_request_of_a_deletion_loses_no_kept_model(is_applied):
    deployment = create_deployment(4)
    store = deployment.store
    objects = dict(store.objects)
    entries = asyncio.run(deployment.list_entries())
    names = [
        name for name, value in vars(MemoryStore).items() if asyncio.iscoroutinefunction(value)
    ]

    async def send_until_killed(kill_index, name, *arguments, **keywords):
        index = next(request_indices)
        if index < kill_index + is_applied:
            response = await getattr(MemoryStore, name)(store, *arguments, **keywords)
        if index >= kill_index:
            raise StoreError("the caller was killed")
        return response

    for kill_index in count():
        request_indices = count()
        store.objects = dict(objects)
        with pytest.MonkeyPatch.context() as patch, suppress(StoreError):
            for name in names:
                patch.setattr(store, name, partial(send_until_killed, kill_index, name))
            asyncio.run(delete_runs(deployment))
            break
        assert asyncio.run(deployment.list_entries()) == entries
        for entry in entries[-2:]:
            asyncio.run(deployment.assert_model_is_readable(entry))
        asyncio.run(delete_runs(deployment))
        assert list_stored_days(deployment) == [4, 5]
    assert kill_index > 30


def test_rollback_that_races_with_the_deletion_fails_or_keeps_its_model():
    async def roll_back():
        await run_other_tasks(random.randrange(300))
        with suppress(InvalidJobError):
            await deployment.roll_back(1)

    async def race():
        await asyncio.gather(roll_back(), delete_runs(deployment), delete_runs(deployment))
        await delete_runs(deployment)
        served = (await deployment.list_entries())[-1]
        await deployment.assert_model_is_readable(served)
        await deployment.roll_back(served.number)
        return served.number

    random = Random(0)
    deployment = create_deployment(4, InterleavingStore(random))
    objects = deployment.store.objects
    numbers = set()
    for _ in range(60):
        deployment.store.objects = dict(objects)
        numbers.add(asyncio.run(race()))
    assert numbers == {4, 5}
