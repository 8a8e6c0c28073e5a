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
