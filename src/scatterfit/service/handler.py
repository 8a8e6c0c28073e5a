"""The function's entry point. A worker's cold start imports nothing else from `service`."""

import time
from typing import Any

import msgspec
import uvloop

from scatterfit.core.concurrency import run_in_new_loop
from scatterfit.models.families.pytorch.user_code import has_imported_builder
from scatterfit.service.runtime_restart import read_interpreter_age, restart_runtime
from scatterfit.worker import handler

_start_seconds = iter([read_interpreter_age()])
"""The import of this module ends the cold start, which is billed to the first invocation."""
_previous_run_id: str | None = None
"""The run of the previous invocation, if that was a worker."""


def _isolate_user_code(run_id: str | None, is_warm: bool) -> None:
    """A builder can patch any library, so only workers of its run may reuse its interpreter."""
    global _previous_run_id
    if is_warm and has_imported_builder() and (run_id is None or run_id != _previous_run_id):
        restart_runtime()
    _previous_run_id = run_id


def handle_event(payload: dict[str, Any], context: Any) -> str:
    """Run a worker, the watchdog, a scheduled submission or a promotion, and describe the exit."""
    start_seconds = next(_start_seconds, 0.0)
    start_time = time.monotonic() - start_seconds

    def get_gb_seconds() -> float:
        return (time.monotonic() - start_time) * int(context.memory_limit_in_mb) / 1024

    invocation = payload.get("invocation")
    _isolate_user_code(None if invocation is None else invocation["run_id"], not start_seconds)
    if invocation is None:
        from scatterfit.service.events import ServiceEvent, handle_action

        event = msgspec.convert(payload, ServiceEvent)
        action = handle_action(event.open_connection(), event.action, get_gb_seconds)
        return run_in_new_loop(action, uvloop.Loop)
    result = handler.handle_event(payload, context, start_seconds)
    if invocation["worker_index"] == 0 and result.is_run_complete:
        # The watchdog would request the promotion too, but only at its next period.
        from scatterfit.service.events import ServiceEvent, request_promotion

        connection = msgspec.convert(payload, ServiceEvent).open_connection()
        promotion = request_promotion(connection, invocation["run_id"], time.time())
        run_in_new_loop(promotion, uvloop.Loop)
    return result.report.exit_reason
