"""The admin route, which reports the bill and the server's own load, and its client."""

import asyncio
import re
import time
from pathlib import Path

import msgspec

from scatterfit.config.platform import Credentials
from scatterfit.core.billing import Usage
from scatterfit.emulator.admin import fetch_report
from scatterfit.emulator.auth import WorkerIdentity
from scatterfit.emulator.faults.log import count_faults
from scatterfit.emulator.http import Request, Response
from scatterfit.emulator.store.counters import read_usage
from scatterfit.emulator.store.wire import S3Error

REPORT_PATH = "/_scatterfit/report"
RUN_ID_PATTERN = r"[A-Za-z0-9._:+-]{1,200}"


class StoreReport(msgspec.Struct, frozen=True):
    """Utilization is `cpu_seconds / (process_count * uptime_seconds)`."""

    usage: Usage
    cpu_seconds: float
    """Of all server processes since they started, whichever run `usage` covers."""
    process_count: int
    uptime_seconds: float
    fault_counts: dict[str, int]
    """The injected faults by kind."""


def get_process_list_path(directory: Path) -> Path:
    """Return the directory that has one file, named by its pid, per server process."""
    return directory / "volatile" / "processes"


async def serve_report(request: Request, worker: WorkerIdentity | None, root: Path) -> Response:
    """Answer the admin route for the data directory `root`. The request is free."""
    if worker is not None:
        raise S3Error(403, "AccessDenied", "the report requires the root credentials")
    run_id = request.query.get("run_id")
    if run_id is not None and not re.fullmatch(RUN_ID_PATTERN, run_id):
        raise S3Error(400, "InvalidArgument", f"run_id={run_id!r} must match {RUN_ID_PATTERN}")
    report = await asyncio.to_thread(_build_report, root, run_id)
    return Response(200, msgspec.json.encode(report), {"Content-Type": "application/json"})


def _build_report(directory: Path, run_id: str | None) -> StoreReport:
    import psutil

    paths = list(get_process_list_path(directory).iterdir())
    cpu_seconds = sum(sum(psutil.Process(int(path.name)).cpu_times()[:2]) for path in paths)
    uptime_seconds = time.time() - min(path.stat().st_mtime for path in paths)
    usage = read_usage(directory, run_id)
    fault_counts = count_faults(directory, run_id)
    return StoreReport(usage, cpu_seconds, len(paths), uptime_seconds, fault_counts)


def fetch_store_report(
    endpoint: str, credentials: Credentials, run_id: str | None = None
) -> StoreReport:
    """Return the report of the server at `endpoint`, with the usage of `run_id` or the total."""
    return fetch_report(endpoint + REPORT_PATH, credentials, run_id, StoreReport)
