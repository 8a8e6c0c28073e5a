"""Adapts the open usage entries to a lower cost limit.

Such an entry adds a share of the old limit for what its writer spends until the next one. That
margin alone can exceed the new limit.
"""

from scatterfit.core.billing import compute_cost
from scatterfit.core.concurrency import map_concurrently
from scatterfit.fleet.watchdog import read_activity
from scatterfit.protocol.claims import Claim
from scatterfit.protocol.records import encode_record
from scatterfit.protocol.run import Run
from scatterfit.protocol.usage import UsageEntry, list_usage_entries, read_entry_usage
from scatterfit.service.runs.claims import read_claims


async def reduce_usage_margins(run: Run) -> None:
    """Limit each margin to what its writer, at its mean rate, spent until it ended."""
    last_time = (await read_activity(run)).last_time
    claims = [claim for _, claim in (await read_claims(run)).claims]

    async def reduce_margin(entry: UsageEntry) -> None:
        location = entry.get_location(run.keys)
        usage = await read_entry_usage(run, entry)
        info = await run.client.head(location)
        if usage is None or info is None:
            return
        interval = _find_claim_interval(claims, entry.launcher_id, last_time)
        start_time, end_time = interval or (run.spec.submit_time, last_time)
        factor = (end_time - start_time) / max(1.0, info.modified_time - start_time)
        cost_usd = compute_cost(usage).total * max(1.0, factor)
        reduced = entry._replace(cost_usd=min(cost_usd, entry.cost_usd)).get_location(run.keys)
        if reduced != location:
            await run.client.put(reduced, encode_record(usage))
            await run.client.delete([location])

    entries = await list_usage_entries(run.client, run.keys)
    await map_concurrently(reduce_margin, (e for e in entries if e.has_body and not e.is_final))


def _find_claim_interval(
    claims: list[Claim], invocation_id: str, last_time: float
) -> tuple[float, float] | None:
    """Return when an invocation first claimed an index, and when it had lost all. None if never."""
    own_claims = sorted(
        (c.time, c.worker_index) for c in claims if c.invocation_id == invocation_id
    )
    if not own_claims:
        return None
    end_times = (
        min(
            (c.time for c in claims if c.worker_index == index and c.time > time), default=last_time
        )
        for time, index in own_claims
    )
    return own_claims[0][0], max(end_times)
