"""Decides at which times a chain has trained on the rows that a job selects from each file."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from functools import partial

from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.times import MICROSECONDS_PER_DAY, MICROSECONDS_PER_HOUR, parse_time_range
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.core.row_counts import RowCount
from scatterfit.data.labels.maturity import get_leading_index
from scatterfit.data.order.intervals import (
    ALL_TIMES,
    Intervals,
    intersect_intervals,
    subtract_intervals,
)
from scatterfit.data.order.times import MAX_TIME, merge_intervals
from scatterfit.nightly.chain import (
    Chain,
    RowFilter,
    TrainedRows,
    describe_row_filter,
    get_file_times,
)
from scatterfit.nightly.chain_counts import convert_hours, widen_to_hours
from scatterfit.nightly.chain_matching import (
    FileMatch,
    select_readings,
)
from scatterfit.protocol.spec import RunSpec
from scatterfit.service.submission.base_errors import LateRowsError
from scatterfit.service.submission.changed_filters import FilteredTimes, compare_filters
from scatterfit.service.submission.copied_files import find_copies
from scatterfit.service.submission.file_scans import (
    FileTimes,
    intersect_file_times,
    merge_file_times,
)
from scatterfit.service.submission.recounting import Copies, LateRows, Recounter


class TrainedTimes:
    """Confirms `matches` by reading `files` where filters or rewrites leave a doubt. It blocks."""

    def __init__(
        self,
        chain: Chain,
        config: DataConfig,
        base: RunSpec,
        files: Sequence[InputFile],
        matches: Mapping[int, FileMatch],
        source: FileSource,
    ) -> None:
        self._chain = chain
        self._config = config
        self._files = files
        self._create_recounter = partial(Recounter, chain, config, base, source=source)
        self.matches = dict(matches)
        """By file index."""
        self.trained_counts: dict[int, RowCount] = {}
        """By hour, the counts that `registry.late_rows` has replaced."""
        self.confirmed_times: FileTimes = {}
        """The times at which a rewritten file has no trained row that the job's filter drops."""
        rows = {index: self._get_trained_rows(index) for index in matches}
        self._filtered_times = compare_filters(chain, config, files, rows, source)

    def select_late_rows(self, copies: Copies, policy: str | None) -> FileTimes:
        """Remove the late rows from the matches, and return the times to train on again."""
        files = self._files
        filtered = merge_file_times(
            *({index: times.mixed_times} for (index, _), times in self._filtered_times.items())
        )
        rewritten, unchanged = self._separate_rewritten_times(filtered, copies.exact_times)
        self.confirmed_times = copies.exact_times
        if not rewritten:
            return {}
        recounter = self._create_recounter(files)
        head_times = self._select_uncounted_head_times()
        late_rows = self._compare_whole_hours(rewritten, unchanged, head_times, policy == "skip")
        mixed = intersect_file_times(
            recounter.convert_file_hours(late_rows.mixed_indices), rewritten
        )
        new = intersect_file_times(recounter.convert_file_hours(late_rows.new_indices), rewritten)
        uncounted = recounter.select_uncounted_times(rewritten)
        # The counts show that these rows replace none, but not that they repeat none.
        repeating = find_copies(self._chain, self._config, files, recounter, new)
        read_before = {
            i: times for i, times in filtered.items() if not self.matches[i].is_rewritten
        }
        copied = intersect_file_times(
            new, merge_file_times(copies.possible_times, repeating.possible_times)
        )
        mixed = merge_file_times(mixed, intersect_file_times(new, read_before))
        causes = [
            (
                intersect_file_times(
                    merge_file_times(mixed, uncounted), merge_file_times(read_before, head_times)
                ),
                "data.filter also selects rows that the chain's filter has dropped",
            ),
            (mixed, f"the rows differ ({late_rows.row_count_change:+,} in number)"),
            (copied, "it has copies of trained rows"),
            (uncounted, "the chain has no row counts of that time with this data.time"),
        ]
        for times, cause in causes:
            if times and not policy:
                raise LateRowsError(files, times, cause)
        ambiguous = merge_file_times(mixed, copied, uncounted)
        self._remove_new_times(recounter, new, merge_file_times(ambiguous, repeating.exact_times))
        self.trained_counts = late_rows.trained_counts
        repeated = ambiguous if policy == "train" else {}
        # This includes a file whose rows of a repeated hour the filter postpones.
        repeated_hours = convert_hours(late_rows.mixed_indices if policy == "train" else ())
        confirmed_times = merge_intervals(late_rows.confirmed_times, repeated_hours)
        confirmed: FileTimes = dict.fromkeys(rewritten, confirmed_times)
        if self._config.time is None:  # A file is confirmed whole or not at all.
            confirmed = {
                index: ALL_TIMES
                for index in rewritten
                if not subtract_intervals(
                    get_file_times(self._config, files[index]), confirmed[index]
                )
            }
        confirmed = merge_file_times(confirmed, new, repeated)
        if doubtful := self._select_doubtful_times(rewritten, confirmed):
            old = {i: subtract_intervals(times, new.get(i, ())) for i, times in rewritten.items()}
            postponed = recounter.find_postponed_times(doubtful, merge_file_times(old, unchanged))
            confirmed = merge_file_times(confirmed, postponed)
        confirmed = {i: times for i, times in confirmed.items() if i not in read_before}
        self.confirmed_times = merge_file_times(
            copies.exact_times, intersect_file_times(confirmed, rewritten)
        )
        return repeated

    def _select_doubtful_times(self, rewritten: FileTimes, confirmed: FileTimes) -> FileTimes:
        """Return where rows that the job's filter drops would count as trained by another one."""
        row_filter = describe_row_filter(self._config)
        times = {
            index: subtract_intervals(part, confirmed.get(index, ()))
            for index, part in rewritten.items()
            if self._config.filter
            and self.matches.get(index, FileMatch(())).is_rewritten
            and select_readings(
                self._chain, self.matches[index].rows, lambda r: r.row_filter != row_filter
            )
        }
        return merge_file_times(times)

    def _separate_rewritten_times(
        self, filtered: FileTimes, copied: FileTimes
    ) -> tuple[FileTimes, FileTimes]:
        """Return the trained times of each file that counts must confirm, and the other ones."""
        rewritten = {}
        unchanged = {}
        for index, match in self.matches.items():
            times = subtract_intervals(self.get_times(index), copied.get(index, ()))
            known_times = match.unchanged_times if match.is_rewritten else ALL_TIMES
            known_times = subtract_intervals(known_times, filtered.get(index, ()))
            rewritten[index] = subtract_intervals(times, known_times)
            unchanged[index] = intersect_intervals(times, known_times)
        return merge_file_times(rewritten), merge_file_times(unchanged)

    def _remove_new_times(self, recounter: Recounter, new: FileTimes, kept: FileTimes) -> None:
        for index, times in new.items():
            new_times = subtract_intervals(times, kept.get(index, ()))
            self.matches[index] = self.matches[index].remove_times(new_times)
        if self._config.row_id:  # Only `_prefer_trained_records` needs this read.
            remaining_times = {index: self.get_times(index) for index in new}
            for index in recounter.find_empty_files(remaining_times):
                del self.matches[index]

    def _compare_whole_hours(
        self, rewritten: FileTimes, unchanged: FileTimes, head_times: FileTimes, is_skipping: bool
    ) -> LateRows:
        """If `data.train_range` starts within an hour, that hour's earlier rows are counted too."""
        bounds = tuple(filter(None, [parse_time_range(self._config.train_range)]))
        margin = intersect_intervals(
            subtract_intervals(widen_to_hours(bounds), bounds),
            merge_intervals(*self._chain.intervals.values()),
        )
        files = [_include_times(file, margin) for file in self._files]

        def add_margin(times: FileTimes) -> FileTimes:
            return {i: merge_intervals(part, margin) for i, part in times.items() if part}

        recounter = self._create_recounter(files)
        foreign = {index for index, match in self.matches.items() if match.has_other_source}
        return recounter.find_late_rows(
            add_margin(rewritten),
            add_margin(unchanged),
            is_skipping,
            foreign,
            self._index_other_filters(rewritten),
            merge_intervals(*head_times.values()),
        )

    def _index_other_filters(self, rewritten: FileTimes) -> dict[RowFilter | None, Intervals]:
        """Return the hours, or the days without `data.time`, in which each has selected rows."""
        parts = defaultdict(list)
        for part in {part for index in rewritten for part in self._get_trained_rows(index)}:
            for index in part.reading_indices:
                parts[self._chain.readings[index].row_filter].append(part.intervals)
        parts.pop(describe_row_filter(self._config), None)
        length = MICROSECONDS_PER_HOUR if self._config.time else MICROSECONDS_PER_DAY
        return {
            row_filter: widen_to_hours(merge_intervals(*parts[row_filter]), length)
            for row_filter in dict.fromkeys(r.row_filter for r in self._chain.readings)
            if row_filter in parts
        }

    def _select_uncounted_head_times(self) -> FileTimes:
        """Return where the filter adds rows only for other heads than the one that is counted."""
        leading_index = get_leading_index(self._config)
        parts = (
            {index: subtract_intervals(times.mixed_times, leading.mixed_times)}
            for (index, _), times in self._filtered_times.items()
            for leading in [self._filtered_times[index, leading_index]]
        )
        return merge_file_times(*parts)

    def _get_trained_rows(self, index: int) -> tuple[TrainedRows, ...]:
        """Return the rows of a file's match that its times can tell from the others."""
        match = self.matches[index]
        is_whole = match.is_rewritten or match.share == 1
        if self._files[index].time_kind != "instant" or not is_whole:
            return ()
        return tuple(part for part in match.rows if part.is_certain)

    def select_late_times(self, end_time: float) -> FileTimes:
        """Return the times before `end_time` at which a matched file has only untrained rows."""
        times = {
            index: subtract_intervals(
                get_file_times(self._config, self._files[index]),
                merge_intervals(self.get_times(index), [(end_time, MAX_TIME)]),
            )
            for index in self.matches
            if self._get_trained_rows(index)
        }
        return merge_file_times(times)

    def get_times(self, index: int, label_index: int | None = None) -> Intervals:
        """Return the times at which a head, or any, has trained on the selected rows of a file."""
        if label_index is None:
            label_indices = range(len(self._config.label_names))
            return merge_intervals(*(self.get_times(index, i) for i in label_indices))
        rows = select_readings(
            self._chain, self._get_trained_rows(index), lambda r: r.label_index == label_index
        )
        new_times = self._filtered_times.get((index, label_index), FilteredTimes()).new_times
        return subtract_intervals(merge_intervals(*(part.intervals for part in rows)), new_times)


def _include_times(file: InputFile, times: Intervals) -> InputFile:
    """Undo `exclude_times` for `times`."""
    if not (included := intersect_intervals(file.excluded_intervals, times)):
        return file
    bounds = file.time_range
    return replace(
        file,
        excluded_intervals=subtract_intervals(file.excluded_intervals, included),
        time_range=bounds and (min(bounds[0], included[0][0]), max(bounds[1], included[-1][1])),
    )
