"""Detects that a run has stalled while it is being followed or served."""

import asyncio
import math
from collections.abc import Callable
from contextlib import suppress

from scatterfit.core.concurrency import TaskScope, get_monotonic_time
from scatterfit.errors import StoreError
from scatterfit.protocol.control import Control
from scatterfit.protocol.progress import (
    read_object_age,
    read_round_start_time,
    read_stall_time,
    read_store_time,
)
from scatterfit.protocol.run import Run

OBSERVER_MARGIN_SECONDS = 15.0
"""What clients and the watchdog add to the stall timeout, so that a worker records it first."""
CHECK_TIMEOUT_SECONDS = 8.0
CLOCK_RETRY_SECONDS = 4.0
MAX_START_SECONDS = 10.0
MAX_SEARCH_SECONDS = 2.0
"""An observer that needs longer to find the latest commit reads the age of the open round."""
TICK_SECONDS = 0.5

_OpenRound = tuple[int, int]
"""The index of the round, and `Control.start_epoch`."""


async def wait_for_stall(
    run: Run,
    get_control: Callable[[], Control],
    margin_seconds: float,
    refresh_seconds: float = math.inf,
    max_round_age_seconds: float = 0.0,
    is_refresh_suspended: Callable[[], bool] = lambda: False,
    predecessor_id: str | None = None,
    estimate_round_age: Callable[[], float] = lambda: 0.0,
) -> Control:
    """Return the control record under which `run` has stalled. The caller keeps `run` current.

    The store's time is the round's start plus the time for which this call has seen the round
    open, so no wall clock is trusted. A caller that may have joined late passes
    `max_round_age_seconds`, and the store's clock then gives the age of the round, without
    the time that the caller was queued after `predecessor_id` had exited. Reading that clock takes
    a write, so `estimate_round_age` applies for as long as the store accepts none.

    Otherwise, a round that is shorter than the stall timeout and `refresh_seconds` causes no
    request. A caller that sets `refresh_seconds` gets `TimeoutError` if the store is unavailable
    when a stall is due. For that caller, a result that no control record accepts in time is a
    stall too.
    """
    start_times: dict[_OpenRound, float] = {}
    call_time = get_monotonic_time()
    min_start_time = call_time - max_round_age_seconds

    async def date_first_round() -> None:
        await run.find_latest_commit()
        control = get_control()
        open_round = _get_open_round(run, control)
        first_seen_time = start_times.setdefault(open_round, get_monotonic_time())
        while _get_open_round(run, get_control()) == open_round:
            with suppress(TimeoutError, StoreError):
                queue_seconds = await _read_queue_seconds(run, predecessor_id, call_time)
                age_seconds = await _read_stored_round_age(run, control) - queue_seconds
                start_time = max(min_start_time, get_monotonic_time() - age_seconds)
                start_times[open_round] = min(first_seen_time, start_time)
                return
            await asyncio.sleep(CLOCK_RETRY_SECONDS)

    async def estimate_start_during_outage(dating: asyncio.Task[None]) -> None:
        await asyncio.wait([dating], timeout=CHECK_TIMEOUT_SECONDS)
        if not dating.done():
            open_round = _get_open_round(run, get_control())
            start_time = get_monotonic_time() - estimate_round_age()
            start_times[open_round] = min(start_times.get(open_round, math.inf), start_time)

    async def date_round_after_slow_search() -> None:
        await asyncio.sleep(MAX_SEARCH_SECONDS)
        if run.latest is None:
            await date_first_round()

    async with TaskScope() as scope:
        if max_round_age_seconds:
            scope.start(estimate_start_during_outage(scope.start(date_first_round())))
        elif refresh_seconds < math.inf:
            scope.start(date_round_after_slow_search())
        if refresh_seconds == math.inf and get_control().launch_epoch > get_control().start_epoch:
            scope.start(_date_blocked_restart(run, get_control, start_times))
        polling = _poll_for_stall(
            run, get_control, margin_seconds, refresh_seconds, is_refresh_suspended, start_times
        )
        return await scope.wait_for(scope.start(polling))


