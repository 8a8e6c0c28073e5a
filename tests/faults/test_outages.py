"""Faults that stop a run, through the command line."""

import contextlib
import json

import psutil
import pytest

import scatterfit
from scatterfit.config.job import load_job
from scatterfit.emulator.client import get_run_usage
from scatterfit.emulator.launcher import open_local_emulator
from tests.emulator.process_helpers import is_process_alive, wait_until
from tests.jobs import run_json_command, write_job

CRASHING_SHARD = {"fault": "kill", "key": "rounds/0002/.*/contribution-0001", "count": 0}


def find_emulator(directory):
    """Return the main process of the emulator that was started in `directory`, or None."""
    for process in psutil.process_iter(["cmdline", "cwd"]):
        is_daemon = "scatterfit.emulator.daemon" in (process.info["cmdline"] or [])
        if is_daemon and process.info["cwd"] == str(directory):
            return process
    return None


def check_resume(directory, job, run_id):
    assert run_json_command(directory, "verify", run_id)["verified_versions"] == [1]
    result = run_json_command(directory, "resume", run_id)
    assert result["model_digest"] == scatterfit.train_reference(job).model_digest
    assert run_json_command(directory, "verify", run_id)["verified_versions"] == [1, 2, 3]


@pytest.mark.parametrize(
    ("emulator", "cause"),
    [({"faults": "store_outage"}, "store"), ({"rules": [CRASHING_SHARD]}, "missing shards: 1")],
)
def test_permanent_failure_stalls_and_resumes(tmp_path, emulator, cause):
    limits = {"stall_timeout_seconds": 10, "max_attempt_count": 3}
    job = write_job(tmp_path, limits=limits, emulator=emulator)
    with open_local_emulator(tmp_path / ".scatterfit", load_job(job).emulator) as platform:
        result = run_json_command(tmp_path, "train", job, "--output", "model", exit_status=3)
        usage = get_run_usage(platform, result["run_id"])
    assert result["state"] == "stalled"
    assert cause in result["reason"]
    is_lower_bound = result.get("is_version_lower_bound", False)
    assert is_lower_bound == ("faults" in emulator)
    assert result["version"] in ((0, 1) if is_lower_bound else (1,))
    assert result["cost_usd"]["total"] > 0
    assert (usage.running_count, usage.queued_count) == (0, 0)
    assert not (tmp_path / "model").exists()
    check_resume(tmp_path, job, result["run_id"])


def test_run_resumes_after_all_workers_and_the_store_are_killed(tmp_path):
    rule = {"fault": "late_write", "key": "manifests/0002", "count": 0}
    job = write_job(tmp_path, emulator={"rules": [rule]})
    run_id = run_json_command(tmp_path, "train", job, "--detach")["run_id"]
    wait_until((tmp_path / ".scatterfit/store/faults.jsonl").read_text)
    emulator = find_emulator(tmp_path)
    processes = [emulator, *emulator.children(recursive=True)]
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()
    wait_until(lambda: not any(is_process_alive(process.pid) for process in processes))
    check_resume(tmp_path, job, run_id)


def test_detached_run_outlives_all_its_workers(tmp_path):
    emulator = {"rules": [{"fault": "kill", "key": "manifests/0002"}], "idle_timeout_seconds": 1}
    limits = {"stall_timeout_seconds": 40}
    job = write_job(tmp_path, workers={"count": 1}, limits=limits, emulator=emulator)
    run_id = run_json_command(tmp_path, "train", job, "--detach")["run_id"]
    wait_until(lambda: find_emulator(tmp_path) is None, timeout_seconds=300)
    status = run_json_command(tmp_path, "status", run_id)
    assert status["model_digest"] == scatterfit.train_reference(job).model_digest
    lines = (tmp_path / ".scatterfit/functions/invocations.jsonl").read_text().splitlines()
    assert "killed" in [json.loads(line)["outcome"] for line in lines]
