"""Executes the faults of store requests."""

import asyncio
import contextlib
import math
import os
import re
import signal
from collections.abc import AsyncIterator, Awaitable, Callable

from scatterfit.config.platform import Credentials
from scatterfit.emulator.faults.log import Entry
from scatterfit.emulator.faults.plan import FaultPlan, Target
from scatterfit.emulator.http import AbortConnectionError, Response
from scatterfit.emulator.link import LinkClient, Signal
from scatterfit.emulator.store.call import Call
from scatterfit.emulator.store.counters import Counter
from scatterfit.emulator.store.damage import (
    change_object,
    corrupt_object,
    damage_body,
    delete_object,
    flip_bit,
)
from scatterfit.emulator.store.routes import Operation
from scatterfit.emulator.store.wire import S3Error

RESTART_SIGNAL = signal.SIGUSR1
"""Asks the supervisor to restart the server processes."""
POLL_SECONDS = 0.02
_RUN_KEY = re.compile("runs/([^/]+)/")
_BODY_FAULTS = {"truncated_body", "corrupt_body"}
_TIMINGS = {
    **dict.fromkeys(["conflict", "late_write", "delayed_visibility", "changed_object"], "before"),
    **dict.fromkeys(["corrupt_upload", "not_found"], "before"),
    **dict.fromkeys(["corrupt_object", "deleted_object", *_BODY_FAULTS], "after"),
}
"""The faults for which only one timing is meaningful."""

Serve = Callable[[Operation, Call], Awaitable[Response]]


