"""The bill of a run whose workers end without a final usage entry."""

import asyncio
import itertools
import math
from dataclasses import replace

import pytest

from scatterfit.config.job import LimitsConfig
from scatterfit.core.billing import USD_PER_GB_DAY, Prices, compute_cost
from scatterfit.errors import InvalidJobError
from scatterfit.fleet import watchdog
from scatterfit.fleet.meter import find_limit_refusal
from scatterfit.platforms.interface import Platform
from scatterfit.protocol.run import open_run
from scatterfit.service.runs import follow
from scatterfit.service.runs.lifecycle import RunChanges, cancel_run, resume_run
from simulation.faults import Fault
from simulation.limit_scenarios import create_cost_scenario
from simulation.runtime import SimulatedRuntime
from simulation.scenario import HeldBucket, Workload
from simulation.store import StoreConnection
from simulation.world import RUN_ID, simulate
from tests.simulation.test_limits import LONG_RUN
from tests.simulation.test_repair import SimulatedRun

ONE_WORKER = replace(LONG_RUN, shard_count=1, is_client_attached=False, fault_end_seconds=math.inf)


def compute_cost_ratio(scenario):
    limits = simulate(scenario).limits
    assert limits.is_stopped_for_cost()
    return limits.compute_bill() / scenario.limits.max_cost_usd


def test_kills_just_after_usage_entries_do_not_stop_a_run_early():
    kill = Fault("kill", "usage/*/1-*-open", ("put",), max_count=4, timing="after")
    limits = LimitsConfig(max_cost_usd=0.006)
    scenario = replace(ONE_WORKER, memory_mb=10240, faults=(kill,), limits=limits)
    assert 0.8 <= compute_cost_ratio(scenario) <= 1.2


def test_the_reported_bill_includes_killed_workers():
    limits = LimitsConfig(max_cost_usd=0.02)
    run = SimulatedRun(replace(LONG_RUN, limits=limits, faults=(Fault("kill_all", at_seconds=40),)))
    assert "max_cost_usd" in run.follow().reason
    usage = run.operate(lambda _, opened_run: Platform.read_usage(None, opened_run))
    assert 0.8 <= compute_cost(usage).total / limits.max_cost_usd <= 1.2


@pytest.mark.parametrize("is_killed", [False, True])
@pytest.mark.parametrize("seconds", [20, 60, 120])
def test_a_lowered_cost_limit_holds(seconds, is_killed):
    run = SimulatedRun(replace(LONG_RUN, limits=LimitsConfig(max_cost_usd=1.0)))
    run.wait_until(lambda: run.world.loop.now > seconds)
    if is_killed:
        run.kill_workers()
    changes = RunChanges(max_cost_usd=0.05)
    run.operate(lambda agent, opened_run: resume_run(agent, opened_run, changes))
    run.wait_until(lambda: run.world.loop.now > seconds + 5 and run.world.functions.is_idle())
    assert "max_cost_usd = 0.05" in run.get_status().reason
    assert 0.8 <= run.world.limits.compute_bill() / changes.max_cost_usd <= 1.2


@pytest.mark.parametrize("version", [10, 25, 60])
def test_a_lowered_cost_limit_counts_the_requests_of_killed_workers(version):
    """Requests are most of the bill of such short rounds."""
    run = SimulatedRun(replace(LONG_RUN, shard_count=2, workload=Workload(train_seconds=0.01)))
    run.wait_for_key(f"backups/commit-{version:04}")
    run.kill_workers()
    changes = RunChanges(max_cost_usd=max(0.0015, 1.2 * run.world.limits.compute_bill()))
    run.operate(lambda agent, opened_run: resume_run(agent, opened_run, changes))
    run.wait_for(lambda _: asyncio.sleep(60))
    assert "max_cost_usd" in run.get_status().reason
    assert 0.8 <= run.world.limits.compute_bill() / changes.max_cost_usd <= 1.2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a fleet takes seconds to stop")
def test_a_cost_limit_that_is_lowered_to_a_few_seconds_of_the_fleet_holds():
    run = SimulatedRun(replace(LONG_RUN, shard_count=12))
    run.wait_for(lambda _: asyncio.sleep(3))
    changes = RunChanges(max_cost_usd=1.1 * run.world.limits.compute_bill())
    run.operate(lambda agent, opened_run: resume_run(agent, opened_run, changes))
    run.wait_until(run.world.functions.is_idle)
    assert run.world.limits.compute_bill() / changes.max_cost_usd <= 1.2


