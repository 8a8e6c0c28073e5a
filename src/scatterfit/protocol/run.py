"""A run in the store: its spec and its chain of manifests."""

from collections.abc import Sequence

from scatterfit.errors import CorruptObjectError, InvalidJobError
from scatterfit.grid import create_grid
from scatterfit.protocol.keys import KeyLayout
from scatterfit.protocol.manifest import Commit, Manifest
from scatterfit.protocol.records import (
    decode_record,
    encode_record,
    find_last_record,
    read_record_with_digest,
    wait_until_visible,
)
from scatterfit.protocol.spec import RunSpec
from scatterfit.protocol.topology import Topology
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location


class Run:
    """Reads and writes the manifests of one run. Create it with `open_run` or `create_run`."""

    def __init__(self, client: StoreClient, spec: RunSpec, spec_digest: str) -> None:
        self.client = client
        self.spec = spec
        self.spec_digest = spec_digest
        self.keys = KeyLayout(spec.run_id, spec.buckets, spec.shard_count)
        grid = create_grid(spec.shard_count, spec.max_one_level_shard_count)
        self.topology = Topology(grid, spec.round_count)
        self.latest: Commit | None = None
        """The newest commit that this object has seen. It never moves backwards."""
        self._commits: dict[int, Commit] = {}

    def get_manifest_location(self, round_index: int) -> Location:
        is_result = round_index == self.topology.result_round_index
        return self.keys.result if is_result else self.keys.get_manifest(round_index)

    async def read_commit(self, round_index: int) -> Commit | None:
        """Return the commit of a round, or None if the round is not committed."""
        if round_index not in self._commits and round_index <= self.topology.result_round_index:
            location = self.get_manifest_location(round_index)
            if record := await read_record_with_digest(self.client, location, Manifest):
                self._add_commit(round_index, Commit(*record))
        return self._commits.get(round_index)

    async def get_commit(self, round_index: int) -> Commit:
        """Return the commit of a round that is known to be committed."""
        key = self.get_manifest_location(round_index).key
        return await wait_until_visible(self.client, lambda: self.read_commit(round_index), key)

    async def find_latest_commit(self) -> Commit | None:
        await find_last_record(self.read_commit, self.get_open_round_index())
        return self.latest

    def get_open_round_index(self) -> int:
        """Return the first round that is not known to be committed."""
        return 0 if self.latest is None else self.latest.round_index + 1

    def is_finished(self) -> bool:
        """Return whether the result is known to be committed. `has_succeeded` says if it counts."""
        return self.get_open_round_index() > self.topology.result_round_index

    async def commit(self, manifest: Manifest) -> Commit:
        """Commit `manifest` unless its round is committed, and return the commit that counts."""
        location = self.get_manifest_location(manifest.round_index)
        data = encode_record(manifest)
        if await self.client.create(location, data):
            commit = Commit(*decode_record(data, Manifest, location.key))
            self._add_commit(manifest.round_index, commit)
        return await self.get_commit(manifest.round_index)

    def _add_commit(self, round_index: int, commit: Commit) -> None:
        manifest = commit.manifest
        parent, child = self._commits.get(round_index - 1), self._commits.get(round_index + 1)
        if (
            (manifest.run_id, manifest.round_index) != (self.spec.run_id, round_index)
            or (round_index == 0 and manifest.parent_digest != self.spec_digest)
            or (parent is not None and manifest.parent_digest != parent.digest)
            or (child is not None and child.manifest.parent_digest != commit.digest)
        ):
            raise CorruptObjectError(f"the manifest of round {round_index} breaks the chain")
        self._commits[round_index] = commit
        if round_index >= self.get_open_round_index():
            self.latest = commit


async def read_run(client: StoreClient, buckets: Sequence[str], run_id: str) -> Run | None:
    record = await read_record_with_digest(client, KeyLayout(run_id, buckets).spec, RunSpec)
    return None if record is None else Run(client, *record)


async def open_run(client: StoreClient, buckets: Sequence[str], run_id: str) -> Run:
    run = await read_run(client, buckets, run_id)
    if run is None:
        raise InvalidJobError(f"bucket {buckets[0]} has no run {run_id}: see `scatterfit list`")
    return run


async def create_run(client: StoreClient, spec: RunSpec) -> Run:
    """Store `spec`. Its run id must be new."""
    keys = KeyLayout(spec.run_id, spec.buckets)
    data = encode_record(spec)
    run = Run(client, *decode_record(data, RunSpec, keys.spec.key))
    await client.create(keys.spec, data)
    stored = await wait_until_visible(
        client, lambda: read_run(client, spec.buckets, spec.run_id), keys.spec.key
    )
    if stored.spec_digest != run.spec_digest:
        raise InvalidJobError(f"run {spec.run_id} already exists")
    return run
