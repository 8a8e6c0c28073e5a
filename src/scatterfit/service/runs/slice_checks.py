"""Spreads the check and the copy of a large final version over function invocations.

One link needs 15 minutes to read 10B parameters, and twice that to write both copies. The gate
itself handles each slice that no invocation confirms, so a lost invocation only costs time.
"""

import asyncio
import secrets
from contextlib import suppress

import msgspec

from scatterfit.config.platform import DEFAULT_LIFETIME_SECONDS, WORKER_BYTES_PER_SECOND
from scatterfit.core.concurrency import get_monotonic_time, map_concurrently
from scatterfit.core.grid import split_evenly
from scatterfit.errors import CorruptObjectError, FunctionError
from scatterfit.planner.gate import count_slice_checks
from scatterfit.platforms.interface import Platform
from scatterfit.protocol.model_copies import check_slices, copy_slices
from scatterfit.protocol.run import Run
from scatterfit.protocol.versions import open_version
from scatterfit.storage.interface import Location

POLL_INTERVAL_SECONDS = 1.0
START_TIMEOUT_SECONDS = 30.0
TRANSFER_TIMEOUT_FACTOR = 6
"""Twice a download and two uploads."""
ATTEMPT_COUNT = 2


class CheckSlices(msgspec.Struct, frozen=True, tag="check-slices"):
    run_id: str
    start_index: int
    end_index: int
    must_copy: bool
    request_id: str
    """Part of the key of the result, so that no gate relies on the checks of an earlier one."""

    def get_result_location(self, run: Run, is_intact: bool) -> Location:
        bucket, prefix = run.keys.slice_check_prefix
        state = "intact" if is_intact else "damaged"
        return Location(bucket, f"{prefix}{self.request_id}-{self.start_index:04}-{state}")


async def handle_slice_check(run: Run, action: CheckSlices) -> bool:
    """Check or copy the slices of `action`, and store and return whether they are intact."""
    await run.get_result()
    process_slices = copy_slices if action.must_copy else check_slices
    is_intact = False
    with suppress(CorruptObjectError):
        await process_slices(run, range(action.start_index, action.end_index))
        is_intact = True
    await run.client.create(action.get_result_location(run, is_intact), b"")
    return is_intact


async def delegate_slice_checks(platform: Platform, run: Run, must_copy: bool) -> None:
    """Set `run.confirmed_slice_indices` from the results of new invocations."""
    run.confirmed_slice_indices = set()
    version = await open_version(run, run.spec.round_count)
    size = version.expected_slice_size * run.spec.shard_count
    if not (count := count_slice_checks(size, run.spec.shard_count)):
        return
    request_id = secrets.token_hex(8)
    actions = [
        CheckSlices(run.spec.run_id, indices.start, indices.stop, must_copy, request_id)
        for indices in split_evenly(run.spec.shard_count, count)
    ]
    memory_mb = run.spec.job.workers.memory_mb  # It has held a slice.
    lifetime_seconds = max(platform.function.lifetimes_seconds, default=DEFAULT_LIFETIME_SECONDS)
    transfer_seconds = TRANSFER_TIMEOUT_FACTOR * size / count / WORKER_BYTES_PER_SECOND

    async def invoke_action(action: CheckSlices) -> None:
        await platform.invoke_action(action, action.run_id, memory_mb, lifetime_seconds)

    with suppress(FunctionError):
        for _ in range(ATTEMPT_COUNT):
            await map_concurrently(invoke_action, actions)
            actions = await _wait_for_results(
                run, actions, START_TIMEOUT_SECONDS + transfer_seconds
            )


async def _wait_for_results(
    run: Run, actions: list[CheckSlices], timeout_seconds: float
) -> list[CheckSlices]:
    """Return the actions without a result, once no result has arrived for `timeout_seconds`."""
    deadline = get_monotonic_time() + timeout_seconds
    while actions and get_monotonic_time() < deadline:
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
        keys = {info.key for info in await run.client.list_objects(run.keys.slice_check_prefix)}
        pending = []
        for action in actions:
            if action.get_result_location(run, is_intact=True).key in keys:
                run.confirmed_slice_indices.update(range(action.start_index, action.end_index))
            elif action.get_result_location(run, is_intact=False).key not in keys:
                pending.append(action)
        if len(pending) < len(actions):
            deadline = get_monotonic_time() + timeout_seconds
        actions = pending
    return actions
