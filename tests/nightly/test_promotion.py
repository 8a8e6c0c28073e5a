"""The registry under races and crashes, on an in-memory store."""

import asyncio
import datetime
from contextlib import suppress
from random import Random

import pytest
from msgspec.structs import replace

from scatterfit.errors import CorruptObjectError, InvalidJobError, ObjectMissingError
from scatterfit.nightly.attempts import FIRST_RETRY_SECONDS, claim_attempt
from scatterfit.nightly.gate import Comparison
from scatterfit.nightly.manual_entries import promote_manually, roll_back_registry
from scatterfit.nightly.promotion import promote_run
from scatterfit.nightly.registry import DamagedEntry, Registry
from scatterfit.nightly.verdicts import read_promotion
from scatterfit.nightly.warm_start import list_bases
from scatterfit.protocol.control import find_latest_control
from scatterfit.protocol.model_copies import open_model
from scatterfit.protocol.outcome import record_success
from scatterfit.service.maintenance.pruning import prune_run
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


async def create_finished_run(store, run_id, day, log_loss, base=None, submit_time=0.0, **registry):
    date = f"2024-01-{day:02}"
    run = await start_idle_run(
        store, run_id, submit_time, date=date, warm_start_run=base, registry=registry
    )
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
        entries = await Registry(client, ["bucket"], "job").list_entries()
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
        registry = Registry(run.client, ["bucket"], "job")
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
        entries = await Registry(run.client, ["bucket"], "job").list_entries()
        assert [isinstance(entry, DamagedEntry) for entry in entries] == [False, True]
        run, refusal = await promote_night(store, 4)
        assert "registry.require_comparison = false" in refusal.failures[0]
        with pytest.raises(InvalidJobError, match=r"model 2.*registry\.warm_start = false"):
            await list_bases(run.client, ["bucket"], run.spec.job)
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
        raise ObjectMissingError("the set-aside rows are missing")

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


def roll_back(run, number=None):
    return roll_back_registry(run.client, ["bucket"], "job", number)


async def list_run_ids(run):
    return [entry.run_id for entry in await Registry(run.client, ["bucket"], "job").list_entries()]


@pytest.mark.parametrize("seed", range(20))
def test_rollbacks_undo_promotions_like_a_stack(seed):
    async def apply_random_operations():
        random = Random(seed)
        store = MemoryStore()
        run, _ = await promote_night(store, 1)
        stacks = [[1]]  # For each entry, the days of its lineage.
        for day in range(2, 16):
            operation = random.choice(["night", "night", "previous", "number"])
            if operation == "night":
                run, _ = await promote_night(store, day)
                stacks.append([*stacks[-1], day])
            elif operation == "number":
                index = random.randrange(len(stacks))
                await roll_back(run, index + 1)
                stacks += [stacks[index]] if stacks[index] != stacks[-1] else []
            elif len(stacks[-1]) > 1:
                await roll_back(run)
                stacks.append(stacks[-1][:-1])
            else:
                with pytest.raises(InvalidJobError, match="has no previous model"):
                    await roll_back(run)
            assert await list_run_ids(run) == [f"night-{stack[-1]}" for stack in stacks]
            recent = await Registry(run.client, ["bucket"], "job").list_recent_entries(
                len(stacks), 3
            )
            assert [entry.date.day for entry in recent] == stacks[-1][-3:]
            # These models have no base, so each is the only one for a run of its date.
            for day_count, expected in enumerate([stacks[-1][-1:], stacks[-1][-2:-1]]):
                job = replace(run.spec.job, date=recent[-1].date - datetime.timedelta(day_count))
                bases = await list_bases(run.client, ["bucket"], job)
                assert [base.spec.job.date.day for base in bases] == expected

    asyncio.run(apply_random_operations())


@pytest.mark.parametrize("seed", range(40))
def test_racing_rollbacks_go_back_one_step_and_outlast_a_run_from_the_bad_model(seed):
    random = Random(seed)

    async def delay(coroutine):
        await run_other_tasks(random.randrange(600))
        return await coroutine

    async def race():
        store = InterleavingStore(random)
        for day in (1, 2, 3):
            run, _ = await promote_night(store, day)
        first, second = await asyncio.gather(roll_back(run), roll_back(run))
        assert first == second
        assert (first.number, first.restored_number) == (4, 2)
        run = await create_finished_run(store, "descendant", 4, 0.4, base="night-2")
        outcome, entry = await asyncio.gather(
            promote_run(run, compare_stored_metrics, 0.0), delay(roll_back(run, 1))
        )
        expected = ["descendant"] * outcome.is_promoted + ["night-1"]
        assert (await list_run_ids(run))[4:] == expected
        assert entry.number == 4 + len(expected)
        assert outcome.is_promoted or "model 2, which was rolled back" in outcome.failures[0]

    asyncio.run(race())


