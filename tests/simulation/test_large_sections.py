"""Working sets whose sections take the link much longer than a request's latency."""

from dataclasses import replace
from statistics import mean

from simulation.runtime import SimulatedRuntime
from simulation.scenario import Scenario, Workload
from simulation.world import simulate

SHARD_COUNT = 16
ROUND_COUNT = 8
LOG_READ_COUNT = 4
SCENARIO = Scenario(
    model="sized",
    workload=Workload(
        byte_scale=512,
        input_bytes=50e6,
        chunk_bytes=50e6 / LOG_READ_COUNT,
        contribution_bytes=13e6,
        request_bytes=2e6,
        response_bytes=22e6,
        train_seconds=0.8,
    ),
    has_working_sets=True,
    shard_count=SHARD_COUNT,
    round_count=ROUND_COUNT,
    checkpoint_interval=ROUND_COUNT,
    bucket_count=8,
    is_client_attached=False,
)


def list_spans(runtime, activity):
    """Return those of the rounds between the first two and the last one."""
    spans = (span for span in runtime.report.spans if 2 < span.round_index < ROUND_COUNT)
    return [span for span in spans if span.activity == activity]


def compute_mean_seconds(runtime, activity):
    return mean(span.end_seconds - span.start_seconds for span in list_spans(runtime, activity))


def test_a_successor_decodes_the_durations_that_it_inherits():
    world = simulate(replace(SCENARIO, shard_count=4, round_count=20, lifetime_seconds=30))
    assert world.history.final_state == "succeeded"
    assert not any(worker.report and worker.report.error for worker in world.functions.started)
    invocations = [worker.invocation for worker in world.functions.started if worker.invocation]
    assert any(name.startswith("miss of") for item in invocations for name in item.durations)


def test_sections_take_few_polls_and_keys_are_listed_during_a_barrier():
    world = simulate(SCENARIO)
    assert world.history.final_state == "succeeded"
    first, last = (world.commit_snapshots[index].usage.requests.get for index in (2, 6))
    get_count = (last - first) / 4 / SHARD_COUNT - LOG_READ_COUNT
    assert get_count < 1.3 * 2 * SHARD_COUNT
    workers = [runtime for runtime in world.functions.started if runtime.invocation]
    early_count, late_count = (
        sum(len(list_spans(runtime, activity)) for runtime in workers)
        for activity in ("list keys early", "list keys")
    )
    assert early_count > 4 * late_count


def test_a_late_worker_downloads_the_other_contributions_during_its_upload(monkeypatch):
    load_model = SimulatedRuntime.load_model

    async def load_model_slowly(runtime, *arguments):
        if runtime.invocation.worker_index == 5:
            runtime.processor.scale_speed(0.6)
        return await load_model(runtime, *arguments)

    monkeypatch.setattr(SimulatedRuntime, "load_model", load_model_slowly)
    world = simulate(replace(SCENARIO, memory_mb=1769))
    late = next(
        r for r in world.functions.started if r.invocation and r.invocation.worker_index == 5
    )
    transfer_seconds = 15e6 / 78e6
    assert compute_mean_seconds(late, "write contribution") > transfer_seconds
    assert compute_mean_seconds(late, "read for next-rows") < transfer_seconds
