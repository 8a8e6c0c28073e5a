"""The rule that says when a worker may take over the index that owes a missing task.

A wrong takeover costs a duplicate task and a short invocation, never a wrong result. All times are
on the monotonic clock of the observer, the worker that waits for the task.

`rounds/monitor.py` applies the rule only after a wait's `overdue_time` (`rounds/waiting.py`), so a
shorter timeout here does not always give an earlier takeover.
"""

import math
from typing import NamedTuple

from scatterfit.protocol.claims import ClaimKind, Utilization
from scatterfit.worker.liveness.utilization import is_slow

FIRST_HEARTBEAT_SECONDS = 2.0
MAX_SILENCE_SECONDS = 2.5 * FIRST_HEARTBEAT_SECONDS
"""A worker that has been busy for this long has written a heartbeat, or is dead."""
LAUNCH_TIMEOUT_SECONDS = 5.0
SECONDS_PER_TAKEOVER = 0.5
"""For each index that a worker has taken over, it leaves the next one to others for this long."""
SLOW_WORKER_GRACE_SECONDS = 1.5
"""A late worker is most likely alive if its death would have been reported, or in a small fleet."""


class MissingTask(NamedTuple):
    """A task whose inputs exist and whose output does not."""

    reads_rows: bool
    ready_time: float
    """The start of the round if the task reads rows, or else when the observer first missed it."""
    depth: int
    """The number of missing tasks between this one and the observer's own."""
    is_owner_launch_root: bool
    """Whether the index that owes the task starts other workers."""


class Observer(NamedTuple):
    """What the observer has measured on itself. It assumes that other workers are as fast."""

    launch_time: float
    round_start_time: float
    last_outage_time: float
    startup_seconds: float
    row_phase_seconds: float
    merge_phase_seconds: float
    worker_count: int
    takeover_count: int
    """The number of indices that it serves besides its own."""
    utilization: Utilization = Utilization()


class Holder(NamedTuple):
    """What the store says about the invocation that holds the task's index."""

    claim_kind: ClaimKind | None = None
    """None if no invocation has claimed the index."""
    claim_time: float = -math.inf
    claim_age_rounds: int = 0
    attempt_count: int = 0
    heartbeat_time: float = -math.inf
    heartbeat_interval_seconds: float = 0.0
    utilization: Utilization | None = None
    """From a current heartbeat of the holder itself, as is `is_partitioned`."""
    is_partitioned: bool = False
    has_ended: bool = False
    """Whether its lifetime is over. Without a claim, that counts from the launch."""
    probe_time: float = -math.inf
    """Before this time, a hanging bucket may have blocked it without the observer's knowledge."""


def get_heartbeat_timeout(interval_seconds: float) -> float:
    return 2 * interval_seconds + 1


def is_holder_slow(task: MissingTask, observer: Observer, holder: Holder) -> bool:
    """Return whether the holder is late because it gets far less CPU and bandwidth than `observer`.

    A larger task, or one that first skips a part of a file, takes longer at a normal utilization.
    Only the first attempt of a round is evicted: if the next is slow too, the task is the cause.
    A holder that cannot reach the store for its task gets no bandwidth at all.
    """
    if holder.is_partitioned:
        return True
    if not task.reads_rows or holder.attempt_count > 1 or holder.utilization is None:
        return False
    return is_slow(holder.utilization, observer.utilization)


def compute_takeover_time(task: MissingTask, observer: Observer, holder: Holder | None) -> float:
    """Return the time from which `observer` may take over the index that owes `task`.

    Each event that can explain the delay has a timeout. The takeover comes when the last of them
    has expired and the observers with a higher priority have had their turn. If `holder` is None
    because it is not read yet, the result is a lower bound.
    """
    if holder is not None and holder.has_ended:
        return -math.inf
    row_seconds = observer.row_phase_seconds
    task_seconds = 0.1 + 0.15 * observer.merge_phase_seconds
    if task.reads_rows:
        task_seconds = 0.3 + 1.5 * row_seconds
    timeouts = [
        (task.ready_time, min(task_seconds, MAX_SILENCE_SECONDS)),
        (observer.last_outage_time, MAX_SILENCE_SECONDS),
    ]
    grace_seconds = 0.0
    if holder is not None and not is_holder_slow(task, observer, holder):
        grace_seconds = 0.0 if task.is_owner_launch_root else SLOW_WORKER_GRACE_SECONDS
        backoff = 1 + holder.attempt_count / 10
        is_new_claim = holder.claim_age_rounds <= (0 if holder.claim_kind == "launch" else 1)
        if holder.claim_kind is None:  # The invocation may be queued, or in its cold start.
            start_seconds = 3 * observer.startup_seconds + observer.worker_count / 100
            timeouts.append((observer.launch_time, LAUNCH_TIMEOUT_SECONDS + start_seconds))
        elif holder.claim_kind == "launch" and is_new_claim:  # It claims before it loads the model.
            seconds = observer.startup_seconds + min(0.3 + 1.25 * row_seconds, MAX_SILENCE_SECONDS)
            timeouts.append((holder.claim_time, seconds * backoff))
        elif holder.claim_kind == "takeover" or is_new_claim:  # Twice the work, or no prefetch.
            seconds = min(1.5 + 2 * row_seconds, MAX_SILENCE_SECONDS)
            timeouts.append((max(holder.claim_time, observer.round_start_time), seconds * backoff))
        heartbeat_timeout = get_heartbeat_timeout(holder.heartbeat_interval_seconds)
        timeouts.append((holder.heartbeat_time, heartbeat_timeout))
    # Direct consumers with no extra work go first, so that few workers race for the claim.
    stagger_seconds = 0.3 * task.depth + SECONDS_PER_TAKEOVER * observer.takeover_count
    due_time = max(time + seconds for time, seconds in timeouts) + stagger_seconds
    return max(due_time, holder.probe_time if holder else due_time) + grace_seconds
