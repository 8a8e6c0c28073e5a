"""A client waits for the reports of workers that its platform cannot see."""

import asyncio
from types import SimpleNamespace

import pytest

from scatterfit.platforms.interface import FleetReport
from scatterfit.service.runs.liveness import UNMETERED_EXIT_SECONDS, wait_for_workers
from simulation.loop import Process, VirtualLoop
from tests.service.idle_runs import start_idle_run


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
