"""Delays a worker's tasks until its tasks of earlier steps have ended, which saves their polls."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from scatterfit.protocol.topology import Step

_STEP_INDICES = {step: index for index, step in enumerate(Step)}


class StepOrder:
    """No task reads an output of its own or a later step, so the order causes no deadlock."""

    def __init__(self) -> None:
        self._running_indices: list[int] = []
        self._has_step_ended = asyncio.Event()

    def is_running(self, step: Step) -> bool:
        return _STEP_INDICES[step] in self._running_indices

    @asynccontextmanager
    async def enter_step(self, step: Step) -> AsyncIterator[None]:
        index = _STEP_INDICES[step]
        self._running_indices.append(index)
        try:
            while min(self._running_indices) < index:
                self._has_step_ended.clear()
                await self._has_step_ended.wait()
            yield
        finally:
            self._running_indices.remove(index)
            if not self.is_running(step):
                self._has_step_ended.set()
