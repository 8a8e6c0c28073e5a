"""Deletes the objects that a run no longer needs."""

import logging

import msgspec

from scatterfit.core.concurrency import gather
from scatterfit.errors import InvalidJobError, StoreUnavailableError
from scatterfit.fleet.invocation import WorkerLauncher
from scatterfit.protocol.control import Control, append_control, find_latest_control
from scatterfit.protocol.garbage import (
    list_directory,
    list_round_objects,
    prune_versions,
    remove_active_markers,
    sweep_finished_run,
)
from scatterfit.protocol.outcome import has_succeeded
from scatterfit.protocol.replay import is_replay_open
from scatterfit.protocol.run import Run
from scatterfit.protocol.topology import Step
from scatterfit.service.status import derive_stall
from scatterfit.storage.interface import Location

STALE_WORKER_SECONDS = 3600
"""Four maximum lifetimes. So long after a run has failed, no worker can commit a version."""

_logger = logging.getLogger(__name__)


class PruneResult(msgspec.Struct, frozen=True, kw_only=True):
    run_id: str
    pruned_versions: list[int]
    """The versions that this call pruned."""
    deleted_bytes: int
    remaining_bytes: int
    is_resumable: bool
    """Whether the run keeps its input copies and its open round, which `resume` needs."""
    error: str | None = None
    """The damaged record at which `prune_all` left this run. The counts are then unknown, and 0."""


def describe_skipped_run(run_id: str, error: str) -> PruneResult:
    return PruneResult(
        run_id=run_id,
        pruned_versions=[],
        deleted_bytes=0,
        remaining_bytes=0,
        is_resumable=False,
        error=error,
    )


async def prune_run(
    launcher: WorkerLauncher,
    run: Run,
    kept_count: int = 1,
    abandon: bool = False,
    stalled_epoch: int | None = None,
) -> PruneResult:
    """Delete all but the last `kept_count` versions, and what no later round can read.

    With `abandon`, a stalled or cancelled run fails for good, and loses its input copies too.
    A run that awaits its gate is refused.
    The latest version always stays: `export` and a warm start read it.
    `stalled_epoch` is a control record that counts as a stall, although it says running.
    """
    if kept_count < 1:
        raise InvalidJobError(f"the number of kept versions must be at least 1, got {kept_count}")
    control = await find_latest_control(run)
    await run.find_latest_commit()
    if abandon and not has_succeeded(run, control):
        try:
            control = await _abandon_run(launcher, run, control, stalled_epoch)
        except StoreUnavailableError:  # A full disk refuses the record, but allows deletions.
            control = await find_latest_control(run)
            if control.state not in ("cancelled", "stalled"):
                raise
            await run.client.delete(await list_directory(run, "inputs"))
            control = await _abandon_run(launcher, run, control, stalled_epoch)
    if abandon and control.state != "failed" and not await _abandon_promotion(launcher, run):
        _logger.warning("note: nothing was abandoned: run %s has succeeded", run.spec.run_id)
    initial_bytes = await _count_bytes(run)
    pruned_versions = []
    # A replay needs the versions and the intermediate objects of committed rounds.
    if not (control.state == "running" and await is_replay_open(run, control.replay)):
        pruned_versions = await prune_versions(run, control, kept_count)
        await _delete_intermediate_objects(launcher, run, control, abandon)
    remaining_bytes = await _count_bytes(run)
    return PruneResult(
        run_id=run.spec.run_id,
        pruned_versions=pruned_versions,
        deleted_bytes=max(0, initial_bytes - remaining_bytes),
        remaining_bytes=remaining_bytes,
        is_resumable=not has_succeeded(run, control) and control.state != "failed",
    )


async def _abandon_run(
    launcher: WorkerLauncher, run: Run, control: Control, stalled_epoch: int | None
) -> Control:
    """The control log orders this against `resume` and a late result: only one takes effect."""
    while control.state not in ("failed", "succeeded"):
        now = launcher.get_wall_time()
        if control.state == "running":
            if control.epoch != stalled_epoch:
                raise InvalidJobError(f"run {run.spec.run_id} is running: cancel it first")
            control = derive_stall(control, now, "no worker makes progress")
        reason = f"abandoned while {control.state}: {control.reason}"
        control = await append_control(
            run, control, launcher.launcher_id, now, state="failed", reason=reason
        )
    return control


async def _abandon_promotion(launcher: WorkerLauncher, run: Run) -> bool:
    """Return whether this gives a run that has succeeded its verdict, before the gate does."""
    if run.spec.job.registry is None:
        return False
    # The other operations need no gate.
    from scatterfit.nightly.promotion import abandon_promotion
    from scatterfit.nightly.verdicts import ABANDONMENT_FAILURE

    outcome = await abandon_promotion(run, launcher.get_wall_time())
    return ABANDONMENT_FAILURE in outcome.failures and not outcome.is_promoted


async def _delete_intermediate_objects(
    launcher: WorkerLauncher, run: Run, control: Control, abandon: bool
) -> None:
    if has_succeeded(run, control):
        await sweep_finished_run(run, control, keeps_frames=False, abandon=abandon)
    else:
        await run.client.delete(await _list_garbage(launcher, run, control))
        if control.state != "running":
            await remove_active_markers(run, control)


async def _list_garbage(launcher: WorkerLauncher, run: Run, control: Control) -> list[Location]:
    open_round_index = run.get_open_round_index()

    def is_committed(location: Location) -> bool:
        directory = location.key.removeprefix(run.keys.prefix).split("/")[1]
        return directory.removeprefix("-").isdigit() and int(directory) < open_round_index

    def is_answer(location: Location) -> bool:
        """Every later round reads those of the lookups."""
        return location.key.rpartition("/")[2].startswith(Step.ANSWER)

    garbage = await list_round_objects(run, control)
    if control.state != "failed":
        return [
            location for location in garbage if is_committed(location) and not is_answer(location)
        ]
    garbage += await list_directory(run, "staged") + await list_directory(run, "inputs")
    if launcher.get_wall_time() > control.time + STALE_WORKER_SECONDS:
        garbage += [key for key in await list_directory(run, "versions") if not is_committed(key)]
    return garbage


async def _count_bytes(run: Run) -> int:
    prefixes = (Location(bucket, run.keys.prefix) for bucket in run.spec.buckets)
    listings = await gather(run.client.list_objects(prefix) for prefix in prefixes)
    return sum(info.size for listing in listings for info in listing)
