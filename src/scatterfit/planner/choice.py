"""Chooses the worker count, the memory size and the update: the lowest price within the limits."""

import dataclasses
import math
from bisect import bisect_left
from collections.abc import Callable
from typing import NamedTuple

from msgspec.structs import replace

from scatterfit.config.job import (
    PlannedJob,
    ResolvedJob,
    WorkersConfig,
    assign_workers,
)
from scatterfit.core.billing import MEMORY_MB_PER_VCPU, compute_cost
from scatterfit.errors import InvalidJobError
from scatterfit.models.interface.family import load_family
from scatterfit.planner.environment import LAMBDA_ENVIRONMENT, MACHINE_MEMORY_MARGIN, Environment
from scatterfit.planner.fleets import FleetPrediction, count_warm_ups, list_earlier_fleets
from scatterfit.planner.inputs import InputProfile
from scatterfit.planner.prediction import Prediction, predict_last_fleet, predict_run
from scatterfit.protocol.stages import JOIN_EXCHANGE

SHARD_COUNTS: tuple[int, ...] = (1, 2, 3, 4, 6, 8, 12, 14, 16, 20, 24, 28, 32, 36, 40, 48, 64, 81)
SHARD_COUNTS += (100, 121, 144, 196, 300, 484, 729)
WAITING_USD_PER_SECOND = 6e-5
"""The user's wait is priced like two more vCPUs."""
MAX_COMMON_MEMORY_MB = 3008
"""New AWS accounts cannot start a larger function."""
LARGE_MEMORY_PRICE_FACTOR = 1.2
NEGLIGIBLE_USD = 0.005
FLEET_CHANGE_USD = 0.001
"""What a further fleet must save, so that an error of the prediction slows no small job."""
MIN_SEPARATE_JOIN_USD = 0.0003
MAX_SHARED_JOIN_USD = 0.05
"""The function bills of a join between which both one fleet and two are considered."""
MAX_OBJECT_SIZE = 5 << 30
"""The limit of one PUT on S3."""
MEMORY_SIZES_MB = range(128, 10_240 + 1, 64)
MEMORY_STEPS_MB = (640, 768, 896, 1024, 1280, 1536, 1769, 2048, 2560, 3008, 4096, 6144, 8192, 10240)
"""The sizes that are tried above the smallest one that suffices."""
MIN_DIVIDED_REPLICA_SIZE = 64 << 20
"""Working sets save too little memory on a smaller replica to pay for their transfers."""
MIN_MEMORY_GAIN = 0.01
"""A larger size must save this fraction of the time. Above one vCPU, the search ends otherwise."""
MAX_MARGIN_PRICE_RATIO = 1.15
"""The deadline's margin is worth at most this factor in the price."""
LIMIT_TOLERANCES = (1.03, 1.03, 1.03, 1.0, 1.2)
"""For each limit: if every plan exceeds 1, those within this factor of the lowest remain."""


class Candidate(NamedTuple):
    job: PlannedJob
    prediction: Prediction

    @property
    def price(self) -> float:
        """The dollars that the choice minimizes: the bill and the wait."""
        usd = self.prediction.cost.total + WAITING_USD_PER_SECOND * self.prediction.wall_seconds
        usd += FLEET_CHANGE_USD * len(self.prediction.earlier_fleets)
        is_large = self.job.workers.memory_mb > MAX_COMMON_MEMORY_MB
        return usd * (LARGE_MEMORY_PRICE_FACTOR if is_large else 1)

    @property
    def fits_function(self) -> bool:
        """Whether the memory, the size of one PUT and the lifetime suffice."""
        return max(self.list_utilizations(LAMBDA_ENVIRONMENT)[:2]) <= 1

    def list_utilizations(self, environment: Environment) -> list[float]:
        """Return the used fraction of each limit, the most important first."""
        job, prediction = self
        memory_fraction = prediction.required_memory_mb / job.workers.memory_mb
        deadline_fraction = prediction.total_seconds / job.limits.deadline_seconds
        return [
            max(memory_fraction, prediction.slice_bytes / MAX_OBJECT_SIZE),
            prediction.compute_min_lifetime() / job.workers.lifetime_seconds,
            MACHINE_MEMORY_MARGIN * prediction.fleet_memory_mb / environment.machine_memory_mb,
            prediction.cost.total / job.limits.max_cost_usd,
            deadline_fraction,
            environment.deadline_margin * deadline_fraction,
        ]


def choose_workers(job: ResolvedJob, inputs: InputProfile, environment: Environment) -> PlannedJob:
    """Fill in `[workers]` for a resolved computation. This machine's cores play no part.

    Shards share a worker only if that saves more than `NEGLIGIBLE_USD`.
    """
    has_equal_hosts = environment.core_count and environment.config.host_speeds == "even"
    environment = dataclasses.replace(environment, core_count=None)
    shard_count = job.training.shard_count
    counts = {math.ceil(shard_count / share) for share in (*SHARD_COUNTS, shard_count)}
    counts = {count for count in counts if count <= environment.max_worker_count}
    if job.workers.count:
        counts = {environment.limit_to_quota(min(job.workers.count, shard_count))}
    candidates: list[Candidate] = []
    for count in sorted(counts):
        candidates += predict_memory_sizes(job, count, inputs, environment)
    candidates = filter_by_limits(candidates, environment)
    max_price = min(map(_get_price, candidates)) + NEGLIGIBLE_USD
    candidates = [candidate for candidate in candidates if candidate.price <= max_price]
    planned, prediction = min(candidates, key=lambda c: (-c.job.workers.count, c.price))
    if not prediction.earlier_fleets:
        return planned
    previous = prediction.earlier_fleets[-1]
    seconds = prediction.wall_seconds - sum(fleet.seconds for fleet in prediction.earlier_fleets)
    count = count_warm_ups(previous, planned.workers, 0.0 if has_equal_hosts else seconds)
    # The warm-ups run beside the previous fleet.
    max_count = min(job.workers.count or environment.max_worker_count, environment.max_worker_count)
    return replace(planned, warm_up_count=max(0, min(count, max_count - previous.workers.count)))


