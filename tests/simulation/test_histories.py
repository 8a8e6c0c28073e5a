"""Random fault histories, and their exact replay."""

import os
import subprocess
import sys
from itertools import count, filterfalse
from pathlib import Path

import pytest

from scatterfit.errors import ModelError
from simulation.chaos import create_chaos_scenario
from simulation.checker import check_history
from simulation.history import read_history, write_history
from simulation.jobs import TORCH_TYPES
from simulation.world import simulate

ROOT = Path(__file__).parents[2]
REPLAY_SCRIPT = """
import hashlib, sys, msgspec
from simulation.chaos import create_chaos_scenario
from simulation.world import simulate
for seed in sys.argv[1:]:
    history = simulate(create_chaos_scenario(int(seed))).history
    print(hashlib.sha256(msgspec.msgpack.encode(history)).hexdigest())
"""


def run_script(script, *arguments, hash_seed="0"):
    environment = os.environ | {"PYTHONHASHSEED": hash_seed}
    command = [sys.executable, "-c", script, *map(str, arguments)]
    return subprocess.check_output(command, cwd=ROOT, env=environment, text=True).split()


def needs_torch(seed):
    job = create_chaos_scenario(seed).real_job
    return job is not None and job.tables["model"]["type"] in TORCH_TYPES


def check_seed(seed):
    if needs_torch(seed):
        pytest.importorskip("torch")
    assert check_history(simulate(create_chaos_scenario(seed)).history) == []


STAGE_DRAWS = ["RESTART", "EXCHANGE", "CHECKPOINT", "WORKING_SET"]
JOB_DRAWS = ["RAMPED", "TIME", "DEEPFM", "JOIN"]


@pytest.fixture(autouse=True)
def basic_workloads(monkeypatch):
    """Further stages and job keys would change the histories of the recorded seeds."""
    monkeypatch.setattr("simulation.chaos.RECORDED_SPEED_PROBABILITY", 0)
    for draw in JOB_DRAWS:
        monkeypatch.setattr(f"simulation.jobs.{draw}_PROBABILITY", 0)
    for draw in STAGE_DRAWS:
        monkeypatch.setattr(f"simulation.chaos.{draw}_PROBABILITY", 0)


@pytest.fixture
def basic_draws(monkeypatch):
    """Leave out the draws that have tests of their own."""
    monkeypatch.setattr("simulation.chaos.BLOCKED_WRITE_PROBABILITY", 0)
    monkeypatch.setattr("simulation.chaos.ORPHANED_OUTPUT_PROBABILITY", 0)
    monkeypatch.setattr("simulation.chaos.RECORD_PARTITION_PROBABILITY", 0)


@pytest.mark.parametrize("seed", range(200))
def test_random_faults_violate_no_promise(seed, basic_draws):
    check_seed(seed)


@pytest.mark.parametrize("seed", range(200, 220))
@pytest.mark.parametrize("draw", ["BLOCKED_WRITE", "ORPHANED_OUTPUT", "RECORD_PARTITION"])
def test_the_rarer_draws_violate_no_promise(draw, seed, monkeypatch):
    monkeypatch.setattr(f"simulation.chaos.{draw}_PROBABILITY", 1)
    check_seed(seed)


@pytest.mark.parametrize("seed", range(220, 232))
@pytest.mark.parametrize("draw", STAGE_DRAWS)
def test_further_stages_violate_no_promise(draw, seed, monkeypatch, basic_draws):
    monkeypatch.setattr(f"simulation.chaos.{draw}_PROBABILITY", 1)
    monkeypatch.setattr("simulation.chaos.REAL_JOB_PROBABILITY", 0)
    check_seed(seed)


@pytest.mark.parametrize("seed", range(232, 248))
@pytest.mark.parametrize("draw", JOB_DRAWS)
def test_further_job_keys_violate_no_promise(draw, seed, monkeypatch, basic_draws):
    monkeypatch.setattr(f"simulation.jobs.{draw}_PROBABILITY", 1)
    monkeypatch.setattr("simulation.chaos.REAL_JOB_PROBABILITY", 1)
    check_seed(seed)


