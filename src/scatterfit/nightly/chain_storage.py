"""Reads a chain's record. A warm start stores that of its base, and its spec has its own rows."""

import asyncio
import logging
from contextlib import suppress
from functools import reduce

from scatterfit.errors import CorruptObjectError, InvalidJobError
from scatterfit.nightly.chain import Chain, add_run
from scatterfit.protocol.backups import read_either_copy
from scatterfit.protocol.keys import KeyLayout
from scatterfit.protocol.model_copies import open_model
from scatterfit.protocol.run import Run

_logger = logging.getLogger(__name__)


async def read_chain(model: Run) -> Chain:
    """Return what `model` and its ancestors have trained on.

    If the record is damaged, or of an earlier release and thus absent, it is derived from the specs
    of the ancestors. The next warm start stores the result.
    """
    specs = [model.spec]
    chain = None
    while (run_id := model.spec.job.warm_start_run) and not (chain := await _read_record(model)):
        try:
            model = await open_model(model.client, model.spec.buckets, run_id)
        except (CorruptObjectError, InvalidJobError) as error:
            _logger.warning("note: the training rows of ancestor %s are unknown: %s", run_id, error)
            break
        specs.append(model.spec)
    return await asyncio.to_thread(reduce, add_run, reversed(specs), chain or Chain())


async def _read_record(model: Run) -> Chain | None:
    run_keys = KeyLayout(model.spec.run_id, model.spec.buckets)
    for copies in dict.fromkeys([model.keys.chain_copies, run_keys.chain_copies]):
        with suppress(CorruptObjectError):
            if stored := await read_either_copy(model.client, copies, Chain):
                return stored.record
    return None
