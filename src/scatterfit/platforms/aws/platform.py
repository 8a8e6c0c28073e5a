"""S3 and Lambda, or servers with the same APIs."""

import dataclasses
from typing import TYPE_CHECKING

import msgspec

from scatterfit.config.emulator import EmulatorConfig
from scatterfit.config.platform import PlatformConfig
from scatterfit.core.concurrency import run_in_daemon_thread
from scatterfit.fleet.invoker import LambdaLauncher
from scatterfit.planner.environment import LAMBDA_CPU_TIME_FACTOR, TLS_SECONDS_PER_BYTE, Environment
from scatterfit.platforms.interface import Platform
from scatterfit.storage.boto_store import BotoStore
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Store
from scatterfit.storage.multipart import Uploader
from scatterfit.storage.s3 import S3Store, format_user_agent, is_forked_after_use

if TYPE_CHECKING:
    from scatterfit.fleet.calls import LambdaCaller

FORKED_CONNECTION_COUNT = 32


class AwsPlatform(Platform):
    """AWS reports neither the usage of a run nor its invocations, so the workers' records do."""

    def __init__(self, config: PlatformConfig) -> None:
        self.config = config
        self.buckets = config.store.buckets
        self.function = config.function

    def create_store(self, run_id: str | None = None) -> Store:
        config = self.config
        if is_forked_after_use():
            user_agent = format_user_agent(run_id)
            return BotoStore(config.store, config.credentials, FORKED_CONNECTION_COUNT, user_agent)
        return S3Store(config.store, config.credentials, run_id)

    def create_uploader(self, client: StoreClient) -> Uploader:
        return Uploader(client, self.config.store, self.config.credentials)

    def create_launcher(self) -> LambdaLauncher:
        return LambdaLauncher(self.config.store, self.function, self.config.credentials)

    async def invoke_action(
        self, action: msgspec.Struct, run_id: str | None, memory_mb: int, lifetime_seconds: int
    ) -> None:
        store = self.config.store
        event = {"run_id": run_id, "store": store, "function": self.function, "action": action}
        await self.create_launcher().send_event(event, memory_mb, lifetime_seconds)

    async def call_action(
        self, action: msgspec.Struct, memory_mb: int, lifetime_seconds: int
    ) -> str:
        event = {"store": self.config.store, "function": self.function, "action": action}
        call_function = self._create_caller().call_function
        return await run_in_daemon_thread(call_function, event, memory_mb, lifetime_seconds)

    async def fetch_concurrency_quota(self) -> int:
        return await run_in_daemon_thread(self._create_caller().fetch_concurrency_quota)

    def _create_caller(self) -> "LambdaCaller":
        from scatterfit.fleet.calls import LambdaCaller  # Imports botocore.

        return LambdaCaller(self.config.store, self.function, self.config.credentials)

    def describe_environment(self, config: EmulatorConfig) -> Environment:
        is_plain_http = any(map(self.config.store.is_plain_http, self.buckets))
        return dataclasses.replace(
            super().describe_environment(config),
            cpu_time_factor=LAMBDA_CPU_TIME_FACTOR,
            tls_seconds_per_byte=0 if is_plain_http else TLS_SECONDS_PER_BYTE,
            confirms_local_files=is_plain_http and not self.config.has_emulated_store,
        )
