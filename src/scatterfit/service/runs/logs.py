"""The events of a run in order of time, from its records in the store."""

from collections.abc import Container, Sequence
from typing import Literal

import msgspec

from scatterfit.core.concurrency import map_concurrently
from scatterfit.nightly.verdicts import read_promotion
from scatterfit.protocol.claims import Claim
from scatterfit.protocol.control import Control, find_latest_control, read_control
from scatterfit.protocol.manifest import Manifest
from scatterfit.protocol.progress import MAX_CLOCK_ERROR_SECONDS
from scatterfit.protocol.reports import Decision, InvocationReport, read_reports
from scatterfit.protocol.run import Run
from scatterfit.service.runs.claims import read_claims
from scatterfit.service.runs.manifests import read_manifests
from scatterfit.service.status import has_original_times
from scatterfit.storage.interface import Location


class LogEntry(msgspec.Struct, frozen=True, omit_defaults=True):
    time: float
    """Seconds since the Unix epoch, on the writer's clock, or the store's if the two differ."""
    kind: Literal["control", "commit", "claim", "host", "exit", "promotion"]
    message: str
    worker_index: int | None = None
    invocation_id: str | None = None
    traceback: str | None = None


async def read_logs(run: Run) -> list[LogEntry]:
    """Return control records, commits, claims and exits. A killed invocation has no exit."""
    epochs = range((await find_latest_control(run)).epoch + 1)
    controls = await map_concurrently(lambda epoch: read_control(run, epoch), epochs)
    await run.find_latest_commit()
    manifests, manifest_errors = await read_manifests(run)
    claims, claim_errors = await read_claims(run)
    reports = await read_reports(run)
    keys = run.keys
    write_times = await _list_write_times(run)
    records: list[tuple[LogEntry, Sequence[Location]]] = [
        *((_describe_control(c), keys.get_control_copies(c.epoch)) for c in controls if c),
        *((_describe_commit(m), _list_current_copies(run, m, write_times)) for m in manifests),
        *((_describe_claim(c), [keys.get_claim(e, c.worker_index, c.attempt)]) for e, c in claims),
        *((_describe_exit(report), [keys.get_report(report.invocation_id)]) for report in reports),
    ]
    records += (
        (_describe_decision(report, decision), [])
        for report in reports
        for decision in report.decisions
    )
    if promotion := await read_promotion(run):
        records.append((LogEntry(promotion.time, "promotion", promotion.format_outcome()), []))
    entries = [_correct_time(entry, locations, write_times) for entry, locations in records]
    entries += (LogEntry(time, "commit", message) for time, message in manifest_errors)
    entries += (LogEntry(time, "claim", message) for time, message in claim_errors)
    return sorted(entries, key=lambda entry: entry.time)


async def _list_write_times(run: Run) -> dict[str, float]:
    """Return the store's time of each record by key, if those times are usable."""
    if not await has_original_times(run):
        return {}
    listing = await run.client.list_objects(Location(run.keys.spec.bucket, run.keys.prefix))
    return {info.key: info.modified_time for info in listing}


def _list_current_copies(
    run: Run, manifest: Manifest, stored_keys: Container[str]
) -> list[Location]:
    """Return the last spare of each copy that has one, because a corrupt copy dates no commit."""
    copies = run.get_manifest_copies(manifest.round_index)
    locations = []
    for copy in copies:
        spare_count = 0
        while copies.get_spare(copy, spare_count).key in stored_keys:
            spare_count += 1
        locations.append(copies.get_spare(copy, spare_count - 1) if spare_count else copy)
    return locations


def _correct_time(
    entry: LogEntry, copies: Sequence[Location], write_times: dict[str, float]
) -> LogEntry:
    """Replace the time of a writer whose clock is wrong. A repair may have written a later copy."""
    time = min((write_times[key] for _, key in copies if key in write_times), default=entry.time)
    is_wrong = abs(time - entry.time) > MAX_CLOCK_ERROR_SECONDS
    return msgspec.structs.replace(entry, time=time) if is_wrong else entry


def _describe_control(control: Control) -> LogEntry:
    message = f"epoch {control.epoch}, {control.state}: {control.reason}"
    if control.launch_epoch == control.epoch:
        message += f"; launching {control.launched_count} workers of {control.fleet.memory_mb} MB"
    return LogEntry(control.time, "control", message)


def _describe_commit(manifest: Manifest) -> LogEntry:
    message = f"version {manifest.round_index}"
    if manifest.round_index < 0:
        message = f"round {manifest.round_index}, a stage before version 0"
    elif manifest.evaluation is not None:
        message = f"result with model digest {manifest.evaluation.model_digest}"
    elif manifest.history:
        message += f": {manifest.history[-1].row_count:,} rows, generation {manifest.generation}"
    elif manifest.revision is not None and manifest.round_index > 0:
        message = manifest.revision.describe()
    return LogEntry(manifest.commit_time, "commit", message)


def _describe_exit(report: InvocationReport) -> LogEntry:
    message = (
        f"{report.exit_reason}, after {report.duration_seconds:.1f} s "
        f"with a peak of {report.peak_memory_mb:.0f} MB"
    )
    time = report.start_time + report.duration_seconds
    return LogEntry(time, "exit", message, report.worker_index, report.invocation_id, report.error)


def _describe_decision(report: InvocationReport, decision: Decision) -> LogEntry:
    time = report.start_time + decision.seconds
    return LogEntry(time, "host", decision.message, report.worker_index, report.invocation_id)


def _describe_claim(claim: Claim) -> LogEntry:
    message = f"{claim.kind} in round {claim.round_index}, attempt {claim.attempt}"
    return LogEntry(claim.time, "claim", message, claim.worker_index, claim.invocation_id)
