"""Counts the rows that listed files have at trained times, and compares them with the chain's."""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from contextlib import suppress
from copy import copy
from functools import cache, cached_property
from typing import TYPE_CHECKING, NamedTuple

import msgspec
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.times import MICROSECONDS_PER_HOUR, parse_time_range
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.core.row_counts import (
    HashSample,
    RowCount,
    RowCounts,
    merge_counts,
    merge_samples,
    subtract_count,
    sum_counts,
)
from scatterfit.data.features.columns import remove_looked_up_fields
from scatterfit.data.order.intervals import (
    ALL_TIMES,
    Intervals,
    intersect_intervals,
    subtract_intervals,
)
from scatterfit.data.order.times import merge_intervals
from scatterfit.errors import InvalidInputError, InvalidJobError
from scatterfit.nightly.chain import Chain, RowFilter, describe_row_filter, get_comparable_counts
from scatterfit.nightly.chain_counts import convert_hours, widen_to_hours
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.spec import RunSpec
from scatterfit.service.submission.changed_filters import compare_rows
from scatterfit.service.submission.file_scans import (
    FileScanner,
    FileTimes,
    intersect_file_times,
    is_filter_shadowed,
    replace_filter,
)
from scatterfit.service.submission.sampled_rows import (
    FileSamples,
    Overlap,
    find_sampled_copies,
    measure_overlap,
    select_copies,
)

if TYPE_CHECKING:
    from scatterfit.nightly.chain_subsets import SubsetIndex

FORMAT_KEYS = ("format", "column_names", "delimiter", "quoting", "table_schemas")
MAX_DELETED_SHARE = 0.25
"""If a path has lost more of a day's rows, they may have moved to the new files of another one."""

FileCounts = dict[int, dict[int, RowCount]]
"""By file index and hour."""


class Copies(NamedTuple):
    exact_times: dict[int, Intervals]
    """By file index, the times at which it repeats all rows of trained files or hours."""
    possible_times: dict[int, Intervals]
    """By file index, the times at which it may mix copies of trained rows with other rows."""
    unconfirmed_indices: frozenset[int] = frozenset()
    """The files of `possible_times` that have enough rows to be a copy, but no equal checksum."""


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
    confirmed_times: Intervals
    """The times at which the job selects every trained row, so that any other row is untrained."""


class _Difference(NamedTuple):
    """The rewritten files of one hour, and the trained rows that the unchanged files lack."""

    counts: dict[int, RowCount]
    expected: RowCount
    subsets: list[set[int]]
    """The sets of files whose `counts` have the sum `expected`."""

    @property
    def is_coarse(self) -> bool:
        """Whether the values are needed: to decide, or for the new count of a mixed hour."""
        has_only_dates = self.expected.row_count > 0 and not self.expected.time_checksum
        return has_only_dates or len(self.subsets) != 1


