"""Rows that were set aside give the same evaluation, whatever happens to their objects."""

import math
from dataclasses import replace

import pytest

from scatterfit.synthetic.workload import Workload
from simulation.checker import check_history
from simulation.checker.formats import decode_record
from simulation.faults import Fault
from simulation.jobs import RandomJob
from simulation.logs import LogSettings
from simulation.real_job import INPUT_PREFIX
from simulation.scenario import Scenario
from simulation.world import simulate
from tests.simulation.test_scripted_faults import list_writes

LOGS = LogSettings(
    workload=Workload(click_rate=0.2),
    row_count=900,
    file_count=2,
    format="criteo",
    compression="gzip",
)
TABLES = {
    "data": {"train": f"{INPUT_PREFIX}train", "holdout_fraction": 0.3},
    "training": {"shard_count": 2, "round_count": 4, "epoch_count": 2},
}
SCENARIO = Scenario(shard_count=2, round_count=4, real_job=RandomJob(TABLES, LOGS))


def simulate_evaluation(*faults):
    world = simulate(replace(SCENARIO, faults=faults))
    assert check_history(world.history) == []
    assert all(world.faults.counts[fault.kind] for fault in faults)
    assert not [location for location in world.store.objects if "set-aside" in location.key]
    (result,) = (v.data for k, v in world.store.objects.items() if k.key.endswith("result.json"))
    return decode_record(result).fields["evaluation"]


@pytest.fixture(scope="module")
def expected():
    return simulate_evaluation()


@pytest.mark.parametrize(
    "fault",
    [
        Fault("kill", "set-aside/0002-0001"),
        Fault("kill_all", "set-aside/0001-*", timing="after"),
        Fault("kill", "set-aside/*", ("get",)),
        Fault("corrupt_body", "set-aside/*", ("get",), max_count=3),
        Fault("corrupt_object", "set-aside/*", max_count=math.inf),
        Fault("deleted_object", "set-aside/*", max_count=math.inf),
    ],
    ids=lambda fault: fault.kind,
)
def test_evaluation_is_that_of_a_run_without_faults(fault, expected):
    assert expected["metrics"]["auc"] is not None
    assert simulate_evaluation(fault) == expected


SAMPLED_TABLES = {
    "data": TABLES["data"],
    "training": {"shard_count": 2, "round_count": 9, "epoch_count": 1},
}
SAMPLED = Scenario(
    shard_count=2,
    round_count=9,
    real_job=RandomJob(SAMPLED_TABLES, LOGS),
    constants={
        "scatterfit.core.set_aside.SAMPLE_ROW_COUNT": 300,
        "scatterfit.worker.rounds.set_aside.UPLOAD_INTERVAL_SECONDS": 1,
    },
)


def test_one_upload_has_the_samples_of_several_rounds_and_none_is_read():
    world = simulate(SAMPLED)
    assert check_history(world.history) == []
    requests = [request for request in world.history.requests if "set-aside/" in request.key]
    assert {request.method for request in requests} == {"create", "delete"}
    assert len({request.key for request in requests}) < SAMPLED.round_count


@pytest.mark.parametrize("key", ["0006/0/contribution-0001", "evaluation-0001"])
def test_a_replacement_recomputes_only_the_samples_since_the_last_upload(key):
    world = simulate(replace(SAMPLED, faults=(Fault("kill", key),)))
    assert check_history(world.history) == []  # The digest covers the fitted intercept.
    uploads = list_writes(world, "set-aside/")
    uploads = [upload for upload in uploads if upload.key.endswith("-0001")]
    first_keys = [upload.key for upload in uploads if upload.agent == uploads[0].agent]
    later_keys = [upload.key for upload in uploads if upload.agent != uploads[0].agent]
    assert max(first_keys) < min(later_keys)


def test_an_invocation_of_a_later_launch_postpones_uploads_once_it_has_run_for_a_while():
    tables = SAMPLED_TABLES | {"training": SAMPLED_TABLES["training"] | {"round_count": 40}}
    scenario = replace(SAMPLED, round_count=40, real_job=RandomJob(tables, LOGS))
    world = simulate(replace(scenario, faults=(Fault("kill_all", "0002/0/contribution-0001"),)))
    assert check_history(world.history) == []
    keys = {upload.key for upload in list_writes(world, "set-aside/")}
    assert len([key for key in keys if key.endswith("-0001")]) < scenario.round_count / 2


def test_a_worker_that_hands_over_leaves_no_samples_to_recompute():
    tables = SAMPLED_TABLES | {"training": SAMPLED_TABLES["training"] | {"round_count": 40}}
    constants = SAMPLED.constants | {
        "scatterfit.worker.rounds.set_aside.UPLOAD_INTERVAL_SECONDS": 1000,
        "scatterfit.worker.rounds.set_aside.MIN_REMAINING_SECONDS": 0,
    }
    changes = {"round_count": 40, "lifetime_seconds": 12, "constants": constants}
    world = simulate(replace(SAMPLED, real_job=RandomJob(tables, LOGS), **changes))
    assert check_history(world.history) == []
    uploads = [
        upload for upload in list_writes(world, "set-aside/") if upload.key.endswith("-0001")
    ]
    assert len({upload.agent for upload in uploads}) > 1
    keys = [upload.key for upload in uploads]
    assert keys == sorted(keys)  # The evaluation would store the rows of earlier rounds.