@pytest.mark.parametrize(("old_limit_usd", "factor"), [(1.0, 2.5), (10.0, 1.5)])
def test_a_cost_limit_that_is_lowered_long_after_a_kill_holds(old_limit_usd, factor):
    limits = LimitsConfig(max_cost_usd=old_limit_usd)
    run = SimulatedRun(replace(ONE_WORKER, memory_mb=10240, limits=limits))
    run.wait_for_key("backups/commit-0025")
    run.kill_workers()
    run.operate(cancel_run)
    run.wait_for(lambda _: asyncio.sleep(300))
    run.operate(lambda agent, opened_run: resume_run(agent, opened_run))
    run.wait_for_key("backups/commit-0026")
    changes = RunChanges(max_cost_usd=factor * run.world.limits.compute_bill())
    run.operate(lambda agent, opened_run: resume_run(agent, opened_run, changes))
    run.wait_for(lambda _: asyncio.sleep(300))
    assert "max_cost_usd" in run.get_status().reason
    assert 0.8 <= run.world.limits.compute_bill() / changes.max_cost_usd <= 1.2


@pytest.mark.parametrize(
    ("old_limit_usd", "new_limit_usd"), [(0.001, 0.0015), (0.001, 0.003), (10.0, 0.002)]
)
def test_an_attached_client_meters_the_limit_that_another_client_has_set(
    monkeypatch, old_limit_usd, new_limit_usd
):
    """No worker starts and no watchdog runs, so only the client can end its polls."""

    async def skip_check(*_, **__):
        pass

    monkeypatch.setattr(follow, "check_run", skip_check)
    monkeypatch.setattr(watchdog, "check_run", skip_check)
    drop = Fault("drop", "*", ("invoke",), max_count=math.inf)
    limits = LimitsConfig(max_cost_usd=old_limit_usd, stall_timeout_seconds=3000)
    run = SimulatedRun(replace(ONE_WORKER, memory_mb=1024, faults=(drop,), limits=limits))
    run.world.limits.billed_clients.add("follower")
    agent = SimulatedRuntime(run.world, "follower")

    async def open_and_follow():
        opened_run = await open_run(agent.create_client(), agent.buckets, RUN_ID)
        return await follow.follow_run(agent, opened_run, lambda _: None)

    follower = agent.start(open_and_follow())
    run.wait_for(lambda _: asyncio.sleep(5))
    changes = RunChanges(max_cost_usd=new_limit_usd)
    run.operate(lambda agent, opened_run: resume_run(agent, opened_run, changes))
    run.wait_until(follower.done)
    assert f"max_cost_usd = {new_limit_usd}" in follower.result().reason
    assert 0.8 <= run.world.limits.compute_bill() / new_limit_usd <= 1.2


@pytest.mark.parametrize("fault_profile", ["outages", "full_disk"])
def test_the_cost_limit_holds_in_outages_of_a_store_over_plain_http(monkeypatch, fault_profile):
    monkeypatch.setattr(StoreConnection, "needs_confirmation", lambda *_: True)
    scenarios = [create_cost_scenario("4 workers", fault_profile, seed, 30) for seed in range(6)]
    assert all(0.8 <= ratio <= 1.2 for ratio in map(compute_cost_ratio, scenarios))


@pytest.mark.parametrize("seconds", [80, 125])
def test_an_attached_client_saves_requests_while_it_cannot_record_them(seconds):
    faults = (Fault("full_disk", seconds=seconds, at_seconds=22),)
    limits = LimitsConfig(max_cost_usd=0.001)
    scenario = replace(ONE_WORKER, memory_mb=1024, is_client_attached=True)
    assert 0.8 <= compute_cost_ratio(replace(scenario, faults=faults, limits=limits)) <= 1.2


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="the store cannot tell a frozen worker from a dead one",
)
def test_the_cost_limit_holds_with_a_frozen_worker():
    pause = Fault("pause", "manifests/0002.json", seconds=90)
    limits = LimitsConfig(max_cost_usd=0.002)
    assert compute_cost_ratio(replace(ONE_WORKER, faults=(pause,), limits=limits)) <= 1.2


def test_a_small_cost_limit_holds_with_large_checkpoints(monkeypatch):
    """At 1,000 times the price of storage, a checkpoint of 600 kB costs as much as 600 MB."""
    prices = Prices(usd_per_gb_day=1000 * USD_PER_GB_DAY)
    monkeypatch.setattr(compute_cost, "__defaults__", (prices,))
    workload = Workload(slice_bytes=600e3)
    scenario = replace(ONE_WORKER, model="sized", workload=workload, memory_mb=1769)
    for step in range(10, 16):  # The bill would end at up to 1.42 times these limits.
        assert "checkpoints" in find_limit_refusal(step / 10_000, 1769, 600_000)
    amounts = (step / 10_000 for step in itertools.count(10))
    accepted = (usd for usd in amounts if not find_limit_refusal(usd, 1769, 600_000))
    for max_cost_usd in itertools.islice(accepted, 12):
        limits = LimitsConfig(max_cost_usd=max_cost_usd)
        assert 0.8 <= compute_cost_ratio(replace(scenario, limits=limits)) <= 1.2


