"""The timing model, in virtual seconds."""

import asyncio

import pytest

from simulation.loop import Process, VirtualLoop
from simulation.resources import RateLimit, SharedResource
from simulation.scenario import Scenario, Workload
from simulation.world import simulate


@pytest.mark.parametrize(("max_rate", "expected"), [(100, [2, 4]), (6, [2, 2 + 20 / 6])])
def test_users_share_a_resource_equally(max_rate, expected):
    loop = VirtualLoop()
    end_times = []
    resource = SharedResource(loop, 10, max_rate)

    async def consume(amount):
        await resource.consume(amount)
        end_times.append(loop.now)

    for amount in (10, 30):
        loop.create_task(consume(amount))
    loop.run_until(lambda: False, 100)
    assert end_times == pytest.approx(expected)


def test_a_paused_process_runs_nothing():
    loop = VirtualLoop()
    process = Process(loop, "process")
    task = process.start(asyncio.sleep(2))
    loop.schedule(1, process.pause, 30)
    assert loop.run_until(task.done, 100)
    assert loop.now == 31


def test_a_rate_limit_admits_its_rate_after_one_burst():
    limit = RateLimit(100)
    assert sum(limit.try_acquire(step / 1000) for step in range(10_000)) in (1099, 1100)


def test_the_byte_scale_changes_neither_time_nor_bytes():
    sizes = {"input_bytes": 80e6, "chunk_bytes": 8e6, "contribution_bytes": 8e6, "delta_bytes": 1e6}
    fine, coarse = (
        simulate(
            Scenario(model="sized", workload=Workload(byte_scale=scale, **sizes))
        ).commit_snapshots[-1]
        for scale in (4, 256)
    )
    assert coarse.time > 4 * 80e6 / 78e6
    assert coarse.time == pytest.approx(fine.time, rel=0.1)
    assert coarse.usage.downloaded_bytes == pytest.approx(fine.usage.downloaded_bytes, rel=0.05)
