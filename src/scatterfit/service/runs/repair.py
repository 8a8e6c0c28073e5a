"""What `resume` checks before it starts workers: the records, and the final version."""

from scatterfit.core.concurrency import map_concurrently
from scatterfit.protocol.backups import replace_copies, restore_copies
from scatterfit.protocol.control import Control
from scatterfit.protocol.manifest import Commit, Manifest, create_commit
from scatterfit.protocol.outcome import accepts_result
from scatterfit.protocol.replay import Replay, plan_replay
from scatterfit.protocol.run import Run
from scatterfit.protocol.spec import RunSpec
from scatterfit.protocol.versions import open_version
from scatterfit.service.runs.verification import find_last_round_index, verify_version


async def prepare_repair(run: Run, control: Control) -> Replay | None:
    """Restore every record that has an intact copy, and return the replay that the rest needs.

    Of the versions, this reads only the final one. The workers repair any other that they need.
    """
    await restore_copies(run.client, run.keys.spec_copies, RunSpec)
    await map_concurrently(
        lambda epoch: restore_copies(run.client, run.keys.get_control_copies(epoch), Control),
        range(control.epoch + 1),
    )
    last_index = await find_last_round_index(run)
    lost_indices = await _restore_manifests(run, last_index)
    final_version = run.spec.round_count
    if lost_indices:
        first_replayed_index = min(lost_indices)
        # The next round has committed digests, which confirm the recomputed manifest.
        last_replayed_index = min(max(lost_indices) + 1, last_index)
    elif last_index >= final_version and await _is_version_damaged(run, final_version):
        first_replayed_index = last_replayed_index = final_version
    else:
        return None
    follows_success = last_index == run.topology.result_round_index and accepts_result(control)
    replay = Replay(
        first_round_index=first_replayed_index,
        last_round_index=last_replayed_index,
        generation=control.generation + 1,
        follows_success=follows_success,
    )
    return await plan_replay(run, replay)


async def _is_version_damaged(run: Run, version: int) -> bool:
    return bool(await verify_version(run, await open_version(run, version)))


async def _restore_manifests(run: Run, last_index: int) -> list[int]:
    """Return the rounds whose manifest has no intact copy, or is not the parent of the next."""

    async def restore_manifest(round_index: int) -> Commit | None:
        stored = await restore_copies(run.client, run.get_manifest_copies(round_index), Manifest)
        return None if stored is None else create_commit(stored.record, stored.checksum)

    commits = await map_concurrently(restore_manifest, range(last_index + 1))
    children = [*commits[1:], None]
    lost_indices = [
        index
        for index, (commit, child) in enumerate(zip(commits, children, strict=False))
        if commit is None or (child is not None and child.manifest.parent_digest != commit.digest)
    ]
    if 0 in lost_indices:
        await _replace_first_manifest(run, children[0])
        lost_indices.remove(0)
    return lost_indices


async def _replace_first_manifest(run: Run, child: Commit | None) -> None:
    """No worker computes round 0: its manifest follows from the spec."""
    manifest = Manifest(
        run_id=run.spec.run_id,
        round_index=0,
        parent_digest=run.spec_digest,
        commit_time=run.spec.submit_time,
        original_digest=None if child is None else child.manifest.parent_digest,
    )
    await replace_copies(run.client, run.get_manifest_copies(0), manifest)
