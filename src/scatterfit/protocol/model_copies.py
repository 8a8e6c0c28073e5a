"""The registry's copy of a run's final model, which outlives the run.

A copy has the run's keys under `MODEL_ROOT`, and opens as a `Run`. It holds only the spec, the
last version and the result. The spec is written last, so a copy that opens is complete.
"""

import logging
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from typing import TypeVar

from scatterfit.core.concurrency import map_concurrently
from scatterfit.errors import CorruptObjectError, InvalidJobError, ObjectMissingError, StoreError
from scatterfit.protocol.backups import create_missing_copies, read_either_copy
from scatterfit.protocol.keys import MODEL_ROOT, RecordCopies
from scatterfit.protocol.manifest import Manifest
from scatterfit.protocol.outputs import check_digest
from scatterfit.protocol.records import Record
from scatterfit.protocol.run import Run, open_run, read_run
from scatterfit.protocol.sections import Payloads, encode_object
from scatterfit.protocol.spec import RunSpec
from scatterfit.protocol.topology import Step, Task
from scatterfit.protocol.versions import Version, open_version
from scatterfit.protocol.visibility import wait_briefly
from scatterfit.storage.client import StoreClient

Result = TypeVar("Result")

_logger = logging.getLogger(__name__)


def get_model_copy(run: Run) -> Run:
    """Return a view of the copy of `run`, whether or not the copy exists."""
    return Run(run.client, run.spec, run.spec_digest, MODEL_ROOT)


async def copy_model(run: Run, slice_indices: Sequence[int] | None = None) -> None:
    """Write each object of the copy that is missing or corrupt. Callers may race, die and repeat.

    `run` has succeeded, or is the copy itself. An object that is intact in neither raises
    `CorruptObjectError`. `slice_indices` limits the slices that are checked.
    """
    client = run.client
    copy = get_model_copy(run)
    version_number = run.spec.round_count
    # The headers of a version's slices name the manifest of the previous version.
    for index in range(version_number - 1, run.topology.result_round_index + 1):
        await _copy_record(
            client, run.get_manifest_copies(index), copy.get_manifest_copies(index), Manifest
        )
    source = await open_version(run, version_number)
    target = await open_version(copy, version_number)
    indices = run.topology.shards if slice_indices is None else slice_indices
    await map_concurrently(lambda index: _copy_slice(source, target, index), indices)
    await _copy_record(client, run.keys.spec_copies, copy.keys.spec_copies, RunSpec)


async def _copy_record(
    client: StoreClient, source: RecordCopies, target: RecordCopies, record_type: type[Record]
) -> None:
    """Keep the stored bytes, because other objects name the record by its checksum."""
    stored = await wait_briefly(lambda: read_either_copy(client, source, record_type))
    if stored is None:
        raise CorruptObjectError(f"{source.primary.key} is missing")
    await create_missing_copies(client, target, record_type, stored.data)


async def _copy_slice(source: Version, target: Version, slice_index: int) -> None:
    outputs = target.outputs
    task = Task(target.manifest.round_index, Step.SLICE, slice_index)
    is_corrupt = False
    try:
        if sections := await outputs.read_object(task, target.expected_slice_size):
            check_digest(sections[0], target.manifest.slice_digests[slice_index])
            return
    except CorruptObjectError:
        is_corrupt = True
    sections = await source.read_slice(slice_index, source.expected_slice_size)
    header = sections[0].header
    data = encode_object(
        outputs.get_identity(task),
        header.coverage,
        header.payload_sizes,
        Payloads([section.payload for section in sections]),
        outputs.get_slot_sizes(task),
    )
    if is_corrupt:  # The manifest fixes the payloads, so a late write cannot change the model.
        await outputs.run.client.put(outputs.get_location(task), b"".join(data))
    else:
        await outputs.run.client.create(outputs.get_location(task), data)


async def open_model(client: StoreClient, buckets: Sequence[str], run_id: str) -> Run:
    """Return the copy of a run's model, or the run itself if no copy opens."""
    try:
        copy = await read_run(client, buckets, run_id, MODEL_ROOT)
    except CorruptObjectError:
        if run := await read_run(client, buckets, run_id):
            return run
        raise
    return copy or await open_run(client, buckets, run_id)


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
    """Apply `read` to a result of `open_model`. While the run exists, it repairs its copy.

    `slice_indices` are the slices that `read` uses, by default all.
    """
    spec = model.spec
    try:
        return await read(model)
    except (CorruptObjectError, ObjectMissingError):
        if not (model.is_copy and (run := await read_run(model.client, spec.buckets, spec.run_id))):
            raise
    result = await read(run)
    try:
        await copy_model(run, slice_indices)
    except (CorruptObjectError, StoreError) as error:  # A server may lack write access.
        _logger.warning("note: the registry's copy of run %s stays damaged: %s", spec.run_id, error)
    return result
