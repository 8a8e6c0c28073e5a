"""A worker whose transfer moves bytes is alive, and its run is not stalled."""

import asyncio
from dataclasses import replace

import pytest

from scatterfit.config.job import LimitsConfig
from scatterfit.storage.hedging import ON_TRANSFER_PROGRESS
from simulation.scenario import Scenario
from simulation.store import StoreConnection
from simulation.world import simulate
from tests.simulation.test_liveness import list_workers
from tests.simulation.test_set_aside import SCENARIO as SET_ASIDE_SCENARIO

SCENARIO = Scenario(limits=LimitsConfig(stall_timeout_seconds=20), max_resume_count=0)


@pytest.mark.parametrize("worker_count", [1, 4])
@pytest.mark.parametrize("directory", ["rounds/0002", "versions/0002"])
def test_a_download_that_outlasts_the_stall_timeout_replaces_no_worker(
    monkeypatch, directory, worker_count
):
    get = StoreConnection.get

    async def get_slowly(self, location, *arguments):
        body = await get(self, location, *arguments)
        for _ in range(120 if directory in location.key else 0):
            await asyncio.sleep(0.5)
            ON_TRANSFER_PROGRESS.get()()
        return body

    monkeypatch.setattr(StoreConnection, "get", get_slowly)
    world = simulate(replace(SCENARIO, worker_count=worker_count))
    assert (world.history.final_state, len(list_workers(world))) == ("succeeded", worker_count)


@pytest.mark.parametrize(("method", "worker_count"), [("create", 1), ("create", 2), ("get", 1)])
def test_a_slow_transfer_of_set_aside_rows_replaces_no_worker(monkeypatch, method, worker_count):
    send_request = getattr(StoreConnection, method)

    async def send_slowly(self, location, *arguments):
        for _ in range(120 if "set-aside/0001-0000" in location.key else 0):
            await asyncio.sleep(0.5)
            ON_TRANSFER_PROGRESS.get()()
        return await send_request(self, location, *arguments)

    monkeypatch.setattr(StoreConnection, method, send_slowly)
    changes = {"limits": SCENARIO.limits, "max_resume_count": 0, "worker_count": worker_count}
    world = simulate(replace(SET_ASIDE_SCENARIO, **changes))
    assert (world.history.final_state, len(list_workers(world))) == ("succeeded", worker_count)
