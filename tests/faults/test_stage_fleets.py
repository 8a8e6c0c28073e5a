"""The label join and the training on different fleets of real workers."""

from pathlib import Path

import pytest
import tomli_w

import scatterfit
from scatterfit.config.job import ResolvedWorkers
from simulation.streams import StreamSettings, create_data_table
from tests.faults.checked_run import assign_join_workers, run_checked_job
from tests.preparation.join.joining import LABEL_NAMES, write_streams

JOIN_WORKERS = ResolvedWorkers(count=4, memory_mb=1280)


@pytest.mark.parametrize("has_phases", [False, True])
@pytest.mark.parametrize("faults", ["none", "chaos"])
def test_two_fleets_give_the_reference_digest(monkeypatch, faults, has_phases):
    if has_phases:
        monkeypatch.setattr("scatterfit.planner.join.MAX_LAST_PHASE_WORKER_COUNT", 3)
    write_streams(StreamSettings(5, 20_000, "uuid"))
    job = {
        "data": create_data_table("", LABEL_NAMES),
        "model": {"type": "deepfm", "parameter_count": 20_000},
        "training": {"shard_count": 2, "round_count": 3},
        "workers": {"memory_mb": 1769},
        "emulator": {"faults": faults},
    }
    path = Path("job.toml").absolute()
    path.write_text(tomli_w.dumps(job))
    with assign_join_workers(JOIN_WORKERS):
        plan = scatterfit.plan(path)
        run = run_checked_job(path)
    assert run.problems == []
    fleets = [(fleet.stage, fleet.worker_count, fleet.memory_mb) for fleet in plan.fleets]
    assert fleets == [("join", 4, 1280), ("training", 2, 1769)]
    memory_sizes = [record.memory_mb for record in run.usage.invocations]
    assert memory_sizes.count(1280) >= (12 if has_phases else 4)
    assert memory_sizes.count(1769) >= 2
    assert run.result.settings["workers"]["count"] == 2
    assert "join_workers" not in run.result.settings
