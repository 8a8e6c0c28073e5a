"""Deletes the models and runs beyond `registry.keep_count`. Entries and their numbers stay."""

import logging
import re
from collections.abc import Sequence
from contextlib import suppress

from msgspec.structs import replace

from scatterfit.config.job import describe_settings
from scatterfit.config.nightly import get_instant
from scatterfit.core.concurrency import map_concurrently
from scatterfit.errors import CorruptObjectError, InvalidJobError, ObjectMissingError, StoreError
from scatterfit.fleet.watchdog import list_active_runs
from scatterfit.nightly.chain import Chain
from scatterfit.nightly.chain_storage import read_chain
from scatterfit.nightly.model_pins import expire_model, get_marker_prefix
from scatterfit.nightly.registry import DamagedEntry, Registry, RegistryEntry
from scatterfit.protocol.backups import create_missing_copies
from scatterfit.protocol.keys import MODEL_ROOT, RUN_ID_PATTERN, RUN_ROOT, KeyLayout
from scatterfit.protocol.model_copies import list_model_copies, open_model, read_model_copy
from scatterfit.protocol.records import encode_record
from scatterfit.protocol.run import Run, read_run
from scatterfit.protocol.spec import RunSpec
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location, confirm_listings

RUN_CONCURRENCY = 4

_logger = logging.getLogger(__name__)


async def apply_retention(run: Run) -> None:
    """Apply the `registry.keep_count` of `run` if it is served and the newest promoted run.

    A later job may keep more, even if a rollback has undone its model. A failure is only noted.
    """
    spec = run.spec
    if spec.job.registry is None or (keep_count := spec.job.registry.keep_count) is None:
        return
    try:
        registry = Registry(run.client, spec.buckets, spec.job.name)
        served = await registry.select_entry(None)
        # Apart from its random suffix, a run's id sorts by the time of its submission.
        has_later_run = any(
            run_id.rpartition("-")[0] > spec.run_id.rpartition("-")[0]
            for run_id in registry.list_marked_run_ids()
        )
        if served.run_id == spec.run_id and not has_later_run:
            await delete_expired_runs(
                run.client, spec.buckets, spec.job.name, keep_count, spec.run_id
            )
    except (CorruptObjectError, InvalidJobError, StoreError) as error:
        _logger.warning("note: registry.keep_count waits for the next promotion: %s", error)


async def delete_expired_runs(
    client: StoreClient,
    buckets: Sequence[str],
    name: str,
    keep_count: int,
    caller_run_id: str | None = None,
) -> None:
    """Delete the runs of job `name` that its registry no longer needs, with their models.

    Callers may race and die. The next call deletes what is left. `caller_run_id` is spared, even
    if a rollback has undone it meanwhile.
    """
    # First, because a run stays active until it has its entry.
    with confirm_listings():
        active_ids = await list_active_runs(client, buckets)
    specs = await map_concurrently(lambda id_: _read_spec(client, buckets, id_), active_ids)
    base_ids = {spec.job.warm_start_run for spec in specs if spec}
    registry = Registry(client, buckets, name)
    last_number = await registry.find_last_number()
    if not (kept_ids := await _list_kept_runs(registry, last_number, keep_count)):
        return
    base_ids |= await _list_served_bases(registry, last_number)
    own_specs = [spec for spec in specs if spec and spec.job.name == name]
    unseen_ids = await _list_unseen_runs(registry, last_number, own_specs)

    async def delete_if_expired(run_id: str) -> None:
        spec = await _read_spec(client, buckets, run_id)
        is_own = run_id in promoted_ids or (spec is not None and spec.job.registry is not None)
        if is_own and await expire_model(client, buckets[0], run_id, last_number, promoted_ids):
            all_buckets = dict.fromkeys([*buckets, *(spec.buckets if spec else ())])
            await _delete_run(client, list(all_buckets), run_id)

    promoted_ids = registry.list_marked_run_ids()
    unused_ids = await _list_stored_runs(client, buckets, name) - {
        *kept_ids,
        *active_ids,
        *base_ids,
        *unseen_ids,
        caller_run_id,
    }
    # The ids of one job's runs sort by their time of submission.
    run_ids = sorted(id_ for id_ in unused_ids if id_ in promoted_ids or id_ < min(kept_ids))
    if not run_ids:
        return
    # An expiry is permanent, so a role that may not delete models must fail before it writes one.
    probe_key = f"{get_marker_prefix(run_ids[0])}absent"
    await client.delete(Location(bucket, probe_key) for bucket in buckets)
    for run_id in sorted(kept_ids.union(filter(None, base_ids))):
        await _store_chain_record(client, buckets, run_id)
    await map_concurrently(delete_if_expired, run_ids, RUN_CONCURRENCY)


async def _store_chain_record(client: StoreClient, buckets: Sequence[str], run_id: str) -> None:
    """Give a model without a record, as of an earlier release, what only its ancestors show."""
    if await client.head(KeyLayout(run_id, buckets, root=MODEL_ROOT).chain_copies.primary):
        return
    with suppress(CorruptObjectError, InvalidJobError, ObjectMissingError):  # It is lost already.
        model = await open_model(client, buckets, run_id)
        holders = list_model_copies(model) if model.is_copy else [model]
        locations = [location for holder in holders for location in holder.keys.chain_copies]
        base_id = model.spec.job.warm_start_run
        if base_id and not any(await map_concurrently(client.head, locations)):
            base = await open_model(client, buckets, base_id)
            chain = await read_chain(base, is_finished=model.spec.job.warm_start_version is None)
            data = encode_record(replace(chain, listed_count=0))
            for holder in holders:
                await create_missing_copies(client, holder.keys.chain_copies, Chain, data)


