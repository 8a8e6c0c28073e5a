"""Reads a chain's record. A warm start stores that of its base, and its spec has its own rows."""

import asyncio
import logging
from contextlib import suppress
from itertools import pairwise

import msgspec
from msgspec.structs import replace

from scatterfit.core.row_counts import PROFILE_KEY, RowCounts
from scatterfit.errors import CorruptObjectError, InvalidJobError
from scatterfit.nightly.chain import Chain, add_run, describe_row_filter
from scatterfit.nightly.chain_upgrade import upgrade_record
from scatterfit.protocol.backups import read_either_copy
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.keys import KeyLayout
from scatterfit.protocol.model_copies import open_model, read_model
from scatterfit.protocol.outcome import read_evaluation, read_revision
from scatterfit.protocol.run import Run
from scatterfit.protocol.spec import RunSpec

_logger = logging.getLogger(__name__)

_RunDescription = tuple[RunSpec, RowCounts | None, dict[str, int] | None, bool]


async def read_chain(model: Run, is_finished: bool = True) -> Chain:
    """Return what `model` and its ancestors have trained on.

    If the record is damaged, or of an earlier release and thus absent, it is derived from the specs
    of the ancestors. The next warm start stores the result.
    """
    runs = [await _describe_run(model, is_finished)]
    chain = None
    while (run_id := model.spec.job.warm_start_run) and not (chain := await _read_record(model)):
        is_finished = model.spec.job.warm_start_version is None
        try:
            model = await open_model(model.client, model.spec.buckets, run_id)
        except (CorruptObjectError, InvalidJobError) as error:
            _logger.warning("note: the training rows of ancestor %s are unknown: %s", run_id, error)
            break
        runs.append(await _describe_run(model, is_finished))
    if chain and not chain.counts.time_digest and model.spec.job.data.train_range:
        with suppress(CorruptObjectError, InvalidJobError):  # The record is usable without that.
            chain = await _complete_record(chain, model)
    return await asyncio.to_thread(_add_runs, chain or Chain(), runs)


async def read_own_record(model: Run) -> Chain:
    """Return what the finished run `model` has trained on, without its ancestors."""
    return await asyncio.to_thread(add_run, Chain(), *await _describe_run(model, True))


async def derive_record(spec: RunSpec, base: Run) -> Chain:
    """Return what replaces the lost record of the run `spec`. Its listing is unknown."""
    return replace(await read_chain(base, spec.job.warm_start_version is None), listed_count=0)


def _add_runs(chain: Chain, runs: list[_RunDescription]) -> Chain:
    """`runs` has the newest run first."""
    chain = add_run(chain, *runs[-1])
    for run in reversed(runs[:-1]):
        chain = add_run(replace(chain, listed_count=0), *run)
    return chain


async def _complete_record(record: Chain, model: Run) -> Chain:
    """Add the filters and counts of the remaining ancestors to a `record` of release 785eb06d."""
    models = [model]
    with suppress(CorruptObjectError, InvalidJobError):  # Retention deletes old ancestors.
        while run_id := models[-1].spec.job.warm_start_run:
            models.append(await open_model(model.client, model.spec.buckets, run_id))
    if len(models) == 1 or not any(describe_row_filter(run.spec.job.data) for run in models):
        return record
    oldest_record = await _read_record(models[-1]) if run_id else Chain()
    if oldest_record is None:
        return record
    runs = [
        await _describe_run(base, run.spec.job.warm_start_version is None)
        for run, base in pairwise(models)
    ]
    derived = await asyncio.to_thread(_add_runs, oldest_record, runs)
    return await asyncio.to_thread(upgrade_record, record, derived)


async def _describe_run(model: Run, is_finished: bool) -> _RunDescription:
    """Return the arguments of `add_run`."""
    if not is_finished:
        return model.spec, None, None, False
    return model.spec, await _read_counts(model), await _read_cutoffs(model), True


async def read_row_counts(model: Run) -> RowCounts | None:
    """Return the counts of a run that has counted its rows by hour."""
    counts = await _read_counts(model)
    return counts if counts and counts.hours else None


async def _read_counts(model: Run) -> RowCounts | None:
    if not msgspec.json.decode(model.spec.inputs, type=Inputs).train.has_row_counts:
        return None
    counts = (await read_model(model, read_evaluation)).profile.get(PROFILE_KEY)
    return msgspec.convert(counts, RowCounts, str_keys=True) if counts else None


async def _read_cutoffs(model: Run) -> dict[str, int] | None:
    revision = await read_model(model, read_revision) if model.spec.job.data.events else None
    return revision.join.get_cutoffs() if revision and revision.join else None


async def _read_record(model: Run) -> Chain | None:
    run_keys = KeyLayout(model.spec.run_id, model.spec.buckets)
    for copies in dict.fromkeys([model.keys.chain_copies, run_keys.chain_copies]):
        with suppress(CorruptObjectError):
            if stored := await read_either_copy(model.client, copies, Chain):
                return stored.record
    return None
