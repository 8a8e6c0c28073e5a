"""Recoverable faults on real processes: the run succeeds and its history keeps every promise."""

import pytest

from tests.faults.checked_run import run_checked_job
from tests.jobs import write_job

CONTRIBUTION = "rounds/0002/0/contribution-0001"
SCENARIOS = {
    "kills around each kind of write": [
        {"fault": "kill", "key": "rounds/0001/0/contribution-0001"},
        {"fault": "kill", "key": "versions/0002/0/slice-0002", "timing": "after"},
        {"fault": "kill", "key": "manifests/0003"},
        {"fault": "kill", "key": "manifests/0004", "timing": "after"},
    ],
    "corrupt object and restart": [
        {"fault": "corrupt_object", "key": CONTRIBUTION},
        {"fault": "store_restart", "key": "manifests/0003", "timing": "after", "seconds": 1},
    ],
    "conflict on the upload of the input": [{"fault": "conflict", "key": "inputs/"}],
    "30 s of SlowDown": [{"fault": "slow_down", "key": CONTRIBUTION, "seconds": 30}],
}


def run_scenario(directory, rules):
    """Run a job in which each of `rules` must inject one fault."""
    training = {"shard_count": 3, "round_count": 5}
    run = run_checked_job(write_job(directory, training=training, emulator={"rules": rules}))
    assert run.problems == []
    assert len(run.history.version_reads) == 5
    assert sum(run.usage.fault_counts.values()) == len(rules)
    return run


@pytest.mark.parametrize("name", SCENARIOS)
def test_run_survives_scripted_faults(tmp_path, name):
    run_scenario(tmp_path, SCENARIOS[name])


def test_write_of_a_paused_worker_after_garbage_collection_changes_nothing(tmp_path):
    run = run_scenario(tmp_path, [{"fault": "pause", "key": CONTRIBUTION, "until": "result.json"}])
    methods = [write.method for write in run.history.requests if write.key.endswith(CONTRIBUTION)]
    assert methods[:3] == ["create", "delete", "create"]


def test_wrong_worker_clock_does_not_distort_the_status(tmp_path):
    run = run_scenario(tmp_path, [{"fault": "clock_skew", "key": "worker-0000", "seconds": -3600}])
    assert run.result.wall_seconds > 0


@pytest.mark.parametrize("seed", [0, 1])
def test_run_survives_chaos(tmp_path, seed):
    emulator = {"faults": "chaos", "seed": seed, "store_process_count": 2}
    run = run_checked_job(write_job(tmp_path, training={"round_count": 6}, emulator=emulator))
    assert run.problems == []
    assert len(run.usage.fault_counts) >= 3


def test_resume_restores_a_manifest_that_was_deleted_during_the_previous_resume(tmp_path):
    """Only `resume` and `verify` read this first copy, and a deletion follows its request."""
    deletion = {"fault": "deleted_object", "method": "GET"}
    rules = [
        deletion | {"key": "backups/epoch-0000", "after": "backups/epoch-0000"},
        deletion | {"key": "manifests/0002.json", "after": "result.json"},
    ]
    run = run_checked_job(write_job(tmp_path, emulator={"rules": rules}))
    assert run.problems == []
    assert len(run.history.damage) == len(rules)
    writes = [write for write in run.history.requests if write.key.endswith("manifests/0002.json")]
    assert [write.method for write in writes] == ["create", "create"]
