"""Adapts the open usage entries to a lower cost limit.

The amount of such an entry is wrong by up to a share of the old limit, which can exceed the new
one. Its body is wrong by less than `compute_snapshot_step`, whatever the limit.
"""

from scatterfit.core.billing import compute_cost
from scatterfit.core.concurrency import map_concurrently
from scatterfit.protocol.records import encode_record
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
    entries = await list_usage_entries(run.client, run.keys)
    open_entries = (entry for entry in entries if entry.has_body and not entry.is_final)
    await map_concurrently(lambda entry: _supersede_entry(run, entry), open_entries)
    await map_concurrently(add_entry, sorted(claimant_ids - {e.launcher_id for e in entries}))


async def _supersede_entry(run: Run, entry: UsageEntry) -> None:
    """A live writer stores `entry` again, so only a higher `sequence_number` replaces it."""
    if (snapshot := await read_snapshot(run, entry)) is None:
        return
    recorded_usd = compute_cost(snapshot.usage).total
    cost_usd = estimate_final_cost(recorded_usd)
    if not recorded_usd <= entry.cost_usd <= cost_usd:
        successor = entry._replace(sequence_number=entry.sequence_number + 1, cost_usd=cost_usd)
        await run.client.put(successor.get_location(run.keys), encode_record(snapshot))
