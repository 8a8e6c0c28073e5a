"""The events of a run in order of time, from its records in the store."""

from collections.abc import Iterator
from typing import Literal

import msgspec

from scatterfit.core.concurrency import map_concurrently
from scatterfit.nightly.verdicts import read_promotion
from scatterfit.protocol.control import Control, find_latest_control, read_control
from scatterfit.protocol.manifest import Manifest
from scatterfit.protocol.reports import InvocationReport, read_reports
from scatterfit.protocol.run import Run
from scatterfit.service.runs.claims import StoredClaims, read_claims


class LogEntry(msgspec.Struct, frozen=True, omit_defaults=True):
    time: float
    """Seconds since the Unix epoch, on the clock of the record's writer."""
    kind: Literal["control", "commit", "claim", "exit", "promotion"]
    message: str
    worker_index: int | None = None
    invocation_id: str | None = None
    traceback: str | None = None


async def read_logs(run: Run) -> list[LogEntry]:
    """Return control records, commits, claims and exits. A killed invocation has no exit."""
    epochs = range((await find_latest_control(run)).epoch + 1)
    controls = await map_concurrently(lambda epoch: read_control(run, epoch), epochs)
    await run.find_latest_commit()
    commits = await map_concurrently(run.get_commit, range(run.get_open_round_index()))
    entries = [
        *map(_describe_control, filter(None, controls)),
        *(_describe_commit(commit.manifest) for commit in commits),
        *_describe_claims(await read_claims(run)),
        *map(_describe_exit, await read_reports(run)),
    ]
    if promotion := await read_promotion(run):
        entries.append(LogEntry(promotion.time, "promotion", promotion.format_outcome()))
    return sorted(entries, key=lambda entry: entry.time)


def _describe_control(control: Control) -> LogEntry:
    message = f"epoch {control.epoch}, {control.state}: {control.reason}"
    if control.launch_epoch == control.epoch:
        message += f"; launching {control.launched_count} workers of {control.fleet.memory_mb} MB"
    return LogEntry(control.time, "control", message)


def _describe_commit(manifest: Manifest) -> LogEntry:
    message = f"version {manifest.round_index}"
    if manifest.evaluation is not None:
        message = f"result with model digest {manifest.evaluation.model_digest}"
    elif manifest.history:
        message += f": {manifest.history[-1].row_count:,} rows, generation {manifest.generation}"
    return LogEntry(manifest.commit_time, "commit", message)


def _describe_exit(report: InvocationReport) -> LogEntry:
    message = (
        f"{report.exit_reason}, after {report.duration_seconds:.1f} s "
        f"with a peak of {report.peak_memory_mb:.0f} MB"
    )
    time = report.start_time + report.duration_seconds
    return LogEntry(time, "exit", message, report.worker_index, report.invocation_id, report.error)


def _describe_claims(stored: StoredClaims) -> Iterator[LogEntry]:
    for _, claim in stored.claims:
        message = f"{claim.kind} in round {claim.round_index}, attempt {claim.attempt}"
        yield LogEntry(claim.time, "claim", message, claim.worker_index, claim.invocation_id)
    for time, message in stored.errors:
        yield LogEntry(time, "claim", message)
