"""Compares the dated partitions of runs. See journal/complete-input.md."""

import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from itertools import chain, pairwise
from os.path import commonprefix
from pathlib import PurePosixPath
from typing import NamedTuple

from scatterfit.config.times import MICROSECONDS_PER_DAY
from scatterfit.core.input_files import InputFile
from scatterfit.data.order.path_times import Partition, assign_partitions

DENSE_PARTITION_COUNT = 168


class RunPartitions(NamedTuple):
    time: int
    """The run's value of `{date}`."""
    partitions: set[Partition]


def index_general_series(partitions: Iterable[Partition], interval: int) -> dict[str, str]:
    """Map each series to one with `*` for the directories that no later run can expect.

    `partitions` are those of several runs, which are `interval` microseconds apart.
    """
    times = defaultdict(set)
    for part in partitions:
        times[part.series].add(part.start_time)
    paths = {series: series.split("/") for series in times}
    for depth in range(max(map(len, paths.values()), default=0)):
        parents = {s: tuple(path[:depth]) for s, path in paths.items() if depth < len(path) - 1}
        siblings: dict[tuple[str, ...], dict[str, set[int]]] = defaultdict(dict)
        for series, parent in parents.items():
            siblings[parent].setdefault(paths[series][depth], set()).update(times[series])
        transient = {key: _list_transient_names(names, interval) for key, names in siblings.items()}
        for series, parent in parents.items():
            if paths[series][depth] in transient[parent]:
                key, separator, _ = paths[series][depth].rpartition("=")
                paths[series][depth] = f"{key}{separator}*"
    return {series: "/".join(path) for series, path in paths.items()}


