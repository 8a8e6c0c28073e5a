"""Orders the deletion of a model against an operator who serves it again, or a warm start from it.

The operator writes a *pin* and then lists, and the deletion writes an *expiry* and then lists, so
at least one sees the other. Both keys end in the registry's last number. A submission writes a
*base pin* in the same way, whose key ends in the id of the new run.
"""

from collections.abc import Sequence
from typing import Literal

from scatterfit.errors import InvalidJobError
from scatterfit.fleet.watchdog import list_active_runs
from scatterfit.nightly.registry import Registry
from scatterfit.protocol.keys import MODEL_ROOT, KeyLayout
from scatterfit.protocol.model_copies import open_promoted_model
from scatterfit.protocol.run import Run
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location, ObjectInfo, confirm_listings

PIN_ENTRY_COUNT = 2
"""A pin lasts for this many new entries, since rivals may take numbers before its writer does."""
BASE_PIN_SECONDS = 24 * 3600
"""A base pin lasts this long if its run does not start, as after a killed submission."""

MarkerKind = Literal["pin", "expiry"]


async def open_retained_model(client: StoreClient, buckets: Sequence[str], run_id: str) -> Run:
    """Like `open_promoted_model`, for any entry that a user names."""
    try:
        return await open_promoted_model(client, buckets, run_id)
    except InvalidJobError:
        raise InvalidJobError(
            f"run {run_id} and its model were deleted, for example by registry.keep_count"
        ) from None


async def pin_model(client: StoreClient, bucket: str, registry: Registry, run_id: str) -> int:
    """Keep the model of `run_id` for a new entry, and return the highest number that it may get.

    Raises `InvalidJobError` if the model has expired.
    """
    last_number = await registry.find_last_number()
    await _create_marker(client, bucket, run_id, "pin", last_number)
    await _check_not_expired(client, bucket, registry, run_id)
    return last_number + PIN_ENTRY_COUNT + 1


async def pin_resumed_run(run: Run) -> None:
    """Keep `run` from a deletion that has listed the active runs before it is active again.

    Raises `InvalidJobError` if the run has expired, or a base that it still needs.
    """
    job, buckets = run.spec.job, run.spec.buckets
    if job.registry:  # A later run of the job may have `keep_count`.
        registry = Registry(run.client, buckets, job.name)
        await pin_model(run.client, buckets[0], registry, run.spec.run_id)
        if job.warm_start_run and not run.is_finished() and not await run.find_latest_checkpoint():
            await pin_base(run.client, buckets, job.warm_start_run, run.spec.run_id)


async def pin_base(client: StoreClient, buckets: Sequence[str], base_id: str, run_id: str) -> None:
    """Keep the model of `base_id` until the run `run_id` is active, which then protects it.

    Raises `InvalidJobError` if the model has expired.
    """
    job = (await open_retained_model(client, buckets, base_id)).spec.job
    if job.registry is not None:
        await client.create(Location(buckets[0], _get_base_pin_prefix(base_id) + run_id), b"")
        await _check_not_expired(client, buckets[0], Registry(client, buckets, job.name), base_id)


async def _check_not_expired(
    client: StoreClient, bucket: str, registry: Registry, run_id: str
) -> None:
    markers = await client.list_objects(Location(bucket, get_marker_prefix(run_id)))
    expiries = _parse_numbers(markers, run_id, "expiry")
    # An expiry before the model's last entry has met the pin of that entry.
    if expiries and max(expiries) >= max(await registry.list_run_numbers(run_id), default=0):
        raise InvalidJobError(f"the model of run {run_id} has expired by registry.keep_count")


async def expire_model(
    client: StoreClient, bucket: str, run_id: str, last_number: int, promoted_ids: set[str]
) -> bool:
    """Return whether a model that the entries up to `last_number` do not need may be deleted."""
    await _create_marker(client, bucket, run_id, "expiry", last_number)
    markers = await client.list_objects(Location(bucket, get_marker_prefix(run_id)))
    pins = _parse_numbers(markers, run_id, "pin")
    if any(number + PIN_ENTRY_COUNT >= last_number for number in pins):
        return False
    return not await _has_base_pin(client, bucket, run_id, markers, promoted_ids)


async def _has_base_pin(
    client: StoreClient,
    bucket: str,
    base_id: str,
    markers: list[ObjectInfo],
    promoted_ids: set[str],
) -> bool:
    """Return whether a submission or its active run needs `base_id`."""
    store_time = max((info.modified_time for info in markers), default=0.0)
    prefix = _get_base_pin_prefix(base_id)
    started_ids = set()
    for info in markers:
        run_id = info.key.removeprefix(prefix)
        if not info.key.startswith(prefix) or run_id in promoted_ids:
            continue
        if await client.head(KeyLayout(run_id, [bucket]).index_marker):
            started_ids.add(run_id)
        elif store_time < info.modified_time + BASE_PIN_SECONDS:
            return True
    if not started_ids:
        return False
    # Listed last, because the active marker of a run precedes its index marker.
    with confirm_listings():
        return not started_ids.isdisjoint(await list_active_runs(client, [bucket]))


def _get_base_pin_prefix(base_id: str) -> str:
    return f"{get_marker_prefix(base_id)}base/"


def get_marker_prefix(run_id: str) -> str:
    return f"{MODEL_ROOT}{run_id}/retention/"


async def _create_marker(
    client: StoreClient, bucket: str, run_id: str, kind: MarkerKind, number: int
) -> None:
    await client.create(Location(bucket, f"{get_marker_prefix(run_id)}{kind}/{number}"), b"")


def _parse_numbers(markers: list[ObjectInfo], run_id: str, kind: MarkerKind) -> list[int]:
    names = (info.key.removeprefix(f"{get_marker_prefix(run_id)}{kind}/") for info in markers)
    return list(map(int, filter(str.isdecimal, names)))
