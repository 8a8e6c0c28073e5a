"""Enforces `limits.max_cost_usd` on metered usage. journal/run-limits.md derives the constants.

Each launcher prices its own function time, requests and stored bytes. It writes a usage entry
whenever it has spent an allowance, and lists all entries before the fleet can have spent the rest
of the budget. Between entries, it stores snapshots, which bound what a kill loses under any limit.
No decision depends on a wall clock.
"""

import asyncio
import math
from collections.abc import Callable
from contextlib import suppress
from random import Random
from typing import NoReturn

from msgspec.structs import replace

from scatterfit.core.billing import USD_PER_GB_SECOND, USD_PER_PUT, Usage, compute_cost
from scatterfit.core.concurrency import TaskScope, map_concurrently
from scatterfit.errors import StoreError, StoreUnavailableError
from scatterfit.protocol.claims import ClaimLog
from scatterfit.protocol.control import FAILED_START_SECONDS, Control
from scatterfit.protocol.keys import KeyLayout
from scatterfit.protocol.records import encode_record
from scatterfit.protocol.run import Run
from scatterfit.protocol.usage import (
    MIN_SNAPSHOT_STEP_USD,
    UsageEntry,
    UsageSnapshot,
    compute_snapshot_step,
    estimate_final_cost,
    list_usage_entries,
)
from scatterfit.storage.client import StoreClient

STOP_FRACTION = 0.96
"""The fleet stops at this fraction of the budget, because stopping is billed too."""
STOP_REQUEST_USD = 8 * USD_PER_PUT
"""The requests that end a run whatever its size: control records, reports and final entries."""
ALLOWANCE_FRACTION = 0.12
"""The sum of a fleet's allowances, as a fraction of the budget."""
FIRST_ENTRY_FRACTION = 0.002
"""A fleet that has spent less than this fraction of the budget stores only snapshots."""
UNREAD_FRACTION = 0.6
"""The fraction of the remaining budget that a fleet may spend between two listings."""
MIN_ALLOWANCE_USD = 4 * USD_PER_PUT
MIN_OUTAGE_SECONDS = 1.5
OUTAGE_GRACE_FRACTION = 0.125
"""Near the limit, a worker exits once an entry is overdue by that time and this allowance share."""
CLIENT_GRACE_FRACTION = OUTAGE_GRACE_FRACTION * ALLOWANCE_FRACTION
"""A client has the grace of a whole fleet near the limit, as a fraction of the budget."""
FAR_FROM_LIMIT_SECONDS = 120.0
"""A worker whose share of the remaining budget pays for more function time is far from the limit.
It may spend `ALLOWANCE_FRACTION` of the surplus without the store."""
UNRECORDED_SECONDS = 1.5
"""The function time that an open entry adds, because an outage takes that long to notice."""
START_DELAY_SECONDS = 0.5
"""A duplicate or stale invocation exits within this time, and needs no listing."""
MIN_TICK_SECONDS = 0.1
MAX_USD_PER_SECOND = 0.005
"""More than one process can spend, even in a burst of requests."""
OUTAGE_TICK_SECONDS = 0.25
MIN_LIMIT_USD = 0.001
MIN_LIMIT_SECONDS = 30.0
"""Below this cost, or this time of one worker, a single restart exceeds a limit's tolerance."""
MIN_LIMIT_CHECKPOINT_COUNT = 10
"""A fleet just below its limit may store a checkpoint and begin the next. Both must fit
into the tolerance."""


