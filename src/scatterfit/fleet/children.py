"""The invocations that a worker has started, whose deaths the platform reports to it."""

import asyncio

from scatterfit.core.concurrency import TaskScope
from scatterfit.errors import FunctionError
from scatterfit.fleet.invocation import Invocation, WorkerLauncher
from scatterfit.protocol.failures import Failure


class Children:
    """A report is only a shortcut: deadlines detect every death that is not reported."""

    def __init__(self, launcher: WorkerLauncher, scope: TaskScope) -> None:
        self.failed_indices: asyncio.Queue[int] = asyncio.Queue()
        self.memory_failures: asyncio.Queue[Failure] = asyncio.Queue()
        """The kills for memory."""
        self.failures: list[Failure] = []
        """The failures that are not stored yet."""
        self.queued_count = 0
        """The invocations that had to wait for the concurrency quota."""
        self._launcher = launcher
        self._scope = scope

    async def invoke(self, invocation: Invocation) -> None:
        """Start `invocation` in the background. If it cannot start, its index is taken over."""
        self._scope.start(self._watch_invocation(invocation))

    async def _watch_invocation(self, invocation: Invocation) -> None:
        try:
            failure = await self._launcher.invoke_and_watch(invocation)
        except FunctionError as error:
            self.failures.append(Failure("invocation", str(error)))
            return
        if failure is not None:
            self.failures.append(failure)
            self.queued_count += failure.kind == "quota"
            if failure.exceeded_memory_mb is not None:
                self.memory_failures.put_nowait(failure)
            if failure.kind == "invocation":
                self.failed_indices.put_nowait(invocation.worker_index)
