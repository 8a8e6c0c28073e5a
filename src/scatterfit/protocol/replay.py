"""Replays: committed rounds that a fleet computes again, to repair a damaged version.

A replay writes under a new generation, so it replaces no task output. It commits each round with a
replay record instead of a manifest, and only if the result has the committed digests. Readers do
not see a replay: to them the latest version stays what it was.
"""

import msgspec
from msgspec.structs import replace

from scatterfit.errors import ReplayMismatchError
from scatterfit.protocol.backups import read_intact_copy, replace_copies
from scatterfit.protocol.keys import RecordCopies
from scatterfit.protocol.manifest import Commit, Manifest, create_commit
from scatterfit.protocol.run import Run


class Replay(msgspec.Struct, frozen=True, kw_only=True):
    first_round_index: int
    last_round_index: int
    generation: int
    """The generation in which the replay starts. It is part of the keys of its records."""
    attempt_count: int = 1
    """The replays in a row, this one included, of which none was followed by a new version."""
    follows_success: bool = False
    """Whether the run had succeeded before. It then stays so, however the replay ends."""

    @property
    def round_indices(self) -> range:
        return range(self.first_round_index, self.last_round_index + 1)


class ReplayRun(Run):
    """A run as the fleet of a replay sees it: a round is open until it has its replay record."""

    def __init__(self, run: Run, replay: Replay) -> None:
        super().__init__(run.client, run.spec, run.spec_digest)
        self.is_worker = run.is_worker
        self._replay = replay

    def get_manifest_copies(self, round_index: int) -> RecordCopies:
        if round_index in self._replay.round_indices:
            return self.keys.get_replay_copies(round_index, self._replay.generation)
        return super().get_manifest_copies(round_index)

    async def read_commit(self, round_index: int, is_poll: bool = False) -> Commit | None:
        last_index = self._replay.last_round_index
        if round_index > last_index and await super().read_commit(last_index, is_poll) is None:
            return None
        return await super().read_commit(round_index, is_poll)

    async def list_last_round_index(self) -> int:
        """The listed manifests say nothing about the progress of the replay."""
        return self._replay.first_round_index - 1

    async def is_pruned(self, version: int) -> bool:
        """The version that the open round needs is damaged if it is gone, whoever deleted it."""
        is_marked = await super().is_pruned(version)
        return is_marked and await self.read_commit(version + 1) is not None

    async def commit(self, manifest: Manifest) -> Commit:
        """Raises `ReplayMismatchError` if a replayed round has another result than at first."""
        round_index = manifest.round_index
        if round_index not in self._replay.round_indices:
            return await super().commit(manifest)
        original = await self._read_original(round_index)
        if original is not None:
            _check_same_result(original.manifest, manifest)
        if child := await self._read_original(round_index + 1):
            manifest = replace(manifest, original_digest=child.manifest.parent_digest)
        elif original is not None:
            manifest = replace(manifest, original_digest=original.digest)
        commit = await super().commit(manifest)
        if round_index == self._replay.last_round_index:
            # Only the rounds after a lost manifest can confirm its substitute.
            for index in self._replay.round_indices:
                await self._replace_lost_manifest(await self.get_commit(index))
        return commit

    async def _read_original(self, round_index: int) -> Commit | None:
        if round_index > self.topology.result_round_index:
            return None
        for location in reversed(super().get_manifest_copies(round_index)):
            if stored := await read_intact_copy(self.client, location, Manifest):
                return create_commit(stored.record, stored.checksum)
        return None

    async def _replace_lost_manifest(self, commit: Commit) -> None:
        original = await self._read_original(commit.round_index)
        if original is None or _get_chain_links(original) != _get_chain_links(commit):
            copies = super().get_manifest_copies(commit.round_index)
            await replace_copies(self.client, copies, commit.manifest)


def apply_replay(run: Run, replay: Replay | None) -> Run:
    """Return the view of `run` that the workers of a launch with `replay` have."""
    return run if replay is None else ReplayRun(run, replay)


async def read_replay_view(run: Run, replay: Replay | None) -> Run:
    """Like `apply_replay`, and find the latest commit of the view."""
    view = apply_replay(run, replay)
    await view.find_latest_commit()
    return view


async def is_replay_open(run: Run, replay: Replay | None) -> bool:
    """Return whether `replay` has rounds left, whose inputs and outputs must not be deleted."""
    if replay is None:
        return False
    return await ReplayRun(run, replay).read_commit(replay.last_round_index) is None


async def plan_replay(run: Run, replay: Replay) -> Replay:
    """Return `replay`, extended backwards until the version that it starts from is not pruned."""
    first_index = max(replay.first_round_index, 1)
    pruned_keys = {info.key for info in await run.client.list_objects(run.keys.prune_prefix)}
    while run.keys.get_prune_marker(first_index - 1).key in pruned_keys:
        first_index -= 1
    return replace(replay, first_round_index=first_index)


async def plan_next_replay(
    run: Run, previous: Replay | None, damaged_version: int, generation: int
) -> Replay:
    """Return the replay that repairs a version, for a fleet that was launched with `previous`."""
    replay = Replay(
        first_round_index=damaged_version, last_round_index=damaged_version, generation=generation
    )
    if previous is not None and damaged_version <= previous.last_round_index:
        # Doubling the distance passes many damaged versions in few launches.
        first_index = damaged_version + 1 - 2**previous.attempt_count
        replay = replace(
            previous,
            first_round_index=min(first_index, previous.first_round_index),
            generation=generation,
            attempt_count=previous.attempt_count + 1,
        )
    elif previous is not None:
        replay = replace(replay, follows_success=previous.follows_success)
    return await plan_replay(run, replay)


def _get_chain_links(commit: Commit) -> tuple[str, str]:
    return commit.manifest.parent_digest, commit.digest


def _check_same_result(original: Manifest, replayed: Manifest) -> None:
    for name in ("staged", "slice_digests", "update_digests", "history", "evaluation"):
        if getattr(original, name) != getattr(replayed, name):
            raise ReplayMismatchError(
                f"round {original.round_index} was computed again to repair a damaged version, "
                f"and its field {name} differs from the committed one: restore the damaged "
                "object, or resume on the CPU type that trained the run"
            )
