"""Estimates how many of a job's rows are among those that a chain's record describes."""

from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from functools import cached_property
from typing import TYPE_CHECKING

from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.core.buffers import Buffer
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.core.rows import RowBatch, RowOptions
from scatterfit.data.order.intervals import ALL_TIMES, select_times
from scatterfit.errors import InvalidInputError, InvalidJobError
from scatterfit.nightly.chain import Chain, RowFilter, TrainedRows, describe_row_filter
from scatterfit.nightly.chain_matching import FileMatch
from scatterfit.service.submission.compilation import wait_for_imports
from scatterfit.service.submission.file_scans import mark_rows

if TYPE_CHECKING:
    from scatterfit.data.sampling.sample_scales import RowSample


class TrainedRowMeter:
    """Samples `files` if filters or times select the trained rows, and otherwise counts bytes."""

    def __init__(
        self, chain: Chain, config: DataConfig, files: Sequence[InputFile], source: FileSource
    ) -> None:
        self._chain = chain
        self._row_filter = describe_row_filter(config)
        self._config = replace(config, filter=self._row_filter and self._row_filter.condition)
        self._files = files
        self._source = source

    def measure_shares(
        self, matches: Mapping[int, FileMatch], must_sample: bool = False
    ) -> dict[int, float]:
        """Return each file's trained rows as a share of the input. Unsampled files are absent."""
        has_conditions = self._config.filter or self._config.time
        filters = self._list_filters(part for match in matches.values() for part in match.rows)
        if matches and (must_sample or has_conditions or filters):
            # If a file lacks a column of the chain's filters, all its rows count.
            with suppress(InvalidInputError, InvalidJobError):
                return self._sample_shares(matches)
        size = sum(file.size for file in self._files)
        return {i: match.share * self._files[i].size / size for i, match in matches.items()}

    def estimate_row_count(self) -> float:
        """Return about how many rows the job selects."""
        return sum(sample.scale * sample.rows.row_count for sample in self._samples)

    @cached_property
    def _samples(self) -> "list[RowSample]":
        return _sample_rows(self._config, self._files, self._source)

    def _sample_shares(self, matches: Mapping[int, FileMatch]) -> dict[int, float]:
        total_count = self.estimate_row_count()
        samples = [s for s in self._samples if s.file_index in matches and s.rows.row_count]
        indices = sorted({sample.file_index for sample in samples})
        filters = self._list_filters(part for index in indices for part in matches[index].rows)
        prefixes = _PrefixSource([(self._files[i], matches[i]) for i in indices], self._source)
        if filters or prefixes.files != [self._files[index] for index in indices]:
            samples = [
                sample._replace(file_index=indices[sample.file_index])
                for sample in _sample_rows(
                    mark_rows(self._config, filters), prefixes.files, prefixes
                )
            ]
        shares = dict.fromkeys(indices, 0.0)
        for sample in samples:
            count = self._count_trained_rows(sample.rows, matches[sample.file_index])
            shares[sample.file_index] += sample.scale * count / total_count
        return shares

    def _count_trained_rows(self, rows: RowBatch, match: FileMatch) -> int:
        is_trained = select_times(rows, ())
        for part in match.rows:
            is_selected = select_times(rows, part.intervals if self._config.time else ALL_TIMES)
            filters = {self._chain.readings[index].row_filter for index in part.reading_indices}
            if rows.weights is not None and filters.isdisjoint({None, self._row_filter}):
                is_selected &= rows.weights > 1
            is_trained |= is_selected
        return int(is_trained.sum())

    def _list_filters(self, parts: Iterable[TrainedRows]) -> list[RowFilter]:
        """Return the filters of `parts` that may drop a row of the job."""
        indices = sorted(set().union(*(part.reading_indices for part in parts)))
        filters = dict.fromkeys(self._chain.readings[index].row_filter for index in indices)
        return [other for other in filters if other and other != self._row_filter]


class _PrefixSource:
    """A `FileSource` for `files`, which lack what was appended since the chain has read them."""

    def __init__(self, matches: Sequence[tuple[InputFile, FileMatch]], source: FileSource) -> None:
        self._source = source
        self._whole_files = {file.name: file for file, _ in matches}
        self.files = [
            file if match.is_rewritten else replace(file, size=round(file.size * match.share))
            for file, match in matches
        ]

    def read_file(self, file: InputFile, start: int, end: int) -> Buffer:
        return self._source.read_file(self._whole_files[file.name], start, end)


def _sample_rows(
    config: DataConfig, files: Sequence[InputFile], source: FileSource
) -> "list[RowSample]":
    wait_for_imports()
    from scatterfit.data.features.columns import get_columns
    from scatterfit.data.formats.interface import RowRequest
    from scatterfit.data.sampling.features import inspect_features
    from scatterfit.data.sampling.sampler import Sampler

    sampler = Sampler(files, source)
    config, samples = inspect_features(sampler, config, RowOptions(), None)
    if config.time is None:
        return samples
    return sampler.read_samples(RowRequest(config, get_columns(config)._replace(has_times=True)))
