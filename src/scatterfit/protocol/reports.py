"""What each invocation reports when it exits. A killed invocation reports nothing."""

from typing import NamedTuple

import msgspec

from scatterfit.core.billing import Usage
from scatterfit.core.concurrency import map_concurrently
from scatterfit.errors import CorruptObjectError
from scatterfit.protocol.records import read_record
from scatterfit.protocol.run import Run
from scatterfit.storage.interface import Location


class Span(NamedTuple):
    """One activity of an invocation. Times are seconds since the invocation started."""

    round_index: int
    activity: str
    start_seconds: float
    end_seconds: float
    get_count: int
    put_count: int
    downloaded_bytes: int
    """This and the other counters include concurrent activities, such as prefetching."""
    uploaded_bytes: int


class Decision(NamedTuple):
    """What an invocation has decided about its host or about a spare, and from which figures."""

    seconds: float
    message: str


class InvocationReport(msgspec.Struct, frozen=True, kw_only=True):
    invocation_id: str
    worker_index: int
    launch_epoch: int | None = None
    start_time: float
    duration_seconds: float
    exit_reason: str
    error: str | None
    """The traceback of an exception that ended the invocation."""
    usage: Usage
    input_bytes: int
    """The part of `usage.downloaded_bytes` that was input rows."""
    first_row_seconds: float | None = None
    """When the model had finished its first batch of rows, if ever."""
    peak_memory_mb: float
    spans: list[Span]
    decisions: list[Decision] = []
    environment_id: str | None = None
    """Equal for the invocations of one virtual machine."""


async def read_reports(run: Run) -> list[InvocationReport]:
    """Return the readable reports, ordered by the end of their invocations."""
    prefix = run.keys.report_prefix

    async def read_report(key: str) -> InvocationReport | None:
        try:
            return await read_record(run.client, Location(prefix.bucket, key), InvocationReport)
        except CorruptObjectError:
            return None

    keys = [info.key for info in await run.client.list_objects(prefix)]
    reports = filter(None, await map_concurrently(read_report, keys))
    return sorted(reports, key=lambda report: report.start_time + report.duration_seconds)
