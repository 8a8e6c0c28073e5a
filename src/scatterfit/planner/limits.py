"""Finds the limits that a job exceeds, and the values that would work."""

import dataclasses
import math
from bisect import bisect_right

from msgspec import UNSET
from msgspec.structs import replace

from scatterfit.config.job import PlannedJob
from scatterfit.config.model import MAX_SHARD_COUNT, ModelConfig
from scatterfit.config.platform import DEFAULT_LIFETIME_SECONDS, MAX_LIFETIME_SECONDS
from scatterfit.fleet.meter import find_limit_refusal
from scatterfit.models.interface.family import load_family
from scatterfit.planner.checkpoints import estimate_checkpoint_bytes
from scatterfit.planner.choice import MAX_OBJECT_SIZE, SHARD_COUNTS, predict_memory_sizes
from scatterfit.planner.environment import MACHINE_MEMORY_MARGIN, Environment
from scatterfit.planner.gate import predict_gate_seconds
from scatterfit.planner.inputs import InputProfile
from scatterfit.planner.prediction import Prediction, predict_run

CERTAINTY_FACTOR = 0.8
"""A job is refused only if this fraction of the prediction exceeds its limit."""
MAX_MACHINE_MEMORY_FRACTION = 0.9
"""Here a doubt counts against the job, because the kernel would kill other programs too."""
TIME_MARGIN = 1.5
MAX_GATE_SECONDS = 0.9 * DEFAULT_LIFETIME_SECONDS
PARAMETER_COUNT_STEP = 100_000_000
MIN_ADVISED_PARAMETER_COUNT = 1000


def list_refusals(job: PlannedJob, inputs: InputProfile, environment: Environment) -> list[str]:
    """Return why a resolved job clearly cannot work. This machine's cores play no part."""
    environment = dataclasses.replace(
        environment, cpu_time_factor=1.0, core_count=None, has_cuda_libraries=False
    )
    bounded_job = job
    if not load_family(job.model).has_known_size:  # It is known only to read the rows.
        bounded_job = replace(job, model=ModelConfig(type="linear", parameter_count=1))
    prediction = predict_run(bounded_job, inputs, environment)
    refusals = list_limit_violations(job, inputs, environment, prediction, CERTAINTY_FACTOR)
    refusals = refusals or _list_slice_refusals(job, prediction)  # The others advise more shards.
    return refusals + _list_gate_refusals(bounded_job, environment.config.bucket_count)


def _list_slice_refusals(job: PlannedJob, prediction: Prediction) -> list[str]:
    """A slice is one object, so that a single conditional write creates it."""
    if prediction.slice_bytes <= MAX_OBJECT_SIZE:
        return []
    shard_count = job.training.shard_count
    min_count = math.ceil(shard_count * prediction.slice_bytes / MAX_OBJECT_SIZE)
    return [
        f"training.shard_count is {shard_count}, but a slice then has up to "
        f"{prediction.slice_bytes / 2**30:.1f} GiB, and one PUT stores {MAX_OBJECT_SIZE >> 30} "
        f"GiB: set training.shard_count = {min_count} or more, or lower model.parameter_count"
    ]


def _list_gate_refusals(job: PlannedJob, bucket_count: int) -> list[str]:
    """The gate cannot hand over. It reads both whole tables once a chain has trained every row."""

    def predict_seconds(parameter_count: int | None) -> float:
        model = replace(job.model, parameter_count=parameter_count)
        return predict_gate_seconds(replace(job, model=model), bucket_count)

    count = job.model.parameter_count
    if job.registry is None or (seconds := predict_seconds(count)) <= MAX_GATE_SECONDS:
        return []
    counts = range(PARAMETER_COUNT_STEP, count or 0, PARAMETER_COUNT_STEP)
    max_count = PARAMETER_COUNT_STEP * bisect_right(counts, MAX_GATE_SECONDS, key=predict_seconds)
    return [
        f"model.parameter_count is {count}, but the gate of [registry] needs about {seconds:.0f} s "
        f"to read two such models, and may take {MAX_GATE_SECONDS:.0f} s in one function: "
        f"set model.parameter_count = {max_count}, or train without [registry]"
    ]


def list_limit_violations(
    job: PlannedJob,
    inputs: InputProfile,
    environment: Environment,
    prediction: Prediction,
    factor: float,
) -> list[str]:
    """Return a message for each limit that `factor` times `prediction` exceeds."""
    workers = job.workers
    messages = []
    if factor * prediction.peak_memory_mb > workers.memory_mb:
        messages.append(
            f"workers.memory_mb is {workers.memory_mb}, but a worker needs about "
            f"{prediction.peak_memory_mb:.0f} MB: {_advise_memory(job, inputs, environment)}"
        )
    elif prediction.fleet_memory_mb > MAX_MACHINE_MEMORY_FRACTION * environment.machine_memory_mb:
        messages.append(
            f"workers.count is {workers.count}, but the emulated workers need about "
            f"{prediction.fleet_memory_mb:.0f} MB, and this machine has "
            f"{environment.machine_memory_mb:.0f} MB: {_advise_count(job, inputs, environment)}"
        )
    if prediction.compute_min_lifetime(factor) > workers.lifetime_seconds:
        messages.append(
            f"workers.lifetime_seconds is {workers.lifetime_seconds}, but a task takes about "
            f"{prediction.task_seconds:.1f} s and a cold start {prediction.start_seconds:.1f} s, "
            f"which needs a lifetime of {prediction.compute_min_lifetime():.1f} s: "
            f"{_advise_lifetime(job, inputs, environment, prediction)}"
        )
    cost = prediction.cost
    if factor * cost.total > job.limits.max_cost_usd:
        bound = TIME_MARGIN * cost.total
        messages.append(
            f"limits.max_cost_usd is {job.limits.max_cost_usd:g}, but the run costs about "
            f"${cost.total:.3g}: set limits.max_cost_usd = {math.ceil(bound * 100) / 100:.2f}"
        )
    elif refusal := find_limit_refusal(
        job.limits.max_cost_usd, workers.memory_mb, estimate_checkpoint_bytes(job)
    ):
        messages.append(refusal)
    return messages


