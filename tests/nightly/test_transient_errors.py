"""Damage, brief 404s and errors of the calling process decide no verdict and change no entry."""

import asyncio

import pytest
from msgspec.structs import replace

from scatterfit.errors import (
    DamagedVersionError,
    IncomparableModelsError,
    InputUnavailableError,
    InvalidInputError,
    ModelError,
    ObjectNotFoundError,
    WorkerImageError,
)
from scatterfit.nightly.manual_entries import promote_manually
from scatterfit.nightly.promotion import promote_run
from scatterfit.nightly.registry import DamagedEntry
from scatterfit.nightly.verdicts import open_registry, read_promotion
from scatterfit.protocol.records import encode_record
from scatterfit.protocol.topology import Step, Task
from scatterfit.service.maintenance.pruning import prune_run
from scatterfit.service.runs.reader import read_version
from scatterfit.service.status import read_status
from scatterfit.storage.memory import MemoryStore
from tests.nightly.test_promotion import (
    compare_stored_metrics,
    create_finished_run,
    list_run_ids,
    promote_night,
    roll_back,
)
from tests.service.damage import DAMAGE_ACTIONS, damage_object
from tests.service.idle_runs import RecordingLauncher


class HidingStore(MemoryStore):
    """Answers the next `hidden_count` reads of keys that contain `hidden_text` with 404."""

    hidden_text = ""
    hidden_count = 0

    async def get(self, location, *arguments):
        if self.hidden_count and self.hidden_text in location.key:
            self.hidden_count -= 1
            raise ObjectNotFoundError(location.key)
        return await super().get(location, *arguments)


@pytest.fixture(autouse=True)
def _shorten_retry_delays(monkeypatch):
    monkeypatch.setattr("scatterfit.protocol.visibility.RETRY_DELAYS_SECONDS", (0,) * 7)


async def create_second_night(store, log_loss=0.4, **registry):
    await promote_night(store, 1)
    run = await create_finished_run(store, "night-2", 2, log_loss, **registry)
    await run.client.create(run.keys.get_uploaded_input("holdout-0"), b"rows")
    return run


async def has_holdout(run):
    return await run.client.head(run.keys.get_uploaded_input("holdout-0")) is not None


async def damage_entry(run, number, action):
    for location in open_registry(run).list_copies(number)[0]:
        await damage_object(run.client, location, action)


def create_failing_comparison(error_type):
    async def compare_runs(*_):
        raise error_type("the cause")

    return compare_runs


@pytest.mark.parametrize("require_comparison", [True, False])
@pytest.mark.parametrize("error_type", [WorkerImageError, ModelError, InputUnavailableError])
def test_error_of_the_caller_leaves_the_verdict_open(error_type, require_comparison):
    async def fail_and_repeat():
        run = await create_second_night(MemoryStore(), require_comparison=require_comparison)
        verdict = await promote_run(run, create_failing_comparison(error_type), 0.0)
        assert (verdict.is_final, verdict.is_promoted) == (False, False)
        assert "the cause" in (await read_status(run, 0.0)).promotion.format_outcome()
        assert await has_holdout(run)
        outcome = await promote_run(run, compare_stored_metrics, 0.0)
        assert (outcome.model_number, outcome.is_compared) == (2, True)
        assert (await read_status(run, 0.0)).promotion == outcome

    asyncio.run(fail_and_repeat())


@pytest.mark.parametrize(
    ("error_type", "must_decide"),
    [(InvalidInputError, False), (IncomparableModelsError, False), (WorkerImageError, True)],
)
def test_rows_or_a_manual_promotion_make_a_failed_comparison_final(error_type, must_decide):
    async def fail_and_repeat():
        run = await create_second_night(MemoryStore())
        verdict = await promote_run(run, create_failing_comparison(error_type), 0.0, must_decide)
        assert (verdict.is_final, verdict.is_promoted) == (True, False)
        assert await promote_run(run, compare_stored_metrics, 0.0) == verdict

    asyncio.run(fail_and_repeat())


def test_damaged_candidate_gets_no_verdict_and_keeps_its_inputs():
    async def read_and_compare(*runs):
        await read_version(runs[0], 1)
        return await compare_stored_metrics(*runs)

    async def damage_and_promote():
        run = await create_second_night(MemoryStore())
        await damage_object(run.client, run.keys.get_output(Task(1, Step.SLICE, 0), 0), "delete")
        with pytest.raises(DamagedVersionError):
            await promote_run(run, read_and_compare, 0.0)
        assert await read_promotion(run) is None
        assert await has_holdout(run)

    asyncio.run(damage_and_promote())


@pytest.mark.parametrize("hidden_text", ["registry/job/000001", "/night-1/"])
def test_gate_outlasts_a_brief_404_of_the_incumbent(hidden_text):
    async def hide_and_promote():
        store = HidingStore()
        run = await create_second_night(store)
        store.hidden_text = hidden_text
        store.hidden_count = 8
        return await promote_run(run, compare_stored_metrics, 0.0)

    assert asyncio.run(hide_and_promote()).model_number == 2


@pytest.mark.parametrize(("log_loss", "expected_number"), [(0.4, 2), (0.5, None)])
@pytest.mark.parametrize("action", DAMAGE_ACTIONS)
def test_lost_verdict_and_outcome_are_derived_again(action, log_loss, expected_number):
    async def damage_and_repeat():
        run = await create_second_night(MemoryStore(), log_loss)
        await promote_run(run, compare_stored_metrics, 0.0)
        expected_run_ids = await list_run_ids(run)
        for location in (run.keys.get_verdict(0), *run.keys.promotion_copies):
            await damage_object(run.client, location, action)
        outcome = await promote_run(run, compare_stored_metrics, 0.0)
        assert outcome.model_number == expected_number
        assert await list_run_ids(run) == expected_run_ids

    asyncio.run(damage_and_repeat())


