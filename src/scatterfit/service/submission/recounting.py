"""Counts the rows that listed files have at trained times, and compares them with the chain's."""

from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.core.input_files import FileRange, FileSource, InputFile
from scatterfit.core.row_counts import RowCount, merge_counts, subtract_count, sum_counts
from scatterfit.data.dataset import Dataset
from scatterfit.data.features.columns import get_columns, remove_fields
from scatterfit.data.formats.interface import RowRequest
from scatterfit.data.order.intervals import (
    ALL_TIMES,
    Intervals,
    intersect_intervals,
    subtract_intervals,
)
from scatterfit.data.order.times import exclude_times
from scatterfit.data.reader import RangeReader
from scatterfit.data.sources.reading import map_ahead
from scatterfit.nightly.chain_counts import (
    ChainCounts,
    convert_hours,
    iterate_exact_subsets,
    widen_to_hours,
)
from scatterfit.service.submission.compilation import wait_for_imports

CONCURRENCY = 8
FORMAT_KEYS = ("format", "column_names", "delimiter", "quoting", "table_schemas")

FileTimes = Mapping[int, Intervals]
FileCounts = dict[int, dict[int, RowCount]]
"""By file index and hour."""


class LateRows(NamedTuple):
    """The hours in which rewritten files may have rows that the chain has not trained on."""

    new_indices: dict[int, set[int]]
    """By hour, the files whose rows are all new. The other files have only trained ones."""
    mixed_indices: dict[int, set[int]]
    """By hour, the files that differ from the trained rows by late rows, deletions or both."""
    row_count_change: int
    """The rows of `mixed_indices`, minus the trained rows that they replace."""
    trained_counts: dict[int, RowCount]
    """The rows that count as trained in each hour of `mixed_indices`."""


class _Difference(NamedTuple):
    """The rewritten files of one hour, and the trained rows that the unchanged files lack."""

    counts: dict[int, RowCount]
    expected: RowCount
    subsets: list[set[int]]
    """The sets of files whose `counts` have the sum `expected`."""

    @property
    def is_coarse(self) -> bool:
        has_only_dates = self.expected.row_count > 0 and not self.expected.time_checksum
        return has_only_dates or len(self.subsets) > 1


def _compare_counts(counts: dict[int, RowCount], expected: RowCount) -> _Difference:
    if sum_counts(counts.values()) == expected:
        return _Difference(counts, expected, [set(counts)])
    return _Difference(counts, expected, list(iterate_exact_subsets(counts, expected)))


