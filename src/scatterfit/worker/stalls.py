"""Detects that a run has stalled while it is being followed or served."""

import asyncio
from collections.abc import Callable

from scatterfit.concurrency import get_monotonic_time
from scatterfit.protocol.control import Control
from scatterfit.protocol.progress import read_round_start_time, read_stall_time
from scatterfit.protocol.run import Run

OBSERVER_MARGIN_SECONDS = 15.0
"""What clients and the watchdog add to the stall timeout, so that a worker records it first."""
TICK_SECONDS = 0.5


async def wait_for_stall(
    run: Run, get_control: Callable[[], Control], margin_seconds: float
) -> Control:
    """Return the control record under which `run` has stalled. The caller keeps `run` current.

    A round that is shorter than the stall timeout causes no request. The store's time is the
    round's start plus the time for which this call has seen the round open, so no wall clock is
    trusted, and a caller that joins late detects a stall late, never early.
    """
    open_round = None
    while True:
        control = get_control()
        if open_round != (current := (run.get_open_round_index(), control.start_epoch)):
            open_round = current
            first_seen_time = get_monotonic_time()
            due_seconds = control.limits.stall_timeout_seconds + margin_seconds
        if (open_seconds := get_monotonic_time() - first_seen_time) >= due_seconds:
            await run.find_latest_commit()
            if run.get_open_round_index() != current[0]:
                continue
            start_time = await read_round_start_time(run, control)
            now = start_time + open_seconds
            due_seconds = await read_stall_time(run, control, now, margin_seconds) - start_time
            if due_seconds <= open_seconds and not run.is_finished():
                return control
        await asyncio.sleep(TICK_SECONDS)


def describe_timeout(control: Control) -> str:
    timeout_seconds = control.limits.stall_timeout_seconds
    return f"no progress for limits.stall_timeout_seconds = {timeout_seconds:g}"
