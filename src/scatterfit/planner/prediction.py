"""Adds the steps of a run up to its time, bill and memory."""

import math
from bisect import bisect_right
from collections import defaultdict
from dataclasses import dataclass, replace
from fractions import Fraction
from functools import lru_cache
from itertools import groupby, starmap
from statistics import fmean
from typing import NamedTuple

from msgspec import UNSET

from scatterfit.config.job import PlannedJob
from scatterfit.config.model import ResolvedTraining
from scatterfit.core.billing import Cost, Prices, RequestCounts, Usage, compute_cost, sum_usage
from scatterfit.core.grid import create_grid, get_max_one_level_shard_count, split_evenly
from scatterfit.core.negative_sampling import estimate_trained_fraction
from scatterfit.core.schedule import (
    Interval,
    count_rounds,
    get_pilot_fraction,
    get_round_fraction,
    get_shard_span,
    is_pilot_round,
)
from scatterfit.core.set_aside import SAMPLE_ROW_COUNT, plan_set_aside
from scatterfit.data.order.alignment import list_aligned_tasks
from scatterfit.fleet.handover import (
    EXIT_MARGIN_SECONDS,
    MAX_JOIN_SECONDS,
    compute_handover_lead,
    estimate_load_seconds,
)
from scatterfit.models.interface.family import load_family
from scatterfit.models.interface.sizes import MB
from scatterfit.planner.checkpoints import CheckpointPlan, plan_checkpoints
from scatterfit.planner.environment import Environment
from scatterfit.planner.exchange import estimate_slice_pass_seconds, list_exchange_steps
from scatterfit.planner.fleets import FleetPrediction, predict_join_fleet, predict_lookup_fleet
from scatterfit.planner.gate import predict_gate_seconds, predict_gate_usage
from scatterfit.planner.inputs import DatasetProfile, InputProfile, select_trained_rows
from scatterfit.planner.inspection import estimate_inspection_seconds
from scatterfit.planner.join import (
    JOIN_MEMORY_MARGIN,
    JoinPrediction,
    plan_join_stage,
    predict_join,
)
from scatterfit.planner.lookups import (
    add_block_reads,
    describe_work,
    plan_lookup_stage,
    predict_lookups,
)
from scatterfit.planner.rows import (
    SKIPPED_UNIT_FRACTION,
    RowPipeline,
    estimate_resident_load,
    estimate_skip,
)
from scatterfit.planner.sizes import (
    Payloads,
    count_holdout_hash_buckets,
    estimate_module_copy_bytes,
    estimate_payloads,
    estimate_peak_bytes,
    estimate_slice_bytes,
)
from scatterfit.planner.steps import FleetModel, Step, sum_seconds
from scatterfit.planner.working_sets import list_pull_steps
from scatterfit.protocol.control import Fleet
from scatterfit.protocol.stages import JOIN_EXCHANGE
from scatterfit.worker.budget import plan_memory_budget
from scatterfit.worker.liveness.hosts import PROBE_SECONDS
from scatterfit.worker.rounds.set_aside import UPLOAD_INTERVAL_SECONDS, fits_cache

MEMORY_MARGIN = 1.15
"""For all memory but the table, whose size is exact. journal/worker-memory.md has the errors."""
UNKNOWN_MODEL_MEMORY_MB = 3008
MAX_MODELED_ROUND_COUNT = 12
PILOT_TIME_FACTOR = 3
"""A row of the pilot round also pays for page faults, packing and an unsampled contribution."""
PAGE_FAULT_SECONDS_PER_BYTE = 0.8e-9
DIGEST_SECONDS_PER_VALUE = 1.0e-9
MAX_DIGEST_SECONDS = 0.1
"""With working sets, the owners hash the slices of a larger table."""
EVALUATION_BYTES = 50_000
FINAL_FIT_SECONDS = 1.0
"""To score a full sample of the training rows, fit the intercept and compare the holdout."""
SET_ASIDE_COPY_COUNT = 3
WARM_UP_KERNEL_SECONDS = 0.5
"""A warm-up also loads the model's kernels."""
JOIN_SECONDS = 1.2
"""The sequential requests of a successor: spec, control log, claim, manifests, rows and output."""


