"""Which records of a stream arrive in an interval of time.

The delay of an impression's event, and how late and how often a record arrives, depend only on the
impression's index modulo `RESIDUE_COUNT`. So each file is found without visiting other rows.
"""

from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from scatterfit.synthetic.streams.timeline import Integers, compute_times, count_earlier_rows
from scatterfit.synthetic.streams.workload import DAY_MS, WINDOW_SECONDS, StreamWorkload

STREAM_NAMES = ("impressions", *WINDOW_SECONDS)
RESIDUE_COUNT = 4099
"""A prime, so that a regular sample of the impressions has every residue."""
LATE_FRACTION = 0.02
DUPLICATE_FRACTION = 0.01
UNMATCHED_FRACTION = 0.01
"""Of the events: further ones with the id of no impression."""
MISTIMED_FRACTION = 0.01
"""Of the events: those up to twice as early as the window allows, and those after it."""
MAX_LATENESS_MS = 2 * DAY_MS
USUAL_LATENESS_MS = 5000
DELAY_EXPONENTS = {"clicks": 8, "conversions": 3}
"""A delay is the window's end times this power of a uniform number."""


class Schedule(NamedTuple):
    """A residue has one delivery for each copy of its records."""

    delays: Integers
    """By residue: the time of the record minus that of its impression."""
    residues: Integers
    """By delivery, like the following arrays."""
    arrival_delays: Integers
    is_unmatched: NDArray[np.bool_]


class Records(NamedTuple):
    """In the order of arrival. The record of an event exists only if that event has happened."""

    indices: Integers
    """Of their impressions."""
    times: Integers
    is_unmatched: NDArray[np.bool_]


@lru_cache(maxsize=12)
def create_schedule(seed: int, stream: str, speedup: int = 1) -> Schedule:
    """`speedup` divides the positive delays within the window, which changes no complete label."""
    generator = np.random.default_rng([seed, STREAM_NAMES.index(stream)])
    is_event = stream in WINDOW_SECONDS
    delays = _draw_delays(generator, stream) if is_event else np.zeros(RESIDUE_COUNT, np.int64)
    if speedup > 1:
        delays[(delays > 0) & (delays <= 1000 * WINDOW_SECONDS[stream][1])] //= speedup
    duplicates = generator.choice(RESIDUE_COUNT, round(DUPLICATE_FRACTION * RESIDUE_COUNT))
    unmatched = np.flatnonzero(generator.random(RESIDUE_COUNT) < UNMATCHED_FRACTION * is_event)
    residues = np.concatenate([unmatched, np.arange(RESIDUE_COUNT), duplicates])
    is_late = generator.random(len(residues)) < LATE_FRACTION
    is_late[-len(duplicates) :: 2] = True
    fractions = generator.random((2, len(residues))).prod(axis=0)
    lateness = (np.where(is_late, MAX_LATENESS_MS, USUAL_LATENESS_MS) * fractions).astype(np.int64)
    is_unmatched = np.arange(len(residues)) < len(unmatched)
    return Schedule(delays, residues, delays[residues].clip(0) + lateness, is_unmatched)


def list_speedups(workload: StreamWorkload, stream: str) -> list[int]:
    """Return the `speedup` of each schedule. An advertiser's id modulo their number selects one."""
    has_two = stream == "conversions" and workload.conversion_speedup > 1
    return [workload.conversion_speedup, 1] if has_two else [1]


def list_records(
    workload: StreamWorkload, stream: str, start_time: int, end_time: int, speedup: int = 1
) -> Records:
    """Return the records that arrive from `start_time` until just before `end_time`."""
    schedule = create_schedule(workload.seed, stream, speedup)
    starts, ends = (_count_arrivals(workload, schedule, time) for time in (start_time, end_time))
    deliveries = np.repeat(np.arange(len(starts)), ends - starts)
    quotients = np.arange(len(deliveries)) + (ends - np.cumsum(ends - starts))[deliveries]
    indices = quotients * RESIDUE_COUNT + schedule.residues[deliveries]
    times = compute_times(workload, indices)
    order = np.argsort(times + schedule.arrival_delays[deliveries], kind="stable")
    times += schedule.delays[schedule.residues[deliveries]]
    return Records(indices[order], times[order], schedule.is_unmatched[deliveries][order])


def count_records(workload: StreamWorkload, stream: str, end_time: int) -> int:
    """Return the number of records that `list_records` has before `end_time` in all schedules."""
    schedules = (create_schedule(workload.seed, stream, s) for s in list_speedups(workload, stream))
    return sum(int(_count_arrivals(workload, schedule, end_time).sum()) for schedule in schedules)


def is_in_window(workload: StreamWorkload, stream: str, indices: Integers) -> NDArray[np.bool_]:
    """Return whether the event of each impression, if it happens, gives it a label."""
    lower, upper = WINDOW_SECONDS[stream]
    delays = create_schedule(workload.seed, stream).delays
    return np.asarray(
        ((delays >= 1000 * lower) & (delays <= 1000 * upper))[indices % RESIDUE_COUNT]
    )


def _count_arrivals(workload: StreamWorkload, schedule: Schedule, end_time: int) -> Integers:
    row_counts = count_earlier_rows(workload, end_time - schedule.arrival_delays)
    row_counts = row_counts.clip(max=workload.row_count)
    return np.asarray(-((schedule.residues - row_counts) // RESIDUE_COUNT))


def _draw_delays(generator: np.random.Generator, stream: str) -> Integers:
    """Some delays are exactly on each end of the window, and some one millisecond outside it."""
    lower, upper = (1000 * seconds for seconds in WINDOW_SECONDS[stream])
    fractions = generator.random(RESIDUE_COUNT)
    delays = (upper * np.prod([fractions] * DELAY_EXPONENTS[stream], axis=0)).astype(np.int64)
    count = round(MISTIMED_FRACTION * RESIDUE_COUNT / 2)
    early = generator.integers(2 * lower, 0, count)
    late = generator.integers(upper, upper + upper // 8, count)
    special_delays = [lower - 1, lower, upper, upper + 1, *early, *late]
    delays[generator.choice(RESIDUE_COUNT, len(special_delays), replace=False)] = special_delays
    return np.asarray(delays)
