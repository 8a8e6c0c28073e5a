"""Repairs with real workers. tests/simulation/test_repair.py has the cases in detail."""

from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

import scatterfit
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.config.faults import FaultRule
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.errors import RepairError
from scatterfit.protocol.topology import Step, Task
from scatterfit.service.operations import operate_on_run
from scatterfit.service.submission import start as submission
from tests.jobs import INSTANT_EMULATOR, write_job
from tests.released.sample_store import EMULATOR, create_job
from tests.service.damage import damage_object, damage_objects, list_locations


@pytest.fixture
def platform(tmp_path):
    config = EmulatorConfig(**INSTANT_EMULATOR | {"watchdog_interval_seconds": 3600})
    with open_local_emulator(tmp_path / ".scatterfit", config) as found:
        yield found


def test_workers_with_another_kernel_version_stall_the_run(tmp_path, platform, monkeypatch):
    monkeypatch.setattr(submission, "KERNEL_VERSION", 1000)
    monkeypatch.setattr(submission, "commit_initial_version", AsyncMock())  # As in version 3.
    result = scatterfit.train(write_job(tmp_path), platform=platform)
    assert (result.state, result.exit_status) == ("stalled", 3)
    assert "needs kernel version 1000" in result.reason
    assert list_locations(platform, f"runs/{result.run_id}/manifests/") == []


def test_damaged_candidate_and_lost_outcome_end_in_one_promotion(tmp_path, platform):
    async def damage_slice(_, run):
        task = Task(run.spec.round_count, Step.SLICE, 1)
        await damage_object(run.client, run.keys.get_output(task, 0), "corrupt")

    def damage_before_gate(status):
        if status.state == "succeeded":
            operate_on_run(status.run_id, platform, damage_slice)

    async def damage_outcome(_, run):
        for location in run.keys.promotion_copies:
            await damage_object(run.client, location, "corrupt")

    registry = {"max_normalized_entropy": 2.0, "max_calibration_ratio": 10.0}
    job = write_job(tmp_path, training={"shard_count": 2, "round_count": 2}, registry=registry)
    result = scatterfit.train(job, platform=platform, on_progress=damage_before_gate)
    assert result.promotion.model_number == 1
    assert scatterfit.verify(result.run_id, platform=platform).is_valid
    operate_on_run(result.run_id, platform, damage_outcome)
    (problem,) = scatterfit.verify(result.run_id, platform=platform).problems
    assert "promotion" in problem
    assert scatterfit.resume(result.run_id, platform=platform).promotion == result.promotion
    assert scatterfit.verify(result.run_id, platform=platform).is_valid


def test_final_version_is_repaired_only_while_the_input_exists(tmp_path, platform):
    job = write_job(tmp_path, training={"shard_count": 2, "round_count": 40}, workers={"count": 1})
    run_id = scatterfit.submit(job, platform=platform).run_id
    next(scatterfit.iterate_versions(run_id, platform=platform))
    assert scatterfit.cancel(run_id, platform=platform).state == "cancelled"

    async def delete_latest_slice(_, run):
        manifest = (await run.find_latest_commit()).manifest
        task = Task(min(manifest.round_index, run.spec.round_count), Step.SLICE, 1)
        generation = (await run.get_commit(task.round_index)).manifest.generation
        await damage_object(run.client, run.keys.get_output(task, generation), "delete")
        if task.round_index < run.spec.round_count:
            # If the open round had already stored this slice, no worker would need the deleted one.
            successor = Task(task.round_index + 1, Step.SLICE, 1)
            await run.client.delete([run.keys.get_output(successor, generation)])

    operate_on_run(run_id, platform, delete_latest_slice)
    result = scatterfit.resume(run_id, platform=platform)
    assert result.model_digest == scatterfit.train_reference(job).model_digest
    assert scatterfit.verify(run_id, platform=platform).is_valid
    operate_on_run(run_id, platform, delete_latest_slice)
    assert scatterfit.resume(run_id, platform=platform).model_digest == result.model_digest
    assert scatterfit.verify(run_id, platform=platform).is_valid
    scatterfit.prune(run_id, platform=platform)
    damage_objects(platform, f"runs/{run_id}/versions/0040/", "corrupt")
    (tmp_path / "train.tsv").unlink()
    with pytest.raises(RepairError, match=r"was deleted from the store.*exists unchanged"):
        scatterfit.resume(run_id, platform=platform)
    assert scatterfit.get_status(run_id, platform=platform).state == "succeeded"


def test_resume_restores_the_holdout_of_an_open_verdict(tmp_path):
    with open_local_emulator(tmp_path / "emulator", EMULATOR) as platform:
        scatterfit.train(create_job(tmp_path, 1), platform=platform)
    rule = FaultRule(fault="changed_object", key="inputs/holdout", after="result.json$")
    with open_local_emulator(tmp_path / "emulator", replace(EMULATOR, rules=(rule,))) as platform:
        run_id = scatterfit.train(create_job(tmp_path, 2), platform=platform).run_id
        verdict = scatterfit.get_status(run_id, platform=platform).promotion
        assert not verdict.is_final
        assert "holdout.csv: the file changed" in verdict.comparison_error
        assert scatterfit.resume(run_id, platform=platform).promotion.model_number == 2
