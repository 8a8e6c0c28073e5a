"""Chooses the shard count, the worker count and the memory size."""

import dataclasses
import math
from collections.abc import Callable, Iterable
from typing import NamedTuple

from msgspec.structs import replace

from scatterfit.config.job import PlannedJob, ResolvedJob, WorkersConfig, assign_workers
from scatterfit.models.family import load_family
from scatterfit.planner.environment import LAMBDA_CPU_TIME_FACTOR, LAMBDA_ENVIRONMENT, Environment
from scatterfit.planner.inputs import InputProfile
from scatterfit.planner.prediction import Prediction, predict_run

SHARD_COUNTS = (1, 2, 3, 4, 6, *range(8, 33, 4), 40, 48, 64, 81, 100, 144, 196, 300, 484, 729)
MIN_ROWS_PER_SHARD = 2_000_000
"""Shards with fewer rows learn worse."""
WAITING_USD_PER_SECOND = 6e-5
"""The shard count prices the user's wait like two more vCPUs."""
MEMORY_SIZES_MB = (640, 768, 896, 1024, 1280, 1536, 1769, 2048, 2560, 3008, 4096, 6144, 8192, 10240)
MEMORY_MARGIN = 1.25
MIN_MEMORY_GAIN = 0.005
"""If a memory size saves less of the time than this, larger ones are not tried."""
UNKNOWN_MODEL_MEMORY_MB = 3008
COST_TOLERANCE = 0.03
COST_TOLERANCE_USD = 0.005
TIME_TOLERANCE = 0.03
DEADLINE_TOLERANCE = 0.2
"""If no plan meets the deadline, a plan may be this much slower than the fastest."""


class Candidate(NamedTuple):
    job: PlannedJob
    prediction: Prediction


def choose_shard_count(resolve_job: Callable[[int], ResolvedJob], inputs: InputProfile) -> int:
    """Return the cheapest shard count that meets the deadline on Lambda, or else the fastest.

    `resolve_job` returns the job for a shard count. Its `[workers]` play no part.
    """
    max_count = max(1, math.ceil(inputs.summary.row_count / MIN_ROWS_PER_SHARD))
    candidates: list[Candidate] = []

    def compute_price(candidate: Candidate) -> float:
        prediction = candidate.prediction
        return prediction.cost.total + WAITING_USD_PER_SECOND * prediction.wall_seconds

    for count in (count for count in SHARD_COUNTS if count <= max_count):
        job = replace(resolve_job(count), workers=WorkersConfig())
        deadline_seconds = job.limits.deadline_seconds
        jobs = (assign_workers(job, count, memory_mb) for memory_mb in MEMORY_SIZES_MB)
        added = _filter_by_limits(_predict_candidates(jobs, inputs, LAMBDA_ENVIRONMENT), math.inf)
        timely = [c for c in candidates if c.prediction.wall_seconds <= deadline_seconds]
        timely = list(filter(_is_within_limits, timely))
        if timely and min(map(compute_price, added)) > min(map(compute_price, timely)):
            break  # Further shards only add requests and waiting.
        candidates += added
    candidates = _filter_by_deadline(_filter_by_limits(candidates, math.inf), deadline_seconds)
    return min(candidates, key=compute_price).job.training.shard_count


def choose_workers(job: ResolvedJob, inputs: InputProfile, environment: Environment) -> PlannedJob:
    """Fill in `[workers]` for a resolved computation. This machine's cores play no part."""
    workers = job.workers
    shard_count = job.training.shard_count
    counts = {math.ceil(shard_count / share) for share in (*SHARD_COUNTS, shard_count)}
    counts = {count for count in counts if count <= environment.config.concurrency_quota}
    memory_sizes = environment.memory_sizes_mb or MEMORY_SIZES_MB
    candidates: list[Candidate] = []
    for count in [min(workers.count, shard_count)] if workers.count else sorted(counts):
        sizes = [workers.memory_mb] if workers.memory_mb else memory_sizes
        jobs = (assign_workers(job, count, memory_mb) for memory_mb in sizes)
        candidates += _predict_candidates(jobs, inputs, environment)
    candidates = _filter_by_limits(candidates, environment.machine_memory_mb)
    max_cost_usd = job.limits.max_cost_usd
    affordable = [c for c in candidates if c.prediction.cost.total <= max_cost_usd]
    cheapest = min(candidates, key=lambda candidate: candidate.prediction.cost.total)
    return _select_job(affordable or [cheapest], job.limits.deadline_seconds)


