"""Reads a chain's record. A warm start stores that of its base, and its spec has its own rows."""

import asyncio
import logging
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from scatterfit.core.row_counts import PROFILE_KEY, RowCounts
from scatterfit.errors import CorruptObjectError, InvalidJobError
from scatterfit.nightly.chain import Chain, add_run
from scatterfit.protocol.backups import read_either_copy
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.keys import KeyLayout
from scatterfit.protocol.model_copies import open_model, read_model
from scatterfit.protocol.outcome import read_evaluation, read_revision
from scatterfit.protocol.run import Run
from scatterfit.protocol.spec import RunSpec

_logger = logging.getLogger(__name__)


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
    chain = await asyncio.to_thread(add_run, chain or Chain(), *runs.pop())
    for run in reversed(runs):
        chain = await asyncio.to_thread(add_run, replace(chain, listed_count=0), *run)
    return chain


async def _describe_run(
    model: Run, is_finished: bool
) -> tuple[RunSpec, RowCounts | None, dict[str, int] | None, bool]:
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
