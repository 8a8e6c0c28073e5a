"""Completes a record of release 785eb06d, which lacks the filters of jobs with a range.

That release has also discarded all row counts whenever the filter changed.
"""

from collections import defaultdict
from collections.abc import Iterator
from functools import cache

from msgspec.structs import replace

from scatterfit.data.order.intervals import intersect_intervals, subtract_intervals
from scatterfit.nightly.chain import Chain, TrainedFile, TrainedRows, merge_rows
from scatterfit.nightly.chain_counts import ChainCounts, convert_hours, widen_to_hours

_Rows = tuple[TrainedRows, ...]


def upgrade_record(record: Chain, derived: Chain) -> Chain:
    """Return `record` with the filters and counts of `derived`, which comes from the runs' specs.

    `derived` cannot replace `record`, since no spec has the rewrites or the effect of `late_rows`.
    """
    readings = {reading: index for index, reading in enumerate(record.readings)}
    version_rows: dict[tuple[int, str], set[TrainedRows]] = defaultdict(set)
    for file in derived.files:
        version_rows[file.size, file.version].update(file.rows)
    all_rows = merge_rows(
        frozenset(
            replace(part, intervals=intersect_intervals(part.intervals, file.intervals))
            for file in derived.files
            if file.time_kind == "instant"
            for part in file.rows
        )
    )

    def split_by_filter(part: TrainedRows, index: int, own_rows: _Rows) -> Iterator[TrainedRows]:
        """A file that no run has read at some time has the rows of the files that it replaced."""
        reading = record.readings[index]
        unknown_times = part.intervals
        for sources in (own_rows, all_rows) if reading.row_filter is None else ():
            searched_times = unknown_times
            for source in sources:
                times = intersect_intervals(source.intervals, searched_times)
                for other in (derived.readings[i] for i in source.reading_indices):
                    if times and other.label_index == reading.label_index:
                        filtered = replace(reading, row_filter=other.row_filter)
                        indices = (readings.setdefault(filtered, len(readings)),)
                        yield TrainedRows(times, indices, part.is_certain)
                        unknown_times = subtract_intervals(unknown_times, times)
        if unknown_times:
            yield TrainedRows(unknown_times, (index,), part.is_certain)

    @cache
    def restore_filters(rows: _Rows, own_rows: _Rows) -> _Rows:
        parts = (split_by_filter(part, i, own_rows) for part in rows for i in part.reading_indices)
        return merge_rows(frozenset().union(*parts))

    def upgrade_file(file: TrainedFile) -> TrainedFile:
        own_rows = merge_rows(frozenset(version_rows[file.size, file.version]))
        return replace(file, rows=restore_filters(file.rows, own_rows if file.version else ()))

    files = tuple(map(upgrade_file, record.files))
    counts = _restore_counts(record.counts, derived.counts)
    return replace(record, readings=tuple(readings), files=files, counts=counts)


def _restore_counts(stored: ChainCounts, derived: ChainCounts) -> ChainCounts:
    """Use the `derived` count of each hour for which `stored` has no complete one."""
    uncounted_times = widen_to_hours(stored.uncounted_times)
    stored_hours = {
        hour: count
        for hour, count in stored.hours.items()
        if not intersect_intervals(convert_hours([hour]), uncounted_times)
    }
    return replace(
        derived,
        hours=derived.hours | stored_hours,
        uncounted_times=intersect_intervals(
            uncounted_times, widen_to_hours(derived.uncounted_times)
        ),
    )
