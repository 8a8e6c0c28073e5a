"""Keeps the rows that a warm-start chain has trained on out of the holdout of its next run."""

import asyncio
import logging
import re
from collections.abc import Hashable, Sequence
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.job import Job
from scatterfit.core.concurrency import ThreadBridge
from scatterfit.core.input_files import FileSource
from scatterfit.data.dataset import Dataset, describe_files
from scatterfit.data.features.columns import get_features
from scatterfit.errors import CorruptObjectError, InvalidInputError, InvalidJobError
from scatterfit.nightly.held_out_fractions import get_held_out_fraction
from scatterfit.nightly.trained_files import FileMatcher, describe_filter
from scatterfit.nightly.warm_start import create_warm_start_error
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.model_copies import open_model
from scatterfit.protocol.run import Run
from scatterfit.service.preparation.inputs import ClientStorage
from scatterfit.service.preparation.repeated_rows import sample_marked_rows

_logger = logging.getLogger(__name__)


async def exclude_trained_rows(job: Job, inputs: Inputs, base: Run) -> Inputs:
    """Limit what `data.holdout_fraction` selects from the files of `base` and its ancestors.

    Raises `InvalidJobError` if no file remains, or if they have trained on `data.holdout`.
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
        cause = f"its chain has trained on rows of data.holdout ({names}): select newer rows"
        raise create_warm_start_error(job, base, cause)
    files = tuple(
        replace(file, max_holdout_fraction=limits[index]) if index in limits else file
        for index, file in enumerate(dataset.files)
    )
    cause = f"chain has trained on rows that data.holdout_fraction selects from {names}"
    if not any(file.size and file.max_holdout_fraction for file in files):
        remedy = "add newer files to data.train, or remove data.holdout_fraction"
        raise create_warm_start_error(job, base, f"its {cause}: {remedy}")
    _logger.warning(f"note: the warm-start {cause}, so those are not held out")
    return replace(inputs, train=replace(dataset, files=files))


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
        if job_fraction and _describe_split(train.config) == _describe_split(self._dataset.config):
            fraction = get_held_out_fraction(run.spec, train)
            if min(fraction, *(file.max_holdout_fraction for file in train.files)) >= job_fraction:
                return
        limits = {}
        for index, match in self._matcher.match_files(run.spec.job.data, train.files).items():
            limit = min(fraction, match.max_holdout_fraction)
            # A sample cannot tell whether another filter keeps old rows or appended ones.
            is_known = match.is_identical or self._keeps_all_rows(train.config)
            if is_known and limit < self.limits.get(index, job_fraction or 1):
                limits[index] = limit
        for index in self._select_shared(set(limits), train.config, source):
            self.limits[index] = limits[index]

    def _keeps_all_rows(self, ancestor: DataConfig) -> bool:
        return describe_filter(ancestor) in ("", describe_filter(self._job.data))

    def _select_shared(
        self, indices: set[int], ancestor: DataConfig, source: FileSource
    ) -> set[int]:
        """Return the files among `indices` in which both jobs' filters keep the same row."""
        # A file of `data.holdout` is sampled in any case, since files without rows are equal too.
        if self._job.data.holdout_fraction and self._keeps_all_rows(ancestor):
            return indices
        if indices.isdisjoint(self._indices_with_rows):
            return set()
        config = replace(self._job.data, table_schemas=self._dataset.config.table_schemas)
        try:
            samples = sample_marked_rows(
                replace(self._job, data=config), self._dataset.files, [ancestor], source
            )
        except (InvalidInputError, InvalidJobError):  # A file lacks a column of that filter.
            return indices
        self._indices_with_rows = {sample.file_index for sample in samples if sample.rows.row_count}
        shared = indices & {
            sample.file_index
            for sample in samples
            if sample.rows.weights is not None and (sample.rows.weights > 1).any()
        }
        return shared and shared | (indices - self._indices_with_rows)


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
    # Another filter gives a row other predecessors, but a window of other dates does not.
    return key, fields, key.has_context and re.sub(r"\d+", "", describe_filter(config))
