"""An execution environment: one runtime process that serves one invocation at a time."""

import asyncio
import secrets
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from scatterfit.core.function_hosts import HostSpeeds, Slowdowns
from scatterfit.emulator.functions.ledger import InvocationRecord, Outcome
from scatterfit.emulator.functions.limits import CpuQuota, Function
from scatterfit.emulator.functions.process import RuntimeProcess
from scatterfit.emulator.link import Signal

INIT_TIMEOUT_SECONDS = 10
"""Lambda allows this much for initialization, then tries again within the lifetime."""


@dataclass(frozen=True)
class Result:
    """The outcome of an invocation, and the handler's response or the error document."""

    outcome: Outcome
    body: bytes


@dataclass
class Invocation:
    """An accepted Invoke request."""

    request_id: str
    function: Function
    run_id: str | None
    payload: bytes
    result: asyncio.Future[Result] = field(default_factory=asyncio.Future)
    worker_index: int | None = None
    launch_epoch: int | None = None
    is_scheduled: bool = False
    """A scheduled invocation does not keep the emulator alive."""
    kill_delay_seconds: float | None = None
    """An injected fault: the process is killed this long after the invocation started."""
    clock_offset_seconds: float = 0.0
    """An injected fault: the error of the environment's wall clock."""
    deadline: float | None = None
    """The epoch time at which the lifetime ends. None until the runtime has got the event."""


