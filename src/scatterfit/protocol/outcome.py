"""Whether a run has succeeded.

The write of a result can arrive at any time, so it cannot be ordered against a cancellation. The
control log decides instead: `succeeded` and `cancelled` compete for the same epoch.
"""

import asyncio
from contextlib import suppress

from scatterfit.data.order.revision import InputRevision
from scatterfit.protocol.control import Control, append_control, find_latest_control
from scatterfit.protocol.garbage import sweep_finished_run
from scatterfit.protocol.manifest import Evaluation
from scatterfit.protocol.replay import is_replay_open
from scatterfit.protocol.run import Run

SWEEP_TIMEOUT_SECONDS = 30.0


def has_succeeded(run: Run, control: Control) -> bool:
    """Return whether `control` and the commits that `run` has seen prove success. It is final."""
    return run.is_finished() and accepts_result(control)


def accepts_result(control: Control) -> bool:
    """Return whether a committed result counts, if `control` is the last record."""
    return control.state == "succeeded" or not control.decides_outcome or control.follows_success


async def read_success(run: Run) -> bool:
    """Return whether `run` has succeeded. After True, `run.latest` is its result."""
    control = await find_latest_control(run)
    await run.find_latest_commit()
    return has_succeeded(run, control)


async def read_evaluation(run: Run) -> Evaluation:
    """Return the model digest and the metrics of a run that is known to have a result."""
    evaluation = (await run.get_result()).manifest.evaluation
    assert evaluation is not None
    return evaluation


async def read_revision(run: Run) -> InputRevision | None:
    """Return the last revision of the input of a run that is known to have a result."""
    return (await run.get_result()).manifest.revision


async def record_success(run: Run, control: Control, author: str, time: float) -> Control:
    """Accept the result, if `run` has seen one, and return the last record.

    A run that is cancelled or failed stays so, also if that record is newer than `control`. An
    open replay goes on: a worker of an earlier launch sees the result, but not the damage.
    """
    while run.is_finished() and control.decides_outcome and control.state in ("running", "stalled"):
        if await is_replay_open(run, control.replay):
            break
        if control.state == "stalled":  # The watchdog has dropped the run, but must retry its gate.
            await run.client.create(run.keys.get_active_marker(control.epoch + 1), b"")
        control = await append_control(
            run, control, author, time, state="succeeded", reason="the result is committed"
        )
    return control


async def conclude_run(run: Run, control: Control, author: str, time: float) -> None:
    """Accept the committed result and delete the intermediate objects, unless cancelled.

    The caller is billed while it waits, so it leaves a slow deletion to the watchdog.
    """
    control = await record_success(run, control, author, time)
    if has_succeeded(run, control):
        with suppress(TimeoutError):
            async with asyncio.timeout(SWEEP_TIMEOUT_SECONDS):
                await sweep_finished_run(run, control)
