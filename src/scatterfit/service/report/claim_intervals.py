"""Which invocation served each worker index when, and which invocations died."""

import itertools
from collections import defaultdict
from typing import NamedTuple

from scatterfit.protocol.claims import Claim
from scatterfit.protocol.reports import InvocationReport
from scatterfit.service.report.history import RunHistory


class ClaimInterval(NamedTuple):
    """The time for which one claim was the latest of its worker index."""

    claim: Claim
    start_time: float
    end_time: float
    failure: str | None
    """Why the invocation died. It is set on one interval of each such invocation."""


def list_claim_intervals(history: RunHistory) -> list[ClaimInterval]:
    """Return one interval per claim.

    A killed invocation leaves no report and no time of death, so its interval ends when another
    one claims its index, or with its launch.
    """
    reports = {report.invocation_id: report for report in history.reports}
    chains: dict[tuple[int, int], list[Claim]] = defaultdict(list)
    for launch_epoch, claim in history.claims:
        chains[launch_epoch, claim.worker_index].append(claim)
    intervals = []
    for (launch_epoch, _), chain in sorted(chains.items()):
        chain.sort(key=lambda claim: claim.attempt)
        launch_end_time = _find_launch_end_time(history, launch_epoch)
        # An invocation's failure belongs to the last claim of its own index.
        own_claims = {claim.invocation_id: claim for claim in chain if claim.kind != "takeover"}
        for claim, successor in itertools.zip_longest(chain, chain[1:]):
            report = reports.get(claim.invocation_id)
            start_time = report.start_time if report and claim.kind == "launch" else claim.time
            end_time = successor.time if successor else launch_end_time or history.get_end_time()
            if report is not None:
                exit_time = report.start_time + report.duration_seconds
                end_time = min(end_time, exit_time) if successor else exit_time
            failure = None
            if own_claims.get(claim.invocation_id) is claim:
                failure = _describe_failure(report, successor, launch_end_time is not None)
            intervals.append(ClaimInterval(claim, start_time, max(start_time, end_time), failure))
    return intervals


def _describe_failure(
    report: InvocationReport | None, successor: Claim | None, has_launch_ended: bool
) -> str | None:
    """Return why the invocation of `report` died, given the claim that followed its own."""
    takeover = successor if successor and successor.kind == "takeover" else None
    if report is None:
        is_dead = has_launch_ended or takeover is not None
        return "no report: killed, or cut off from the store" if is_dead else None
    if report.error:
        return report.error.strip().splitlines()[-1]
    if takeover and report.start_time + report.duration_seconds <= takeover.time:
        return f"exited without a successor: {report.exit_reason}"
    return None


def _find_launch_end_time(history: RunHistory, launch_epoch: int) -> float | None:
    """Return when the workers of a launch had to exit, or None if they may still run."""
    for control in history.controls[launch_epoch:]:
        if control.launch_epoch != launch_epoch or control.state != "running":
            return control.time
    return None if history.status.state == "running" else history.get_end_time()
