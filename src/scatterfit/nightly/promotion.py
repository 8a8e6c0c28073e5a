"""Decides once whether a run enters the registry, however many callers race or die.

A verdict compares the run with one incumbent and is write-once. A passing verdict allows exactly
the number after that incumbent. If another run takes that number, the next verdict follows.

Only the two models and the rows decide. After damage, or an error of the calling process, the
verdict stays open: it is stored for `status` alone, and the gate runs again.
"""

import itertools
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

import msgspec
from msgspec.structs import replace

from scatterfit.config.job import describe_settings
from scatterfit.core.concurrency import map_concurrently
from scatterfit.errors import (
    CorruptObjectError,
    IncomparableModelsError,
    InputUnavailableError,
    InvalidInputError,
    InvalidJobError,
    ModelError,
    ObjectMissingError,
    RunEndedError,
    WorkerImageError,
)
from scatterfit.nightly.gate import Comparison, list_gate_failures
from scatterfit.nightly.input_checks import (
    TrainingInput,
    describe_training_input,
    list_input_failures,
)
from scatterfit.nightly.registry import DamagedEntry, Registry, RegistryEntry
from scatterfit.protocol.backups import read_either_copy, read_intact_copy, recreate_record
from scatterfit.protocol.garbage import sweep_finished_run
from scatterfit.protocol.model_copies import copy_model, open_model, open_promoted_model, read_model
from scatterfit.protocol.outcome import read_evaluation, read_success
from scatterfit.protocol.records import create_record, encode_record, read_record
from scatterfit.protocol.run import Run, read_run
from scatterfit.protocol.versions import open_version
from scatterfit.storage.interface import Location

CompareRuns = Callable[[Run, Run], Awaitable[Comparison]]

RECENT_MODEL_COUNT = 7
"""The promoted models that define the usual input."""

COMPARISON_ERRORS = (
    CorruptObjectError,
    InvalidInputError,
    InvalidJobError,
    ModelError,
    ObjectMissingError,
    WorkerImageError,
)
"""A verdict reports these. Any other error, such as an outage, reaches the caller."""


class Promotion(msgspec.Struct, frozen=True, kw_only=True):
    """A verdict of the gate. The last verdict of a run is its outcome."""

    is_promoted: bool
    model_number: int | None = None
    incumbent_number: int | None = None
    failures: tuple[str, ...] = ()
    """Why the gate refused the model. A model that awaits approval has none."""
    is_manual: bool = False
    """Whether the run was promoted by hand. `failures` are then those that were overridden."""
    is_compared: bool = False
    """Whether the incumbent was scored on this run's holdout."""
    comparison_error: str | None = None
    """Why the incumbent could not be scored."""
    is_final: bool = True
    """False if `failures` names what kept the gate from deciding. It then runs again."""
    time: float

    def format_outcome(self) -> str:
        if self.is_manual:
            suffix = f", although {'; '.join(self.failures)}" if self.failures else ""
            return f"promoted by hand as model {self.model_number}{suffix}"
        if self.is_promoted:
            note = self.comparison_error and f" without a comparison: {self.comparison_error}"
            return f"promoted as model {self.model_number}{note or ''}"
        if not self.failures:
            return "not promoted yet: it passed the gate, and awaits `scatterfit registry promote`"
        if not self.is_final:
            return f"not promoted yet, and the gate will run again: {'; '.join(self.failures)}"
        return f"not promoted: {'; '.join(self.failures)}"


async def read_promotion(run: Run) -> Promotion | None:
    """Return the outcome, or None while it is open or lost, or if the job has no registry."""
    if run.spec.job.registry is None or not run.is_finished():
        return None
    return await read_stored_promotion(run)


async def read_stored_promotion(run: Run) -> Promotion | None:
    """Like `read_promotion`, whether or not `run` has seen its result."""
    try:
        stored = await read_either_copy(run.client, run.keys.promotion_copies, Promotion)
    except CorruptObjectError:
        return None  # `promote_run` derives it again from the verdicts.
    if stored is None:
        return None
    if not stored.record.is_promoted:
        with suppress(CorruptObjectError):
            if manual := await read_record(run.client, run.keys.manual_promotion, Promotion):
                return manual
        # `registry promote` may have been killed between its entry and that record.
        if await run.client.head(run.keys.manual_request) and (
            number := await find_model_number(run)
        ):
            return replace(stored.record, is_promoted=True, is_manual=True, model_number=number)
    return stored.record


