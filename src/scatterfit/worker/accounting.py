"""What an invocation costs, and the records that it stores when it exits."""

import asyncio
from contextlib import suppress
from typing import NoReturn

from msgspec.structs import replace

from scatterfit.core.billing import Usage, compute_cost
from scatterfit.core.concurrency import gather, get_monotonic_time
from scatterfit.errors import StoreError, StoreUnavailableError
from scatterfit.fleet.children import Children
from scatterfit.fleet.invocation import Invocation
from scatterfit.fleet.meter import UsageMeter, estimate_exit_cost
from scatterfit.protocol.failures import Failure, write_failure
from scatterfit.protocol.keys import KeyLayout
from scatterfit.protocol.records import encode_record
from scatterfit.protocol.reports import InvocationReport
from scatterfit.protocol.usage import UsageSnapshot
from scatterfit.storage.client import StoreClient
from scatterfit.worker.exceptions import BudgetSpent, RunComplete
from scatterfit.worker.runtime import Runtime
from scatterfit.worker.timing import Timeline

REPORT_TIMEOUT_SECONDS = 2.0
OUTAGE_REPORT_TIMEOUT_SECONDS = 0.25


class InvocationAccount:
    """Feeds the run's usage meter with the cost of one invocation."""

    def __init__(
        self,
        runtime: Runtime,
        invocation: Invocation,
        client: StoreClient,
        timeline: Timeline,
        children: Children,
        start_seconds: float,
    ) -> None:
        self._invocation = invocation
        self._client = client
        self._timeline = timeline
        self._children = children
        self._start_seconds = start_seconds
        self._keys = KeyLayout(invocation.run_id, runtime.buckets)
        self.meter = UsageMeter(
            client,
            self._keys,
            runtime.launcher_id,
            self._get_committed_cost,
            invocation.budget_usd,
            invocation.fleet.worker_count,
            invocation.fleet.memory_mb,
            invocation.fleet.lifetime_seconds,
            lambda: UsageSnapshot(self.get_usage(), invocation.launch_epoch),
        )

    def get_usage(self) -> Usage:
        seconds = self._start_seconds + self._timeline.get_elapsed_seconds()
        gb_seconds = seconds * self._invocation.fleet.memory_mb / 1024
        return replace(self._client.usage, invocation_count=1, gb_seconds=gb_seconds)

    async def enforce_cost_limit(self) -> NoReturn:
        invocation = self._invocation
        if invocation.is_first_launch:
            self.meter.assume_listing(invocation.budget_usd)
        # Near the limit, a listing also reduces the allowance.
        elif (remaining_usd := invocation.remaining_usd or 0.0) > invocation.budget_usd / 2:
            self.meter.assume_listing(remaining_usd)
        await self.meter.wait_for_limit(must_read_first=invocation.elapsed_seconds > 0)
        raise BudgetSpent

    async def store_exit_records(self, report: InvocationReport, cause: type[Exception]) -> None:
        """Try to store `report`, the final usage and any failure, after an exit by `cause`."""
        client = self._client
        writes = [client.put(self._keys.get_report(report.invocation_id), encode_record(report))]
        if cause is not RunComplete:  # Nothing reads the usage of a complete run.
            writes.append(self.meter.write_final_entry(self._get_cost()))
        if report.error is not None:
            failure = Failure("worker", report.error.strip().splitlines()[-1])
            writes.append(write_failure(client, self._keys, failure))
        is_outage = get_monotonic_time() - client.last_outage_time < REPORT_TIMEOUT_SECONDS
        is_outage |= issubclass(cause, StoreUnavailableError)
        timeout_seconds = OUTAGE_REPORT_TIMEOUT_SECONDS if is_outage else REPORT_TIMEOUT_SECONDS
        with suppress(StoreError, TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                await gather(writes)

    def _get_cost(self) -> float:
        return compute_cost(self.get_usage()).total

    def _get_committed_cost(self) -> float:
        """Include the queued invocations, which start and are billed even if the run has ended."""
        exit_usd = estimate_exit_cost(self._invocation.fleet.memory_mb)
        # A replacement is queued behind the event of the worker that it replaces.
        return self._get_cost() + 2 * self._children.queued_count * exit_usd
