"""Replays: committed rounds that a fleet computes again, to repair a damaged version.

A replay writes under a new generation, so it replaces no task output. It commits each round with a
replay record instead of a manifest, and only if the result has the committed digest. Readers do
not see a replay: to them the latest version stays what it was.
"""

from contextlib import suppress

import msgspec
from msgspec.structs import replace

from scatterfit.core.concurrency import map_concurrently
from scatterfit.core.input_files import InputFile
from scatterfit.errors import CorruptObjectError, DamagedVersionError, ReplayMismatchError
from scatterfit.protocol.backups import recreate_record, restore_copies
from scatterfit.protocol.keys import RecordCopies
from scatterfit.protocol.manifest import Commit, Manifest, add_digest, create_commit
from scatterfit.protocol.run import Run
from scatterfit.storage.interface import DIGEST_ETAG_PREFIX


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
        self.has_replay_inputs = replay.follows_success
        self._original = Run(run.client, run.spec, run.spec_digest)
        self._replay = replay
        self.include_round(replay.last_round_index)

    def get_manifest_copies(self, round_index: int) -> RecordCopies:
        if round_index in self._replay.round_indices:
            return self.keys.get_replay_copies(round_index, self._replay.generation)
        return super().get_manifest_copies(round_index)

    async def read_commit(self, round_index: int, is_poll: bool = False) -> Commit | None:
        last_index = self._replay.last_round_index
        if round_index > last_index and await self.read_commit(last_index, is_poll) is None:
            return None
        try:
            return await super().read_commit(round_index, is_poll)
        except CorruptObjectError:
            if round_index not in self._replay.round_indices:
                raise
        # A replay record exists only if it has the digest of the manifest.
        manifest, digest = await self._original.get_commit(round_index)
        commit = Commit(replace(manifest, generation=self._replay.generation), digest)
        self._add_commit(round_index, commit)
        return commit

    async def list_original_generations(self, round_index: int) -> list[int]:
        if round_index not in self._replay.round_indices:
            return []
        with suppress(CorruptObjectError):
            if commit := await self._original.read_commit(round_index):
                return [commit.manifest.generation]
        return []

    async def list_last_round_index(self) -> int:
        """The listed manifests say nothing about the progress of the replay."""
        return self._replay.first_round_index - 1

    async def is_pruned(self, version: int) -> bool:
        """The version that the open round needs is damaged if it is gone, whoever deleted it."""
        is_marked = await super().is_pruned(version)
        return is_marked and await self.read_commit(version + 1) is not None

    async def admit_unconfirmed_log(self, file: InputFile) -> bool:
        """Set `unconfirmed_log_name` and return True if `commit` would detect any other model.

        That needs the manifests of all replayed rounds. A digest in an ETag of the emulator
        is decisive, and `resume` has compared it already.
        """
        if not self._replay.follows_success or file.etag.strip('"').startswith(DIGEST_ETAG_PREFIX):
            return False
        manifests = await map_concurrently(
            lambda copies: restore_copies(self.client, copies, Manifest),
            list(map(self._original.get_manifest_copies, self._replay.round_indices)),
        )
        if None in manifests:
            return False
        self.unconfirmed_log_name = file.name
        return True

    async def commit(self, manifest: Manifest) -> Commit:
        """Raises `ReplayMismatchError` if a replayed round has another result than at first."""
        if manifest.round_index in self._replay.round_indices:
            await confirm_recomputed_manifest(self._original, manifest)
        return await super().commit(manifest)


async def confirm_recomputed_manifest(run: Run, manifest: Manifest) -> None:
    """Raise `ReplayMismatchError` unless `manifest` has the digest by which `run` knows its round.

    If the committed manifest has no intact copy, `manifest` takes its place.
    """
    manifest = add_digest(manifest)
    round_index = manifest.round_index
    copies = run.get_manifest_copies(round_index)
    stored = await restore_copies(run.client, copies, Manifest)
    if stored is None:
        child = await restore_copies(run.client, run.get_manifest_copies(round_index + 1), Manifest)
        if child is None or child.record.parent_digest == manifest.digest:
            stored = await recreate_record(run.client, copies, manifest)
    if stored is None or create_commit(stored.record, stored.checksum).digest != manifest.digest:
        raise ReplayMismatchError(
            f"round {round_index} was computed again to repair a damaged version, and its result "
            "differs from the committed one: restore the damaged object or the original logs, or "
            "resume on the CPU type that trained the run"
        )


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
    first_index = replay.first_round_index
    pruned_keys = {info.key for info in await run.client.list_objects(run.keys.prune_prefix)}
    while run.keys.get_prune_marker(first_index - 1).key in pruned_keys:
        first_index -= 1
    return replace(replay, first_round_index=first_index)


async def plan_next_replay(
    run: Run, previous: Replay | None, damage: DamagedVersionError, generation: int
) -> Replay:
    """Return the replay that repairs a version, for a fleet that was launched with `previous`."""
    damaged_version = damage.version
    replay = Replay(
        first_round_index=damage.round_index,
        last_round_index=damaged_version,
        generation=generation,
    )
    if previous is not None and await _is_repeated_repair(run, previous, damaged_version):
        # Doubling the distance passes many damaged versions in few launches.
        first_index = max(
            damage.round_index + 1 - 2**previous.attempt_count, min(damaged_version, 1)
        )
        replay = replace(
            previous,
            first_round_index=min(first_index, previous.first_round_index),
            generation=generation,
            attempt_count=previous.attempt_count + 1,
        )
    elif previous is not None:
        replay = replace(replay, follows_success=previous.follows_success)
    return await plan_replay(run, replay)


async def _is_repeated_repair(run: Run, previous: Replay, damaged_version: int) -> bool:
    """Answers are read in every round, so their damage may be found long after `previous`."""
    if damaged_version <= 0 and damaged_version < previous.last_round_index:
        return await is_replay_open(run, previous)
    return damaged_version <= previous.last_round_index