async def read_latest_verdict(run: Run) -> Promotion | None:
    """Return the outcome, or else the open verdict of the gate's last attempt, if any."""
    outcome = await read_promotion(run)
    if outcome is None and run.spec.job.registry is not None and run.is_finished():
        with suppress(CorruptObjectError):
            return await read_record(run.client, run.keys.open_verdict, Promotion)
    return outcome


async def promote_run(
    run: Run, compare_runs: CompareRuns, now: float, must_decide: bool = False
) -> Promotion:
    """Return the outcome for a run that has succeeded, and delete the inputs that it needed.

    An open verdict is returned too, and keeps the inputs. `must_decide` makes it a refusal.
    A damaged candidate raises `CorruptObjectError`.
    """
    if not await read_success(run):
        raise RunEndedError(f"run {run.spec.run_id} has not succeeded, so it cannot be promoted")
    outcome = await read_promotion(run)
    if outcome is None:
        verdict = await _find_last_verdict(run, compare_runs, now, must_decide)
        if not verdict.is_final:
            await write_open_verdict(run, verdict)
            return verdict
        outcome = (await recreate_record(run.client, run.keys.promotion_copies, verdict)).record
    await sweep_finished_run(run)
    return outcome


async def write_open_verdict(run: Run, verdict: Promotion) -> None:
    await run.client.put(run.keys.open_verdict, encode_record(verdict))


def open_registry(run: Run) -> Registry:
    return Registry(run.client, run.spec.buckets[0], run.spec.job.name)


async def find_model_number(run: Run) -> int | None:
    return min(await open_registry(run).list_run_numbers(run.spec.run_id), default=None)


async def _find_last_verdict(
    run: Run, compare_runs: CompareRuns, now: float, must_decide: bool
) -> Promotion:
    registry = open_registry(run)

    async def create_verdict(location: Location) -> Promotion:
        verdict = await _evaluate_gate(run, registry, compare_runs, now)
        if verdict.is_final or must_decide:
            return await create_record(run.client, location, replace(verdict, is_final=True))
        # A rival that has decided deletes the holdout.
        return await read_record(run.client, location, Promotion) or verdict

    for location in map(run.keys.get_verdict, itertools.count()):
        number = await find_model_number(run)  # First, because an entry follows its verdict.
        stored = await read_intact_copy(run.client, location, Promotion)
        if stored is None and number:  # The verdict is lost.
            return Promotion(is_promoted=True, model_number=number, time=now)
        if stored is None and await _is_corrupt(run, location):
            continue
        verdict = stored.record if stored else await create_verdict(location)
        if verdict.model_number is None:
            break
        entry = await registry.create_entry(await describe_model(run, verdict.model_number))
        if registry.get_run_id(entry) == run.spec.run_id:
            break
    return verdict


async def _is_corrupt(run: Run, location: Location) -> bool:
    try:
        await read_record(run.client, location, Promotion)
    except CorruptObjectError:
        return True
    return False


