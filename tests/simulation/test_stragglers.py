"""A worker on a host of half the speed delays neither every round nor a whole join."""

from collections import Counter

import pytest
from msgspec.structs import replace

from scatterfit.worker.rounds.stragglers import HostHistory
from scatterfit.worker.worker import run_worker
from simulation.faults import WRITES, Fault
from simulation.models import AppendingReplica
from simulation.runtime import SimulatedRuntime
from simulation.scenario import Scenario, Workload
from tests.simulation.test_scripted_faults import simulate_and_check

TRAINING = Scenario(
    model="sum",
    shard_count=8,
    round_count=24,
    checkpoint_interval=5,
    workload=Workload(train_seconds=2),
)
JOIN = Scenario(
    model="sum", exchange_shard_count=24, round_count=1, workload=Workload(train_seconds=4)
)


@pytest.fixture
def slow_host(monkeypatch):
    """Halve the CPU speed of the first invocation of worker 1."""
    initialize = SimulatedRuntime.__init__

    def initialize_slowly(runtime, *arguments, **options):
        initialize(runtime, *arguments, **options)
        invocation = runtime.invocation
        if invocation and invocation.is_first_launch and invocation.worker_index == 1:
            runtime.processor.scale_speed(0.5)

    monkeypatch.setattr(SimulatedRuntime, "__init__", initialize_slowly)


def count_invocations(world):
    return Counter(w.invocation.worker_index for w in world.functions.started if w.invocation)


@pytest.mark.parametrize("has_working_sets", [False, True])
def test_a_persistent_straggler_hands_over(slow_host, has_working_sets):
    world = simulate_and_check(TRAINING, has_working_sets=has_working_sets)
    assert count_invocations(world) == Counter([*range(8), 1])
    times = [snapshot.time for snapshot in world.commit_snapshots]
    assert times[20] - times[10] < 10 * 3 < 10 * (times[3] - times[2])


def test_equal_workers_do_not_hand_over():
    assert count_invocations(simulate_and_check(TRAINING)).total() == 8


def test_a_straggler_stays_for_the_last_rounds(slow_host):
    assert count_invocations(simulate_and_check(TRAINING, round_count=6)).total() == 8


def test_handovers_get_rarer_if_the_shard_is_the_cause(monkeypatch):
    train_shard = AppendingReplica.train_shard

    def train_longer(replica, batches, shard_index, history):
        replica._runtime.charge_cpu(1.5 * (shard_index == 1))
        return train_shard(replica, batches, shard_index, history)

    monkeypatch.setattr(AppendingReplica, "train_shard", train_longer)
    counts = count_invocations(simulate_and_check(TRAINING, round_count=48))
    assert 8 < counts.total() == 7 + counts[1] <= 11


def test_the_process_of_a_straggler_forwards_each_successor_of_that_run_once(slow_host):
    world = simulate_and_check(TRAINING, round_count=12)
    first, *_, successor = (w.invocation for w in world.functions.started if w.invocation)
    history = HostHistory()
    assert not history.reject_successor(successor)
    history.record_straggler(first)
    assert not history.reject_successor(first)
    assert not history.reject_successor(replace(successor, run_id="other"))
    assert [history.reject_successor(successor) for _ in range(2)] == [True, False]


def test_a_forwarded_successor_still_replaces_the_straggler(slow_host, monkeypatch):
    history = HostHistory()

    def run_on_one_host(runtime, invocation, start_seconds):
        history.record_straggler(invocation)
        return run_worker(runtime, invocation, start_seconds, history.reject_successor(invocation))

    monkeypatch.setattr("scatterfit.worker.worker.run_worker", run_on_one_host)
    world = simulate_and_check(TRAINING, round_count=16)
    reports = [worker.report for worker in world.functions.started if worker.invocation]
    reasons = [report.exit_reason for report in reports if report.worker_index == 1]
    assert reasons == ["handed over", "forwarded from a slow host", "the run is complete"]


def test_idle_workers_run_the_queued_join_tasks_of_a_straggler(slow_host):
    world = simulate_and_check(JOIN)
    assert world.commit_snapshots[0].time < 0.8 * 6 * 8
    assert count_invocations(world).total() == 4


@pytest.mark.parametrize("kind", ["kill", "pause"])
def test_no_task_depends_on_its_thief(slow_host, kind):
    fault = Fault(kind, "stolen/*", WRITES, seconds=30, timing="after", max_count=2)
    assert simulate_and_check(JOIN, fault).faults.counts[kind]
