"""What the bounds of a time column show about the order of a table's files.

Such a column may be an attribute, or have a wrong clock. So it precedes the order of the commits
only with a confirmation: the log has removed those times, or they exactly fill a gap.
"""

import math
from collections.abc import Sequence
from itertools import accumulate, pairwise
from operator import itemgetter
from statistics import median_low
from typing import NamedTuple

from scatterfit.data.sources.snapshots import MICROSECONDS_PER_DAY, LiveFile, ValueRange

Order = tuple[int, ...]


class Removal(NamedTuple):
    """The times of a removed file in one column, and the commits that added and removed them."""

    origin_order: Order
    removal_order: Order
    times: ValueRange


def list_time_columns(files: Sequence[LiveFile]) -> dict[str, list[ValueRange]]:
    """Return each file's range in the time columns for which all files have one."""
    names = files[0].ranges if files else ()
    return {
        name: [file.ranges[name] for file in files]
        for name in names
        if all(name in file.ranges for file in files)
    }


def is_advancing(ranges: Sequence[ValueRange]) -> bool:
    """Return whether the times advance, and no range precedes an earlier one."""
    newest = max(ranges)
    return not _list_late_indices(ranges) and any(_is_before(times, newest) for times in ranges)


def find_corrected_orders(
    files: Sequence[tuple[Order, ValueRange]], removals: Sequence[Removal]
) -> list[Order] | None:
    """Return an order for each file, if removals of their times explain all late files."""
    removals = sorted(removals)
    corrected = sorted((order, times, index) for index, (order, times) in enumerate(files))
    if not (late_indices := _list_late_indices([times for _, times, _ in corrected])):
        return None
    while late_indices:  # A corrected file may become late only when another one has moved.
        for late_index in late_indices:
            order, times, index = corrected[late_index]
            earlier = (removal for removal in removals if removal.removal_order <= order)
            source = next((r for r in earlier if _is_concurrent(r.times, times)), None)
            if source is None or source.origin_order >= order:
                return None
            corrected[late_index] = source.origin_order, times, index
        corrected.sort()
        late_indices = _list_late_indices([times for _, times, _ in corrected])
    return [(*order, times.lower) for order, times, _ in sorted(corrected, key=itemgetter(2))]


def sort_backfilled_files(files: list[LiveFile]) -> list[LiveFile]:
    """Order `files` by a column without gaps or repeats, unless a column confirms their order."""
    columns = list_time_columns(files).values()
    if not any(map(is_advancing, columns)):
        for indices in filter(None, map(_sort_adjacent_ranges, columns)):
            return [files[index] for index in indices]
    return files


def _sort_adjacent_ranges(ranges: Sequence[ValueRange]) -> list[int] | None:
    """Return the indices in time order, if each run of concurrent ranges ends where one starts."""
    runs: list[tuple[ValueRange, range]] = []
    for index, times in enumerate(ranges):
        if runs and _is_concurrent(runs[-1][0], times):
            (lower, upper), indices = runs.pop()
            union = ValueRange(min(lower, times.lower), max(upper, times.upper))
            runs.append((union, range(indices.start, index + 1)))
        else:
            runs.append((times, range(index, index + 1)))
    runs.sort(key=itemgetter(0))
    neighbors = list(pairwise(times for times, _ in runs))
    if not neighbors or not all(_is_before(*pair) for pair in neighbors):
        return None
    gaps = [second.lower - first.upper for first, second in neighbors]
    offsets = (bound - ranges[0].lower for times in ranges for bound in times)
    resolution = math.gcd(MICROSECONDS_PER_DAY, *offsets)
    tolerance = median_low(upper - lower for lower, upper in ranges) // 2
    are_adjacent = max(gaps) <= min(resolution, *gaps) + tolerance
    return [index for _, indices in runs for index in indices] if are_adjacent else None


def _list_late_indices(ranges: Sequence[ValueRange]) -> list[int]:
    """Return the indices of the ranges that precede the newest earlier one."""
    newest_ranges = accumulate(ranges, max)
    return [
        index for index, newest in enumerate(newest_ranges) if _is_before(ranges[index], newest)
    ]


def _is_before(first: ValueRange, second: ValueRange) -> bool:
    """Consecutive logs overlap by their delayed events, so only the centers must be outside."""
    return 2 * first.upper < sum(second) and sum(first) < 2 * second.lower


def _is_concurrent(first: ValueRange, second: ValueRange) -> bool:
    return not (_is_before(first, second) or _is_before(second, first))