class Recounter:
    """Reads the rows that the table `config` selects from `files`, with the columns of its base."""

    def __init__(
        self,
        chain: Chain,
        config: DataConfig,
        base: RunSpec,
        files: Sequence[InputFile],
        source: FileSource,
    ) -> None:
        self._job_config = config
        self._files = files
        self._period_hour_count = 1 if config.time else 24
        self._base = msgspec.json.decode(base.inputs, type=Inputs).train
        self._source = source
        self._row_filter = describe_row_filter(replace(config, weight=None))
        counts = get_comparable_counts(chain, config)
        if is_filter_shadowed(self._base.config, self._row_filter):  # See `_config`.
            counts = replace(counts, rehashed_times=ALL_TIMES, samples={}, time_samples={})
        if config.time is None:  # The time of a path identifies no row.
            counts = replace(counts, time_samples={})
        self._counts = counts
        length = self._period_hour_count * MICROSECONDS_PER_HOUR
        uncounted_times = widen_to_hours(counts.uncounted_times, length)
        self._counted_times = subtract_intervals(ALL_TIMES, uncounted_times)
        self._scanner = FileScanner(files, source, self._base.options)

    def find_copies(self, times: FileTimes, unlisted_times: Intervals = ()) -> Copies:
        """Compare the rows of new files at `times` with whole trained files and hours.

        No listed file has the trained rows at `unlisted_times`, so those may have been moved.
        """
        with suppress(InvalidInputError):  # A file that lacks the base's columns is no copy.
            return self._compare_copies(times, unlisted_times)
        return Copies({}, {})

    def _compare_copies(self, times: FileTimes, unlisted_times: Intervals) -> Copies:
        counts = self._count_files(times, has_values=False)
        moved = {i for i, hours in counts.items() if self._has_all_rows(hours, unlisted_times)}
        # Equal times alone may be a coincidence, and dates identify no row.
        indices = self._find_copied_hours(counts, has_values=False).keys() | {
            index for index, hours in counts.items() if not sum_counts(hours.values()).has_checksum
        }
        value_counts = self._count_files({i: times[i] for i in sorted(indices)}, has_values=True)
        copied_hours = self._find_copied_hours(value_counts, has_values=True)
        # The join drops the copy of a row that is still listed, by its id.
        searched = (moved if self._job_config.row_id else counts.keys()) - copied_hours.keys()
        sampled = find_sampled_copies(
            self._get_identifying_samples(),
            self._files,
            {index: counts[index] for index in sorted(searched)},
            lambda indices: self._sample_files({index: times[index] for index in indices}),
        )
        copies = Copies({}, {}, frozenset(moved - copied_hours.keys() - sampled))
        for index in sorted(moved | copied_hours.keys() | sampled):
            exact = {h for h in copied_hours.get(index, ()) if value_counts[index][h].has_checksum}
            others = {
                h for h in counts[index].keys() - exact if self._get_trained_count(h, False)[0]
            }
            for result, hours in ((copies.exact_times, exact), (copies.possible_times, others)):
                if hours:
                    result[index] = intersect_intervals(times[index], self._convert_hours(hours))
        return copies

    def find_untimed_copies(self, indices: Collection[int]) -> list[int]:
        """Return the files that have the rows of trained files, or mostly sampled trained rows."""
        if not (indices and self._counts.files):
            return []
        try:
            times = dict.fromkeys(indices, ALL_TIMES)
            results = self._scanner.count_rows(times, self._config, has_times=False)
        except InvalidInputError:  # A file that lacks the base's columns is no copy.
            return []
        counts = {i: sum_counts(result.hours.values()) for i, result in results.items()}
        samples = {i: result.samples for i, result in results.items()}
        sampled = (select_copies({0: s}, samples) for s in self._get_identifying_samples().values())
        index = _index_subsets(dict(enumerate(self._counts.files)))
        groups = [*([i] for i in counts), list(counts)]
        totals = (sum_counts(counts[i] for i in group) for group in groups)
        copies = (
            g for g, total in zip(groups, totals, strict=True) if any(index.find_subsets(total))
        )
        return sorted(set().union(*copies, *sampled))

    def find_late_rows(
        self,
        rewritten: FileTimes,
        unchanged: FileTimes,
        is_skipping: bool,
        foreign: set[int],
        other_filters: Mapping[RowFilter | None, Intervals],
        mixed_times: Intervals,
    ) -> LateRows:
        """Compare the rows at the trained times of `rewritten` files with the trained rows.

        With `is_skipping`, the rows of mixed files count as trained from now on. `foreign` has
        the indices of the files under a path that has lost no file of their times. At its times,
        each of `other_filters` may have selected the trained rows. The hours of `mixed_times` are
        mixed whatever their counts.
        """
        differences = self._compare_files(rewritten, unchanged)
        narrowed_hours: set[int] = set()
        for row_filter, times in other_filters.items():
            confirmed = self._confirm_with_filter(
                row_filter, times, differences, rewritten, unchanged
            )
            differences |= confirmed
            narrowed_hours.update(confirmed)
        for hour, part in differences.items():
            if intersect_intervals(convert_hours([hour]), mixed_times):
                differences[hour] = part._replace(subsets=[])
        foreign_times = {index: times for index, times in rewritten.items() if index in foreign}
        late_rows = self._describe_late_rows(differences, is_skipping, foreign_times)
        times = subtract_intervals(late_rows.confirmed_times, convert_hours(narrowed_hours))
        return late_rows._replace(confirmed_times=times)

    def _confirm_with_filter(
        self,
        row_filter: RowFilter | None,
        times: Intervals,
        differences: Mapping[int, _Difference],
        rewritten: FileTimes,
        unchanged: FileTimes,
    ) -> dict[int, _Difference]:
        """Return the mixed hours or days at `times` that `row_filter` makes equal to the record."""
        length = self._period_hour_count
        periods = {hour // length for hour, part in differences.items() if not part.subsets}
        hours = [length * period + offset for period in periods for offset in range(length)]
        hours = [hour for hour in hours if not subtract_intervals(convert_hours([hour]), times)]
        if not hours or is_filter_shadowed(self._base.config, row_filter):
            return {}
        recounter = copy(self)
        try:
            recounter._config = self._create_config(row_filter)
            results = recounter._compare_files(_select_hours(rewritten, hours), unchanged)
        except (InvalidInputError, InvalidJobError):  # A rewrite may lack that filter's columns.
            return {}
        periods -= {hour // length for hour, part in results.items() if not part.subsets}
        trained = {hour: set().union(*part.subsets) for hour, part in results.items()}
        if row_filter:
            trained_times = intersect_file_times(self.convert_file_hours(trained), rewritten)
            config = self._job_config
            added = compare_rows(config, self._files, (row_filter,), trained_times, self._source)
            periods -= {
                hour // length
                for hour, indices in trained.items()
                for index in indices & added.keys()
                if intersect_intervals(merge_intervals(*added[index]), convert_hours([hour]))
            }
        # A file of which only the job's filter keeps rows is in no subset, so it is new.
        empty_counts: dict[int, dict[int, RowCount]] = defaultdict(dict)
        for hour, part in differences.items():
            first_hour = hour - hour % length
            empty_counts[first_hour] |= dict.fromkeys(part.counts, RowCount())
        for hour, part in results.items():
            for index in part.counts:
                empty_counts[hour - hour % length].pop(index, None)
        return {
            hour: part._replace(counts=part.counts | empty_counts[hour])
            for hour, part in results.items()
            if hour // length in periods
        }

    def _compare_files(self, rewritten: FileTimes, unchanged: FileTimes) -> dict[int, _Difference]:
        if self._job_config.time is None:
            return self._compare_days(rewritten, unchanged)
        differences: dict[int, _Difference] = {}
        for has_values in (False, True):  # Dates identify no row, so the values must agree too.
            differences |= self._compare_hours(rewritten, unchanged, has_values)
            hours = [hour for hour, difference in differences.items() if difference.is_coarse]
            rewritten = _select_hours(rewritten, hours)
        return differences

    def select_uncounted_times(self, times: FileTimes) -> FileTimes:
        """Return the parts of `times` that have no comparable counts, but rows of the job."""
        times = _select_times(times, subtract_intervals(ALL_TIMES, self._counted_times))
        if not times:
            return times
        counts = self._scanner.count_hours(times, self._scanner.inspect_config(self._job_config))
        return {index: part for index, part in times.items() if counts.get(index)}

    def find_postponed_times(self, times: FileTimes, trained: FileTimes) -> FileTimes:
        """Return where the job's filter drops all rows of a file, and they are no trained ones.

        That is so if the files have as many selected rows at their `trained` times as the chain.
        """
        length = self._period_hour_count
        unfiltered = replace(self._config, filter=None)
        try:
            listed = self._scanner.count_hours(
                _select_times(times, self._counted_times), unfiltered
            )
        except InvalidInputError:  # The filter may drop malformed rows.
            return {}
        selected = self._count_files(times, has_values=False)
        periods = {
            index: {h // length for h in hours} - {h // length for h in selected.get(index, ())}
            for index, hours in listed.items()
        }
        hours = {
            length * p + offset for p in set().union(*periods.values()) for offset in range(length)
        }
        counts = merge_counts(self._count_files(_select_hours(trained, hours), False).values())
        missing_counts: Counter[int] = Counter()
        for hour in hours:
            listed_count = counts.get(hour, RowCount()).row_count
            missing_counts[hour // length] += self._get_trained_count(hour, False)[0] - listed_count
        postponed = {i: [p for p in part if missing_counts[p] <= 0] for i, part in periods.items()}
        return {index: self._convert_hours(part) for index, part in postponed.items() if part}

    def find_empty_files(self, times: FileTimes) -> set[int]:
        """Return the indices of the files that have no row at their `times`."""
        counts = self._count_files(times, has_values=False)
        indices = (i for i in times if not subtract_intervals(times[i], self._counted_times))
        return {index for index in indices if not counts.get(index)}

    def convert_file_hours(self, indices: Mapping[int, Collection[int]]) -> dict[int, Intervals]:
        """Return the times of each file, given the file `indices` of each hour."""
        file_hours = defaultdict(list)
        for hour, hour_indices in indices.items():
            for index in hour_indices:
                file_hours[index].append(hour)
        return {index: self._convert_hours(hours) for index, hours in file_hours.items()}

    @cached_property
    def _config(self) -> DataConfig:
        """The table of the base, with the format and the filter of the job."""
        if is_filter_shadowed(self._base.config, self._row_filter):  # No values are comparable.
            return self._scanner.inspect_config(self._job_config)
        return self._create_config(self._row_filter)

    def _create_config(self, row_filter: RowFilter | None) -> DataConfig:
        job = self._job_config
        config = replace(self._base.config, **{key: getattr(job, key) for key in FORMAT_KEYS})
        # No checksum has the looked-up fields, and only the job's tables are at hand.
        config = remove_looked_up_fields(config)
        config = replace(config, lookups=config.lookups | job.lookups)
        if row_filter in map(describe_row_filter, (config, replace(config, weight=None))):
            return config
        return self._scanner.inspect_types(replace_filter(config, row_filter))

    def _convert_hours(self, hours: Collection[int]) -> Intervals:
        """Without `data.time`, all rows of a file count in the first hour that its path states."""
        return convert_hours(hours) if self._job_config.time else ALL_TIMES

    def _has_all_rows(self, counts: Mapping[int, RowCount], times: Intervals) -> bool:
        """Return whether `counts` has as many rows as the chain in each of its hours in `times`."""
        pairs = [
            (count.row_count, self._get_trained_count(hour, False).row_count)
            for hour, count in counts.items()
            if not subtract_intervals(convert_hours([hour]), times)
        ]
        return any(trained for _, trained in pairs) and all(a >= b for a, b in pairs)

    def _find_copied_hours(self, counts: FileCounts, has_values: bool) -> dict[int, set[int]]:
        @cache
        def index_files(is_comparable: bool) -> "SubsetIndex":
            files = (_select_checksums(count, is_comparable) for count in self._counts.files)
            return _index_subsets(dict(enumerate(files)))

        copied_hours = defaultdict(set)
        for hour, hour_counts in _group_by_hour(counts).items():
            difference = _compare_counts(hour_counts, self._get_trained_count(hour, has_values))
            for index in set().union(*difference.subsets):
                copied_hours[index].add(hour)
        for index, hours in counts.items():
            is_comparable = has_values and all(map(self._has_comparable_values, hours))
            total = _select_checksums(sum_counts(hours.values()), is_comparable)
            if total.has_checksum and index_files(is_comparable).find_subsets(total):
                copied_hours[index].update(hours)
        return copied_hours

    def _describe_late_rows(
        self, differences: Mapping[int, _Difference], is_skipping: bool, foreign: FileTimes
    ) -> LateRows:
        new_indices = {}
        mixed_indices = {}
        trained_counts = {}
        row_count_change = 0
        independent = self._find_independent_files(differences, foreign)
        for hour, (counts, expected, subsets) in differences.items():
            if subsets:
                new_indices[hour] = counts.keys() - set().union(*subsets)
                continue
            new_indices[hour] = counts.keys() & independent.get(hour // 24, set())
            counts = {i: count for i, count in counts.items() if i not in new_indices[hour]}
            observed = sum_counts(counts.values())
            unchanged = subtract_count(self._get_trained_count(hour, True), expected)
            trained_counts[hour] = sum_counts([unchanged, observed]) if is_skipping else unchanged
            mixed_indices[hour] = set(counts)
            row_count_change += observed.row_count - expected.row_count
        other_hours = (self._counts.hours.keys() - new_indices.keys()) | mixed_indices.keys()
        confirmed_times = subtract_intervals(self._counted_times, convert_hours(other_hours))
        return LateRows(
            new_indices, mixed_indices, row_count_change, trained_counts, confirmed_times
        )

    def _find_independent_files(
        self, differences: Mapping[int, _Difference], foreign: FileTimes
    ) -> dict[int, set[int]]:
        """Return by day the `foreign` files of mixed hours that replace no trained rows."""
        days: dict[int, dict[int, _Difference]] = defaultdict(dict)
        for hour, difference in differences.items():
            days[hour // 24][hour] = difference
        independent = {}
        for day, parts in days.items():
            indices = set(foreign).difference(*(s for part in parts.values() for s in part.subsets))
            mixed = [part for part in parts.values() if not part.subsets]
            counts = [(i, count.row_count) for part in mixed for i, count in part.counts.items()]
            indices &= {index for index, _ in counts}
            row_counts = (
                sum(part.expected.row_count for part in mixed),
                sum(count for index, count in counts if index not in indices),
                sum(count for index, count in counts if index in indices),
            )
            times = _select_hours({index: foreign[index] for index in indices}, parts)
            overlap = self._measure_overlap(times, day) if indices else None
            if _is_independent(overlap, *row_counts):
                independent[day] = indices
        return independent

    def _measure_overlap(self, times: FileTimes, day: int) -> Overlap | None:
        """Compare the rows at `times` with the sample of values of `day`, or else that of times.

        Disjoint times prove that the rows differ. Shared ones prove nothing, because independent
        sources can log on the same time grid.
        """
        if trained := self._counts.get_complete_sample(day):
            return measure_overlap(trained, merge_samples(self._sample_files(times).values())[day])
        if trained := self._counts.get_complete_sample(day, is_of_times=True):
            listed = merge_samples(c.time_samples for c in self._read_counts(times).values())
            overlap = measure_overlap(trained, listed[day])
            if overlap.identifies_rows and not overlap.shared_count:
                return overlap
        return None

    def _get_identifying_samples(self) -> Mapping[int, HashSample]:
        """Aggregated logs have no duplicates, and yet the same rows as independent ones."""
        return {} if self._job_config.weight else self._counts.samples

    def _sample_files(self, times: FileTimes) -> FileSamples:
        return {index: counts.samples for index, counts in self._read_counts(times).items()}

    def _read_counts(self, times: FileTimes) -> dict[int, RowCounts]:
        if not (times := _select_times(times, self._counted_times)):
            return {}
        return self._scanner.count_rows(times, self._config)

    def _compare_hours(
        self, rewritten: FileTimes, unchanged: FileTimes, has_values: bool
    ) -> dict[int, _Difference]:
        hours = _group_by_hour(self._count_files(rewritten, has_values))
        differing_hours = [
            hour
            for hour, counts in hours.items()
            if sum_counts(counts.values()) != self._get_trained_count(hour, has_values)
        ]
        expected = self._count_missing_rows(
            hours, _select_hours(unchanged, differing_hours), has_values
        )
        return {hour: _compare_counts(hours[hour], expected[hour]) for hour in sorted(hours)}

    def _compare_days(self, rewritten: FileTimes, unchanged: FileTimes) -> dict[int, _Difference]:
        """The paths of the same rows can state an hour in one night, and only a day in another."""
        counts = _group_by_hour(self._count_files(rewritten, has_values=True))
        differences: dict[int, _Difference] = {}
        for day in sorted({hour // 24 for hour in counts}):
            hours = self._list_compared_hours(day)
            files = {i: count for hour in hours for i, count in counts.get(hour, {}).items()}
            trained = sum_counts(self._get_trained_count(hour, True) for hour in hours)
            others = {} if sum_counts(files.values()) == trained else unchanged
            expected = self._count_missing_rows(hours, _select_hours(others, hours), True)
            if (difference := _compare_counts(files, sum_counts(expected.values()))).subsets:
                differences |= dict.fromkeys(hours, _compare_counts({}, RowCount()))
                differences[hours[0]] = difference
                continue
            by_hour = {
                hour: _compare_counts(counts.get(hour, {}), expected[hour]) for hour in hours
            }
            # The trained rows of a file may have counted in another hour, so that none is expected.
            mixed = {h: d._replace(subsets=[]) for h, d in by_hour.items() if not any(d.subsets)}
            differences |= {hour: by_hour[hour] for hour in hours if hour not in mixed}
            differences |= mixed if any(part.counts for part in mixed.values()) else {}
        return differences

    def _list_compared_hours(self, day: int) -> Sequence[int]:
        """Return the hours of `day` in `data.train_range`, or all if those have no trained row."""
        hours = range(24 * day, 24 * (day + 1))
        start, end = parse_time_range(self._job_config.train_range) or ALL_TIMES[0]
        selected = [hour for hour in hours if start <= hour * MICROSECONDS_PER_HOUR < end]
        return selected if any(hour in self._counts.hours for hour in selected) else hours

    def _count_missing_rows(
        self, hours: Iterable[int], unchanged: FileTimes, has_values: bool
    ) -> dict[int, RowCount]:
        """Return the trained rows of each of `hours` that the `unchanged` files lack."""
        counts = merge_counts(self._count_files(unchanged, has_values).values())
        return {
            h: subtract_count(self._get_trained_count(h, has_values), counts.get(h, RowCount()))
            for h in hours
        }

    def _has_comparable_values(self, hour: int) -> bool:
        hours = [hour] if self._job_config.time else range(hour - hour % 24, hour - hour % 24 + 24)
        return not intersect_intervals(convert_hours(hours), self._counts.rehashed_times)

    def _get_trained_count(self, hour: int, has_values: bool) -> RowCount:
        count = self._counts.hours.get(hour, RowCount())
        return _select_checksums(count, has_values and self._has_comparable_values(hour))

    def _count_files(self, times: FileTimes, has_values: bool) -> FileCounts:
        if not (times := _select_times(times, self._counted_times)):
            return {}
        return {
            index: {
                hour: _select_checksums(count, has_values and self._has_comparable_values(hour))
                for hour, count in counts.items()
            }
            for index, counts in self._scanner.count_hours(times, self._config, has_values).items()
        }


def _is_independent(
    overlap: Overlap | None, expected_count: int, own_count: int, foreign_count: int
) -> bool:
    """Return whether files are new, although other paths have lost trained rows of their day.

    Those paths have replaced `expected_count` rows by `own_count`. The files have `foreign_count`
    rows, which `overlap` compares with the day's sample. Where that is silent, the counts decide.
    """
    missing_count = expected_count - own_count
    # A move can also change every hash, as by rounding the times.
    may_be_moved = abs(foreign_count - missing_count) <= MAX_DELETED_SHARE * missing_count
    if overlap and overlap.excludes_rows(missing_count) and not may_be_moved:
        return True
    if overlap and overlap.has_trained_rows():
        return False
    return missing_count < min(MAX_DELETED_SHARE * expected_count, foreign_count / 2)


def _index_subsets(counts: Mapping[int, RowCount]) -> "SubsetIndex":
    from scatterfit.nightly.chain_subsets import SubsetIndex  # Imports NumPy.

    return SubsetIndex(counts)


def _compare_counts(counts: dict[int, RowCount], expected: RowCount) -> _Difference:
    return _Difference(counts, expected, _index_subsets(counts).find_subsets(expected))


def _group_by_hour(counts: FileCounts) -> dict[int, dict[int, RowCount]]:
    hours: dict[int, dict[int, RowCount]] = defaultdict(dict)
    for index, file_counts in counts.items():
        for hour, count in file_counts.items():
            hours[hour][index] = count
    return dict(hours)


def _select_checksums(count: RowCount, has_values: bool) -> RowCount:
    return count if has_values else count._replace(value_checksum=0)


def _select_hours(times: FileTimes, hours: Iterable[int]) -> FileTimes:
    return _select_times(times, convert_hours(hours))


def _select_times(times: FileTimes, selected_times: Intervals) -> FileTimes:
    parts = ((i, intersect_intervals(part, selected_times)) for i, part in times.items())
    return {index: part for index, part in parts if part}
