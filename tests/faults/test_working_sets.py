"""Working sets on real processes give the digest of the reference and of the broadcast update."""

import pytest

import scatterfit
from tests.faults.checked_run import run_checked_job
from tests.jobs import run_json_command, write_job

WORKING_SETS = {"update": "working-sets"}


@pytest.mark.parametrize(("model_type", "shard_count"), [("linear", 3), ("deepfm", 34)])
def test_both_updates_match_the_reference_from_scratch_and_warm(
    tmp_path, monkeypatch, model_type, shard_count
):
    monkeypatch.chdir(tmp_path)
    training = {"shard_count": shard_count, "round_count": 3}
    job = write_job(tmp_path, model={"type": model_type}, training=training, workers={"count": 2})
    first = run_json_command(tmp_path, "train", job, "--set", "workers.update=working-sets")
    assert first["model_digest"] == scatterfit.train_reference(job).model_digest
    overrides = {"warm_start_run": first["run_id"]}
    expected = scatterfit.train_reference(scatterfit.load_job(job, overrides=overrides))
    assert expected.model_digest != first["model_digest"]
    for update in ("working-sets", "broadcast"):
        warm_job = scatterfit.load_job(job, overrides=overrides | {"workers.update": update})
        result = scatterfit.train(warm_job)
        assert result.state == "succeeded", (update, result.reason)
        assert (result.model_digest, result.metrics) == (expected.model_digest, expected.metrics)


def test_working_sets_survive_chaos(tmp_path):
    emulator = {"faults": "chaos", "seed": 0, "store_process_count": 2}
    job = write_job(tmp_path, training={"round_count": 6}, workers=WORKING_SETS, emulator=emulator)
    run = run_checked_job(job)
    assert run.problems == []
    assert len(run.usage.fault_counts) >= 3
    assert any("next-rows" in request.key for request in run.history.requests)