@dataclass(frozen=True)
class Prediction:
    """A run without faults."""

    wall_seconds: float
    """From the submission to the evaluated model."""
    inspection_seconds: float
    gate_seconds: float
    usage: Usage
    prices: Prices
    peak_memory_mb: float
    required_memory_mb: float
    """The peak with a margin for errors and for the tasks of a failed worker."""
    fleet_memory_mb: float
    """That of all workers on one machine, which share the pages of their libraries."""
    task_seconds: float
    """The time of the longest task, which a successor would have to repeat."""
    start_seconds: float
    """The time in which a successor loads its kernels and a version."""
    step_seconds: dict[str, float]
    """The critical path, summed over the rounds."""
    cpu_seconds: float
    """The CPU time for the rows alone: to parse, train and evaluate."""
    checkpoint_interval: int
    slice_bytes: float
    """The largest object of a checkpoint, if every row is trained."""
    retained_bytes: float
    """What a finished run leaves in the store: its versions, and the registry's copies."""
    join_usage: Usage | None
    """The part of `usage` up to the commit of the label join, if the job has one."""
    earlier_fleets: tuple[FleetPrediction, ...] = ()
    """Those before the training's. `peak_memory_mb` and `required_memory_mb` exclude them."""

    def prepend_fleet(self, fleet: FleetPrediction) -> "Prediction":
        """Return the prediction for a run in which `fleet` precedes the fleets of this one."""
        step_seconds = dict(fleet.step_seconds)
        for name, seconds in self.step_seconds.items():
            step_seconds[name] = step_seconds.get(name, 0.0) + seconds
        return replace(
            self,
            wall_seconds=fleet.seconds + self.wall_seconds,
            usage=sum_usage([fleet.usage, self.usage]),
            fleet_memory_mb=max(fleet.fleet_memory_mb, self.fleet_memory_mb),
            task_seconds=max(fleet.task_seconds, self.task_seconds),
            step_seconds=step_seconds,
            cpu_seconds=fleet.cpu_seconds + self.cpu_seconds,
            join_usage=fleet.usage if fleet.stage == JOIN_EXCHANGE else None,
            earlier_fleets=(fleet, *self.earlier_fleets),
        )

    @property
    def total_seconds(self) -> float:
        return self.inspection_seconds + self.wall_seconds + self.gate_seconds

    @property
    def cost(self) -> Cost:
        return compute_cost(self.usage, self.prices)

    def compute_min_lifetime(self, factor: float = 1.0) -> float:
        """Return the lifetime for a start and a task, and for two tasks. `factor` scales each."""
        work_seconds = factor * (self.start_seconds + self.task_seconds)
        return max(
            JOIN_SECONDS + work_seconds + EXIT_MARGIN_SECONDS, 2 * factor * self.task_seconds
        )


def predict_run(job: PlannedJob, inputs: InputProfile, environment: Environment) -> Prediction:
    """Predict the run of a job that has no open setting."""
    if not (job.join_workers or job.lookup_workers):
        return _RunModel(job, inputs, environment, is_first_fleet=True).create_prediction()
    prediction = predict_last_fleet(job, inputs, environment)
    if workers := job.lookup_workers:
        fleet = predict_lookup_fleet(describe_work(job, inputs), inputs, workers, environment)
        prediction = prediction.prepend_fleet(fleet)
    if workers := job.join_workers:
        prediction = prediction.prepend_fleet(predict_join_fleet(inputs, workers, environment))
    return prediction


def predict_last_fleet(
    job: PlannedJob, inputs: InputProfile, environment: Environment
) -> Prediction:
    """Predict a run without the stages before its training, which have other fleets."""
    return _RunModel(job, inputs, environment, is_first_fleet=False).create_prediction()


