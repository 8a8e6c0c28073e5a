"""What `resume` checks: the records, the final version and the registry's copy."""

from contextlib import suppress

from scatterfit.core.concurrency import map_concurrently
from scatterfit.core.versions import KERNEL_VERSION
from scatterfit.errors import CorruptObjectError, RepairError, StoreError
from scatterfit.nightly.missing_entries import restore_run_entry
from scatterfit.nightly.verdicts import Promotion, open_registry
from scatterfit.protocol.backups import restore_copies
from scatterfit.protocol.control import Control
from scatterfit.protocol.manifest import Manifest
from scatterfit.protocol.model_copies import copy_model
from scatterfit.protocol.outcome import accepts_result
from scatterfit.protocol.replay import Replay, confirm_recomputed_manifest, plan_replay
from scatterfit.protocol.run import Run
from scatterfit.protocol.spec import RunSpec
from scatterfit.protocol.versions import open_version
from scatterfit.service.maintenance.verification import (
    RESUME_REMEDY,
    Verification,
    find_last_round_index,
    has_model_copy,
    verify_model_copy,
    verify_version,
)


async def prepare_repair(run: Run, control: Control) -> Replay | None:
    """Restore every record that has an intact copy, and return the replay that the rest needs.

    Of the versions, this reads only the final one. The workers repair any other that they need.
    """
    last_index = await find_last_round_index(run, control)
    damaged_indices = await _restore_records(run, control, last_index)
    final_version = run.spec.round_count
    has_final_version = last_index >= final_version and run.topology.has_version(final_version)
    if has_final_version and not {final_version - 1, final_version} & damaged_indices:
        problems = await verify_version(run, await open_version(run, final_version))
        damaged_indices |= {final_version} if problems else set()
    if damaged_indices and run.spec.kernel_version != KERNEL_VERSION:
        raise RepairError(
            f"cannot repair round {min(damaged_indices)} of run {run.spec.run_id}: it was computed "
            f"with kernel version {run.spec.kernel_version}, and this release has "
            f"{KERNEL_VERSION}. Restore the objects that `verify` names, or train again"
        )
    if 0 in damaged_indices and not run.topology.has_first_round_tasks:
        damaged_indices.remove(0)
        await _recreate_first_manifest(run)
    if not damaged_indices:
        return None
    follows_success = last_index == run.topology.result_round_index and accepts_result(control)
    replay = Replay(
        first_round_index=min(damaged_indices),
        last_round_index=max(damaged_indices),
        generation=control.generation + 1,
        follows_success=follows_success,
    )
    return await plan_replay(run, replay)


async def restore_registry_copies(run: Run) -> None:
    """Restore the registry's copy of the model from `run`, and the entries that name it."""
    if run.is_copy or await has_model_copy(run):
        await copy_model(run)
        registry = open_registry(run)
        if not run.is_copy:
            await restore_run_entry(run)
        for number in await registry.list_run_numbers(run.spec.run_id):
            await registry.restore_entry(number)


async def verify_and_restore_copy(copy: Run) -> Verification:
    """Check the model of a deleted run, and restore its objects, which no `resume` can."""
    result = await verify_model_copy(copy)
    if not result.is_valid:
        with suppress(CorruptObjectError, StoreError):
            await restore_registry_copies(copy)
        remaining_problems = (await verify_model_copy(copy)).problems
        remedy = "; `verify` has restored it from its other copy"
        result.problems = [
            problem.removesuffix(RESUME_REMEDY) + ("" if problem in remaining_problems else remedy)
            for problem in result.problems
        ]
    return result


async def _restore_records(run: Run, control: Control, last_index: int) -> set[int]:
    """Return the rounds whose manifest has no intact copy."""
    client = run.client
    await restore_copies(client, run.keys.spec_copies, RunSpec)
    if run.spec.job.registry is not None:
        await restore_copies(client, run.keys.promotion_copies, Promotion)
    await map_concurrently(
        lambda epoch: restore_copies(client, run.keys.get_control_copies(epoch), Control),
        range(control.epoch + 1),
    )
    manifests = await map_concurrently(
        lambda index: restore_copies(client, run.get_manifest_copies(index), Manifest),
        range(last_index + 1),
    )
    return {index for index, manifest in enumerate(manifests) if manifest is None}


async def _recreate_first_manifest(run: Run) -> None:
    """No worker computes round 0: its manifest follows from the spec."""
    manifest = Manifest(
        run_id=run.spec.run_id,
        round_index=0,
        parent_digest=run.spec_digest,
        commit_time=run.spec.submit_time,
    )
    await confirm_recomputed_manifest(run, manifest)
