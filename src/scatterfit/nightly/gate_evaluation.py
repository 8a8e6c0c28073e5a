"""Collects what the gate judges a run by, and derives one verdict."""

from collections.abc import Awaitable, Callable
from functools import partial
from itertools import compress
from operator import not_

from scatterfit.config.nightly import format_date, get_instant
from scatterfit.core.concurrency import get_monotonic_time
from scatterfit.errors import (
    CorruptObjectError,
    IncomparableModelsError,
    InputUnavailableError,
    InvalidInputError,
    InvalidJobError,
    MemoryLimitError,
    ModelError,
    ObjectMissingError,
    WorkerImageError,
)
from scatterfit.nightly.gate import Comparison, list_label_failures, mark_evaluated_labels
from scatterfit.nightly.levels import compare_levels, remove_forecast
from scatterfit.nightly.overlapping_runs import list_overlap_failures
from scatterfit.nightly.redundancy import restore_recent_models
from scatterfit.nightly.registry import DamagedEntry, Registry, RegistryEntry
from scatterfit.nightly.training_inputs import list_input_failures
from scatterfit.nightly.usual_rates import restore_usual_levels
from scatterfit.nightly.verdicts import Promotion, read_latest_verdict
from scatterfit.protocol.keys import KeyLayout
from scatterfit.protocol.model_copies import (
    check_slices,
    copy_model,
    open_promoted_model,
    read_model,
)
from scatterfit.protocol.outcome import read_evaluation
from scatterfit.protocol.run import Run, read_run

CompareRuns = Callable[[Run, Run], Awaitable[Comparison]]
DelegateChecks = Callable[[Run, bool], Awaitable[None]]
"""Sets `Run.confirmed_slice_indices`. The flag says whether the slices are copied too."""

COMPARISON_ERRORS = (
    CorruptObjectError,
    InvalidInputError,
    InvalidJobError,
    MemoryLimitError,
    ModelError,
    ObjectMissingError,
    WorkerImageError,
)
"""A verdict reports these. Any other error, such as an outage, reaches the caller."""


async def evaluate_gate(
    run: Run,
    registry: Registry,
    compare_runs: CompareRuns,
    now: float,
    delegate_checks: DelegateChecks | None = None,
) -> Promotion:
    """Judge `run` against the registry's last number, whether or not that model is readable."""
    config = run.spec.job.registry
    assert config and run.latest
    start_time = get_monotonic_time()  # The verdict is dated at its end, many seconds after `now`.
    last_number = await registry.find_last_number()
    failures = await _list_date_failures(run, registry, last_number)
    failures += await _list_base_failures(run, registry, last_number)
    failures = failures or await list_overlap_failures(run, registry, last_number)
    comparison = None
    level_change = None
    comparison_error = None
    is_final = True
    evaluation = remove_forecast(await read_evaluation(run))
    data = run.spec.job.data
    if last_number and any(mark_evaluated_labels(data, evaluation)) and not failures:
        try:
            entry = await registry.get_intact_entry(last_number)
            incumbent = await open_promoted_model(run.client, run.spec.buckets, entry.run_id)
            comparison = await read_model(incumbent, partial(compare_runs, run))
            comparison, level_change = await compare_levels(run, incumbent, comparison)
            comparison = await restore_usual_levels(run, registry, last_number, comparison)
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
    history = run.latest.manifest.history
    failures = failures or list_label_failures(config, data, evaluation, history, comparison)
    await restore_recent_models(run.client, run.spec.buckets, run.spec.job.name)
    open_names = compress(data.label_names, map(not_, mark_evaluated_labels(data, evaluation)))
    failures += await list_input_failures(run, registry, last_number, open_names)
    is_promoted = not failures and config.promote and not config.require_approval
    if delegate_checks is not None:
        await delegate_checks(run, config.promote and not failures)
    # Both branches read every slice, because any outcome deletes the inputs that a repair needs.
    if failures or not config.promote:
        await check_slices(run, run.list_unconfirmed_slices())
    else:
        await copy_model(run)  # No entry may name an absent model.
    return Promotion(
        is_promoted=is_promoted,
        model_number=last_number + 1 if is_promoted else None,
        incumbent_number=last_number or None,
        failures=tuple(failures),
        is_trial=not config.promote,
        is_compared=comparison is not None,
        comparison_error=comparison_error,
        is_final=is_final,
        level_change=level_change,
        time=now + get_monotonic_time() - start_time,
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


async def _list_date_failures(run: Run, registry: Registry, last_number: int) -> list[str]:
    date = run.spec.job.run_date
    assert date
    latest = await registry.find_latest(last_number, lambda entry: isinstance(entry, RegistryEntry))
    if not isinstance(latest, RegistryEntry):
        return []
    text = format_date(date)
    if get_instant(latest.run_date) > get_instant(date):
        return [f"model {latest.number} is for {format_date(latest.run_date)}, later than {text}"]
    if get_instant(latest.run_date) == get_instant(date):
        request = KeyLayout(latest.run_id, run.spec.buckets).manual_request
        is_chosen = latest.is_manual or await run.client.head(request)
        # The ids of one job's runs sort by their time of submission.
        is_superseded = is_chosen or latest.run_id > run.spec.run_id
        verdict = await read_latest_verdict(run) if is_superseded else None
        if verdict and not verdict.is_final and latest.number > (verdict.incumbent_number or 0):
            return [f"model {latest.number} was promoted for {text} while this verdict was open"]
    return []


async def _list_base_failures(run: Run, registry: Registry, last_number: int) -> list[str]:
    """A run that started before a rollback has the weights of the model that was undone."""
    base_run_id = run.spec.job.warm_start_run

    def is_base(entry: RegistryEntry | DamagedEntry) -> bool:
        # `registry promote` of a model restores the weights of its base too.
        is_child = isinstance(entry, RegistryEntry) and entry.warm_start_run == base_run_id
        return is_child or registry.get_run_id(entry) == base_run_id

    while base_run_id is not None and not await registry.find_latest(last_number, is_base):
        for number in await registry.list_run_numbers(base_run_id):
            if number <= last_number:
                return [f"the run continues from model {number}, which was rolled back"]
        base = await read_run(run.client, run.spec.buckets, base_run_id)  # It was never promoted.
        base_run_id = base.spec.job.warm_start_run if base else None
    return []
