"""Finds the 99.9th percentile of the selected rows' times, and reads only the newest rows."""

import math
from collections.abc import Sequence
from functools import cached_property, partial

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig
from scatterfit.config.times import MAX_INSTANT, format_time
from scatterfit.core.input_files import FileRange, FileSource, InputFile
from scatterfit.core.rows import RowBatch, RowOptions
from scatterfit.data.dataset import create_empty_input_error, describe_files
from scatterfit.data.features.columns import get_columns, remove_fields
from scatterfit.data.formats.interface import RowRequest
from scatterfit.data.formats.parquet.footer import read_footer, read_trailer
from scatterfit.data.order.times import MAX_TIME, exclude_times
from scatterfit.data.reader import RangeReader
from scatterfit.data.sampling.features import inspect_features
from scatterfit.data.sampling.sampler import SEARCH_CONCURRENCY, Sampler
from scatterfit.data.sources.reading import FileReader, map_ahead
from scatterfit.errors import InvalidInputError

ROWS_PER_LATER_ROW = 1000
SEARCHED_SHARES = (0.005, 0.05)
"""The sampled shares of the newest rows that are read, until they contain the percentile."""

Times = NDArray[np.float64]


class TimeSample:
    """The times of all selected rows of a small input, or of a sample of a large one."""

    def __init__(
        self,
        files: Sequence[InputFile],
        config: DataConfig,
        options: RowOptions,
        source: FileSource,
    ) -> None:
        self._files = [file for file in files if file.size]
        self._source = source
        sampler = Sampler(self._files, source)
        config = replace(config, holdout_fraction=None, label_cutoff=None)
        config, _ = inspect_features(sampler, config, options, None)
        config = config if sampler.layout.is_streamed else remove_fields(config)
        self._request = RowRequest(config, get_columns(config, options)._replace(has_times=True))
        self._samples = sampler.read_samples(self._request)
        self._is_exact = sampler.is_exact
        parts = [_get_times(sample.rows) for sample in self._samples]
        self.times = np.concatenate([np.empty(0), *parts])
        self.scales = np.repeat([sample.scale for sample in self._samples], list(map(len, parts)))
        """The number of rows that each of `times` stands for."""
        if not len(self.times):
            raise create_empty_input_error(files, config)

    def count_rows(self) -> int:
        """Return the row count. Only the part that would need a further read is estimated."""
        if self._is_exact:
            return len(self.times)
        counts = list(map_ahead(self._count_file_rows, self._files))
        samples = (sample for sample in self._samples if counts[sample.file_index] is None)
        estimate = math.fsum(sample.scale * sample.rows.row_count for sample in samples)
        return sum(filter(None, counts)) + round(estimate) + self._unbounded_rows[0]

    def list_newest_times(self, bound: float, count: int) -> Times:
        """Return times above `bound` that include the `count` highest such times."""
        if self._is_exact:
            return self.times[self.times > bound]
        files = (exclude_times(f, [(-MAX_TIME, bound + 1)]) for f in self._files if f.time_range)
        times = np.append(
            self._scan_files(list(filter(None, files)), count)[1], self._unbounded_rows[1]
        )
        return times[times > bound]

    @cached_property
    def _unbounded_rows(self) -> tuple[int, Times]:
        """Any row of a file without bounds can be the newest, so those files are read whole."""
        files = [file for file in self._files if not file.time_range]
        size_mb = math.ceil(sum(file.size for file in files) / 2**20)
        if size_mb > self._request.config.max_search_mb:
            raise InvalidInputError(
                f"{describe_files(files)}: the default of data.label_cutoff needs a scan of "
                f"{size_mb:,} MB, because no statistics bound data.time; set data.label_cutoff to "
                'the time up to which the labels are known, such as "{date}"'
            )
        # Even compressed, a row takes more than a byte.
        size = sum(file.size for file in self._files)
        return self._scan_files(files, max(2**20, size // ROWS_PER_LATER_ROW))

    def _count_file_rows(self, file: InputFile) -> int | None:
        if not file.time_range:
            return 0
        if file.excluded_intervals or self._request.config.filter is not None:
            return None
        reader, footer_size = read_trailer(FileReader(file, self._source))
        return int(read_footer(reader).metadata.num_rows) or None if footer_size else None

    def _scan_files(self, files: Sequence[InputFile], count: int) -> tuple[int, Times]:
        """Return the number of rows with a time, and the `count` highest times."""
        row_count = 0
        times = np.empty(0)
        for part in map_ahead(partial(self._scan_file, count), files, SEARCH_CONCURRENCY):
            row_count += part[0]
            times = _keep_highest([times, part[1]], count)
        return row_count, times

    def _scan_file(self, count: int, file: InputFile) -> tuple[int, Times]:
        reader = RangeReader([file], self._request, self._source)
        batches = reader.open_cursor(FileRange(0, 0, file.size)).read_rows(0, file.size)
        parts = list(map(_get_times, batches))
        return sum(map(len, parts)), _keep_highest(parts, count)


def find_percentile(samples: Sequence[TimeSample]) -> float:
    """Return the lowest time that at most one in `ROWS_PER_LATER_ROW` of all rows exceeds."""
    if abs(percentile := _search_percentile(samples)) >= MAX_INSTANT:
        raise InvalidInputError(
            f"the newest rows have a data.time in {format_time(percentile)}. Check its unit: "
            "to_timestamp takes seconds, and epoch_ms milliseconds"
        )
    return percentile


def _search_percentile(samples: Sequence[TimeSample]) -> float:
    rank = sum(sample.count_rows() for sample in samples) // ROWS_PER_LATER_ROW + 1
    times = np.concatenate([sample.times for sample in samples])
    scales = np.concatenate([sample.scales for sample in samples])
    levels = 1 - np.array(SEARCHED_SHARES)
    for bound in [*np.quantile(times, levels, weights=scales, method="inverted_cdf"), -(2.0**62)]:
        newest = _keep_highest([sample.list_newest_times(bound, rank) for sample in samples], rank)
        if len(newest) == rank:
            break
        if scales[times == bound].sum() >= 4 * rank:  # Such as a date, whose rows need no read.
            return float(bound)
    return float(newest.min())


def _get_times(batch: RowBatch) -> Times:
    return np.empty(0) if batch.times is None else batch.times[~np.isnan(batch.times)]


def _keep_highest(parts: Sequence[Times], count: int) -> Times:
    return np.sort(np.concatenate([np.empty(0), *parts]))[-count:].copy()
