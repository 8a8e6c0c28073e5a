"""The state of a run, derived from the store alone."""

import datetime
import time
from collections.abc import Sequence
from typing import Any, Literal

import msgspec

from scatterfit.config.data import DataConfig
from scatterfit.config.job import describe_settings
from scatterfit.config.model import ResolvedTraining, TunedSettings
from scatterfit.core.billing import Cost, Prices, RequestCounts, Usage, compute_cost
from scatterfit.core.concurrency import get_monotonic_time
from scatterfit.core.intercept import InterceptFit
from scatterfit.core.join_counts import FrequentId
from scatterfit.core.labels import HeadEvaluation, LabelCounts, LabelResult, OpenRows
from scatterfit.core.lookups import LOOKUP_PROFILE_KEY, LookupCounts
from scatterfit.core.metrics import Metrics
from scatterfit.core.notes import log_note
from scatterfit.core.profile import InputProfile
from scatterfit.core.schedule import sum_first_epoch
from scatterfit.core.segments import SegmentMetrics
from scatterfit.core.statistics import Statistics, select_head_history
from scatterfit.data.order.revision import InputRevision
from scatterfit.data.profile.open_rows import OPEN_ROWS
from scatterfit.errors import CorruptObjectError
from scatterfit.fleet.diagnosis import describe_stall
from scatterfit.fleet.stalls import OBSERVER_MARGIN_SECONDS, describe_timeout
from scatterfit.fleet.watchdog import read_activity, read_write_time
from scatterfit.nightly.verdicts import Promotion, read_latest_verdict
from scatterfit.protocol.control import Control
from scatterfit.protocol.outcome import has_succeeded
from scatterfit.protocol.progress import read_clock_offset, read_stall_time
from scatterfit.protocol.replay import read_replay_view
from scatterfit.protocol.run import Run
from scatterfit.protocol.scoring import ROW_COUNT_KEY

MAX_SPEC_DELAY_SECONDS = 10.0
MAX_SILENT_CALIBRATION_FACTOR = 2

State = Literal["running", "succeeded", "stalled", "failed", "cancelled", "damaged"]
"""Only listings use `damaged`, for a run whose records cannot be read."""


class LookupResult(msgspec.Struct, frozen=True):
    """Of the rows that were looked up for training, which are those that sampling has kept."""

    match_rate: float
    row_count: int
    matched_row_count: int
    keyless_row_count: int
    """Those that lack a value of the key, or the time that a table with versions needs."""


