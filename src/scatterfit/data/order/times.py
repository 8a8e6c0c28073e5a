"""Operations on the time ranges of listed files. Imports no kernel."""

import math
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from scatterfit.core.input_files import InputFile, TimeInterval, TimeKind, clip_bounds

MAX_TIME = 2.0**63
"""Beyond every instant. Unlike infinity, JSON can store it."""


def get_time_kind(files: Iterable[InputFile]) -> TimeKind | None:
    """Return the kind of time that all non-empty `files` have, if there is one."""
    kinds = {file.time_kind for file in files if file.size}
    return kinds.pop() if len(kinds) == 1 else None


def rank_periods(files: Sequence[InputFile]) -> list[int] | None:
    """Return the rank of each file's period, or None unless all have a time and some differ.

    Files whose ranges overlap are in one period. Late rows make consecutive logs overlap, so only
    the middle half of each range counts.
    """
    if not all(file.time_range for file in files if file.size):
        return None
    ranges = {file.time_range for file in files if file.size and file.time_range}
    ranks: dict[TimeInterval | None, int] = {}
    rank = -1
    end = -math.inf
    for (lower, upper), interval in sorted((get_middle_half(r), r) for r in ranges):
        rank += lower > end
        end = max(end, upper)
        ranks[interval] = rank
    return [ranks.get(file.time_range, 0) for file in files] if rank > 0 else None


def get_middle_half(interval: TimeInterval) -> TimeInterval:
    """Return `interval` without its first and its last quarter."""
    lower, upper = interval
    return (3 * lower + upper) / 4, (lower + 3 * upper) / 4


def exclude_times(file: InputFile, intervals: Iterable[TimeInterval]) -> InputFile | None:
    """Return `file` without its rows in the half-open `intervals`, or None if none is left."""
    if file.time_range is None:
        return replace(file, excluded_intervals=merge_intervals(file.excluded_intervals, intervals))
    lower, upper = file.time_range
    cutting = [(start, end) for start, end in intervals if start <= upper and lower < end]
    merged = merge_intervals(file.excluded_intervals, cutting)
    bounds = clip_bounds(file.time_range, merged)
    return bounds and replace(file, time_range=bounds, excluded_intervals=merged)


def merge_intervals(*groups: Iterable[TimeInterval]) -> tuple[TimeInterval, ...]:
    """Return the union of half-open intervals as sorted ones with gaps between them."""
    merged: list[TimeInterval] = []
    for start, end in sorted(interval for group in groups for interval in group):
        if merged and start <= merged[-1][1]:
            merged[-1] = (merged[-1][0], max(end, merged[-1][1]))
        else:
            merged.append((start, end))
    return tuple(merged)
