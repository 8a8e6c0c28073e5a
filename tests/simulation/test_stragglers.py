"""A worker on a host of half the speed delays neither every round nor a whole join."""

import asyncio
import math
import statistics
from collections import Counter
from itertools import pairwise

import pytest

from scatterfit.core.function_hosts import Slowdowns
from simulation.faults import WRITES, Fault
from simulation.inputs import InputFiles, SimulatedRowSource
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
    """Omit the candidates that lost to a faster one, after checking their number."""
    workers = [worker for worker in world.functions.started if worker.invocation]
    lost = Counter(w.invocation.predecessor_id for w in workers if has_lost(w))
    others = [worker.invocation for worker in workers if not has_lost(worker)]
    # Each spare has beaten the other candidates, which are at most half of the fleet together.
    max_lost_count = math.ceil(others[0].fleet.worker_count / 2) - 1
    assert lost <= Counter({i.predecessor_id: max_lost_count for i in others if i.is_spare})
    return Counter(invocation.worker_index for invocation in others)


def has_lost(worker):
    return worker.report is not None and worker.report.exit_reason.startswith("another candidate")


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


@pytest.mark.parametrize("max_one_level_shard_count", [1, 32])
def test_a_straggler_hands_over_in_any_fleet(slow_host, max_one_level_shard_count):
    changes = {"worker_count": 4, "max_one_level_shard_count": max_one_level_shard_count}
    assert count_invocations(simulate_and_check(TRAINING, **changes)) == Counter([*range(4), 1])


@pytest.mark.parametrize("has_working_sets", [False, True])
def test_the_switch_to_a_spare_delays_no_round(slow_host, has_working_sets):
    workload = Workload(train_seconds=2, parse_seconds=0.8)
    changes = {"workload": workload, "checkpoint_interval": 24, "memory_mb": 3538}
    world = simulate_and_check(TRAINING, has_working_sets=has_working_sets, **changes)
    seconds = [b.time - a.time for a, b in pairwise(world.commit_snapshots)]
    assert max(seconds[2:]) < 1.1 * statistics.median(seconds[2:5])
    assert statistics.median(seconds[-8:]) < 0.7 * statistics.median(seconds[2:5])


def test_a_spare_lists_the_requests_of_its_predecessor_instead_of_reading_them(slow_host):
    world = simulate_and_check(TRAINING, has_working_sets=True, checkpoint_interval=24)
    workers = (w for w in world.functions.started if w.invocation and not has_lost(w))
    (spare,) = (worker for worker in workers if worker.invocation.is_spare)
    span = next(span for span in spare.report.spans if span.activity == "read for contribution")
    assert span.get_count < TRAINING.shard_count


@pytest.mark.parametrize("victim", ["straggler", "spare"])
@pytest.mark.parametrize("delay_seconds", [2, 6, 10, 14])
def test_either_may_die_while_a_spare_gets_ready(slow_host, monkeypatch, victim, delay_seconds):
    start = SimulatedRuntime.start
    killed = []

    def start_and_schedule_kill(runtime, coroutine):
        if runtime.invocation and runtime.invocation.is_spare:
            workers = runtime.world.functions.list_running_workers()
            straggler = next(w for w in workers if w.name == runtime.invocation.predecessor_id)
            killed.append(runtime if victim == "spare" else straggler)
            runtime.loop.schedule(delay_seconds, killed[-1].kill)
        return start(runtime, coroutine)

    monkeypatch.setattr(SimulatedRuntime, "start", start_and_schedule_kill)
    world = simulate_and_check(TRAINING, has_working_sets=True)
    assert killed
    assert max(b.time - a.time for a, b in pairwise(world.commit_snapshots)) < 20


def test_a_larger_task_is_no_slow_host(monkeypatch):
    list_chunks = InputFiles.list_chunks

    def list_more_chunks(files, round_index, shard_index):
        return list_chunks(files, round_index, shard_index) * (2 if shard_index == 1 else 1)

    monkeypatch.setattr(InputFiles, "list_chunks", list_more_chunks)
    assert count_invocations(simulate_and_check(TRAINING)).total() == 8


def test_slow_logs_are_no_slow_host(monkeypatch):
    read_chunk = SimulatedRowSource._read_chunk

    async def read_late(source, chunk, answers):
        await asyncio.sleep(4 * (chunk.label[1] == 1))
        return await read_chunk(source, chunk, answers)

    monkeypatch.setattr(SimulatedRowSource, "_read_chunk", read_late)
    world = simulate_and_check(TRAINING)
    assert not any(w.invocation and w.invocation.is_spare for w in world.functions.started)


