"""The result of `scatterfit plan`."""

import dataclasses

import msgspec

from scatterfit.config.job import PlannedJob
from scatterfit.config.model import TunedSettings
from scatterfit.core.billing import Cost, RequestCounts, compute_cost
from scatterfit.core.negative_sampling import list_trained_fractions
from scatterfit.models.interface.family import load_family
from scatterfit.planner.cluster import ClusterQuote, quote_cluster
from scatterfit.planner.environment import LAMBDA_CPU_TIME_FACTOR, Environment
from scatterfit.planner.inputs import InputProfile
from scatterfit.planner.limits import list_limit_violations, list_refusals
from scatterfit.planner.prediction import Prediction, predict_run
from scatterfit.planner.storage import StorageQuote, quote_storage

MIN_NOTED_SLOWDOWN = 1.1


class FleetPlan(msgspec.Struct, frozen=True, kw_only=True):
    """The workers of one stage, and the stage's part of the time and of the bill."""

    stage: str
    worker_count: int
    memory_mb: int
    peak_memory_mb: int
    seconds: float
    cost_usd: float


class LookupPlan(msgspec.Struct, frozen=True, kw_only=True):
    """One table of `data.lookups`. Its figures are estimated from a sample."""

    method: str
    row_count: int
    memory_mb: int
    """What the columns that the job reads take in one process."""


class Plan(msgspec.Struct, frozen=True, kw_only=True):
    """The settings that `train` would use, and the prediction for a run without faults."""

    shard_count: int
    round_count: int
    parameter_count: int | None
    worker_count: int
    memory_mb: int
    """Like `worker_count` and `peak_memory_mb`, that of the fleet that trains."""
    fleets: tuple[FleetPlan, ...] = ()
    """Each fleet in the order of the run. The last one trains, and runs any join that has none."""
    lookups: dict[str, LookupPlan] = {}
    """For each table of `data.lookups`: its `method`, `row_count` and decoded `memory_mb`."""
    lifetime_seconds: int
    update: str = "broadcast"
    """The value of `workers.update`."""
    row_count: int
    """Exact for a small input, otherwise estimated from a sample."""
    negative_sampling_rate: float = 1.0
    """The fraction of the negative rows that are trained on."""
    trained_row_count: int = 0
    """The expected rows of the first head that remain after negative sampling."""
    row_order: str
    """The order in which training reads the rows, and the reason."""
    tuned: TunedSettings | None
    """The `crosses` and the keys of `[training]` that tuning has chosen, if it applies."""
    warm_start_run: str | None = None
    """The run that this one would continue, and from which it inherits `tuned`."""
    wall_seconds: float
    """The time from submission to the evaluated model."""
    total_seconds: float = 0.0
    """The time of the whole command, which the deadline applies to: also inspection and gate."""
    invocation_count: int
    """The number of worker invocations."""
    requests: RequestCounts
    """The number of store requests of each kind."""
    cost_usd: Cost
    """The bill at list prices, by cause and as `total`."""
    join_cost_usd: Cost | None = None
    """With `data.row_id`, the part of that bill for the launch and the join."""
    peak_memory_mb: int
    """The resident size of the busiest worker."""
    step_seconds: dict[str, float]
    """The steps on the critical path. They add up to `wall_seconds`."""
    cluster: ClusterQuote
    """The price of the same job on rented machines, with its `assumptions`."""
    storage: StorageQuote | None = None
    """For a job with `[schedule]`, the monthly bill with and without `registry.keep_count`."""
    notes: tuple[str, ...]
    """Assumptions, and limits that the run may exceed."""
    refusals: tuple[str, ...]
    """Why `train` would refuse the job. Empty if it would run it."""


