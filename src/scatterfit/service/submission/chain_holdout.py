"""Keeps the rows that a warm-start chain has trained on out of the holdout of its next run."""

import asyncio
import logging
from collections.abc import Hashable, Sequence
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.job import Job
from scatterfit.core.buffers import Buffer
from scatterfit.core.concurrency import ThreadBridge
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.data.dataset import Dataset, describe_files
from scatterfit.data.features.columns import get_features
from scatterfit.errors import CorruptObjectError, InvalidInputError, InvalidJobError
from scatterfit.nightly.held_out_fractions import get_held_out_fraction
from scatterfit.nightly.trained_files import (
    FileMatch,
    FileMatcher,
    are_filters_equal_without_dates,
    describe_filter,
)
from scatterfit.nightly.warm_start import create_warm_start_error
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.model_copies import open_model
from scatterfit.protocol.run import Run
from scatterfit.service.submission.inputs import ClientStorage
from scatterfit.service.submission.repeated_rows import count_retained_rows, sample_marked_rows

_logger = logging.getLogger(__name__)


async def exclude_trained_rows(job: Job, inputs: Inputs, base: Run) -> Inputs | None:
    """Limit what `data.holdout_fraction` selects from the files of `base` and its ancestors.

    If no file remains, or if they have trained on `data.holdout`, the job cannot use `base`.
    The result is then None, or `InvalidJobError` is raised if `job.warm_start_run` names `base`.
    """
    if not (job.data.holdout_fraction or inputs.holdout):
        return inputs
    dataset = inputs.holdout or inputs.train
    search = _ChainSearch(job, dataset)
    run: Run | None = base
    with ThreadBridge() as bridge:
        source = ClientStorage(base.client, bridge)
        while run:
            await asyncio.to_thread(search.add_ancestor, run, source)
            run = await _read_base(run, base.spec.buckets)
    limits = search.limits
    if not limits:
        return inputs
    names = describe_files([dataset.files[index] for index in sorted(limits)])
    if inputs.holdout:
        cause = f"chain has trained on rows of data.holdout ({names})"
        _reject_base(job, base, cause, "select newer rows")
        return None
    files = tuple(
        replace(file, max_holdout_fraction=limits[index]) if index in limits else file
        for index, file in enumerate(dataset.files)
    )
    cause = f"chain has trained on rows that data.holdout_fraction selects from {names}"
    if not any(file.size and file.max_holdout_fraction for file in files):
        remedy = "add newer files to data.train, or remove data.holdout_fraction"
        _reject_base(job, base, cause, remedy)
        return None
    _logger.warning(f"note: the warm-start {cause}, so those are not held out")
    return replace(inputs, train=replace(dataset, files=files))


def _reject_base(job: Job, base: Run, cause: str, remedy: str) -> None:
    """An error for the registry's model would recur every night, since that model stays."""
    if job.warm_start_run is not None:
        raise create_warm_start_error(job, base, f"its {cause}: {remedy}")
    _logger.warning(f"note: this run starts from scratch, because the warm-start {cause}")


async def _read_base(run: Run, buckets: Sequence[str]) -> Run | None:
    if run_id := run.spec.job.warm_start_run:
        with suppress(CorruptObjectError, InvalidJobError):  # Users may delete old runs.
            return await open_model(run.client, buckets, run_id)
    return None


