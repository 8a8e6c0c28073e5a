"""Runs the gate on a run that has succeeded."""

import time

from scatterfit.errors import CorruptObjectError
from scatterfit.fleet.invocation import WorkerLauncher
from scatterfit.nightly.promotion import Promotion, promote_run
from scatterfit.protocol.run import Run
from scatterfit.service.runs.comparison import compare_runs
from scatterfit.service.runs.follow import follow_replay
from scatterfit.service.runs.lifecycle import resume_run


async def repair_and_promote(launcher: WorkerLauncher, run: Run) -> Promotion:
    """Return the gate's outcome. A damaged candidate is computed again before its verdict.

    Raises `RepairError` if that is impossible, which leaves the outcome open.
    """
    try:
        return await promote_run(run, compare_runs, time.time())
    except CorruptObjectError:
        await follow_replay(launcher, run, await resume_run(launcher, run))
    return await promote_run(run, compare_runs, time.time())
