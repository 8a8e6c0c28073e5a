"""The workers of a wide keyed exchange exit at its barriers, and the core launches them again."""

import math
from dataclasses import replace
from random import Random

import pytest

from scatterfit.config.job import LimitsConfig
from scatterfit.platforms.interface import Platform
from scatterfit.service.runs.lifecycle import cancel_run
from scatterfit.worker.liveness.supervisor import CORE_WORKER_COUNT
from scatterfit.worker.rounds.large_tasks import OwnerReadAhead
from simulation.chaos import LAST_PHASE_WORKER_COUNT
from simulation.faults import WRITES, Fault
from simulation.scenario import Workload
from simulation.stages import DuplicateSearchRound, install_stages
from tests.simulation import test_stage_fleets
from tests.simulation.test_blocked_writes import block_writes, simulate_stall
from tests.simulation.test_repair import SimulatedRun, with_each_damage
from tests.simulation.test_scripted_faults import list_writes, simulate_and_check
from tests.simulation.test_stage_fleets import (
    TRAINING_FLEET,
    get_write_time,
    list_launches,
    list_workers,
    with_each_client,
)

WIDE_FLEET = (16, 1024)
NARROW_FLEET = (3, 1024)
LAUNCHES = [WIDE_FLEET, WIDE_FLEET, NARROW_FLEET, TRAINING_FLEET]
SCENARIO = replace(
    test_stage_fleets.SCENARIO,
    exchange_shard_count=16,
    exchange_fleet=WIDE_FLEET,
    has_phases=True,
    constants={LAST_PHASE_WORKER_COUNT: NARROW_FLEET[0]},
)


@pytest.fixture
def run(monkeypatch):
    monkeypatch.setattr(LAST_PHASE_WORKER_COUNT, NARROW_FLEET[0])
    with install_stages(SCENARIO):
        yield SimulatedRun(replace(SCENARIO, round_count=4))


def slow_down_workers(kind, *indices):
    return [Fault(kind, f"{index}/claim-0.json", speed_factor=0.05) for index in indices]


def count_source_attempts(world):
    """Return the invocations of the first launch, each of which begins one source."""
    return sum(worker.invocation.launch_epoch == 0 for worker in list_workers(world, 0))


@with_each_client
@pytest.mark.parametrize("shard_count", [16, 37])
def test_each_phase_has_a_launch_and_no_task_is_repeated(is_client_attached, shard_count):
    world = simulate_and_check(
        SCENARIO, is_client_attached=is_client_attached, exchange_shard_count=shard_count
    )
    assert list_launches(world) == LAUNCHES
    epochs = {worker.name: worker.invocation.launch_epoch for worker in list_workers(world, 0)}
    for epoch, key_part in enumerate(["/keys-", "/replies-", "/answer-"]):
        writes = {(write.key, epochs[write.agent]) for write in list_writes(world, key_part)}
        assert [write_epoch for _, write_epoch in writes] == [epoch] * shard_count
    assert len(list_workers(world, 1, is_warm_up=True)) == TRAINING_FLEET[0]


@pytest.mark.parametrize("has_phases", [False, True])
@pytest.mark.parametrize("faults", [(), (Fault("kill", "0/replies-0012"),)])
def test_no_worker_downloads_the_logs_of_a_stored_source(has_phases, faults):
    """Beside the records of an owner, those downloads could exceed the worker's memory."""
    world = simulate_and_check(SCENARIO, *faults, has_phases=has_phases)
    source_size = sum(map(world.inputs.get_stored_size, world.inputs.list_chunks(0, 0)))
    for worker in list_workers(world, 0):
        has_source = worker.invocation.is_first_launch
        assert worker.report is None or worker.report.input_bytes == has_source * source_size


def test_a_worker_of_a_long_phase_sends_few_requests_besides_those_of_its_task():
    world = simulate_and_check(SCENARIO, workload=Workload(train_seconds=12))
    reports = [worker.report for worker in list_workers(world, 0) if worker.report]
    others = [report for report in reports if report.worker_index >= CORE_WORKER_COUNT]
    assert sum(report.usage.requests.list for report in others if report.launch_epoch) == 0
    heartbeats = list_writes(world, "liveness/0/12/heartbeat")
    assert len(heartbeats) == 3  # In 21 s, because a worker has 0.58 cores.


@pytest.mark.parametrize("step", ["keys", "replies"])
def test_only_the_core_waits_for_a_late_task(step):
    world = simulate_and_check(SCENARIO, Fault("pause", f"0/{step}-0012", seconds=4.5))
    time = get_write_time(world, f"/{step}-0012") - 0.5
    running = [w for w in list_workers(world, 0) if w.start_time < time < w.end_time]
    assert {w.invocation.worker_index for w in running} == {*range(CORE_WORKER_COUNT), 12}


