"""Freezes what a job's result depends on besides its settings: input, features and base run."""

import asyncio
from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.job import Job, apply_tuned_settings, has_same_date
from scatterfit.core.concurrency import ThreadBridge
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.nightly.chain import Chain, measure_new_duration
from scatterfit.nightly.chain_storage import read_chain
from scatterfit.nightly.levels import add_level_forecast, add_serving_day
from scatterfit.nightly.warm_start import (
    adopt_base,
    check_base_exists,
    inherit_tuned_settings,
    list_bases,
    order_fields_like_base,
    pin_unnamed_base,
    read_base_summary,
)
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.model_copies import read_model
from scatterfit.protocol.outcome import read_evaluation
from scatterfit.protocol.run import Run
from scatterfit.service.connection import Connection
from scatterfit.service.submission.base_choice import (
    check_date_range,
    check_replaced_runs,
    reject_base,
    repeats_run,
)
from scatterfit.service.submission.base_errors import UnusableBaseError
from scatterfit.service.submission.client_storage import ClientStorage
from scatterfit.service.submission.compilation import wait_for_imports
from scatterfit.service.submission.continuation import Continuation
from scatterfit.service.submission.inputs import (
    inspect_inputs,
    select_inputs,
)
from scatterfit.service.submission.lookups import open_tables, read_incumbent_columns
from scatterfit.service.submission.selection import Selection
from scatterfit.storage.client import StoreClient


class FrozenJob(NamedTuple):
    job: Job
    """With its feature spec, tuned settings and warm start."""
    inputs: Inputs
    base_chain: Chain | None = None


async def freeze_inputs(job: Job, connection: Connection | None) -> tuple[Job, Inputs]:
    """Like `freeze_job`, for a caller that stores no run."""
    return (await freeze_job(job, connection))[:2]


async def freeze_job(job: Job, connection: Connection | None) -> FrozenJob:
    """`connection` may be None unless `has_store_input(job)` or `may_warm_start(job)`."""
    client = connection.client if connection else None
    selection = await select_inputs(job, client, await read_incumbent_columns(job, connection))
    frozen = await _freeze_warm_start(job, selection, connection) if connection else None
    frozen = frozen or FrozenJob(*await _inspect_job(job, client, selection, None))
    if job.data.serving_values:
        await asyncio.to_thread(_check_serving_values, frozen.job)
    duration = measure_new_duration(frozen.base_chain or Chain(), frozen.inputs)
    train = frozen.inputs.train
    has_row_counts = bool(job.registry or job.warm_start_run or job.data.train_range)
    train = replace(train, has_row_counts=has_row_counts and _has_one_time_kind(train.files))
    inputs = replace(frozen.inputs, train=train, new_duration=duration)
    return frozen._replace(inputs=add_serving_day(inputs, frozen.job))


def _check_serving_values(job: Job) -> None:
    wait_for_imports()
    from scatterfit.models.serving.serving_values import check_serving_values  # Loads Numba.

    check_serving_values(job.data, job.model)


def _has_one_time_kind(files: Sequence[InputFile]) -> bool:
    """Only if all files have instants do the batches have them."""
    return len({file.time_kind == "instant" for file in files if file.size}) == 1


async def _freeze_warm_start(
    job: Job, selection: Selection, connection: Connection
) -> FrozenJob | None:
    """Continue the first usable base. The run replaces the models of its date that follow it."""
    frozen = None
    replaced_runs = []
    with ThreadBridge() as bridge:
        storage = ClientStorage(connection.client, bridge)
        tables = await asyncio.to_thread(open_tables, job.data, selection, storage)
        source = tables or storage
        bases = await list_bases(connection.client, connection.buckets, job)
        if tables and bases:
            await asyncio.to_thread(tables.check_selecting_tables)
        for base in bases:
            is_same_date = job.warm_start_run is None and has_same_date(base.spec.job, job)
            try:
                if is_same_date and await asyncio.to_thread(
                    repeats_run, job, selection, base, source
                ):
                    continue
                frozen = await _continue_chain(job, selection, base, source)
                break
            except UnusableBaseError as error:
                if not is_same_date:
                    reject_base(job, selection, base, error)
                    return None
                replaced_runs.append(base)
        if frozen is None and bases:
            await check_base_exists(job, bases[-1])
        await asyncio.to_thread(check_replaced_runs, job, selection, replaced_runs, source)
    return frozen


async def _continue_chain(
    job: Job, selection: Selection, base: Run, source: FileSource
) -> FrozenJob:
    check_date_range(job, base.spec.job)
    is_finished = job.warm_start_version is None
    chain = await read_chain(base, is_finished)
    continuation = await asyncio.to_thread(Continuation, job, selection, chain, source)
    selection = await asyncio.to_thread(continuation.select_unseen_rows, base.spec)
    summary = await read_base_summary(job, base)
    job, inputs = adopt_base(*await _inspect_job(job, base.client, selection, base), base, summary)
    if is_finished:  # Otherwise the base has no result, and so no fitted levels.
        inputs = await add_level_forecast(inputs, job.date if job.hour is None else None, base)
    train = await asyncio.to_thread(continuation.limit_held_out_rows, inputs.train)
    chain = await asyncio.to_thread(continuation.update_record)
    return FrozenJob(await pin_unnamed_base(job, base), replace(inputs, train=train), chain)


async def _read_base_data(job: Job, base: Run) -> DataConfig:
    """Return the table of `base`. Of its profile, a warm start inherits only the fractions."""
    data = base.spec.job.data
    if job.warm_start_version or not (data.features and data.features.fractions):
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
    base_data = await _read_base_data(job, base) if base else None
    inputs = await inspect_inputs(job, client, base_data, selection)
    job = apply_tuned_settings(job, inputs.tuned) if inputs.tuned else job
    return replace(job, data=replace(job.data, features=inputs.train.config.features)), inputs
