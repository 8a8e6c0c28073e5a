"""A result that races with `cancel` or `prune --abandon`, on an in-memory store."""

import asyncio
from random import Random

import pytest
from msgspec.structs import replace

from scatterfit.errors import RunEndedError, ScatterfitError
from scatterfit.fleet.watchdog import check_run
from scatterfit.nightly.promotion import promote_run
from scatterfit.protocol.control import find_latest_control
from scatterfit.protocol.records import encode_record
from scatterfit.service.maintenance.pruning import prune_run
from scatterfit.service.runs.export import export_run
from scatterfit.service.runs.lifecycle import cancel_run, resume_run
from scatterfit.service.status import read_status
from tests.service.idle_runs import (
    InterleavingStore,
    RecordingLauncher,
    commit_result,
    run_other_tasks,
    start_idle_run,
)


async def read_state(run):
    return (await read_status(run, 0.0)).state


@pytest.mark.parametrize("is_abandoned", [False, True])
def test_late_result_counts_only_after_a_resume(tmp_path, is_abandoned):
    async def commit_after_cancellation():
        launcher = RecordingLauncher()
        run = await start_idle_run(registry={}, date="2024-01-01")
        await cancel_run(launcher, run)
        await prune_run(launcher, run, abandon=is_abandoned)
        await commit_result(run)
        await check_run(launcher, run)
        status = await read_status(run, 0.0)
        assert status.state == ("failed" if is_abandoned else "cancelled")
        assert status.model_digest is None
        with pytest.raises(ScatterfitError, match="has not succeeded"):
            await export_run(run, tmp_path)
        with pytest.raises(RunEndedError, match="has not succeeded"):
            await promote_run(run, None, 0.0)
        await resume_run(launcher, run)
        assert await read_state(run) == ("failed" if is_abandoned else "succeeded")
        assert launcher.invocations == []

    asyncio.run(commit_after_cancellation())


def test_racing_cancellation_and_result_have_one_outcome():
    async def race_once(random):
        run = await start_idle_run(InterleavingStore(random))
        states = []

        async def finish_run():
            await commit_result(run)
            await check_run(RecordingLauncher("watchdog"), run)
            states.append(await read_state(run))

        async def cancel_later():
            await run_other_tasks(random.randrange(600))
            await cancel_run(RecordingLauncher(), run)
            states.append(await read_state(run))

        await asyncio.gather(finish_run(), cancel_later())
        assert states == [await read_state(run)] * 2
        return states[0]

    outcomes = {asyncio.run(race_once(Random(seed))) for seed in range(100)}
    assert outcomes == {"succeeded", "cancelled"}


@pytest.mark.parametrize("state", ["running", "stalled", "cancelled", "failed"])
def test_result_suffices_after_a_record_that_does_not_decide_the_outcome(state):
    async def operate_on_earlier_run():
        launcher = RecordingLauncher()
        run = await start_idle_run()
        control = replace(await find_latest_control(run), state=state, decides_outcome=False)
        await run.client.put(run.keys.get_control(0), encode_record(control))
        await run.client.delete([run.keys.get_control_copies(0).backup])
        await commit_result(run)
        await cancel_run(launcher, run)
        await prune_run(launcher, run, abandon=True)
        await resume_run(launcher, run)
        assert await read_state(run) == "succeeded"
        assert await find_latest_control(run) == control

    asyncio.run(operate_on_earlier_run())


def test_success_of_an_earlier_run_is_final_despite_a_racing_cancellation(monkeypatch):
    async def commit_during_cancellation():
        run = await start_idle_run()
        control = replace(await find_latest_control(run), decides_outcome=False)
        await run.client.put(run.keys.get_control(0), encode_record(control))
        await run.client.delete([run.keys.get_control_copies(0).backup])
        states = []

        async def create_after_result(*arguments):
            monkeypatch.undo()
            await commit_result(run)
            states.append(await read_state(run))
            return await run.client.create(*arguments)

        monkeypatch.setattr(run.client, "create", create_after_result)
        await cancel_run(RecordingLauncher(), run)
        assert states == [await read_state(run)]

    asyncio.run(commit_during_cancellation())
