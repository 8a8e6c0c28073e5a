"""A slow or dead worker delays one round, and a healthy worker with a long task is left alone."""

import asyncio
import math
from dataclasses import replace
from itertools import pairwise

import pytest

from scatterfit.config.job import LimitsConfig
from scatterfit.core.billing import compute_cost
from scatterfit.errors import FunctionError
from simulation.faults import Fault
from simulation.functions import FunctionPlatform
from simulation.inputs import InputFiles, SimulatedRowSource
from simulation.scenario import Scenario, Workload
from simulation.world import simulate
from tests.simulation.test_liveness import list_workers
from tests.simulation.test_scripted_faults import list_writes, simulate_and_check

CPU_BOUND = Workload(
    byte_scale=1 << 16, input_bytes=80e6, chunk_bytes=8e6, parse_seconds=2, train_seconds=1
)
SCENARIO = Scenario(
    model="sum", workload=CPU_BOUND, round_count=12, memory_mb=1769, max_resume_count=0
)


def get_seconds(world):
    return world.commit_snapshots[-1].time


def get_bill(world):
    return compute_cost(world.take_snapshot().usage).total


def get_max_round_seconds(world):
    return max(second.time - first.time for first, second in pairwise(world.commit_snapshots))


def list_exit_reasons(world):
    return [worker.report.exit_reason for worker in list_workers(world) if worker.report]


def count_evictions(world):
    return sum(
        b'"is_eviction":true' in (write.body or b"") for write in list_writes(world, "/claim-")
    )


@pytest.mark.parametrize("worker_index", [0, 3])
@pytest.mark.parametrize("start_key", ["claim-0.json", "0004/*/contribution-*"])
@pytest.mark.parametrize("memory_mb", [512, 3008])
def test_a_worker_with_a_tenth_of_the_cpu_is_evicted_once(worker_index, start_key, memory_mb):
    key = start_key.replace("-*", f"-{worker_index:04}").replace("claim", f"*{worker_index}/claim")
    baseline = simulate_and_check(SCENARIO, memory_mb=memory_mb)
    world = simulate_and_check(SCENARIO, Fault("slow_cpu", key), memory_mb=memory_mb)
    assert world.faults.counts["slow_cpu"] == count_evictions(world) == 1
    assert get_seconds(world) < 1.3 * get_seconds(baseline)
    assert get_bill(world) < 1.3 * get_bill(baseline)
    assert list_exit_reasons(world).count("superseded") == 1


@pytest.mark.parametrize("start_key", ["*2/claim-0.json", "0015/*/contribution-0002"])
def test_a_slow_worker_whose_tasks_end_before_the_first_heartbeat_is_evicted(start_key):
    workload = Workload(import_seconds=1, train_seconds=0.15)
    scenario = replace(SCENARIO, workload=workload, round_count=50)
    world = simulate_and_check(scenario, Fault("slow_cpu", start_key))
    assert count_evictions(world) == 1
    assert get_seconds(world) < 1.3 * get_seconds(simulate_and_check(scenario))


def test_short_rounds_without_a_fault_write_no_heartbeat():
    world = simulate_and_check(Scenario(round_count=50))
    assert not list_writes(world, "heartbeat")


@pytest.mark.parametrize("memory_mb", [512, 3008])
def test_a_worker_whose_task_is_ten_times_larger_is_not_evicted(monkeypatch, memory_mb):
    list_chunks = InputFiles.list_chunks

    def list_skewed_chunks(self, round_index, shard_index):
        return list_chunks(self, round_index, shard_index) * (10 if shard_index == 1 else 1)

    monkeypatch.setattr(InputFiles, "list_chunks", list_skewed_chunks)
    world = simulate_and_check(SCENARIO, round_count=2, memory_mb=memory_mb)
    assert len(list_workers(world)) == 4


def test_a_worker_that_decodes_for_long_before_its_first_row_is_not_evicted(monkeypatch):
    iterate_batches = SimulatedRowSource.iterate_batches

    async def skip_and_iterate(self, round_index, shard_index):
        await self._runtime.processor.consume(30 if shard_index == 1 else 0)
        async for batch in iterate_batches(self, round_index, shard_index):
            yield batch

    monkeypatch.setattr(SimulatedRowSource, "iterate_batches", skip_and_iterate)
    assert len(list_workers(simulate_and_check(SCENARIO, round_count=3))) == 4


def test_no_worker_is_evicted_from_a_fleet_in_which_all_are_slow():
    fault = Fault("slow_cpu", methods=("start",), max_count=math.inf)
    assert count_evictions(simulate_and_check(SCENARIO, fault, round_count=3)) == 0


def test_a_worker_whose_bucket_is_slow_is_not_replaced(monkeypatch):
    iterate_batches = SimulatedRowSource.iterate_batches

    async def iterate_slowly(self, round_index, shard_index):
        async for batch in iterate_batches(self, round_index, shard_index):
            await asyncio.sleep(0.6 if shard_index == 1 else 0)
            yield batch

    monkeypatch.setattr(SimulatedRowSource, "iterate_batches", iterate_slowly)
    workload = replace(CPU_BOUND, parse_seconds=1, train_seconds=0.5, import_seconds=3)
    world = simulate_and_check(SCENARIO, workload=workload, round_count=4)
    assert count_evictions(world) > 0
    assert "superseded" not in list_exit_reasons(world)


