"""An Invoke machine to which no worker machine is connected."""

import asyncio
import time

import pytest

from scatterfit.fleet.invocation import Invocation
from scatterfit.platforms.selection import create_platform
from scatterfit.protocol.control import Fleet
from tests.emulator.machines.test_server import INVOKE_HOST, Machines, ports  # noqa: F401
from tests.emulator.process_helpers import wait_until


@pytest.fixture
def machines(tmp_path, ports):  # noqa: F811
    machines = Machines(tmp_path, ports)
    with (tmp_path / "emulator.toml").open("a") as file:
        file.write("\nwatchdog_interval_seconds = 0.1")
    machines.start_machine(INVOKE_HOST)
    yield machines
    machines.kill_machine(INVOKE_HOST)


def test_queued_worker_names_the_machines_and_not_the_quota(machines):
    platform = create_platform(machines.platform)
    invocation = Invocation(run_id="run", fleet=Fleet(1, 1769, 60), launch_epoch=0, worker_index=0)
    assert asyncio.run(platform.create_launcher().invoke_and_watch(invocation)) is None
    asyncio.run(platform.create_launcher().invoke(invocation))
    ((_, failure),) = asyncio.run(platform.fetch_fleet_report("run")).failures
    assert "no worker machine" in failure.message


def test_only_one_watchdog_event_is_queued(machines):
    wait_until(lambda: machines.get_usage().queued_count)
    time.sleep(1)
    assert machines.get_usage().queued_count == 1