def create_plan(job: PlannedJob, inputs: InputProfile, environment: Environment) -> Plan:
    """Describe the run of `job`."""
    training = job.training
    workers = job.workers
    prediction = predict_run(job, inputs, environment)
    refusals = list_refusals(job, inputs, environment)
    notes = _list_notes(job, inputs, environment, prediction)
    if not refusals:
        notes += list_limit_violations(job, inputs, environment, prediction, 1.0)
    input_bytes = inputs.train.read_bytes + inputs.holdout.read_bytes
    cpu_seconds = prediction.cpu_seconds * LAMBDA_CPU_TIME_FACTOR
    join_usage = prediction.join_usage
    trained_fraction = list_trained_fractions(training, inputs.summary)[0]
    return Plan(
        shard_count=training.shard_count,
        round_count=training.round_count,
        parameter_count=job.model.parameter_count,
        worker_count=workers.count,
        memory_mb=workers.memory_mb,
        fleets=_list_fleets(job, prediction),
        lookups={
            name: LookupPlan(
                method="exchange" if table.is_exchanged else "broadcast",
                row_count=table.row_count,
                memory_mb=-(-table.decoded_size >> 20),
            )
            for name, table in inputs.tables.items()
        },
        lifetime_seconds=workers.lifetime_seconds,
        update=workers.update or "broadcast",
        row_count=inputs.summary.row_count,
        negative_sampling_rate=training.negative_sampling_rate,
        trained_row_count=round(trained_fraction * inputs.summary.row_count),
        row_order=inputs.order.describe(),
        tuned=training.tuned,
        warm_start_run=job.warm_start_run,
        wall_seconds=round(prediction.wall_seconds, 2),
        total_seconds=round(prediction.total_seconds, 2),
        invocation_count=prediction.usage.invocation_count,
        requests=prediction.usage.requests,
        cost_usd=prediction.cost,
        join_cost_usd=compute_cost(join_usage, prediction.prices) if join_usage else None,
        peak_memory_mb=round(prediction.peak_memory_mb),
        step_seconds={name: round(value, 3) for name, value in prediction.step_seconds.items()},
        cluster=quote_cluster(cpu_seconds, input_bytes, job.limits.deadline_seconds),
        storage=quote_storage(job, prediction),
        notes=tuple(notes),
        refusals=tuple(refusals),
    )


def _list_fleets(job: PlannedJob, prediction: Prediction) -> tuple[FleetPlan, ...]:
    fleets = [
        FleetPlan(
            stage=fleet.stage,
            worker_count=fleet.workers.count,
            memory_mb=fleet.workers.memory_mb,
            peak_memory_mb=round(fleet.peak_memory_mb),
            seconds=round(fleet.seconds, 2),
            cost_usd=compute_cost(fleet.usage, prediction.prices).total,
        )
        for fleet in prediction.earlier_fleets
    ]
    training = FleetPlan(
        stage="training",
        worker_count=job.workers.count,
        memory_mb=job.workers.memory_mb,
        peak_memory_mb=round(prediction.peak_memory_mb),
        seconds=round(prediction.wall_seconds - sum(fleet.seconds for fleet in fleets), 2),
        cost_usd=prediction.cost.total - sum(fleet.cost_usd for fleet in fleets),
    )
    return (*fleets, training)


def _list_notes(
    job: PlannedJob, inputs: InputProfile, environment: Environment, prediction: Prediction
) -> list[str]:
    notes = []
    deadline_seconds = job.limits.deadline_seconds
    unshared = predict_run(job, inputs, dataclasses.replace(environment, core_count=None))
    if prediction.wall_seconds > MIN_NOTED_SLOWDOWN * unshared.wall_seconds:
        count = max(workers.count for workers in job.list_fleets())
        notes.append(
            f"{count} emulated workers share this machine's {environment.core_count} "
            f"cores: with enough cores, the run would take {unshared.wall_seconds:.1f} s and cost "
            f"${unshared.cost.total:.4f}"
        )
    if prediction.total_seconds > deadline_seconds:
        notes.append(f"the run misses limits.deadline_seconds = {deadline_seconds:g}")
    if inputs.is_restart_certain:
        notes.append("the rounds run twice, first only to locate the separated labels")
    if environment.measurement_date:
        notes.append(
            f"`scatterfit doctor` measured the platform on {environment.measurement_date}: a quota "
            f"of {environment.config.concurrency_quota}, {environment.cpu_time_factor} times the "
            f"calibration machine's CPU time, and {environment.bytes_per_second / 1e6:.0f} MB/s"
        )
    elif environment.cpu_time_factor != 1:
        notes.append(
            f"a Lambda vCPU is assumed to need {environment.cpu_time_factor} times the CPU time "
            "of the calibration machine; `scatterfit doctor` measures it"
        )
    family = load_family(job.model)
    notes += family.profile_model(job.model, job.training, inputs.summary).assumptions
    if environment.config.faults != "none" or environment.config.rules:
        notes.append("the prediction excludes the faults that [emulator] injects")
    return notes
