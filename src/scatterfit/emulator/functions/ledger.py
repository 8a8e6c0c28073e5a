"""The record of every invocation, and the bill that follows from it."""

import math
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from typing import Literal

import msgspec

from scatterfit.core.billing import Usage

USAGE_PATH = "/_emulator/usage"
LEDGER_FILE_NAME = "invocations.jsonl"

Outcome = Literal[
    "running",
    "succeeded",
    "error",
    "crashed",
    "killed",
    "lost",
    "timeout",
    "out_of_memory",
    "emulator_stopped",
]


class InvocationRecord(msgspec.Struct, kw_only=True):
    """One invocation that has started. Times are Unix seconds."""

    request_id: str
    run_id: str | None
    launch_epoch: int | None = None
    """The launch of a worker. All workers of one launch run on the same emulator."""
    function_name: str
    memory_mb: int
    is_cold_start: bool
    start_time: float
    end_time: float | None = None
    billed_ms: int = 0
    """The duration so far, cold start included, rounded up."""
    outcome: Outcome = "running"
    """`error`: the handler or its import raised an exception. `crashed`: the process exited.
    `killed`: an injected fault. `lost`: the host stopped sending heartbeats."""
    error_message: str | None = None
    peak_rss_bytes: int = 0
    cpu_seconds: float = 0.0
    pid: int | None = None
    log_path: str | None = None

    def set_duration(self, seconds: float) -> None:
        self.billed_ms = math.ceil(seconds * 1000)


class FunctionUsage(msgspec.Struct, kw_only=True):
    """The function emulator's report on one run, or on all runs."""

    usage: Usage
    running_count: int
    queued_count: int
    invocations: list[InvocationRecord]
    server_cpu_seconds: float
    """The CPU time of the server process during `uptime_seconds`, for all runs."""
    uptime_seconds: float
    has_emulated_store: bool = False
    """Whether the workers use the store emulator, which has a report of its own."""
    fault_counts: dict[str, int] = {}
    """The faults injected into invocations, by kind."""
    host_utilizations: dict[str, float] = {}
    """On several machines: the fraction of a core that each live host's server has used."""
    has_live_host: bool = True


def compute_usage(records: list[InvocationRecord]) -> Usage:
    """Return what `records` are billed for."""
    mb_milliseconds = sum(record.memory_mb * record.billed_ms for record in records)
    return Usage(
        invocation_count=len(records),
        gb_seconds=mb_milliseconds / 1024 / 1000,
        peak_memory_mb=max((record.peak_rss_bytes for record in records), default=0) / 2**20,
    )


def decode_ledger(contents: bytes) -> list[InvocationRecord]:
    """Return the last record of each invocation in the file of an emulator that has stopped."""
    records = {}
    for line in contents.splitlines():
        try:
            record = msgspec.json.decode(line, type=InvocationRecord)
        except ValueError:  # A crash or a full disk can leave a partial line.
            continue
        if record.outcome == "running":
            record.outcome = "emulator_stopped"
        records[record.request_id] = record
    return list(records.values())


class Ledger:
    """Invocation records by run. They survive a restart of the emulator."""

    def __init__(self, path: Path) -> None:
        self._records: defaultdict[str | None, dict[str, InvocationRecord]] = defaultdict(dict)
        self._file = path.open("a+b", buffering=0)
        contents = path.read_bytes()
        self._unwritten = bytearray(b"\n" if contents and not contents.endswith(b"\n") else b"")
        for record in decode_ledger(contents):
            self._records[record.run_id][record.request_id] = record

    def add_record(self, record: InvocationRecord) -> None:
        """Include `record`, and later changes to it, in the reports.

        It supersedes a record with the same request id, and is persisted if its outcome is new.
        """
        previous = self.get_record(record.run_id, record.request_id)
        self._records[record.run_id][record.request_id] = record
        if previous is None or previous.outcome != record.outcome:
            self.persist_record(record)

    def get_record(self, run_id: str | None, request_id: str) -> InvocationRecord | None:
        return self._records.get(run_id, {}).get(request_id)

    def persist_record(self, record: InvocationRecord) -> None:
        """Append `record` to the file, where it supersedes its earlier lines.

        Bytes that the disk has no space for are written with a later record, or by `close`.
        """
        self._unwritten += msgspec.json.encode(record) + b"\n"
        self._flush_records()

    def get_records(self, run_id: str | None) -> list[InvocationRecord]:
        """Return the records of `run_id`, or all records if it is None."""
        if run_id is None:
            return [record for records in self._records.values() for record in records.values()]
        return list(self._records.get(run_id, {}).values())

    def close(self) -> None:
        self._flush_records()
        self._file.close()

    def _flush_records(self) -> None:
        with suppress(OSError):
            del self._unwritten[: self._file.write(self._unwritten)]
