"""Detects that a run has stalled while it is being followed or served."""

import asyncio
import math
from collections.abc import Callable
from contextlib import suppress

from scatterfit.core.concurrency import get_monotonic_time
from scatterfit.errors import StoreError
from scatterfit.protocol.control import Control
from scatterfit.protocol.progress import read_round_start_time, read_stall_time, read_store_time
from scatterfit.protocol.run import Run

OBSERVER_MARGIN_SECONDS = 15.0
"""What clients and the watchdog add to the stall timeout, so that a worker records it first."""
CHECK_TIMEOUT_SECONDS = 8.0
TICK_SECONDS = 0.5


async def wait_for_stall(
    run: Run,
    get_control: Callable[[], Control],
    margin_seconds: float,
    refresh_seconds: float = math.inf,
    round_age_seconds: float = 0.0,
) -> Control:
    """Return the control record under which `run` has stalled. The caller keeps `run` current.

    The store's time is the round's start plus the time for which this call has seen the round
    open, so no wall clock is trusted. A caller that joins late detects a stall late, unless it
    passes the result of `read_round_age`.

    A round that is shorter than the stall timeout and `refresh_seconds` causes no request. A caller
    that sets `refresh_seconds` gets `TimeoutError` if the store is unavailable when a stall is due.
    For that caller, a result that no control record accepts in time is a stall too.
    """
    is_observer = refresh_seconds < math.inf
    open_round = None
    while True:
        control = get_control()
        timeout_seconds = control.limits.stall_timeout_seconds + margin_seconds
        if open_round != (current := (run.get_unconfirmed_round_index(), control.start_epoch)):
            open_round = current
            first_seen_time = get_monotonic_time() - round_age_seconds
            round_age_seconds = 0.0
            # Both count from `first_seen_time`.
            due_seconds = timeout_seconds
            check_seconds = min(due_seconds, refresh_seconds)
        if (open_seconds := get_monotonic_time() - first_seen_time) >= check_seconds:
            is_due = open_seconds >= due_seconds
            # A refresh looks ahead, so that the search goes on until it finds recent progress.
            target_seconds = open_seconds + (0 if is_due else timeout_seconds - refresh_seconds)
            limit_seconds = max(0.0, due_seconds - open_seconds) + CHECK_TIMEOUT_SECONDS
            async with asyncio.timeout(limit_seconds if is_observer else None):
                await run.find_latest_commit()
                if run.get_unconfirmed_round_index() != current[0]:
                    continue
                start_time = await read_round_start_time(run, control)
                target_time = start_time + target_seconds
                stall_time = await read_stall_time(run, control, target_time, margin_seconds)
            due_seconds = max(due_seconds, stall_time - start_time)
            if due_seconds <= open_seconds and (is_observer or not run.is_finished()):
                return control
            check_seconds = min(due_seconds, open_seconds + refresh_seconds)
        await asyncio.sleep(TICK_SECONDS)


async def read_round_age(run: Run, control: Control) -> float:
    """Return a lower bound on the seconds since the open round began. This costs a write."""
    first_index = run.get_unconfirmed_round_index()
    first_time = get_monotonic_time()
    with suppress(TimeoutError, StoreError):
        async with asyncio.timeout(CHECK_TIMEOUT_SECONDS):
            now = await read_store_time(run)
            await run.find_latest_commit()
            round_index = run.get_unconfirmed_round_index()
            start_time = await read_round_start_time(run, control)
            if run.get_unconfirmed_round_index() == round_index:
                return max(0.0, now - start_time)
    return (
        get_monotonic_time() - first_time
        if run.get_unconfirmed_round_index() == first_index
        else 0.0
    )


def describe_timeout(control: Control) -> str:
    timeout_seconds = control.limits.stall_timeout_seconds
    return f"no progress for limits.stall_timeout_seconds = {timeout_seconds:g}"
