"""The promoted models of a job name: write-once entries with gapless numbers from 1.

Each entry is stored twice, so that the loss of one object loses neither a model nor its number.
"""

import datetime
import re
from collections.abc import Callable

import msgspec

from scatterfit.concurrency import gather, map_concurrently
from scatterfit.config.job import NAME_PATTERN
from scatterfit.errors import CorruptObjectError, InvalidJobError
from scatterfit.models.interface import Metrics
from scatterfit.protocol.records import create_record, encode_record, read_record
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location


class RegistryEntry(msgspec.Struct, frozen=True, kw_only=True):
    """Names the last version of a run, which `prune` never deletes."""

    number: int
    date: datetime.date
    """The date of the run. It never decreases from one number to the next."""
    run_id: str
    warm_start_run: str | None
    model_digest: str
    metrics: Metrics


class DamagedEntry(msgspec.Struct, frozen=True):
    """A number that is taken, but has no intact copy of its entry."""

    number: int
    error: str


def check_job_name(name: str) -> str:
    """Return `name`, provided that it is valid and therefore safe in a key."""
    if not re.match(NAME_PATTERN, name):
        raise InvalidJobError(f"{name!r} is not a job name")
    return name


class Registry:
    """The numbers come from listings, so that a missing entry never hides a later one."""

    def __init__(self, client: StoreClient, bucket: str, name: str) -> None:
        self._client = client
        self._primary_prefix = Location(bucket, f"registry/{check_job_name(name)}/")
        self._backup_prefix = Location(bucket, f"backups/registry/{name}/")
        self._prefixes = (self._primary_prefix, self._backup_prefix)

    async def find_last_number(self) -> int:
        """Return the highest number that is taken, or 0 for an empty registry."""
        listings = await gather(map(self._list_numbers, self._prefixes))
        return max(set().union(*listings), default=0)

    async def read_entry(self, number: int) -> RegistryEntry | DamagedEntry:
        """Return the entry of a number that is taken."""
        reason = f"{self._get_primary(number).key} is missing"
        for prefix in self._prefixes:
            location = _get_location(prefix, number)
            try:
                if entry := await read_record(self._client, location, RegistryEntry):
                    return entry
            except CorruptObjectError as error:
                reason = str(error)
        return DamagedEntry(number, reason)

    async def get_intact_entry(self, number: int) -> RegistryEntry:
        """Like `read_entry`, but raise `CorruptObjectError` for a damaged entry."""
        entry = await self.read_entry(number)
        if isinstance(entry, DamagedEntry):
            raise CorruptObjectError(f"the entry of model {number} is damaged: {entry.error}")
        return entry

    async def list_entries(self) -> list[RegistryEntry | DamagedEntry]:
        return await map_concurrently(self.read_entry, range(1, await self.find_last_number() + 1))

    async def find_latest(
        self, last_number: int, predicate: Callable[[RegistryEntry | DamagedEntry], bool]
    ) -> RegistryEntry | DamagedEntry | None:
        """Return the last entry up to `last_number` for which `predicate` holds."""
        for number in range(last_number, 0, -1):
            if predicate(entry := await self.read_entry(number)):
                return entry
        return None

    async def create_entry(self, entry: RegistryEntry) -> RegistryEntry | DamagedEntry:
        """Return the entry that holds `entry.number`. The previous number must be taken."""
        # A deletion reopens the key, so the conditional write alone could reuse a number.
        if entry.number > await self.find_last_number():
            await create_record(self._client, self._get_primary(entry.number), entry)
        await self._restore_copies()
        return await self.read_entry(entry.number)

    async def _restore_copies(self) -> None:
        """Write the missing copy of each entry that has only one, as a new entry has."""

        async def restore_copy(number: int) -> None:
            if isinstance(entry := await self.read_entry(number), RegistryEntry):
                prefix = self._backup_prefix if number in primary_numbers else self._primary_prefix
                await self._client.create(_get_location(prefix, number), encode_record(entry))

        primary_numbers, backup_numbers = await gather(map(self._list_numbers, self._prefixes))
        await map_concurrently(restore_copy, primary_numbers ^ backup_numbers)

    async def _list_numbers(self, prefix: Location) -> set[int]:
        names = (
            info.key.removeprefix(prefix.key) for info in await self._client.list_objects(prefix)
        )
        return {
            int(match[1]) for name in names if (match := re.fullmatch(r"([0-9]{6})\.json", name))
        }

    def _get_primary(self, number: int) -> Location:
        return _get_location(self._primary_prefix, number)


def _get_location(prefix: Location, number: int) -> Location:
    return Location(prefix.bucket, f"{prefix.key}{number:06}.json")
