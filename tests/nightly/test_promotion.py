"""The registry under races and crashes, on an in-memory store."""

import asyncio
from contextlib import suppress
from random import Random

import pytest
from msgspec.structs import replace

from scatterfit.errors import InvalidJobError, ObjectMissingError
from scatterfit.nightly.attempts import FIRST_RETRY_SECONDS, claim_attempt
from scatterfit.nightly.gate import Comparison
from scatterfit.nightly.promotion import promote_run
from scatterfit.nightly.registry import DamagedEntry, Registry
from scatterfit.nightly.warm_start import find_base_run
from scatterfit.protocol.control import find_latest_control
from scatterfit.protocol.model_copies import open_model
from scatterfit.protocol.outcome import record_success
from scatterfit.service.runs.pruning import prune_run
from scatterfit.service.runs.reader import read_version
from scatterfit.storage.interface import Location
from scatterfit.storage.memory import MemoryStore
from tests.service.damage import DAMAGE_ACTIONS, damage_object
from tests.service.idle_runs import (
    InterleavingStore,
    RecordingLauncher,
    commit_result,
    run_other_tasks,
    start_idle_run,
)


async def create_finished_run(store, run_id, day, log_loss, **registry):
    run = await start_idle_run(store, run_id, date=f"2024-01-{day:02}", registry=registry)
    await commit_result(run, log_loss)
    await record_success(run, await find_latest_control(run), "worker", 0.0)
    return run


async def compare_stored_metrics(*runs):
    commits = [await run.find_latest_commit() for run in runs]
    return Comparison(*(commit.manifest.evaluation.metrics for commit in commits))


@pytest.mark.parametrize("seed", range(40))
def test_racing_and_crashing_promotions_keep_the_registry_ordered(seed):
    random = Random(seed)
    store = InterleavingStore(random)

    async def promote_with_crashes(run):
        await run_other_tasks(random.randrange(100))
        task = asyncio.create_task(promote_run(run, compare_stored_metrics, 0.0))
        await run_other_tasks(random.randrange(200))
        task.cancel()
        with suppress(asyncio.CancelledError):
            await task
        return await promote_run(run, compare_stored_metrics, 0.0)

    async def promote_all():
        runs = [
            await create_finished_run(
                store, f"run-{index}", random.randint(1, 3), random.choice([0.4, 0.4, 0.5])
            )
            for index in range(6)
        ]
        outcomes = await asyncio.gather(*map(promote_with_crashes, runs * 2))
        client = runs[0].client
        entries = await Registry(client, "bucket", "job").list_entries()
        objects = await client.list_objects(Location("bucket", "runs/"))
        await client.delete(Location("bucket", info.key) for info in objects)
        for entry in entries:
            model = await open_model(client, ["bucket"], entry.run_id)
            slices = (await read_version(model, 1)).slices
            assert list(map(bytes, slices)) == [b"parameters"] * 4
        return outcomes, entries

    outcomes, entries = asyncio.run(promote_all())
    assert outcomes[:6] == outcomes[6:]
    assert [entry.number for entry in entries] == list(range(1, len(entries) + 1)) != []
    assert [entry.date for entry in entries] == sorted(entry.date for entry in entries)
    losses = [entry.metrics.log_loss for entry in entries]
    assert losses == sorted(losses, reverse=True)
    promoted = [(o.model_number, f"run-{i}") for i, o in enumerate(outcomes[:6]) if o.is_promoted]
    assert sorted(promoted) == [(entry.number, entry.run_id) for entry in entries]


async def promote_night(store, day, **registry):
    run = await create_finished_run(store, f"night-{day}", day, 0.4, **registry)
    return run, await promote_run(run, compare_stored_metrics, 0.0)


