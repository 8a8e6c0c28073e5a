"""The emulator on a full or slow disk, with a closed standard input, and in a renamed directory."""

import asyncio
import errno
import os
import shlex
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest

import scatterfit
from scatterfit.emulator.auth import generate_credentials
from scatterfit.emulator.http import start_http_server
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.emulator.store import INSTANT_SETTINGS, create_bucket, multipart
from scatterfit.emulator.store.counters import Counter, RunCounters, read_usage
from scatterfit.emulator.store.service import StoreService
from tests.jobs import COMMAND, write_job
from tests.minio import create_s3_client

CLOSED_INPUT_SCRIPT = """
import os
from pathlib import Path
from scatterfit.emulator.control import try_lock_directory
from scatterfit.emulator.launcher import open_local_emulator
os.close(0)
with open_local_emulator(Path("emulator")):
    assert try_lock_directory(Path("emulator")) is None
"""


def test_export_and_prune_work_on_a_full_disk(tmp_path):
    def run_on_tmpfs(script):
        script = f"mount -t tmpfs -o size=16m tmpfs disk && cd disk && {script}"
        command = ["env", "unshare", "--map-root-user", "--mount", "sh", "-c", script]
        return subprocess.run(command, capture_output=True, text=True, timeout=300)

    Path("disk").mkdir()
    if run_on_tmpfs("true").returncode:
        pytest.skip("this user cannot mount a tmpfs")
    run_id = scatterfit.train(write_job(tmp_path)).run_id
    command = shlex.join(COMMAND)
    process = run_on_tmpfs(
        "cp -a ../.scatterfit . && rm -r .scatterfit/store/volatile && ! cat /dev/zero > filler && "
        f"{command} export {run_id} ../model && {command} prune --all && echo x > probe"
    )
    assert process.returncode == 0, process.stderr
    scatterfit.load_model("model")


def test_read_only_directory_is_verified_and_exported_but_refuses_writes(tmp_path):
    def run_on_read_only_mount(script):
        script = f"mount --bind -o ro .scatterfit .scatterfit && {script}"
        command = ["unshare", "--map-root-user", "--mount", "sh", "-c", script]
        return subprocess.run(command, capture_output=True, text=True, timeout=300)

    Path(".scatterfit").mkdir()
    if run_on_read_only_mount("true").returncode:
        pytest.skip("this user cannot create a bind mount")
    result = scatterfit.train(write_job(tmp_path))
    command = shlex.join(COMMAND)
    process = run_on_read_only_mount(
        f"{command} verify {result.run_id} && {command} export {result.run_id} model && "
        f"! {command} prune {result.run_id}"
    )
    assert process.returncode == 0, process.stderr
    assert "read-only" in process.stderr
    assert scatterfit.load_model("model").description.model_digest == result.model_digest


def test_requests_during_a_full_disk_are_billed_afterwards(tmp_path, monkeypatch):
    def refuse_allocation(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    counters = RunCounters(tmp_path, 0)
    with monkeypatch.context() as patch:
        patch.setattr(os, "posix_fallocate", refuse_allocation)
        counters.get_counters("run")[Counter.GET] += 2
        counters.get_counters("run")[Counter.GET] += 3
    counters.get_counters("run")[Counter.GET] += 1
    assert read_usage(tmp_path, "run").requests.get == 6


def test_slow_completion_of_an_upload_outlasts_the_read_timeout(tmp_path, monkeypatch):
    credentials = generate_credentials()
    location = {"Bucket": "main", "Key": "large"}
    append_part = multipart._append_part
    monkeypatch.setattr(multipart, "_append_part", lambda *a: time.sleep(6) or append_part(*a))

    def upload_object(endpoint):
        client = create_s3_client(endpoint, credentials)
        upload = location | {"UploadId": client.create_multipart_upload(**location)["UploadId"]}
        etag = client.upload_part(**upload, PartNumber=1, Body=b"rows")["ETag"]
        create_s3_client(endpoint, credentials, read_timeout=4).complete_multipart_upload(
            **upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]}
        )
        return client.get_object(**location)["Body"].read()

    async def serve_upload():
        service = StoreService(tmp_path, credentials, INSTANT_SETTINGS, 0, 0)
        listener = socket.create_server(("127.0.0.1", 0))
        endpoint = f"http://127.0.0.1:{listener.getsockname()[1]}"
        server = await start_http_server(service.handle_request, listener)
        try:
            return await asyncio.to_thread(upload_object, endpoint)
        finally:
            server.close()

    create_bucket(tmp_path, "main")
    (tmp_path / "staging").mkdir(exist_ok=True)
    assert asyncio.run(serve_upload()) == b"rows"


def test_emulator_holds_its_lock_if_the_client_has_no_standard_input():
    subprocess.run([sys.executable, "-c", CLOSED_INPUT_SCRIPT], check=True)


def test_project_directory_can_be_renamed_under_a_running_emulator(tmp_path, monkeypatch):
    job = scatterfit.load_job(write_job(tmp_path, workers={"count": 1}))
    project = tmp_path / "project"
    project.mkdir()
    monkeypatch.chdir(project)
    with open_local_emulator(Path(".scatterfit"), job.emulator):
        first = scatterfit.train(job)
        project.rename(tmp_path / "renamed")
        assert scatterfit.get_status(first.run_id).state == "succeeded"
        second = scatterfit.train(scatterfit.load_job(job, overrides={"workers.count": 2}))
    assert second.model_digest == first.model_digest
    assert not project.exists()


def test_foreign_upload_with_a_key_that_xml_forbids_does_not_prevent_pruning():
    location = {"Bucket": "scatterfit-0", "Key": "a \x01+\uffff"}
    with open_local_emulator(Path(".scatterfit")) as platform:
        client = create_s3_client(platform.store.endpoint, platform.credentials)
        upload = location | {"UploadId": client.create_multipart_upload(**location)["UploadId"]}
        etag = client.upload_part(**upload, PartNumber=1, Body=b"rows")["ETag"]
        assert scatterfit.prune_all() == []
        parts = {"Parts": [{"PartNumber": 1, "ETag": etag}]}
        client.complete_multipart_upload(**upload, MultipartUpload=parts)
        assert client.get_object(**location)["Body"].read() == b"rows"
        assert scatterfit.prune_all() == []
