"""Gives a registry's recent models both copies again, before any new entry."""

import logging
from collections.abc import Sequence
from contextlib import suppress

from scatterfit.core.concurrency import map_concurrently
from scatterfit.errors import (
    BucketNotFoundError,
    CorruptObjectError,
    InvalidJobError,
    ObjectMissingError,
    StoreError,
)
from scatterfit.nightly.registry import Registry
from scatterfit.protocol.model_copies import copy_model, open_model, read_model
from scatterfit.protocol.run import Run
from scatterfit.storage.client import StoreClient

RESTORED_MODEL_COUNT = 7

_logger = logging.getLogger(__name__)


async def restore_recent_models(
    client: StoreClient, buckets: Sequence[str], name: str, is_best_effort: bool = False
) -> None:
    """Copy what a lost bucket has removed, or an earlier release has left only in a run.

    A model that is lost or deleted is skipped, and so is one that fails in a removed bucket, or
    with `is_best_effort` in any bucket. One model at a time bounds the memory.
    """
    for run_id in await _list_recent_run_ids(Registry(client, buckets, name)):
        has_removed_bucket = False
        try:
            with suppress(CorruptObjectError, InvalidJobError, ObjectMissingError):
                model = await open_model(client, buckets, run_id)
                has_removed_bucket = not set(model.spec.buckets).issubset(buckets)
                await read_model(model, _copy_missing_objects, [])
        except StoreError as error:
            if not (is_best_effort or has_removed_bucket or isinstance(error, BucketNotFoundError)):
                raise
            _logger.warning("note: cannot restore the copies of run %s: %s", run_id, error)


async def _list_recent_run_ids(registry: Registry) -> list[str]:
    """`registry rollback` can serve an undone model again, so the lineage is not enough."""
    last_number = await registry.find_last_number()
    last_numbers = range(last_number, 0, -1)[:RESTORED_MODEL_COUNT]
    entries = [
        *await map_concurrently(registry.read_entry, last_numbers),
        *await registry.list_recent_entries(last_number, RESTORED_MODEL_COUNT),
        *await registry.list_last_promotions(last_number, RESTORED_MODEL_COUNT),
    ]
    return list(dict.fromkeys(filter(None, map(registry.get_run_id, entries))))


async def _copy_missing_objects(model: Run) -> None:
    await copy_model(model, [] if model.is_copy else None)
