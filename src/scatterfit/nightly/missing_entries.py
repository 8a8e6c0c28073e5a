"""Restores the last entries of a registry that a backup copied before their runs."""

import re
from collections.abc import Sequence

from msgspec.structs import replace

from scatterfit.errors import CorruptObjectError, InvalidJobError, ObjectMissingError, RepairError
from scatterfit.nightly.promotion import describe_model
from scatterfit.nightly.registry import PrecedingEntries, Registry, RegistryEntry
from scatterfit.nightly.reported_numbers import list_indexed_run_ids, read_reported_runs
from scatterfit.nightly.verdicts import open_registry, read_unregistered_promotion
from scatterfit.protocol.backups import read_intact_copy
from scatterfit.protocol.keys import RUN_ID_PATTERN, RUN_ROOT, KeyLayout
from scatterfit.protocol.model_copies import copy_model
from scatterfit.protocol.run import Run, open_run
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location


async def restore_missing_entries(
    client: StoreClient, buckets: Sequence[str], name: str, reserves_numbers: bool = False
) -> int:
    """Create the entry of each run that was promoted under a number after the registry's last.

    An incomplete run raises `RepairError`. With `reserves_numbers`, it gets a damaged entry
    instead, and the caller must append an intact one. Returns the last number.
    """
    registry = Registry(client, buckets, name)
    last_number = await registry.find_last_number()
    unmarked_run_ids = await _list_all_run_ids(client, buckets[0]) - registry.list_marked_run_ids()
    if run_ids := await read_reported_runs(client, buckets[0], name, unmarked_run_ids):
        last_number = await registry.find_last_number()  # An outcome follows its entry.
    for number in sorted(number for number in run_ids if number > last_number):
        run_id = run_ids[number]
        for entry in await _read_preceding_entries(client, KeyLayout(run_id, buckets)):
            await registry.recreate_entry(entry)
            last_number = entry.number
        try:
            run = await open_run(client, buckets, run_id)
            await client.create(run.keys.index_marker, b"")
            await copy_model(run)
            await restore_run_entry(run)
        except (CorruptObjectError, InvalidJobError, ObjectMissingError) as error:
            if not reserves_numbers:
                raise RepairError(
                    f"run {run_id} was promoted as model {number}, but the registry lacks that "
                    f"entry, and the run is incomplete: {error}. Resume the run, or discard its "
                    f"model with `scatterfit registry rollback {name} --number {last_number}`"
                ) from None
            await registry.reserve_number(number, run_id)
        last_number = number
    return last_number


async def restore_run_entry(run: Run) -> None:
    """Create the entry of a promoted run that none names. The registry has a copy of its model."""
    if outcome := await read_unregistered_promotion(run):
        assert outcome.model_number is not None
        entry = await describe_model(run, outcome.model_number, outcome)
        registry = open_registry(run)
        for preceding_entry in await _read_preceding_entries(run.client, run.keys):
            await registry.recreate_entry(preceding_entry)
        await registry.recreate_entry(replace(entry, is_manual=outcome.is_manual))


async def _read_preceding_entries(client: StoreClient, keys: KeyLayout) -> list[RegistryEntry]:
    stored = await read_intact_copy(client, keys.preceding_entries, PrecedingEntries)
    return stored.record.entries if stored else []


async def _list_all_run_ids(client: StoreClient, bucket: str) -> set[str]:
    """A backup may have copied the index before a run started."""
    names = await client.list_directories(Location(bucket, RUN_ROOT))
    run_ids = {name for name in names if re.fullmatch(RUN_ID_PATTERN, name)}
    return run_ids | await list_indexed_run_ids(client, bucket)