async def _evaluate_gate(
    run: Run, registry: Registry, compare_runs: CompareRuns, now: float
) -> Promotion:
    """Judge `run` against the registry's last number, whether or not that model is readable."""
    config = run.spec.job.registry
    assert config and run.latest
    last_number = await registry.find_last_number()
    failures = await _list_date_failures(run, registry, last_number)
    failures += await _list_base_failures(run, registry, last_number)
    comparison = None
    comparison_error = None
    is_final = True
    if last_number and not failures:
        try:
            entry = await registry.get_intact_entry(last_number)
            incumbent = await open_promoted_model(run.client, run.spec.buckets, entry.run_id)
            comparison = await read_model(incumbent, partial(compare_runs, run))
        except COMPARISON_ERRORS as error:
            comparison_error = str(error)
            is_final = _follows_from_rows_or_specs(error) or (
                not config.require_comparison and await _can_score(run, compare_runs)
            )
    if comparison_error is not None and (config.require_comparison or not is_final):
        remedy = "use `registry promote`"
        if config.require_comparison:
            remedy += ", or train with registry.require_comparison = false"
        failures.append(
            f"the comparison with model {last_number} failed: {comparison_error}. "
            f"To promote without one, {remedy}"
        )
    evaluation = await read_evaluation(run)
    history = run.latest.manifest.history
    failures = failures or list_gate_failures(config, evaluation, history, comparison)
    recent_inputs = await _adopt_recent_models(run, registry, last_number)
    failures += list_input_failures(config, await _read_training_input(run), recent_inputs)
    is_promoted = not failures and not config.require_approval
    await _check_slices(run)  # Any outcome deletes the inputs that a repair needs.
    if not failures:
        await copy_model(run)  # No entry may name an absent model.
    return Promotion(
        is_promoted=is_promoted,
        model_number=last_number + 1 if is_promoted else None,
        incumbent_number=last_number or None,
        failures=tuple(failures),
        is_compared=comparison is not None,
        comparison_error=comparison_error,
        is_final=is_final,
        time=now,
    )


def _follows_from_rows_or_specs(error: Exception) -> bool:
    is_invalid = isinstance(error, InvalidInputError | IncomparableModelsError)
    return is_invalid and not isinstance(error, InputUnavailableError)


async def _can_score(run: Run, compare_runs: CompareRuns) -> bool:
    """Return whether this process can score `run` itself, so that the incumbent is at fault."""
    try:
        await compare_runs(run, run)
    except COMPARISON_ERRORS:
        return False
    return True


async def _check_slices(run: Run) -> None:
    """Raise `CorruptObjectError` if the final version is damaged."""
    version = await open_version(run, run.spec.round_count)

    async def check_slice(index: int) -> None:
        await version.read_slice(index, version.expected_slice_size)

    await map_concurrently(check_slice, run.topology.shards)


async def _list_date_failures(run: Run, registry: Registry, last_number: int) -> list[str]:
    date = run.spec.job.date
    assert date
    latest = await registry.find_latest(last_number, lambda entry: isinstance(entry, RegistryEntry))
    if isinstance(latest, RegistryEntry) and latest.date > date:
        return [f"model {latest.number} is for {latest.date}, later than {date}"]
    return []


async def _list_base_failures(run: Run, registry: Registry, last_number: int) -> list[str]:
    """A run that started before a rollback has the weights of the model that was undone."""
    base_run_id = run.spec.job.warm_start_run

    def is_base(entry: RegistryEntry | DamagedEntry) -> bool:
        return registry.get_run_id(entry) == base_run_id

    while base_run_id is not None and not await registry.find_latest(last_number, is_base):
        for number in await registry.list_run_numbers(base_run_id):
            if number <= last_number:
                return [f"the run continues from model {number}, which was rolled back"]
        base = await read_run(run.client, run.spec.buckets, base_run_id)  # It was never promoted.
        base_run_id = base.spec.job.warm_start_run if base else None
    return []


async def _adopt_recent_models(
    run: Run, registry: Registry, last_number: int
) -> list[TrainingInput]:
    """Copy the recent models that earlier releases left in their runs, and return their inputs."""
    inputs = []
    for entry in await registry.list_recent_entries(last_number, RECENT_MODEL_COUNT):
        with suppress(*COMPARISON_ERRORS):  # A lost incumbent already fails the comparison.
            model = await open_model(run.client, run.spec.buckets, entry.run_id)
            inputs.append(await read_model(model, _read_training_input))
            await copy_model(model, [] if model.is_copy else None)
    return inputs


async def _read_training_input(run: Run) -> TrainingInput:
    commit = await run.get_commit(run.topology.result_round_index)
    present_counts = (await read_evaluation(run)).present_counts
    return describe_training_input(run.spec.job, commit.manifest.history, present_counts)


async def describe_model(run: Run, number: int) -> RegistryEntry:
    job = run.spec.job
    assert job.date
    evaluation = await read_evaluation(run)
    return RegistryEntry(
        number=number,
        date=job.date,
        run_id=run.spec.run_id,
        warm_start_run=job.warm_start_run,
        model_digest=evaluation.model_digest,
        metrics=evaluation.metrics,
        settings=describe_settings(job),
    )