def test_a_pause_far_from_the_cost_limit_ends_no_worker():
    pause = Fault("pause", "manifests/0002.json", seconds=90)
    world = simulate(replace(ONE_WORKER, round_count=4, faults=(pause,)))
    assert all(worker.report for worker in world.functions.started if worker.invocation)


@pytest.mark.parametrize(("kill_count", "max_cost_usd"), [(0, 0.002), (4, 0.05)])
def test_a_worker_survives_a_blocked_event_loop(kill_count, max_cost_usd):
    """The pause stands for a call that holds the GIL, such as one in a PyTorch builder."""
    kills = [Fault("kill", f"{2 * i + 2:04}/*/contribution-*") for i in range(kill_count)]
    pause = Fault("pause", f"{2 * kill_count + 2:04}/*/contribution-*", seconds=7)
    scenario = replace(ONE_WORKER, round_count=2 * kill_count + 3, faults=(*kills, pause))
    world = simulate(replace(scenario, limits=LimitsConfig(max_cost_usd=max_cost_usd)))
    workers = [worker for worker in world.functions.started if worker.invocation]
    assert sum(worker.report is None for worker in workers) == kill_count


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="each outage leaves some seconds unrecorded"
)
def test_a_small_cost_limit_holds_if_every_worker_meets_an_outage():
    outage = Fault("outage", "usage/*/1-*", ("put",), seconds=8, max_count=math.inf)
    limits = LimitsConfig(max_cost_usd=0.0011)
    assert compute_cost_ratio(replace(ONE_WORKER, faults=(outage,), limits=limits)) <= 1.2


@pytest.mark.parametrize("start_seconds", [20, 50, 70, 80])
def test_the_cost_limit_holds_if_the_first_bucket_is_held_near_it(start_seconds):
    scenario = create_cost_scenario("4 workers", "none", seed=0, seconds=90)
    held_bucket = HeldBucket("bucket-0", start_seconds, start_seconds + 30)
    assert 0.8 <= compute_cost_ratio(replace(scenario, held_bucket=held_bucket)) <= 1.2


def test_a_small_cost_limit_holds_through_six_outages():
    scenarios = [create_cost_scenario("short lifetime", "full_disk", s, 30) for s in range(12)]
    assert max(map(compute_cost_ratio, scenarios)) <= 1.2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they have stored no snapshot yet")
def test_the_reported_bill_has_workers_that_are_killed_at_once():
    run = SimulatedRun(LONG_RUN)
    run.wait_for_key("claim-0")
    run.kill_workers()
    assert run.operate(lambda _, opened_run: Platform.read_usage(None, opened_run)).gb_seconds


def compute_reported_ratio(run):
    usage = run.operate(lambda _, opened_run: Platform.read_usage(None, opened_run))
    return compute_cost(usage).total / run.world.limits.compute_bill()


def test_a_refused_resume_hides_no_later_snapshot():
    run = SimulatedRun(replace(ONE_WORKER, memory_mb=4096))
    run.wait_for_key("backups/commit-0002")
    refused = RunChanges(max_cost_usd=0.0015)
    with pytest.raises(InvalidJobError):
        run.operate(lambda agent, opened_run: resume_run(agent, opened_run, refused))
    run.cancel_at_version(30)
    assert compute_reported_ratio(run) > 0.8
    changes = RunChanges(max_cost_usd=1.3 * run.world.limits.compute_bill())
    run.operate(lambda agent, opened_run: resume_run(agent, opened_run, changes))
    run.wait_for(lambda _: asyncio.sleep(120))
    assert 0.8 <= run.world.limits.compute_bill() / changes.max_cost_usd <= 1.2


def test_a_failed_snapshot_is_repeated_before_the_next_is_due():
    fault = Fault(
        "internal_error", "usage/*", ("put",), max_count=math.inf, active_seconds=(0, 200)
    )
    run = SimulatedRun(replace(ONE_WORKER, faults=(fault,)))
    run.wait_for(lambda _: asyncio.sleep(204))
    run.kill_workers()
    assert compute_reported_ratio(run) > 0.8


@pytest.mark.parametrize("version", [2, 10, 40])
def test_the_reported_bill_has_the_last_seconds_of_killed_workers(version):
    run = SimulatedRun(replace(LONG_RUN, is_client_attached=False))
    run.cancel_at_version(version)
    usage = run.operate(lambda _, opened_run: Platform.read_usage(None, opened_run))
    expected = compute_cost(run.world.take_snapshot().usage).functions
    assert compute_cost(usage).functions == pytest.approx(expected, rel=0.2)
