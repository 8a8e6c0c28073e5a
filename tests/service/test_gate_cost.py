"""The gate's invocations are billed to their run."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from scatterfit.config.platform import FunctionConfig
from scatterfit.core.billing import USD_PER_GB_SECOND
from scatterfit.protocol.control import find_latest_control
from scatterfit.protocol.outcome import record_success
from scatterfit.protocol.usage import UsageEntry
from scatterfit.service.events import request_promotion
from scatterfit.storage.memory import MemoryStore
from tests.service.idle_runs import commit_result, start_idle_run

LIMIT_USD = 0.003


async def compute_cost_ratio(spent_fraction, gate_seconds):
    """Return the bill relative to the limit, if the requested gate takes `gate_seconds`."""
    run = await start_idle_run(MemoryStore(), registry={}, limits={"max_cost_usd": LIMIT_USD})
    await commit_result(run)
    await record_success(run, await find_latest_control(run), "worker", 0.0)
    cost_usd = spent_fraction * LIMIT_USD
    await run.client.put(UsageEntry("worker", 0, cost_usd, True).get_location(run.keys), b"")
    platform = SimpleNamespace(function=FunctionConfig(), invoke_action=AsyncMock())
    connection = SimpleNamespace(client=run.client, buckets=("bucket",), platform=platform)
    await request_promotion(connection, run.spec.run_id, 0.0)
    for call in platform.invoke_action.call_args_list:
        memory_mb, lifetime_seconds = call.args[2:]
        cost_usd += min(gate_seconds, lifetime_seconds) * memory_mb / 1024 * USD_PER_GB_SECOND
    return cost_usd / LIMIT_USD


def test_gate_runs_under_a_small_cost_limit():
    assert 0.1 < asyncio.run(compute_cost_ratio(0.1, gate_seconds=20)) <= 1.2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the gate is not metered")
def test_cost_limit_holds_if_training_ends_near_it():
    assert asyncio.run(compute_cost_ratio(0.96, gate_seconds=20)) <= 1.2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only its lifetime ends the gate")
def test_cost_limit_holds_with_a_frozen_gate():
    assert asyncio.run(compute_cost_ratio(0.1, gate_seconds=900)) <= 1.2
