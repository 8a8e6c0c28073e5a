"""What `resume` checks: the records, the versions and the registry's copy."""

from collections.abc import AsyncIterator, Set
from contextlib import asynccontextmanager, suppress

from scatterfit.core.concurrency import map_concurrently
from scatterfit.core.versions import KERNEL_VERSION
from scatterfit.errors import (
    CorruptObjectError,
    InvalidJobError,
    RepairError,
    StoreError,
    VersionPrunedError,
)
from scatterfit.nightly.missing_entries import restore_run_entry
from scatterfit.nightly.verdicts import open_registry
from scatterfit.protocol.backups import (
    create_missing_copies,
    find_intact_copy,
    recreate_record,
    restore_copies,
)
from scatterfit.protocol.control import Control
from scatterfit.protocol.garbage import has_final_verdict
from scatterfit.protocol.manifest import Manifest
from scatterfit.protocol.model_copies import (
    AnyRecord,
    copy_model,
    list_model_copies,
    open_model,
    read_model,
)
from scatterfit.protocol.outcome import accepts_result
from scatterfit.protocol.replay import Replay, confirm_recomputed_manifest, plan_replay
from scatterfit.protocol.run import Run
from scatterfit.protocol.topology import ANSWER_SECTION
from scatterfit.protocol.versions import open_version
from scatterfit.service.maintenance.records import list_records
from scatterfit.service.maintenance.verification import (
    RESUME_REMEDY,
    Verification,
    find_last_round_index,
    has_model_copy,
    lacks_index_marker,
    open_copied_model,
    verify_answers,
    verify_model_copy,
    verify_version,
)


async def prepare_repair(
    run: Run, control: Control, checks_all_versions: bool = False
) -> Replay | None:
    """Restore every record that has an intact copy, and return the replay that the rest needs.

    Until the final version, the workers repair the versions that they need. `checks_all_versions`
    adds those that nothing but a reader needs, if the run has succeeded.
    """
    last_index = await find_last_round_index(run, control)
    damaged_indices = await _restore_records(run, control, last_index)
    follows_success = last_index == run.topology.result_round_index and accepts_result(control)
    versions = run.topology.list_versions(last_index + 1)
    if not (checks_all_versions and follows_success):
        versions = [version for version in versions if version == run.spec.round_count]
    for version in [v for v in versions if not {v - 1, v} & damaged_indices]:
        with suppress(VersionPrunedError):
            if await verify_version(run, await open_version(run, version)):
                damaged_indices.add(version)
    if follows_success:
        damaged_indices.update(await list_damaged_exchanges(run, skipped_indices=damaged_indices))
    if damaged_indices and run.spec.kernel_version != KERNEL_VERSION:
        raise RepairError(
            f"cannot repair round {min(damaged_indices)} of run {run.spec.run_id}: it was computed "
            f"with kernel version {run.spec.kernel_version}, and this release has "
            f"{KERNEL_VERSION}. Restore the objects that `verify` names, or train again"
        )
    if 0 in damaged_indices and run.topology.has_initial_stage:
        damaged_indices.remove(0)
        await _recreate_first_manifest(run)
    if not damaged_indices:
        return None
    replay = Replay(
        first_round_index=min(damaged_indices),
        last_round_index=max(damaged_indices),
        generation=control.generation + 1,
        follows_success=follows_success,
    )
    return await plan_replay(run, replay)


async def list_damaged_exchanges(run: Run, skipped_indices: Set[int] = frozenset()) -> list[int]:
    """Return the rounds of a finished run that lack an answer, which the gate reads.

    `skipped_indices` are rounds without an intact manifest, which their children need too.
    """
    damaged_indices = []
    for stage in run.topology.list_exchanges():
        index = stage.rounds.start
        section_indices = range(0)
        if stage.has_transient_answers:  # The holdout's blocks are the last, and the gate's only.
            if run.spec.job.registry is None or await has_final_verdict(run):
                continue
            end = ANSWER_SECTION + sum(stage.spec.block_counts)
            section_indices = range(end - stage.spec.block_counts[-1], end)
        if not {index - 1, index} & skipped_indices:
            version = await open_version(run, index)
            damaged_indices += [index] * bool(await verify_answers(version, section_indices))
    return damaged_indices


async def restore_chain_record(run: Run) -> None:
    """Copy a chain's record without an intact copy from the registry, or derive it from the base.

    Raises `RepairError` if neither exists.
    """
    client = run.client
    copies = run.keys.chain_copies
    base_run_id = run.spec.job.warm_start_run
    if base_run_id is None or not run.spec.has_chain_record:
        return
    for holder in (run, *list_model_copies(run)):
        if stored := await find_intact_copy(client, holder.keys.chain_copies, AnyRecord):
            await create_missing_copies(client, copies, AnyRecord, stored.data)
            return
    from scatterfit.nightly.chain_storage import derive_record  # The other repairs need no chain.

    try:
        chain = await derive_record(
            run.spec, await open_model(client, run.spec.buckets, base_run_id)
        )
    except (CorruptObjectError, InvalidJobError) as error:
        raise RepairError(
            f"cannot repair {copies.primary.key}, which has no intact copy: {error}"
        ) from None
    await recreate_record(client, copies, chain)


async def restore_registry_copies(run: Run) -> None:
    """Restore the registry's copy of the model from `run`, and the entries that name it."""
    if run.is_copy or await has_model_copy(run):
        if (model := await open_copied_model(run)) is run:
            await copy_model(run)
        else:
            await read_model(model, copy_model, [])
        registry = open_registry(run)
        if not run.is_copy:
            await restore_run_entry(run)
        for number in await registry.list_run_numbers(run.spec.run_id):
            await registry.restore_entry(number)


@asynccontextmanager
async def restore_registry_after_failure(run: Run) -> AsyncIterator[None]:
    """The registry's copies restore each other, also if `run` cannot be repaired."""
    try:
        yield
    except RepairError:
        with suppress(CorruptObjectError, StoreError):
            await restore_registry_copies(run)
        raise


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
    await map_concurrently(
        lambda record: restore_copies(client, record.copies, record.record_type),
        await list_records(run, control),
    )
    if await lacks_index_marker(run, control):
        await client.create(run.keys.index_marker, b"")
    indices = run.topology.list_rounds(last_index + 1)
    manifests = await map_concurrently(
        lambda index: restore_copies(client, run.get_manifest_copies(index), Manifest), indices
    )
    return {index for index, manifest in zip(indices, manifests, strict=True) if manifest is None}


async def _recreate_first_manifest(run: Run) -> None:
    """No worker computes round 0: its manifest follows from the spec."""
    manifest = Manifest(
        run_id=run.spec.run_id,
        round_index=0,
        parent_digest=run.spec_digest,
        commit_time=run.spec.submit_time,
    )
    await confirm_recomputed_manifest(run, manifest)
