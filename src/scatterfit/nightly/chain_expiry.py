"""Keeps a chain's record from growing under `registry.keep_count`. See journal/retention.md.

An *expired* file loses its digest and its row counts, but its times still count as trained. If a
job lists it again, it is a rewritten file without counts, so `registry.late_rows` decides.
"""

import re
from collections import defaultdict
from collections.abc import Callable
from os.path import normpath

from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.times import MICROSECONDS_PER_DAY
from scatterfit.core.input_files import InputFile
from scatterfit.data.order.intervals import Intervals, intersect_intervals
from scatterfit.data.order.times import MAX_TIME, merge_intervals
from scatterfit.data.sources.patterns import match_key
from scatterfit.nightly.chain import Chain, TrainedFile, combine_files, get_file_times
from scatterfit.nightly.chain_counts import widen_to_hours

EXACT_DAY_COUNT = 14
"""A file expires once it ends this many days before the first time that the job selects."""


def generalize_pattern(pattern: str) -> str:
    """Return a pattern that also selects the paths of other dates."""
    return re.sub(r"(?:[0-9]|\[[^\]/]*\]|(?<!\*)\*(?!\*))+", "*", pattern)


def expire_files(
    chain: Chain, selected_times: Intervals, find_pattern: Callable[[str], str | None]
) -> Chain:
    """Return `chain` with one entry for the expired files of each pattern of `find_pattern`."""
    if not selected_times:
        return chain
    expiry_time = selected_times[0][0] - EXACT_DAY_COUNT * MICROSECONDS_PER_DAY
    groups = defaultdict(list)
    expired_indices = set()
    for index, file in enumerate(chain.files[: len(chain.files) - chain.listed_count]):
        has_instants = file.time_kind == "instant" and file.intervals
        is_old = has_instants and file.intervals[-1][1] <= expiry_time
        if pattern := file.expired_pattern or (find_pattern(file.name) if is_old else None):
            groups[pattern].append(file)
            expired_indices.add(index)
    if not groups:
        return chain
    last_index = max(expired_indices)
    files = [_merge_expired_files(group, pattern) for pattern, group in groups.items()]
    files += (
        file
        for index, file in enumerate(chain.files)
        # A replaced file has no times, so it expires with the files that were used after it.
        if index not in expired_indices and (file.intervals or index > last_index)
    )
    counts = chain.counts.remove_old_counts(expiry_time, len(files))
    old_times = ((-MAX_TIME, expiry_time),)
    intervals = {
        label: merge_intervals(times, widen_to_hours(intersect_intervals(times, old_times)))
        for label, times in chain.intervals.items()
    }
    return replace(chain, files=tuple(files), intervals=intervals, counts=counts)


def _merge_expired_files(files: list[TrainedFile], pattern: str) -> TrainedFile:
    """Whole hours close the gap between the last row of a file and the first row of the next."""
    merged = combine_files(files)
    return replace(
        merged,
        size=sum(file.size for file in files),
        version="",
        intervals=widen_to_hours(merged.intervals),
        expired_pattern=pattern,
    )


def may_be_expired_file(
    config: DataConfig, file: InputFile, expired: TrainedFile, is_replacement: bool
) -> bool:
    """Return whether `file`, whose digest the record lacks, may have the rows of `expired`.

    A file that has later times and replaces no trained file is a new log with some late rows.
    """
    times = get_file_times(config, file)
    if not (times and expired.intervals):
        return False
    has_later_times = file.time_range and times[-1][1] > expired.intervals[-1][1]
    is_new_log = has_later_times and not is_replacement
    return not is_new_log and match_key(expired.expired_pattern, normpath(file.name))
