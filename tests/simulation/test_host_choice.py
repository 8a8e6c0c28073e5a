"""More warm-ups than workers time their hosts, and the fleet runs on the fastest."""

import math
from dataclasses import replace

import pytest

from scatterfit.core.function_hosts import Slowdowns
from simulation.faults import WRITES, Fault
from simulation.runtime import SimulatedRuntime
from simulation.scenario import Scenario, Workload
from tests.simulation.test_scripted_faults import simulate_and_check
from tests.simulation.test_stage_fleets import get_write_time, list_workers

SCENARIO = Scenario(
    model="sum",
    shard_count=6,
    round_count=3,
    exchange_shard_count=16,
    exchange_fleet=(2, 1769),
    warm_ups_per_worker=2,
    workload=Workload(train_seconds=2),
)


class ConstantSpeeds:
    def __init__(self, slowdown):
        self.slowdown = slowdown

    def get_slowdowns(self, now):
        return Slowdowns(compute=self.slowdown)


@pytest.fixture
def uneven_hosts(monkeypatch):
    """The host of every second warm-up takes 1.5 times as long."""
    initialize = SimulatedRuntime.__init__

    def initialize_host(runtime, *arguments, **options):
        initialize(runtime, *arguments, **options)
        if (invocation := runtime.invocation) and invocation.is_warm_up:
            runtime.host_speeds = ConstantSpeeds(1.5 if invocation.worker_index % 2 else 1.0)

    monkeypatch.setattr(SimulatedRuntime, "__init__", initialize_host)


def list_trainers(world):
    workers = list_workers(world, fleet_index=1)
    return [w for w in workers if w.report and w.report.exit_reason == "the run is complete"]


@pytest.mark.parametrize("seed", range(3))
def test_the_fleet_runs_on_the_fastest_hosts_without_a_cold_start(uneven_hosts, seed):
    world = simulate_and_check(SCENARIO, seed=seed)
    assert [worker.host_speeds.slowdown for worker in list_trainers(world)] == [1.0] * 6
    start_time = max(worker.handler_start_time for worker in list_trainers(world))
    assert start_time < get_write_time(world, "manifests/0000") + 2
    assert len(list_workers(world, fleet_index=1)) <= 12


def test_hosts_are_chosen_on_a_store_whose_responses_need_confirmation(uneven_hosts):
    world = simulate_and_check(SCENARIO, Fault("corrupt_body", "manifests/0001*"))
    assert [worker.host_speeds.slowdown for worker in list_trainers(world)] == [1.0] * 6


def test_no_invocation_is_forwarded_on_even_hosts():
    assert len(list_workers(simulate_and_check(SCENARIO), fleet_index=1)) == 6


def test_warm_ups_without_a_surplus_do_not_time_their_hosts():
    world = simulate_and_check(replace(SCENARIO, warm_ups_per_worker=1))
    assert not any("/probes-" in request.key for request in world.history.requests)


@pytest.mark.parametrize(
    "fault",
    [
        Fault("internal_error", "speeds/*", (*WRITES, "list"), max_count=math.inf),
        Fault("drop", "speeds/*", ("list",), max_count=math.inf),
        Fault("kill", "speeds/probes-*", WRITES, max_count=5),
        Fault("drop", methods=("invoke",), skip_count=16, max_count=3),
        Fault("throttle", methods=("invoke",), skip_count=16, max_count=3),
    ],
    ids=lambda fault: f"{fault.kind} {fault.methods[0]}",
)
def test_a_failed_choice_only_delays_the_run(uneven_hosts, fault):
    simulate_and_check(SCENARIO, fault)


@pytest.mark.parametrize("quota", [3, 7, 14])
def test_forwarding_ends_behind_a_quota(uneven_hosts, quota):
    world = simulate_and_check(SCENARIO, concurrency_quota=quota)
    assert world.commit_snapshots[-1].time < 70
