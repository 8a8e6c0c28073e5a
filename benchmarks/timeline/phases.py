"""Divides a run into phases, and explains the tail of each.

A phase is one step of one round. Each task reads all outputs of the preceding step, so a phase
starts when the last of those is stored. A worker has finished when its shards' outputs are stored.
"""

from collections import Counter, defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from benchmarks.timeline.states import CoreStates
from benchmarks.timeline.traces import Trace


class Phase(NamedTuple):
    """The arrays are indexed by worker."""

    round_index: int
    step: str
    start_time: float
    finish_times: np.ndarray
    work_sizes: np.ndarray
    cpu_seconds: np.ndarray
    """Of the step's own computation, without decoding and transfers."""
    has_takeovers: np.ndarray
    """Whether the worker has lost a task to another one."""

    def get_finish_time(self, fraction: float) -> float:
        return float(np.quantile(self.finish_times, fraction, method="inverted_cdf"))


def list_phases(traces: Sequence[Trace], start_time: float, worker_count: int) -> list[Phase]:
    attempts = defaultdict(lambda: defaultdict(list))
    cpu_seconds = defaultdict(lambda: np.zeros(worker_count))
    for trace in traces:
        for round_index, activity, seconds in trace.computations:
            cpu_seconds[round_index, activity][trace.worker_index] += seconds
        for output in trace.outputs:
            if output.step != "slice":  # A checkpoint is part of the step `next-rows`.
                attempt = (output, trace.worker_index)
                attempts[output.round_index, output.step][output.shard_index].append(attempt)
    phases = []
    for (round_index, step), shard_attempts in attempts.items():
        finish_times, work_sizes, has_takeovers = np.zeros((3, worker_count))
        for output, writer_index in map(min, shard_attempts.values()):
            index = output.owner_index
            finish_times[index] = max(finish_times[index], output.end_time)
            work_sizes[index] += output.work_size
            has_takeovers[index] += writer_index != index
        arrays = finish_times, work_sizes, cpu_seconds[round_index, f"compute {step}"]
        phases.append(Phase(round_index, step, start_time, *arrays, has_takeovers > 0))
    phases.sort(key=lambda phase: phase.finish_times.max())
    start_times = [start_time, *(phase.finish_times.max() for phase in phases)]
    return [
        phase._replace(start_time=time, finish_times=np.maximum(phase.finish_times, time))
        for phase, time in zip(phases, start_times, strict=False)
    ]


def split_phase(phase: Phase, workers: Sequence[CoreStates]) -> Counter[str]:
    """Return the workers' seconds in each state, until 90% of them have finished.

    An idle worker is in `poll` before it has finished, since its inputs exist, and then in `peers`.
    """
    end_time = phase.get_finish_time(0.9)
    totals: Counter[str] = Counter()
    for states, time in zip(workers, np.minimum(phase.finish_times, end_time), strict=True):
        for name, interval in (("poll", (phase.start_time, time)), ("peers", (time, end_time))):
            seconds = states.count_seconds(*interval)
            seconds[name] = seconds.pop("idle")
            totals.update(seconds)
    return totals


def find_tail_cause(phase: Phase, workers: Sequence[CoreStates]) -> str:
    """Return the state in which the last worker exceeds the median worker by the most seconds.

    The excess in `cpu` is divided into `work` (more rows or bytes at the median speed), `core`
    (more CPU time for each of them, and steal time) and `other-cpu` (decoding and transfers).
    """
    last = int(phase.finish_times.argmax())
    if phase.has_takeovers[last]:
        return "takeover"
    seconds = [
        states.count_seconds(phase.start_time, time)
        for states, time in zip(workers, phase.finish_times, strict=True)
    ]
    excess = {
        state: value - np.median([counter[state] for counter in seconds])
        for state, value in seconds[last].items()
    }
    step_seconds = np.median(phase.cpu_seconds)
    step_excess = phase.cpu_seconds[last] - step_seconds
    if median_size := np.median(phase.work_sizes):
        excess["work"] = step_seconds * (phase.work_sizes[last] / median_size - 1)
    else:  # Only shard 0 has rows in the pilot round.
        excess["work"] = step_excess
    excess["core"] = step_excess - excess["work"] + excess.pop("steal")
    excess["other-cpu"] = excess.pop("cpu") - step_excess
    excess["poll"] = excess.pop("idle")
    return max(excess, key=excess.__getitem__)