def test_no_worker_leaves_if_the_whole_fleet_slows_down(monkeypatch):
    consume_cpu = SimulatedRuntime.consume_cpu

    async def consume_more_later(runtime, seconds):
        await consume_cpu(runtime, seconds * (2 if runtime.loop.now > 20 else 1))

    monkeypatch.setattr(SimulatedRuntime, "consume_cpu", consume_more_later)
    assert count_invocations(simulate_and_check(TRAINING)).total() == 8


def test_handovers_get_rarer_if_the_shard_is_the_cause(monkeypatch):
    """The rows of shard 1 take 1.75 times the CPU time for each byte, on any host."""
    create_batch = InputFiles.create_batch

    def create_costly_batch(files, chunk, data, answers):
        batch = create_batch(files, chunk, data, answers)
        factor = 1.75 if chunk.label[1] == 1 else 1
        return batch._replace(round_fraction=factor * batch.round_fraction)

    monkeypatch.setattr(InputFiles, "create_batch", create_costly_batch)
    counts = count_invocations(simulate_and_check(TRAINING, round_count=48))
    assert 8 < counts.total() == 7 + counts[1] <= 11


@pytest.mark.parametrize("fast_index", range(4))
def test_the_candidate_with_the_fastest_host_becomes_the_spare(slow_host, monkeypatch, fast_index):
    start = SimulatedRuntime.start
    candidates = []

    def start_on_uneven_host(runtime, coroutine):
        if runtime.invocation and runtime.invocation.is_spare and runtime not in candidates:
            runtime.processor.scale_speed(1.0 if len(candidates) == fast_index else 0.7)
            candidates.append(runtime)
        return start(runtime, coroutine)

    monkeypatch.setattr(SimulatedRuntime, "start", start_on_uneven_host)
    simulate_and_check(TRAINING)
    assert [has_lost(worker) for worker in candidates] == [i != fast_index for i in range(4)]
    assert max(w.end_time - w.start_time for w in candidates if has_lost(w)) < 6
    messages = [decision.message for decision in candidates[fast_index].report.decisions]
    assert messages[0].startswith("becomes the spare")
    assert messages[1].startswith("the spare serves from round")


@pytest.mark.parametrize(
    "fault",
    [
        Fault("internal_error", "speeds/candidates-*", (*WRITES, "list"), max_count=math.inf),
        Fault("drop", "speeds/candidates-*", ("list",), max_count=math.inf),
        Fault("kill", "speeds/candidates-*", WRITES, timing="after"),
        Fault("kill", "speeds/candidates-*", WRITES, max_count=4),
    ],
    ids=lambda fault: f"{fault.kind} {fault.methods[0]} {fault.max_count}",
)
def test_a_straggler_is_replaced_despite_a_failed_choice(slow_host, fault):
    world = simulate_and_check(TRAINING, fault)
    assert world.faults.counts[fault.kind]
    assert world.commit_snapshots[-2].time - world.commit_snapshots[-7].time < 5 * 3


def test_a_host_that_is_slow_only_in_its_merges_is_replaced(monkeypatch):
    def get_slowdowns(runtime):
        invocation = runtime.invocation
        is_slow = invocation and invocation.is_first_launch and invocation.worker_index == 1
        return Slowdowns(merge=4.0 if is_slow else 1.0)

    monkeypatch.setattr(SimulatedRuntime, "get_slowdowns", get_slowdowns)
    world = simulate_and_check(TRAINING, workload=Workload(train_seconds=1, merge_seconds=0.4))
    assert count_invocations(world) == Counter([*range(8), 1])


def test_idle_workers_run_the_queued_join_tasks_of_a_straggler(slow_host):
    world = simulate_and_check(JOIN)
    assert world.commit_snapshots[0].time < 0.8 * 6 * 8
    assert count_invocations(world).total() == 4


@pytest.mark.parametrize("kind", ["kill", "pause"])
def test_no_task_depends_on_its_thief(slow_host, kind):
    fault = Fault(kind, "stolen/*", WRITES, seconds=30, timing="after", max_count=2)
    assert simulate_and_check(JOIN, fault).faults.counts[kind]