class RunResult(msgspec.Struct, frozen=True, kw_only=True):
    """What `train`, `status` and `reference` report. `reference` has no run id and no bill."""

    run_id: str | None = None
    state: State
    """`running`, `succeeded`, `stalled`, `cancelled`, `failed` or `damaged`."""
    reason: str | None = None
    """Why the run stalled, failed or was cancelled, or why it is overdue."""
    is_overdue: bool | None = None
    """True if a `running` run is past its stall timeout. The watchdog restarts or stalls it."""
    version: int
    """The latest committed version."""
    is_version_lower_bound: bool | None = None
    """True if the store stopped answering: `version` and the counts are the last that were read."""
    round_count: int
    """The number of the final version. It grows if the training restarts."""
    model_digest: str | None = None
    """The hash of the final model. Equal digests mean identical models."""
    row_count: int
    """The rows that the committed rounds have read. Each counts once, whatever the epochs. A
    run that has succeeded also counts those that it has left out for their open windows."""
    positive_count: int
    """The rows among `row_count` that have a positive label."""
    trained_row_count: int | None = None
    """The rows among `row_count` that the first head has trained on, after negative sampling."""
    skipped_row_count: int = 0
    """The malformed training rows that the committed rounds left out."""
    holdout_skipped_row_count: int = 0
    filtered_row_count: int = 0
    """The rows of `data.train` that `data.filter` dropped in the committed rounds."""
    duplicate_row_count: int = 0
    """The records that `data.row_id` dropped, once the run has succeeded."""
    frequent_row_ids: tuple[FrequentId, ...] | None = None
    """Set if a missing `data.row_id`, or one value of it, has a large share of the records. Each
    has its `text`, which is null for the missing id, `record_count` and `total_record_count`."""
    metrics: Metrics | None = None
    """The quality of the final model on the holdout, for the first label."""
    labels: dict[str, LabelResult] | None = None
    """For each label of a finished model: `positive_count`, `immature_row_count`,
    `unmatched_event_count` and `metrics`."""
    lookups: dict[str, LookupResult] | None = None
    """For each table of `data.lookups`: `match_rate`, the share of the `row_count` looked-up rows
    that found a table row, `matched_row_count`, and `keyless_row_count`."""
    segment_metrics: tuple[SegmentMetrics, ...] = ()
    """`metrics` for the 20 most frequent values of each column of `data.segments`, and the rest."""
    intercept: InterceptFit | None = None
    """The `offset` that the last step added to every logit, and the calibration before it."""
    tuned: TunedSettings | None = None
    """The `crosses` and the keys of `[training]` that tuning has chosen, if it applies."""
    progressive_losses: tuple[float | None, ...] = ()
    """For each round, the mean loss of its rows before they were trained on."""
    wall_seconds: float | None = None
    """The time from the submission of the run to its end, or until now."""
    total_seconds: float | None = None
    """The duration of the command or call that trained, with inspection, uploads and the export."""
    invocation_count: int | None = None
    peak_memory_mb: float | None = None
    """The highest resident memory of one worker."""
    requests: RequestCounts | None = None
    """The number of store requests of each kind."""
    cost_usd: Cost | None = None
    """The bill at list prices, by cause and as `total`."""
    date: datetime.date | None = None
    warm_start_run: str | None = None
    """The id of the run whose model this run continued from."""
    promotion: Promotion | None = None
    """The gate's outcome for a job with a registry or, unless `is_final`, why it is open."""
    output: str | None = None
    """Only for `score`: where its files go. `row_count` counts their rows once it has succeeded."""
    settings: dict[str, Any] | None = None
    """The tables of the job, with every default filled in."""
    exit_status: int
    """The exit status of the command for this result."""

    @property
    def lacks_progress(self) -> bool:
        """Whether the run is stalled or overdue."""
        return self.state == "stalled" or bool(self.is_overdue)

    def describe_state(self) -> str:
        return "overdue" if self.is_overdue else self.state

    def get_fields(self) -> dict[str, object]:
        """Return the fields that apply to this run."""
        fields = msgspec.structs.asdict(self)
        return {key: value for key, value in fields.items() if value is not None}

    def encode_json(self) -> bytes:
        return msgspec.json.encode(self.get_fields())


def summarize_history(
    history: tuple[Statistics, ...],
    training: ResolvedTraining,
    data: DataConfig,
    state: State,
    exit_status: int = 0,
    is_restarted: bool = False,
) -> RunResult:
    """After a restart, `history` follows the discarded rounds and their evaluation."""
    discarded_count = training.round_count + 1 if is_restarted else 0
    losses = (
        part.loss_sum / part.weight_sum if part.weight_sum else None
        for part in select_head_history(history, 0)
    )
    totals = sum_first_epoch(history, training)
    return RunResult(
        state=state,
        version=discarded_count + len(history) if history else max(0, discarded_count - 1),
        round_count=discarded_count + training.round_count,
        row_count=totals.row_count,
        positive_count=totals.positive_count,
        trained_row_count=totals.row_count - totals.untrained_row_count,
        skipped_row_count=totals.skipped_row_count,
        # The reader also counts the rows of a file that a range divides.
        filtered_row_count=totals.filtered_row_count if data.filter else 0,
        tuned=training.tuned,
        progressive_losses=(*[None] * discarded_count, *losses),
        exit_status=exit_status,
    )


def note_miscalibration(result: RunResult) -> None:
    """Log each label whose predictions are far from the holdout's rate."""
    for name, label in (result.labels or {}).items():
        # Events that have not arrived yet raise the calibration of open rows.
        calibration = None if label.has_open_metrics else label.metrics.calibration
        if calibration and max(calibration, 1 / calibration) > MAX_SILENT_CALIBRATION_FACTOR:
            log_note(
                f"the mean prediction of {name!r} is {calibration:.3g} times the holdout's rate. "
                "If the training rows or the holdout are downsampled, set data.weight to the "
                "inverse of each row's sampling rate"
            )


