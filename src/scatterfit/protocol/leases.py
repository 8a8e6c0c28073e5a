"""Leases, and the count of deaths that turns them on. Like claims, they affect only liveness."""

from typing import TypeVar

import msgspec

from scatterfit.errors import CorruptObjectError
from scatterfit.protocol.records import encode_record, read_record
from scatterfit.protocol.run import Run
from scatterfit.storage.interface import Location


class Lease(msgspec.Struct, frozen=True):
    """The holder of a worker index will overwrite this record within `timeout_seconds`."""

    invocation_id: str
    renewal_count: int
    timeout_seconds: float
    """0 if the holder's invoker has written the record, because the holder is dead."""


class Churn(msgspec.Struct, frozen=True):
    """Counters of one launch. Concurrent writers may lose increments."""

    death_count: int = 0
    alarm_count: int = 0
    """A writer that finds deaths frequent increases it. Each change turns the leases on."""


Record = TypeVar("Record", Lease, Churn)


class LeaseLog:
    """The records of one launch. A corrupt record counts as absent."""

    def __init__(self, run: Run, launch_epoch: int) -> None:
        self._run = run
        self._launch_epoch = launch_epoch

    async def read_lease(self, worker_index: int) -> Lease | None:
        location = self._run.keys.get_lease(self._launch_epoch, worker_index)
        return await self._read_intact_record(location, Lease)

    async def write_lease(self, worker_index: int, lease: Lease) -> None:
        location = self._run.keys.get_lease(self._launch_epoch, worker_index)
        await self._run.client.put(location, encode_record(lease))

    async def read_churn(self) -> Churn:
        location = self._run.keys.get_churn(self._launch_epoch)
        return await self._read_intact_record(location, Churn) or Churn()

    async def write_churn(self, churn: Churn) -> None:
        location = self._run.keys.get_churn(self._launch_epoch)
        await self._run.client.put(location, encode_record(churn))

    async def _read_intact_record(self, location: Location, kind: type[Record]) -> Record | None:
        try:
            return await read_record(self._run.client, location, kind)
        except CorruptObjectError:
            return None
