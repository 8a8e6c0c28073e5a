"""The promoted models of a job name: write-once entries with gapless numbers from 1.

Each entry is stored twice, so that the loss of one object loses neither a model nor its number.
An empty *marker* follows the two copies. Its key, which corruption cannot alter, keeps the number's
run and what a rollback has undone.

The last entry is the served model. Its *lineage* is the entries from the last to the first, without
those that a rollback has undone.
"""

import datetime
import logging
import re
from collections.abc import AsyncIterator, Callable
from contextlib import suppress
from typing import Any, NamedTuple

import msgspec

from scatterfit.config.job import NAME_PATTERN
from scatterfit.core.concurrency import gather, map_concurrently
from scatterfit.core.metrics import Metrics
from scatterfit.errors import CorruptObjectError, InvalidJobError, StoreError, StoreUnavailableError
from scatterfit.protocol.backups import (
    create_both_copies,
    read_copy,
    read_either_copy,
    restore_copies,
)
from scatterfit.protocol.keys import RUN_INDEX_PREFIX, KeyLayout, RecordCopies
from scatterfit.protocol.records import list_record_indices, read_record
from scatterfit.protocol.visibility import wait_briefly
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location

_logger = logging.getLogger(__name__)


class RegistryEntry(msgspec.Struct, frozen=True, kw_only=True):
    """Names a promoted model. The registry has its own copy, so the run may be deleted."""

    number: int
    date: datetime.date
    """The date of the run. Only a rollback or a manual promotion can lower it."""
    run_id: str
    warm_start_run: str | None
    model_digest: str
    metrics: Metrics
    settings: dict[str, Any] | None = None
    """The tables of the run's job. Entries of earlier releases lack them."""
    is_manual: bool = False
    """Whether the model was promoted by hand instead of by the gate."""
    restored_number: int | None = None
    """In a rollback, the number under which the model was promoted."""


class DamagedEntry(msgspec.Struct, frozen=True):
    """A number that is taken, but has no intact copy of its entry."""

    number: int
    error: str


class _Marker(NamedTuple):
    """The part of an entry that outlasts both copies."""

    restored_number: int
    """0 unless the entry is a rollback."""
    run_id: str


def _get_marker(entry: RegistryEntry) -> _Marker:
    return _Marker(entry.restored_number or 0, entry.run_id)


class _Outcome(msgspec.Struct, frozen=True):
    """The part of a run's `Promotion` that names an entry."""

    model_number: int | None = None


def check_job_name(name: str) -> str:
    """Return `name`, provided that it is valid and therefore safe in a key."""
    if not re.match(NAME_PATTERN, name):
        raise InvalidJobError(f"{name!r} is not a job name")
    return name