def _predict_candidates(
    jobs: Iterable[PlannedJob], inputs: InputProfile, environment: Environment
) -> list[Candidate]:
    """Predict on a slow CPU. `jobs` ascend in memory, which is tried only as far as it helps."""
    environment = dataclasses.replace(
        environment, cpu_time_factor=LAMBDA_CPU_TIME_FACTOR, core_count=None
    )
    candidates: list[Candidate] = []
    min_seconds = math.inf
    for job in jobs:
        candidate = Candidate(job, predict_run(job, inputs, environment))
        candidates.append(candidate)
        if _is_within_limits(candidate):
            seconds = candidate.prediction.wall_seconds
            if seconds > (1 - MIN_MEMORY_GAIN) * min_seconds:
                break
            min_seconds = seconds
    return candidates


def _filter_by_limits(candidates: list[Candidate], machine_memory_mb: float) -> list[Candidate]:
    """Return the jobs that fit their memory, lifetime and machine, or else the closest."""

    def get_machine_utilization(candidate: Candidate) -> float:
        return MEMORY_MARGIN * candidate.prediction.fleet_memory_mb / machine_memory_mb

    for get_utilization in (
        _get_memory_utilization,
        _get_lifetime_utilization,
        get_machine_utilization,
    ):
        limit = max(1.0, (1 + TIME_TOLERANCE) * min(map(get_utilization, candidates)))
        candidates = [candidate for candidate in candidates if get_utilization(candidate) <= limit]
    return candidates


def _is_within_limits(candidate: Candidate) -> bool:
    return max(_get_memory_utilization(candidate), _get_lifetime_utilization(candidate)) <= 1


def _get_memory_utilization(candidate: Candidate) -> float:
    job, prediction = candidate
    unknown_mb = 0 if load_family(job.model).has_known_size else UNKNOWN_MODEL_MEMORY_MB
    return max(MEMORY_MARGIN * prediction.peak_memory_mb, unknown_mb) / job.workers.memory_mb


def _get_lifetime_utilization(candidate: Candidate) -> float:
    return candidate.prediction.compute_min_lifetime() / candidate.job.workers.lifetime_seconds


def _filter_by_deadline(candidates: list[Candidate], deadline_seconds: float) -> list[Candidate]:
    min_seconds = min(c.prediction.wall_seconds for c in candidates)
    if min_seconds > deadline_seconds:
        deadline_seconds = (1 + DEADLINE_TOLERANCE) * min_seconds
    return [c for c in candidates if c.prediction.wall_seconds <= deadline_seconds]


def _select_job(candidates: list[Candidate], deadline_seconds: float) -> PlannedJob:
    """Of the jobs that meet the deadline at nearly the lowest cost, return the fastest.

    More workers count as faster. Of memory sizes with nearly equal times, the cheapest wins.
    """
    candidates = _filter_by_deadline(candidates, deadline_seconds)
    min_cost = min(c.prediction.cost.total for c in candidates)
    max_cost = min_cost + max(COST_TOLERANCE * min_cost, COST_TOLERANCE_USD)
    candidates = [c for c in candidates if c.prediction.cost.total <= max_cost]
    max_count = max(c.job.workers.count for c in candidates)
    candidates = [c for c in candidates if c.job.workers.count == max_count]
    max_seconds = (1 + TIME_TOLERANCE) * min(c.prediction.wall_seconds for c in candidates)
    candidates = [c for c in candidates if c.prediction.wall_seconds <= max_seconds]
    return min(candidates, key=lambda c: c.prediction.cost.total).job
