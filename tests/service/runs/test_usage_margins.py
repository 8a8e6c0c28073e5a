"""What a lowered cost limit counts for a worker without a final usage entry."""

import asyncio

import pytest

from scatterfit.core.billing import RequestCounts, Usage, compute_cost
from scatterfit.protocol.claims import Claim, ClaimLog
from scatterfit.protocol.records import encode_record
from scatterfit.protocol.usage import (
    MIN_SNAPSHOT_STEP_USD,
    UsageEntry,
    UsageSnapshot,
    list_usage_entries,
)
from scatterfit.service.runs.usage_margins import reduce_usage_margins
from tests.service.idle_runs import start_idle_run

USAGE = Usage(RequestCounts(put=100), gb_seconds=30.0)


async def create_claim(run):
    claim = Claim(
        worker_index=0,
        attempt=0,
        invocation_id="worker",
        kind="launch",
        time=0.0,
        round_index=1,
        round_attempt_count=0,
    )
    await ClaimLog(run, 0).create(claim)


async def write_entry(run, sequence_number, cost_usd, is_final=False):
    location = UsageEntry("worker", sequence_number, cost_usd, is_final).get_location(run.keys)
    await run.client.put(location, encode_record(UsageSnapshot(USAGE, 0)))


async def read_amount(run):
    (entry,) = await list_usage_entries(run.client, run.keys)
    return entry.cost_usd


@pytest.mark.parametrize(("factor", "expected_factor"), [(0.1, 1.1), (1.05, 1.05), (900, 1.1)])
def test_amount_follows_from_the_snapshot_although_its_writer_is_alive(factor, expected_factor):
    recorded_usd = compute_cost(USAGE).total

    async def read_amounts():
        run = await start_idle_run()
        await create_claim(run)
        await write_entry(run, 0, factor * recorded_usd)
        for _ in range(3):
            await reduce_usage_margins(run)
            await write_entry(run, 0, factor * recorded_usd)
        open_usd = await read_amount(run)
        await write_entry(run, 1, recorded_usd, is_final=True)
        return open_usd, await read_amount(run)

    expected = (expected_factor * recorded_usd, recorded_usd)
    assert asyncio.run(read_amounts()) == pytest.approx(expected, abs=1e-9)


def test_next_entry_of_a_live_writer_replaces_the_adjusted_amount():
    async def read_next_amount():
        run = await start_idle_run()
        await write_entry(run, 0, 1.0)
        await reduce_usage_margins(run)
        await write_entry(run, 1, 0.00105)
        return await read_amount(run)

    assert asyncio.run(read_next_amount()) == 0.00105


def test_worker_without_an_entry_has_spent_half_a_step():
    async def estimate_cost():
        run = await start_idle_run()
        await create_claim(run)
        await reduce_usage_margins(run)
        return await read_amount(run)

    assert asyncio.run(estimate_cost()) == pytest.approx(MIN_SNAPSHOT_STEP_USD / 2)