class StoreFaults:
    """Wraps `serve`. A fault with timing `after` follows only a request that has succeeded."""

    def __init__(self, plan: FaultPlan, serve: Serve, credentials: Credentials) -> None:
        self._plan = plan
        self._serve = serve
        self._corrupts_bodies = any(rule.fault == "corrupt_body" for rule in plan.rules)
        self._hosts = LinkClient(math.inf, credentials)
        self._tasks: set[asyncio.Task[Response]] = set()

    async def serve_call(self, operation: Operation, call: Call) -> Response:
        target = _describe_call(operation, call)
        call.is_body_intact = not self._corrupts_bodies
        if target.method == "PUT":
            call.write_callbacks.append(lambda: self._plan.record_write(target))
        await self._apply_lasting_faults(call, target)
        indices = self._plan.select_rules(target)
        indices = [index for index in indices if self._plan.is_available(index, target.run_id)]
        if call.request.method != "PUT" or call.request.headers.get("content-length") == "0":
            indices = [i for i in indices if self._plan.rules[i].fault != "corrupt_upload"]
        if not indices:
            return await self._serve(operation, call)
        # The request survives its connection, so that it can be applied after its client is gone.
        await call.request.buffer_body()
        task = asyncio.create_task(self._serve_with_faults(operation, call, target, indices))
        self._tasks.add(task)
        try:
            return await asyncio.shield(task)
        except asyncio.CancelledError:
            task.add_done_callback(_discard_response)
            raise
        finally:
            task.add_done_callback(self._tasks.discard)

    async def _serve_with_faults(
        self, operation: Operation, call: Call, target: Target, indices: list[int]
    ) -> Response:
        later_indices = [index for index in indices if self._choose_timing(index) == "after"]
        call.needs_inline_body = bool(later_indices)
        async with contextlib.AsyncExitStack() as stack:
            for index in indices:
                if index not in later_indices and (entry := self._plan.claim_fault(index, target)):
                    await self._inject_fault(entry, call, stack)
                    await self._apply_lasting_faults(call, target)
            response = await self._serve(operation, call)
            for index in later_indices:
                is_body_fault = self._plan.rules[index].fault in _BODY_FAULTS
                if is_body_fault and not response.body:
                    continue
                if entry := self._plan.claim_fault(index, target):
                    if is_body_fault:
                        return damage_body(response, entry.fault, self._plan.generator)
                    await self._inject_fault(entry, call, stack)
            return response

    def _choose_timing(self, rule_index: int) -> str:
        rule = self._plan.rules[rule_index]
        timing = _TIMINGS.get(rule.fault, rule.timing)
        return self._plan.generator.choice(["before", "after"]) if timing == "random" else timing

    async def _inject_fault(
        self, entry: Entry, call: Call, stack: contextlib.AsyncExitStack
    ) -> None:
        """A lasting fault needs no action here: its entry in the log is its whole state."""
        match entry.fault:
            case "kill":
                await self._send_signal(call, Signal.KILL)
                raise AbortConnectionError
            case "pause":
                await stack.enter_async_context(self._pause_worker(call))
                await self._wait_for_end(entry)
            case "late_write":
                await self._wait_for_end(entry)
            case "conflict":
                raise S3Error(409, "ConditionalRequestConflict", "injected write conflict")
            case "internal_error":
                raise S3Error(500, "InternalError", "injected internal error")
            case "reset":
                raise AbortConnectionError
            case "corrupt_object":
                corrupt_object(call.bucket, call.key)
            case "deleted_object":
                delete_object(call.bucket, call.key)
            case "corrupt_upload":
                call.alter_upload = lambda data: flip_bit(data, self._plan.generator)
            case "changed_object":
                await asyncio.to_thread(change_object, call.bucket, call.key)
            case "store_restart":
                os.kill(os.getppid(), RESTART_SIGNAL)
                await asyncio.Future()

    async def _apply_lasting_faults(self, call: Call, target: Target) -> None:
        for entry in self._plan.list_lasting_faults():
            if entry.fault == "cut_off" and entry.environment_id == target.environment_id:
                await self._wait_for_end(entry)
                raise AbortConnectionError
            if entry.fault == "slow_down":
                call.counters[Counter.THROTTLED] += 1
                raise S3Error(503, "SlowDown", "Please reduce your request rate.")
            if entry.fault == "outage":
                raise S3Error(500, "InternalError", "injected store outage")
            if entry.fault == "full_disk" and target.method == "PUT":
                raise S3Error(500, "InternalError", "injected error: No space left on device")
        call.get_hidden_keys = self._get_hidden_keys

    def _get_hidden_keys(self) -> dict[str, float]:
        entries = self._plan.list_lasting_faults()[::-1]
        delayed = {
            entry.key: entry.time for entry in entries if entry.fault == "delayed_visibility"
        }
        return delayed | {entry.key: -math.inf for entry in entries if entry.fault == "not_found"}

    async def _wait_for_end(self, entry: Entry) -> None:
        while self._plan.is_in_effect(entry):
            await asyncio.sleep(POLL_SECONDS)

    @contextlib.asynccontextmanager
    async def _pause_worker(self, call: Call) -> AsyncIterator[None]:
        await self._send_signal(call, Signal.PAUSE)
        try:
            yield
        finally:
            await self._send_signal(call, Signal.RESUME)

    async def _send_signal(self, call: Call, worker_signal: Signal) -> None:
        assert call.worker is not None
        await self._hosts.send_signal(call.worker, worker_signal)


def _describe_call(operation: Operation, call: Call) -> Target:
    key = call.key or call.request.query.get("prefix", "")
    method = "HEAD" if call.request.method == "HEAD" else operation.counter.name
    if operation.counter is Counter.PUT and (call.request.query.keys() - {"x-id"} or not key):
        method = "POST"  # A part or a bucket is not an object.
    match = _RUN_KEY.match(key)
    environment_id = None if call.worker is None else call.worker.environment_id
    return Target(match[1] if match else call.run_id, method, key, environment_id)


def _discard_response(task: asyncio.Task[Response]) -> None:
    if not task.cancelled() and task.exception() is None:
        body = task.result().body
        if not isinstance(body, bytes):
            body.close()
