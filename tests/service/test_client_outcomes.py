"""A client reports the true state of a submitted run, whatever else fails."""

import asyncio
import os
import subprocess
import sys
import threading
from pathlib import Path

import pytest
from msgspec.structs import replace

import scatterfit
from scatterfit.config.job import load_job
from scatterfit.emulator import client as emulator_client
from scatterfit.emulator.daemon import write_platform_file
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.errors import (
    EmulatorError,
    RunEndedError,
    ScatterfitError,
    StoreError,
    StoreUnavailableError,
)
from scatterfit.protocol.control import append_control, find_latest_control
from scatterfit.service.api import finishing
from scatterfit.service.connection import Connection
from scatterfit.storage.s3 import S3Store
from tests.jobs import write_job


@pytest.fixture(scope="module")
def job():
    return write_job(Path.cwd(), training={"shard_count": 1})


@pytest.fixture(scope="module")
def platform(job):
    with open_local_emulator(job.parent / "emulator", load_job(job).emulator) as platform:
        yield platform


def test_outage_of_the_function_service_leaves_only_the_bill_unknown(job, platform, monkeypatch):
    def refuse_report(*_):
        raise EmulatorError("connection refused")

    def start_outage(_):
        monkeypatch.setattr(emulator_client, "fetch_report", refuse_report)

    result = scatterfit.train(job, "model", platform=platform, on_progress=start_outage)
    assert (result.state, result.cost_usd) == ("succeeded", None)
    assert len(scatterfit.load_model("model").predict(job.with_name("holdout.tsv"))) == 500
    status = scatterfit.get_status(result.run_id, platform=platform)
    assert (status.model_digest, status.cost_usd) == (result.model_digest, None)
    assert result.run_id in [run.run_id for run in scatterfit.list_runs(platform=platform)]


def test_refused_requests_give_a_stall_with_the_run_id(job, platform, monkeypatch):
    async def refuse_request(*_):
        raise StoreError("403 AccessDenied")

    def start_refusals(_):
        monkeypatch.setattr(S3Store, "get", refuse_request)

    result = scatterfit.train(job, platform=platform, on_progress=start_refusals)
    assert (result.state, result.is_version_lower_bound) == ("stalled", True)
    assert "403 AccessDenied" in result.reason
    monkeypatch.undo()
    assert scatterfit.resume(result.run_id, platform=platform).state == "succeeded"


def test_store_outage_is_reported_without_another_request(job, platform, monkeypatch):
    follow_run = finishing.follow_run
    late_requests = []

    async def fail_request(*arguments):
        late_requests.append(arguments)
        raise StoreUnavailableError("503")

    async def follow_until_outage(launcher, run, *arguments):
        result = await follow_run(launcher, run, *arguments)
        run.client.retry_timeout_seconds = 0
        for method in ("get", "head", "list_objects"):
            monkeypatch.setattr(S3Store, method, fail_request)
        return replace(result, state="stalled", is_version_lower_bound=True)

    monkeypatch.setattr(finishing, "follow_run", follow_until_outage)
    assert scatterfit.train(job, platform=platform).state == "stalled"
    assert not late_requests


def test_overdue_store_outage_waits_for_neither_workers_nor_the_bill(job, platform, monkeypatch):
    follow_run = finishing.follow_run
    has_returned = threading.Event()
    report_urls = []
    timeouts = []

    def hang_report(url, *_):
        report_urls.append(url)
        timeouts.append(not has_returned.wait(30))
        raise EmulatorError("timed out")

    async def follow_until_outage(launcher, run, *arguments):
        result = await follow_run(launcher, run, *arguments)
        run.client.retry_timeout_seconds = -30
        monkeypatch.setattr(emulator_client, "fetch_report", hang_report)
        return replace(result, state="stalled", is_version_lower_bound=True)

    monkeypatch.setattr(finishing, "follow_run", follow_until_outage)
    result = scatterfit.train(job, platform=platform)
    has_returned.set()
    assert (result.state, len(report_urls), any(timeouts)) == ("stalled", 1, False)