def simulate_overloaded_bucket(monkeypatch, *faults, seed=0):
    """The first 8 of 12 shards read from one bucket, which gives each 10 MB/s."""

    def select_file(self, chunk):
        shard_index = chunk.label[1]
        return self.files[0 if shard_index < 8 else shard_index]

    monkeypatch.setattr(InputFiles, "select_file", select_file)
    return simulate_and_check(
        SCENARIO,
        *faults,
        seed=seed,
        workload=replace(CPU_BOUND, input_bytes=300e6, parse_seconds=3, train_seconds=1),
        shard_count=12,
        round_count=1,
        input_bucket_count=12,
        bucket_bytes_per_second=80e6,
    )


@pytest.mark.parametrize("seed", range(3))
def test_readers_of_an_overloaded_bucket_are_not_evicted(monkeypatch, seed):
    world = simulate_overloaded_bucket(monkeypatch, seed=seed)
    assert count_evictions(world) == 0


def test_an_overloaded_bucket_does_not_prevent_the_eviction_of_a_slow_host(monkeypatch):
    world = simulate_overloaded_bucket(monkeypatch, Fault("slow_cpu", "*10/claim-0.json"))
    assert count_evictions(world) == 1


@pytest.mark.parametrize("is_attached", [True, False])
@pytest.mark.parametrize("start_seconds", [1, 6], ids=["loading the kernels", "training"])
def test_a_starved_worker_without_a_peer_replaces_itself(start_seconds, is_attached):
    workload = Workload(import_seconds=2, train_seconds=3)
    scenario = replace(SCENARIO, workload=workload, shard_count=1, concurrency_quota=1)
    faults = [Fault("slow_cpu", at_seconds=start_seconds + delay) for delay in (0, 0.1)]
    world = simulate_and_check(scenario, *faults, is_client_attached=is_attached)
    assert list_exit_reasons(world).count("starved of CPU time") == 1


def test_the_successor_of_a_starved_worker_continues_although_it_is_starved_too():
    fault = Fault("slow_cpu", methods=("start",), max_count=math.inf)
    workload = Workload(import_seconds=0.2, train_seconds=0.2)
    world = simulate_and_check(SCENARIO, fault, fault, workload=workload, shard_count=1)
    assert list_exit_reasons(world) == ["starved of CPU time", "the run is complete"]


@pytest.mark.parametrize("kind", ["pause", "cut_off", "outage", "slow_link"])
def test_a_worker_that_waits_for_the_store_or_is_paused_is_not_starved(kind):
    fault = Fault(kind, seconds=25, at_seconds=3)
    world = simulate_and_check(SCENARIO, fault, shard_count=1, round_count=4)
    assert "starved of CPU time" not in list_exit_reasons(world)


def test_a_slow_worker_does_not_stall_a_run_that_allows_few_attempts():
    fault = Fault("slow_cpu", "*1/claim-0.json")
    simulate_and_check(SCENARIO, fault, round_count=3, limits=LimitsConfig(max_attempt_count=2))


@pytest.mark.parametrize("shard_count", [1, 4, 40])
def test_an_attached_client_restarts_a_dead_fleet_within_seconds(shard_count):
    scenario = replace(SCENARIO, shard_count=shard_count, round_count=3)
    world = simulate_and_check(scenario, Fault("kill_all", at_seconds=6))
    restart = list_writes(world, "control/0001")[0]
    assert b"all workers died" in restart.body
    assert restart.time < 6 + 2


def test_an_attached_resume_restarts_a_dead_fleet_within_seconds():
    fault = Fault("kill_all", at_seconds=20)
    world = simulate_and_check(SCENARIO, fault, cancel_times=(5,), max_resume_count=2)
    assert b"resumed" in list_writes(world, "control/0002")[0].body
    restart = list_writes(world, "control/0003")[0]
    assert b"all workers died" in restart.body
    assert restart.time < 20 + 2


def test_an_attached_client_replaces_a_dead_worker_before_its_task_is_overdue():
    workload = replace(CPU_BOUND, train_seconds=20, parse_seconds=0)
    scenario = replace(SCENARIO, workload=workload, round_count=2)
    fault = Fault("kill", at_seconds=25)
    attached = simulate_and_check(scenario, fault)
    detached = simulate_and_check(scenario, fault, is_client_attached=False)
    assert len(list_workers(attached)) == 5
    assert get_max_round_seconds(attached) < 30 < get_max_round_seconds(detached)


def test_an_attached_client_records_a_launch_that_the_platform_refuses(monkeypatch):
    async def refuse_invocation(*_):
        raise FunctionError("cannot invoke the worker: access denied")

    monkeypatch.setattr(FunctionPlatform, "invoke", refuse_invocation)
    world = simulate(SCENARIO)
    assert world.history.final_state == "stalled"
    assert "access denied" in world.history.final_reason
    assert list_writes(world, "control/0001")[0].time < 2