def list_larger_memory_sizes(
    job: PlannedJob, environment: Environment, declared_mb: int | None = None
) -> tuple[int, ...]:
    """Return the sizes to which a fleet of `job` may grow. `declared_mb` bounds them."""
    max_size = declared_mb or environment.machine_memory_mb / job.workers.count
    min_size = min(workers.memory_mb for workers in job.list_fleets())
    sizes = {*(environment.memory_sizes_mb or MEMORY_STEPS_MB), job.workers.memory_mb}
    return tuple(size for size in sorted(sizes) if min_size < size <= max_size)


def predict_memory_sizes(
    job: ResolvedJob, worker_count: int, inputs: InputProfile, environment: Environment
) -> list[Candidate]:
    """Return `job` with each kind of update and its memory sizes, the smallest size first.

    The stages before the training run on the same `worker_count` workers, or on each choice of
    their own fleets that may be best.
    """
    options = list_earlier_fleets(job, inputs, environment)
    # Each arrangement doubles the search, so it is left out where it cannot gain noticeably.
    join_usd = sum(compute_cost(f.usage).functions for f in options[0]) if options else 0.0
    if join_usd < MIN_SEPARATE_JOIN_USD:
        options = []
    candidates: list[Candidate] = []
    for workers in _list_updates(job):
        arguments = replace(job, workers=workers), worker_count, inputs, environment
        if join_usd < MAX_SHARED_JOIN_USD:
            candidates += _predict_sizes(predict_run, *arguments)
        for training in _predict_sizes(predict_last_fleet, *arguments) if options else ():
            candidates += (_prepend_fleets(training, fleets) for fleets in options)
    return sorted(
        candidates, key=lambda c: max(c.job.workers.memory_mb, c.prediction.required_memory_mb)
    )


def _prepend_fleets(training: Candidate, fleets: tuple[FleetPrediction, ...]) -> Candidate:
    job, prediction = training
    for fleet in reversed(fleets):
        key = "join_workers" if fleet.stage == JOIN_EXCHANGE else "lookup_workers"
        job = replace(job, **{key: fleet.workers})
        prediction = prediction.prepend_fleet(fleet)
    return Candidate(job, prediction)


def _list_updates(job: ResolvedJob) -> list[WorkersConfig]:
    """Return `job.workers` with each `update` that may be the best."""
    sizes = load_family(job.model).estimate_sizes(job.model, job.training)
    if job.workers.has_working_sets and not sizes.has_working_sets:
        raise InvalidJobError(
            f"workers.update is 'working-sets', but type {job.model.type!r} needs 'broadcast'"
        )
    if job.workers.update:
        return [job.workers]
    is_large = sizes.hash_bucket_count * sizes.resident_size > MIN_DIVIDED_REPLICA_SIZE
    has_choice = is_large and sizes.has_working_sets and job.training.shard_count > 1
    updates = ("broadcast", "working-sets")[: 1 + has_choice]
    return [replace(job.workers, update=update) for update in updates]


def _predict_sizes(
    predict: Callable[[PlannedJob, InputProfile, Environment], Prediction],
    job: ResolvedJob,
    worker_count: int,
    inputs: InputProfile,
    environment: Environment,
) -> list[Candidate]:
    """Return `job` with the smallest size that suffices and larger ones, or with the largest."""
    given_sizes = [job.workers.memory_mb] if job.workers.memory_mb else environment.memory_sizes_mb
    candidates: list[Candidate] = []
    sizes = sorted(given_sizes) or MEMORY_SIZES_MB
    while sizes:
        planned_job = assign_workers(job, worker_count, sizes[0])
        prediction = predict(planned_job, inputs, environment)
        if prediction.required_memory_mb > sizes[0] and len(sizes) > 1:
            # The buffers grow with the size, so this may take a few iterations.
            sizes = sizes[min(bisect_left(sizes, prediction.required_memory_mb), len(sizes) - 1) :]
            continue
        previous_seconds = candidates[-1].prediction.wall_seconds if candidates else math.inf
        if prediction.wall_seconds < (1 - MIN_MEMORY_GAIN) * previous_seconds:
            candidates.append(Candidate(planned_job, prediction))
        elif sizes[0] > MEMORY_MB_PER_VCPU:
            break
        sizes = [size for size in sorted(given_sizes) or MEMORY_STEPS_MB if size > sizes[0]]
    return candidates


def filter_by_limits(candidates: list[Candidate], environment: Environment) -> list[Candidate]:
    """Return the candidates that are within each limit in turn, or else closest to it."""
    rows = [(candidate.list_utilizations(environment), candidate) for candidate in candidates]
    for index, tolerance in enumerate(LIMIT_TOLERANCES):
        lowest = min(utilizations[index] for utilizations, _ in rows)
        limit = 1 if lowest <= 1 else tolerance * lowest
        rows = [row for row in rows if row[0][index] <= limit]
    candidates = [candidate for _, candidate in rows]
    with_margin = [candidate for utilizations, candidate in rows if utilizations[-1] <= 1]
    max_price = MAX_MARGIN_PRICE_RATIO * min(map(_get_price, candidates))
    return with_margin if any(c.price <= max_price for c in with_margin) else candidates


def _get_price(candidate: Candidate) -> float:
    return candidate.price
