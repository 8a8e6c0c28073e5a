"""The promoted models of a job name: write-once entries with gapless numbers from 1.

Each entry is stored twice, so that the loss of one object loses neither a model nor its number.
An empty *marker* follows the two copies. Its key, which corruption cannot alter, keeps the number's
run and what a rollback has undone.

The first bucket decides a race for a number. A second bucket then gets a *mirror* of all three
objects, and readers consult both, so either bucket may be emptied or restored to an older state.

The last entry is the served model. Its *lineage* is the entries from the last to the first, without
those of the runs that a rollback has undone.
"""

import datetime
import logging
import re
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from typing import Any

import msgspec

from scatterfit.config.job import NAME_PATTERN
from scatterfit.config.nightly import RunDate, join_date
from scatterfit.core.concurrency import gather, map_concurrently
from scatterfit.core.metrics import Metrics
from scatterfit.errors import (
    BucketNotFoundError,
    CorruptObjectError,
    InvalidJobError,
    StoreError,
    StoreUnavailableError,
)
from scatterfit.nightly.registry_keys import Marker, RegistryKeys, list_registry_keys
from scatterfit.nightly.reported_numbers import list_indexed_run_ids, read_reported_runs
from scatterfit.protocol.backups import (
    StoredRecord,
    create_both_copies,
    create_missing_copies,
    find_intact_copy,
    read_copy,
    read_either_copy,
    try_create_object,
)
from scatterfit.protocol.keys import KeyLayout, RecordCopies
from scatterfit.protocol.records import encode_record
from scatterfit.protocol.visibility import wait_briefly
from scatterfit.storage.client import StoreClient

RECENT_MODEL_COUNT = 7
"""The promoted models that define the usual input."""
CHECKED_ENTRY_COUNT = 14
"""A new entry repairs corrupt copies of this many last entries, and deleted copies of all."""

_logger = logging.getLogger(__name__)


class StoredPartitions(msgspec.Struct, frozen=True):
    """The dated partitions that a run has read."""

    selection_digest: str
    """Of the job's paths and ranges."""
    hours: dict[str, list[tuple[int, int, int]]]
    """By series, the start, end and step of each range of partitions, in hours from the date."""
    listing_time: float | None = None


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
    """The tables of the run's job. With `registry.keep_count`, and in earlier releases, they are
    stored only with the model, and are None once that is deleted."""
    is_manual: bool = False
    """Whether the model was promoted by hand instead of by the gate."""
    restored_number: int | None = None
    """In a rollback, the number under which the model was promoted."""
    hour: int | None = None
    """The hour of `date`, for an hourly run."""
    row_count: int | None = None
    """The training rows that the gate compares. This field and the next four keep what later runs
    need once the model is deleted. They are None in the entries of earlier releases."""
    duration_seconds: float | None = None
    """The length of the time that those rows are from."""
    span_seconds: float | None = None
    """See `TrainingInput`."""
    partitions: StoredPartitions | None = None
    """The dated partitions that the run has read, which a schedule then waits for."""
    level_change: float | None = None
    """That of the run's verdict."""
    positive_rates: dict[str, float] = {}
    """By label, the rate that the model predicts without a forecast. Earlier releases have none."""

    @property
    def run_date(self) -> RunDate:
        """The run's value of `{date}`."""
        return join_date(self.date, self.hour)


class DamagedEntry(msgspec.Struct, frozen=True):
    """A number that is taken, but has no intact copy of its entry."""

    number: int
    error: str


class PrecedingEntries(msgspec.Struct, frozen=True):
    """The entries directly before a run's first that serve an earlier run again, as rollbacks do.

    No outcome names them, so that run stores them for a backup that has only the run.
    """

    entries: list[RegistryEntry]


