"""Usage entries: what each invocation and each attached client has spent on a run.

An entry has the amount in its key, so one listing gives the run's bill. Its body is the `Usage`.
"""

import re
from collections.abc import Iterable
from typing import NamedTuple

from scatterfit.core.billing import Usage, sum_usage
from scatterfit.core.concurrency import map_concurrently
from scatterfit.errors import CorruptObjectError
from scatterfit.protocol.keys import KeyLayout
from scatterfit.protocol.records import read_record
from scatterfit.protocol.reports import InvocationReport
from scatterfit.protocol.run import Run
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location

NANODOLLARS_PER_USD = 10**9
_ENTRY_NAME = re.compile(r"([^/]+)/(\d+)-(\d+)-(open|final)")


class UsageEntry(NamedTuple):
    """The cumulative cost of one process. Its entry with the highest `sequence_number` counts."""

    launcher_id: str
    sequence_number: int
    cost_usd: float
    is_final: bool
    """If False, the process is running or was killed, and `cost_usd` is an estimate."""
    has_body: bool = True
    """Earlier releases stored empty entries."""

    def get_location(self, keys: KeyLayout) -> Location:
        nanodollars = round(self.cost_usd * NANODOLLARS_PER_USD)
        state = "final" if self.is_final else "open"
        name = f"{self.launcher_id}/{self.sequence_number}-{nanodollars}-{state}"
        return Location(keys.usage_prefix.bucket, keys.usage_prefix.key + name)


async def list_usage_entries(client: StoreClient, keys: KeyLayout) -> list[UsageEntry]:
    """Return the latest entry of each process."""
    entries = []
    # The entries of a large fleet change between any two listings, and each one is billed.
    for info in await client.list_objects(keys.usage_prefix, max_listing_count=3):
        if match := _ENTRY_NAME.fullmatch(info.key.removeprefix(keys.usage_prefix.key)):
            cost_usd = int(match[3]) / NANODOLLARS_PER_USD
            is_final = match[4] == "final"
            entries.append(UsageEntry(match[1], int(match[2]), cost_usd, is_final, info.size > 0))
    return list({entry.launcher_id: entry for entry in sorted(entries)}.values())


async def read_entry_usage(run: Run, entry: UsageEntry) -> Usage | None:
    """Return the body of `entry`, if it is readable."""
    try:
        return await read_record(run.client, entry.get_location(run.keys), Usage)
    except CorruptObjectError:
        return None


async def read_unreported_usage(run: Run, reports: Iterable[InvocationReport]) -> Usage:
    """Return what clients, and running or killed workers, had used at their latest entries."""
    reported_ids = {report.invocation_id for report in reports}
    entries = await list_usage_entries(run.client, run.keys)
    unreported = (e for e in entries if e.has_body and e.launcher_id not in reported_ids)
    usages = await map_concurrently(lambda entry: read_entry_usage(run, entry), unreported)
    return sum_usage(list(filter(None, usages)))