def test_only_the_replacement_repeats_the_source_of_a_dead_worker():
    world = simulate_and_check(SCENARIO, Fault("kill", "keys-0012"))
    assert list_launches(world) == LAUNCHES
    (agent,) = {write.agent for write in list_writes(world, "/keys-0012") if write.status == 200}
    assert agent.startswith("worker12-")


@pytest.mark.parametrize(("indices", "max_repeat_count"), [((12,), 1), ((10, 11, 12, 13), 2)])
def test_a_slow_source_is_repeated_unless_its_neighbors_are_slow_too(indices, max_repeat_count):
    workload = Workload(byte_scale=4096, input_bytes=300e6, chunk_bytes=2e6, train_seconds=1)
    faults = slow_down_workers("slow_link", *indices)
    world = simulate_and_check(SCENARIO, *faults, workload=workload)
    repeat_count = count_source_attempts(world) - WIDE_FLEET[0]
    assert (len(indices) == 1) <= repeat_count <= max_repeat_count


@pytest.mark.parametrize("has_memory", [False, True])
def test_an_owner_downloads_ahead_and_reads_no_section_twice(monkeypatch, has_memory):
    """With one task in memory, the next owner's first sections arrive before it is admitted."""
    counts = []
    take_sections = OwnerReadAhead.take_sections

    async def count_sections(read_ahead, task):
        sections = await take_sections(read_ahead, task)
        counts.append(len(sections))
        return sections

    monkeypatch.setattr(OwnerReadAhead, "take_sections", count_sections)
    monkeypatch.setattr(DuplicateSearchRound, "estimate_task_size", lambda _: 256 << 20)
    monkeypatch.setattr(
        "scatterfit.worker.rounds.large_tasks.has_free_memory", lambda _: has_memory
    )
    world = simulate_and_check(SCENARIO, exchange_shard_count=32)
    assert sorted(counts) == [0] * 16 + [16 * has_memory] * 16
    assert 32**2 <= world.store.request_counts["keys", "get", 200] < 1.1 * 32**2


LONG_SOURCES = Workload(byte_scale=4096, input_bytes=900e6, chunk_bytes=8e6, parse_seconds=6)


@pytest.mark.parametrize("index", [0, 1, 12])
def test_a_source_on_a_slow_host_is_overtaken_by_a_successor(index):
    changes = {"workload": LONG_SOURCES}
    fault = Fault("slow_cpu", f"0/{index}/claim-0.json", speed_factor=0.3)
    even, uneven = (simulate_and_check(SCENARIO, *faults, **changes) for faults in ([], [fault]))
    assert count_source_attempts(even) == WIDE_FLEET[0] == count_source_attempts(uneven) - 1
    assert list_launches(uneven) == LAUNCHES
    # The slow worker would need over 20 s more.
    assert get_write_time(uneven, "control/0001") < get_write_time(even, "control/0001") + 12


@pytest.mark.parametrize("index", [0, 1, 12])
def test_a_thief_runs_the_second_source_of_a_slow_host(index):
    changes = {"workload": LONG_SOURCES, "exchange_shard_count": 32}
    fault = Fault("slow_cpu", f"0/{index}/claim-0.json", speed_factor=0.3)
    even, uneven = (simulate_and_check(SCENARIO, *faults, **changes) for faults in ([], [fault]))
    writes = list_writes(uneven, f"/keys-{2 * index + 1:04}")
    (agent,) = {write.agent for write in writes if write.status == 200}
    assert not agent.startswith(f"worker{index}-")
    assert list_launches(uneven) == LAUNCHES
    # A thief needs about 13 s for a source. The slow worker would need over 40 s more for both.
    assert get_write_time(uneven, "control/0001") < get_write_time(even, "control/0001") + 16


@pytest.mark.parametrize(
    "faults",
    [
        [Fault("slow_cpu", "liveness/0/*/claim-0.json", speed_factor=0.3, max_count=math.inf)],
        [Fault("slow_link", f"0/{i}/claim-0.json", speed_factor=0.6) for i in (11, 12, 13)],
    ],
)
def test_no_successor_starts_if_all_hosts_are_slow_or_the_downloads_are(faults):
    world = simulate_and_check(SCENARIO, *faults, workload=LONG_SOURCES)
    assert count_source_attempts(world) == WIDE_FLEET[0]


@pytest.mark.parametrize("seed", range(3))
def test_only_the_slowest_sources_get_successors_if_all_speeds_differ(seed):
    """In a run on overloaded machines, 130 of 300 were far slower than the median."""
    factors = [0.85**rank for rank in range(16)]
    Random(seed).shuffle(factors)
    faults = [
        Fault("slow_cpu", f"0/{index}/claim-0.json", speed_factor=factor)
        for index, factor in enumerate(factors)
    ]
    world = simulate_and_check(SCENARIO, *faults, workload=LONG_SOURCES)
    reports = (worker.report for worker in list_workers(world, 0) if worker.report)
    slow_factors = [factors[report.worker_index] for report in reports if report.decisions]
    assert 1 <= len(slow_factors) <= 3
    assert max(slow_factors) <= sorted(factors)[3]