@pytest.mark.parametrize("action", DAMAGE_ACTIONS)
@pytest.mark.parametrize("number", [1, 2, 4])
@pytest.mark.parametrize("prefix", ["registry", "backups/registry"])
def test_damage_to_one_copy_of_an_entry_changes_nothing(action, number, prefix):
    async def damage_and_promote():
        store = MemoryStore()
        for day in (1, 2, 3, 4):
            run, _ = await promote_night(store, day)
        registry = Registry(run.client, "bucket", "job")
        entries = await registry.list_entries()
        await damage_object(
            run.client, Location("bucket", f"{prefix}/job/{number:06}.json"), action
        )
        assert await registry.list_entries() == entries
        # A caller with an old verdict still holds this number.
        stale_entry = replace(entries[number - 1], run_id="stale")
        assert await registry.create_entry(stale_entry) == entries[number - 1]
        _, promotion = await promote_night(store, 5)
        assert (promotion.model_number, promotion.is_compared) == (5, True)

    asyncio.run(damage_and_promote())


@pytest.mark.parametrize("action", DAMAGE_ACTIONS)
def test_entry_without_an_intact_copy_keeps_its_number_and_needs_the_override(action, monkeypatch):
    monkeypatch.setattr("scatterfit.protocol.visibility.RETRY_DELAYS_SECONDS", ())

    async def damage_and_promote():
        store = MemoryStore()
        for day in (2, 3):
            run, _ = await promote_night(store, day)
        await damage_object(run.client, Location("bucket", "registry/job/000002.json"), "corrupt")
        await damage_object(
            run.client, Location("bucket", "backups/registry/job/000002.json"), action
        )
        entries = await Registry(run.client, "bucket", "job").list_entries()
        assert [isinstance(entry, DamagedEntry) for entry in entries] == [False, True]
        run, refusal = await promote_night(store, 4)
        assert "registry.require_comparison = false" in refusal.failures[0]
        with pytest.raises(InvalidJobError, match=r"model 2.*registry\.warm_start = false"):
            await find_base_run(run.client, ["bucket"], run.spec.job)
        _, backfill = await promote_night(store, 1, require_comparison=False)
        assert "later than" in backfill.failures[0]
        _, override = await promote_night(store, 5, require_comparison=False)
        assert override.format_outcome().startswith("promoted as model 3 without a comparison")
        _, promotion = await promote_night(store, 6)
        assert (promotion.model_number, promotion.is_compared) == (4, True)

    asyncio.run(damage_and_promote())


def test_caller_that_loses_the_holdout_to_a_rival_returns_the_outcome():
    async def compare_after_rival(run, incumbent):
        await promote_run(run, compare_stored_metrics, 0.0)
        raise ObjectMissingError("the staged part is missing")

    async def promote_second_night():
        store = MemoryStore()
        await promote_night(store, 1)
        run = await create_finished_run(store, "second", 2, 0.4)
        return await promote_run(run, compare_after_rival, 0.0)

    assert asyncio.run(promote_second_night()).model_number == 2


def test_prune_keeps_the_holdout_until_the_gate_has_read_it():
    async def prune_and_promote():
        run = await create_finished_run(MemoryStore(), "run", 1, 0.4)
        holdout = run.keys.get_uploaded_input("holdout-0")
        await run.client.create(holdout, b"rows")
        await prune_run(RecordingLauncher(), run)
        assert await run.client.head(holdout)
        await promote_run(run, compare_stored_metrics, 0.0)
        assert await run.client.head(holdout) is None

    asyncio.run(prune_and_promote())


def test_attempts_are_spaced_by_a_doubling_delay():
    async def list_claims():
        run = await start_idle_run()
        prefix = run.keys.promotion_attempt_prefix
        assert await claim_attempt(run.client, prefix, 0.0, 1e9)
        start_time = (await run.client.list_objects(prefix))[0].modified_time
        times = (start_time + factor * FIRST_RETRY_SECONDS for factor in (0.5, 1.5, 1.9, 4))
        return [await claim_attempt(run.client, prefix, now, 1e9) for now in times]

    assert asyncio.run(list_claims()) == [False, True, False, True]