class _RoundGroup(NamedTuple):
    """Consecutive rounds. The other fields are means for the slowest shard."""

    round_count: int
    fraction: float
    """The share of the input that the shard trains on, times the shard count."""
    skipped_fraction: float
    """The share of the input that it decodes before its first row in a large file."""


@lru_cache(maxsize=64)
def _group_rounds(training: ResolvedTraining, file_ends: tuple[Fraction, ...]) -> list[_RoundGroup]:
    def measure_task(interval: Interval, span: Interval) -> tuple[float, float]:
        start, end = interval
        index = bisect_right(file_ends, start)
        file_start = file_ends[index - 1] if index else 0
        return float(end - start), (start == span[0] < end) * float(start - file_start)

    def measure_round(index: int) -> tuple[float, float]:
        if not (tasks := list_aligned_tasks(file_ends, training, index + 1)):
            return float(get_round_fraction(training, index + 1)), 0.0
        share, skipped_share = max(starmap(measure_task, tasks), key=sum)
        return share * training.shard_count, skipped_share

    groups = split_evenly(training.round_count, min(training.round_count, MAX_MODELED_ROUND_COUNT))
    return [
        _RoundGroup(len(group), *map(fmean, zip(*map(measure_round, group), strict=True)))
        for group in groups
    ]


@lru_cache(maxsize=64)
def _count_jumps(training: ResolvedTraining) -> float:
    """Return the mean number of spans that a shard starts in a round."""
    rounds = range(1 + is_pilot_round(training, 1), training.round_count + 1)
    spans = (get_shard_span(training, index, 0) for index in rounds)
    return max(len(list(groupby(spans))), training.epoch_count) / training.round_count