async def add_model_settings(
    client: StoreClient, buckets: Sequence[str], entries: list[RegistryEntry | DamagedEntry]
) -> list[RegistryEntry | DamagedEntry]:
    """Give each entry without `settings` those of its model, if the caller can read that."""

    async def add_settings(entry: RegistryEntry | DamagedEntry) -> RegistryEntry | DamagedEntry:
        if isinstance(entry, RegistryEntry) and not entry.settings and entry.run_id in run_ids:
            with suppress(CorruptObjectError):
                if model := await read_model_copy(client, buckets, entry.run_id):
                    return replace(entry, settings=describe_settings(model.spec.job))
        return entry

    try:
        run_ids = set(await client.list_directories(Location(buckets[0], MODEL_ROOT)))
        return await map_concurrently(add_settings, entries)
    except StoreError:  # A server may have access to the entries alone.
        return entries


async def _list_kept_runs(registry: Registry, last_number: int, keep_count: int) -> set[str]:
    """Return the runs of the last `keep_count` entries, and of as many of the lineage.

    The lineage continues to the target of a rollback, and to the base for the served date.
    """
    kept_ids: set[str | None] = set()
    entries: list[RegistryEntry] = []
    async for entry in registry.iterate_lineage(last_number):
        kept_ids.add(registry.get_run_id(entry))
        entries += [entry] if isinstance(entry, RegistryEntry) else []
        has_previous = any(other.model_digest != entries[0].model_digest for other in entries)
        has_base = any(get_instant(e.run_date) < get_instant(entries[0].run_date) for e in entries)
        if len(kept_ids) >= keep_count and has_previous and has_base:
            break
    last_entries = await map_concurrently(
        registry.read_entry, range(last_number, 0, -1)[:keep_count]
    )
    return set(filter(None, [*kept_ids, *map(registry.get_run_id, last_entries)]))


async def _list_served_bases(registry: Registry, last_number: int) -> set[str | None]:
    """Return the bases of the served date. A concurrent night's is not the model before it."""
    entries: list[RegistryEntry] = []
    async for entry in registry.iterate_lineage(last_number):
        if isinstance(entry, RegistryEntry):
            if entries and entry.run_date != entries[0].run_date:
                break
            entries.append(entry)
    return {entry.warm_start_run for entry in entries}


async def _list_unseen_runs(
    registry: Registry, last_number: int, active_specs: Sequence[RunSpec]
) -> set[str | None]:
    """Return the models that the gate of an active run reads, as its submission has not seen them.

    The gate refuses a run without reading a model of a later date, so such a run retains none.
    """
    run_ids: set[str | None] = set()
    promoted_ids = registry.list_marked_run_ids()
    for spec in active_specs:
        date = spec.job.run_date
        if date is None or spec.last_model_number is None or spec.run_id in promoted_ids:
            continue
        async for entry in registry.iterate_lineage(last_number):
            if entry.number <= spec.last_model_number or (
                isinstance(entry, RegistryEntry) and get_instant(entry.run_date) > get_instant(date)
            ):
                break
            run_ids.add(registry.get_run_id(entry))
    return run_ids


async def _list_stored_runs(client: StoreClient, buckets: Sequence[str], name: str) -> set[str]:
    """Return the runs of job `name` that have objects. The first bucket may have lost its own."""
    prefixes = [Location(bucket, MODEL_ROOT) for bucket in buckets[:2]]
    prefixes.append(Location(buckets[0], RUN_ROOT))
    return {
        run_id
        for listing in await map_concurrently(client.list_directories, prefixes)
        for run_id in listing
        if re.fullmatch(RUN_ID_PATTERN, run_id) and run_id.rsplit("-", 3)[0] == name
    }


async def _read_spec(client: StoreClient, buckets: Sequence[str], run_id: str) -> RunSpec | None:
    with suppress(CorruptObjectError):
        if run := await read_run(client, buckets, run_id):
            return run.spec
    return None


async def _delete_run(client: StoreClient, buckets: Sequence[str], run_id: str) -> None:
    """Readers lose the run and its model first, and a repeated deletion loses them last."""
    run_keys = KeyLayout(run_id, buckets)
    model_keys = KeyLayout(run_id, buckets, root=MODEL_ROOT)
    prefixes = [
        Location(bucket, keys.prefix) for keys in (run_keys, model_keys) for bucket in buckets
    ]
    listings = await map_concurrently(client.list_objects, prefixes)
    model_spec_keys = {location.key for location in model_keys.spec_copies}
    first = [run_keys.index_marker, run_keys.manual_request]
    middle: list[Location] = []
    last: list[Location] = []
    for prefix, listing in zip(prefixes, listings, strict=True):
        for info in listing:
            location = Location(prefix.bucket, info.key)
            if location in run_keys.spec_copies or info.key.startswith(get_marker_prefix(run_id)):
                last.append(location)
            else:
                (first if info.key in model_spec_keys else middle).append(location)
    for locations in (first, middle, last):
        await client.delete(locations)
