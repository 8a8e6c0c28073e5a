"""When a worker starts its successor. The worker follows this rule, and the planner predicts it."""

from scatterfit.config.job import Job
from scatterfit.config.platform import WORKER_BYTES_PER_SECOND
from scatterfit.protocol.control import Fleet

EXIT_MARGIN_SECONDS = 0.4
"""A worker exits this long before the platform would kill it."""
MAX_JOIN_SECONDS = 10.0
"""A successor does not wait for the end of a longer round, but joins it."""
MAX_REPEAT_SECONDS = 3.5


def get_max_repeat_seconds(lifetime_seconds: float) -> float:
    """Return how long a successor may need for the rounds since the last checkpoint."""
    return min(MAX_REPEAT_SECONDS, lifetime_seconds / 30)


def estimate_load_seconds(job: Job, fleet: Fleet, checkpoint_interval: int) -> float:
    """Return how long a successor needs for its replica, or for its slices with their state."""
    size_per_parameter = 8 / fleet.worker_count if job.workers.has_working_sets else 4
    seconds = size_per_parameter * (job.model.parameter_count or 0) / WORKER_BYTES_PER_SECOND
    return seconds + (checkpoint_interval > 1) * get_max_repeat_seconds(fleet.lifetime_seconds)


def compute_handover_lead(
    startup_seconds: float, round_seconds: float, load_seconds: float, lifetime_seconds: float
) -> float:
    """Return how long before the end of its lifetime a worker starts its successor.

    The successor gets twice the time that it needs to start, load the model and join a round.
    """
    ready_seconds = 1 + startup_seconds + load_seconds + min(round_seconds, MAX_JOIN_SECONDS)
    return min(2 * ready_seconds, lifetime_seconds / 2)
