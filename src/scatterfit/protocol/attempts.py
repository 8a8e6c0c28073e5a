"""Counts the attempts of a task that reads rows, across takeovers, handovers and restarts."""

import msgspec

from scatterfit.errors import CorruptObjectError
from scatterfit.protocol.control import Control
from scatterfit.protocol.records import create_record
from scatterfit.protocol.run import Run
from scatterfit.protocol.topology import Task

RECORDED_ATTEMPT_COUNT = 2
"""The first attempt and the first retry. Later ones postpone no stall."""
MAX_CONCURRENT_START_SECONDS = 10.0
"""A takeover and its replacement start within this time, and so end together too."""


class TaskAttempt(msgspec.Struct, frozen=True):
    start_time: float
    """When the attempt received its first rows."""
    lifetime_end_time: float


async def record_attempt(
    run: Run, control: Control, task: Task, attempt: TaskAttempt
) -> int | None:
    """Return the number of earlier attempts since the last resume, up to `RECORDED_ATTEMPT_COUNT`.

    Concurrent attempts count as one. None means that a lifetime may have ended the first retry.
    """
    for index in range(RECORDED_ATTEMPT_COUNT):
        location = run.keys.get_task_attempt(control.start_epoch, control.generation, task, index)
        try:
            stored = await create_record(run.client, location, attempt)
        except CorruptObjectError:
            return index
        if abs(stored.start_time - attempt.start_time) < MAX_CONCURRENT_START_SECONDS:
            return index
    return None if attempt.start_time > stored.lifetime_end_time else RECORDED_ATTEMPT_COUNT
