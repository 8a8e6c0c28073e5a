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
