"""The gate's invocations are billed to their run."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from scatterfit.config.platform import FunctionConfig
from scatterfit.core.billing import USD_PER_GB_SECOND
from scatterfit.fleet.meter import STOP_FRACTION
from scatterfit.nightly.verdicts import read_latest_verdict
from scatterfit.protocol.control import find_latest_control
from scatterfit.protocol.outcome import record_success
from scatterfit.protocol.usage import UsageEntry, list_usage_entries
from scatterfit.service.connection import Connection
from scatterfit.service.events import Promote, handle_action, request_promotion
from scatterfit.service.runs.slice_checks import CheckSlices
from tests.platforms.test_toy_platform import ToyPlatform
from tests.service.idle_runs import commit_result, start_idle_run

LIMIT_USD = 0.003


async def finish_run(spent_fraction=0.0, limit_usd=LIMIT_USD, parameter_count=1000):
    """Return a run whose workers have spent `spent_fraction` of their budget."""
    run = await start_idle_run(
        registry={}, limits={"max_cost_usd": limit_usd}, model={"parameter_count": parameter_count}
    )
    await commit_result(run)
    control = await record_success(run, await find_latest_control(run), "worker", 0.0)
    cost_usd = spent_fraction * control.get_budget_usd()
    await run.client.put(UsageEntry("worker", 0, cost_usd, True).get_location(run.keys), b"")
    return run, cost_usd


async def request_gates(run, attempt_count=1):
    """Return the memory and the lifetime of each invocation, if none of them gives a verdict."""
    platform = SimpleNamespace(function=FunctionConfig(), invoke_action=AsyncMock())
    connection = SimpleNamespace(client=run.client, buckets=("bucket",), platform=platform)
    for day in range(attempt_count):
        await request_promotion(connection, run.spec.run_id, day * 86_400.0)
    return [call.args[2:] for call in platform.invoke_action.call_args_list]


async def compute_cost_ratio(spent_fraction, gate_seconds, attempt_count=1):
    """Return the bill relative to the limit, if each requested gate takes `gate_seconds`."""
    run, cost_usd = await finish_run(spent_fraction)
    invocations = await request_gates(run, attempt_count)
    assert invocations
    for memory_mb, lifetime_seconds in invocations:
        cost_usd += min(gate_seconds, lifetime_seconds) * memory_mb / 1024 * USD_PER_GB_SECOND
    return cost_usd / LIMIT_USD


@pytest.mark.parametrize("spent_fraction", [0.1, STOP_FRACTION])
@pytest.mark.parametrize("attempt_count", [1, 30])
def test_gate_runs_within_a_small_cost_limit(spent_fraction, attempt_count):
    assert asyncio.run(compute_cost_ratio(spent_fraction, 20, attempt_count)) <= 1.2


def test_gate_without_a_verdict_gets_more_memory_and_a_cause():
    run, _ = asyncio.run(finish_run(limit_usd=0.2, parameter_count=400_000_000))
    sizes_mb = [memory_mb for memory_mb, _ in asyncio.run(request_gates(run, 30))]
    assert 3008 == sizes_mb[0] < sizes_mb[1] < sizes_mb[2] == sizes_mb[-1] == 10_240
    verdict = asyncio.run(read_latest_verdict(run))
    assert not verdict.is_final
    assert f"{sizes_mb[0]} MB has given no verdict" in verdict.failures[0]
    assert verdict.failures[0].count("limits.max_cost_usd") == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only its lifetime ends the gate")
def test_cost_limit_holds_with_a_frozen_gate():
    assert asyncio.run(compute_cost_ratio(0.1, gate_seconds=900)) <= 1.2


def test_bill_includes_the_gate_which_the_limit_has_already_reserved():
    async def run_gate():
        platform = ToyPlatform()
        run = await start_idle_run(platform.store, buckets=platform.buckets, registry={})
        await commit_result(run)
        await record_success(run, await find_latest_control(run), "worker", 0.0)
        for action in (CheckSlices("run", 0, 4, False, "request"), Promote("run")):
            await handle_action(Connection(platform), action, lambda: 1.5)
        return await platform.read_usage(run), await list_usage_entries(run.client, run.keys)

    usage, entries = asyncio.run(run_gate())
    assert (usage.invocation_count, usage.gb_seconds) == (2, 3.0)
    assert usage.requests.get > 8
    assert usage.stored_bytes > 0
    assert sum(entry.cost_usd for entry in entries) == 0
