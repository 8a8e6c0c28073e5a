"""Runs the gate on a run that has succeeded."""

import time
from functools import partial

from scatterfit.errors import CorruptObjectError
from scatterfit.fleet.invocation import WorkerLauncher
from scatterfit.nightly.missing_entries import restore_missing_entries
from scatterfit.nightly.overlapping_runs import find_undone_number
from scatterfit.nightly.promotion import promote_run
from scatterfit.nightly.retention import apply_retention
from scatterfit.nightly.verdicts import (
    Promotion,
    open_registry,
    read_stored_promotion,
    write_open_cause,
)
from scatterfit.platforms.interface import Platform
from scatterfit.protocol.control import find_latest_control
from scatterfit.protocol.run import Run
from scatterfit.service.maintenance.repair import list_damaged_exchanges
from scatterfit.service.runs.comparison import compare_runs
from scatterfit.service.runs.follow import follow_replay
from scatterfit.service.runs.lifecycle import resume_run
from scatterfit.service.runs.slice_checks import delegate_slice_checks


async def repair_and_promote(
    launcher: WorkerLauncher, run: Run, must_decide: bool = False, platform: Platform | None = None
) -> Promotion:
    """Return the result of `promote_run`. A damaged candidate is computed again before that.

    Raises `RepairError` if that is impossible, which leaves the outcome open.
    The functions of `platform` share the check and the copy of a large model.
    """
    outcome = await _repair_and_decide(launcher, run, must_decide, platform)
    if outcome.is_promoted:
        await apply_retention(run)
    return outcome


async def find_export_refusal(run: Run, outcome: Promotion | None) -> str | None:
    """Return why the model of `run` must not replace an export that may be served, if at all."""
    if outcome is None:
        return None
    if not outcome.is_promoted:
        return "the model is not promoted"
    registry = open_registry(run)
    if await find_undone_number(registry, run.spec.run_id, await registry.find_last_number()):
        return "a rollback has undone the model"
    return None


async def _repair_and_decide(
    launcher: WorkerLauncher, run: Run, must_decide: bool, platform: Platform | None
) -> Promotion:
    delegate_checks = partial(delegate_slice_checks, platform) if platform else None
    if await read_stored_promotion(run) is None:
        await restore_missing_entries(run.client, run.spec.buckets, run.spec.job.name)
    try:
        verdict = await promote_run(run, compare_runs, time.time(), must_decide, delegate_checks)
        if verdict.is_final or not await list_damaged_exchanges(run):
            return verdict
    except CorruptObjectError as error:
        verdict = await write_open_cause(run, str(error), time.time())
    if not must_decide and (await find_latest_control(run)).state == "cancelled":
        return verdict  # Only a user restarts a cancelled repair.
    await follow_replay(launcher, run, await resume_run(launcher, run))
    return await promote_run(run, compare_runs, time.time(), must_decide, delegate_checks)