def add_labels(
    result: RunResult,
    names: Sequence[str],
    further_heads: Sequence[HeadEvaluation],
    profile: InputProfile,
    revision: InputRevision | None,
) -> RunResult:
    """Return `result` with `labels`, its open rows and its duplicates, if it has metrics."""
    if result.metrics is None:
        return result
    open_rows = OPEN_ROWS.get_value(profile) or OpenRows()
    positive_count = result.positive_count + open_rows.positive_count
    counts = open_rows.labels or (LabelCounts(open_rows.row_count, positive_count),)
    join = revision.join if revision else None
    joined = join.labels if join else {}
    heads = (HeadEvaluation(result.metrics), *further_heads)
    labels = {
        name: LabelResult(
            positive_count=counts[index].positive_count,
            immature_row_count=counts[index].open_count,
            unmatched_event_count=joined[name].unmatched_event_count if name in joined else 0,
            metrics=heads[index].open_metrics or heads[index].metrics,
            has_open_metrics=bool(heads[index].open_metrics),
        )
        for index, name in enumerate(names)
    }
    return msgspec.structs.replace(
        result,
        row_count=result.row_count + open_rows.row_count,
        positive_count=counts[0].positive_count,
        duplicate_row_count=join.duplicate_row_count if join else 0,
        frequent_row_ids=(join.frequent_ids or None) if join else None,
        labels=labels,
        lookups=_describe_lookups(profile),
    )


def _describe_lookups(profile: InputProfile) -> dict[str, LookupResult] | None:
    if LOOKUP_PROFILE_KEY not in profile:
        return None
    counts = msgspec.convert(profile[LOOKUP_PROFILE_KEY], LookupCounts)
    row_count = counts.row_count
    return {
        name: LookupResult(
            count / max(1, row_count), row_count, count, row_count - counts.keyed_counts[name]
        )
        for name, count in counts.matched_counts.items()
    }


def add_total_seconds(result: RunResult, start_time: float) -> RunResult:
    """Return `result` with the time since `start_time`, a value of `time.monotonic`."""
    return msgspec.structs.replace(result, total_seconds=round(time.monotonic() - start_time, 3))


def describe_run(run: Run, control: Control, now: float) -> RunResult:
    """Return the status that follows from `control` and the latest commit that `run` has seen."""
    manifest = run.latest and run.latest.manifest
    evaluation = manifest.evaluation if manifest and has_succeeded(run, control) else None
    state: State = "succeeded" if evaluation else control.state
    has_ended_early = state not in ("running", "succeeded")
    exit_status = (
        3 if state == "stalled" else 1 + control.is_invalid_input if has_ended_early else 0
    )
    end_time = manifest.commit_time if manifest and evaluation else now
    result = msgspec.structs.replace(
        summarize_history(
            manifest.history if manifest else (),
            run.spec.job.training,
            run.spec.job.data,
            state,
            exit_status,
            run.spec.is_restarted,
        ),
        run_id=run.spec.run_id,
        date=run.spec.job.run_date,
        warm_start_run=run.spec.job.warm_start_run,
        reason=control.reason if has_ended_early else None,
        model_digest=evaluation and evaluation.model_digest,
        metrics=evaluation and evaluation.metrics,
        intercept=evaluation and evaluation.intercept,
        segment_metrics=evaluation.segments if evaluation else (),
        output=run.spec.scoring and run.spec.scoring.output,
        settings=describe_settings(run.spec.job),
        holdout_skipped_row_count=evaluation.skipped_row_count if evaluation else 0,
        wall_seconds=round(
            (control.time if has_ended_early else end_time) - run.spec.submit_time, 3
        ),
    )
    if run.spec.kernel_version < 8 and run.spec.job.training.negative_sampling_rate < 1:
        # Those kernels sampled the rows themselves, and did not count them.
        result = msgspec.structs.replace(result, trained_row_count=None)
    if manifest is None or evaluation is None:
        return result
    if run.spec.scoring is not None:
        row_count = evaluation.profile[ROW_COUNT_KEY]
        return msgspec.structs.replace(
            result, row_count=row_count, trained_row_count=None, metrics=None
        )
    names = run.spec.job.data.label_names
    return add_labels(
        result, names, evaluation.further_heads, evaluation.profile, manifest.revision
    )


