"""The timeline of all workers, and the timeline of the steps of one round."""

import itertools
import math
from xml.etree.ElementTree import Element

from scatterfit.service.report.claim_intervals import ClaimInterval
from scatterfit.service.report.history import RunHistory
from scatterfit.service.report.markup import Axis, Chart, create_legend, create_note
from scatterfit.service.report.steps import Cause, get_cause, iterate_intervals

WIDTH = 1040
MAX_ROUND_LANE_COUNT = 48
WORKER_LEGEND = {
    "First invocation": "launch",
    "Successor after a handover": "handover",
    "Takeover by another worker": "takeover",
    "Replacement": "replacement",
    "Death detected": "death",
}


def draw_worker_timeline(
    history: RunHistory, claim_intervals: list[ClaimInterval]
) -> list[Element]:
    if not claim_intervals:
        return [create_note("No worker has started.")]
    origin = history.submit_time
    lane_count = max(control.launched_count for control in history.controls)
    start = min(0.0, *(interval.start_time - origin for interval in claim_intervals))
    end = max(history.get_end_time(), *(interval.end_time for interval in claim_intervals)) - origin
    chart = _create_lane_chart(Axis("seconds since submission", start, end), lane_count)
    for claim, start_time, end_time, _ in sorted(
        claim_intervals, key=lambda t: t.claim.kind != "launch"
    ):
        title = f"worker {claim.worker_index}: {claim.kind} in round {claim.round_index}"
        gap = (end - start) / 400 if claim.kind == "handover" else 0.0  # Separates successors.
        times = start_time - origin + gap, end_time - origin
        chart.add_bar(*times, claim.worker_index, claim.kind, title)
    for manifest in (item for item in history.manifests if item.round_index > 0):
        points = [(manifest.commit_time - origin, y) for y in (-0.5, lane_count - 0.5)]
        chart.add_line(points, "commit", f"commit of round {manifest.round_index}")
    for claim, _, end_time, failure in claim_intervals:
        if failure:
            title = f"worker {claim.worker_index}: {failure}"
            chart.add_point(end_time - origin, claim.worker_index, "death", title)
    note = create_note("Dashed lines are commits. A death is drawn where it was detected.")
    return [chart.element, create_legend(WORKER_LEGEND), note]


def sort_rounds_by_duration(history: RunHistory) -> list[tuple[float, int]]:
    """Return the seconds and the index of each committed training round."""
    return sorted(
        (new.commit_time - old.commit_time, new.round_index)
        for old, new in itertools.pairwise(history.manifests)
        if old.round_index + 1 == new.round_index <= history.status.round_count
    )


def draw_round_timeline(history: RunHistory, round_index: int) -> list[Element]:
    """Draw the round's steps for all workers, or for evenly spaced ones of a large fleet."""
    origin = next(m.commit_time for m in history.manifests if m.round_index == round_index - 1)
    # The last fleet trains. Those of earlier stages may have far more workers.
    launches = (control for control in history.controls if not control.later_fleets)
    worker_count = max((control.launched_count for control in launches), default=1)
    stride = math.ceil(worker_count / MAX_ROUND_LANE_COUNT)
    bars = [
        (report.start_time - origin, report.worker_index, interval)
        for report in history.reports
        if report.worker_index % stride == 0
        for interval in iterate_intervals(report)
        if interval.span.round_index == round_index
    ]
    if not bars:
        return [create_note("Workers report their steps when they exit, and none has so far.")]
    start = min(0.0, *(offset + interval.start_seconds for offset, _, interval in bars))
    end = max(offset + interval.end_seconds for offset, _, interval in bars)
    chart = _create_lane_chart(Axis("seconds since the previous commit", start, end), worker_count)
    for offset, lane, (start, end, span) in bars:
        title = f"worker {lane}: {span.activity}, {span.end_seconds - span.start_seconds:.3f} s"
        style = get_cause(span.activity).name.lower()
        chart.add_bar(offset + start, offset + end, lane, style, title, lane_count=stride)
    legend = {str(cause): cause.name.lower() for cause in Cause if cause is not Cause.DOWNLOAD}
    notes = [create_note(f"One worker in {stride} is shown.")] if stride > 1 else []
    return [chart.element, create_legend(legend), *notes]


def _create_lane_chart(x_axis: Axis, lane_count: int) -> Chart:
    height = 56 + min(max(18 * lane_count, 60), 480)
    return Chart(x_axis, Axis("worker", lane_count - 0.5, -0.5, min_step=1), WIDTH, height)
