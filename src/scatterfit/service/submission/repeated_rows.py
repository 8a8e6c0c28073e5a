"""Measures how much of a job's training input a warm-start chain has already trained on."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from functools import cached_property
from typing import TYPE_CHECKING, NamedTuple

import msgspec
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.job import Job
from scatterfit.config.sql.program import Step, list_steps
from scatterfit.core.concurrency import ThreadBridge
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.data.dataset import Dataset
from scatterfit.errors import CorruptObjectError, InvalidInputError, InvalidJobError
from scatterfit.models.interface.family import get_row_options
from scatterfit.nightly.trained_files import FileMatch, FileMatcher
from scatterfit.nightly.warm_start import MAX_REPEATED_SHARE
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.keys import MODEL_ROOT
from scatterfit.protocol.run import Run, read_run
from scatterfit.service.submission.compilation import wait_for_imports
from scatterfit.service.submission.inputs import ClientStorage, Selection

if TYPE_CHECKING:
    from scatterfit.data.sampling.sample_scales import RowSample

BASE_PREFIX = "warm_start_base_"
"""Of the derived columns that evaluate the base's filter."""
ESTIMATE_MARGIN = 1.5
"""The factor by which two samples of a large input may differ in the rows of one day."""


class _SharedInput(NamedTuple):
    """The input of one run of a chain."""

    data: DataConfig
    train: Dataset
    matches: dict[int, FileMatch]
    added_indices: set[int]
    """The `matches` that no later run of the chain has."""


async def compute_repeated_share(job: Job, selection: Selection, base: Run) -> float:
    """Return the share that `base` and its promoted ancestors have trained on.

    The search ends at `MAX_REPEATED_SHARE`, or at the first run that shares no further file or row.
    """
    share = 0.0
    chain: list[_SharedInput] = []
    counted_indices: set[int] = set()
    matcher = FileMatcher(job.data, job.data.train, selection.train)
    run: Run | None = base
    with ThreadBridge() as bridge:
        meter = _ShareMeter(job, selection, ClientStorage(base.client, bridge))
        while run and share <= MAX_REPEATED_SHARE:
            data = run.spec.job.data
            train = msgspec.json.decode(run.spec.inputs, type=Inputs).train
            matches = await asyncio.to_thread(
                matcher.match_files, data, train.files, run.spec.job.date
            )
            added_indices = matches.keys() - counted_indices
            chain.append(_SharedInput(_exclude_zero_weights(data), train, matches, added_indices))
            added_share = await asyncio.to_thread(meter.measure_share, chain) if matches else 0
            if not (added_share or added_indices):
                break
            share += added_share
            counted_indices |= added_indices
            run = await _read_promoted_base(run)
    return share


def _exclude_zero_weights(config: DataConfig) -> DataConfig:
    """A derived weight can select a day like a filter."""
    if config.weight is None or config.weight not in config.derived:
        return config
    name = config.weight.replace('"', '""')
    condition = f'coalesce(TRY_CAST("{name}" AS DOUBLE), 1) > 0'
    return replace(config, filter=f"({config.filter or 'true'}\n) AND {condition}")


async def _read_promoted_base(run: Run) -> Run | None:
    if run_id := run.spec.job.warm_start_run:
        with suppress(CorruptObjectError):  # The warm start does not need that model.
            return await read_run(run.client, run.spec.buckets, run_id, MODEL_ROOT)
    return None


class _ShareMeter:
    def __init__(self, job: Job, selection: Selection, source: FileSource) -> None:
        data = replace(_exclude_zero_weights(job.data), table_schemas=selection.table_schemas)
        self._job = replace(job, data=data)
        self._files = selection.train
        self._source = source

    def measure_share(self, chain: Sequence[_SharedInput]) -> float:
        """Return the share of rows, or without filters of bytes, that the last run adds."""
        amounts: Sequence[float] = [file.size for file in self._files]
        if self._job.data.filter is not None or any(run.data.filter is not None for run in chain):
            # If the shared files lack a column of a filter, all their rows count.
            with suppress(InvalidInputError, InvalidJobError):
                amounts = self._row_counts
                return self._count_repeated_rows(chain) / max(1, sum(amounts))
        run = chain[-1]
        amount = sum(amounts[index] * run.matches[index].share for index in run.added_indices)
        return amount / max(1, sum(amounts))

    @cached_property
    def _row_counts(self) -> list[float]:
        """The job's rows that the samples of each file stand for."""
        counts = [0.0] * len(self._files)
        for sample in sample_marked_rows(self._job, self._files, [], self._source):
            counts[sample.file_index] += sample.scale * sample.rows.row_count
        return counts

    def _count_repeated_rows(self, chain: Sequence[_SharedInput]) -> float:
        run = chain[-1]
        indices = [index for index in sorted(run.matches) if self._row_counts[index]]
        if not indices:
            return 0
        files = [self._files[index] for index in indices]
        samples = sample_marked_rows(self._job, files, [run.data for run in chain], self._source)
        count = 0.0
        for sample in samples:
            if (weights := sample.rows.weights) is not None:
                index = indices[sample.file_index]
                is_added = weights > 1 if index in run.added_indices else weights > 2
                count += sample.scale * int(is_added.sum()) * run.matches[index].share
        count *= sum(self._row_counts[index] for index in indices)
        count /= max(1, sum(sample.scale * sample.rows.row_count for sample in samples))
        if not count or all(run.matches[index].is_identical for index in indices):
            return count
        # A filter without an upper bound also keeps the rows that have arrived since its run.
        retained_count = count_retained_rows(
            self._job, self._files, run.data, run.train, run.matches, self._source
        )
        return min(count, retained_count)


def count_retained_rows(
    job: Job,
    files: Sequence[InputFile],
    run: DataConfig,
    train: Dataset,
    matches: dict[int, FileMatch],
    source: FileSource,
) -> float:
    """Return the rows of a run's `train`, without those that were deleted or that `job` drops."""
    data = replace(run, features=None, table_schemas=job.data.table_schemas)
    matched_files = [files[index] for index in sorted(matches)]
    dropped_count = sum(
        sample.scale * int((sample.rows.weights == 1).sum())
        for sample in sample_marked_rows(replace(job, data=data), matched_files, [job.data], source)
        if sample.rows.weights is not None
    )
    dropped_count += max(match.deleted_row_count for match in matches.values())
    margin = 1 if train.is_exact else ESTIMATE_MARGIN
    return max(0, train.summary.row_count - margin * dropped_count)


def sample_marked_rows(
    job: Job, files: Sequence[InputFile], bases: Sequence[DataConfig], source: FileSource
) -> "list[RowSample]":
    """Sample the job's rows of `files`, with the weights of `_mark_base_rows`."""
    wait_for_imports()
    from scatterfit.data.sampling.features import inspect_features
    from scatterfit.data.sampling.sampler import Sampler

    config = _mark_base_rows(job.data, bases) if bases else job.data
    return inspect_features(Sampler(files, source), config, get_row_options(job.model), None)[1]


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
