"""Freezes what a job's result depends on besides its settings: input, features and base run."""

import asyncio
import logging

from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.job import Job, apply_tuned_settings
from scatterfit.nightly.warm_start import (
    MAX_REPEATED_SHARE,
    adopt_base,
    find_base_run,
    inherit_tuned_settings,
    order_fields_like_base,
    pin_unnamed_base,
)
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.model_copies import read_model
from scatterfit.protocol.outcome import read_evaluation
from scatterfit.protocol.run import Run
from scatterfit.service.connection import Connection
from scatterfit.service.submission.chain_holdout import exclude_trained_rows
from scatterfit.service.submission.compilation import wait_for_imports
from scatterfit.service.submission.inputs import Selection, inspect_inputs, select_inputs
from scatterfit.service.submission.repeated_rows import compute_repeated_share
from scatterfit.storage.client import StoreClient

_logger = logging.getLogger(__name__)


async def freeze_inputs(job: Job, connection: Connection | None) -> tuple[Job, Inputs]:
    """Return `job` with its feature spec, tuned settings and warm start, and its input.

    `connection` may be None unless `has_store_input(job)` or `may_warm_start(job)`.
    """
    client = connection.client if connection else None
    selection = await select_inputs(job, client)
    base = await _choose_base(job, selection, connection) if connection else None
    if base is not None:
        frozen_job, inputs = await _inspect_job(job, client, selection, base)
        warm_job, inputs = adopt_base(frozen_job, inputs, base)
        if warm_inputs := await exclude_trained_rows(frozen_job, inputs, base):
            return await pin_unnamed_base(warm_job, base), _remove_deletions(warm_inputs)
    frozen_job, inputs = await _inspect_job(job, client, selection, None)
    return frozen_job, _remove_deletions(inputs)


def _remove_deletions(inputs: Inputs) -> Inputs:
    """Only the submission needs `InputFile.deletions`, and every worker holds all files."""
    datasets = [
        replace(dataset, files=tuple(replace(file, deletions=()) for file in dataset.files))
        for dataset in inputs.list_datasets()
    ]
    return replace(inputs, train=datasets[0], holdout=inputs.holdout and datasets[1])


async def _read_base_data(base: Run) -> DataConfig:
    """Return the table of `base`. Of its profile, a warm start inherits only the fractions."""
    data = base.spec.job.data
    if not (data.features and data.features.fractions):
        return data
    profile = (await read_model(base, read_evaluation)).profile
    await asyncio.to_thread(wait_for_imports)
    from scatterfit.data.profile.observed_values import apply_profile  # Loads Numba.

    return apply_profile(data, profile)


async def _inspect_job(
    job: Job, client: StoreClient | None, selection: Selection, base: Run | None
) -> tuple[Job, Inputs]:
    if base is not None:
        job = inherit_tuned_settings(order_fields_like_base(job, base.spec.job), base.spec.job)
    base_data = await _read_base_data(base) if base else None
    inputs = await inspect_inputs(job, client, base_data, selection)
    job = apply_tuned_settings(job, inputs.tuned) if inputs.tuned else job
    return replace(job, data=replace(job.data, features=inputs.train.config.features)), inputs


async def _choose_base(job: Job, selection: Selection, connection: Connection) -> Run | None:
    """Decline the registry's model if it has trained on these rows: further epochs overfit."""
    base = await find_base_run(connection.client, connection.buckets, job)
    if base is None or job.warm_start_run is not None:
        return base
    repeated_share = await compute_repeated_share(job, selection, base)
    if repeated_share <= MAX_REPEATED_SHARE:
        return base
    _logger.warning(
        f"note: this run starts from scratch, because run {base.spec.run_id} has already trained "
        f"on {repeated_share:.0%} of data.train"
    )
    return None
