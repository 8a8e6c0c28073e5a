"""A running emulator, which has the APIs of AWS and also meters each run."""

import dataclasses
import math
import time
from contextlib import suppress
from importlib.util import find_spec

import psutil
from msgspec.structs import replace

from scatterfit.config.emulator import EmulatorConfig, list_bucket_names
from scatterfit.config.platform import is_loopback_endpoint
from scatterfit.core.billing import Usage, sum_usage
from scatterfit.core.concurrency import get_core_count, run_in_daemon_thread
from scatterfit.emulator.client import fetch_function_usage, get_run_usage
from scatterfit.emulator.functions.ledger import FunctionUsage, InvocationRecord, compute_usage
from scatterfit.errors import BucketNotFoundError, EmulatorError
from scatterfit.planner.environment import Environment
from scatterfit.platforms.aws.platform import AwsPlatform
from scatterfit.platforms.interface import FleetReport
from scatterfit.protocol.failures import (
    QUOTA_FAILURE,
    Failure,
    TimedFailure,
    create_invocation_failure,
)
from scatterfit.protocol.keys import RUN_INDEX_PREFIX
from scatterfit.protocol.run import Run
from scatterfit.protocol.usage import read_usage_records
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location

NO_HOST_FAILURE = Failure("quota", "invocations wait because no worker machine is connected")


class EmulatedPlatform(AwsPlatform):
    """The functions are emulated. The store is emulated too, or an external server."""

    is_metered = True
    shares_client_disk = True

    def describe_environment(self, config: EmulatorConfig) -> Environment:
        local = dataclasses.replace(
            describe_local_environment(replace(config, bucket_count=len(self.buckets))),
            memory_sizes_mb=self.function.memory_sizes_mb,
            confirms_local_files=super().describe_environment(config).confirms_local_files,
            prices=self.prices,
        )
        endpoints = [self.function.endpoint, *self.config.store.bucket_endpoints.values()]
        if all(is_loopback_endpoint(url) for url in endpoints if url):
            return local
        return dataclasses.replace(local, core_count=None, machine_memory_mb=math.inf)

    async def read_usage(self, run: Run) -> Usage:
        """Return the metered usage. The requests to an external store come from the reports."""
        metered = await run_in_daemon_thread(get_run_usage, self.config, run.spec.run_id)
        if metered.is_store_metered:
            return metered.usage
        return await add_reported_usage(run, metered.invocations)

    async def list_all_buckets(self, client: StoreClient) -> tuple[str, ...]:
        """An earlier job may have had a higher `emulator.bucket_count`."""
        buckets = self.buckets
        if self.config.has_emulated_store and buckets == list_bucket_names(len(buckets)):
            with suppress(BucketNotFoundError):
                while True:
                    names = list_bucket_names(len(buckets) + 1)
                    await client.list_objects(Location(names[-1], RUN_INDEX_PREFIX))
                    buckets = names
        return buckets

    async def fetch_fleet_report(self, run_id: str) -> FleetReport | None:
        try:
            usage = await run_in_daemon_thread(self._fetch_function_usage, run_id)
        except EmulatorError:  # The state of a run follows from the store alone.
            return None
        failures = [
            TimedFailure(record.end_time, create_invocation_failure(error, record.memory_mb))
            for record in usage.invocations
            if record.end_time and (error := record.error_message)
        ]
        if usage.queued_count:
            failure = QUOTA_FAILURE if usage.has_live_host else NO_HOST_FAILURE
            failures.append(TimedFailure(time.time(), failure))
        launch_epochs = frozenset(record.launch_epoch for record in usage.invocations)
        return FleetReport(
            usage.running_count + usage.queued_count,
            max((record.start_time for record in usage.invocations), default=0.0),
            time.time() - usage.uptime_seconds,
            failures,
            None if usage.has_emulated_store else launch_epochs,
        )

    def _fetch_function_usage(self, run_id: str) -> FunctionUsage:
        if self.function.endpoint is None or self.config.credentials is None:
            raise EmulatorError("an emulated platform needs function.endpoint and credentials")
        return fetch_function_usage(self.function.endpoint, self.config.credentials, run_id)


async def add_reported_usage(run: Run, records: list[InvocationRecord]) -> Usage:
    """Return the usage of a run on an external store, given the `records` of one emulator.

    The reports and snapshots supply the requests, and the function time of other emulators.
    """
    launch_epochs = {record.launch_epoch for record in records}
    reported = [
        replace(stored.usage, gb_seconds=0.0, invocation_count=0)
        if stored.launch_epoch in launch_epochs
        else stored.usage
        for stored in await read_usage_records(run)
    ]
    return sum_usage([compute_usage(records), *reported])


def describe_local_environment(config: EmulatorConfig) -> Environment:
    """Return the environment of an emulator with `config` on this machine."""
    return Environment(
        config,
        core_count=get_core_count(),
        machine_memory_mb=psutil.virtual_memory().total / 2**20,
        has_cuda_libraries=find_spec("nvidia") is not None,
    )
