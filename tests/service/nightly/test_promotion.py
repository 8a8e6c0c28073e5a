"""The registry under races and crashes, on an in-memory store."""

import asyncio
from contextlib import suppress
from random import Random

import pytest

from scatterfit.protocol.control import find_latest_control
from scatterfit.protocol.outcome import record_success
from scatterfit.service.nightly.attempts import FIRST_RETRY_SECONDS, claim_attempt
from scatterfit.service.nightly.gate import Comparison
from scatterfit.service.nightly.promotion import promote_run
from scatterfit.service.nightly.registry import Registry
from scatterfit.service.pruning import prune_run
from scatterfit.storage.memory import MemoryStore
from tests.service.runs import (
    InterleavingStore,
    RecordingAgent,
    commit_result,
    run_other_tasks,
    start_idle_run,
)


async def create_finished_run(store, run_id, day, log_loss):
    run = await start_idle_run(store, run_id, date=f"2024-01-{day:02}", registry={})
    await commit_result(run, log_loss)
    await record_success(run, await find_latest_control(run), "worker", 0.0)
    return run


async def compare_stored_metrics(*runs):
    commits = [await run.find_latest_commit() for run in runs]
    return Comparison(*(commit.manifest.evaluation.metrics for commit in commits))


@pytest.mark.parametrize("seed", range(40))
def test_racing_and_crashing_promotions_keep_the_registry_ordered(seed):
    random = Random(seed)
    store = InterleavingStore(random)

    async def promote_with_crashes(run):
        await run_other_tasks(random.randrange(100))
        task = asyncio.create_task(promote_run(run, compare_stored_metrics, 0.0))
        await run_other_tasks(random.randrange(200))
        task.cancel()
        with suppress(asyncio.CancelledError):
            await task
        return await promote_run(run, compare_stored_metrics, 0.0)

    async def promote_all():
        runs = [
            await create_finished_run(
                store, f"run-{index}", random.randint(1, 3), random.choice([0.4, 0.4, 0.5])
            )
            for index in range(6)
        ]
        outcomes = await asyncio.gather(*map(promote_with_crashes, runs * 2))
        return outcomes, await Registry(runs[0].client, "bucket", "job").list_entries()

    outcomes, entries = asyncio.run(promote_all())
    assert outcomes[:6] == outcomes[6:]
    assert [entry.number for entry in entries] == list(range(1, len(entries) + 1)) != []
    assert [entry.date for entry in entries] == sorted(entry.date for entry in entries)
    losses = [entry.metrics.log_loss for entry in entries]
    assert losses == sorted(losses, reverse=True)
    promoted = [(o.model_number, f"run-{i}") for i, o in enumerate(outcomes[:6]) if o.is_promoted]
    assert sorted(promoted) == [(entry.number, entry.run_id) for entry in entries]


def test_prune_keeps_the_holdout_until_the_gate_has_read_it():
    async def prune_and_promote():
        run = await create_finished_run(MemoryStore(), "run", 1, 0.4)
        holdout = run.keys.get_uploaded_input("holdout-0")
        await run.client.create(holdout, b"rows")
        await prune_run(RecordingAgent(), run)
        assert await run.client.head(holdout)
        await promote_run(run, compare_stored_metrics, 0.0)
        assert await run.client.head(holdout) is None

    asyncio.run(prune_and_promote())


def test_attempts_are_spaced_by_a_doubling_delay():
    async def list_claims():
        run = await start_idle_run()
        prefix = run.keys.promotion_attempt_prefix
        assert await claim_attempt(run.client, prefix, 0.0, 1e9)
        start_time = (await run.client.list_objects(prefix))[0].modified_time
        times = (start_time + factor * FIRST_RETRY_SECONDS for factor in (0.5, 1.5, 1.9, 4))
        return [await claim_attempt(run.client, prefix, now, 1e9) for now in times]

    assert asyncio.run(list_claims()) == [False, True, False, True]