class Recounter:
    """Reads `files` of the job with the table `config`, with the columns of its base."""

    def __init__(
        self,
        counts: ChainCounts,
        config: DataConfig,
        base: Dataset,
        files: Sequence[InputFile],
        source: FileSource,
    ) -> None:
        keys = {key: getattr(config, key) for key in FORMAT_KEYS}
        self._config = replace(base.config, holdout_fraction=None, label_cutoff=None, **keys)
        self._job_config = replace(config, holdout_fraction=None, label_cutoff=None)
        self._options = base.options
        self._counts = counts
        self._counted_times = subtract_intervals(ALL_TIMES, widen_to_hours(counts.uncounted_times))
        self._files = files
        self._source = source

    def find_copies(self, times: FileTimes) -> dict[int, Intervals]:
        """Return the times at which files repeat all rows of a trained file or a trained hour."""
        for has_values in (False, True):  # Equal times alone may be a coincidence.
            counts = self._count_files(times, has_values)
            file_counts = {_select_checksums(count, has_values) for count in self._counts.files}
            copied_hours = {
                hour
                for hour, count in merge_counts(counts.values()).items()
                if count == self._get_trained_count(hour, has_values)
            }
            times = {
                index: intersect_intervals(times[index], self._convert_hours(hours))
                for index, file in counts.items()
                for is_copy in [sum_counts(file.values()) in file_counts]
                if (hours := file.keys() if is_copy else file.keys() & copied_hours)
            }
        return dict(times)

    def find_late_rows(
        self, rewritten: FileTimes, unchanged: FileTimes, is_skipping: bool
    ) -> LateRows:
        """Compare the rows at the trained times of `rewritten` files with the trained rows.

        With `is_skipping`, the rows of mixed files count as trained from now on.
        """
        differences: dict[int, _Difference] = {}
        # Dates identify no row, so the values must agree too.
        for has_values in (False, True) if self._config.time else (True,):
            differences |= self._list_differences(rewritten, unchanged, has_values)
            hours = [hour for hour, difference in differences.items() if difference.is_coarse]
            rewritten = _select_hours(rewritten, hours)
        return self._describe_late_rows(differences, is_skipping)

    def select_uncounted_times(self, times: FileTimes) -> FileTimes:
        """Return the parts of `times` that have no comparable counts, but rows of the job."""
        times = _select_times(times, subtract_intervals(ALL_TIMES, self._counted_times))
        if not (times and self._job_config.filter):
            return times
        wait_for_imports()
        from scatterfit.data.sampling.features import inspect_features
        from scatterfit.data.sampling.sampler import Sampler

        sampler = Sampler(self._files, self._source)
        config = inspect_features(sampler, self._job_config, self._options, None)[0]
        counts = self._count_times(times, config, has_values=False)
        return {index: part for index, part in times.items() if counts.get(index)}

    def find_empty_files(self, times: FileTimes) -> set[int]:
        """Return the indices of the files that have no row at their `times`."""
        counts = self._count_files(times, has_values=False)
        indices = (i for i in times if not subtract_intervals(times[i], self._counted_times))
        return {index for index in indices if not counts.get(index)}

    def convert_file_hours(self, indices: Mapping[int, Collection[int]]) -> FileTimes:
        """Return the times of each file, given the file `indices` of each hour."""
        file_hours = defaultdict(list)
        for hour, hour_indices in indices.items():
            for index in hour_indices:
                file_hours[index].append(hour)
        return {index: self._convert_hours(hours) for index, hours in file_hours.items()}

    def _convert_hours(self, hours: Collection[int]) -> Intervals:
        """Without `data.time`, all rows of a file count in the first hour that its path states."""
        return convert_hours(hours) if self._config.time else ALL_TIMES

    def _describe_late_rows(
        self, differences: Mapping[int, _Difference], is_skipping: bool
    ) -> LateRows:
        new_indices = {}
        mixed_indices = {}
        trained_counts = {}
        row_count_change = 0
        for hour, (counts, expected, subsets) in differences.items():
            if subsets:
                new_indices[hour] = counts.keys() - set().union(*subsets)
                continue
            observed = sum_counts(counts.values())
            unchanged = subtract_count(self._get_trained_count(hour, True), expected)
            trained_counts[hour] = sum_counts([unchanged, observed]) if is_skipping else unchanged
            mixed_indices[hour] = set(counts)
            row_count_change += observed.row_count - max(0, expected.row_count)
        return LateRows(new_indices, mixed_indices, row_count_change, trained_counts)

    def _list_differences(
        self, rewritten: FileTimes, unchanged: FileTimes, has_values: bool
    ) -> dict[int, _Difference]:
        file_counts = self._count_files(rewritten, has_values)
        hours: dict[int, dict[int, RowCount]] = defaultdict(dict)
        # The output of a compaction has more rows at trained times than a late file.
        for index in sorted(file_counts, key=lambda i: -sum_counts(file_counts[i].values())[0]):
            for hour, count in file_counts[index].items():
                hours[hour][index] = count
        totals = {hour: sum_counts(counts.values()) for hour, counts in hours.items()}
        expected = {hour: self._get_trained_count(hour, has_values) for hour in hours}
        unchanged = _select_hours(unchanged, [h for h in hours if totals[h] != expected[h]])
        for hour, count in merge_counts(self._count_files(unchanged, has_values).values()).items():
            expected[hour] = subtract_count(expected[hour], count)
        return {hour: _compare_counts(hours[hour], expected[hour]) for hour in sorted(hours)}

    def _get_trained_count(self, hour: int, has_values: bool) -> RowCount:
        return _select_checksums(self._counts.hours.get(hour, RowCount()), has_values)

    def _count_files(self, times: FileTimes, has_values: bool) -> FileCounts:
        times = _select_times(times, self._counted_times)
        return self._count_times(times, self._config, has_values)

    def _count_times(self, times: FileTimes, config: DataConfig, has_values: bool) -> FileCounts:
        files = {}
        for index, intervals in times.items():
            if file := exclude_times(self._files[index], subtract_intervals(ALL_TIMES, intervals)):
                files[index] = file
        if files:
            wait_for_imports()
        counts = map_ahead(
            lambda f: self._count_file(f, config, has_values), [*files.values()], CONCURRENCY
        )
        return dict(zip(files, counts, strict=True))

    def _count_file(
        self, file: InputFile, config: DataConfig, has_values: bool
    ) -> dict[int, RowCount]:
        from scatterfit.data.profile.row_counts import count_hours

        # The tasks have not counted a row with a malformed feature. Criteo text has no names.
        needs_fields = has_values or config.max_skipped_row_count or not config.has_column_names
        config = config if needs_fields else remove_fields(config)
        columns = get_columns(config, self._options)._replace(has_times=True)
        reader = RangeReader([file], RowRequest(config, columns), self._source)
        batches = reader.open_cursor(FileRange(0, 0, file.size)).read_rows(0, file.size)
        counts = merge_counts(count_hours(batch, columns.features) for batch in batches)
        return {hour: _select_checksums(count, has_values) for hour, count in counts.items()}


def _select_checksums(count: RowCount, has_values: bool) -> RowCount:
    return count if has_values else count._replace(value_checksum=0)


def _select_hours(times: FileTimes, hours: Collection[int]) -> FileTimes:
    return _select_times(times, convert_hours(hours))


def _select_times(times: FileTimes, selected_times: Intervals) -> FileTimes:
    parts = ((i, intersect_intervals(part, selected_times)) for i, part in times.items())
    return {index: part for index, part in parts if part}
