"""A run in the store: its spec and its chain of manifests."""

import re
from collections.abc import Sequence
from functools import cached_property, partial
from itertools import cycle

import msgspec
from msgspec.structs import replace

from scatterfit.core.concurrency import gather
from scatterfit.data.order.revision import InputRevision, revise_dataset
from scatterfit.errors import CorruptObjectError, InvalidJobError
from scatterfit.protocol.backups import (
    create_both_copies,
    read_copy,
    read_either_copy,
    read_intact_copy,
    try_create_object,
)
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.keys import (
    MODEL_ROOT,
    RUN_ID_PATTERN,
    RUN_INDEX_PREFIX,
    RUN_ROOT,
    KeyLayout,
    RecordCopies,
)
from scatterfit.protocol.manifest import Commit, Manifest, add_digest, create_commit
from scatterfit.protocol.records import (
    encode_record,
    find_last_record,
    list_record_indices,
    wait_until_visible,
)
from scatterfit.protocol.relocation import relocate_spec
from scatterfit.protocol.revisions import append_restart, revise_inputs
from scatterfit.protocol.spec import RunSpec
from scatterfit.protocol.stages import Stage, StageKind, Topology
from scatterfit.protocol.visibility import wait_briefly
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location, ObjectInfo


class Run:
    """Reads and writes the manifests of one run. Create it with `open_run` or `create_run`."""

    def __init__(
        self, client: StoreClient, spec: RunSpec, spec_digest: str, root: str = RUN_ROOT
    ) -> None:
        self.client = client
        self.spec = spec
        """The stored spec, with the restart and the revision of the commits that were read."""
        self.spec_digest = spec_digest
        run_buckets = spec.buckets[: spec.striped_bucket_count]
        buckets = spec.list_model_buckets() if root == MODEL_ROOT else run_buckets
        self.keys = KeyLayout(spec.run_id, buckets, spec.shard_count, root)
        self.is_copy = root == MODEL_ROOT
        """Whether this is the registry's copy of the final model: see model_copies.py."""
        self.other_copy: Run | None = None
        """For such a copy, the one that has each object in another bucket."""
        self.damaged_slice_indices: set[int] = set()
        """For such a copy, the slices that a read has found missing or corrupt."""
        self.confirmed_slice_indices: set[int] = set()
        """The slices of the final version that other invocations have handled for this gate."""
        self.topology = _create_topology(spec)
        self._first_result_index = next(
            stage.rounds[0]
            for stage in self.topology.stages
            if stage.kind in (StageKind.EVALUATION, StageKind.SCORING)
        )
        self.latest: Commit | None = None
        """The newest commit that this object has seen or assumed. It never moves backwards."""
        self.is_worker = False
        """Whether searches save the requests that only find a deleted record sooner."""
        self.has_replay_inputs = False
        """Whether local files are expected under the keys of `get_replay_input`."""
        self.unconfirmed_log_name: str | None = None
        """A log that this worker reads although its bytes may differ from the original ones."""
        self.polled_copy_indices = cycle((0, 1))
        """Which copy of the next control record each poll requests."""
        self._commits: dict[int, Commit] = {}
        self._has_listed_manifests = False
        self._revisions: dict[int, InputRevision] = {}
        """By `Stage.base_round_index`."""
        self._stored_inputs = spec.inputs

    @cached_property
    def _inputs(self) -> Inputs:
        return msgspec.json.decode(self._stored_inputs, type=Inputs)

    def get_inputs(self, stage: Stage) -> Inputs:
        """Return what `stage` reads. The parent commit of one of its rounds must have been read."""
        if (revision := self._revisions.get(stage.base_round_index)) is None:
            return self._inputs
        return replace(self._inputs, train=revise_dataset(self._inputs.train, revision))

    def select_stage(self, round_index: int) -> "Run":
        """Return a view whose `spec` has the inputs of a round's stage, whatever follows that."""
        inputs = self.get_inputs(self.topology.get_stage(round_index))
        spec = replace(self.spec, inputs=msgspec.Raw(msgspec.json.encode(inputs)))
        return Run(self.client, spec, self.spec_digest)

    def get_manifest_copies(self, round_index: int) -> RecordCopies:
        """The first evaluation has the key of the result, also if it restarts the training."""
        is_result = round_index == self._first_result_index
        primary = self.keys.result if is_result else self.keys.get_manifest(round_index)
        return RecordCopies(primary, self.keys.get_commit_backup(round_index))

    def get_manifest_location(self, round_index: int) -> Location:
        return self.get_manifest_copies(round_index).primary

    async def read_commit(self, round_index: int, is_poll: bool = False) -> Commit | None:
        """Return the commit of a round, or None if the round is not committed.

        With `is_poll`, a manifest that was deleted counts as not committed.
        """
        if round_index not in self._commits and round_index <= self.topology.result_round_index:
            copies = self.get_manifest_copies(round_index)
            if stored := await read_either_copy(self.client, copies, Manifest, is_poll):
                if not self.is_worker and round_index >= self.get_open_round_index():
                    await self._preserve_commit(round_index, stored.data)
                self._add_commit(round_index, create_commit(stored.record, stored.checksum))
        return self._commits.get(round_index)

    async def get_commit(self, round_index: int) -> Commit:
        """Return the commit of a round that is known or assumed to be committed."""
        if self.latest is not None and self.latest.round_index == round_index:
            return self.latest
        self.include_round(round_index)
        if commit := await wait_briefly(lambda: self.read_commit(round_index)):
            return commit
        raise CorruptObjectError(f"{self.get_manifest_location(round_index).key} is missing")

    async def get_parent_commit(self, round_index: int) -> Commit | None:
        """Like `get_commit` for the round before `round_index`. The first round has no parent."""
        if round_index == self.topology.first_round_index:
            return None
        return await self.get_commit(round_index - 1)

    async def get_result(self) -> Commit:
        """Return the last commit of a run that is known to have one, and so complete `spec`."""
        commit = await self.get_commit(self.topology.result_round_index)
        return commit if self.is_finished() else await self.get_result()

    def include_round(self, round_index: int) -> None:
        """Note that a round exists. Only a restart has rounds after the first evaluation."""
        if round_index > self.topology.result_round_index and not self.spec.is_restarted:
            self.spec = append_restart(self.spec)
            self.topology = _create_topology(self.spec)

    async def poll_commit(self, round_index: int) -> Commit | None:
        """Return the commit of a round in one request, or None while it has no intact backup."""
        if round_index not in self._commits:
            location = self.get_manifest_copies(round_index).backup
            if stored := await read_intact_copy(self.client, location, Manifest):
                self._add_commit(round_index, create_commit(stored.record, stored.checksum))
        return self._commits.get(round_index)

    def assume_commit(self, commit: Commit) -> None:
        """Open the round after `commit`, which is the open round's and may not be stored yet.

        The caller stores no task output before it has found the same digest in the store.
        """
        self.latest = commit

    async def find_latest_commit(self) -> Commit | None:
        """Return the newest commit, or raise `CorruptObjectError` if no copy of it is intact."""
        if not self.is_worker and not self._has_listed_manifests:
            round_index = await self.list_last_round_index()
            if round_index >= self.topology.first_round_index:
                await self.get_commit(round_index)
            self._has_listed_manifests = True
        probe_commit = partial(self.read_commit, is_poll=True)
        while await self.read_commit(self.get_open_round_index()):
            await find_last_record(probe_commit, self.get_open_round_index())
        return self.latest

    async def find_latest_version(self) -> int:
        await self.find_latest_commit()
        return self.get_latest_version()

    async def find_latest_checkpoint(self) -> int:
        """Return the latest version whose slices are stored whole, or 0."""
        version = await self.find_latest_version()
        return version and self.topology.get_checkpoint(version)

    def get_latest_version(self) -> int:
        return next(
            filter(self.topology.has_version, reversed(range(self.get_open_round_index()))), 0
        )

    async def list_last_round_index(self) -> int:
        """Return the last committed round, or that before the first. Its manifest may be lost."""
        indices = [self.topology.first_round_index - 1]
        try:
            if stored := await read_copy(self.client, self.keys.result, Manifest):
                if stored.record.evaluation is not None:
                    return self._first_result_index
                indices.append(self._first_result_index)
                self.include_round(self._first_result_index + 1)
        except CorruptObjectError:
            indices.append(self._first_result_index)
        indices += await list_record_indices(self.client, self.keys.manifest_prefix, digit_count=4)
        prefix = self.keys.read_marker_prefix
        names = [
            info.key.removeprefix(prefix.key) for info in await self.client.list_objects(prefix)
        ]
        last_index = max([*indices, *map(int, filter(str.isdecimal, names))])
        self.include_round(last_index)
        return last_index

    def list_unconfirmed_slices(self) -> list[int]:
        return sorted(set(self.topology.shards) - self.confirmed_slice_indices)

    async def is_pruned(self, version: int) -> bool:
        return await self.client.head(self.keys.get_prune_marker(version)) is not None

    def get_open_round_index(self) -> int:
        """Return the first round that is not known to be committed."""
        if self.latest is None:
            return self.topology.first_round_index
        return self.latest.round_index + 1

    def get_unconfirmed_round_index(self) -> int:
        """Like `get_open_round_index`, but an assumed commit does not count."""
        round_index = self.get_open_round_index()
        is_assumed = self.latest is not None and round_index - 1 not in self._commits
        return round_index - is_assumed

    def get_open_stage(self) -> Stage:
        return self.topology.get_stage(self.get_open_round_index())

    async def list_original_generations(self, round_index: int) -> list[int]:
        """Return the generation of the round's manifest if this view commits by another record."""
        return []

    def is_finished(self) -> bool:
        """Return whether the result is known to be committed. `has_succeeded` says if it counts."""
        return self.get_open_round_index() > self.topology.result_round_index

    async def commit(self, manifest: Manifest) -> Commit:
        """Commit `manifest` unless its round is committed, and return the commit that counts."""
        copies = self.get_manifest_copies(manifest.round_index)
        marker = self._get_version_marker(manifest.round_index)
        stored = await create_both_copies(self.client, copies, add_digest(manifest), marker)
        commit = create_commit(stored.record, stored.checksum)
        self._add_commit(manifest.round_index, commit)
        return commit

    async def _preserve_commit(self, round_index: int, data: bytes) -> None:
        """A version that was reported must stay, although its writer may have left no backup."""
        objects = {self.get_manifest_copies(round_index).backup: data}
        if marker := self._get_version_marker(round_index):
            objects[marker] = b""
        await gather(try_create_object(self.client, *item) for item in objects.items())

    def _get_version_marker(self, round_index: int) -> Location | None:
        """If both copies of a manifest are deleted, this turns an older version into an error."""
        is_marked = self.topology.has_version(round_index) and not self.is_copy
        return self.keys.get_read_marker(round_index) if is_marked else None

    def _add_commit(self, round_index: int, commit: Commit) -> None:
        manifest = commit.manifest
        parent = self._commits.get(round_index - 1)
        child = self._commits.get(round_index + 1)
        is_first = round_index == self.topology.first_round_index
        if (
            (manifest.run_id, manifest.round_index) != (self.spec.run_id, round_index)
            or (is_first and manifest.parent_digest != self.spec_digest)
            or (parent is not None and manifest.parent_digest != parent.digest)
            or (child is not None and child.manifest.parent_digest != commit.digest)
        ):
            raise CorruptObjectError(f"the manifest of round {round_index} breaks the chain")
        self._commits[round_index] = commit
        if round_index >= self.get_open_round_index() - 1:
            self.latest = commit
        if manifest.revision is not None:
            self._apply_revision(round_index + (manifest.evaluation is None), manifest.revision)

    def _apply_revision(self, round_index: int, revision: InputRevision) -> None:
        """Note that a round reads the input with `revision`."""
        self.include_round(round_index)
        base_index = self.topology.get_stage(round_index).base_round_index
        if all(base_index > index for index in self._revisions):
            self.spec = revise_inputs(self.spec, revision)
        self._revisions[base_index] = revision


