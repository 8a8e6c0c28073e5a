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
    """The hours in which rewritten files have rows that the chain has not trained on."""

    new_indices: dict[int, set[int]]
    """By hour, the files whose rows are all new. The other files have only trained ones."""
    mixed_indices: dict[int, set[int]]
    """By hour, the files in which nothing tells those rows from trained ones."""
    min_mixed_count: int
    """A lower bound of the new rows in the hours of `mixed_indices`."""
    trained_counts: dict[int, RowCount]
    """The trained rows that are left after deletions, or outside the files of a mixed hour."""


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

    def find_late_rows(self, rewritten: FileTimes, unchanged: FileTimes) -> LateRows:
        """Compare the rows at the trained times of `rewritten` files with the trained rows."""
        new_indices: dict[int, set[int]] = {}
        unexplained: dict[int, tuple[dict[int, RowCount], RowCount]] = {}
        for has_values in (False, True):
            coarse_hours = []
            for hour, (counts, expected) in self._list_differences(
                rewritten, unchanged, has_values
            ).items():
                subsets = list(iterate_exact_subsets(counts, expected))
                is_coarse = len(subsets) > 1 or (expected.row_count and not expected.time_checksum)
                if not subsets:
                    unexplained[hour] = counts, expected
                elif is_coarse and not has_values:
                    coarse_hours.append(hour)
                else:
                    new_indices[hour] = counts.keys() - set().union(*subsets)
            rewritten = _select_hours(rewritten, coarse_hours)
        return self._describe_late_rows(new_indices, unexplained)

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
        self,
        new_indices: dict[int, set[int]],
        unexplained: Mapping[int, tuple[dict[int, RowCount], RowCount]],
    ) -> LateRows:
        """Fewer rows count as a deletion, unless a file has new rows in another hour."""
        late_indices = set[int]().union(*new_indices.values())
        mixed_indices = {}
        trained_counts = {}
        min_mixed_count = 0
        for hour, (counts, expected) in unexplained.items():
            observed = sum_counts(counts.values())
            trained_counts[hour] = subtract_count(self._get_trained_count(hour, True), expected)
            if observed.row_count < expected.row_count and late_indices.isdisjoint(counts):
                trained_counts[hour] = sum_counts([trained_counts[hour], observed])
            else:
                mixed_indices[hour] = set(counts)
                min_mixed_count += max(0, observed.row_count - max(0, expected.row_count))
        return LateRows(new_indices, mixed_indices, max(1, min_mixed_count), trained_counts)

    def _list_differences(
        self, rewritten: FileTimes, unchanged: FileTimes, has_values: bool
    ) -> dict[int, tuple[dict[int, RowCount], RowCount]]:
        """Return by hour the counts of the `rewritten` files and their expected sum, if unequal."""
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
        return {h: (hours[h], expected[h]) for h in sorted(hours) if totals[h] != expected[h]}

    def _get_trained_count(self, hour: int, has_values: bool) -> RowCount:
        return _select_checksums(self._counts.hours.get(hour, RowCount()), has_values)

    def _count_files(self, times: FileTimes, has_values: bool) -> FileCounts:
        files = {}
        for index, intervals in times.items():
            counted_times = intersect_intervals(intervals, self._counted_times)
            file = exclude_times(self._files[index], subtract_intervals(ALL_TIMES, counted_times))
            if counted_times and file:
                files[index] = file
        if files:
            wait_for_imports()
        counts = map_ahead(
            lambda f: self._count_file(f, has_values), [*files.values()], CONCURRENCY
        )
        return dict(zip(files, counts, strict=True))

    def _count_file(self, file: InputFile, has_values: bool) -> dict[int, RowCount]:
        from scatterfit.data.profile.row_counts import count_hours

        config = self._config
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
    selected_times = convert_hours(hours)
    parts = ((i, intersect_intervals(part, selected_times)) for i, part in times.items())
    return {index: part for index, part in parts if part}
