"""The speeds that invocations have measured on their hosts. Like claims, they affect only liveness.

A record has its values in its key, so one listing gives those of a whole fleet.
"""

import re
from collections.abc import Sequence
from contextlib import suppress
from random import Random

from scatterfit.protocol.keys import KeyLayout
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location

_RECORD_NAME = re.compile(r"([^/]+)/(\d+)-([0-9.e+_-]+)")


class SpeedLog:
    """The records of one group. Each has the seconds for a unit of each kind of work.

    A request is not retried and raises `StoreError`. Its failure does not make the caller count as
    blocked by the store, because the run can do without these records.
    """

    def __init__(self, client: StoreClient, keys: KeyLayout, group: str) -> None:
        self._client = StoreClient(client.store, Random(group), retry_timeout_seconds=0)
        self._client.usage = client.usage
        self._prefix = keys.get_speed_prefix(group)
        self._stored_location: Location | None = None

    async def write_seconds(
        self, name: str, seconds: Sequence[float], sequence_number: int = 0
    ) -> None:
        """Store the values of `name`. Of its records, the highest `sequence_number` counts."""
        values = "_".join(f"{value:.4e}" for value in seconds)
        key = f"{self._prefix.key}{name}/{sequence_number}-{values}"
        location = Location(self._prefix.bucket, key)
        await self._client.put(location, b"")
        previous, self._stored_location = self._stored_location, location
        if previous not in (None, location):  # Deleting is free, and a longer listing is not.
            await self._client.delete([previous])

    async def list_seconds(self) -> dict[str, tuple[float, ...]]:
        listing = await self._client.list_objects(self._prefix, max_listing_count=1)
        matches = (_RECORD_NAME.fullmatch(i.key.removeprefix(self._prefix.key)) for i in listing)
        seconds = {}
        for match in sorted(filter(None, matches), key=lambda match: int(match[2])):
            with suppress(ValueError):  # An unconfirmed listing may have a flipped bit.
                seconds[match[1]] = tuple(map(float, match[3].split("_")))
        return seconds