def test_brief_404_of_a_new_entry_does_not_duplicate_it():
    async def hide_and_promote():
        store = HidingStore()
        run, outcome = await promote_night(store, 1, require_approval=True)
        store.hidden_text = "registry/job/000001"
        store.hidden_count = 8
        await promote_manually(run, outcome, 0.0)
        return await list_run_ids(run)

    assert asyncio.run(hide_and_promote()) == ["night-1"]


def test_rollback_skips_a_stored_duplicate():
    async def duplicate_and_roll_back():
        store = MemoryStore()
        for day in (1, 2):
            run, _ = await promote_night(store, day)
        registry = open_registry(run)
        await registry.create_entry(replace(await registry.select_entry(2), number=3))
        return await roll_back(run)

    assert asyncio.run(duplicate_and_roll_back()).run_id == "night-1"


def test_run_is_promoted_although_the_last_write_of_its_manual_promotion_is_missing():
    async def promote_incompletely():
        run, outcome = await promote_night(MemoryStore(), 1, require_approval=True)
        await promote_manually(run, outcome, 0.0)
        await run.client.delete([run.keys.manual_promotion])
        return (await read_promotion(run)).format_outcome()

    assert asyncio.run(promote_incompletely()) == "promoted by hand as model 1"


@pytest.mark.parametrize("has_late_write", [False, True])
def test_deleted_last_entry_keeps_its_number(has_late_write):
    async def delete_and_roll_back():
        store = MemoryStore()
        for day in (1, 2):
            run, _ = await promote_night(store, day)
        late_entry = replace(await open_registry(run).select_entry(2), run_id="late")
        await damage_entry(run, 2, "delete")
        if has_late_write:
            location = open_registry(run).list_copies(2)[0].primary
            await run.client.create(location, encode_record(late_entry))
        entries = await open_registry(run).list_entries()
        assert [isinstance(entry, DamagedEntry) for entry in entries] == [False, True]
        assert (await roll_back(run, 1)).number == 3

    asyncio.run(delete_and_roll_back())


@pytest.mark.parametrize("action", DAMAGE_ACTIONS)
@pytest.mark.parametrize("number", [2, 3])
def test_undone_model_stays_undone_after_an_entry_is_lost(number, action):
    async def roll_back_and_promote():
        store = MemoryStore()
        for day in (1, 2):
            run, _ = await promote_night(store, day)
        await roll_back(run)
        await promote_night(store, 3)
        await damage_entry(run, number, action)
        run = await create_finished_run(store, "descendant", 4, 0.4, base="night-2")
        return await promote_run(run, compare_stored_metrics, 0.0)

    expected = ("the run continues from model 2, which was rolled back",)
    assert asyncio.run(roll_back_and_promote()).failures == expected


def test_undone_model_does_not_return_through_a_run_that_was_never_promoted():
    async def roll_back_and_promote():
        store = MemoryStore()
        for day in (1, 2):
            run, _ = await promote_night(store, day)
        await create_finished_run(store, "child", 3, 0.4, base="night-2")
        await roll_back(run)
        run = await create_finished_run(store, "grandchild", 4, 0.4, base="child")
        return await promote_run(run, compare_stored_metrics, 0.0)

    expected = ("the run continues from model 2, which was rolled back",)
    assert asyncio.run(roll_back_and_promote()).failures == expected


def test_open_verdict_does_not_replace_a_later_promotion_of_its_date():
    async def fail_and_repeat():
        store = MemoryStore()
        discarded = await create_second_night(store)
        await promote_run(discarded, create_failing_comparison(WorkerImageError), 0.0)
        corrected = await create_finished_run(store, f"{discarded.spec.run_id}-later", 2, 0.4)
        await promote_run(corrected, compare_stored_metrics, 0.0)
        return await promote_run(discarded, compare_stored_metrics, 0.0)

    outcome = asyncio.run(fail_and_repeat())
    assert outcome.is_final
    assert outcome.failures == ("model 2 was promoted for 2024-01-02 while this verdict was open",)


def test_newer_of_two_open_verdicts_is_served():
    async def fail_and_repeat():
        store = MemoryStore()
        await create_second_night(store)
        run_ids = (f"job-20240103-0{hour}0000-00000000" for hour in (1, 2))
        runs = [await create_finished_run(store, run_id, 2, 0.4) for run_id in run_ids]
        for run in runs:
            await promote_run(run, create_failing_comparison(WorkerImageError), 0.0)
        return [await promote_run(run, compare_stored_metrics, 0.0) for run in runs]

    assert [outcome.model_number for outcome in asyncio.run(fail_and_repeat())] == [2, 3]


@pytest.mark.parametrize("abandon_step", ["before", "during", "after"])
def test_abandoned_run_is_promoted_only_if_its_gate_has_decided_first(abandon_step):
    async def abandon_and_promote():
        run = await create_second_night(MemoryStore())

        async def abandon_at(step):
            if step == abandon_step:
                await prune_run(RecordingLauncher(), run, abandon=True)

        async def compare_runs(*runs):
            await abandon_at("during")
            return await compare_stored_metrics(*runs)

        await promote_run(run, create_failing_comparison(WorkerImageError), 0.0)
        await abandon_at("before")
        outcome = await promote_run(run, compare_runs, 0.0)
        await abandon_at("after")
        assert outcome == await read_promotion(run) and not await has_holdout(run)
        return outcome.failures, await open_registry(run).find_last_number()

    expected = ((), 2) if abandon_step == "after" else (("the run was abandoned",), 1)
    assert asyncio.run(abandon_and_promote()) == expected
