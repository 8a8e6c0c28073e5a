"""An external store, for the commands that invoke no function and so start no emulator."""

import asyncio
from contextlib import suppress
from functools import cached_property
from pathlib import Path

from scatterfit.config.platform import PlatformConfig
from scatterfit.core.billing import Usage
from scatterfit.emulator.client import fetch_function_usage
from scatterfit.emulator.functions.ledger import (
    LEDGER_FILE_NAME,
    FunctionUsage,
    InvocationRecord,
    compute_usage,
    decode_ledger,
)
from scatterfit.emulator.launcher import open_running_emulator
from scatterfit.errors import FunctionError
from scatterfit.fleet.invocation import Invocation
from scatterfit.fleet.invoker import LambdaLauncher
from scatterfit.platforms.local.platform import EmulatedPlatform, add_reported_usage
from scatterfit.protocol.run import Run


class _DisabledLauncher(LambdaLauncher):
    """Only an author of control records. Without an endpoint, an invocation would go to AWS."""

    async def send_event(self, event: object, memory_mb: int, lifetime_seconds: int) -> None:
        raise FunctionError("the platform was opened with invokes_functions=False")

    async def invoke_and_watch(self, invocation: Invocation) -> None:
        await self.invoke(invocation)


class ExternalStorePlatform(EmulatedPlatform):
    """Reads what the function emulator in `directory` knows, and writes nothing there."""

    def __init__(self, config: PlatformConfig, directory: Path) -> None:
        super().__init__(config)
        self._directory = directory.absolute()
        self._ledger_path = self._directory / "functions" / LEDGER_FILE_NAME

    def create_launcher(self) -> LambdaLauncher:
        return _DisabledLauncher(self.config.store, self.function)

    async def read_usage(self, run: Run) -> Usage:
        usage = await asyncio.to_thread(self._fetch_function_usage, run.spec.run_id)
        self.is_metered = bool(usage.invocations)
        return await add_reported_usage(run, usage.invocations)

    def _fetch_function_usage(self, run_id: str) -> FunctionUsage:
        with suppress(OSError), open_running_emulator(self._directory) as state:
            if state is not None and state.function.endpoint is not None:
                return fetch_function_usage(state.function.endpoint, state.credentials, run_id)
        records = [record for record in self._stored_records if record.run_id == run_id]
        return FunctionUsage(
            usage=compute_usage(records),
            running_count=0,
            queued_count=0,
            invocations=records,
            server_cpu_seconds=0.0,
            uptime_seconds=0.0,
        )

    @cached_property
    def _stored_records(self) -> list[InvocationRecord]:
        try:
            return decode_ledger(self._ledger_path.read_bytes())
        except OSError:  # No function has run here, or they belong to another user.
            return []