def _advise_memory(job: PlannedJob, inputs: InputProfile, environment: Environment) -> str:
    deployed_sizes = environment.memory_sizes_mb
    open_job = replace(
        job, workers=replace(job.workers, memory_mb=None), join_workers=UNSET, lookup_workers=UNSET
    )
    environment = dataclasses.replace(environment, memory_sizes_mb=())
    candidates = predict_memory_sizes(open_job, job.workers.count, inputs, environment)
    larger_job, prediction = candidates[0]
    memory_mb = larger_job.workers.memory_mb
    if prediction.required_memory_mb <= memory_mb:
        sizes = [size for size in deployed_sizes if size >= memory_mb]
        return f"set workers.memory_mb = {min(sizes, default=memory_mb)}"
    parameter_count = job.model.parameter_count or 0
    workers = larger_job.workers
    while (parameter_count := parameter_count * 3 // 4) > MIN_ADVISED_PARAMETER_COUNT:
        model = replace(job.model, parameter_count=parameter_count)
        prediction = predict_run(replace(job, model=model, workers=workers), inputs, environment)
        if prediction.required_memory_mb <= memory_mb:
            break
    return (
        f"no function has more than {memory_mb} MB; with that size, "
        f"set model.parameter_count = {float(f'{parameter_count:.1e}'):.0f}"
        f"{_advise_smaller_slices(larger_job, inputs, environment)}"
    )


def _advise_smaller_slices(job: PlannedJob, inputs: InputProfile, environment: Environment) -> str:
    """Return a further clause if more owners make the model fit `workers.memory_mb`."""
    for count in SHARD_COUNTS if job.workers.has_working_sets else ():
        training = replace(job.training, shard_count=count)
        candidate = replace(job, training=training, workers=replace(job.workers, count=count))
        prediction = predict_run(candidate, inputs, environment)
        fits_memory = prediction.required_memory_mb <= job.workers.memory_mb
        if fits_memory and prediction.slice_bytes <= MAX_OBJECT_SIZE:
            return f", or training.shard_count = {count} with a worker for each shard"
    return ""


def _advise_count(job: PlannedJob, inputs: InputProfile, environment: Environment) -> str:
    count = job.workers.count
    while count := count * 3 // 4:
        smaller_job = replace(job, workers=replace(job.workers, count=count))
        fleet_memory_mb = predict_run(smaller_job, inputs, environment).fleet_memory_mb
        if MACHINE_MEMORY_MARGIN * fleet_memory_mb <= environment.machine_memory_mb:
            return f"set workers.count = {count}, which gives the same model"
    return f"lower model.parameter_count (now {job.model.parameter_count})"


def _advise_lifetime(
    job: PlannedJob, inputs: InputProfile, environment: Environment, prediction: Prediction
) -> str:
    lifetime_seconds = math.ceil(prediction.compute_min_lifetime(TIME_MARGIN))
    if lifetime_seconds <= MAX_LIFETIME_SECONDS:
        return f"set workers.lifetime_seconds = {lifetime_seconds}"
    train = dataclasses.replace(inputs.train, unit_fraction=0, file_ends=())
    seekable = predict_run(job, dataclasses.replace(inputs, train=train), environment)
    if seekable.task_seconds < prediction.task_seconds / 2:
        return "split the input into smaller compressed files or Parquet row groups"
    return _advise_shorter_tasks(job, inputs, environment)


def _advise_shorter_tasks(job: PlannedJob, inputs: InputProfile, environment: Environment) -> str:
    """Predict each candidate, because more shards shorten neither a cold start nor a merge."""
    shard_count = job.training.shard_count
    while shard_count < MAX_SHARD_COUNT:
        shard_count = min(math.ceil(1.5 * shard_count), MAX_SHARD_COUNT)
        candidate = replace(job, training=replace(job.training, shard_count=shard_count))
        prediction = predict_run(candidate, inputs, environment)
        if prediction.compute_min_lifetime(TIME_MARGIN) <= MAX_LIFETIME_SECONDS:
            advice = f"set training.shard_count = {shard_count}"
            if job.workers.lifetime_seconds < MAX_LIFETIME_SECONDS:
                advice += f" and workers.lifetime_seconds = {MAX_LIFETIME_SECONDS}"
            return advice
    return "no shard count suffices; raise training.round_count, or use a smaller model"
