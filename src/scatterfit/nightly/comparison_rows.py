"""A bounded sample of a run's holdout, decoded once for each of one or two sets of features."""

from collections.abc import Iterator, Mapping, Sequence
from itertools import chain
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig
from scatterfit.core.input_files import FileRange, FileSource, InputFile
from scatterfit.core.rows import RowBatch, RowOptions
from scatterfit.data.batches import collect_batches, select_rows
from scatterfit.data.dataset import Dataset, describe_files
from scatterfit.data.features.columns import get_columns, get_features
from scatterfit.data.formats.interface import RowRequest
from scatterfit.data.holdout.split import (
    SplitHasher,
    limit_held_out,
    select_always_held_out,
    select_held_out,
)
from scatterfit.data.reader import RangeReader
from scatterfit.data.sources.reading import map_ahead
from scatterfit.errors import InvalidInputError
from scatterfit.nightly.comparison_ranges import MAX_SKIPPED_SIZE, limit_gaps, sample_ranges
from scatterfit.nightly.held_out_fractions import get_held_out_fraction
from scatterfit.nightly.trained_files import FileMatcher
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.spec import RunSpec

MAX_SAMPLE_SIZE = 256 << 20
"""The approximate bytes of the kept rows, for one set of features."""
MAX_DECODED_ROW_COUNT = 12_000_000
MAX_ESTIMATE_RATIO = 2
"""A range that has more than this multiple of its estimated rows is truncated."""
READER_COUNT = 4
MIN_UNSEEN_ROW_COUNT = 500

FeatureSet = tuple[DataConfig, RowOptions]
Mask = NDArray[np.bool_]


class IncumbentSplit(NamedTuple):
    """What is known about the rows of the candidate's files that the incumbent has trained on."""

    fraction: float = 0.0
    """Its `data.holdout_fraction`, or 0 if its hashes cannot be computed from the files."""
    file_fractions: Mapping[int, float] = {}
    """By index, the files that were its training input too, and the fraction that it held out."""
    has_same_files: bool = False
    reordered_indices: frozenset[int] = frozenset()
    """Its files that were rewritten since, if its hashes depend on the order of the rows."""

    def select_held_out(self, batch: RowBatch, file_index: int) -> Mask:
        """`batch` has the `split_hashes` of the incumbent's features."""
        if not (fraction := self.file_fractions.get(file_index, self.fraction)):
            return np.zeros(batch.row_count, np.bool_)
        if file_index in self.file_fractions and not self.has_same_files:
            return select_always_held_out(batch, fraction)
        return select_held_out(batch, fraction)


def describe_incumbent_split(
    spec: RunSpec, config: DataConfig, files: Sequence[InputFile]
) -> IncumbentSplit:
    """Return how the run of `spec` has used `files`, which the candidate's `config` splits."""
    if not config.holdout_fraction:
        return IncumbentSplit()
    train = msgspec.json.decode(spec.inputs, type=Inputs).train
    fraction = get_held_out_fraction(spec, train)
    matches = FileMatcher(config, config.train, files).match_files(spec.job.data, train.files)
    key = get_features(train.config).holdout_key
    rewritten = frozenset(index for index, match in matches.items() if match.is_rewritten)
    sizes, trained_sizes = ([f.size for f in group if f.size] for group in (files, train.files))
    return IncumbentSplit(
        min(fraction, max(file.max_holdout_fraction for file in train.files)),
        {index: min(fraction, match.max_holdout_fraction) for index, match in matches.items()},
        len(matches) - len(rewritten) == len(sizes) and sizes == trained_sizes,
        rewritten if key and key.has_context else frozenset(),
    )


class _FileSample(NamedTuple):
    batches: list[RowBatch]
    """The candidate's holdout rows, for each set of features."""
    is_held_out: Mask
    """Which of them the incumbent holds out too."""
    is_trained_file: bool
    is_reordered_file: bool


def sample_same_rows(
    dataset: Dataset, feature_sets: Sequence[FeatureSet], source: FileSource, split: IncumbentSplit
) -> list[list[RowBatch]]:
    """Return the rows of spaced ranges: for each set, one batch per file.

    The first set is that of `dataset`, and the last one is the incumbent's. Under
    `data.holdout_fraction`, rows that the incumbent has trained on are left out, unless fewer than
    `MIN_UNSEEN_ROW_COUNT` would remain. Raises `InvalidInputError` if a file lacks a column, or if
    a row is malformed for only one of the sets.
    """
    sampler = _Sampler(dataset, feature_sets, source, split)
    samples = sampler.read_files()
    # Another file may be a compacted copy of a trained one, so the hashes are the better evidence.
    choices = (
        [sample.is_held_out & (not sample.is_reordered_file) for sample in samples],
        [sample.is_held_out for sample in samples],
        [sample.is_held_out | (not sample.is_trained_file) for sample in samples],
    )
    rows = [sample.batches for sample in samples]
    for masks in choices if dataset.config.holdout_fraction else ():
        if sum(map(np.count_nonzero, masks)) >= MIN_UNSEEN_ROW_COUNT:
            rows = [
                [select_rows(batch, mask) for batch in batches]
                for batches, mask in zip(rows, masks, strict=True)
            ]
            break
    return [list(batches) for batches in zip(*rows, strict=True)]


class _Sampler:
    def __init__(
        self,
        dataset: Dataset,
        feature_sets: Sequence[FeatureSet],
        source: FileSource,
        split: IncumbentSplit,
    ) -> None:
        self._dataset = dataset
        self._source = source
        self._split = split
        self._fraction = dataset.config.holdout_fraction
        self._requests = [
            dataset.request._replace(config=config, columns=get_columns(config, options))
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
        split = self._split
        mask = split.select_held_out(batches[-1], file_index)
        return _FileSample(
            batches, mask, file_index in split.file_fractions, file_index in split.reordered_indices
        )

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
