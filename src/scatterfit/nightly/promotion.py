"""Decides once whether a run enters the registry, however many callers race or die.

A verdict compares the run with one incumbent and is write-once. A passing verdict allows exactly
the number after that incumbent. If another run takes that number, or the run is abandoned before it
has its entry, the next verdict follows.

Only the two models and the rows decide. After damage, or an error of the calling process, the
verdict stays open: it is stored for `status` alone, and the gate runs again.
"""

import itertools
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from scatterfit.config.job import describe_settings
from scatterfit.errors import (
    CorruptObjectError,
    RunEndedError,
)
from scatterfit.nightly.gate_evaluation import CompareRuns, DelegateChecks, evaluate_gate
from scatterfit.nightly.redundancy import restore_recent_models
from scatterfit.nightly.registry import RegistryEntry
from scatterfit.nightly.stored_partitions import encode_partitions
from scatterfit.nightly.training_inputs import read_baseline_input
from scatterfit.nightly.usual_rates import read_positive_rates
from scatterfit.nightly.verdicts import (
    ABANDONMENT_FAILURE,
    Promotion,
    find_model_number,
    open_registry,
    read_promotion,
    write_open_verdict,
)
from scatterfit.protocol.backups import read_intact_copy, recreate_record
from scatterfit.protocol.garbage import sweep_finished_run
from scatterfit.protocol.model_copies import copy_model
from scatterfit.protocol.outcome import read_evaluation, read_success
from scatterfit.protocol.records import create_record, read_record
from scatterfit.protocol.run import Run
from scatterfit.storage.interface import Location

CreateVerdict = Callable[[], Awaitable[Promotion]]


async def promote_run(
    run: Run,
    compare_runs: CompareRuns,
    now: float,
    must_decide: bool = False,
    delegate_checks: DelegateChecks | None = None,
) -> Promotion:
    """Return the outcome for a run that has succeeded, and delete the inputs that it needed.

    An open verdict is returned too, and keeps the inputs. `must_decide` makes it a refusal.
    A damaged candidate raises `CorruptObjectError`.
    """

    async def create_verdict() -> Promotion:
        verdict = await evaluate_gate(run, open_registry(run), compare_runs, now, delegate_checks)
        return replace(verdict, is_final=verdict.is_final or must_decide)

    return await _decide_outcome(run, create_verdict, now)


async def abandon_promotion(run: Run, now: float) -> Promotion:
    """Like `promote_run`, but the outcome is a refusal unless the run has one or has its entry."""

    async def create_verdict() -> Promotion:
        return Promotion(is_promoted=False, failures=(ABANDONMENT_FAILURE,), time=now)

    return await _decide_outcome(run, create_verdict, now, is_abandoned=True)


async def _decide_outcome(
    run: Run, create_verdict: CreateVerdict, now: float, is_abandoned: bool = False
) -> Promotion:
    if not await read_success(run):
        raise RunEndedError(f"run {run.spec.run_id} has not succeeded, so it cannot be promoted")
    outcome = await read_promotion(run)
    if outcome is None:
        verdict = await _find_last_verdict(run, create_verdict, now, is_abandoned)
        if not verdict.is_final:
            await write_open_verdict(run, verdict)
            return verdict
        outcome = (await recreate_record(run.client, run.keys.promotion_copies, verdict)).record
        if outcome.is_promoted != verdict.is_promoted:  # The gate has raced with an abandonment.
            outcome = await read_promotion(run) or outcome
    await sweep_finished_run(run)
    return outcome


async def _find_last_verdict(
    run: Run, create_verdict: CreateVerdict, now: float, is_abandoned: bool
) -> Promotion:
    registry = open_registry(run)

    async def store_verdict(location: Location) -> Promotion:
        verdict = await create_verdict()
        if verdict.is_final:
            return await create_record(run.client, location, verdict)
        # A rival that has decided deletes the holdout.
        return await read_record(run.client, location, Promotion) or verdict

    for index in itertools.count():
        location = run.keys.get_verdict(index)
        number = await find_model_number(run)  # First, because an entry follows its verdict.
        stored = await read_intact_copy(run.client, location, Promotion)
        if stored is None and number:  # The verdict is lost.
            return Promotion(is_promoted=True, model_number=number, time=now)
        if stored is None and await _is_corrupt(run, location):
            continue
        verdict = stored.record if stored else await store_verdict(location)
        if verdict.model_number is None:
            break
        if number is None and (
            is_abandoned or await run.client.head(run.keys.get_verdict(index + 1))
        ):
            continue  # The next verdict replaces one that has not led to an entry.
        if stored and number is None:  # A bucket may have been lost since that verdict.
            await copy_model(run, [])
            await restore_recent_models(run.client, run.spec.buckets, run.spec.job.name)
        entry = await registry.create_entry(
            await describe_model(run, verdict.model_number, verdict)
        )
        if registry.get_run_id(entry) == run.spec.run_id:
            break
    return verdict


async def _is_corrupt(run: Run, location: Location) -> bool:
    try:
        await read_record(run.client, location, Promotion)
    except CorruptObjectError:
        return True
    return False


async def describe_model(run: Run, number: int, verdict: Promotion) -> RegistryEntry:
    job = run.spec.job
    assert job.date
    evaluation = await read_evaluation(run)
    training_input = await read_baseline_input(run)
    return RegistryEntry(
        number=number,
        date=job.date,
        hour=job.hour,
        run_id=run.spec.run_id,
        warm_start_run=job.warm_start_run,
        model_digest=evaluation.model_digest,
        metrics=evaluation.metrics,
        settings=None if job.registry and job.registry.keep_count else describe_settings(job),
        row_count=training_input.row_count,
        duration_seconds=training_input.duration_seconds,
        span_seconds=training_input.span_seconds,
        partitions=encode_partitions(run.spec),
        level_change=verdict.level_change,
        positive_rates=await read_positive_rates(run),
    )
