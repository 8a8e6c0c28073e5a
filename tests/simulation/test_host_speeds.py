"""Hosts with the recorded speeds, the scaling limit and the cost of connections."""

from dataclasses import replace

import pytest

from simulation.faults import Fault
from simulation.inputs import SimulatedRowSource
from simulation.scenario import Scenario, Workload
from simulation.world import simulate
from tests.simulation.test_histories import check_seed
from tests.simulation.test_scripted_faults import simulate_and_check
from tests.simulation.test_stragglers import has_lost

TRAINING = Scenario(model="sum", shard_count=6, round_count=8, workload=Workload(train_seconds=2))


def get_digest(world):
    return world.history.status_reads[-1].model_digest


@pytest.mark.parametrize("seed", range(400, 440))
def test_random_faults_on_uneven_hosts_violate_no_promise(seed, monkeypatch):
    monkeypatch.setattr("simulation.chaos.RECORDED_SPEED_PROBABILITY", 1)
    check_seed(seed)


def test_recorded_speeds_change_the_time_but_not_the_digest():
    even = simulate_and_check(TRAINING)
    uneven = simulate_and_check(TRAINING, has_recorded_speeds=True)
    assert uneven.commit_snapshots[-1].time > 1.1 * even.commit_snapshots[-1].time
    assert get_digest(uneven) == get_digest(even)


def test_a_slow_host_is_charged_the_cpu_time_of_its_tasks():
    world = simulate_and_check(TRAINING, has_recorded_speeds=True)
    slowdowns = []
    for worker in world.functions.started:
        if worker.report is None or has_lost(worker):
            continue
        spans = [span for span in worker.report.spans if span.activity == "compute contribution"]
        task_seconds = sum(span.end_seconds - span.start_seconds for span in spans)
        assert worker.get_cpu_seconds() >= task_seconds
        slowdowns.append(task_seconds / len(spans) / TRAINING.workload.train_seconds)
    assert max(slowdowns) > 1.1


def test_invocations_above_the_scaling_limit_wait(monkeypatch):
    monkeypatch.setattr("scatterfit.core.function_hosts.NEW_ENVIRONMENT_BURST_COUNT", 2)
    monkeypatch.setattr("scatterfit.core.function_hosts.NEW_ENVIRONMENTS_PER_SECOND", 1)
    times = [runtime.start_time for runtime in simulate_and_check(TRAINING).functions.started]
    assert [time - times[0] for time in times[2:6]] == pytest.approx([1, 2, 3, 4])


def test_only_new_connections_delay_a_request():
    def list_commit_times(seconds):
        scenario = Scenario(shard_count=1, round_count=30, bucket_count=1)
        world = simulate_and_check(scenario, new_connection_seconds=seconds)
        return [snapshot.time for snapshot in world.commit_snapshots]

    free, costly = list_commit_times(0), list_commit_times(0.5)
    assert costly[1] > free[1] + 1
    assert costly[-1] - costly[10] < 1.5 * (free[-1] - free[10])


@pytest.mark.parametrize("has_working_sets", [False, True])
def test_the_digest_of_the_sized_model_depends_only_on_the_rows(has_working_sets, monkeypatch):
    scenario = Scenario(model="sized", checkpoint_interval=3, has_working_sets=has_working_sets)
    expected = get_digest(simulate(Scenario(model="sized")))
    kill = Fault("kill", "0003/*/contribution-0001")
    assert get_digest(simulate(replace(scenario, faults=(kill,)))) == expected
    assert get_digest(simulate(replace(scenario, max_one_level_shard_count=1))) == expected

    iterate_batches = SimulatedRowSource.iterate_batches

    def read_other_rows(source, round_index, shard_index):
        is_changed = (round_index, shard_index) == (1, 2)
        return iterate_batches(source, round_index, 3 if is_changed else shard_index)

    monkeypatch.setattr(SimulatedRowSource, "iterate_batches", read_other_rows)
    assert get_digest(simulate(scenario)) not in (expected, None)