class _RunModel:
    def __init__(
        self, job: PlannedJob, inputs: InputProfile, environment: Environment, is_first_fleet: bool
    ) -> None:
        self._is_first_fleet = is_first_fleet
        shard_count = job.training.shard_count
        workers = job.workers
        worker_count = min(workers.count, environment.config.concurrency_quota)
        self._limits = Fleet(worker_count, workers.memory_mb, workers.lifetime_seconds)
        self._job = job
        self._lookups = JoinPrediction()
        if inputs.exchanged_tables and is_first_fleet:
            work = describe_work(job, inputs)
            stage = plan_lookup_stage(work, workers)
            self._lookups = predict_lookups(work, stage, self._limits, environment)
        inputs = add_block_reads(job, inputs)
        trained_fraction = estimate_trained_fraction(job.training, inputs.summary)
        self._inputs = select_trained_rows(inputs, trained_fraction)
        self._all_rows = inputs.train
        """Rows are set aside whether or not they train."""
        self._grid = create_grid(shard_count, get_max_one_level_shard_count(job.model.type))
        self._fleet = FleetModel(environment, self._limits, self._grid)
        self._budget = plan_memory_budget(job, self._fleet.worker_shard_count, workers.memory_mb)
        self._model = model = load_family(job.model).profile_model(
            job.model, job.training, inputs.summary, environment.has_cuda_libraries
        )
        self._rounds = _group_rounds(job.training, inputs.train.file_ends)
        self._max_fraction = max(group.fraction for group in self._rounds)
        self._max_payloads = self._estimate_payloads(self._max_fraction)
        arguments = self._max_payloads, self._grid, self._budget
        exchange = list_exchange_steps(self._fleet, model, *arguments)
        self._checkpoints = CheckpointPlan()
        if load_family(job.model).has_known_size:  # A reader may lack the code of a user's model.
            self._checkpoints = plan_checkpoints(
                self._fleet, *arguments, exchange, job.training.round_count
            )
        train = self._all_rows
        self._set_aside = plan_set_aside(
            job.data, job.training, inputs.summary, train.record_size, inputs.holdout.row_count > 0
        )
        self._sample_bytes = train.row_count * train.record_size / self._set_aside.sample_stride
        self._pipeline = RowPipeline(
            self._fleet, model.task_overhead_seconds, self._budget.prefetch_bytes
        )
        self._import_seconds = model.import_seconds + inputs.train.start_seconds
        self._launch = self._fleet.estimate_launch(self._import_seconds)
        self._creation, self._load = self._estimate_model_load()
        self._pilot_seconds = self._pipeline.estimate_single_shard_seconds(
            self._inputs.train,
            float(get_pilot_fraction(job.training)),
            PILOT_TIME_FACTOR * model.train_seconds_per_row,
        )
        self._join = JoinPrediction()
        if inputs.join is not None and is_first_fleet:
            stage = plan_join_stage(inputs.join, workers)
            self._join = predict_join(inputs.join, stage, self._limits, environment)
        self._steps: list[tuple[int, Step]] = []
        """Each step of the critical path, and how often it occurs."""

    def create_prediction(self) -> Prediction:
        launch = self._launch if self._is_first_fleet else self._fleet.estimate_warm_launch()
        self._add_steps([launch, *self._join.steps])
        join_usage = self._sum_usage(0, 0.0) if self._join.steps else None
        self._add_steps(list(self._lookups.steps))
        self._add_start()
        for _ in range(1 + self._inputs.is_restart_certain):
            self._add_rounds()
            self._add_evaluation()
        handover_count, overlap_seconds = self._add_handovers()
        step_seconds: dict[str, float] = defaultdict(float)
        for count, step in self._steps:
            if count and step.seconds:
                step_seconds[step.name] += count * step.seconds
        fleet = self._fleet
        train = self._inputs.train
        holdout = self._inputs.holdout
        cpu_seconds = train.parse_seconds + train.row_count * self._model.train_seconds_per_row
        cpu_seconds *= self._job.training.epoch_count
        cpu_seconds += holdout.row_count * self._model.evaluation_seconds_per_row
        fractions = [fraction for count, fraction, _ in self._rounds for _ in range(min(count, 4))]
        payloads = self._max_payloads
        if payloads.has_working_sets:  # The evaluation has one too.
            payloads = self._estimate_payloads(
                max(self._max_fraction, self._get_evaluated_fraction())
            )
            holdout_count = count_holdout_hash_buckets(self._model, self._inputs, fleet.shard_count)
            payloads = replace(payloads, touched_count=max(payloads.touched_count, holdout_count))
        peak_bytes = estimate_peak_bytes(
            self._model, train, payloads, fleet, self._budget, fractions
        )
        set_aside_bytes = max(self._set_aside.task_size, self._sample_bytes / fleet.shard_count)
        peak_bytes += SET_ASIDE_COPY_COUNT * set_aside_bytes
        if base_count := self._inputs.summary.count_resliced_shards(fleet.shard_count):
            merge_count = min(fleet.worker_shard_count, self._budget.merge_count)
            peak_bytes += merge_count * self._max_payloads.state_bytes / base_count
        if not load_family(self._job.model).has_known_size:
            is_warm = self._job.warm_start_run is not None
            peak_bytes += estimate_module_copy_bytes(self._model, fleet, self._budget, is_warm)
        join_bytes = self._model.runtime_bytes + max(
            self._join.peak_bytes, self._lookups.peak_bytes
        )
        required_mb = (
            max(self._estimate_required_bytes(peak_bytes), JOIN_MEMORY_MARGIN * join_bytes) / MB
        )
        peak_bytes = max(peak_bytes, join_bytes)
        private_bytes = peak_bytes - self._model.runtime_bytes / 2
        gate = self._job, fleet.environment.config.bucket_count
        gate_usage = predict_gate_usage(*gate)
        if not load_family(self._job.model).has_known_size:
            required_mb = max(required_mb, UNKNOWN_MODEL_MEMORY_MB)
        return Prediction(
            wall_seconds=self._sum_seconds(),
            inspection_seconds=estimate_inspection_seconds(self._inputs),
            gate_seconds=predict_gate_seconds(*gate) if self._job.registry else 0.0,
            usage=sum_usage([self._sum_usage(handover_count, overlap_seconds), gate_usage]),
            prices=self._fleet.environment.prices,
            peak_memory_mb=peak_bytes / MB,
            required_memory_mb=required_mb,
            fleet_memory_mb=self._limits.worker_count * private_bytes / MB,
            task_seconds=max(
                self._estimate_task_seconds(), self._join.task_seconds, self._lookups.task_seconds
            ),
            start_seconds=fleet.estimate_cpu_time(self._import_seconds)
            + sum_seconds([self._creation, self._load])
            + self._checkpoints.repeat_seconds,
            step_seconds=dict(step_seconds),
            cpu_seconds=cpu_seconds
            + holdout.parse_seconds
            + self._join.cpu_seconds
            + self._lookups.cpu_seconds,
            checkpoint_interval=self._checkpoints.interval,
            slice_bytes=self._max_payloads.version_bytes / fleet.shard_count,
            retained_bytes=self._sum_version_bytes() + gate_usage.stored_bytes,
            join_usage=join_usage,
        )

    def _sum_version_bytes(self) -> float:
        """A version between two checkpoints is stored as the inputs of its merges."""
        input_name = "write partial-sum" if self._grid.is_two_level else "write contribution"
        shares = {"write slice": 1.0, input_name: 1 - self._checkpoints.fraction}
        return sum(n * shares.get(step.name, 0) * step.stored_bytes for n, step in self._steps)

    def _estimate_payloads(self, fraction: float) -> Payloads:
        flags = self._job.workers.has_working_sets, self._job.warm_start_run is not None
        return estimate_payloads(self._model, self._inputs, self._grid, fraction, *flags)

    def _estimate_model_load(self) -> tuple[Step, Step]:
        """Return the steps that allocate and download a worker's part of a version."""
        fleet, model = self._fleet, self._model
        name, read_count = "create replica", fleet.shard_count
        resident_size: float = model.hash_bucket_count * model.resident_size
        stored_size: float = model.hash_bucket_count * model.stored_value_size
        if self._job.workers.has_working_sets:
            name, read_count = "create slices", fleet.worker_shard_count
            stored_size = self._max_payloads.state_bytes * read_count / fleet.shard_count
            resident_size = stored_size
        return (
            fleet.estimate_computation(name, resident_size * PAGE_FAULT_SECONDS_PER_BYTE, 2),
            fleet.estimate_read("load version", self._limits.worker_count, read_count, stored_size),
        )

    def _estimate_required_bytes(self, peak_bytes: float) -> float:
        """With working sets, the slices take the table's place."""
        exact_bytes: float = self._model.hash_bucket_count * self._model.resident_size
        if self._job.workers.has_working_sets:
            payloads = self._max_payloads
            exact_bytes = estimate_slice_bytes(self._model, payloads, self._fleet, self._budget)
        return exact_bytes + MEMORY_MARGIN * (peak_bytes - exact_bytes)

    def _add_pull(self, fraction: float) -> None:
        """Add the exchange of working sets for as many rows as `fraction` of the input has."""
        if self._job.workers.has_working_sets:
            payloads = self._estimate_payloads(fraction)
            self._add_steps(list_pull_steps(self._fleet, self._model, payloads, self._grid))

    def _get_evaluated_fraction(self) -> float:
        """Return the rows of the evaluation round, relative to the trained rows."""
        fraction = self._set_aside.evaluated_fraction + 1 / self._set_aside.sample_stride
        row_count = fraction * self._all_rows.row_count + self._inputs.holdout.row_count
        return row_count / self._inputs.train.row_count

    def _add_steps(self, steps: list[Step], count: int = 1) -> None:
        self._steps += ((count, step) for step in steps)

    def _sum_seconds(self) -> float:
        return sum(count * step.seconds for count, step in self._steps)

    def _add_start(self) -> None:
        fleet = self._fleet
        datasets = (self._inputs.train, self._inputs.holdout)
        loads = [estimate_resident_load(fleet, d) for d in datasets if d.is_resident]
        creation = [self._creation] + [self._load] * (self._job.warm_start_run is not None)
        if self._model.has_working_sets:
            count = fleet.worker_shard_count
            seconds = count * estimate_slice_pass_seconds(self._model, fleet.shard_count)
            creation.append(fleet.estimate_computation("create slices", seconds, min(count, 2)))
        self._add_steps([*self._pipeline.prefetch_during(creation), *loads])

    def _add_rounds(self) -> None:
        model = self._model
        inputs = self._inputs
        jump_count = _count_jumps(self._job.training)
        if any(group.skipped_fraction for group in self._rounds):
            jump_count = 0  # `estimate_skip` has the jumps.
        self._add_pull(self._rounds[0].fraction)
        if self._pilot_seconds:
            self._add_steps(self._pipeline.prefetch_during([Step("train", self._pilot_seconds)]))
        for index, (count, fraction, skipped_fraction) in enumerate(self._rounds):
            payloads = self._estimate_payloads(fraction)
            exchange = list_exchange_steps(
                self._fleet, model, payloads, self._grid, self._budget, self._checkpoints.fraction
            )
            self._add_steps([estimate_skip(self._fleet, inputs.train, skipped_fraction)], count)
            train = self._describe_reads(payloads)
            for repeat_count in (1, count - 1)[: min(count, 2)]:
                rows = self._pipeline.consume_rows(
                    "train", train, fraction, model.train_seconds_per_row, jump_count
                )
                is_last = count == 1 and index == len(self._rounds) - 1
                steps = exchange if is_last else self._pipeline.prefetch_during(exchange)
                self._add_steps([rows, *steps], repeat_count)

    def _describe_reads(self, payloads: Payloads) -> DatasetProfile:
        """Return the input of a round. Rows that are not retained after listing are read twice."""
        train = self._inputs.train
        size = self._fleet.worker_shard_count * payloads.task_row_count * train.record_size
        if not payloads.has_working_sets or size <= self._budget.retained_bytes:
            return train
        return replace(
            train, parse_seconds=2 * train.parse_seconds, download_count=2 * train.download_count
        )

    def _add_evaluation(self) -> None:
        """The run ends with the write of its result, which no worker has to read."""
        fleet = self._fleet
        model = self._model
        count = self._grid.shard_count
        row_seconds = model.evaluation_seconds_per_row
        digest_seconds = model.hash_bucket_count * model.value_count * DIGEST_SECONDS_PER_VALUE
        if self._job.workers.has_working_sets:
            digest_seconds = min(digest_seconds, MAX_DIGEST_SECONDS)
        self._add_pull(self._get_evaluated_fraction())
        # Each task of the first epoch writes the rows that it sets aside, beside its contribution.
        put_count = get_count = count * count_rounds(self._job.training, 1)
        if fits_cache(self._set_aside, fleet.worker_shard_count):  # Several share an upload.
            upload_count = math.ceil(self._sum_seconds() / UPLOAD_INTERVAL_SECONDS)
            put_count = min(put_count, count * upload_count)
            get_count = 0
        train = self._all_rows
        size = self._set_aside.evaluated_fraction * train.row_count * train.record_size
        size = (size + self._sample_bytes) * (1 - 1 / self._job.training.round_count)
        seconds = 2 * fleet.estimate_transfer_time(size * fleet.worker_shard_count / count)
        fit_seconds = FINAL_FIT_SECONDS * min(1, train.row_count / SAMPLE_ROW_COUNT)
        self._add_steps(
            [
                self._pipeline.consume_rows("evaluate", self._inputs.holdout, 1.0, row_seconds, 1),
                Step("evaluate", seconds, 0, 0, get_count, put_count, stored_bytes=size),
                fleet.estimate_computation("evaluate", digest_seconds + fit_seconds),
                fleet.estimate_write("evaluate", count, EVALUATION_BYTES),
                fleet.estimate_read("commit", 1, count, count * EVALUATION_BYTES),
                fleet.estimate_write("commit", 1, 0),
            ]
        )

    def _add_handovers(self) -> tuple[int, float]:
        """Return how often each worker hands over, and how long two invocations overlap.

        A successor starts beside its predecessor, but has neither its slices nor its rows.
        """
        fleet = self._fleet
        lifetime_seconds = self._limits.lifetime_seconds
        round_seconds = self._sum_seconds() / self._job.training.round_count
        start_seconds = sum_seconds([self._launch, self._creation, self._load])
        join_seconds = min(round_seconds, MAX_JOIN_SECONDS) / 2
        overlap_seconds = min(start_seconds + join_seconds, lifetime_seconds / 2)
        lead_seconds = compute_handover_lead(
            startup_seconds=sum_seconds([self._launch]),
            round_seconds=round_seconds,
            load_seconds=estimate_load_seconds(self._job, self._limits, self._checkpoints.interval),
            lifetime_seconds=lifetime_seconds,
        )
        count = math.floor(self._sum_seconds() / (lifetime_seconds - lead_seconds))
        slice_bytes = self._max_payloads.version_bytes / fleet.shard_count
        slices = fleet.estimate_read("handover", fleet.shard_count, 1, slice_bytes)
        get_count = slices.get_count + self._launch.get_count + self._load.get_count
        put_count = 4 * self._limits.worker_count
        self._add_steps([slices._replace(get_count=get_count, put_count=put_count)], count)
        return count, overlap_seconds

    def _estimate_task_seconds(self) -> float:
        """The longest task is a slice, or a contribution that first decodes a unit per stream."""
        fleet = self._fleet
        train = self._inputs.train
        payloads = self._max_payloads
        share = self._max_fraction / fleet.shard_count
        skipped_share = train.stream_count * train.unit_fraction
        byte_share = max(share, min(1, share * train.max_byte_ratio))
        read_share = 1 if train.is_resident else min(1, byte_share + skipped_share)
        parsed_share = byte_share + SKIPPED_UNIT_FRACTION * (read_share - byte_share)
        row_seconds = max(
            self._pilot_seconds,
            fleet.estimate_cpu_time(share * train.row_count * self._model.train_seconds_per_row),
            fleet.estimate_cpu_time(parsed_share * train.parse_seconds),
            fleet.estimate_transfer_time(read_share * train.read_bytes * train.download_count),
        )
        return max(
            row_seconds + fleet.estimate_transfer_time(payloads.contribution_bytes),
            fleet.estimate_transfer_time(payloads.version_bytes / fleet.shard_count),
        )

    def _estimate_warm_ups(self) -> tuple[int, float]:
        """Return their number and their duration. The search assumes one for each worker."""
        count = self._job.warm_up_count
        if count is UNSET:
            count = self._limits.worker_count
        seconds = self._launch.seconds + WARM_UP_KERNEL_SECONDS
        seconds += PROBE_SECONDS * (count > self._limits.worker_count)
        return 0 if self._is_first_fleet else count, seconds

    def _sum_usage(self, handover_count: int, overlap_seconds: float) -> Usage:
        limits = self._limits
        bucket_count = self._fleet.environment.config.bucket_count
        worker_seconds = self._sum_seconds() + handover_count * overlap_seconds
        round_count = self._job.training.round_count
        get_count = self._fleet.count_polls(worker_seconds)
        warm_up_count, warm_up_seconds = self._estimate_warm_ups()
        function_seconds = limits.worker_count * worker_seconds + warm_up_count * warm_up_seconds
        requests = RequestCounts(
            put=round(sum(count * step.put_count for count, step in self._steps)),
            get=round(get_count + sum(count * step.get_count for count, step in self._steps)),
            list=3 * bucket_count + 2,  # The final sweep.
            delete=round_count * min(bucket_count, self._grid.shard_count),
        )
        stored_bytes = round(sum(count * step.stored_bytes for count, step in self._steps))
        return Usage(
            requests,
            stored_bytes=stored_bytes,
            short_lived_bytes=stored_bytes - round(self._sum_version_bytes()),
            invocation_count=limits.worker_count * (1 + handover_count) + warm_up_count,
            gb_seconds=function_seconds * limits.memory_mb / 1024,
        )
