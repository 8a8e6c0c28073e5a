"""The function's entry point. A worker's cold start imports nothing else from `service`."""

import os
import time
from pathlib import Path
from typing import Any

import msgspec
import uvloop

from scatterfit.worker import handler


def _read_process_age() -> float:
    start_ticks = int(Path("/proc/self/stat").read_text().rpartition(")")[2].split()[19])
    return time.clock_gettime(time.CLOCK_BOOTTIME) - start_ticks / os.sysconf("SC_CLK_TCK")


_start_seconds = iter([_read_process_age()])
"""The import of this module ends the cold start, which is billed to the first invocation."""


def handle_event(payload: dict[str, Any], context: Any) -> str:
    """Run a worker, the watchdog, a scheduled submission or a promotion, and describe the exit."""
    start_seconds = next(_start_seconds, 0.0)
    invocation = payload.get("invocation")
    if invocation is None:
        from scatterfit.service.events import ServiceEvent, handle_action

        event = msgspec.convert(payload, ServiceEvent)
        return uvloop.run(handle_action(event.open_connection(), event.action))
    result = handler.handle_event(payload, context, start_seconds)
    if invocation["worker_index"] == 0 and result.is_run_complete:
        # The watchdog would request the promotion too, but only at its next period.
        from scatterfit.service.events import ServiceEvent, request_promotion

        connection = msgspec.convert(payload, ServiceEvent).open_connection()
        uvloop.run(request_promotion(connection, invocation["run_id"], time.time()))
    return result.report.exit_reason
