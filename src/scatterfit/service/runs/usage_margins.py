"""Adapts the open usage entries to a lower cost limit.

The amount of such an entry is wrong by up to a share of the old limit, which can exceed the new
one. Its body is wrong by less than `compute_snapshot_step`, whatever the limit.
"""

from scatterfit.core.billing import compute_cost
from scatterfit.core.concurrency import map_concurrently
from scatterfit.protocol.run import Run
from scatterfit.protocol.usage import (
    UsageEntry,
    estimate_final_cost,
    list_usage_entries,
    read_snapshot,
)
from scatterfit.service.runs.claims import read_claims


async def reduce_usage_margins(run: Run) -> None:
    """Derive each open amount from its snapshot, and add an entry for each worker without one."""

    async def add_entry(invocation_id: str) -> None:
        entry = UsageEntry(invocation_id, 0, estimate_final_cost(0.0), is_final=False)
        await run.client.put(entry.get_location(run.keys), b"")

    claimant_ids = {claim.invocation_id for _, claim in (await read_claims(run)).claims}
    entries = await list_usage_entries(run.client, run.keys, requires_body=True)
    open_entries = (entry for entry in entries if not entry.is_final)
    await map_concurrently(lambda entry: _adjust_entry(run, entry), open_entries)
    await map_concurrently(add_entry, sorted(claimant_ids - {e.launcher_id for e in entries}))


async def _adjust_entry(run: Run, entry: UsageEntry) -> None:
    """A live writer keeps storing its snapshots under the key of `entry`, so that key stays."""
    if (snapshot := await read_snapshot(run, entry)) is None:
        return
    recorded_usd = compute_cost(snapshot.usage).total
    cost_usd = estimate_final_cost(recorded_usd)
    if recorded_usd <= entry.cost_usd <= cost_usd:
        cost_usd = entry.cost_usd  # It must still replace an earlier, lower adjustment.
    adjusted = entry._replace(cost_usd=cost_usd, is_adjusted=True)
    await run.client.put(adjusted.get_location(run.keys), b"")