@pytest.mark.parametrize("key", ["0/12/claim-1.json", "keys-0012", "speeds/sources-0/*"])
def test_a_kill_beside_a_successor_only_delays_the_phase(key):
    slowdown = Fault("slow_cpu", "0/12/claim-0.json", speed_factor=0.3)
    kill = Fault("kill", key, WRITES)
    world = simulate_and_check(SCENARIO, slowdown, kill, workload=LONG_SOURCES)
    assert list_launches(world) == LAUNCHES


@pytest.mark.parametrize("timing", ["before", "after"])
def test_a_kill_at_every_write_around_the_changes_of_phase(timing):
    scenario = replace(SCENARIO, exchange_shard_count=3, exchange_fleet=NARROW_FLEET)
    parts = ("/0000/", "control/", "epoch-", "liveness/1/", "liveness/2/")
    writes = list_writes(simulate_and_check(scenario))
    keys = {w.key for w in writes if "worker" in w.agent and any(part in w.key for part in parts)}
    assert len(keys) > 18
    for key in sorted(key for key in keys if "heartbeat" not in key):
        world = simulate_and_check(scenario, Fault("kill", key, WRITES, timing=timing))
        assert world.commit_snapshots[-1].time < 40, key  # The watchdog would need longer.
        assert list_launches(world) == [NARROW_FLEET] * 3 + [TRAINING_FLEET], key


@with_each_client
@pytest.mark.parametrize(("key", "phase_index"), [("keys-0012", 0), ("0/replies-0012", 1)])
def test_a_restart_continues_its_phase(is_client_attached, key, phase_index):
    fault = Fault("kill_all", key)
    world = simulate_and_check(SCENARIO, fault, is_client_attached=is_client_attached)
    assert list_launches(world) == [LAUNCHES[phase_index], *LAUNCHES]


@pytest.mark.parametrize("kind", ["corrupt_object", "deleted_object"])
@pytest.mark.parametrize("step", ["keys", "replies", "answer"])
def test_a_damaged_output_is_computed_again(kind, step):
    world = simulate_and_check(SCENARIO, Fault(kind, f"0000/0/{step}-0012"))
    assert list_launches(world)[-3:] == LAUNCHES[-3:]


def test_the_limit_on_generations_spans_the_phases():
    fault = Fault("corrupt_object", "replies-0012", max_count=math.inf)
    changes = {"may_stall": True, "expected_states": ("stalled",), "max_resume_count": 0}
    world = simulate_and_check(SCENARIO, fault, fault_end_seconds=3000, **changes)
    assert "corrupt in every generation" in world.history.final_reason


@pytest.mark.parametrize("key", ["keys-0012", "replies-0012", "answer-0012"])
def test_each_phase_stalls_on_time(key):
    changes = {"exchange_shard_count": 16, "exchange_fleet": WIDE_FLEET, "has_phases": True}
    world = simulate_stall(block_writes(key), **changes)
    assert world.history.final_reason.startswith("round 0: ")


@pytest.mark.parametrize("quota", [1, 2, 5, 12])
def test_a_small_quota_only_delays_the_phases(quota):
    assert list_launches(simulate_and_check(SCENARIO, concurrency_quota=quota)) == LAUNCHES


@pytest.mark.parametrize("max_cost_usd", [0.0016, 0.002, 0.003, 0.004, 0.006])
def test_the_cost_limit_covers_all_phases(max_cost_usd):
    limits = LimitsConfig(max_cost_usd=max_cost_usd)
    changes = {"round_count": 50, "may_stall": True, "expected_states": ("stalled",)}
    assert simulate_and_check(SCENARIO, limits=limits, **changes).limits.is_stopped_for_cost()


def test_a_resume_continues_its_phase(run):
    run.wait_for_key("control/0002")
    run.operate(cancel_run)
    run.assert_reference_result(run.resume())
    assert list_launches(run.world)[3:] == [NARROW_FLEET, TRAINING_FLEET]


def test_the_records_of_a_cancelled_exchange_are_billed_for_a_day(run):
    def read_usage():
        return run.operate(lambda _, opened_run: Platform.read_usage(None, opened_run))

    run.wait_for_key("control/0002")
    run.operate(cancel_run)
    run.wait_until(run.world.functions.is_idle)
    assert read_usage().short_lived_bytes == run.world.store.short_lived_bytes == 0
    run.resume()
    assert read_usage().short_lived_bytes > 0.9 * run.world.store.short_lived_bytes > 0


@with_each_damage
def test_the_repair_of_an_answer_has_all_phases(run, damage):
    run.cancel_at_version(2)
    run.damage(damage, "answer-0001")
    run.assert_reference_result(run.resume())
    assert list_launches(run.world)[-4:] == LAUNCHES
    assert run.list_problems() == []
