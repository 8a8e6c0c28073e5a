"""A client waits for the reports of workers that its platform cannot see."""

import asyncio
import subprocess
import sys
from types import SimpleNamespace

import pytest

from scatterfit.fleet.stalls import OBSERVER_MARGIN_SECONDS
from scatterfit.platforms.interface import FleetReport
from scatterfit.protocol.control import find_latest_control
from scatterfit.service.api.finishing import finish_run
from scatterfit.service.runs.liveness import UNMETERED_EXIT_SECONDS, wait_for_workers
from scatterfit.service.status import derive_stall, describe_run
from simulation.loop import Process, VirtualLoop
from tests.service.idle_runs import RecordingLauncher, start_idle_run


@pytest.mark.parametrize(
    ("launch_epochs", "expected_seconds"),
    [(None, 0), (frozenset({0}), 0), (frozenset(), UNMETERED_EXIT_SECONDS)],
)
def test_client_waits_only_for_a_launch_on_another_platform(launch_epochs, expected_seconds):
    fleet = FleetReport(0, 0.0, 0.0, [], launch_epochs)
    platform = SimpleNamespace(fetch_fleet_report=lambda _: asyncio.sleep(0, fleet))
    loop = VirtualLoop()

    async def measure_wait():
        run = await start_idle_run()
        start_time = loop.now
        await wait_for_workers(platform, run)
        return loop.now - start_time

    task = Process(loop, "client").start(measure_wait())
    loop.run_until(task.done, 60)
    assert task.result() == pytest.approx(expected_seconds)


@pytest.mark.parametrize("answered_count", [0, 1, 5])
def test_platform_that_stops_answering_does_not_delay_a_stall(answered_count, monkeypatch):
    timeout_seconds = 20
    reports = [FleetReport(1, 0.0, 0.0, [])] * answered_count

    async def fetch_report(_):
        return reports.pop() if reports else await asyncio.Future()

    async def follow_until_stall(launcher, run, *_):
        run.client.retry_timeout_seconds = timeout_seconds
        await asyncio.sleep(timeout_seconds + OBSERVER_MARGIN_SECONDS)
        return describe_run(run, derive_stall(await find_latest_control(run), 0.0, "idle"), 0.0)

    async def start_and_finish():
        run = await start_idle_run()
        connection = SimpleNamespace(platform=platform, client=run.client)
        return await finish_run(connection, run, None, None)

    monkeypatch.setattr("scatterfit.service.api.finishing.follow_run", follow_until_stall)
    platform = SimpleNamespace(
        create_launcher=RecordingLauncher,
        fetch_fleet_report=fetch_report,
        read_usage=lambda _: asyncio.Future(),
    )
    loop = VirtualLoop()
    task = Process(loop, "client").start(start_and_finish())
    loop.run_until(task.done, 600)
    assert task.result().state == "stalled"
    assert loop.now <= timeout_seconds + 30


def test_unanswered_event_does_not_delay_the_exit_of_its_process():
    script = """
import asyncio, threading
from scatterfit.config.platform import FunctionConfig, StoreConfig
from scatterfit.fleet.invoker import LambdaLauncher

launcher = LambdaLauncher(StoreConfig(buckets=("bucket",)), FunctionConfig())
is_sent = threading.Event()
launcher._send_event = lambda *_: (is_sent.set(), threading.Event().wait())

async def abandon_event():
    request = asyncio.create_task(launcher.send_event({}, 1024, 900))
    await asyncio.to_thread(is_sent.wait)
    request.cancel()

asyncio.run(abandon_event())
"""
    assert subprocess.run([sys.executable, "-c", script], timeout=60).returncode == 0
