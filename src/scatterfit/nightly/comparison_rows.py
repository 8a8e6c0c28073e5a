"""A bounded sample of a run's holdout, decoded once for each of one or two sets of features."""

from collections.abc import Iterator, Sequence
from itertools import chain
from typing import NamedTuple

import numpy as np

from scatterfit.config.data import DataConfig
from scatterfit.core.input_files import FileRange, FileSource
from scatterfit.core.rows import RowBatch, RowOptions
from scatterfit.data.batches import collect_batches, select_rows
from scatterfit.data.dataset import Dataset, describe_files
from scatterfit.data.features.columns import get_columns
from scatterfit.data.formats.interface import RowRequest
from scatterfit.data.holdout.split import (
    SplitHasher,
    limit_held_out,
    select_held_out,
)
from scatterfit.data.reader import RangeReader
from scatterfit.data.sources.reading import map_ahead
from scatterfit.errors import InvalidInputError
from scatterfit.nightly.comparison_ranges import MAX_SKIPPED_SIZE, limit_gaps, sample_ranges
from scatterfit.nightly.incumbent_rows import (
    IncumbentRows,
    Mask,
    RowMasks,
    choose_masks,
    create_unseen_masks,
)

MAX_SAMPLE_SIZE = 256 << 20
"""The approximate bytes of the kept rows, for one set of features."""
MAX_DECODED_ROW_COUNT = 12_000_000
MAX_ESTIMATE_RATIO = 2
"""A range that has more than this multiple of its estimated rows is truncated."""
READER_COUNT = 4

FeatureSet = tuple[DataConfig, RowOptions]


class ComparedRows(NamedTuple):
    batches: list[list[RowBatch]]
    """For each set of features, one batch per file."""
    has_trained_rows: bool
    """Whether the incumbent has trained on them, because too few others exist."""


class _FileSample(NamedTuple):
    batches: list[RowBatch]
    """The candidate's holdout rows, for each set of features."""
    masks: RowMasks


def sample_same_rows(
    dataset: Dataset,
    feature_sets: Sequence[FeatureSet],
    source: FileSource,
    incumbent: IncumbentRows | None = None,
) -> ComparedRows:
    """Return the rows of spaced ranges, if possible without the incumbent's training rows.

    The first set is that of `dataset`, and the last one is the incumbent's. Raises
    `InvalidInputError` if a file lacks a column, or if a row is malformed for only one of the sets.
    """
    samples = _Sampler(dataset, feature_sets, source, incumbent).read_files()
    rows = [sample.batches for sample in samples]
    if masks := choose_masks([sample.masks for sample in samples]):
        rows = [
            batches if mask.all() else [select_rows(batch, mask) for batch in batches]
            for batches, mask in zip(rows, masks, strict=True)
        ]
    return ComparedRows([list(batches) for batches in zip(*rows, strict=True)], masks is None)


class _Sampler:
    def __init__(
        self,
        dataset: Dataset,
        feature_sets: Sequence[FeatureSet],
        source: FileSource,
        incumbent: IncumbentRows | None,
    ) -> None:
        self._dataset = dataset
        self._source = source
        self._incumbent = incumbent
        self._fraction = dataset.config.holdout_fraction
        has_times = incumbent is not None and incumbent.needs_times
        self._requests = [
            dataset.request._replace(
                config=config, columns=get_columns(config, options)._replace(has_times=has_times)
            )
            for config, options in feature_sets
        ]
        self._hashers = [
            SplitHasher(features) if dataset.is_exact and features.holdout_key else None
            for features in (request.columns.features for request in self._requests)
        ]
        """The files of a small input are hashed as one sequence."""
        row_size = max(request.columns.record_size for request in self._requests)
        row_size += dataset.parsed_row_size - dataset.columns.record_size
        row_count = min(MAX_DECODED_ROW_COUNT, MAX_SAMPLE_SIZE / row_size / (self._fraction or 1))
        self._files = sample_ranges(dataset, row_count / dataset.summary.row_count)
        size = sum(part.size for part in chain.from_iterable(self._files))
        self._max_rows_per_byte = MAX_ESTIMATE_RATIO * row_count / size

    def read_files(self) -> list[_FileSample]:
        if any(self._hashers):
            return list(map(self._read_file, self._files))
        concurrency = self._dataset.layout.limit_concurrency(READER_COUNT)
        return list(map_ahead(self._read_file, self._files, concurrency))

    def _read_file(self, ranges: list[FileRange]) -> _FileSample:
        file_index = ranges[0].file_index
        candidate, *others = self._requests
        masks = [np.zeros(0, np.bool_)]
        selected = []
        for batch in self._iterate_rows(0, ranges):
            is_held_out = select_held_out(batch, self._fraction) if self._fraction else None
            masks.append(np.ones(batch.row_count, np.bool_) if is_held_out is None else is_held_out)
            selected.append(select_rows(batch, masks[-1]))
        batches = [collect_batches(selected, candidate.columns)]
        if others:
            batches.append(self._read_same_rows(ranges, np.concatenate(masks), batches[0]))
        if self._incumbent is None:
            return _FileSample(batches, create_unseen_masks(batches[0]))
        return _FileSample(batches, self._incumbent.classify_rows(batches[-1], file_index))

    def _read_same_rows(self, ranges: list[FileRange], mask: Mask, rows: RowBatch) -> RowBatch:
        """Return `rows`, which `mask` selects from `ranges`, with the incumbent's features."""
        row_count = 0
        selected = []
        for batch in self._iterate_rows(1, ranges):
            indices = np.flatnonzero(mask[row_count : row_count + batch.row_count])
            selected.append(select_rows(batch, indices))
            row_count += batch.row_count
        result = collect_batches(selected, self._requests[1].columns)
        if row_count != len(mask) or not np.array_equal(result.labels, rows.labels):
            names = describe_files(self._dataset.files)
            raise InvalidInputError(f"{names}: rows are malformed for only one of the models")
        return result

    def _iterate_rows(self, set_index: int, ranges: list[FileRange]) -> Iterator[RowBatch]:
        hasher = self._hashers[set_index]
        for part, batches in self._iterate_ranges(self._requests[set_index], ranges):
            if hasher:
                fraction = self._dataset.files[part.file_index].max_holdout_fraction
                yield from (limit_held_out(hasher.add_hashes(batch), fraction) for batch in batches)
            elif self._dataset.is_exact:
                yield from batches
            else:
                yield from _limit_rows(batches, 1 + int(self._max_rows_per_byte * part.size))

    def _iterate_ranges(
        self, request: RowRequest, ranges: list[FileRange]
    ) -> Iterator[tuple[FileRange, Iterator[RowBatch]]]:
        """A file that can be decoded only from its start is decoded once."""
        reader = RangeReader(self._dataset.files, request, self._source)
        if ranges[-1].start:
            cursor = reader.open_cursor(ranges[0]._replace(start=0, end=0))
            layout = cursor.describe_layout()
            if layout.unit_size >= self._dataset.files[ranges[0].file_index].size:
                if layout.is_streamed:
                    ranges = limit_gaps(ranges, MAX_SKIPPED_SIZE // len(self._files))
                cursor.prefetch_until(ranges[-1].end)
                yield from ((part, cursor.read_rows(part.start, part.end)) for part in ranges)
                return
        for part in ranges:
            yield part, reader.open_cursor(part).read_rows(part.start, part.end)


def _limit_rows(batches: Iterator[RowBatch], row_count: int) -> Iterator[RowBatch]:
    for batch in batches:
        yield select_rows(batch, slice(row_count))
        row_count -= batch.row_count
        if row_count <= 0:
            return
