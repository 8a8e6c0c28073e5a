"""Lookup tables on real workers."""

import datetime
from pathlib import Path

import pytest
import tomli_w

import scatterfit
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.config.job import ResolvedWorkers
from scatterfit.emulator.launcher import open_local_emulator
from simulation.lookups import TableSettings, create_table_files
from simulation.streams import DAY_COUNT, START_TIME, StreamSettings, create_data_table
from tests.faults.checked_run import assign_join_workers, run_checked_job
from tests.jobs import INSTANT_EMULATOR
from tests.preparation.join.joining import LABEL_NAMES, write_streams

WORKERS = ResolvedWorkers(count=4, memory_mb=1280)


def write_tables(seed):
    times = range(START_TIME, START_TIME + DAY_COUNT * 86_400_000_000)
    files = create_table_files(TableSettings(seed, True), list(map(str, range(3000))), times)
    for path in Path().glob("[iu][ts]e[mr]/*"):
        path.unlink()
    for name, data in files.items():
        Path(name).parent.mkdir(exist_ok=True)
        Path(name).write_bytes(data)


def write_job(day, **tables):
    """The catalogue is broadcast, and the users are exchanged."""
    data = create_data_table("", LABEL_NAMES) | {
        "conditional_labels": {"converted": "clicked"},
        "train_range": ["{date-9}", "{date-1}"],
        "holdout_range": ["{date-1}", "{date}"],
        "numeric": ["item.price", "user.price"],
        "categorical": ["site", "user.group"],
        "derived": {"user_id": "serial * 7 % 3100"},
        "lookups": {
            "item": {"input": "item", "keys": {"site": "id"}},
            "user": {
                "input": "user",
                "keys": {"user_id": "id"},
                "time": "updated_at",
                "method": "exchange",
            },
        },
    }
    job = {
        "date": datetime.date(2026, 3, day),
        "data": data,
        "model": {"type": "deepfm", "parameter_count": 20_000},
        "training": {"shard_count": 2, "round_count": 3, "negative_sampling_rate": 0.3},
        "workers": {"memory_mb": 1769, "update": "working-sets"},
    }
    path = Path("job.toml").absolute()
    path.write_text(tomli_w.dumps(job | tables))
    return path


@pytest.fixture(autouse=True)
def sample_inputs(monkeypatch):
    """As for a large job, inspection reads only samples, and the workers look up the kept rows."""
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)
    monkeypatch.setattr("scatterfit.data.inspection.order_choice.MAX_RESIDENT_SIZE", 0)
    monkeypatch.setattr("scatterfit.service.submission.joining.MAX_LOCAL_SIZE", 0)
    write_streams(StreamSettings(5, 20_000, "uuid"))
    write_tables(0)


@pytest.mark.slow
def test_two_nights_on_three_fleets_give_the_reference_digests_under_chaos(monkeypatch):
    monkeypatch.setattr("scatterfit.planner.lookups.MAX_LAST_PHASE_WORKER_COUNT", 2)
    with assign_join_workers(WORKERS):
        path = write_job(4, emulator={"faults": "chaos"})
        plan = scatterfit.plan(path)
        first = run_checked_job(path)
        write_tables(1)
        path = write_job(5, emulator={"faults": "chaos"}, warm_start_run=first.result.run_id)
        second = run_checked_job(path)
    assert first.problems == second.problems == []
    assert [fleet.stage for fleet in plan.fleets] == ["join", "lookups", "training"]
    assert [table.method for table in plan.lookups.values()] == ["broadcast", "exchange"]
    assert first.result.trained_row_count < 0.7 * first.result.row_count
    assert 0.5 < second.result.lookups["user"].match_rate < 0.8


def test_a_finished_run_keeps_no_subsets_and_computes_them_again_for_a_repair():
    with open_local_emulator(Path("emulator"), EmulatorConfig(**INSTANT_EMULATOR)) as platform:
        result = scatterfit.train(write_job(4), platform=platform)
        assert scatterfit.verify(result.run_id, platform=platform).problems == []
        answers = [str(path) for path in Path("emulator").rglob("*answer-*")]
        assert answers
        assert all("-001" in path for path in answers)
        slices = [path for path in Path("emulator").rglob("*slice-0001*") if "0003" in str(path)]
        slices[0].unlink()
        assert scatterfit.verify(result.run_id, platform=platform).problems
        assert scatterfit.resume(result.run_id, platform=platform).state == "succeeded"
        assert scatterfit.verify(result.run_id, platform=platform).problems == []
