"""Whole jobs on real processes, through the command line."""

import gzip
import signal
import subprocess
import time

import psutil
import pytest

import scatterfit
from tests.jobs import COMMAND, run_command, run_json_command, write_job
from tests.minio import start_minio


@pytest.mark.parametrize("worker_count", [1, 3, 8])
def test_digest_matches_the_reference_with_any_worker_count(tmp_path, worker_count):
    job = write_job(tmp_path, training={"shard_count": 8}, workers={"count": worker_count})
    expected = scatterfit.train_reference(job)
    result = run_json_command(tmp_path, "train", job)
    assert result["model_digest"] == expected.model_digest
    assert (result["row_count"], result["positive_count"]) == (3000, expected.positive_count)
    assert result["metrics"]["log_loss"] == expected.metrics.log_loss
    assert result["cost_usd"]["total"] > 0


def test_two_level_exchange_matches_the_reference(tmp_path):
    job = write_job(tmp_path, training={"shard_count": 67}, workers={"count": 3})
    result = run_json_command(tmp_path, "train", job)
    assert result["model_digest"] == scatterfit.train_reference(job).model_digest


def test_three_rows_finish_on_eight_shards(tmp_path):
    job = write_job(tmp_path, row_count=3, training={"shard_count": 8}, workers={"count": 2})
    log = tmp_path / "train.tsv"
    log.write_bytes(b"1" + log.read_bytes()[1:])  # All generated rows have the label 0.
    result = run_json_command(tmp_path, "train", job)
    assert (result["row_count"], result["positive_count"]) == (3, 1)
    assert result["model_digest"] == scatterfit.train_reference(job).model_digest


def test_status_export_and_predict_work_after_training(tmp_path):
    result = run_json_command(tmp_path, "train", write_job(tmp_path), "--output", "first")
    command_lines = [process.info["cmdline"] or [] for process in psutil.process_iter(["cmdline"])]
    working_directories = [process.info["cwd"] or "" for process in psutil.process_iter(["cwd"])]
    assert not any(
        str(tmp_path) in text for text in working_directories + list(map(str, command_lines))
    )
    status = run_json_command(tmp_path, "status", result["run_id"])
    assert result.pop("total_seconds") > 0  # Only the command that trained knows its own time.
    assert status == result
    run_command(tmp_path, "export", result["run_id"], "--output", "second")
    printed = run_command(tmp_path, "predict", "first", "holdout.tsv").stdout.split()
    expected = scatterfit.load_model(tmp_path / "second").predict(tmp_path / "holdout.tsv")
    assert list(map(float, printed)) == pytest.approx(expected, rel=1e-8)


def test_job_finishes_when_its_client_is_killed(tmp_path):
    job = write_job(tmp_path, training={"round_count": 8})
    options = {"cwd": tmp_path, "text": True}
    with subprocess.Popen([*COMMAND, "emulator"], stdout=subprocess.PIPE, **options) as emulator:
        try:
            platform = emulator.stdout.readline().strip().partition("=")[2]
            arguments = [*COMMAND, "train", job, "--platform", platform]
            with subprocess.Popen(arguments, stderr=subprocess.PIPE, **options) as client:
                run_id = client.stderr.readline().split()[1]
                client.kill()
            deadline = time.monotonic() + 300
            while (status := scatterfit.get_status(run_id, platform=platform)).state == "running":
                assert time.monotonic() < deadline
                time.sleep(0.5)
        finally:
            emulator.send_signal(signal.SIGTERM)
    assert status.model_digest == scatterfit.train_reference(job).model_digest


def test_job_trains_against_minio(tmp_path, monkeypatch):
    with start_minio(tmp_path / "minio", ("first", "second")) as (store, credentials):
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", credentials.access_key_id)
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", credentials.secret_access_key)
        job = write_job(tmp_path, store={"buckets": store.buckets, "endpoint": store.endpoint})
        result = run_json_command(tmp_path, "train", job, "--output", "model")
    assert result["model_digest"] == scatterfit.train_reference(job).model_digest
    assert result["requests"]["put"] >= 3 * 8


@pytest.mark.parametrize("command", ["train", "reference"])
@pytest.mark.parametrize(
    ("damage", "cause"),
    [
        (lambda text: None, "no input file"),
        (lambda text: b"", "empty"),
        (lambda text: text + b"1\t2\n", "line 3001"),
        (lambda text: gzip.compress(text)[:-100], "gzip"),
    ],
)
def test_bad_input_exits_with_status_2(tmp_path, command, damage, cause):
    job = write_job(tmp_path)
    path = tmp_path / "train.tsv"
    content = damage(path.read_bytes())
    path.unlink()
    if content is not None:
        path.write_bytes(content)
    message = run_command(tmp_path, command, job, "--output", "model", exit_status=2).stderr
    assert "train.tsv" in message
    assert cause in message
    assert not (tmp_path / "model").exists()


def test_malformed_row_that_only_a_worker_reads_fails_the_run(tmp_path):
    job = write_job(tmp_path, row_count=300_000, training={"tune": False})
    path = tmp_path / "train.tsv"
    lines = path.read_bytes().splitlines(keepends=True)
    lines[-1000] = b"1\tshort\n"
    path.write_bytes(b"".join(lines))
    result = run_json_command(tmp_path, "train", job, exit_status=2)
    assert result["state"] == "failed"
    assert "train.tsv" in result["reason"]


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ('[data]\ntrain = "a"\n[model]\nsize = 3', "size"),
        ('[data]\ntrain = "a"\n[training]\nshard_count = 0', "training.shard_count"),
        ("[data", "TOML"),
        ('name = "x"', "data"),
    ],
)
def test_invalid_job_file_exits_with_status_2(tmp_path, text, cause):
    (tmp_path / "job.toml").write_text(text)
    message = run_command(tmp_path, "train", "job.toml", exit_status=2).stderr
    assert "job.toml" in message
    assert cause in message
