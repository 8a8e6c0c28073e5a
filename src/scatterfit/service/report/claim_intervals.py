"""Which invocation served each worker index when, and which invocations died."""

import itertools
from typing import NamedTuple

from scatterfit.protocol.claims import Claim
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
    claims = sorted(history.claims, key=lambda c: (c[0], c[1].worker_index, c[1].attempt))
    own_claims = {claim.invocation_id: claim for _, claim in claims if claim.kind != "takeover"}
    claim_intervals = []
    for (epoch, _), group in itertools.groupby(claims, lambda c: (c[0], c[1].worker_index)):
        launch_end_time = _find_launch_end_time(history, epoch)
        chain = [claim for _, claim in group]
        for claim, successor in itertools.zip_longest(chain, chain[1:]):
            start_time = claim.time
            report = reports.get(claim.invocation_id)
            end_time = successor.time if successor else launch_end_time or history.get_end_time()
            if report is not None:
                exit_time = report.start_time + report.duration_seconds
                end_time = min(end_time, exit_time) if successor else exit_time
                start_time = report.start_time if claim.kind == "launch" else start_time
                failure = report.error and report.error.strip().splitlines()[-1]
                if successor and successor.kind == "takeover" and exit_time <= successor.time:
                    failure = failure or f"exited without a successor: {report.exit_reason}"
            else:
                is_dead = launch_end_time or (successor and successor.kind == "takeover")
                failure = "no report: killed, or cut off from the store" if is_dead else None
            is_own = own_claims.get(claim.invocation_id) is claim
            end_time = max(start_time, end_time)
            claim_intervals.append(
                ClaimInterval(claim, start_time, end_time, failure if is_own else None)
            )
    return claim_intervals


def _find_launch_end_time(history: RunHistory, launch_epoch: int) -> float | None:
    for control in history.controls[launch_epoch:]:
        if control.launch_epoch != launch_epoch or control.state != "running":
            return control.time
    return None if history.status.state == "running" else history.get_end_time()
