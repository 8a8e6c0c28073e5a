"""The entries that an operator adds to a registry: rollbacks and manual promotions."""

from collections.abc import Sequence

from msgspec.structs import replace

from scatterfit.core.concurrency import map_concurrently
from scatterfit.errors import InvalidJobError
from scatterfit.nightly.promotion import Promotion, describe_model
from scatterfit.nightly.registry import Registry, RegistryEntry
from scatterfit.protocol.model_copies import copy_model, open_model, read_model
from scatterfit.protocol.records import encode_record
from scatterfit.protocol.run import Run
from scatterfit.protocol.versions import open_version
from scatterfit.storage.client import StoreClient


async def roll_back_registry(
    client: StoreClient, buckets: Sequence[str], name: str, number: int | None
) -> RegistryEntry:
    """Serve model `number`, by default the one before the served model in its lineage.

    The model is chosen once, so callers that race from the same entry go back one step in all.
    """
    registry = Registry(client, buckets[0], name)
    if number is None:
        served = await registry.select_entry(None)
        number = (served.restored_number or served.number) - 1
        if not number:
            raise InvalidJobError(f"model {served.number} of job {name} has no previous model")
    entry = await registry.select_entry(number)
    await read_model(await open_model(client, buckets, entry.run_id), _verify_and_copy_model)
    return await registry.serve_model(
        replace(entry, restored_number=entry.restored_number or entry.number)
    )


async def promote_manually(run: Run, outcome: Promotion, now: float) -> RegistryEntry:
    """Serve the model of `run`, whatever the gate's `outcome` is. This may be repeated."""
    buckets = run.spec.buckets
    await read_model(await open_model(run.client, buckets, run.spec.run_id), _verify_and_copy_model)
    registry = Registry(run.client, buckets[0], run.spec.job.name)
    entry = await registry.serve_model(replace(await describe_model(run, 0), is_manual=True))
    if not outcome.is_promoted:
        record = replace(
            outcome, is_promoted=True, is_manual=True, model_number=entry.number, time=now
        )
        await run.client.put(run.keys.manual_promotion, encode_record(record))
    return entry


async def _verify_and_copy_model(model: Run) -> None:
    """Raise `CorruptObjectError` for a damaged model, so that no entry names it."""
    version = await open_version(model, model.spec.round_count)

    async def verify_slice(index: int) -> None:
        await version.read_slice(index, version.expected_slice_size)

    await map_concurrently(verify_slice, model.topology.shards)
    await copy_model(model)