def test_overdue_recorded_stall_does_not_wait_for_a_hanging_bill(job, platform, monkeypatch):
    follow_run = finishing.follow_run

    async def read_bill_slowly(*_):
        await asyncio.sleep(30)
        raise AssertionError("the bill was awaited")

    async def follow_until_stall(launcher, run, *arguments):
        result = await follow_run(launcher, run, *arguments)
        run.client.retry_timeout_seconds = -30
        return replace(result, state="stalled")

    monkeypatch.setattr(finishing, "follow_run", follow_until_stall)
    monkeypatch.setattr(finishing, "add_available_bill", read_bill_slowly)
    assert scatterfit.train(job, platform=platform).state == "stalled"


@pytest.mark.parametrize(("state", "has_result"), [("failed", False), ("cancelled", True)])
def test_iterator_raises_for_a_run_that_ends_after_its_last_version(
    job, platform, state, has_result
):
    run_id = scatterfit.train(job, platform=platform).run_id

    async def replace_outcome():
        run = await Connection(platform).open_run(run_id)
        control = await find_latest_control(run)
        await run.client.delete(run.keys.get_control_copies(control.epoch))
        if not has_result:
            await run.client.delete(run.get_manifest_copies(run.topology.result_round_index))
        previous = replace(control, epoch=control.epoch - 1, state="running")
        await append_control(run, previous, "test", control.time, state=state, reason="the cause")

    asyncio.run(replace_outcome())
    versions = scatterfit.iterate_versions(run_id, platform=platform)
    assert [next(versions).number for _ in range(3)] == [1, 2, 3]
    with pytest.raises(RunEndedError, match=f"is {state} at version 3: the cause"):
        next(versions)


def test_refusal_of_the_first_read_after_the_submission_gives_the_run_id(
    job, platform, monkeypatch
):
    async def refuse_request(*_):
        raise StoreError("403 AccessDenied")

    monkeypatch.setattr("scatterfit.service.runs.follow.find_latest_control", refuse_request)
    result = scatterfit.train(job, platform=platform)
    assert (result.state, result.is_version_lower_bound) == ("stalled", True)
    monkeypatch.undo()
    assert scatterfit.resume(result.run_id, platform=platform).state == "succeeded"


def test_error_of_the_export_names_the_run(job, platform, monkeypatch):
    async def fail_export(*_):
        raise OSError("No space left on device")

    results = []
    monkeypatch.setattr("scatterfit.service.runs.export.export_run", fail_export)
    with pytest.raises(OSError, match="No space") as error:
        scatterfit.train(job, "model", platform=platform, on_progress=results.append)
    assert f"run {results[-1].run_id} has succeeded" in error.value.__notes__[0]


def test_error_of_a_deleted_run_does_not_advise_a_resume(job, platform, monkeypatch):
    async def empty_bucket(run, *_):
        await run.client.delete(run.keys.spec_copies)
        raise StoreError("the result is missing")

    monkeypatch.setattr("scatterfit.service.runs.export.export_run", empty_bucket)
    with pytest.raises(StoreError) as error:
        scatterfit.train(job, "model", platform=platform)
    assert "was deleted from the store before its export" in error.value.__notes__[0]


def test_store_client_of_the_parent_process_names_the_fork(platform, monkeypatch):
    connection = Connection(platform)
    child_id = os.getpid() + 1
    monkeypatch.setattr(os, "getpid", lambda: child_id)
    with pytest.raises(ScatterfitError, match="repeat the call in the forked process"):
        asyncio.run(connection.open_run("run"))


FORKING_PROGRAM = """
import multiprocessing, scatterfit, sys

def train_and_verify(output_directory):
    result = scatterfit.train(sys.argv[1], output_directory, platform="platform.toml")
    assert result.state == "succeeded", result
    assert result.run_id in [run.run_id for run in scatterfit.list_runs(platform="platform.toml")]
    return result.model_digest

expected_digest = train_and_verify("parent")
with multiprocessing.get_context("fork").Pool(1) as pool:
    assert pool.apply(train_and_verify, ["child"]) == expected_digest
"""


def test_forked_process_trains_the_model_of_its_parent(job, platform):
    write_platform_file(Path("platform.toml"), platform)
    command = [sys.executable, "-c", FORKING_PROGRAM, job]
    process = subprocess.run(command, capture_output=True, text=True, timeout=300)
    assert process.returncode == 0, process.stderr
