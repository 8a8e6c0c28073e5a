"""Usage entries: what each invocation and each attached client has spent on a run.

An entry is an empty object with the amount in its key, so one listing gives the run's bill.
"""

import re
from typing import NamedTuple

from scatterfit.protocol.keys import KeyLayout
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

    def get_location(self, keys: KeyLayout) -> Location:
        nanodollars = round(self.cost_usd * NANODOLLARS_PER_USD)
        state = "final" if self.is_final else "open"
        name = f"{self.launcher_id}/{self.sequence_number}-{nanodollars}-{state}"
        return Location(keys.usage_prefix.bucket, keys.usage_prefix.key + name)


async def list_usage_entries(client: StoreClient, keys: KeyLayout) -> list[UsageEntry]:
    """Return the latest entry of each process."""
    entries = []
    for info in await client.list_objects(keys.usage_prefix):
        if match := _ENTRY_NAME.fullmatch(info.key.removeprefix(keys.usage_prefix.key)):
            cost_usd = int(match[3]) / NANODOLLARS_PER_USD
            entries.append(UsageEntry(match[1], int(match[2]), cost_usd, match[4] == "final"))
    return list({entry.launcher_id: entry for entry in sorted(entries)}.values())
