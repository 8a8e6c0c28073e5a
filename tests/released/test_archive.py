"""Whatever release 0.1.0 stored still opens, and gives the same results."""

import asyncio
import datetime

import numpy as np
import pytest

import scatterfit
from scatterfit.errors import InvalidJobError
from scatterfit.service.connection import Connection
from scatterfit.service.scheduling.submission import submit_scheduled_job
from tests.released.archive import EXPECTED, extract_export, open_released_store
from tests.released.golden_jobs import pin_feature_version_1

RUNS = EXPECTED["runs"]
CANCELLED_RUN_NAMES = ["cancelled_staged", "cancelled_direct"]
NEXT_DATE = datetime.date.fromisoformat(EXPECTED["next_night"]["date"])
NEXT_DIGEST = "c019c6b25b13cad879b17daaa40a7959"
"""Of kernel version 4, whose merge rule differs from the release's. The base is the release's."""


@pytest.fixture
def platform(tmp_path):
    with open_released_store(tmp_path / "emulator") as platform:
        yield platform


def check_predictions(export_directory, holdout_path, model_type):
    predictions = scatterfit.load_model(export_directory).predict(holdout_path).tolist()
    expected = EXPECTED["predictions"][model_type]
    # PyTorch's rounding depends on the CPU type.
    assert predictions == (pytest.approx(expected, abs=1e-5) if model_type == "dcn" else expected)


@pytest.mark.parametrize("model_type", ["fm", "linear", "dcn"])
def test_export_and_its_run_give_the_released_predictions(tmp_path, platform, model_type):
    if model_type == "dcn":
        pytest.importorskip("torch")
    extract_export(tmp_path, model_type)
    check_predictions(tmp_path, tmp_path / "holdout.tsv", model_type)
    scatterfit.export(RUNS[model_type]["run_id"], tmp_path / "new", platform=platform)
    check_predictions(tmp_path / "new", tmp_path / "holdout.tsv", model_type)


def test_warm_start_continues_from_the_released_network(tmp_path, platform):
    """Its slices divide the weight matrices, unlike those of a new chain."""
    pytest.importorskip("torch")
    job = {
        "date": NEXT_DATE,
        "data": EXPECTED["nightly_job"]["data"],
        "model": {"type": "dcn"},
        "training": {"dense_learning_rate": 1e-9, "embedding_learning_rate": 1e-9},
        "warm_start_run": RUNS["dcn"]["run_id"],
    }
    scatterfit.train_reference(job, tmp_path / "new", platform=platform)
    extract_export(tmp_path, "dcn")
    predictions = scatterfit.load_model(tmp_path / "new").predict(tmp_path / "holdout.tsv")
    expected = np.array(EXPECTED["predictions"]["dcn"])
    offsets = np.log(predictions / (1 - predictions) * (1 - expected) / expected)
    # The run only fits the intercept, and applies the base's quantization residuals.
    assert offsets.std() < 0.05 * np.log(expected / (1 - expected)).std()


def test_every_run_is_listed_verified_reported_and_pruned(tmp_path, platform):
    results = {result.run_id: result for result in scatterfit.list_runs(platform=platform)}
    assert len(results) == len(RUNS)
    for name, run in RUNS.items():
        result = results[run["run_id"]]
        if name in CANCELLED_RUN_NAMES:
            assert result.state == "cancelled"
        else:
            assert (result.state, result.model_digest) == ("succeeded", run["model_digest"])
        assert scatterfit.get_logs(result.run_id, platform=platform)
        scatterfit.write_report(result.run_id, tmp_path / "report.html", platform=platform)
        assert result.run_id in (tmp_path / "report.html").read_text()
        if name != "dcn":  # Verifying it needs PyTorch.
            assert not scatterfit.verify(result.run_id, platform=platform).problems
    assert len(scatterfit.prune_all(platform=platform)) == len(RUNS)


@pytest.mark.parametrize("name", CANCELLED_RUN_NAMES)
def test_cancelled_run_does_not_resume_and_serves_as_a_warm_start(platform, name):
    run_id = RUNS[name]["run_id"]
    status = scatterfit.get_status(run_id, platform=platform)
    assert 0 < status.version < status.round_count
    with pytest.raises(InvalidJobError, match=f"kernel version.*version = {status.version}"):
        scatterfit.resume(run_id, platform=platform)
    assert scatterfit.get_status(run_id, platform=platform).state == "cancelled"
    assert next(scatterfit.iterate_versions(run_id, status.version, platform=platform)).slices
    data = EXPECTED["nightly_job"]["data"]
    job = {"date": NEXT_DATE, "data": data, "warm_start_run": run_id}
    with pytest.raises(InvalidJobError, match=f"its last is {status.version}"):
        scatterfit.train(job | {"warm_start_version": status.version + 1}, platform=platform)
    job["warm_start_version"] = status.version
    result = scatterfit.train(job, platform=platform)
    assert result.state == "succeeded"
    assert result.model_digest == scatterfit.train_reference(job, platform=platform).model_digest


@pin_feature_version_1()
def test_warm_start_from_the_registry_has_the_pinned_digest(platform, monkeypatch):
    """The release did not fit the intercept."""
    monkeypatch.setattr("scatterfit.reference.apply_intercept", lambda replica, _: replica)
    entries = scatterfit.list_models("clicks", platform=platform)
    assert [entry.run_id for entry in entries] == [
        RUNS[name]["run_id"] for name in ("first_night", "fm")
    ]
    job = scatterfit.load_job(EXPECTED["nightly_job"], NEXT_DATE)
    result = scatterfit.train_reference(job, platform=platform)
    assert result.model_digest == NEXT_DIGEST


@pin_feature_version_1()
def test_schedule_with_a_key_of_another_model_type_trains_the_next_night(platform):
    (schedule,) = scatterfit.list_schedules(platform=platform)
    assert schedule.name == "clicks"
    job = scatterfit.load_job(EXPECTED["nightly_job"], NEXT_DATE)
    expected_digest = scatterfit.train_reference(job, platform=platform).model_digest
    run_id = asyncio.run(submit_scheduled_job(Connection(platform), "clicks", NEXT_DATE))
    result = scatterfit.resume(run_id, platform=platform)
    assert result.model_digest == expected_digest
    assert (result.promotion.model_number, result.promotion.is_compared) == (3, True)