async def _read_queue_seconds(run: Run, predecessor_id: str | None, start_time: float) -> float:
    """Return the time from a predecessor's exit to `start_time`, or 0 for a mere cold start."""
    if predecessor_id is None:
        return 0.0
    async with asyncio.timeout(CHECK_TIMEOUT_SECONDS):
        age_seconds = await read_object_age(run, run.keys.get_report(predecessor_id))
    seconds = age_seconds - (get_monotonic_time() - start_time)
    return seconds if seconds > MAX_START_SECONDS else 0.0


async def _date_blocked_restart(
    run: Run, get_control: Callable[[], Control], start_times: dict[_OpenRound, float]
) -> None:
    """Let a worker of a restart inherit the age of its round once the store blocks it too.

    Blocked workers are silent, so the watchdog replaces them before they can record the stall. A
    restart after the timeout may have ended an outage, and so has a whole timeout of its own.
    """
    call_time = get_monotonic_time()
    control = get_control()
    open_round = _get_open_round(run, control)
    timeout_seconds = control.limits.stall_timeout_seconds + OBSERVER_MARGIN_SECONDS
    while _get_open_round(run, get_control()) == open_round:
        if run.client.get_retried_error() is not None:
            with suppress(TimeoutError, StoreError):
                age_seconds = await _read_stored_round_age(run, control)
                start_time = min(call_time, get_monotonic_time() - age_seconds)
                if call_time - start_time < timeout_seconds:
                    start_times[open_round] = start_time
                return
        await asyncio.sleep(TICK_SECONDS)


def _get_open_round(run: Run, control: Control) -> _OpenRound:
    return run.get_unconfirmed_round_index(), control.start_epoch


async def _poll_for_stall(
    run: Run,
    get_control: Callable[[], Control],
    margin_seconds: float,
    refresh_seconds: float,
    is_refresh_suspended: Callable[[], bool],
    start_times: dict[_OpenRound, float],
) -> Control:
    """`start_times` has the monotonic time by which each round had begun."""
    is_observer = refresh_seconds < math.inf
    open_round = None
    while True:
        control = get_control()
        timeout_seconds = control.limits.stall_timeout_seconds + margin_seconds
        if open_round != (current := _get_open_round(run, control)):
            open_round = current
            start_times.setdefault(current, get_monotonic_time())
            # Both count from the start of the round.
            due_seconds = timeout_seconds
            check_seconds = min(due_seconds, refresh_seconds)
        open_seconds = get_monotonic_time() - start_times[current]
        is_due = open_seconds >= due_seconds
        if is_due or (open_seconds >= check_seconds and not is_refresh_suspended()):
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


async def _read_stored_round_age(run: Run, control: Control) -> float:
    async with asyncio.timeout(CHECK_TIMEOUT_SECONDS):
        now = await read_store_time(run)
        clock_read_time = get_monotonic_time()
        await run.find_latest_commit()
        round_index = run.get_unconfirmed_round_index()
        start_time = await read_round_start_time(run, control)
    if run.get_unconfirmed_round_index() != round_index:
        return 0.0
    return max(0.0, now + get_monotonic_time() - clock_read_time - start_time)


async def read_round_age(run: Run, control: Control) -> float:
    """Return a lower bound on the seconds since the open round began. This costs a write."""
    first_index = run.get_unconfirmed_round_index()
    first_time = get_monotonic_time()
    with suppress(TimeoutError, StoreError):
        return await _read_stored_round_age(run, control)
    return (
        get_monotonic_time() - first_time
        if run.get_unconfirmed_round_index() == first_index
        else 0.0
    )


def describe_timeout(control: Control) -> str:
    timeout_seconds = control.limits.stall_timeout_seconds
    return f"no progress for limits.stall_timeout_seconds = {timeout_seconds:g}"
