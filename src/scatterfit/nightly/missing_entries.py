"""Restores the last entries of a registry that a backup copied before their runs."""

from collections.abc import Sequence

from msgspec.structs import replace

from scatterfit.errors import CorruptObjectError, InvalidJobError, ObjectMissingError, RepairError
from scatterfit.nightly.promotion import describe_model
from scatterfit.nightly.registry import Registry
from scatterfit.nightly.verdicts import open_registry, read_unregistered_promotion
from scatterfit.protocol.model_copies import copy_model
from scatterfit.protocol.run import Run, open_run
from scatterfit.storage.client import StoreClient


async def restore_missing_entries(
    client: StoreClient, buckets: Sequence[str], name: str, reserves_numbers: bool = False
) -> None:
    """Create the entry of each run that was promoted under a number after the registry's last.

    An incomplete run raises `RepairError`. With `reserves_numbers`, it gets a damaged entry
    instead, and the caller must append an intact one.
    """
    registry = Registry(client, buckets[0], name)
    run_ids = await registry.read_reported_runs()  # First, because an outcome follows its entry.
    last_number = await registry.find_last_number()
    for number in sorted(number for number in run_ids if number > last_number):
        run_id = run_ids[number]
        try:
            run = await open_run(client, buckets, run_id)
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


async def restore_run_entry(run: Run) -> None:
    """Create the entry of a promoted run that none names. The registry has a copy of its model."""
    if outcome := await read_unregistered_promotion(run):
        assert outcome.model_number is not None
        entry = await describe_model(run, outcome.model_number)
        await open_registry(run).recreate_entry(replace(entry, is_manual=outcome.is_manual))