def _create_topology(spec: RunSpec) -> Topology:
    return Topology(spec.list_stages(), spec.shard_count, spec.max_one_level_shard_count)


async def list_index_markers(client: StoreClient, bucket: str) -> list[ObjectInfo]:
    """Return the marker of each run, oldest first by the time in its id, which a restore keeps."""
    listing = await client.list_objects(Location(bucket, RUN_INDEX_PREFIX))
    markers = (
        info for info in listing if re.fullmatch(RUN_INDEX_PREFIX + RUN_ID_PATTERN, info.key)
    )
    return sorted(markers, key=lambda info: (info.key.split("-")[-3:-1], info.modified_time))


async def read_run(
    client: StoreClient, buckets: Sequence[str], run_id: str, root: str = RUN_ROOT
) -> Run | None:
    keys = KeyLayout(run_id, buckets, root=root)
    copies = keys.spec_copies
    # A spec has a single writer, so its copies cannot differ.
    stored = await read_intact_copy(client, copies.primary, RunSpec)
    stored = stored or await read_either_copy(client, copies, RunSpec)
    if stored is None:
        return None
    spec = await relocate_spec(client, stored.record, buckets, keys.prefix)
    return Run(client, spec, stored.checksum, root)


async def open_run(client: StoreClient, buckets: Sequence[str], run_id: str) -> Run:
    run = await read_run(client, buckets, run_id)
    if run is None:
        raise InvalidJobError(f"bucket {buckets[0]} has no run {run_id}: see `scatterfit list`")
    return run


async def create_run(client: StoreClient, spec: RunSpec) -> Run:
    """Store `spec`. Its run id must be new."""
    copies = KeyLayout(spec.run_id, spec.buckets).spec_copies
    stored = await create_both_copies(client, copies, spec)
    if stored.data != encode_record(spec):
        raise InvalidJobError(f"run {spec.run_id} already exists")
    await wait_until_visible(
        client, lambda: read_either_copy(client, copies, RunSpec), copies.primary.key
    )
    return Run(client, stored.record, stored.checksum)


async def commit_initial_version(run: Run, time: float) -> None:
    """Commit version 0 if it follows from the spec. Anybody may, and it has no slices."""
    if not run.topology.has_initial_stage:
        return
    await run.commit(
        Manifest(
            run_id=run.spec.run_id, round_index=0, parent_digest=run.spec_digest, commit_time=time
        )
    )
