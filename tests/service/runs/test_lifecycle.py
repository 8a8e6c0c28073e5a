"""Cancel, resume and prune on an in-memory store."""

import asyncio

import pytest

from scatterfit.cli.display import format_result
from scatterfit.errors import InvalidJobError
from scatterfit.fleet.watchdog import check_active_runs, list_active_runs
from scatterfit.protocol.control import append_control, find_latest_control
from scatterfit.protocol.garbage import remove_active_markers
from scatterfit.protocol.outcome import record_success
from scatterfit.protocol.topology import Step, Task
from scatterfit.service.maintenance.pruning import STALE_WORKER_SECONDS, prune_run
from scatterfit.service.runs.lifecycle import RunChanges, cancel_run, resume_run
from scatterfit.service.scheduling.history import _get_outcome
from scatterfit.service.status import read_status
from scatterfit.storage.memory import MemoryStore
from tests.service.idle_runs import RecordingLauncher, commit_result, start_idle_run


@pytest.fixture
def run():
    return asyncio.run(start_idle_run())


def get_active_runs(run):
    return asyncio.run(list_active_runs(run.client, run.spec.buckets))


def test_resume_applies_new_settings_and_does_not_count_idle_time(run):
    launcher = RecordingLauncher(time=1e6)
    cancelled = asyncio.run(cancel_run(launcher, run))
    changes = RunChanges(max_cost_usd=0.5, worker_count=9, memory_mb=2048)
    control = asyncio.run(resume_run(launcher, run, changes))
    assert (control.state, control.limits.max_cost_usd) == ("running", 0.5)
    assert control.spent_usd == cancelled.spent_usd
    assert [invocation.fleet.memory_mb for invocation in launcher.invocations] == [2048] * 4


@pytest.mark.parametrize(("is_alive", "expected_count"), [(True, 0), (False, 4), (None, 4)])
def test_resume_of_a_running_record_replaces_only_dead_workers(run, is_alive, expected_count):
    launcher = RecordingLauncher(time=1e6)
    asyncio.run(resume_run(launcher, run, is_fleet_alive=is_alive))
    assert len(launcher.invocations) == expected_count


def test_concurrent_resumes_launch_one_fleet(run):
    launchers = [RecordingLauncher(f"client-{index}") for index in range(3)]

    async def cancel_and_resume():
        await cancel_run(launchers[0], run)
        await asyncio.gather(
            *(resume_run(launcher, run, is_fleet_alive=True) for launcher in launchers)
        )

    asyncio.run(cancel_and_resume())
    assert sum(len(launcher.invocations) for launcher in launchers) == 4


def test_resume_refuses_an_invalid_setting(run):
    with pytest.raises(InvalidJobError, match="memory_mb"):
        asyncio.run(resume_run(RecordingLauncher(), run, RunChanges(memory_mb=1)))


def test_resume_that_cannot_invoke_leaves_the_run_resumable(run):
    control = asyncio.run(resume_run(RecordingLauncher(is_failing=True), run, is_fleet_alive=False))
    assert (control.state, control.reason) == ("stalled", "the function does not exist")


def test_late_marker_removal_keeps_a_resumed_run_active(run):
    launcher = RecordingLauncher()
    cancelled = asyncio.run(cancel_run(launcher, run))
    asyncio.run(check_active_runs(launcher, run.client, run.spec.buckets))
    assert get_active_runs(run) == []
    asyncio.run(resume_run(launcher, run))
    asyncio.run(remove_active_markers(run, cancelled))
    assert get_active_runs(run) == ["run"]


@pytest.mark.parametrize(
    ("now", "is_fleet_dead", "platform_start_time", "expected"),
    [
        (5, True, -1, "running"),
        (5, True, 1, "stalled"),
        (121, True, -1, "overdue"),
        (121, False, -1, "running"),
        (151, False, -1, "overdue"),
    ],
)
@pytest.mark.parametrize("store_offset", [0, -180, 180])
def test_status_derives_a_stall(store_offset, now, is_fleet_dead, platform_start_time, expected):
    store_time = store_offset
    run = asyncio.run(start_idle_run(MemoryStore(lambda: store_time)))
    store_time += now
    status = asyncio.run(read_status(run, now, is_fleet_dead, platform_start_time))
    assert (status.state, status.is_overdue) == (
        ("running", True) if expected == "overdue" else (expected, None)
    )


@pytest.mark.parametrize("is_fleet_dead", [False, True])
def test_status_appends_no_control_record(is_fleet_dead):
    store_time = 0
    run = asyncio.run(start_idle_run(MemoryStore(lambda: store_time)))
    store_time = 200
    assert asyncio.run(read_status(run, store_time, is_fleet_dead, -1)).is_overdue
    assert asyncio.run(find_latest_control(run)).state == "running"


@pytest.mark.parametrize(("max_cost_usd", "memory_mb"), [(0.0009, 512), (0.004, 10240)])
def test_resume_refuses_a_cost_limit_that_is_too_small(run, max_cost_usd, memory_mb):
    changes = RunChanges(max_cost_usd=max_cost_usd, memory_mb=memory_mb)
    with pytest.raises(InvalidJobError, match="too small to be enforced"):
        asyncio.run(resume_run(RecordingLauncher(), run, changes))


def test_prune_keeps_what_resume_needs_until_the_run_is_abandoned(run):
    launcher = RecordingLauncher()
    keys = run.keys
    locations = [
        keys.get_uploaded_input("train-0"),
        keys.get_output(Task(1, Step.CONTRIBUTION, 0), 0),
        keys.get_output(Task(1, Step.SLICE, 0), 0),
    ]
    for location in locations:
        asyncio.run(run.client.create(location, b"data"))

    def prune_and_list(**options):
        asyncio.run(prune_run(launcher, run, **options))
        return [location for location in locations if asyncio.run(run.client.head(location))]

    with pytest.raises(InvalidJobError, match="cancel it first"):
        prune_and_list(abandon=True)
    asyncio.run(cancel_run(launcher, run))
    assert prune_and_list() == locations
    assert prune_and_list(abandon=True) == locations[2:]
    launcher.time += STALE_WORKER_SECONDS + 1
    assert prune_and_list() == []
    asyncio.run(resume_run(launcher, run))
    assert (asyncio.run(find_latest_control(run)).state, launcher.invocations) == ("failed", [])
    assert get_active_runs(run) == []


def test_an_overdue_run_is_shown_as_such_and_needs_attention():
    store_time = 0
    run = asyncio.run(start_idle_run(MemoryStore(lambda: store_time)))
    store_time = 200
    status = asyncio.run(read_status(run, store_time))
    assert ["state", "overdue"] in map(str.split, format_result(status).splitlines())
    assert _get_outcome(status, {}) == "overdue"


def test_result_after_a_stall_lists_the_run_for_the_watchdog_again():
    async def stall_and_succeed():
        run = await start_idle_run()
        control = await append_control(
            run, await find_latest_control(run), "a", 0.0, state="stalled"
        )
        await remove_active_markers(run, control)
        await commit_result(run)
        assert (await record_success(run, control, "worker", 0.0)).state == "succeeded"
        return await list_active_runs(run.client, run.keys.buckets)

    assert asyncio.run(stall_and_succeed()) == ["run"]