def describe_damaged_run(run_id: str, reason: str) -> RunResult:
    """Return the status of a run whose records cannot be read. Its counts are unknown, and 0."""
    return RunResult(
        run_id=run_id,
        state="damaged",
        reason=reason,
        version=0,
        is_version_lower_bound=True,
        round_count=0,
        row_count=0,
        positive_count=0,
        exit_status=1,
    )


async def has_original_times(run: Run) -> bool:
    """Return False if the store's times are those of a restore, or its own clock is wrong."""
    submit_time = await read_write_time(run, run.keys.spec, run.spec.submit_time)
    return abs(submit_time - run.spec.submit_time) <= MAX_SPEC_DELAY_SECONDS


async def correct_wall_seconds(run: Run, result: RunResult) -> RunResult:
    """Keep the clock of the worker that committed the result from distorting `wall_seconds`."""
    if result.state != "succeeded" or run.latest is None or not await has_original_times(run):
        return result
    location = run.get_manifest_location(run.latest.round_index)
    end_time = await read_write_time(run, location, run.latest.manifest.commit_time)
    return msgspec.structs.replace(result, wall_seconds=round(end_time - run.spec.submit_time, 3))


def derive_stall(control: Control, now: float, reason: str) -> Control:
    """Return the record that nobody could write."""
    return msgspec.structs.replace(control, state="stalled", reason=reason, time=now)


async def read_status(
    run: Run, now: float, is_fleet_dead: bool = False, platform_start_time: float = 0.0
) -> RunResult:
    """Return the status without the bill. A run that makes no progress is overdue.

    `is_fleet_dead` means that the platform reported no invocation just before this call. If the
    emulator was stopped, no watchdog is known to be left, so the run counts as stalled.
    `now` and `platform_start_time` are on the caller's clock.
    """
    start_time = get_monotonic_time()
    activity = await read_activity(run)
    control = activity.control
    if control.replay is not None:  # `activity` has the view of its workers.
        try:
            await run.find_latest_commit()
        except CorruptObjectError:
            if control.state != "running":
                raise
            # The replay has yet to recreate the newest manifest.
            result = describe_run(await read_replay_view(run, control.replay), control, now)
            return msgspec.structs.replace(result, is_version_lower_bound=True)
    overdue_reason = None
    if control.state == "running" and not has_succeeded(run, control):
        offset = await read_clock_offset(run, now + get_monotonic_time() - start_time)
        store_time = now + offset
        idle_seconds = store_time - activity.last_time
        if is_fleet_dead and activity.last_time < platform_start_time + offset:
            cause = "no worker is alive, because the emulator was stopped"
            reason = await describe_stall(run, control, cause)
            control = derive_stall(control, activity.last_time - offset, reason)
        elif is_fleet_dead and idle_seconds > control.limits.stall_timeout_seconds:
            cause = f"no worker is alive, and none has written anything for {idle_seconds:.0f} s"
            overdue_reason = await describe_stall(run, control, cause)
        elif await read_stall_time(run, control, store_time, OBSERVER_MARGIN_SECONDS) <= store_time:
            overdue_reason = await describe_stall(run, control, describe_timeout(control))
    result = await correct_wall_seconds(run, describe_run(run, control, now))
    if overdue_reason is not None:
        result = msgspec.structs.replace(result, is_overdue=True, reason=overdue_reason)
    return msgspec.structs.replace(result, promotion=await read_latest_verdict(run))


def add_bill(result: RunResult, usage: Usage, prices: Prices) -> RunResult:
    return msgspec.structs.replace(
        result,
        invocation_count=usage.invocation_count,
        peak_memory_mb=round(usage.peak_memory_mb, 1) or None,
        requests=usage.requests,
        cost_usd=compute_cost(usage, prices),
    )
