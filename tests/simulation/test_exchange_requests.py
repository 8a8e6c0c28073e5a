"""The requests of a run without faults."""

from collections import Counter

import pytest

from scatterfit.worker.rounds.waiting import MAX_EAGER_SHARD_COUNT
from simulation.checker import check_history
from simulation.faults import Fault
from simulation.scenario import Scenario
from simulation.world import simulate


@pytest.mark.parametrize("shard_count", [MAX_EAGER_SHARD_COUNT, MAX_EAGER_SHARD_COUNT + 1])
def test_the_committer_reads_the_deltas_no_more_often_than_other_workers(shard_count):
    world = simulate(Scenario(shard_count=shard_count, round_count=4, is_client_attached=False))
    assert check_history(world.history) == []
    reads = [r for r in world.history.requests if r.method == "get" and r.status < 300]
    read_counts = Counter(
        read.agent for read in reads if "versions/0004/" in read.key and "worker" in read.agent
    )
    assert len(read_counts) == shard_count
    assert max(read_counts.values()) < 1.5 * shard_count


def test_input_is_read_before_the_claim():
    world = simulate(Scenario(is_client_attached=False))
    assert check_history(world.history) == []
    input_keys = {file.key for file in world.inputs.files}
    claims = [r for r in world.history.requests if r.body and "/claim-" in r.key]
    assert len(claims) == world.scenario.shard_count
    for claim in claims:
        requests = (r for r in world.history.requests if r.agent == claim.agent)
        first_read_time = min(r.time for r in requests if r.key in input_keys)
        assert first_read_time < claim.time


@pytest.mark.parametrize("max_one_level_shard_count", [1, 4])
def test_another_worker_commits_for_a_paused_one_before_any_output_of_the_next_round(
    max_one_level_shard_count,
):
    scenario = Scenario(
        max_one_level_shard_count=max_one_level_shard_count,
        faults=(Fault("pause", "manifests/0002.json", ("create",), seconds=30),),
        is_client_attached=False,
    )
    world = simulate(scenario)
    assert check_history(world.history) == []
    writes = [r for r in world.history.requests if r.method == "create" and r.status < 300]
    backup_time = next(r.time for r in writes if r.key.endswith("backups/commit-0002"))
    assert backup_time < min(r.time for r in writes if "rounds/0003/" in r.key) < 30


def test_the_only_shard_downloads_neither_its_contributions_nor_its_evaluation():
    world = simulate(Scenario(shard_count=1, is_client_attached=False))
    assert check_history(world.history) == []
    requests = [r for r in world.history.requests if "/rounds/" in r.key]
    assert requests
    assert not [request.key for request in requests if request.method == "get"]


def test_workers_with_many_shards_poll_less_than_they_read():
    scenario = Scenario(model="sum", shard_count=60, worker_count=3, round_count=2)
    counts = simulate(scenario).store.request_counts
    kinds = ("contribution", "partial-sum")
    miss_count, read_count = (
        sum(counts[kind, "get", status] for kind in kinds) for status in (404, 200)
    )
    assert miss_count < 0.3 * read_count
