"""Orders the deletion of a model against an operator who serves it again.

The operator writes a *pin* and then lists, and the deletion writes an *expiry* and then lists, so
at least one sees the other. Both keys end in the registry's last number.
"""

from collections.abc import Sequence
from typing import Literal

from scatterfit.errors import InvalidJobError
from scatterfit.nightly.registry import Registry
from scatterfit.protocol.keys import MODEL_ROOT
from scatterfit.protocol.model_copies import open_promoted_model
from scatterfit.protocol.run import Run
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location

PIN_ENTRY_COUNT = 2
"""A pin lasts for this many new entries, since rivals may take numbers before its writer does."""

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
    expiries = await _list_markers(client, bucket, run_id, "expiry")
    # An expiry before the model's last entry has met the pin of that entry.
    if expiries and max(expiries) >= max(await registry.list_run_numbers(run_id), default=0):
        raise InvalidJobError(f"the model of run {run_id} has expired by registry.keep_count")
    return last_number + PIN_ENTRY_COUNT + 1


async def expire_model(client: StoreClient, bucket: str, run_id: str, last_number: int) -> bool:
    """Return whether a model that the entries up to `last_number` do not need may be deleted."""
    await _create_marker(client, bucket, run_id, "expiry", last_number)
    pins = await _list_markers(client, bucket, run_id, "pin")
    return all(number + PIN_ENTRY_COUNT < last_number for number in pins)


def get_marker_prefix(run_id: str) -> str:
    return f"{MODEL_ROOT}{run_id}/retention/"


async def _create_marker(
    client: StoreClient, bucket: str, run_id: str, kind: MarkerKind, number: int
) -> None:
    await client.create(Location(bucket, f"{get_marker_prefix(run_id)}{kind}/{number}"), b"")


async def _list_markers(
    client: StoreClient, bucket: str, run_id: str, kind: MarkerKind
) -> list[int]:
    prefix = Location(bucket, f"{get_marker_prefix(run_id)}{kind}/")
    names = (info.key.removeprefix(prefix.key) for info in await client.list_objects(prefix))
    return list(map(int, filter(str.isdecimal, names)))