class Registry:
    """The numbers come from listings, so that a missing entry never hides a later one.

    A caller that `is_read_only`, such as a server, may have access to the entries alone.
    """

    def __init__(
        self, client: StoreClient, bucket: str, name: str, is_read_only: bool = False
    ) -> None:
        self._is_read_only = is_read_only
        self._client = client
        self._bucket = bucket
        self._name = check_job_name(name)
        self._prefixes = RecordCopies(
            Location(bucket, f"registry/{name}/"), Location(bucket, f"backups/registry/{name}/")
        )
        self._marker_prefix = Location(bucket, f"backups/numbers/{name}/")
        self._markers: dict[int, _Marker] = {}
        """As of the last call of `find_last_number`."""

    async def find_last_number(self) -> int:
        """Return the highest number that is taken, or 0 for an empty registry."""
        is_restricted = False
        try:
            self._markers |= await self._list_markers()
        except StoreError as error:
            if isinstance(error, StoreUnavailableError) or not self._is_read_only:
                raise
            _logger.warning("note: a deleted last entry would go unnoticed: %s", error)
            is_restricted = True
        primary_numbers, backup_numbers = await gather(map(self._list_numbers, self._prefixes))
        last_number = max([0, *primary_numbers, *backup_numbers, *self._markers])
        while await self._has_unlisted_entry(last_number + 1):
            last_number += 1
        if last_number in self._markers or is_restricted:
            return last_number
        # Without markers, as in earlier releases, only the runs show that an entry was deleted.
        return max([last_number, *await self.read_reported_runs()])

    async def _has_unlisted_entry(self, number: int) -> bool:
        """A malformed page ends a listing without an error, so only a GET confirms the end."""
        copies = self.get_copies(number)
        try:
            return any(await gather(read_copy(self._client, key, RegistryEntry) for key in copies))
        except CorruptObjectError as error:
            raise StoreUnavailableError(
                f"the store does not list {copies.primary.key}, but returns data for it: {error}"
            ) from None
        except StoreError as error:
            # S3 can answer 403 for an absent key if the caller may list only some prefixes.
            if isinstance(error, StoreUnavailableError) or not self._is_read_only:
                raise
            return False

    async def read_entry(self, number: int) -> RegistryEntry | DamagedEntry:
        """Return the entry of a number that `find_last_number` has found to be taken."""
        copies = self.get_copies(number)
        try:
            stored = await wait_briefly(
                lambda: read_either_copy(self._client, copies, RegistryEntry)
            )
        except CorruptObjectError as error:
            return DamagedEntry(number, str(error))
        if stored is None:
            return DamagedEntry(number, f"{copies.primary.key} is missing")
        if self._markers.get(number) not in (None, _get_marker(stored.record)):
            return DamagedEntry(number, f"{copies.primary.key} was replaced by a late write")
        return stored.record

    async def list_run_numbers(self, run_id: str) -> list[int]:
        """Return the numbers of the entries that name `run_id`, also damaged ones, in order."""

        async def read_marker(number: int) -> _Marker | None:
            return self._markers.get(number) or self._find_marker(await self.read_entry(number))

        markers = await map_concurrently(read_marker, range(1, await self.find_last_number() + 1))
        return [
            number
            for number, marker in enumerate(markers, start=1)
            if marker is not None and marker.run_id == run_id
        ]

    def get_run_id(self, entry: RegistryEntry | DamagedEntry) -> str | None:
        """Return the run of an entry, or None for a damaged one without a marker."""
        marker = self._find_marker(entry)
        return None if marker is None else marker.run_id

    async def get_intact_entry(self, number: int) -> RegistryEntry:
        """Like `read_entry`, but raise `CorruptObjectError` for a damaged entry."""
        entry = await self.read_entry(number)
        if isinstance(entry, DamagedEntry):
            raise CorruptObjectError(f"the entry of model {number} is damaged: {entry.error}")
        return entry

    async def select_entry(self, number: int | None) -> RegistryEntry:
        """Return the intact entry of a number that a user gave, by default the served one."""
        last_number = await self.find_last_number()
        selected_number = last_number if number is None else number
        if not 1 <= selected_number <= last_number:
            suffix = "" if number is None else f" {number}"
            raise InvalidJobError(f"the registry of job {self._name} has no model{suffix}")
        return await self.get_intact_entry(selected_number)

    async def list_entries(self) -> list[RegistryEntry | DamagedEntry]:
        return await map_concurrently(self.read_entry, range(1, await self.find_last_number() + 1))

    async def iterate_lineage(
        self, last_number: int
    ) -> AsyncIterator[RegistryEntry | DamagedEntry]:
        """Yield the lineage of `last_number`."""
        number = last_number
        while number:
            entry = await self.read_entry(number)
            yield entry
            if (marker := self._find_marker(entry)) and marker.restored_number:
                number = marker.restored_number
            number -= 1

    async def list_recent_entries(self, last_number: int, count: int) -> list[RegistryEntry]:
        """Return the last `count` intact entries of the lineage of `last_number`, in order."""
        entries: list[RegistryEntry] = []
        async for entry in self.iterate_lineage(last_number):
            if isinstance(entry, RegistryEntry):
                entries.insert(0, entry)
            if len(entries) == count:
                break
        return entries

    async def list_last_promotions(self, last_number: int, count: int) -> list[RegistryEntry]:
        """Return the last `count` intact entries that are no rollback, also the undone ones."""
        entries: list[RegistryEntry] = []
        for number in range(last_number, 0, -1):
            entry = await self.read_entry(number)
            if isinstance(entry, RegistryEntry) and entry.restored_number is None:
                entries.insert(0, entry)
            if len(entries) == count:
                break
        return entries

    async def find_latest(
        self, last_number: int, predicate: Callable[[RegistryEntry | DamagedEntry], bool]
    ) -> RegistryEntry | DamagedEntry | None:
        """Return the last entry of the lineage of `last_number` for which `predicate` holds."""
        async for entry in self.iterate_lineage(last_number):
            if predicate(entry):
                return entry
        return None

    async def serve_model(self, entry: RegistryEntry) -> RegistryEntry:
        """Append `entry` under the next free number, unless its model is already served.

        Returns the entry that serves the model, so racing and repeated calls add only one.
        """
        number = await self.find_last_number()
        served = await self.read_entry(number) if number else None
        while not (isinstance(served, RegistryEntry) and served.run_id == entry.run_id):
            number += 1
            served = await self.create_entry(msgspec.structs.replace(entry, number=number))
        return served

    async def create_entry(self, entry: RegistryEntry) -> RegistryEntry | DamagedEntry:
        """Return the entry that holds `entry.number`. The previous number must be taken."""
        # A deletion reopens the key, so the conditional write alone could reuse a number.
        if entry.number > await self.find_last_number():
            copies = self.get_copies(entry.number)
            stored = await create_both_copies(self._client, copies, entry)
            holder: RegistryEntry | DamagedEntry = stored.record
        else:
            holder = await self.read_entry(entry.number)
        await map_concurrently(self._restore_entry, range(1, entry.number + 1))
        # The next command must find what this one reports.
        await wait_briefly(lambda: self._restore_entry(entry.number))
        return holder

    async def recreate_entry(self, entry: RegistryEntry) -> None:
        """Store a past entry unless the registry has a copy or a marker of its number."""
        await self.find_last_number()
        copies = self.get_copies(entry.number)
        has_copy = any(await map_concurrently(self._client.head, copies))
        if entry.number not in self._markers and not has_copy:
            await create_both_copies(self._client, copies, entry)
            await wait_briefly(lambda: self._restore_entry(entry.number))

    async def _restore_entry(self, number: int) -> RegistryEntry | None:
        """Give an entry two intact copies and its marker. Return None if no copy is intact."""
        stored = await restore_copies(self._client, self.get_copies(number), RegistryEntry)
        if stored is None:
            return None
        if number not in self._markers:
            await self._create_marker(number, _get_marker(stored.record))
        return stored.record

    async def reserve_number(self, number: int, run_id: str) -> None:
        """Keep other runs from taking the number of a lost model. Its entry is then damaged."""
        await self._create_marker(number, _Marker(0, run_id))

    async def _create_marker(self, number: int, marker: _Marker) -> None:
        key = f"{self._marker_prefix.key}{number:06}-{marker.restored_number}-{marker.run_id}"
        await self._client.create(Location(self._bucket, key), b"")
        self._markers[number] = marker

    def get_copies(self, number: int) -> RecordCopies:
        return RecordCopies(
            *(Location(bucket, f"{key}{number:06}.json") for bucket, key in self._prefixes)
        )

    def _find_marker(self, entry: RegistryEntry | DamagedEntry) -> _Marker | None:
        if isinstance(entry, RegistryEntry):
            return _get_marker(entry)
        return self._markers.get(entry.number)

    async def _list_markers(self) -> dict[int, _Marker]:
        listing = await self._client.list_objects(self._marker_prefix)
        matches = (re.search(r"/([0-9]+)-([0-9]+)-([^/]+)\Z", info.key) for info in listing)
        return {int(match[1]): _Marker(int(match[2]), match[3]) for match in filter(None, matches)}

    async def _list_numbers(self, prefix: Location) -> set[int]:
        return await list_record_indices(self._client, prefix, digit_count=6)

    async def read_reported_runs(self) -> dict[int, str]:
        """Return the run of each number in the readable promotion outcomes of the job's runs."""

        async def read_number(run_id: str) -> int | None:
            keys = KeyLayout(run_id, [self._bucket])
            for location in (keys.promotion, keys.manual_promotion):
                with suppress(CorruptObjectError):
                    outcome = await read_record(self._client, location, _Outcome)
                    if outcome and outcome.model_number:
                        return outcome.model_number
            return None

        markers = await self._client.list_objects(Location(self._bucket, RUN_INDEX_PREFIX))
        run_ids = (info.key.removeprefix(RUN_INDEX_PREFIX) for info in markers)
        # A run id is the job's name, a date, a time and a random suffix.
        own_run_ids = [run_id for run_id in run_ids if run_id.rsplit("-", 3)[0] == self._name]
        numbers = await map_concurrently(read_number, own_run_ids)
        return {number: id_ for number, id_ in zip(numbers, own_run_ids, strict=True) if number}