class UsageMeter:
    """The usage entries of one process, which is one of `share_count` that spend `budget_usd`."""

    def __init__(
        self,
        client: StoreClient,
        keys: KeyLayout,
        launcher_id: str,
        get_cost_usd: Callable[[], float],
        budget_usd: float,
        share_count: int,
        memory_mb: int = 0,
        lifetime_seconds: int = 0,
        get_snapshot: Callable[[], UsageSnapshot] | None = None,
    ) -> None:
        self._get_snapshot = get_snapshot or (lambda: UsageSnapshot(client.usage))
        self._snapshot_due_usd = compute_snapshot_step(0.0)
        self._usd_per_second = memory_mb / 1024 * USD_PER_GB_SECOND
        # What a worker has not recorded by the end of its lifetime is never counted.
        self._max_grace_usd = lifetime_seconds / 4 * self._usd_per_second
        self._client = client
        self._keys = keys
        self._agent_id = launcher_id
        self._get_cost_usd = get_cost_usd
        self._update_seconds = 0.0
        """The time since this process was last up to date with its listings and entries."""
        self._is_listing = False
        self._entry_count = 0
        self._stored_entry: UsageEntry | None = None
        self.set_budget(budget_usd, share_count)

    def set_budget(self, budget_usd: float, share_count: int) -> None:
        """Replace the budget, and discard the allowance and the due costs of the previous one."""
        self._budget_usd = budget_usd
        self._share_count = share_count
        self._max_allowance_usd = ALLOWANCE_FRACTION * budget_usd / share_count
        self._allowance_usd = self._max_allowance_usd
        self._unrecorded_seconds = UNRECORDED_SECONDS
        self._grace_usd = self._compute_grace(budget_usd, scale=1.0)
        # The next write and the next listing are due when the metered cost reaches these values.
        self._write_due_usd = FIRST_ENTRY_FRACTION * budget_usd / share_count
        self._early_write_due_usd = self._write_due_usd
        self._read_due_usd = self._write_due_usd

    def assume_listing(self, remaining_usd: float) -> None:
        """Skip the first listing, because `remaining_usd` was left when this fleet was launched.

        Otherwise a whole fleet would list one bucket at once, while it claims its indices there.
        """
        self._read_due_usd = UNREAD_FRACTION * remaining_usd / self._share_count

    async def wait_for_limit(self, must_read_first: bool = False) -> None:
        """Record this process's usage, and return once the run has spent its budget.

        A successor sets `must_read_first`: a chain of short invocations would otherwise never list.
        """
        if must_read_first:
            self._read_due_usd = 0.0
        await asyncio.sleep(START_DELAY_SECONDS)
        async with TaskScope() as scope:
            scope.start(self._store_snapshots())
            await scope.wait_for(scope.start(self._store_entries_until_limit()))

    async def _store_entries_until_limit(self) -> None:
        while True:
            with suppress(StoreUnavailableError):  # `raise_on_unrecorded_usage` bounds an outage.
                if self._get_cost_usd() >= self._read_due_usd and await self._check_limit():
                    return
                await self._write_due_entry()
                self._update_seconds = 0.0
            slack_usd = self._get_due_usd() - self._get_cost_usd()
            await asyncio.sleep(min(max(slack_usd / MAX_USD_PER_SECOND, MIN_TICK_SECONDS), 1.0))

    async def _store_snapshots(self) -> NoReturn:
        """Keep the body of this process's entry within `compute_snapshot_step` of its usage.

        The limit does not depend on these writes. They have a client of their own, so that their
        failure does not make the process count as blocked.
        """
        client = StoreClient(self._client.store, Random(self._agent_id), retry_timeout_seconds=0)
        client.usage = self._client.usage
        while True:
            await asyncio.sleep(OUTAGE_TICK_SECONDS)
            cost_usd = compute_cost(self._get_snapshot().usage).total
            if cost_usd < self._snapshot_due_usd:
                continue
            if self._entry_count == 0:
                self._stored_entry = self._create_entry(
                    estimate_final_cost(cost_usd), is_final=False
                )
            if (entry := self._stored_entry) is not None:
                try:
                    await client.put(entry.get_location(self._keys), self._take_snapshot())
                except StoreError:  # A refusal is billed, so the next attempt waits too.
                    self._snapshot_due_usd = cost_usd + MIN_SNAPSHOT_STEP_USD

    async def raise_on_unrecorded_usage(self) -> NoReturn:
        """Raise `StoreUnavailableError` once an overdue entry or listing endangers the limit.

        It counts ticks, not clock time, so that a pause of this process is not an outage.
        """
        requests = self._client.usage.requests
        while True:
            list_count = requests.list
            await asyncio.sleep(OUTAGE_TICK_SECONDS)
            self._update_seconds += OUTAGE_TICK_SECONDS
            if self._is_listing and requests.list > list_count:
                self._update_seconds = 0.0  # The store has answered, and now confirms the listing.
            if self._update_seconds <= MIN_OUTAGE_SECONDS:
                continue
            if self._get_overdue_usd() > self._grace_usd:
                cause = self._client.get_retried_error() or "the store does not respond"
                raise StoreUnavailableError(f"cannot record usage for limits.max_cost_usd: {cause}")

    def is_client_blocked(self) -> bool:
        """Return whether a client must save requests, because it cannot record their cost."""
        is_overdue = self._get_overdue_usd() > CLIENT_GRACE_FRACTION * self._budget_usd
        return is_overdue and self._client.get_retried_error() is not None

    async def record_before_handover(self) -> None:
        """Near the limit, store an entry that covers a successor whose start meets an outage.

        This blocks during an outage, in which the successor could record nothing.
        """
        if self._grace_usd < FAILED_START_SECONDS * self._usd_per_second:
            await self._write_open_entry(self._get_cost_usd(), invocation_count=2)

    async def write_final_entry(self, cost_usd: float) -> None:
        await self._write_entry(cost_usd + USD_PER_PUT, is_final=True)

    def _take_snapshot(self) -> bytes:
        """Return the body of an entry, and schedule the next snapshot."""
        snapshot = self._get_snapshot()
        cost_usd = compute_cost(snapshot.usage).total
        self._snapshot_due_usd = cost_usd + compute_snapshot_step(cost_usd)
        return encode_record(snapshot)

    def _get_due_usd(self) -> float:
        return min(self._write_due_usd, self._read_due_usd)

    def _get_overdue_usd(self) -> float:
        return self._get_cost_usd() - self._get_due_usd()

    def _compute_grace(self, remaining_usd: float, scale: float) -> float:
        """Return the USD that this process may spend while an entry or a listing is overdue."""
        share_usd = remaining_usd / self._share_count
        surplus_usd = share_usd - FAR_FROM_LIMIT_SECONDS * self._usd_per_second
        grace_usd = min(scale * ALLOWANCE_FRACTION * surplus_usd, self._max_grace_usd)
        return max(grace_usd, OUTAGE_GRACE_FRACTION * self._max_allowance_usd)

    async def _write_due_entry(self) -> None:
        cost_usd = self._get_cost_usd()
        if self._client.get_retried_error():
            # In an outage, exit near the cost that the last entry states.
            self._write_due_usd = min(self._write_due_usd, self._early_write_due_usd)
        if cost_usd >= self._write_due_usd:
            await self._write_open_entry(cost_usd)
            self._write_due_usd = cost_usd + self._allowance_usd
            self._early_write_due_usd = cost_usd + self._allowance_usd / 4

    async def _write_open_entry(self, cost_usd: float, invocation_count: int = 1) -> None:
        # If this process is killed, it has on average spent half of its next allowance.
        unrecorded_seconds = invocation_count * self._unrecorded_seconds
        margin_usd = self._allowance_usd / 2 + unrecorded_seconds * self._usd_per_second
        await self._write_entry(cost_usd + margin_usd, is_final=False)

    async def _check_limit(self) -> bool:
        """Return whether the budget is spent. Otherwise adapt the allowance to what remains."""
        self._is_listing = True
        try:
            entries = await list_usage_entries(self._client, self._keys)
        finally:
            self._is_listing = False
        others = [entry for entry in entries if entry.launcher_id != self._agent_id]
        cost_usd = self._get_cost_usd()
        remaining_usd = _compute_remaining_budget(self._budget_usd, others) - cost_usd
        # A killed process's entry is wrong by up to its margin for good. Allowances that
        # shrink with the square of the open entries keep the sum of these errors small.
        open_count = 1 + sum(not entry.is_final for entry in others)
        scale = (self._share_count / max(self._share_count, open_count)) ** 2
        unread_usd = UNREAD_FRACTION * remaining_usd / self._share_count
        unread_usd = max(unread_usd, self._max_allowance_usd / 4, MIN_ALLOWANCE_USD)
        allowance_usd = min(scale * self._max_allowance_usd, unread_usd)
        self._allowance_usd = max(allowance_usd, MIN_ALLOWANCE_USD)
        self._unrecorded_seconds = math.sqrt(scale) * UNRECORDED_SECONDS
        self._grace_usd = self._compute_grace(remaining_usd, scale)
        self._read_due_usd = cost_usd + unread_usd
        return remaining_usd <= 0

    def _create_entry(self, cost_usd: float, is_final: bool) -> UsageEntry:
        self._entry_count += 1
        return UsageEntry(self._agent_id, self._entry_count - 1, cost_usd, is_final)

    async def _write_entry(self, cost_usd: float, is_final: bool) -> None:
        entry = self._create_entry(cost_usd, is_final)
        await self._client.put(entry.get_location(self._keys), self._take_snapshot())
        previous = self._stored_entry
        self._stored_entry = entry
        if previous is not None and not is_final:  # Deleting is free, and listing is not.
            await self._client.delete([previous.get_location(self._keys)])