class _ChainSearch:
    """Finds the files of `dataset`, which has the job's holdout, that ancestors have trained on."""

    def __init__(self, job: Job, dataset: Dataset) -> None:
        self._job = job
        self._dataset = dataset
        patterns = job.data.holdout or job.data.train
        self._matcher = FileMatcher(job.data, patterns, dataset.files)
        self.limits: dict[int, float] = {}
        """`InputFile.max_holdout_fraction` by file index, where it has an effect."""
        self._indices_with_rows = set(range(len(dataset.files)))

    def add_ancestor(self, run: Run, source: FileSource) -> None:
        train = msgspec.json.decode(run.spec.inputs, type=Inputs).train
        job_fraction = self._job.data.holdout_fraction
        fraction = 0.0
        key = get_features(train.config).holdout_key
        # Another filter gives a row other predecessors, but a window of other dates does not.
        has_same_context = not (key and key.has_context) or are_filters_equal_without_dates(
            train.config, self._job.data
        )
        has_same_hash = _describe_split(train.config) == _describe_split(self._dataset.config)
        if job_fraction and has_same_hash and has_same_context:
            fraction = get_held_out_fraction(run.spec, train)
            if min(fraction, *(file.max_holdout_fraction for file in train.files)) >= job_fraction:
                return
        matches = self._matcher.match_files(run.spec.job.data, train.files, run.spec.job.date)
        limits = {}
        for index, match in matches.items():
            limit = min(fraction, match.max_holdout_fraction)
            if match.share and limit < self.limits.get(index, job_fraction or 1):
                limits[index] = limit
        for index in self._select_shared(set(limits), train, matches, source):
            self.limits[index] = limits[index]

    def _select_shared(
        self, indices: set[int], train: Dataset, matches: dict[int, FileMatch], source: FileSource
    ) -> set[int]:
        """Return the files among `indices` in which the job selects a row of `train`."""
        job_filter = describe_filter(self._job.data)
        ancestor_filter = describe_filter(train.config)
        # A file of `data.holdout` is sampled in any case, since files without rows are equal too.
        if self._job.data.holdout_fraction and ancestor_filter == job_filter:
            return indices
        rewritten = {index for index in indices if matches[index].is_rewritten}
        if ancestor_filter not in ("", job_filter):
            indices -= rewritten  # A sample cannot tell whether that filter keeps old or new rows.
        if indices.isdisjoint(self._indices_with_rows):
            return set()
        config = replace(self._job.data, table_schemas=self._dataset.config.table_schemas)
        job = replace(self._job, data=config)
        files = self._dataset.files
        prefixes = _PrefixSource(files, matches, source)
        try:
            samples = sample_marked_rows(job, prefixes.files, [train.config], prefixes)
            row_count = sum(
                s.scale * s.rows.row_count for s in samples if s.file_index in rewritten
            )
            if row_count and ancestor_filter != job_filter and indices & rewritten:
                retained_count = count_retained_rows(
                    job, files, train.config, train, matches, source
                )
                if retained_count < 1:
                    indices -= rewritten
        except (InvalidInputError, InvalidJobError):  # A file lacks a column of that filter.
            return {index for index in indices if matches[index].is_identical}
        self._indices_with_rows = {sample.file_index for sample in samples if sample.rows.row_count}
        shared = indices & {
            sample.file_index
            for sample in samples
            if sample.rows.weights is not None and (sample.rows.weights > 1).any()
        }
        return shared and shared | (indices - self._indices_with_rows)


class _PrefixSource:
    """A `FileSource` for `files`, which lack what was appended since the run of `matches`."""

    def __init__(
        self, files: Sequence[InputFile], matches: dict[int, FileMatch], source: FileSource
    ) -> None:
        self._source = source
        self._whole_files = {file.name: file for file in files}
        self.files = list(files)
        for index, match in matches.items():
            if not match.is_rewritten:
                size = round(files[index].size * match.share)
                self.files[index] = replace(files[index], size=size)

    def read_file(self, file: InputFile, start: int, end: int) -> Buffer:
        return self._source.read_file(self._whole_files[file.name], start, end)


def _describe_split(config: DataConfig) -> Hashable:
    """Return a value that is equal for two runs of a chain if a row has one split hash in both."""
    features = get_features(config)
    if (key := features.holdout_key) is None:
        return None
    fields = frozenset(
        (field.hash_key, field.boundaries, field.is_list)
        for field in features.fields
        if field.hash_key in key.hash_keys
    )
    return key, fields
