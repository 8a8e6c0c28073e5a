"""What `doctor` has measured on a platform. It may change `[workers]`, and never the bits."""

import asyncio
import dataclasses
import datetime
from contextlib import suppress
from typing import Annotated

import msgspec
from msgspec.structs import replace

from scatterfit.errors import CorruptObjectError, StoreError
from scatterfit.planner.environment import Environment
from scatterfit.protocol.records import encode_record, read_record
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location

MEASUREMENTS_KEY = "platform/measurements.json"
READ_TIMEOUT_SECONDS = 3.0

_PositiveFloat = Annotated[float, msgspec.Meta(gt=0)]


class Measurements(msgspec.Struct, frozen=True, kw_only=True):
    """A value that could not be measured is None, and keeps the planner's assumption."""

    date: datetime.date
    concurrency_quota: Annotated[int, msgspec.Meta(ge=1)] | None = None
    cpu_time_factor: _PositiveFloat | None = None
    """The function's CPU time, relative to that of the calibration machine."""
    bytes_per_second: _PositiveFloat | None = None


async def store_measurements(client: StoreClient, bucket: str, measurements: Measurements) -> None:
    await client.put(Location(bucket, MEASUREMENTS_KEY), encode_record(measurements))


async def apply_stored_measurements(
    client: StoreClient, bucket: str, environment: Environment
) -> Environment:
    """Return `environment` with the measurements in `bucket`. No job fails for lack of them."""
    stored = None
    with suppress(CorruptObjectError, StoreError, TimeoutError):
        async with asyncio.timeout(READ_TIMEOUT_SECONDS):
            stored = await read_record(client, Location(bucket, MEASUREMENTS_KEY), Measurements)
    if stored is None:
        return environment
    config = environment.config
    config = replace(
        config,
        concurrency_quota=stored.concurrency_quota or config.concurrency_quota,
        worker_bytes_per_second=stored.bytes_per_second or config.worker_bytes_per_second,
    )
    factor = stored.cpu_time_factor or environment.cpu_time_factor
    return dataclasses.replace(
        environment, config=config, cpu_time_factor=factor, measurement_date=stored.date
    )
