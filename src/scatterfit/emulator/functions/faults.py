"""Executes the faults of invocations."""

import asyncio
import dataclasses
import uuid

from scatterfit.emulator.faults.log import Entry
from scatterfit.emulator.faults.plan import FaultPlan, Target
from scatterfit.emulator.functions.environment import Invocation
from scatterfit.emulator.functions.queue import InvocationQueue


class InvocationFaults:
    """Submits invocations to `pool`. Like Lambda, it drops only events."""

    def __init__(self, plan: FaultPlan, pool: InvocationQueue) -> None:
        self._plan = plan
        self._pool = pool

    def submit_invocation(self, invocation: Invocation, is_event: bool) -> bool:
        """Return False if the caller must get a 429."""
        index = invocation.worker_index
        key = "service" if index is None else f"worker-{index:04}"
        target = Target(invocation.run_id or "", "INVOKE", key)
        indices = self._plan.select_rules(target)

        def claim_fault(fault: str) -> Entry | None:
            matching = (index for index in indices if self._plan.rules[index].fault == fault)
            return next(filter(None, (self._plan.claim_fault(i, target) for i in matching)), None)

        if claim_fault("throttle"):
            return False
        if is_event and claim_fault("drop"):
            invocation.result.cancel()
            return True
        if entry := claim_fault("duplicate"):
            duplicate = dataclasses.replace(
                invocation, request_id=str(uuid.uuid4()), result=asyncio.Future()
            )
            loop = asyncio.get_running_loop()
            loop.call_later(entry.seconds or 0, self._pool.submit_invocation, duplicate)
        if entry := claim_fault("kill"):
            invocation.kill_delay_seconds = entry.seconds or 0.0
        if entry := claim_fault("clock_skew"):
            invocation.clock_offset_seconds = entry.seconds or 0.0
        self._pool.submit_invocation(invocation)
        return True
