"""The registry's copy of a run's final model, which outlives the run.

A copy has the run's keys under `MODEL_ROOT`, and opens as a `Run`. It holds only the spec, the
last version and the result. The spec is written last, so a copy that opens is complete.
"""

from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

from scatterfit.core.concurrency import gather, map_concurrently
from scatterfit.errors import CorruptObjectError, ObjectMissingError
from scatterfit.protocol.backups import read_either_copy
from scatterfit.protocol.keys import MODEL_ROOT, RecordCopies
from scatterfit.protocol.manifest import Manifest
from scatterfit.protocol.records import Record
from scatterfit.protocol.run import Run, open_run, read_run
from scatterfit.protocol.sections import Payloads, encode_object
from scatterfit.protocol.spec import RunSpec
from scatterfit.protocol.topology import Step, Task
from scatterfit.protocol.versions import Version, open_version
from scatterfit.storage.client import StoreClient

Result = TypeVar("Result")


async def copy_model(run: Run) -> None:
    """Copy the model of a run that has succeeded. Callers may race, die and repeat this.

    Every slice is verified on the way, so a damaged model raises `CorruptObjectError`.
    """
    client = run.client
    copy = Run(client, run.spec, run.spec_digest, MODEL_ROOT)
    if await client.head(copy.keys.spec):
        return
    version_number = run.spec.round_count
    # The headers of a version's slices name the manifest of the previous version.
    for index in range(version_number - 1, run.topology.result_round_index + 1):
        await _copy_record(
            client, run.get_manifest_copies(index), copy.get_manifest_copies(index), Manifest
        )
    source = await open_version(run, version_number)
    target = await open_version(copy, version_number)
    await map_concurrently(lambda index: _copy_slice(source, target, index), run.topology.shards)
    await _copy_record(client, run.keys.spec_copies, copy.keys.spec_copies, RunSpec)


async def _copy_record(
    client: StoreClient, source: RecordCopies, target: RecordCopies, record_type: type[Record]
) -> None:
    """Keep the stored bytes, because other objects name the record by its checksum."""
    stored = await read_either_copy(client, source, record_type)
    if stored is None:
        raise CorruptObjectError(f"{source.primary.key} is missing")
    await gather(client.create(location, stored.data) for location in target)


async def _copy_slice(source: Version, target: Version, slice_index: int) -> None:
    sections = await source.read_slice(slice_index, source.expected_slice_size)
    header = sections[0].header
    outputs = target.outputs
    task = Task(target.manifest.round_index, Step.SLICE, slice_index)
    data = encode_object(
        outputs.get_identity(task),
        header.coverage,
        header.payload_sizes,
        Payloads([section.payload for section in sections]),
        outputs.get_slot_sizes(task),
    )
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


async def read_model(model: Run, read: Callable[[Run], Awaitable[Result]]) -> Result:
    """Apply `read` to a result of `open_model`. While the run exists, it backs up its copy."""
    try:
        return await read(model)
    except (CorruptObjectError, ObjectMissingError):
        spec = model.spec
        if model.is_copy and (run := await read_run(model.client, spec.buckets, spec.run_id)):
            return await read(run)
        raise
