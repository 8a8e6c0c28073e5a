"""The registry's copy of a run's final model, which outlives the run.

A copy has the run's keys under `MODEL_ROOT`, and opens as a `Run`. It holds only the spec, the
last version and the result. The spec is written last, so a copy that opens is complete.

With several buckets, a second copy, the *mirror*, has each of these keys in the next bucket. The
loss of a bucket damages both copies, so each reads the slices that it lacks from the other.
"""

import logging
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from itertools import permutations
from operator import methodcaller
from typing import TypeVar

import msgspec

from scatterfit.core.concurrency import gather, map_concurrently
from scatterfit.errors import (
    BucketNotFoundError,
    CorruptObjectError,
    DamagedVersionError,
    InvalidJobError,
    ObjectMissingError,
    StoreError,
)
from scatterfit.protocol.backups import (
    StoredRecord,
    create_missing_copies,
    find_intact_copy,
)
from scatterfit.protocol.keys import MODEL_ROOT, KeyLayout, RecordCopies
from scatterfit.protocol.outputs import check_digest
from scatterfit.protocol.records import encode_record
from scatterfit.protocol.relocation import relocate_spec, remove_added_bucket
from scatterfit.protocol.run import Run, open_run, read_run
from scatterfit.protocol.sections import Payloads, encode_object
from scatterfit.protocol.spec import RunSpec
from scatterfit.protocol.topology import Step, Task
from scatterfit.protocol.versions import Version, open_version
from scatterfit.protocol.visibility import wait_briefly
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location

Result = TypeVar("Result")

MAX_TRANSFERRED_BYTES = 256 * 2**20
"""The size of the slices that are checked or copied concurrently."""
MAX_LOCALLY_CHECKED_BYTES = 2**30
"""One function reads or copies all slices of a version only up to this size."""

_logger = logging.getLogger(__name__)


class AnyRecord(msgspec.Struct):
    """Records are copied as bytes, because other objects name them by their checksums."""


def list_model_copies(run: Run) -> list[Run]:
    """Return views of the copy of `run` and of its mirror, which need not exist.

    Each view reads only its own objects.
    """
    spec = run.spec
    copies = []
    for offset in range(min(2, len(spec.buckets))):
        copy = Run(run.client, spec, run.spec_digest, MODEL_ROOT)
        buckets = spec.list_model_buckets(offset)
        copy.keys = KeyLayout(spec.run_id, buckets, spec.shard_count, MODEL_ROOT)
        copies.append(copy)
    return copies


def _list_linked_copies(run: Run) -> list[Run]:
    copies = list_model_copies(run)
    for copy, other_copy in permutations(copies, 2):
        copy.other_copy = other_copy
    return copies


async def copy_model(run: Run, slice_indices: Sequence[int] | None = None) -> None:
    """Write each object of the copies that is missing or corrupt. Callers may race, die and repeat.

    `run` has succeeded, or is a copy itself. An object that is intact nowhere raises
    `CorruptObjectError`. `slice_indices` limits the slices that are checked. If it is empty, they
    are those that the listing of a copy lacks.
    """
    if not run.is_copy:
        await _complete_spec(run)
    targets = list_model_copies(run)
    runs = targets if run.is_copy else [run, *targets]
    await copy_slices(
        run, run.list_unconfirmed_slices() if slice_indices is None else slice_indices
    )
    for holder in runs:  # Only some runs have this record.
        if chain := await find_intact_copy(run.client, holder.keys.chain_copies, AnyRecord):
            await _create_records(targets, lambda target: target.keys.chain_copies, chain.data)
            break
    if run.spec.is_restarted:  # The copy lacks the commit that has revised the stored spec.
        data = encode_record(remove_added_bucket(run.spec))
        await _create_records(targets, lambda copy: copy.keys.spec_copies, data)
    else:
        await _copy_record(run, lambda holder: holder.keys.spec_copies)


