"""Operations on runs with real processes."""

import asyncio
import signal
import subprocess

import pytest

import scatterfit
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.errors import RunEndedError, StoreError, VersionPrunedError
from scatterfit.protocol.topology import Step, Task
from scatterfit.service.connection import Connection
from scatterfit.storage.interface import Location
from scatterfit.storage.s3 import S3Store
from tests.jobs import COMMAND, INSTANT_EMULATOR, run_command, run_json_command, write_job

LONG_JOB = {"training": {"shard_count": 2, "round_count": 40}, "workers": {"count": 1}}


@pytest.fixture
def platform(tmp_path):
    with open_local_emulator(tmp_path / ".scatterfit", EmulatorConfig(**INSTANT_EMULATOR)) as found:
        yield found


def test_cancelled_run_resumes_on_other_workers_with_the_reference_digest(tmp_path, platform):
    job = write_job(tmp_path, **LONG_JOB)
    run_id = scatterfit.submit(job, platform=platform).run_id
    versions = scatterfit.iterate_versions(run_id, platform=platform)
    assert next(versions).number == 1
    cancelled = scatterfit.cancel(run_id, platform=platform)
    assert cancelled.state == "cancelled"
    with pytest.raises(RunEndedError, match="cancelled"):
        list(versions)
    assert run_json_command(tmp_path, "prune", run_id)["is_resumable"]
    result = run_json_command(tmp_path, "resume", run_id, "--worker-count", 2, "--output", "model")
    assert result["model_digest"] == scatterfit.train_reference(job).model_digest
    assert scatterfit.load_model(tmp_path / "model").description.model_digest
    repeated = run_json_command(tmp_path, "resume", run_id)
    assert repeated == result | {"total_seconds": repeated["total_seconds"]}
    assert run_json_command(tmp_path, "cancel", run_id)["state"] == "succeeded"
    assert [run["run_id"] for run in run_json_command(tmp_path, "list")["runs"]] == [run_id]
    entries = run_json_command(tmp_path, "logs", run_id)["entries"]
    assert {entry["kind"] for entry in entries} == {"control", "commit", "claim", "exit"}
    lines = run_command(tmp_path, "logs", run_id).stdout
    assert lines.index("submitted") < lines.index("cancelled") < lines.index("resumed")
    assert lines.index("resumed") < lines.index("version 40") < lines.index("succeeded")


def test_interrupted_client_explains_how_to_resume(tmp_path):
    job = write_job(tmp_path, training={"shard_count": 2, "round_count": 6}, workers={"count": 1})
    options = {"cwd": tmp_path, "text": True, "stderr": subprocess.PIPE}

    def restore_interrupt_handler():
        signal.signal(signal.SIGINT, signal.SIG_DFL)  # A background job inherits SIG_IGN.

    with subprocess.Popen(
        [*COMMAND, "train", job], preexec_fn=restore_interrupt_handler, **options
    ) as client:
        run_id = client.stderr.readline().split()[1]
        client.send_signal(signal.SIGINT)
        message = client.stderr.read()
    assert client.returncode == 130
    assert f"scatterfit resume {run_id}" in message
    assert f"scatterfit cancel {run_id}" in message
    assert "emulator" in run_json_command(tmp_path, "status", run_id, exit_status=3)["reason"]
    result = run_json_command(tmp_path, "resume", run_id)
    assert result["model_digest"] == scatterfit.train_reference(job).model_digest


def test_run_at_its_cost_limit_resumes_only_with_a_higher_limit(tmp_path, platform):
    run_id = scatterfit.submit(write_job(tmp_path, **LONG_JOB), platform=platform).run_id
    changes = scatterfit.RunChanges(max_cost_usd=0.00005)
    stalled = scatterfit.resume(run_id, changes=changes, platform=platform)
    assert (stalled.state, "max_cost_usd" in stalled.reason) == ("stalled", True)
    refused = run_json_command(tmp_path, "resume", run_id, exit_status=3)
    assert refused["invocation_count"] == stalled.invocation_count
    assert run_json_command(tmp_path, "resume", run_id, "--max-cost-usd", 1)["version"] == 40


def test_reader_verify_and_prune_agree_on_the_versions(tmp_path, platform):
    job = write_job(tmp_path, training={"round_count": 4}, workers={"count": 2})
    run_id = scatterfit.submit(job, platform=platform).run_id
    versions = list(scatterfit.iterate_versions(run_id, platform=platform))
    assert [version.number for version in versions] == [1, 2, 3, 4]
    assert list(scatterfit.iterate_versions(run_id, 5, platform=platform)) == []
    result = scatterfit.resume(run_id, platform=platform)
    assert versions[-1].compute_digest() == result.model_digest != versions[-2].compute_digest()
    assert run_json_command(tmp_path, "verify", run_id)["verified_versions"] == [1, 2, 3, 4]
    assert run_json_command(tmp_path, "prune", run_id, "--keep", 3)["pruned_versions"] == [1]
    with pytest.raises(VersionPrunedError):
        next(scatterfit.iterate_versions(run_id, platform=platform))
    run_command(tmp_path, "export", run_id, "positional")
    assert (tmp_path / "positional" / "model.safetensors").exists()

    client = Connection(platform).client
    keys = versions[0].run.keys
    damaged, missing = (keys.get_output(Task(version, Step.SLICE, 1), 0) for version in (2, 3))
    data = bytes(asyncio.run(client.get(damaged)))
    asyncio.run(client.put(damaged, data[:-1] + bytes([data[-1] ^ 1])))
    asyncio.run(client.delete([missing]))
    report = run_json_command(tmp_path, "verify", run_id, exit_status=1)
    assert (report["pruned_versions"], report["verified_versions"]) == ([1], [4])
    assert "checksum" in report["problems"][0]
    assert "missing" in report["problems"][1]
    asyncio.run(client.delete([keys.get_manifest(1)]))
    assert "manifests/0001" in scatterfit.verify(run_id, platform=platform).problems[0]


def test_failed_upload_leaves_no_input_copy(tmp_path, platform, monkeypatch):
    put = S3Store.put

    async def upload_training_file_only(store, location, data):
        if "holdout" in location.key:
            raise StoreError("access denied")
        await put(store, location, data)

    monkeypatch.setattr(S3Store, "put", upload_training_file_only)
    with pytest.raises(StoreError, match="access denied"):
        scatterfit.submit(write_job(tmp_path), platform=platform)
    client = Connection(platform).client
    for bucket in platform.store.buckets:
        assert asyncio.run(client.list_objects(Location(bucket, "runs/"))) == []


def test_prune_all_keeps_the_last_version_of_every_run(tmp_path, platform):
    job = write_job(tmp_path, workers={"count": 1})
    run_ids = [scatterfit.train(job, platform=platform).run_id for _ in range(2)]
    for arguments in ([], ["--all", run_ids[0]], ["--all", "--abandon"]):
        run_command(tmp_path, "prune", *arguments, exit_status=2)
    results = run_json_command(tmp_path, "prune", "--all")["runs"]
    assert [(run["run_id"], run["pruned_versions"]) for run in results] == [
        (run_id, [1, 2]) for run_id in run_ids
    ]
    assert scatterfit.verify(run_ids[0], platform=platform).verified_versions[-1] == 3
    assert (tmp_path / ".scatterfit" / ".gitignore").read_text() == "*\n"
