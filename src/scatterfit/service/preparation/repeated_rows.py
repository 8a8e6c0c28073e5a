"""Measures how much of a job's training input a warm-start chain has already trained on."""

import asyncio
from collections.abc import Collection
from contextlib import suppress

from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.job import Job
from scatterfit.config.sql.program import Step, list_steps
from scatterfit.core.concurrency import ThreadBridge
from scatterfit.core.input_files import FileSource
from scatterfit.errors import CorruptObjectError, InvalidInputError, InvalidJobError
from scatterfit.models.family import get_row_options
from scatterfit.nightly.warm_start import MAX_REPEATED_SHARE, find_shared_files
from scatterfit.protocol.keys import MODEL_ROOT
from scatterfit.protocol.run import Run, read_run
from scatterfit.service.preparation.compilation import wait_for_imports
from scatterfit.service.preparation.inputs import ClientStorage, Selection

BASE_PREFIX = "warm_start_base_"
"""Of the derived columns that evaluate the base's filter."""


async def compute_repeated_share(job: Job, selection: Selection, base: Run) -> float:
    """Return the share that `base` and its promoted ancestors have trained on.

    The search ends at `MAX_REPEATED_SHARE`, or at the first run that shares no further file.
    """
    share = 0.0
    counted_indices: set[int] = set()
    run: Run | None = base
    while run and share <= MAX_REPEATED_SHARE:
        if not (indices := find_shared_files(selection.train, run) - counted_indices):
            break
        share += await _measure_share(job, selection, run, indices)
        counted_indices |= indices
        run = await _read_promoted_base(run)
    return share


async def _read_promoted_base(run: Run) -> Run | None:
    if run_id := run.spec.job.warm_start_run:
        with suppress(CorruptObjectError):  # The warm start does not need that model.
            return await read_run(run.client, run.spec.buckets, run_id, MODEL_ROOT)
    return None


async def _measure_share(
    job: Job, selection: Selection, base: Run, indices: Collection[int]
) -> float:
    """Return the share of the selected rows, or without filters that of the bytes."""
    data = base.spec.job.data
    if job.data.filter is not None or data.filter is not None:
        # If today's files lack a column of the base's filter, its files count whole.
        with suppress(InvalidInputError, InvalidJobError), ThreadBridge() as bridge:
            source = ClientStorage(base.client, bridge)
            return await asyncio.to_thread(_sample_share, job, selection, data, indices, source)
    files = selection.train
    return sum(files[index].size for index in indices) / max(1, sum(file.size for file in files))


def _sample_share(
    job: Job, selection: Selection, base: DataConfig, indices: Collection[int], source: FileSource
) -> float:
    wait_for_imports()
    from scatterfit.data.inspection.features import inspect_features
    from scatterfit.data.inspection.sampling import Sampler

    config = _mark_base_rows(replace(job.data, table_schemas=selection.table_schemas), base)
    sampler = Sampler(selection.train, source)
    _, samples = inspect_features(sampler, config, get_row_options(job.model), None)
    repeated_count = sum(
        sample.scale * int((sample.rows.weights > 1).sum())
        for sample in samples
        if sample.file_index in indices and sample.rows.weights is not None
    )
    return repeated_count / max(1, sum(sample.scale * sample.rows.row_count for sample in samples))


def _mark_base_rows(config: DataConfig, base: DataConfig) -> DataConfig:
    """Give the rows that the filter of `base` keeps the weight 2, and all others 1."""
    derived = {
        BASE_PREFIX + (step.name or ""): _prefix_derived_names(step, base)
        for step in list_steps(base, (), has_filter=True)
    }
    weight = f"_{BASE_PREFIX}weight"
    derived[weight] = f"CASE WHEN {BASE_PREFIX if derived else 'true'} THEN 2 ELSE 1 END"
    types = base.column_types | config.column_types
    return replace(config, derived=config.derived | derived, weight=weight, column_types=types)


def _prefix_derived_names(step: Step, base: DataConfig) -> str:
    """The job may define the same names differently, such as with another date."""
    from scatterfit.config.sql.trees import format_tree, iterate_nodes, parse_tree

    text = base.derived[step.name] if step.name else str(base.filter)
    names = {name.casefold() for name in step.derived_names if name}
    if not names:
        return text
    root = parse_tree(text)
    for node in iterate_nodes(root):
        if node["class"] == "COLUMN_REF" and ".".join(node["column_names"]).casefold() in names:
            node["column_names"][0] = BASE_PREFIX + node["column_names"][0]
    return format_tree(root)