async def copy_slices(run: Run, slice_indices: Sequence[int]) -> None:
    """Like `copy_model`, but only for these slices and the manifests that name their keys."""
    # The headers of a version's slices name the manifest of the previous version.
    round_indices = range(run.spec.round_count - 1, run.topology.result_round_index + 1)
    await gather(_copy_record(run, methodcaller("get_manifest_copies", i)) for i in round_indices)
    targets = list_model_copies(run)
    source = await open_version(targets[0] if run.is_copy else run, run.spec.round_count)
    versions = await gather(open_version(target, run.spec.round_count) for target in targets)
    await map_concurrently(
        lambda index: _copy_slice(source, versions, index),
        slice_indices or await _list_missing_slices(versions),
        get_slice_concurrency(source),
    )


async def check_slices(run: Run, slice_indices: Sequence[int]) -> None:
    """Raise `CorruptObjectError` if one of these slices of the final version is damaged."""
    version = await open_version(run, run.spec.round_count)

    async def check_slice(index: int) -> None:
        await version.read_slice(index)

    await map_concurrently(check_slice, slice_indices, get_slice_concurrency(version))


def get_slice_concurrency(version: Version) -> int:
    """Return how many whole slices of `version` may be in memory at a time."""
    return min(32, max(1, MAX_TRANSFERRED_BYTES // max(1, version.expected_slice_size)))


async def _copy_record(run: Run, get_copies: Callable[[Run], RecordCopies]) -> None:
    targets = list_model_copies(run)
    sources = targets if run.is_copy else [run, *targets]
    stored = await _read_any_copy(run.client, list(map(get_copies, sources)))
    await _create_records(targets, get_copies, stored.data)


async def _read_any_copy(
    client: StoreClient, sources: Sequence[RecordCopies]
) -> StoredRecord[AnyRecord]:
    async def read_once() -> StoredRecord[AnyRecord] | None:
        for copies in sources:
            if stored := await find_intact_copy(client, copies, AnyRecord):
                return stored
        return None

    if stored := await wait_briefly(read_once):
        return stored
    raise CorruptObjectError(f"{sources[0].primary.key} is missing or corrupt")


async def _create_records(
    targets: Sequence[Run], get_copies: Callable[[Run], RecordCopies], data: bytes
) -> None:
    await gather(
        create_missing_copies(target.client, get_copies(target), AnyRecord, data)
        for target in targets
    )


async def _list_missing_slices(versions: Sequence[Version]) -> list[int]:
    copy = versions[0].outputs.run
    layouts = (version.outputs.run.keys for version in versions)
    prefixes = sorted({p for keys in layouts for p in keys.list_striped_prefixes("versions")})
    listings = await map_concurrently(copy.client.list_objects, prefixes)
    locations = {
        Location(prefix.bucket, info.key)
        for prefix, listing in zip(prefixes, listings, strict=True)
        for info in listing
    }
    tasks = (Task(copy.spec.round_count, Step.SLICE, index) for index in copy.topology.shards)
    return [
        task.shard_index
        for task in tasks
        if any(version.outputs.get_location(task) not in locations for version in versions)
    ]


async def _has_slice(version: Version, task: Task) -> bool:
    """Raises `CorruptObjectError` if the slice is corrupt. Returning frees it for the next read."""
    if sections := await version.read_whole_slice(version.outputs, task):
        check_digest(sections[0], version.manifest.slice_digests[task.shard_index])
    return bool(sections)


async def _copy_slice(source: Version, targets: Sequence[Version], slice_index: int) -> None:
    outputs = source.outputs
    client = outputs.run.client
    task = Task(source.manifest.round_index, Step.SLICE, slice_index)
    missing_locations = []
    corrupt_locations = []
    for target in targets:
        try:
            if await _has_slice(target, task):
                source = target
            else:
                missing_locations.append(target.outputs.get_location(task))
        except CorruptObjectError:
            corrupt_locations.append(target.outputs.get_location(task))
    if not (missing_locations or corrupt_locations):
        return
    sections = await source.read_slice(slice_index)
    header = sections[0].header
    data = encode_object(
        outputs.get_identity(task),
        header.coverage,
        header.payload_sizes,
        Payloads([section.payload for section in sections]),
        outputs.get_slot_sizes(task),
    )
    await gather(client.create(location, data) for location in missing_locations)
    # The manifest fixes the payloads, so a late write cannot change the model.
    await gather(client.put(location, b"".join(data)) for location in corrupt_locations)


async def read_model_copy(client: StoreClient, buckets: Sequence[str], run_id: str) -> Run | None:
    """Return the copy of a run's model, or else its mirror, or None if neither exists."""
    try:
        copy = await read_run(client, buckets, run_id, MODEL_ROOT)
    except CorruptObjectError:
        if mirror := await _read_mirror(client, buckets, run_id):
            return mirror
        raise
    return _list_linked_copies(copy)[0] if copy else await _read_mirror(client, buckets, run_id)


async def _read_mirror(client: StoreClient, buckets: Sequence[str], run_id: str) -> Run | None:
    if len(buckets) == 1:
        return None
    keys = KeyLayout(run_id, buckets[1:], root=MODEL_ROOT)
    with suppress(BucketNotFoundError):
        if stored := await find_intact_copy(client, keys.spec_copies, RunSpec):
            spec = await relocate_spec(client, stored.record, buckets, keys.prefix)
            return _list_linked_copies(Run(client, spec, stored.checksum))[-1]
    return None


async def open_model(client: StoreClient, buckets: Sequence[str], run_id: str) -> Run:
    """Return a copy of a run's model, or the run itself if no copy opens."""
    try:
        copy = await read_model_copy(client, buckets, run_id)
    except CorruptObjectError:
        if (copy := await read_run(client, buckets, run_id)) is None:
            raise
    model = copy or await open_run(client, buckets, run_id)
    with suppress(CorruptObjectError):  # The caller reports a run that has no result.
        await _complete_spec(model)
    return model


async def _complete_spec(model: Run) -> None:
    """Learn from the result how stages have revised the spec. A copy's spec has any restart."""
    if not model.topology.has_initial_stage or (model.spec.stages and not model.is_copy):
        await model.get_result()


async def open_promoted_model(client: StoreClient, buckets: Sequence[str], run_id: str) -> Run:
    """Like `open_model`, for a run that a registry entry names, and whose 404 may thus be brief."""

    async def open_once() -> Run | None:
        with suppress(InvalidJobError):
            return await open_model(client, buckets, run_id)
        return None

    return await wait_briefly(open_once) or await open_model(client, buckets, run_id)


async def read_model(
    model: Run,
    read: Callable[[Run], Awaitable[Result]],
    slice_indices: Sequence[int] | None = None,
) -> Result:
    """Apply `read` to a result of `open_model`. The other copy or the run repairs a damaged one.

    `slice_indices` are the slices that `read` uses, by default all.
    """
    try:
        await _complete_spec(model)
        result, source = await read(model), model
        # All workers of a warm start find the same slices missing, so they leave that to the gate.
        if not model.damaged_slice_indices or slice_indices is not None:
            return result
    except (CorruptObjectError, ObjectMissingError) as damage:
        result, source = await _read_other_source(model, read, damage)
    try:
        if slice_indices is None and await _is_large(source):
            await copy_model(source, [])
            slice_indices = sorted(model.damaged_slice_indices)
        await copy_model(source, slice_indices)
    except (CorruptObjectError, StoreError) as error:  # A server may lack write access.
        run_id = model.spec.run_id
        _logger.warning("note: the registry's copy of run %s stays damaged: %s", run_id, error)
    return result


async def _is_large(run: Run) -> bool:
    version = await open_version(run, run.spec.round_count)
    return version.expected_slice_size * run.spec.shard_count > MAX_LOCALLY_CHECKED_BYTES


async def _read_other_source(
    model: Run, read: Callable[[Run], Awaitable[Result]], damage: Exception
) -> tuple[Result, Run]:
    """Return the result of `read` and the copy or run that gave it, or raise `damage` again."""
    # A read of a slice has already tried the other copy, but a read of a manifest has not.
    if model.other_copy is not None and not isinstance(damage, DamagedVersionError):
        with suppress(CorruptObjectError, ObjectMissingError):
            return await read(model.other_copy), model.other_copy
    spec = model.spec
    if model.is_copy and (run := await read_run(model.client, spec.buckets, spec.run_id)):
        await _complete_spec(run)
        return await read(run), run
    raise damage
