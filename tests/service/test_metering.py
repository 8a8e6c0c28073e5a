"""The meter and the reported bill count the same usage, on real processes."""

import asyncio
import os
import signal
import time

import pytest
from msgspec.structs import replace

import scatterfit
from scatterfit.config.job import load_job
from scatterfit.emulator.client import get_run_usage
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.errors import InvalidJobError
from scatterfit.fleet import deaths
from scatterfit.protocol.reports import read_reports
from scatterfit.service.api import finishing
from scatterfit.service.connection import Connection
from tests.jobs import write_job


@pytest.fixture
def job(tmp_path):
    return write_job(tmp_path, training={"shard_count": 1})


@pytest.fixture
def platform(job):
    config = replace(load_job(job).emulator, cold_start_seconds=3)
    with open_local_emulator(job.parent / "emulator", config) as platform:
        yield platform


def test_a_worker_meters_its_cold_start(job, platform):
    run_id = scatterfit.train(job, platform=platform).run_id

    async def read_run_reports():
        return await read_reports(await Connection(platform).open_run(run_id))

    (report,) = asyncio.run(read_run_reports())
    (record,) = get_run_usage(platform, run_id).invocations
    start_seconds = report.usage.gb_seconds * 1024 / record.memory_mb - report.duration_seconds
    assert start_seconds == pytest.approx(report.start_time - record.start_time, rel=0.3)


def test_the_bill_has_the_requests_of_an_attached_resume(job, platform, monkeypatch):
    follow_run = finishing.follow_run

    async def list_and_follow(launcher, run, *arguments):
        for _ in range(100):
            await run.client.store.list_objects(run.keys.report_prefix)
        return await follow_run(launcher, run, *arguments)

    monkeypatch.setattr(finishing, "follow_run", list_and_follow)
    run_id = scatterfit.submit(job, platform=platform).run_id
    assert scatterfit.resume(run_id, platform=platform).requests.list >= 100


def test_an_attached_resume_restarts_a_fleet_that_it_did_not_start(job, platform, monkeypatch):
    run_id = scatterfit.submit(job, platform=platform).run_id
    while not any(record.pid for record in get_run_usage(platform, run_id).invocations):
        time.sleep(0.05)
    records = get_run_usage(platform, run_id).invocations

    def kill_worker(_):
        if records:
            os.kill(records.pop().pid, signal.SIGKILL)

    restarts = []
    restart_or_stall = deaths.restart_or_stall

    async def record_restart(*arguments):
        restarts.append(arguments)
        await restart_or_stall(*arguments)

    monkeypatch.setattr(deaths, "restart_or_stall", record_restart)
    result = scatterfit.resume(run_id, platform=platform, on_progress=kill_worker)
    assert (result.state, len(restarts)) == ("succeeded", 1)


def test_a_cost_limit_that_is_too_small_is_refused(tmp_path, platform):
    job = write_job(tmp_path, training={"shard_count": 1}, limits={"max_cost_usd": 0.0009})
    with pytest.raises(InvalidJobError, match="too small to be enforced"):
        scatterfit.train(job, platform=platform)
