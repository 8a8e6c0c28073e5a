"""A run that waits while other jobs fill the concurrency quota is delayed, and does not stall."""

import math
from dataclasses import replace

import pytest

from scatterfit.service.runs.follow import follow_run
from scatterfit.service.runs.lifecycle import cancel_run, resume_run
from simulation.faults import READS, Fault
from simulation.functions import FunctionPlatform
from simulation.limits import MAX_STALL_DELAY_SECONDS
from simulation.runtime import SimulatedRuntime
from simulation.scenario import Scenario
from simulation.world import simulate
from tests.simulation.test_repair import SimulatedRun
from tests.simulation.test_scripted_faults import list_writes

QUOTA = 4
SCENARIO = Scenario(shard_count=2, round_count=2, concurrency_quota=QUOTA, max_resume_count=0)


def fill_quota(monkeypatch, end_seconds):
    """Let other jobs use the whole quota. As on Lambda, the queue is not ordered: the events of the
    watchdog get a slot, and those of the workers do not."""
    start_events = FunctionPlatform._start_queued_events
    other_jobs = []

    def end_other_jobs(platform):
        platform.running = [item for item in platform.running if item not in other_jobs]
        start_events(platform)

    def start_behind_other_jobs(platform):
        if not other_jobs:
            other_jobs.extend(SimulatedRuntime(platform._world, "other") for _ in range(QUOTA))
            platform.running += other_jobs
            platform._loop.schedule(end_seconds, end_other_jobs, platform)
        if None in platform._queue and other_jobs[0] in platform.running:
            platform._queue.remove(None)
            platform._queue.appendleft(None)
            platform.running.remove(other_jobs[0])
            start_events(platform)
            platform.running.append(other_jobs[0])
        start_events(platform)

    monkeypatch.setattr(FunctionPlatform, "_start_queued_events", start_behind_other_jobs)


def test_an_attached_run_waits_for_the_quota_beyond_its_stall_timeout(monkeypatch):
    fill_quota(monkeypatch, end_seconds=600)
    world = simulate(SCENARIO)
    assert world.history.final_state == "succeeded"
    assert list_writes(world, "claim")[0].time > 600


def test_a_detached_run_is_never_reported_as_stalled_while_it_is_queued(monkeypatch):
    fill_quota(monkeypatch, end_seconds=600)
    run = SimulatedRun(SCENARIO)
    states = []
    for time in range(50, 750, 100):
        run.world.loop.run_until(lambda: False, time)
        states.append(run.get_status().state)
    assert states == ["running"] * 6 + ["succeeded"]


def test_a_run_stalls_after_an_hour_in_the_queue(monkeypatch):
    fill_quota(monkeypatch, end_seconds=7000)
    world = simulate(SCENARIO)
    assert world.history.final_state == "stalled"
    assert "concurrency quota" in world.history.final_reason
    assert 3600 < list_writes(world, "control/")[-1].time < 3800


@pytest.mark.parametrize("kind", ["pause", "cut_off"])
def test_a_run_whose_own_workers_fill_the_quota_stalls_on_time(kind):
    fault = Fault(kind, "contribution-*", seconds=500, max_count=math.inf)
    world = simulate(replace(SCENARIO, faults=(fault,), concurrency_quota=1))
    assert (world.history.final_state, world.history.limit_violations) == ("stalled", [])


def test_a_resumed_run_stalls_on_time_behind_its_worker_that_froze_before_any_write():
    fault = Fault("pause", "spec.json", READS, seconds=500)
    run = SimulatedRun(replace(SCENARIO, faults=(fault,), concurrency_quota=1))
    run.world.loop.run_until(lambda: False, 5)
    run.operate(cancel_run)
    run.operate(resume_run)
    assert run.operate(lambda *client: follow_run(*client, lambda _: None)).state == "stalled"
    assert run.world.loop.now < 5 + SCENARIO.limits.stall_timeout_seconds + 30


@pytest.mark.parametrize("kind", ["internal_error", "drop"])
def test_workers_that_cannot_store_their_claims_do_not_count_as_other_jobs(kind):
    fault = Fault(kind, "claim-*", max_count=math.inf)
    scenario = replace(SCENARIO, faults=(fault,), concurrency_quota=1, fault_end_seconds=math.inf)
    world = simulate(scenario)
    assert (world.history.final_state, world.history.limit_violations) == ("stalled", [])


def test_queued_successor_of_a_detached_run_records_no_stall(monkeypatch):
    """The events of the watchdog are queued too, so nothing replaces the successor."""
    start_events = FunctionPlatform._start_queued_events

    def start_outside_the_busy_period(platform):
        if 200 < platform._loop.now < 900:
            platform._loop.schedule(901 - platform._loop.now, start_events, platform)
        else:
            start_events(platform)

    monkeypatch.setattr(FunctionPlatform, "_start_queued_events", start_outside_the_busy_period)
    workload = replace(SCENARIO.workload, encode_seconds=10)
    run = SimulatedRun(replace(SCENARIO, lifetime_seconds=100, round_count=40, workload=workload))
    run.world.loop.run_until(lambda: False, 800)
    assert run.get_status().is_overdue
    run.world.loop.run_until(lambda: False, 2000)
    assert run.get_status().state == "succeeded"


def start_watchdog_first(monkeypatch):
    enqueue_event = FunctionPlatform._enqueue_event

    def enqueue_after_watchdog(platform, invocation):
        if not platform.started:
            enqueue_event(platform, None)
        enqueue_event(platform, invocation)

    monkeypatch.setattr(FunctionPlatform, "_enqueue_event", enqueue_after_watchdog)


@pytest.mark.parametrize("key", ["spec.json", "liveness/", "reports/"])
def test_a_run_behind_a_frozen_watchdog_stalls_on_time(monkeypatch, key):
    start_watchdog_first(monkeypatch)
    fault = Fault("pause", key, READS, seconds=280)
    world = simulate(replace(SCENARIO, faults=(fault,), concurrency_quota=1))
    assert (world.history.final_state, world.history.limit_violations) == ("stalled", [])
    assert "concurrency quota" in world.history.final_reason


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has stored no marker yet")
def test_a_run_behind_a_watchdog_that_froze_before_listing_runs_stalls_on_time(monkeypatch):
    start_watchdog_first(monkeypatch)
    fault = Fault("pause", methods=("list",), seconds=280)
    world = simulate(replace(SCENARIO, faults=(fault,), concurrency_quota=1))
    assert (world.history.limit_violations, world.history.final_state) == ([], "stalled")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="other jobs may fill the quota")
def test_a_run_without_any_concurrency_stalls_on_time():
    timeout_seconds = SCENARIO.limits.stall_timeout_seconds + MAX_STALL_DELAY_SECONDS
    world = simulate(replace(SCENARIO, concurrency_quota=0, timeout_seconds=timeout_seconds))
    assert world.history.final_state == "stalled"