def _list_transient_names(times: Mapping[str, set[int]], interval: int) -> set[str]:
    """Return the sibling directories that name a period or a write, and no source of rows.

    Those of periods, such as months, replace each other. That of a write, such as an export's id,
    lasts for one run, and a later run has a new one. Beside a sibling that persists, two such
    names may be a missing source and a new one, so only those of three runs are writes.
    """
    all_times = set(chain(*times.values()))
    if len(times) > 1 and len(all_times) == sum(map(len, times.values())):
        return set(times)
    brief_names = {name for name, values in times.items() if max(values) - min(values) < interval}
    second_time = min(all_times) + interval
    has_new_name = any(max(times[name]) >= second_time for name in brief_names)
    if not has_new_name:
        return set()
    last_time = max(all_times)
    if len({(last_time - max(times[name])) // interval for name in brief_names}) >= 3:
        return brief_names
    persistent_keys = {
        name.rpartition("=")[0]
        for name in times.keys() - brief_names
        if last_time - max(times[name]) < interval
    }
    return {name for name in brief_names if name.rpartition("=")[0] not in persistent_keys}


def list_missing_partitions(
    run: RunPartitions, earlier: Sequence[RunPartitions], dated_series: Collection[str]
) -> list[Partition]:
    """Return what all `earlier` runs had relative to their dates, and `run` lacks, oldest first.

    `earlier` has distinct dates, in order. A gap that the last of them had too is not awaited.
    The paths of `dated_series` have `{date}`, so `run` does not show their oldest partitions.
    """
    if not earlier:
        return []
    expected = set.intersection(
        *({part.shift_time(run.time - time) for part in parts} for time, parts in earlier)
    )
    last = earlier[-1].partitions
    start_times = _index_awaited_start_times(earlier)
    first_times = {part.series: part.start_time for part in sorted(run.partitions, reverse=True)}

    def is_awaited(part: Partition) -> bool:
        if part not in last:
            return part.start_time >= start_times.get(part.series, math.inf)
        if part.series in first_times:  # A cleanup deletes the oldest partitions.
            return part.series in dated_series or part.start_time > first_times[part.series]
        return part.series in start_times

    missing = set(filter(is_awaited, expected - run.partitions))
    return sorted(missing - _list_compacted_partitions(missing, run.partitions, expected, last))


def _list_compacted_partitions(
    missing: set[Partition], present: set[Partition], expected: set[Partition], last: set[Partition]
) -> set[Partition]:
    """Return the `missing` hours whose day is present, and the days whose 24 hours are.

    A day's file stands for an hour that the `last` run lacked only if it has replaced all hours.
    If both a day and its hours are `expected`, they are two sources.
    """
    expected_days = {
        (part.start_time // MICROSECONDS_PER_DAY, part.series)
        for part in expected
        if part.duration < MICROSECONDS_PER_DAY
    }
    days = defaultdict(list)
    hour_counts: dict[int, Counter[str]] = defaultdict(Counter)
    for part in present:
        if part.duration == MICROSECONDS_PER_DAY:
            days[part.start_time // MICROSECONDS_PER_DAY].append(part)
        else:
            hour_counts[part.start_time // MICROSECONDS_PER_DAY][part.series] += 1

    def is_compacted(part: Partition) -> bool:
        day = part.start_time // MICROSECONDS_PER_DAY
        if part.duration == MICROSECONDS_PER_DAY:
            added = (s for s in hour_counts[day] if (day, s) not in expected_days)
            return {hour_counts[day][s] for s in added if _contains_series(part.series, s)} == {24}
        return any(
            part in last or not (hour_counts[day][part.series] or other in expected)
            for other in days[day]
            if _contains_series(other.series, part.series)
        )

    return set(filter(is_compacted, missing))


def _contains_series(day_series: str, hour_series: str) -> bool:
    """Return whether `hour_series` only adds directories to `day_series`."""
    names = iter(hour_series.split("/"))
    return all(name in names for name in day_series.split("/"))


def list_ended_series(
    run: RunPartitions, present: Collection[Partition], groups: Mapping[str, str], interval: int
) -> set[str]:
    """Return the series that stop an `interval` before another one of `run`, and have not resumed.

    Only series of one group are selected up to the same time. `groups` has those of `present`,
    and any other series belongs to the one with the most similar path.
    """
    ends = {part.series: part.end_time for part in sorted(run.partitions)}

    def find_group(series: str) -> str:
        if series in groups or not groups:
            return groups.get(series, "")
        names = series.split("/")
        lengths = {s: len(commonprefix([names, s.split("/")])) for s in groups}  # noqa: RUF071
        return groups[max(lengths, key=lengths.__getitem__)]

    series_groups = {series: find_group(series) for series in ends}
    group_ends = {series_groups[s]: ends[s] for s in sorted(ends, key=ends.__getitem__)}
    resumed = {part.series for part in present if part.end_time > ends.get(part.series, math.inf)}
    stopped = {s for s, end in ends.items() if end + interval <= group_ends[series_groups[s]]}
    return stopped - resumed


def _index_awaited_start_times(earlier: Sequence[RunPartitions]) -> dict[str, int]:
    """Return the time that each series should have reached in the last run, unless it has ended.

    With one run, a series has ended if it stops before one of its siblings.
    """
    run_ends = [{p.series: p.end_time for p in sorted(run.partitions)} for run in earlier]
    last_ends = run_ends[-1]
    if len(earlier) == 1:
        parents = {series: PurePosixPath(series).parent for series in last_ends}
        parent_ends = {
            parents[s]: last_ends[s] for s in sorted(last_ends, key=last_ends.__getitem__)
        }
        return {s: end for s, end in last_ends.items() if end == parent_ends[parents[s]]}
    return {
        series: max(
            ends[series] + earlier[-1].time - run.time
            for run, ends in zip(earlier, run_ends, strict=True)
            if series in ends
        )
        for series, end in last_ends.items()
        if end > run_ends[-2].get(series, end)
    }


def remove_sparse_partitions(
    missing: Sequence[Partition], known: set[Partition], offsets: Sequence[int]
) -> set[Partition]:
    """Remove the partitions that `known` also lacks one of `offsets` microseconds earlier.

    A day without any partition shows nothing about one series. Nor does the time before a series
    begins, unless another series has a gap, because a new source is not sparse.
    """
    first_times = {part.series: part.start_time for part in sorted(known, reverse=True)}
    first_time = min(first_times.values(), default=math.inf)
    days = {part.start_time // MICROSECONDS_PER_DAY for part in known}
    gaps = {
        gap
        for gap in {part.shift_time(-offset) for part in missing for offset in offsets} - known
        if gap.start_time >= first_time and gap.start_time // MICROSECONDS_PER_DAY in days
    }
    gaps -= _list_compacted_partitions(gaps, known, set(), gaps)
    if not any(gap.start_time > first_times.get(gap.series, math.inf) for gap in gaps):
        return set(missing)
    return set(missing) - {gap.shift_time(offset) for gap in gaps for offset in offsets}


def remove_timed_out_partitions(
    missing: Sequence[Partition], missed: Sequence[set[Partition]], interval: int, date_count: int
) -> set[Partition]:
    """Remove the partitions that `date_count` earlier dates have lacked too.

    `missed` has what the dates before lacked, newest first and `interval` microseconds apart. A
    date counts if it lacked the partition itself, or the one at the same time of its own interval
    or of an interval between.
    """

    def count_dates(part: Partition) -> int:
        return sum(
            any(part.shift_time(-count * interval) in parts for count in range(age + 1))
            for age, parts in enumerate(missed, start=1)
        )

    return {part for part in missing if count_dates(part) < date_count}


def list_sparse_series(partitions: Collection[Partition]) -> set[str]:
    """Return the series that have a gap among their last `DENSE_PARTITION_COUNT` partitions."""
    series = defaultdict(list)
    for part in sorted(partitions):
        series[part.series].append(part)
    return {
        name
        for name, parts in series.items()
        if any(a.end_time < b.start_time for a, b in pairwise(parts[-DENSE_PARTITION_COUNT:]))
    }


def list_marker_directories(file_name: str) -> Iterable[str]:
    """Yield the directory of a file, and the parents whose marker covers it too.

    The marker of a table's root may be that of an earlier write, so it covers no dated directory.
    """
    directory = file_name.partition("#/")[0].rpartition("/")[0]
    day = _get_day(directory)
    while True:
        yield directory
        directory, _, name = directory.rpartition("/")
        if _get_day(directory) != day or (day is None and "=" not in name):
            return


def _get_day(directory: str) -> int | None:
    (partition,) = assign_partitions([InputFile(f"{directory}/", 0)])
    return partition.start_time // MICROSECONDS_PER_DAY if partition else None