def _get_marker(entry: RegistryEntry) -> Marker:
    return Marker(entry.restored_number or 0, entry.run_id)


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
        self, client: StoreClient, buckets: Sequence[str], name: str, is_read_only: bool = False
    ) -> None:
        assert not isinstance(buckets, str)
        self._is_read_only = is_read_only
        self._client = client
        self._bucket = buckets[0]
        self._name = check_job_name(name)
        self._bucket_keys = list_registry_keys(buckets, name)
        self._markers: dict[int, Marker] = {}
        """Like the following attributes, as of the last call of `find_last_number`."""
        self._marked_numbers: dict[RegistryKeys, set[int]] = {}
        self._last_number = 0

    async def find_last_number(self) -> int:
        """Return the highest number that is taken, or 0 for an empty registry."""
        first_keys = self._bucket_keys[0]
        for keys in list(self._bucket_keys):
            await self._update_markers(keys)
        primary_numbers, backup_numbers = await self._list_numbers(first_keys)
        last_number = max([0, *primary_numbers, *backup_numbers, *self._markers])
        while await self._has_unlisted_entry(last_number + 1):
            last_number += 1
        if last_number not in self._markers and first_keys in self._marked_numbers:
            # Without markers, as in earlier releases, only the runs show that an entry was deleted.
            last_number = max([last_number, *await self._list_reported_numbers()])
        self._last_number = last_number
        return last_number

    async def _list_reported_numbers(self) -> list[int]:
        try:
            run_ids = await list_indexed_run_ids(self._client, self._bucket)
            return list(await read_reported_runs(self._client, self._bucket, self._name, run_ids))
        except StoreError as error:
            if not self._is_expected_refusal(error):
                raise
            return []

    async def _update_markers(self, keys: RegistryKeys) -> None:
        """The mirror's markers replace the others, since the first bucket may have lost a write."""
        is_mirror = keys is not self._bucket_keys[0]
        try:
            markers = await keys.list_markers(self._client)
        except StoreError as error:
            is_deleted = is_mirror and isinstance(error, BucketNotFoundError)
            if not (is_deleted or self._is_expected_refusal(error)):
                raise
            _logger.warning("note: a deleted last entry could go unnoticed: %s", error)
            if is_mirror:
                del self._bucket_keys[1:]
        else:
            self._markers |= markers
            self._marked_numbers.setdefault(keys, set()).update(markers)

    def _is_expected_refusal(self, error: StoreError) -> bool:
        return self._is_read_only and not isinstance(error, StoreUnavailableError)

    async def _list_numbers(self, keys: RegistryKeys) -> list[set[int]]:
        return await gather(keys.list_numbers(self._client, key) for key in keys.entry_prefixes)

    async def _has_unlisted_entry(self, number: int) -> bool:
        """A malformed page ends a listing without an error, so only a GET confirms the end."""
        keys = [location for copies in self.list_copies(number) for location in copies]
        try:
            return any(await gather(read_copy(self._client, key, RegistryEntry) for key in keys))
        except CorruptObjectError as error:
            raise StoreUnavailableError(
                f"the store does not list {keys[0].key}, but returns data for it: {error}"
            ) from None
        except StoreError as error:
            # S3 can answer 403 for an absent key if the caller may list only some prefixes.
            if not self._is_expected_refusal(error):
                raise
            return False

    async def read_entry(self, number: int) -> RegistryEntry | DamagedEntry:
        """Return the entry of a number that `find_last_number` has found to be taken."""
        try:
            stored = await wait_briefly(lambda: self._read_either_bucket(number))
        except CorruptObjectError as error:
            return DamagedEntry(number, str(error))
        if stored is None:
            return DamagedEntry(number, f"{self.list_copies(number)[0].primary.key} is missing")
        for keys in self._bucket_keys[1:]:
            # An entry that is reported must stay, although its writer may have left no mirror.
            if number == self._last_number == max(self._marked_numbers[keys], default=0) + 1:
                await try_create_object(self._client, keys.get_copies(number).backup, stored.data)
        return stored.record

    async def _read_either_bucket(self, number: int) -> StoredRecord[RegistryEntry] | None:
        errors = []
        for copies in self.list_copies(number):
            try:
                stored = await read_either_copy(self._client, copies, RegistryEntry)
            except CorruptObjectError as error:
                errors.append(str(error))
                continue
            if stored and self._matches_marker(stored.record):
                return stored
            if stored:
                errors.append(f"{copies.primary.key} was replaced by a late write")
        if errors:
            raise CorruptObjectError(errors[0])
        return None

    def _matches_marker(self, entry: RegistryEntry) -> bool:
        return self._markers.get(entry.number) in (None, _get_marker(entry))

    def list_marked_run_ids(self) -> set[str]:
        """Return the runs that the markers name, as of the last call of `find_last_number`."""
        return {marker.run_id for marker in self._markers.values()}

    async def list_run_numbers(self, run_id: str) -> list[int]:
        """Return the numbers of the entries that name `run_id`, also damaged ones, in order."""
        markers = await self._read_markers(range(1, await self.find_last_number() + 1))
        return [
            number
            for number, marker in enumerate(markers, start=1)
            if marker is not None and marker.run_id == run_id
        ]

    async def _read_markers(self, numbers: range) -> list[Marker | None]:
        async def read_marker(number: int) -> Marker | None:
            return self._markers.get(number) or self._find_marker(await self.read_entry(number))

        return await map_concurrently(read_marker, numbers)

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
        undone_numbers: dict[str, int] = {}  # By run, the number after which it is undone.
        while number:
            entry = await self.read_entry(number)
            marker = self._find_marker(entry)
            if marker is None or number <= undone_numbers.get(marker.run_id, number):
                yield entry
            if marker and marker.restored_number:
                # A manual promotion can have served a run again, whose first entry is older. That
                # entry stays if it precedes the first one of the restored model.
                skipped = await self._read_markers(range(marker.restored_number + 1, number))
                first_number = min(await self.list_run_numbers(marker.run_id), default=0)
                for run_id in {m.run_id for m in skipped if m and not m.restored_number}:
                    undone_numbers[run_id] = min(first_number, undone_numbers.get(run_id, number))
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

    async def serve_model(
        self, entry: RegistryEntry, retain_model: Callable[[int], Awaitable[None]]
    ) -> RegistryEntry:
        """Append `entry` under the next free number, unless its model is already served.

        Returns the entry that serves the model, so racing and repeated calls add only one.
        `retain_model` must keep the model until the number that it gets is taken.
        """
        number = await self.find_last_number()
        served = await self.read_entry(number) if number else None
        if isinstance(served, RegistryEntry) and served.run_id == entry.run_id:
            await self._complete_entry(number)  # Its writer may have been killed.
        while not (isinstance(served, RegistryEntry) and served.run_id == entry.run_id):
            number += 1
            await retain_model(number)
            served = await self.create_entry(msgspec.structs.replace(entry, number=number))
        return served

    async def create_entry(self, entry: RegistryEntry) -> RegistryEntry | DamagedEntry:
        """Return the entry that holds `entry.number`. The previous number must be taken."""
        # A deletion reopens the key, so the conditional write alone could reuse a number.
        if entry.number > await self.find_last_number():
            holder: RegistryEntry | DamagedEntry = await self._create_copies(entry)
        else:
            holder = await self.read_entry(entry.number)
        await self._complete_entry(entry.number)
        return holder

    async def recreate_entry(self, entry: RegistryEntry) -> None:
        """Store a past entry unless the registry has a copy or a marker of its number."""
        await self.find_last_number()
        locations = [location for copies in self.list_copies(entry.number) for location in copies]
        has_copy = any(await map_concurrently(self._client.head, locations))
        if entry.number not in self._markers and not has_copy:
            await self._create_copies(entry)
            await wait_briefly(lambda: self.restore_entry(entry.number))

    async def _create_copies(self, entry: RegistryEntry) -> RegistryEntry:
        """Return the entry that wins its number. The mirror gets the first bucket's winner."""
        for copies in self.list_copies(entry.number):
            entry = (await create_both_copies(self._client, copies, entry)).record
        return entry

    async def _complete_entry(self, last_number: int) -> None:
        """Store all that follows the copies of an entry, and repair the entries before it."""
        # The next command must find what this one reports.
        await wait_briefly(lambda: self.restore_entry(last_number))
        await self._store_preceding_entries(last_number)
        complete_numbers = set(range(last_number - CHECKED_ENTRY_COUNT))
        for keys in self._bucket_keys:
            listings = await self._list_numbers(keys)
            complete_numbers.intersection_update(self._marked_numbers[keys], *listings)
        numbers = (number for number in range(1, last_number) if number not in complete_numbers)
        await map_concurrently(self.restore_entry, numbers)

    async def _store_preceding_entries(self, last_number: int) -> None:
        markers = sorted(self._markers.items(), reverse=True)
        first_numbers = set({marker.run_id: number for number, marker in markers}.values())
        entries = []
        number = last_number - 1
        while number in self._markers and number not in first_numbers:
            if isinstance(entry := await self.read_entry(number), RegistryEntry):
                entries.append(entry)
            number -= 1
        if entries and last_number in first_numbers:
            keys = KeyLayout(self._markers[last_number].run_id, [self._bucket])
            data = encode_record(PrecedingEntries(entries[::-1]))
            await self._client.create(keys.preceding_entries, data)

    async def restore_entry(self, number: int) -> RegistryEntry | None:
        """Give a taken number its copies and marker in each bucket. None if no copy is intact."""
        for copies in reversed(self.list_copies(number)):
            stored = await find_intact_copy(self._client, copies, RegistryEntry)
            if stored and self._matches_marker(stored.record):
                break
        else:
            return None
        for copies in self.list_copies(number):
            await create_missing_copies(self._client, copies, RegistryEntry, stored.data)
        await self._create_markers(number, _get_marker(stored.record))
        return stored.record

    async def reserve_number(self, number: int, run_id: str) -> None:
        """Keep other runs from taking the number of a lost model. Its entry is then damaged."""
        await self._create_markers(number, Marker(0, run_id))

    async def _create_markers(self, number: int, marker: Marker) -> None:
        for keys in self._bucket_keys:
            if number not in self._marked_numbers[keys]:
                await self._client.create(keys.get_marker(number, marker), b"")
                self._marked_numbers[keys].add(number)
        self._markers[number] = marker

    def list_copies(self, number: int) -> list[RecordCopies]:
        """Return the copies of an entry in the first bucket, and then those of its mirror."""
        return [keys.get_copies(number) for keys in self._bucket_keys]

    def _find_marker(self, entry: RegistryEntry | DamagedEntry) -> Marker | None:
        if isinstance(entry, RegistryEntry):
            return _get_marker(entry)
        return self._markers.get(entry.number)
