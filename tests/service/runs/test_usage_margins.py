"""What a lowered cost limit counts for a worker without a final usage entry."""

import asyncio

import pytest

from scatterfit.core.billing import Usage, compute_cost
from scatterfit.protocol.claims import Claim, ClaimLog, Heartbeat
from scatterfit.protocol.control import FAILED_START_SECONDS
from scatterfit.protocol.records import encode_record
from scatterfit.protocol.usage import UsageEntry, list_usage_entries, read_unreported_usage
from scatterfit.service.runs.usage_margins import reduce_usage_margins
from scatterfit.storage.memory import MemoryStore
from tests.service.idle_runs import start_idle_run


async def create_claim(run, time):
    claim = Claim(
        worker_index=0,
        attempt=0,
        invocation_id="worker",
        kind="launch",
        time=time,
        round_index=1,
        round_attempt_count=0,
    )
    await ClaimLog(run, 0).create(claim)


def test_start_before_the_claim_does_not_raise_the_rate():
    async def estimate_cost():
        store_time = 8.0
        run = await start_idle_run(MemoryStore(lambda: store_time))
        await create_claim(run, store_time)
        store_time = 10.0
        location = UsageEntry("worker", 0, 1.0, is_final=False).get_location(run.keys)
        await run.client.put(location, encode_record(Usage(gb_seconds=10.0)))
        store_time = 20.0
        await ClaimLog(run, 0).write_heartbeat(0, Heartbeat(store_time, 3.0))
        await reduce_usage_margins(run)
        return (await list_usage_entries(run.client, run.keys))[0].cost_usd

    expected_usd = compute_cost(Usage(gb_seconds=20.0)).total
    assert asyncio.run(estimate_cost()) == pytest.approx(expected_usd, abs=1e-9)


@pytest.mark.parametrize("skew_seconds", [-3600, 0, 3600])
@pytest.mark.parametrize(("heartbeat_time", "expected_seconds"), [(20, 20), (5000, 60)])
def test_function_time_ignores_skew_and_ends_with_the_lifetime(
    skew_seconds, heartbeat_time, expected_seconds
):
    async def estimate_usage():
        store_time = 0.0
        workers = {"count": 4, "memory_mb": 1024, "lifetime_seconds": 60}
        run = await start_idle_run(MemoryStore(lambda: store_time), workers=workers)
        await create_claim(run, skew_seconds)
        store_time = heartbeat_time
        await ClaimLog(run, 0).write_heartbeat(0, Heartbeat(store_time + skew_seconds, 3.0))
        await reduce_usage_margins(run)
        return await read_unreported_usage(run, [])

    assert asyncio.run(estimate_usage()).gb_seconds == FAILED_START_SECONDS + expected_seconds


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only function time is estimated")
def test_requests_of_a_worker_without_an_entry_are_counted():
    async def estimate_usage():
        run = await start_idle_run(MemoryStore(lambda: 0.0))
        await create_claim(run, 0.0)
        await ClaimLog(run, 0).write_heartbeat(0, Heartbeat(0.0, 3.0))
        await reduce_usage_margins(run)
        return await read_unreported_usage(run, [])

    assert asyncio.run(estimate_usage()).requests.put >= 2
