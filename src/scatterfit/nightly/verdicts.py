"""The verdicts of the gate, as a run stores them."""

from contextlib import suppress

import msgspec
from msgspec.structs import replace

from scatterfit.errors import (
    CorruptObjectError,
)
from scatterfit.nightly.registry import Registry
from scatterfit.protocol.backups import read_either_copy
from scatterfit.protocol.records import encode_record, read_record
from scatterfit.protocol.run import Run

ABANDONMENT_FAILURE = "the run was abandoned"


class Promotion(msgspec.Struct, frozen=True, kw_only=True):
    """A verdict of the gate. The last verdict of a run is its outcome."""

    is_promoted: bool
    model_number: int | None = None
    incumbent_number: int | None = None
    failures: tuple[str, ...] = ()
    """Why the gate refused the model. A model that awaits approval has none."""
    is_trial: bool = False
    """Whether the job has `registry.promote = false`, so that no verdict promotes the run."""
    is_manual: bool = False
    """Whether the run was promoted by hand. `failures` are then those that were overridden."""
    is_compared: bool = False
    """Whether the incumbent was scored on this run's holdout."""
    comparison_error: str | None = None
    """Why the incumbent could not be scored."""
    is_final: bool = True
    """False if `failures` names what kept the gate from deciding. It then runs again."""
    level_change: float | None = None
    """The level of the model over that of the previous date, from which the chain forecasts."""
    time: float

    def format_outcome(self) -> str:
        if self.is_manual:
            suffix = f", although {'; '.join(self.failures)}" if self.failures else ""
            return f"promoted by hand as model {self.model_number}{suffix}"
        if self.is_promoted:
            note = self.comparison_error and f" without a comparison: {self.comparison_error}"
            return f"promoted as model {self.model_number}{note or ''}"
        if self.is_trial and not self.failures:
            return "not promoted: it passed the gate, but is a trial (registry.promote = false)"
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
        is_abandoned = stored.record.failures == (ABANDONMENT_FAILURE,)
        with suppress(CorruptObjectError):
            if manual := await read_record(run.client, run.keys.manual_promotion, Promotion):
                return manual
        # `registry promote` may have been killed between its entry and that record.
        if await run.client.head(run.keys.manual_request) and (
            number := await find_model_number(run)
        ):
            return replace(stored.record, is_promoted=True, is_manual=True, model_number=number)
        # A gate that had passed the run may have been writing its entry at that moment.
        if is_abandoned and (number := await find_model_number(run)):
            return replace(stored.record, is_promoted=True, model_number=number, failures=())
    return stored.record


async def read_latest_verdict(run: Run) -> Promotion | None:
    """Return the outcome, or else the open verdict of the gate's last attempt, if any."""
    outcome = await read_promotion(run)
    if outcome is None and run.spec.job.registry is not None and run.is_finished():
        with suppress(CorruptObjectError):
            return await read_record(run.client, run.keys.open_verdict, Promotion)
    return outcome


async def write_open_verdict(run: Run, verdict: Promotion) -> None:
    await run.client.put(run.keys.open_verdict, encode_record(verdict))


async def write_open_cause(run: Run, cause: str, now: float) -> Promotion:
    """Store and return an open verdict for a gate that did not get as far as a comparison."""
    earlier = await read_latest_verdict(run)  # Its incumbent tells since when it has been open.
    number = earlier.incumbent_number if earlier else await open_registry(run).find_last_number()
    verdict = Promotion(
        is_promoted=False,
        incumbent_number=number or None,
        failures=(cause,),
        is_final=False,
        time=now,
    )
    await write_open_verdict(run, verdict)
    return verdict


def open_registry(run: Run) -> Registry:
    return Registry(run.client, run.spec.buckets, run.spec.job.name)


async def find_model_number(run: Run) -> int | None:
    return min(await open_registry(run).list_run_numbers(run.spec.run_id), default=None)


async def read_unregistered_promotion(run: Run) -> Promotion | None:
    """Return the outcome of a promoted run that no entry names, as in a copy of a live store."""
    outcome = run.spec.job.registry and await read_stored_promotion(run)
    if outcome and outcome.is_promoted and await find_model_number(run) is None:
        return outcome
    return None
