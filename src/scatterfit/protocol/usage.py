"""Usage entries: what each invocation and each attached client has spent on a run.

An entry has the amount in its key, so one listing gives the run's bill. Its body is a
`UsageSnapshot`, which its writer replaces more often than the key.
"""

import math
import re
from contextlib import suppress
from typing import NamedTuple

import msgspec

from scatterfit.core.billing import USD_PER_PUT, Usage
from scatterfit.core.concurrency import map_concurrently
from scatterfit.errors import CorruptObjectError
from scatterfit.protocol.keys import KeyLayout
from scatterfit.protocol.records import read_record
from scatterfit.protocol.reports import InvocationReport, read_reports
from scatterfit.protocol.run import Run
from scatterfit.protocol.stages import StageKind
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location

NANODOLLARS_PER_USD = 10**9
SNAPSHOT_GROWTH_FRACTION = 0.2
MIN_SNAPSHOT_STEP_USD = 16 * USD_PER_PUT
"""Each snapshot is a write, so this bounds their share of the bill."""
_ENTRY_NAME = re.compile(r"([^/]+)/(\d+)-(\d+)-(open|adjusted|final)")


class UsageSnapshot(msgspec.Struct, frozen=True):
    usage: Usage
    launch_epoch: int | None = None
    """None for a client."""


class UsageEntry(NamedTuple):
    """The cumulative cost of one process. A final entry counts, or else the last in sequence."""

    launcher_id: str
    sequence_number: int
    cost_usd: float
    is_final: bool
    """If False, the process is running or was killed, and `cost_usd` is an estimate."""
    has_body: bool = True
    """Earlier releases stored empty entries, and so does `resume`."""
    is_adjusted: bool = False
    """Whether this replaces the amount of the open entry with the same `sequence_number`."""

    def get_location(self, keys: KeyLayout) -> Location:
        nanodollars = round(self.cost_usd * NANODOLLARS_PER_USD)
        state = "final" if self.is_final else "adjusted" if self.is_adjusted else "open"
        name = f"{self.launcher_id}/{self.sequence_number}-{nanodollars}-{state}"
        return Location(keys.usage_prefix.bucket, keys.usage_prefix.key + name)


def compute_snapshot_step(recorded_usd: float) -> float:
    """Return the USD that a process spends between a snapshot of `recorded_usd` and the next."""
    return max(SNAPSHOT_GROWTH_FRACTION * recorded_usd, MIN_SNAPSHOT_STEP_USD)


def count_snapshots(cost_usd: float) -> float:
    """Return about how many snapshots a process stores until it has spent `cost_usd`."""
    linear_usd = MIN_SNAPSHOT_STEP_USD / SNAPSHOT_GROWTH_FRACTION
    growth_count = math.log(max(1.0, cost_usd / linear_usd), 1 + SNAPSHOT_GROWTH_FRACTION)
    return min(cost_usd, linear_usd) / MIN_SNAPSHOT_STEP_USD + growth_count


def estimate_final_cost(recorded_usd: float) -> float:
    """Return the mean cost of a killed process whose last snapshot has `recorded_usd`."""
    return recorded_usd + compute_snapshot_step(recorded_usd) / 2


async def list_usage_entries(
    client: StoreClient, keys: KeyLayout, requires_body: bool = False
) -> list[UsageEntry]:
    """Return the latest entry of each process, or with `requires_body` its latest snapshot's."""
    entries = []
    # The entries of a large fleet change between any two listings, and each one is billed.
    for info in await client.list_objects(keys.usage_prefix, max_listing_count=3):
        if match := _ENTRY_NAME.fullmatch(info.key.removeprefix(keys.usage_prefix.key)):
            cost_usd = int(match[3]) / NANODOLLARS_PER_USD
            entry = UsageEntry(
                match[1],
                int(match[2]),
                cost_usd,
                is_final=match[4] == "final",
                has_body=info.size > 0,
                is_adjusted=match[4] == "adjusted",
            )
            if entry.has_body or not requires_body:
                entries.append(entry)
    entries.sort(key=lambda e: (e.is_final, e.sequence_number, e.is_adjusted, e.cost_usd))
    return list({entry.launcher_id: entry for entry in entries}.values())


async def read_snapshot(run: Run, entry: UsageEntry) -> UsageSnapshot | None:
    """Return the body of `entry`, if it is readable."""
    try:
        return await read_record(run.client, entry.get_location(run.keys), UsageSnapshot)
    except CorruptObjectError:
        return None


async def read_usage_records(run: Run) -> list[InvocationReport | UsageSnapshot]:
    """Return the report of each process, or its last snapshot if it has stored no report."""
    reports = await read_reports(run)
    for report in reports:
        report.usage.peak_memory_mb = report.peak_memory_mb
    await _include_remaining_records(run, reports)
    reported_ids = {report.invocation_id for report in reports}
    entries = await list_usage_entries(run.client, run.keys, requires_body=True)
    unreported = (e for e in entries if e.launcher_id not in reported_ids)
    snapshots = await map_concurrently(lambda entry: read_snapshot(run, entry), unreported)
    return [*reports, *filter(None, snapshots)]


async def _include_remaining_records(run: Run, reports: list[InvocationReport]) -> None:
    """A worker that exits before an exchange's commit assumes that this will delete its outputs."""
    if run.get_open_round_index() <= 0:
        with suppress(CorruptObjectError):
            await run.find_latest_commit()
    if run.get_open_stage().kind is not StageKind.KEYED_EXCHANGE:
        return
    round_index = run.get_open_round_index()
    for report in reports:
        if any(span.round_index == round_index and span.uploaded_bytes for span in report.spans):
            report.usage.short_lived_bytes = 0
