"""Divides the time of a worker's core into exclusive states.

A busy core is in `cpu`, whatever requests are in flight. An idle core is in the first of
`TRANSFER_STATES` that has a request in flight, and otherwise in `idle`.
"""

from collections import Counter
from collections.abc import Sequence

import numpy as np

from benchmarks.timeline.cores import CoreSamples
from benchmarks.timeline.traces import Request

BIN_SECONDS = 0.005
TRANSFER_STATES = ("upload", "download", "logs", "latency")
"""The PUT of an output; the body of an output; that of a log; the time until a body begins."""


def list_transfers(request: Request) -> list[tuple[str, float, float]]:
    """Return the state, start and end of each part. Records and unsuccessful polls have none."""
    if request.subject == "record" or request.error == "ObjectNotFoundError":
        return []
    if request.method == "PUT":
        return [("upload", request.start_time, request.end_time)]
    body_state = "logs" if request.subject == "log" else "download"
    return [
        ("latency", request.start_time, request.header_time),
        (body_state, request.header_time, request.end_time),
    ]


class CoreStates:
    def __init__(self, samples: CoreSamples, core: int, requests: Sequence[Request]) -> None:
        self._edges = np.arange(samples.times[0], samples.times[-1], BIN_SECONDS)
        idle, disk, steal = (
            samples.compute_increments(name, core, self._edges)
            for name in ("idle", "iowait", "steal")
        )
        seconds = {"cpu": BIN_SECONDS - idle - disk - steal, "steal": steal, "disk": disk}
        masks = {state: np.zeros(len(idle), bool) for state in TRANSFER_STATES}
        for request in requests:
            for state, *times in list_transfers(request):
                masks[state][slice(*np.searchsorted(self._edges, times))] = True
        for state, mask in masks.items():
            seconds[state] = idle * mask
            idle = idle * ~mask
        seconds["idle"] = idle
        self._totals = {state: np.cumsum(np.append(0, part)) for state, part in seconds.items()}

    def count_seconds(self, start_time: float, end_time: float) -> Counter[str]:
        return Counter(
            {
                state: np.diff(np.interp([start_time, end_time], self._edges, totals)).item()
                for state, totals in self._totals.items()
            }
        )
