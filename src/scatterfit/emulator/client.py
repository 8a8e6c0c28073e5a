"""Reads the bill of a run from the emulators."""

from collections import Counter

import msgspec

from scatterfit.config.platform import Credentials, PlatformConfig
from scatterfit.core.billing import Usage, sum_usage
from scatterfit.core.concurrency import start_daemon_thread
from scatterfit.emulator.admin import fetch_report
from scatterfit.emulator.functions.ledger import USAGE_PATH, FunctionUsage, InvocationRecord
from scatterfit.emulator.store import fetch_store_report
from scatterfit.errors import EmulatorError


class RunUsage(msgspec.Struct, frozen=True, kw_only=True):
    """What the emulators have measured for one run."""

    usage: Usage
    """The sum over the store and the functions. An external store contributes nothing."""
    is_store_metered: bool
    """False if the store is external, so that `usage` lacks requests and storage."""
    running_count: int
    queued_count: int
    invocations: list[InvocationRecord]
    function_server_utilization: float
    """The mean fraction of one core that the function server has used since it started."""
    store_server_utilization: float
    """The same for each store process. Near 1, the emulator is the bottleneck."""
    fault_counts: dict[str, int]
    """The faults that both emulators injected, by kind."""


def get_run_usage(platform: PlatformConfig, run_id: str) -> RunUsage:
    """Return the usage of `run_id` up to now. Raise `EmulatorError` if a server does not answer."""
    credentials = platform.credentials
    store = platform.store
    if platform.function.endpoint is None or credentials is None:
        raise EmulatorError("an emulated platform needs function.endpoint and credentials")
    functions = fetch_function_usage(platform.function.endpoint, credentials, run_id)
    endpoints = {store.get_endpoint(bucket) for bucket in store.buckets}
    endpoints |= set(store.bucket_endpoints.values())  # Logs can be in other buckets.
    urls = [url for url in endpoints if url is not None and functions.has_emulated_store]
    futures = [start_daemon_thread(fetch_store_report, url, credentials, run_id) for url in urls]
    reports = [future.result() for future in futures]
    return RunUsage(
        usage=sum_usage([functions.usage, *(report.usage for report in reports)]),
        is_store_metered=functions.has_emulated_store,
        running_count=functions.running_count,
        queued_count=functions.queued_count,
        invocations=functions.invocations,
        function_server_utilization=functions.server_cpu_seconds / functions.uptime_seconds,
        store_server_utilization=max(
            (r.cpu_seconds / r.process_count / r.uptime_seconds for r in reports), default=0.0
        ),
        fault_counts=dict(
            sum((Counter(r.fault_counts) for r in reports), Counter(functions.fault_counts))
        ),
    )


def fetch_function_usage(
    endpoint: str, credentials: Credentials, run_id: str | None = None
) -> FunctionUsage:
    """Return the function emulator's report on `run_id`, or on all runs."""
    return fetch_report(endpoint + USAGE_PATH, credentials, run_id, FunctionUsage)