def estimate_exit_cost(memory_mb: int) -> float:
    """Return the cost of an invocation that finds its run ended: a second, and two records."""
    return memory_mb / 1024 * USD_PER_GB_SECOND + 2 * USD_PER_PUT


def _compute_remaining_budget(budget_usd: float, entries: list[UsageEntry]) -> float:
    return STOP_FRACTION * budget_usd - STOP_REQUEST_USD - sum(entry.cost_usd for entry in entries)


async def read_remaining_budget(run: Run, control: Control) -> float:
    """Return the USD that a fleet with the limits of `control` may spend before it stops."""
    entries = await list_usage_entries(run.client, run.keys)
    return _compute_remaining_budget(control.get_budget_usd(), entries)


async def is_budget_spent(run: Run, control: Control) -> bool:
    """Return whether a fleet with the limits of `control` would have to stop at once."""
    return await read_remaining_budget(run, control) <= estimate_exit_cost(control.fleet.memory_mb)


async def add_unrecorded_cost(run: Run, control: Control) -> Control:
    """Return `control` with the cost of the invocations of its dead fleet that stored nothing."""
    claims = ClaimLog(run, control.launch_epoch)
    has_started = await map_concurrently(claims.has_started, range(control.launched_count))
    failed_usd = has_started.count(False) * control.fleet.estimate_failed_start_cost()
    return replace(control, spent_usd=control.spent_usd + failed_usd)


def find_limit_refusal(
    max_cost_usd: float, memory_mb: int, checkpoint_bytes: int = 0
) -> str | None:
    """Return why `max_cost_usd` is too small to be enforced, if it is."""
    worker_usd = max(MIN_LIMIT_USD, MIN_LIMIT_SECONDS * memory_mb / 1024 * USD_PER_GB_SECOND)
    storage = Usage(stored_bytes=MIN_LIMIT_CHECKPOINT_COUNT * checkpoint_bytes)
    min_usd = max(worker_usd, compute_cost(storage).total)
    if max_cost_usd >= min_usd:
        return None
    cause = f"workers.memory_mb = {memory_mb}"
    if min_usd > worker_usd:
        cause = f"checkpoints of up to {checkpoint_bytes / 2**20:.0f} MB"
    return (
        f"limits.max_cost_usd is {max_cost_usd:g}, which is too small to be enforced with {cause}: "
        f"set limits.max_cost_usd = {math.ceil(min_usd * 10_000) / 10_000:g}"
    )


def describe_cost_limit(run: Run, control: Control) -> str:
    return (
        f"round {run.get_open_round_index()}: the bill reached "
        f"limits.max_cost_usd = {control.limits.max_cost_usd}; resume with a higher limit"
    )
