"""Decides once whether a run enters the registry, however many callers race or die.

A verdict compares the run with one incumbent and is write-once. A passing verdict allows exactly
the number after that incumbent. If another run takes that number, the next verdict follows.
"""

import itertools
from collections.abc import Awaitable, Callable

import msgspec

from scatterfit.errors import CorruptObjectError, InvalidInputError, ModelError, RunEndedError
from scatterfit.protocol.garbage import sweep_finished_run
from scatterfit.protocol.manifest import Evaluation
from scatterfit.protocol.outcome import read_success
from scatterfit.protocol.records import create_record, read_record
from scatterfit.protocol.run import Run, open_run
from scatterfit.service.nightly.gate import Comparison, list_gate_failures
from scatterfit.service.nightly.registry import Registry, RegistryEntry

CompareRuns = Callable[[Run, Run], Awaitable[Comparison | None]]


class Promotion(msgspec.Struct, frozen=True, kw_only=True):
    """A verdict of the gate. The last verdict of a run is its outcome."""

    is_promoted: bool
    model_number: int | None = None
    incumbent_number: int | None = None
    failures: tuple[str, ...] = ()
    is_compared: bool = False
    """Whether the incumbent was scored on this run's holdout."""
    time: float

    def format_outcome(self) -> str:
        if self.is_promoted:
            return f"promoted as model {self.model_number}"
        return f"not promoted: {'; '.join(self.failures)}"


async def read_promotion(run: Run) -> Promotion | None:
    """Return the outcome, or None while it is open or if the job has no registry."""
    if run.spec.job.registry is None or not run.is_finished():
        return None
    return await read_record(run.client, run.keys.promotion, Promotion)


async def promote_run(run: Run, compare_runs: CompareRuns, now: float) -> Promotion:
    """Return the outcome for a run that has succeeded, and delete the inputs that it needed."""
    if not await read_success(run):
        raise RunEndedError(f"run {run.spec.run_id} has not succeeded, so it cannot be promoted")
    outcome = await read_promotion(run)
    if outcome is None:
        verdict = await _find_last_verdict(run, compare_runs, now)
        outcome = await create_record(run.client, run.keys.promotion, verdict)
    await sweep_finished_run(run)
    return outcome


async def _find_last_verdict(run: Run, compare_runs: CompareRuns, now: float) -> Promotion:
    job, incumbent = run.spec.job, None
    registry = Registry(run.client, run.spec.buckets[0], job.name)
    for index in itertools.count():
        location = run.keys.get_verdict(index)
        verdict = await read_record(run.client, location, Promotion)
        if verdict is None:
            first_number = incumbent.number + 1 if incumbent else 1
            incumbent = await registry.find_latest(first_number) or incumbent
            verdict = await _evaluate_gate(run, incumbent, compare_runs, now)
            verdict = await create_record(run.client, location, verdict)
        if verdict.model_number is None:
            break
        incumbent = await registry.create_entry(_describe_model(run, verdict.model_number))
        if incumbent.run_id == run.spec.run_id:
            break
    assert verdict is not None
    return verdict


async def _evaluate_gate(
    run: Run, incumbent: RegistryEntry | None, compare_runs: CompareRuns, now: float
) -> Promotion:
    job, comparison, failures = run.spec.job, None, []
    assert job.registry and job.date and run.latest
    if incumbent is not None and incumbent.date > job.date:
        failures.append(f"model {incumbent.number} is for {incumbent.date}, later than {job.date}")
    elif incumbent is not None:
        try:
            incumbent_run = await open_run(run.client, run.spec.buckets, incumbent.run_id)
            comparison = await compare_runs(run, incumbent_run)
        except (InvalidInputError, CorruptObjectError, ModelError) as error:
            failures.append(f"the comparison with model {incumbent.number} failed: {error}")
    metrics, history = _get_evaluation(run).metrics, run.latest.manifest.history
    failures = failures or list_gate_failures(job.registry, metrics, history, comparison)
    return Promotion(
        is_promoted=not failures,
        model_number=None if failures else incumbent.number + 1 if incumbent else 1,
        incumbent_number=incumbent.number if incumbent else None,
        failures=tuple(failures),
        is_compared=comparison is not None,
        time=now,
    )


def _describe_model(run: Run, number: int) -> RegistryEntry:
    job, evaluation = run.spec.job, _get_evaluation(run)
    assert job.date
    return RegistryEntry(
        number=number,
        date=job.date,
        run_id=run.spec.run_id,
        warm_start_run=job.warm_start_run,
        model_digest=evaluation.model_digest,
        metrics=evaluation.metrics,
    )


def _get_evaluation(run: Run) -> Evaluation:
    assert run.latest and run.latest.manifest.evaluation
    return run.latest.manifest.evaluation
