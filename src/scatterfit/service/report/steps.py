"""Attributes each second of an invocation to exactly one step."""

import itertools
import statistics
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from enum import StrEnum
from typing import NamedTuple

from scatterfit.config.platform import WORKER_BYTES_PER_SECOND
from scatterfit.core.billing import AWS_PRICES, Prices
from scatterfit.protocol.reports import InvocationReport, Span

UNATTRIBUTED = "between steps"


class Cause(StrEnum):
    """What a worker is doing. Where spans overlap, the earlier member counts."""

    COMPUTE = "Compute"
    UPLOAD = "Upload"
    COLD_START = "Cold start"
    DOWNLOAD = "Download"
    IDLE = "Idle at barriers"
    OTHER = "Other"


_PRIORITIES = {cause: index for index, cause in enumerate(Cause)}
_CAUSES_BY_VERB = {
    **dict.fromkeys(("compute", "apply", "stage"), Cause.COMPUTE),
    **dict.fromkeys(("load", "create"), Cause.COLD_START),
    **dict.fromkeys(("read", "wait"), Cause.IDLE),
    "write": Cause.UPLOAD,
}


class Interval(NamedTuple):
    """A part of an invocation in which `span` is the activity that counts."""

    start_seconds: float
    end_seconds: float
    span: Span


@dataclass
class StepTotal:
    """The sums of one step over invocations."""

    activity: str
    cause: Cause
    seconds: float = 0.0
    download_seconds: float = 0.0
    """The part of a wait in which the downlink was busy, computed from the bytes received."""
    cost_usd: float = 0.0
    """The function time of `seconds` at list prices."""
    get_count: float = 0.0
    put_count: float = 0.0


def get_cause(activity: str) -> Cause:
    return _CAUSES_BY_VERB.get(activity.partition(" ")[0], Cause.OTHER)


def iterate_intervals(report: InvocationReport) -> Iterator[Interval]:
    """Yield consecutive intervals that cover the invocation exactly once."""
    duration = report.duration_seconds
    times = {time for span in report.spans for time in (span.start_seconds, span.end_seconds)}
    boundaries = sorted({0.0, duration, *(time for time in times if time < duration)})
    pending = sorted(report.spans, key=lambda span: -span.start_seconds)
    active: list[Span] = []
    gap = Span(0, "load spec", 0.0, duration, 0, 0, 0, 0)
    for start, end in itertools.pairwise(boundaries):
        while pending and pending[-1].start_seconds <= start:
            active.append(pending.pop())
            gap = gap._replace(round_index=active[-1].round_index, activity=UNATTRIBUTED)
        active = [span for span in active if span.end_seconds > start]
        span = min(active, key=lambda span: _PRIORITIES[get_cause(span.activity)], default=gap)
        yield Interval(start, end, span)


def compute_step_table(
    reports: Iterable[InvocationReport], round_index: int | None = None, prices: Prices = AWS_PRICES
) -> list[StepTotal]:
    """Return the steps of one round, or of the whole run, in their usual order within a round.

    For the whole run, the seconds add up to the durations of `reports`.
    """
    totals: dict[str, StepTotal] = {}
    offsets: dict[str, list[float]] = defaultdict(list)
    rounds: dict[str, set[int]] = defaultdict(set)
    for report in reports:
        gigabytes = report.usage.gb_seconds / (report.duration_seconds or 1.0)
        round_starts: dict[int, float] = {}
        for start, end, span in iterate_intervals(report):
            if round_index in (None, span.round_index):
                name = span.activity
                total = totals.setdefault(name, StepTotal(name, get_cause(name)))
                _add_interval(total, end - start, span, gigabytes * prices.usd_per_gb_second)
                rounds[name].add(span.round_index)
                round_start = round_starts.setdefault(span.round_index, start)
                offsets[name].append(span.start_seconds - round_start)

    last_round_index = max((max(indices) for indices in rounds.values()), default=0)

    def get_position(total: StepTotal) -> tuple[bool, bool, int, float]:
        """Cold start, staging, the training steps by their offset in a round, and evaluation."""
        indices = rounds[total.activity]
        phase = 0 if indices == {0} else 2 if indices == {last_round_index} else 1
        offset = statistics.median(offsets[total.activity])
        return total.cause is not Cause.COLD_START, total.cause is Cause.OTHER, phase, offset

    return sorted(totals.values(), key=get_position)


def format_step_table(table: list[StepTotal], worker_count: int) -> str:
    """Return `table` as text, with seconds per worker and the requests and dollars of all."""
    lines = [f"{'step':<24}{'cause':<18}{'s/worker':>10}{'GET':>10}{'PUT':>8}{'USD':>11}"]
    lines += (
        f"{step.activity:<24}{step.cause:<18}{step.seconds / worker_count:>10.3f}"
        f"{step.get_count:>10,.0f}{step.put_count:>8,.0f}{step.cost_usd:>11.6f}"
        for step in table
    )
    return "\n".join(lines)


def _add_interval(total: StepTotal, seconds: float, span: Span, usd_per_second: float) -> None:
    fraction = seconds / (span.end_seconds - span.start_seconds)
    total.seconds += seconds
    total.cost_usd += seconds * usd_per_second
    total.get_count += fraction * span.get_count
    total.put_count += fraction * span.put_count
    if total.cause is Cause.IDLE:
        transfer_seconds = fraction * span.downloaded_bytes / WORKER_BYTES_PER_SECOND
        total.download_seconds += min(seconds, transfer_seconds)
