"""Keeps the rows that a warm-start chain has trained on out of the holdout of its next run."""

import asyncio
import logging
import re
from collections import defaultdict
from collections.abc import Hashable, Iterable, Sequence
from contextlib import suppress
from os.path import normpath
from typing import NamedTuple

import msgspec
import xxhash
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.job import Job
from scatterfit.config.sql.program import list_steps
from scatterfit.core.concurrency import ThreadBridge
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.data.dataset import Dataset, describe_files
from scatterfit.data.features.columns import get_features
from scatterfit.errors import CorruptObjectError, InvalidInputError, InvalidJobError
from scatterfit.nightly.held_out_fractions import list_held_out_fractions
from scatterfit.nightly.warm_start import create_warm_start_error
from scatterfit.protocol.inputs import DIGEST_RANGE_SIZE, Inputs, list_ranges
from scatterfit.protocol.model_copies import open_model
from scatterfit.protocol.run import Run
from scatterfit.service.preparation.inputs import ClientStorage
from scatterfit.service.preparation.repeated_rows import sample_marked_rows

_logger = logging.getLogger(__name__)


class _Match(NamedTuple):
    """A training file of an ancestor that may have the rows of one of the job's files."""

    file_index: int
    trained_file: InputFile
    fraction: float
    """The ancestor has trained on the rows whose split hash, as the job computes it, is higher."""


async def exclude_trained_rows(job: Job, inputs: Inputs, base: Run) -> Inputs:
    """Limit what `data.holdout_fraction` selects from the files of `base` and its ancestors.

    Raises `InvalidJobError` if no file remains, or if they have trained on `data.holdout`.
    """
    if not (job.data.holdout_fraction or inputs.holdout):
        return inputs
    dataset = inputs.holdout or inputs.train
    search = _ChainSearch(job, dataset)
    run: Run | None = base
    while run:
        search.add_ancestor(run)
        run = await _read_base(run, base.spec.buckets)
    with ThreadBridge() as bridge:
        limits = await asyncio.to_thread(search.compute_limits, ClientStorage(base.client, bridge))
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
        self._ancestors: list[tuple[DataConfig, list[_Match]]] = []
        self._names = {normpath(file.name) for file in dataset.files}
        self._indices: dict[str | int, list[int]] = defaultdict(list)
        """By name and by size."""
        for index, file in enumerate(dataset.files):
            self._indices[normpath(file.name)].append(index)
            self._indices[file.size].append(index)
        self._indices_with_rows = set(range(len(dataset.files)))

    def add_ancestor(self, run: Run) -> None:
        train = msgspec.json.decode(run.spec.inputs, type=Inputs).train
        job_fraction = self._job.data.holdout_fraction
        is_same_split = _describe_split(train.config) == _describe_split(self._dataset.config)
        has_same_names = self._names == {normpath(file.name) for file in train.files}
        matches = []
        for file, held_out_fraction in list_held_out_fractions(run.spec, train):
            fraction = held_out_fraction if job_fraction and is_same_split else 0.0
            if file.size and fraction < (job_fraction or 1):
                keys = (normpath(file.name), file.size)
                matches += [
                    _Match(index, file, fraction)
                    for index in {index for key in keys for index in self._indices.get(key, ())}
                    if _may_begin_with(self._dataset.files[index], file, has_same_names)
                ]
        if matches:
            self._ancestors.append((train.config, matches))

    def compute_limits(self, source: FileSource) -> dict[int, float]:
        """Return `InputFile.max_holdout_fraction` by file index, where it has an effect."""
        sizes: dict[int, set[int]] = defaultdict(set)
        for _, matches in self._ancestors:
            for index, trained_file, _ in matches:
                if trained_file.digest and not self._dataset.files[index].bucket:
                    sizes[index].add(trained_file.size)
        digests = {
            index: _digest_prefixes(source, self._dataset.files[index], prefix_sizes)
            for index, prefix_sizes in sizes.items()
        }
        limits: dict[int, float] = {}
        for config, matches in self._ancestors:
            fractions = {
                index: fraction
                for index, file, fraction in sorted(matches, key=lambda match: -match.fraction)
                if fraction < limits.get(index, 1)
                and (index not in digests or not file.digest or file.digest in digests[index])
                # A sample cannot tell whether another filter keeps old rows or appended ones.
                and (file.size == self._dataset.files[index].size or self._keeps_all_rows(config))
            }
            limits |= {i: fractions[i] for i in self._select_shared(set(fractions), config, source)}
        return limits

    def _keeps_all_rows(self, ancestor: DataConfig) -> bool:
        return _describe_filter(ancestor) in ("", _describe_filter(self._job.data))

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


def _may_begin_with(file: InputFile, trained_file: InputFile, has_same_names: bool) -> bool:
    """A digest decides later for a local file. Otherwise, see `find_shared_files`."""
    if trained_file.digest and not file.bucket:
        return file.size >= trained_file.size
    is_rewritten = bool(file.etag) and has_same_names
    is_restored = normpath(file.name) == normpath(trained_file.name) and not is_rewritten
    has_same_etag = bool(file.etag) and file.etag == trained_file.etag
    return file.size == trained_file.size and (has_same_etag or is_restored)


def _digest_prefixes(source: FileSource, file: InputFile, sizes: Iterable[int]) -> set[str]:
    """Return the `InputFile.digest` of the first bytes of `file`, for each of `sizes`."""
    digest = xxhash.xxh3_64()
    digests = set()
    offset = 0
    for size in sorted(sizes):
        for start, end in list_ranges(offset, size, DIGEST_RANGE_SIZE):
            digest.update(source.read_file(file, start, end))
        digests.add(digest.hexdigest())
        offset = size
    return digests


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
    return key, fields, key.has_context and re.sub(r"\d+", "", _describe_filter(config))


def _describe_filter(config: DataConfig) -> str:
    steps = list_steps(config, (), has_filter=True)
    return "\n".join(config.derived[s.name] if s.name else str(config.filter) for s in steps)
