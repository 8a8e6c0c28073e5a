"""The keys of a registry in one bucket, and what their listings show."""

import re
from collections.abc import Sequence
from typing import NamedTuple

from scatterfit.protocol.keys import RecordCopies
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location

MIRROR_SUFFIX = ".mirror"
"""Follows each number in the second bucket, which may be the first bucket of another store."""


class Marker(NamedTuple):
    """The part of an entry that outlasts its copies."""

    restored_number: int
    """0 unless the entry is a rollback."""
    run_id: str


class RegistryKeys:
    def __init__(self, bucket: str, name: str, suffix: str) -> None:
        self.bucket = bucket
        self.entry_prefixes = (f"registry/{name}/", f"backups/registry/{name}/")
        self._marker_prefix = f"backups/numbers/{name}/"
        self._suffix = suffix

    def get_copies(self, number: int) -> RecordCopies:
        name = f"{number:06}{self._suffix}.json"
        return RecordCopies(*(Location(self.bucket, key + name) for key in self.entry_prefixes))

    def get_marker(self, number: int, marker: Marker) -> Location:
        name = f"{number:06}{self._suffix}-{marker.restored_number}-{marker.run_id}"
        return Location(self.bucket, self._marker_prefix + name)

    async def list_markers(self, client: StoreClient) -> dict[int, Marker]:
        matches = await self._match_keys(client, self._marker_prefix, "-([0-9]+)-([^/]+)")
        return {int(match[1]): Marker(int(match[2]), match[3]) for match in matches}

    async def list_numbers(self, client: StoreClient, prefix: str) -> set[int]:
        """Return the numbers that have a key under `prefix`, which is one of `entry_prefixes`."""
        return {int(match[1]) for match in await self._match_keys(client, prefix, r"\.json")}

    async def _match_keys(self, client: StoreClient, prefix: str, end: str) -> list[re.Match[str]]:
        pattern = f"([0-9]{{6}}){re.escape(self._suffix)}{end}"
        listing = await client.list_objects(Location(self.bucket, prefix))
        names = (info.key.removeprefix(prefix) for info in listing)
        return [match for name in names if (match := re.fullmatch(pattern, name))]


def list_registry_keys(buckets: Sequence[str], name: str) -> list[RegistryKeys]:
    """Return the keys in the first bucket, and those of the mirror if there is a second bucket."""
    pairs = zip(buckets, ("", MIRROR_SUFFIX), strict=False)
    return [RegistryKeys(bucket, name, suffix) for bucket, suffix in pairs]
