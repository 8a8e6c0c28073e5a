"""Which promotions for a date close the open verdict of another run of that date."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

import scatterfit
from scatterfit.errors import WorkerImageError
from scatterfit.nightly.promotion import promote_run
from scatterfit.protocol.control import find_latest_control
from scatterfit.protocol.topology import Step, Task
from scatterfit.service.runs import promotion
from scatterfit.service.runs.lifecycle import cancel_run, resume_run
from scatterfit.service.scheduling import operations
from scatterfit.storage.interface import Location
from scatterfit.storage.memory import MemoryStore
from tests.nightly.test_promotion import compare_stored_metrics, create_finished_run, promote_night
from tests.nightly.test_transient_errors import create_failing_comparison
from tests.service.idle_runs import RecordingLauncher

SUPERSEDED = ("model 2 was promoted for 2024-01-02 while this verdict was open",)


@pytest.fixture(autouse=True)
def _compare_stored_metrics(monkeypatch):
    monkeypatch.setattr(promotion, "compare_runs", compare_stored_metrics)


async def create_open_runs(log_loss=0.4):
    """Return an older and a newer run of one date."""
    store = MemoryStore()
    await promote_night(store, 1)
    run_ids = (f"job-20240103-0{hour}0000-00000000" for hour in (1, 2))
    runs = [await create_finished_run(store, run_id, 2, log_loss) for run_id in run_ids]
    for run in runs:
        await promote_run(run, create_failing_comparison(WorkerImageError), 0.0)
    return runs


@pytest.mark.parametrize("chosen_index", [0, 1])
@pytest.mark.parametrize(("log_loss", "is_manual"), [(0.4, False), (0.5, True)])
@pytest.mark.parametrize("is_deleted", [False, True])
def test_run_that_is_promoted_by_hand_stays_served(
    monkeypatch, chosen_index, log_loss, is_manual, is_deleted
):
    runs = asyncio.run(create_open_runs(log_loss))
    chosen = runs.pop(chosen_index)
    connection = SimpleNamespace(platform=SimpleNamespace(create_launcher=RecordingLauncher))

    def operate_on_run(_run_id, _platform, operation, **_):
        return asyncio.run(operation(connection, chosen))

    monkeypatch.setattr(operations, "operate_on_run", operate_on_run)
    entry = scatterfit.promote("job", chosen.spec.run_id)
    assert (entry.number, entry.is_manual) == (2, is_manual)
    if is_deleted:
        bucket = chosen.spec.buckets[0]
        listing = asyncio.run(chosen.client.list_objects(Location(bucket, chosen.keys.prefix)))
        asyncio.run(chosen.client.delete(Location(bucket, info.key) for info in listing))
    assert asyncio.run(promote_run(runs[0], compare_stored_metrics, 0.0)).failures == SUPERSEDED


def test_superseded_run_is_refused_after_its_repair(monkeypatch):
    async def damage_and_promote():
        older, newer = await create_open_runs()
        await promote_run(newer, compare_stored_metrics, 0.0)
        location = older.keys.get_output(Task(older.spec.round_count, Step.SLICE, 0), 0)
        content = await older.client.get(location)
        await older.client.put(location, b"corrupt")

        async def restore_slice(*_):
            await older.client.put(location, content)

        monkeypatch.setattr(promotion, "resume_run", restore_slice)
        monkeypatch.setattr(promotion, "follow_replay", AsyncMock())
        return await promotion.repair_and_promote(RecordingLauncher(), older)

    assert asyncio.run(damage_and_promote()).failures == SUPERSEDED


def test_gate_does_not_restart_a_cancelled_repair():
    async def cancel_and_promote():
        run, _ = await create_open_runs()
        location = run.keys.get_output(Task(run.spec.round_count, Step.SLICE, 0), 0)
        await run.client.put(location, b"corrupt")
        assert (await resume_run(RecordingLauncher(), run)).replay
        cancellation = await cancel_run(RecordingLauncher(), run)
        verdict = await asyncio.wait_for(promotion.repair_and_promote(RecordingLauncher(), run), 30)
        assert not verdict.is_final
        assert await find_latest_control(run) == cancellation

    asyncio.run(cancel_and_promote())