def test_checker_compares_the_versions_of_a_job_that_fails(monkeypatch, basic_draws):
    def raise_divergence(*_):
        raise ModelError("the training has diverged")

    guard = "scatterfit.models.evaluation.head_evaluation.check_final_model"
    monkeypatch.setattr(guard, raise_divergence)
    monkeypatch.setattr("simulation.chaos.REAL_JOB_PROBABILITY", 1)
    monkeypatch.setattr("simulation.chaos.CHECKPOINT_PROBABILITY", 1)
    violations = []
    for seed in filterfalse(needs_torch, range(400, 408)):
        history = simulate(create_chaos_scenario(seed)).history
        assert history.reference_digest is None
        assert check_history(history) == []
        history.reference_checksums.reverse()
        violations += check_history(history)
    assert any("other slices than were committed" in str(violation) for violation in violations)


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(8989, id="resume while live workers make no progress"),
        pytest.param(1122, id="a restart takes the epoch of the stall record"),
        pytest.param(10490, id="a replaced worker wakes between two pauses"),
        pytest.param(486, id="a late heartbeat whose claim is deleted"),
        pytest.param(8407, id="the spec is deleted during the submission"),
    ],
)
def test_history_that_once_broke_promise_5(seed, monkeypatch, basic_draws):
    monkeypatch.setattr("simulation.chaos._draw_slow_workers", lambda _: [])  # Not in the original.
    check_seed(seed)


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(1000487, id="a worker is starved while it loads the kernels"),
        pytest.param(1005787, id="the only worker is starved"),
        pytest.param(1005915, id="a successor is starved"),
        pytest.param(1008665, id="the only worker that started is starved"),
        pytest.param(1003565, id="the fleet is queued behind the watchdog"),
        pytest.param(842301, id="the spec and its spare are corrupt"),
        pytest.param(2030619, id="replacements lengthen the queue behind a quota"),
        pytest.param(3006815, id="a starved first attempt consumes rows and stores nothing"),
        pytest.param(5000665, id="the final sweep cannot reach a bucket"),
        pytest.param(5001182, id="a partitioned worker wakes after a resumed run"),
        pytest.param(5002447, id="a partitioned worker wakes after the run"),
        pytest.param(5001212, id="a deleted claim hides a partitioned worker"),
        pytest.param(5002028, id="an abandoned upload finds its slice deleted"),
    ],
)
def test_history_that_once_broke_a_promise(seed, basic_draws):
    check_seed(seed)


def test_a_seed_replays_in_any_process_order_and_hash_seed():
    seeds = [seed for seed in range(10) if not needs_torch(seed)]
    assert any(create_chaos_scenario(seed).real_job for seed in seeds)
    digests = run_script(REPLAY_SCRIPT, *seeds, hash_seed="1")
    assert len(set(digests)) == len(seeds)
    assert run_script(REPLAY_SCRIPT, *reversed(seeds), hash_seed="2") == digests[::-1]


def test_a_history_survives_its_file_format(tmp_path):
    history = simulate(create_chaos_scenario(next(filterfalse(needs_torch, count())))).history
    write_history(history, tmp_path / "history")
    assert read_history(tmp_path / "history") == history


def test_the_checker_imports_nothing_from_the_product():
    modules = run_script("import sys, simulation.checker; print(*sys.modules)")
    assert "simulation.checker.commits" in modules
    assert not [name for name in modules if name.startswith("scatterfit")]


@pytest.mark.parametrize("seed", [9031059, 9031807, 64000730])
def test_history_that_once_had_a_late_stall(seed):
    check_seed(seed)


@pytest.mark.parametrize(
    ("seed", "working_set_probability"),
    [
        pytest.param(401128, 0.4, id="a follower's first listing hangs"),
        pytest.param(304480, 1, id="a frozen watchdog fills the quota"),
        pytest.param(314355, 1, id="a replaced worker wakes when its handover is due"),
    ],
)
def test_history_with_further_draws_that_once_had_a_late_stall(
    seed, working_set_probability, monkeypatch
):
    probabilities = {
        "chaos.RESTART": 0.15,
        "chaos.EXCHANGE": 0.25,
        "chaos.CHECKPOINT": 0.5,
        "chaos.WORKING_SET": working_set_probability,
        "jobs.TIME": 0.4,
        "jobs.DEEPFM": 0.25,
        "jobs.JOIN": 0.25,
        "jobs.RAMPED": 0,
    }
    for draw, probability in probabilities.items():
        monkeypatch.setattr(f"simulation.{draw}_PROBABILITY", probability)
    check_seed(seed)
