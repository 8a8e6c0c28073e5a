"""Measures how much of a job's training input a warm-start chain has already trained on."""

import asyncio
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from pathlib import PurePath
from typing import TYPE_CHECKING, NamedTuple

import msgspec
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.job import Job
from scatterfit.config.sql.program import Step, list_steps
from scatterfit.core.concurrency import ThreadBridge
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.data.files.local import LocalStorage
from scatterfit.errors import CorruptObjectError, InvalidInputError, InvalidJobError
from scatterfit.models.family import get_row_options
from scatterfit.nightly.warm_start import MAX_REPEATED_SHARE, find_shared_files
from scatterfit.protocol.inputs import Inputs, compute_file_digest
from scatterfit.protocol.keys import MODEL_ROOT
from scatterfit.protocol.run import Run, read_run
from scatterfit.service.preparation.compilation import wait_for_imports
from scatterfit.service.preparation.inputs import ClientStorage, Selection
from scatterfit.storage.client import StoreClient

if TYPE_CHECKING:
    from scatterfit.data.inspection.sample_scales import RowSample

BASE_PREFIX = "warm_start_base_"
"""Of the derived columns that evaluate the base's filter."""


class _SharedInput(NamedTuple):
    """The input of one run of a chain."""

    data: DataConfig
    indices: set[int]
    """Those of the job's files that the run has too."""
    added_indices: set[int]
    """The `indices` that no later run of the chain has."""


async def compute_repeated_share(job: Job, selection: Selection, base: Run) -> float:
    """Return the share that `base` and its promoted ancestors have trained on.

    The search ends at `MAX_REPEATED_SHARE`, or at the first run that shares no further file or row.
    """
    share = 0.0
    chain: list[_SharedInput] = []
    counted_indices: set[int] = set()
    run: Run | None = base
    while run and share <= MAX_REPEATED_SHARE:
        files = await asyncio.to_thread(_restore_moved_names, selection.train, run)
        indices = find_shared_files(files, run)
        chain.append(_SharedInput(run.spec.job.data, indices, indices - counted_indices))
        added_share = await _measure_share(job, selection, chain, run.client) if indices else 0
        if not added_share and indices <= counted_indices:
            break
        share += added_share
        counted_indices |= indices
        run = await _read_promoted_base(run)
    return share


def _restore_moved_names(files: Sequence[InputFile], base: Run) -> list[InputFile]:
    """Give a local file its name in `base`, if that had the same bytes in another directory."""
    base_files = msgspec.json.decode(base.spec.inputs, type=Inputs).train.files
    names_by_digest: dict[tuple[str, int], dict[str, str]] = defaultdict(dict)
    for file in filter(lambda file: file.digest, base_files):
        names_by_digest[PurePath(file.name).name, file.size][file.digest] = file.name
    base_names = {file.name for file in base_files}

    def restore_name(file: InputFile) -> InputFile:
        if file.bucket or file.name in base_names:
            return file
        if not (names := names_by_digest.get((PurePath(file.name).name, file.size))):
            return file
        return replace(file, name=names.get(compute_file_digest(LocalStorage(), file), file.name))

    return list(map(restore_name, files))


async def _read_promoted_base(run: Run) -> Run | None:
    if run_id := run.spec.job.warm_start_run:
        with suppress(CorruptObjectError):  # The warm start does not need that model.
            return await read_run(run.client, run.spec.buckets, run_id, MODEL_ROOT)
    return None


async def _measure_share(
    job: Job, selection: Selection, chain: Sequence[_SharedInput], client: StoreClient
) -> float:
    """Return what the last run of `chain` adds: a share of rows, or without filters of bytes."""
    if job.data.filter is not None or any(run.data.filter is not None for run in chain):
        # If today's files lack a column of a filter, the further files count whole.
        with suppress(InvalidInputError, InvalidJobError), ThreadBridge() as bridge:
            source = ClientStorage(client, bridge)
            return await asyncio.to_thread(_sample_share, job, selection, chain, source)
    files = selection.train
    shared_size = sum(files[index].size for index in chain[-1].added_indices)
    return shared_size / max(1, sum(file.size for file in files))


def sample_marked_rows(
    job: Job, files: Sequence[InputFile], bases: Sequence[DataConfig], source: FileSource
) -> "list[RowSample]":
    """Sample the job's rows of `files`, with the weights of `_mark_base_rows`."""
    wait_for_imports()
    from scatterfit.data.inspection.features import inspect_features
    from scatterfit.data.inspection.sampling import Sampler

    config = _mark_base_rows(job.data, bases)
    return inspect_features(Sampler(files, source), config, get_row_options(job.model), None)[1]


def _sample_share(
    job: Job, selection: Selection, chain: Sequence[_SharedInput], source: FileSource
) -> float:
    job = replace(job, data=replace(job.data, table_schemas=selection.table_schemas))
    samples = sample_marked_rows(job, selection.train, [run.data for run in chain], source)
    repeated_count = 0.0
    for sample in samples:
        if sample.file_index in chain[-1].indices and (weights := sample.rows.weights) is not None:
            is_added = weights > 1 if sample.file_index in chain[-1].added_indices else weights > 2
            repeated_count += sample.scale * int(is_added.sum())
    return repeated_count / max(1, sum(sample.scale * sample.rows.row_count for sample in samples))


def _mark_base_rows(config: DataConfig, bases: Sequence[DataConfig]) -> DataConfig:
    """Give a row the weight 1 if the last filter drops it, 2 if another keeps it too, or else 3."""
    derived = {}
    conditions = []
    types = config.column_types
    for index, base in enumerate(bases):
        prefix = f"{BASE_PREFIX}{index}_"
        for step in list_steps(base, (), has_filter=True):
            derived[prefix + (step.name or "")] = _prefix_derived_names(step, base, prefix)
        conditions.append(prefix if prefix in derived else "true")
        types = base.column_types | types
    weight = f"_{BASE_PREFIX}weight"
    kept_weight = f"CASE WHEN {' OR '.join(conditions[:-1]) or 'false'} THEN 2 ELSE 3 END"
    derived[weight] = f"CASE WHEN {conditions[-1]} THEN {kept_weight} ELSE 1 END"
    return replace(config, derived=config.derived | derived, weight=weight, column_types=types)


def _prefix_derived_names(step: Step, base: DataConfig, prefix: str) -> str:
    """The job may define the same names differently, such as with another date."""
    from scatterfit.config.sql.trees import format_tree, iterate_nodes, parse_tree

    text = base.derived[step.name] if step.name else str(base.filter)
    names = {name.casefold() for name in step.derived_names if name}
    if not names:
        return text
    root = parse_tree(text)
    for node in iterate_nodes(root):
        if node["class"] == "COLUMN_REF" and ".".join(node["column_names"]).casefold() in names:
            node["column_names"][0] = prefix + node["column_names"][0]
    return format_tree(root)