@pytest.mark.parametrize("seed", range(20))
def test_racing_and_crashing_manual_promotions_add_one_entry(seed):
    random = Random(seed)

    async def promote_with_crash(run, outcome):
        task = asyncio.create_task(promote_manually(run, outcome, 1.0))
        await run_other_tasks(random.randrange(400))
        task.cancel()
        with suppress(asyncio.CancelledError):
            await task
        return await promote_manually(run, await read_promotion(run), 1.0)

    async def race():
        store = InterleavingStore(random)
        await promote_night(store, 1)
        run = await create_finished_run(store, "worse", 2, 0.5)
        refusal = await promote_run(run, compare_stored_metrics, 0.0)
        await asyncio.gather(*(promote_with_crash(run, refusal) for _ in range(2)))
        assert await list_run_ids(run) == ["night-1", "worse"]
        outcome = (await read_promotion(run)).format_outcome()
        assert outcome == f"promoted by hand as model 2, although {refusal.failures[0]}"
        # The gate compares with the served model, and after a rollback with the restored one.
        for run_id, is_promoted in (("after-promotion", True), ("after-rollback", False)):
            run = await create_finished_run(store, run_id, 3, 0.45)
            assert (await promote_run(run, compare_stored_metrics, 0.0)).is_promoted == is_promoted
            await roll_back(run, 1)

    asyncio.run(race())


def test_rollback_refuses_a_damaged_model_and_needs_a_number_after_a_damaged_entry(monkeypatch):
    monkeypatch.setattr("scatterfit.protocol.visibility.RETRY_DELAYS_SECONDS", ())

    async def damage_and_roll_back():
        store = MemoryStore()
        for day in (1, 2, 3):
            run, _ = await promote_night(store, day)
        for root in ("runs", "models"):
            listing = await run.client.list_objects(Location("bucket", f"{root}/night-2/versions/"))
            await run.client.put(Location("bucket", listing[0].key), b"damaged")
        with pytest.raises(CorruptObjectError, match="night-2 is damaged"):
            await roll_back(run)
        for root in ("registry", "backups/registry"):
            location = Location("bucket", f"{root}/job/000003.json")
            await damage_object(run.client, location, "corrupt")
        with pytest.raises(CorruptObjectError, match="entry of model 3 is damaged"):
            await roll_back(run)
        assert (await roll_back(run, 1)).number == 4
        _, promotion = await promote_night(store, 4)
        assert (promotion.model_number, promotion.is_compared) == (5, True)

    asyncio.run(damage_and_roll_back())


def test_model_that_needs_approval_is_neither_served_nor_a_base_until_it_is_promoted():
    async def train_and_approve():
        store = MemoryStore()
        await promote_night(store, 1)
        waiting, outcome = await promote_night(store, 2, require_approval=True)
        assert (outcome.is_promoted, outcome.is_compared, outcome.failures) == (False, True, ())
        assert "awaits" in outcome.format_outcome()
        worse = await create_finished_run(store, "worse", 3, 0.5, require_approval=True)
        assert (await promote_run(worse, compare_stored_metrics, 0.0)).failures
        (base,) = await list_bases(worse.client, ["bucket"], worse.spec.job)
        assert [base.spec.run_id] == await list_run_ids(worse) == ["night-1"]
        await promote_manually(waiting, outcome, 1.0)
        assert (await read_promotion(waiting)).format_outcome() == "promoted by hand as model 2"
        (base,) = await list_bases(worse.client, ["bucket"], worse.spec.job)
        assert base.spec.run_id == "night-2"

    asyncio.run(train_and_approve())


async def delete_directories(client, *prefixes):
    for prefix in prefixes:
        objects = await client.list_objects(Location("bucket", prefix))
        await client.delete(Location("bucket", info.key) for info in objects)


async def promote_days(store, days):
    runs = [await create_finished_run(store, f"run-{day:02}", day, 0.4) for day in days]
    for run in runs:
        assert (await promote_run(run, compare_stored_metrics, 0.0)).is_promoted
    return runs


@pytest.mark.parametrize("restored_number", [1, 8])
def test_first_gate_copies_the_recent_models_that_were_rolled_back(restored_number):
    async def check_copies():
        store = MemoryStore()
        runs = await promote_days(store, range(1, 10))
        client = runs[0].client
        await delete_directories(client, "models/")  # Earlier releases made no copies.
        await roll_back_registry(client, ["bucket"], "job", restored_number)
        await promote_days(store, [10])
        await delete_directories(client, "runs/")
        for run in runs[-7:]:
            model = await open_model(client, ["bucket"], run.spec.run_id)
            assert list(map(bytes, (await read_version(model, 1)).slices)) == [b"parameters"] * 4

    asyncio.run(check_copies())


def test_verdict_has_the_time_at_which_the_gate_ends():
    async def compare_slowly(run, incumbent):
        await asyncio.sleep(0.05)
        return await compare_stored_metrics(run, incumbent)

    async def promote_second_night():
        store = MemoryStore()
        await promote_night(store, 1)
        run = await create_finished_run(store, "second", 2, 0.4)
        return await promote_run(run, compare_slowly, 1000.0)

    assert asyncio.run(promote_second_night()).time > 1000.04
