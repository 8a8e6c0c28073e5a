"""The entries that an operator adds to a registry: rollbacks and manual promotions."""

from collections.abc import Awaitable, Callable, Sequence

from msgspec.structs import replace

from scatterfit.errors import InvalidJobError
from scatterfit.nightly.missing_entries import restore_missing_entries
from scatterfit.nightly.model_pins import open_retained_model, pin_model
from scatterfit.nightly.promotion import describe_model
from scatterfit.nightly.redundancy import restore_recent_models
from scatterfit.nightly.registry import DamagedEntry, Registry, RegistryEntry
from scatterfit.nightly.verdicts import Promotion
from scatterfit.protocol.model_copies import copy_model, read_model
from scatterfit.protocol.records import encode_record
from scatterfit.protocol.run import Run
from scatterfit.storage.client import StoreClient


async def roll_back_registry(
    client: StoreClient, buckets: Sequence[str], name: str, number: int | None
) -> RegistryEntry:
    """Serve model `number`, by default the one before the served model in its lineage.

    The model is chosen once, so callers that race from the same entry go back one step in all.
    """
    registry = Registry(client, buckets, name)
    if number is None:
        number = await _find_previous_number(registry, name)
    entry = await registry.select_entry(number)
    retain_model = await _restore_model(client, buckets, name, entry.run_id)
    await restore_missing_entries(client, buckets, name, reserves_numbers=True)
    await restore_recent_models(client, buckets, name, is_best_effort=True)
    return await registry.serve_model(
        replace(entry, restored_number=entry.restored_number or entry.number), retain_model
    )


async def promote_manually(run: Run, outcome: Promotion, now: float) -> RegistryEntry:
    """Serve the model of `run`, whatever the gate's `outcome` is. This may be repeated."""
    buckets = run.spec.buckets
    retain_model = await _restore_model(run.client, buckets, run.spec.job.name, run.spec.run_id)
    await restore_missing_entries(run.client, buckets, run.spec.job.name)
    await restore_recent_models(run.client, buckets, run.spec.job.name)
    await run.client.create(run.keys.manual_request, b"")
    registry = Registry(run.client, buckets, run.spec.job.name)
    entry = await describe_model(run, 0, outcome)
    entry = await registry.serve_model(replace(entry, is_manual=True), retain_model)
    if not outcome.is_promoted:
        record = replace(
            outcome, is_promoted=True, is_manual=True, model_number=entry.number, time=now
        )
        await run.client.put(run.keys.manual_promotion, encode_record(record))
    return entry


async def _find_previous_number(registry: Registry, name: str) -> int:
    """Skip the entries that have the served model, as those of a repeated night do."""
    served = await registry.select_entry(None)
    previous = await registry.find_latest(
        served.number,
        lambda entry: isinstance(entry, DamagedEntry) or entry.model_digest != served.model_digest,
    )
    if previous is None:
        raise InvalidJobError(f"model {served.number} of job {name} has no previous model")
    return previous.number


async def _restore_model(
    client: StoreClient, buckets: Sequence[str], name: str, run_id: str
) -> Callable[[int], Awaitable[None]]:
    """Raise `CorruptObjectError` for a damaged model, so that no entry names it.

    The result repeats that for an entry's number beyond the pin, as after a pause of this process.
    """
    max_number = 0

    async def retain_model(number: int) -> None:
        nonlocal max_number
        if number > max_number:
            registry = Registry(client, buckets, name)
            max_number = await pin_model(client, buckets[0], registry, run_id)
            await read_model(await open_retained_model(client, buckets, run_id), copy_model, [])

    await retain_model(1)
    return retain_model