class Environment:
    """Enforces the limits of `function` on a process, and measures its invocations.

    `on_finished` is called once for each invocation. By then the process is suspended, or
    killed if `is_terminated` is set.
    """

    def __init__(
        self,
        function: Function,
        log_path: Path,
        on_finished: Callable[["Environment", InvocationRecord], None],
        clock_offset_seconds: float = 0.0,
    ) -> None:
        self.id = secrets.randbits(48)
        self.clock_offset_seconds = clock_offset_seconds
        self._pause_count = 0
        self.function = function
        self.log_path = log_path
        self.is_terminated = False
        self.released = asyncio.Event()
        """Set when the environment is terminated and no process of it is left."""
        self.host_speeds: HostSpeeds | None = None
        """A warm start keeps them. None is a host that is always as fast as this machine."""
        self._on_finished = on_finished
        self._loop = asyncio.get_running_loop()
        self._process: RuntimeProcess | None = None
        self._quota: CpuQuota | None = None
        self._current: tuple[Invocation, InvocationRecord] | None = None
        self._undelivered: asyncio.Queue[Invocation] = asyncio.Queue()
        self._result: Result | None = None
        self._timer: asyncio.TimerHandle | None = None
        self._started_at = 0.0
        self._initial_cpu_seconds = 0.0

    def attach_process(self, process: RuntimeProcess, delay_seconds: float) -> None:
        """Adopt the runtime `process`, and suspend it for the cold start's `delay_seconds`.

        As on Lambda, the age of the process then tells it how long its billed start has taken.
        """
        self._process = process
        self._loop.add_reader(process.exit_fd, self._reap_process, process)
        self._reset_accounting(process, 0.0)
        self._set_timeout(delay_seconds + INIT_TIMEOUT_SECONDS + self.function.lifetime_seconds)
        self.deliver_signal(Signal.PAUSE)
        self._loop.call_later(delay_seconds, self.deliver_signal, Signal.RESUME)

    def start_invocation(self, invocation: Invocation) -> InvocationRecord:
        """Start to bill `invocation`, and resume the process if there is one."""
        record = InvocationRecord(
            request_id=invocation.request_id,
            run_id=invocation.run_id,
            launch_epoch=invocation.launch_epoch,
            function_name=self.function.name,
            memory_mb=self.function.memory_mb,
            is_cold_start=self._process is None,
            start_time=time.time(),
            log_path=str(self.log_path.absolute()),
        )
        self._current = (invocation, record)
        self._result = None
        self._started_at = time.monotonic()
        self._undelivered.put_nowait(invocation)
        if self._process is not None:
            self._process.reset_peak_rss()
            self._reset_accounting(self._process, self._process.read_cpu_seconds())
            self._set_timeout(self.function.lifetime_seconds)
            self._process.set_suspended(self._pause_count > 0)
        if invocation.kill_delay_seconds is not None:
            self._loop.call_later(invocation.kill_delay_seconds, self._kill_invocation, invocation)
        return record

    def deliver_signal(self, signal: Signal) -> None:
        """Kill, pause or resume the process. A pause is billed, and counts toward the lifetime."""
        if signal is Signal.KILL:
            self.terminate(create_failure("killed", "Sandbox.Failure", "An injected kill"))
        else:
            self._pause_count = max(0, self._pause_count + (1 if signal is Signal.PAUSE else -1))
            self.enforce_cpu_share()

    async def wait_for_invocation(self) -> Invocation:
        """Serve the runtime's `next` request, which also ends the answered invocation.

        As in AWS's runtime interface emulator, an unanswered invocation is delivered again.
        """
        if self._current and self._current[0].deadline is not None and self._result is None:
            return self._current[0]
        if self._result is not None:
            self.enforce_memory_limit()
        if self._result is not None and self._process is not None:
            self._process.set_suspended(True)
            self._finish_invocation(self._result)
        invocation = await self._undelivered.get()
        invocation.deadline = time.time() + self.function.lifetime_seconds
        self._set_timeout(self.function.lifetime_seconds)
        return invocation

    def set_result(self, request_id: str, result: Result) -> bool:
        """Keep `result`. Return False unless `request_id` is running and has none yet."""
        if self._current is None or self._current[0].request_id != request_id or self._result:
            return False
        self._result = result
        return True

    def get_slowdowns(self) -> Slowdowns:
        if self.host_speeds is None:
            return Slowdowns()
        return self.host_speeds.get_slowdowns(time.monotonic())

    def enforce_cpu_share(self) -> None:
        """Update the running record, and suspend the process while it is over its share."""
        if self._current is None:
            return
        now = time.monotonic()
        record = self._current[1]
        record.set_duration(now - self._started_at)
        if self._process is not None and self._quota is not None:
            cpu_seconds = self._process.read_cpu_seconds()
            record.cpu_seconds = cpu_seconds - self._initial_cpu_seconds
            slowdown = max(1.0, self.get_slowdowns().compute)  # No host is faster than a core.
            has_quota = self._quota.record_usage(now, cpu_seconds, slowdown)
            self._process.set_suspended(self._pause_count > 0 or not has_quota)

    def enforce_memory_limit(self) -> None:
        """Terminate the environment if its RSS has exceeded the limit, however briefly."""
        peak_rss_bytes = self._update_peak_rss()
        if peak_rss_bytes > self.function.memory_mb * 2**20:
            message = (
                f"RSS of {peak_rss_bytes >> 20} MB exceeds memory_mb={self.function.memory_mb}"
            )
            self.terminate(create_failure("out_of_memory", "Runtime.OutOfMemory", message))

    def terminate(self, result: Result | None = None) -> None:
        """Kill the process. A running invocation ends with `result`, or as `emulator_stopped`."""
        if self.is_terminated:
            return
        self.is_terminated = True
        self._update_peak_rss()
        if self._process is None:
            self.released.set()
        else:
            self._process.kill()
        self._finish_invocation(
            result or create_failure("emulator_stopped", "Sandbox.Failure", "The emulator stopped")
        )

    def _kill_invocation(self, invocation: Invocation) -> None:
        if not invocation.result.done():
            self.deliver_signal(Signal.KILL)

    def _reset_accounting(self, process: RuntimeProcess, cpu_seconds: float) -> None:
        self._initial_cpu_seconds = cpu_seconds
        self._quota = CpuQuota(self.function.vcpu_count, time.monotonic(), cpu_seconds)
        if self._current is not None:
            self._current[1].pid = process.pid

    def _update_peak_rss(self) -> int:
        if self._current is None or self._process is None:
            return 0
        record = self._current[1]
        record.peak_rss_bytes = max(record.peak_rss_bytes, self._process.read_peak_rss_bytes())
        return record.peak_rss_bytes

    def _set_timeout(self, seconds: float) -> None:
        if self._timer is not None:
            self._timer.cancel()
        message = f"Task timed out after {seconds:.2f} seconds"
        result = create_failure("timeout", "Sandbox.Timedout", message)
        self._timer = self._loop.call_later(seconds, self.terminate, result)

    def _reap_process(self, process: RuntimeProcess) -> None:
        self._loop.remove_reader(process.exit_fd)
        self._process = None
        message = f"Runtime exited with status {process.reap()}"
        self.terminate(create_failure("crashed", "Runtime.ExitError", message))
        self.released.set()

    def _finish_invocation(self, result: Result) -> None:
        if self._timer is not None:
            self._timer.cancel()
        if self._current is None:
            return
        invocation, record = self._current
        self._current = self._result = None
        record.set_duration(time.monotonic() - self._started_at)
        record.end_time = time.time()
        record.outcome = result.outcome
        if self._process is not None:
            record.cpu_seconds = self._process.read_cpu_seconds() - self._initial_cpu_seconds
        if result.outcome != "succeeded":
            record.error_message = result.body[:4096].decode(errors="replace")
        invocation.result.set_result(result)
        self._on_finished(self, record)


def create_failure(outcome: Outcome, error_type: str, message: str) -> Result:
    """Return the result of an invocation that the platform ended."""
    return Result(outcome, msgspec.json.encode({"errorType": error_type, "errorMessage": message}))
