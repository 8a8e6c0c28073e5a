"""When a worker starts its successor. The worker follows this rule, and the planner predicts it."""

from scatterfit.config.job import Job
from scatterfit.config.platform import WORKER_BYTES_PER_SECOND
from scatterfit.protocol.control import Fleet

EXIT_MARGIN_SECONDS = 0.4
"""A worker exits this long before the platform would kill it."""
MAX_JOIN_SECONDS = 10.0
"""A successor does not wait for the end of a longer round, but joins it."""
MAX_REPEAT_SECONDS = 3.5
MAX_REPEAT_RATIO = 6.0
"""A checkpoint stops the whole fleet, costs as much again in storage, and takes a successor as long
to download. So a large one is worth longer repeats: see journal/round-roofline.md."""


def get_max_repeat_seconds(lifetime_seconds: float, checkpoint_seconds: float) -> float:
    """Return how long a successor may need for the rounds since the last checkpoint.

    `checkpoint_seconds` is the time in which a worker transfers its part of one.
    """
    seconds = max(MAX_REPEAT_SECONDS, MAX_REPEAT_RATIO * checkpoint_seconds)
    return min(seconds, lifetime_seconds / 30)


def estimate_checkpoint_seconds(job: Job, worker_count: int) -> float:
    """Return the time in which a worker transfers its slices with their state."""
    return 8 * (job.model.parameter_count or 0) / worker_count / WORKER_BYTES_PER_SECOND


def estimate_load_seconds(job: Job, fleet: Fleet, checkpoint_interval: int) -> float:
    """Return how long a successor needs for its replica, or for its slices with their state."""
    seconds = checkpoint_seconds = estimate_checkpoint_seconds(job, fleet.worker_count)
    if not job.workers.has_working_sets:
        seconds = 4 * (job.model.parameter_count or 0) / WORKER_BYTES_PER_SECOND
    if checkpoint_interval > 1:
        seconds += get_max_repeat_seconds(fleet.lifetime_seconds, checkpoint_seconds)
    return seconds


def compute_handover_lead(
    startup_seconds: float, round_seconds: float, load_seconds: float, lifetime_seconds: float
) -> float:
    """Return how long before the end of its lifetime a worker starts its successor.

    The successor gets twice the time that it needs to start, load the model and join a round.
    """
    ready_seconds = 1 + startup_seconds + load_seconds + min(round_seconds, MAX_JOIN_SECONDS)
    return min(2 * ready_seconds, lifetime_seconds / 2)
