"""Chooses the new files that may be re-encoded copies of trained rows, and has them counted."""

from collections.abc import Sequence

from scatterfit.config.data import DataConfig, TimeRange
from scatterfit.config.times import parse_time_range
from scatterfit.core.input_files import InputFile
from scatterfit.data.order.intervals import (
    ALL_TIMES,
    intersect_intervals,
    subtract_intervals,
)
from scatterfit.data.order.path_times import assign_path_times
from scatterfit.data.order.times import merge_intervals
from scatterfit.nightly.chain import (
    Chain,
    get_file_times,
    unite_instants,
)
from scatterfit.nightly.chain_counts import widen_to_hours
from scatterfit.nightly.chain_matching import (
    ChainMatcher,
    select_matches,
)
from scatterfit.service.submission.file_scans import FileTimes, merge_file_times
from scatterfit.service.submission.recounting import Copies, Recounter

MAX_UNTIMED_SIZE = 1 << 30
"""No time shows that such files are new, so every submission reads them whole."""


def match_copies(
    chain: Chain,
    config: DataConfig,
    files: Sequence[InputFile],
    recounter: Recounter,
    matcher: ChainMatcher,
    time_range: TimeRange | None,
) -> Copies:
    """Add the copies among the unmatched `files` to `matcher`.

    The files should have all trained rows of `time_range`, so missing ones may have moved.
    Another source can have the same times, so that is assumed only of a path that has had copies.
    """
    is_new_input = not matcher.matches and (not config.path_templates or matcher.has_new_location())
    times = {index: ALL_TIMES for index in range(len(files)) if index not in matcher.matches}
    bounds = tuple(filter(None, [parse_time_range(time_range)]))
    matches = select_matches(config, files, matcher.matches).values()
    listed_times = merge_intervals(*(part.intervals for match in matches for part in match.rows))
    candidates = _select_candidates(chain, config, files, times, is_new_input)
    unlisted_times = subtract_intervals(bounds, widen_to_hours(listed_times))
    copies = recounter.find_copies(candidates, unlisted_times)
    matcher.add_copy_patterns(
        i for i, part in copies.exact_times.items() if intersect_intervals(part, unlisted_times)
    )
    possible_times = {
        index: part
        for index, part in copies.possible_times.items()
        if index not in copies.unconfirmed_indices or matcher.has_copy_pattern(index)
    }
    copies = Copies(copies.exact_times, possible_times)
    matcher.add_copies(merge_file_times(copies.exact_times, possible_times))
    return copies


def find_copies(
    chain: Chain,
    config: DataConfig,
    files: Sequence[InputFile],
    recounter: Recounter,
    times: FileTimes,
) -> Copies:
    """Return the copies among the rows of `files` at `times`."""
    return recounter.find_copies(_select_candidates(chain, config, files, times, False))


def find_untimed_copies(files: Sequence[InputFile], recounter: Recounter) -> list[InputFile]:
    """Return the `files` without instants that are re-encoded copies of trained files."""
    indices = [i for i, file in enumerate(files) if file.size and file.time_kind != "instant"]
    if sum(files[index].size for index in indices) > MAX_UNTIMED_SIZE:
        return []
    return [files[index] for index in recounter.find_untimed_copies(indices)]


def _select_candidates(
    chain: Chain,
    config: DataConfig,
    files: Sequence[InputFile],
    times: FileTimes,
    is_new_input: bool,
) -> FileTimes:
    """A file with later times is usually the next log, so only a new input's are read."""
    trained_times = unite_instants(chain.files)
    indices = [i for i in times if files[i].size and files[i].time_kind == "instant"]
    if not (indices and trained_times):
        return {}
    end_time = widen_to_hours(merge_intervals(trained_times, *chain.intervals.values()))[-1][1]
    dated_files = files if all(files[i].time_range for i in indices) else assign_path_times(files)
    candidates = {}
    for index in indices:
        file_times = get_file_times(config, files[index])
        shared_times = intersect_intervals(
            intersect_intervals(file_times, times[index]), trained_times
        )
        if files[index].time_range is None and dated_files[index].time_kind == "instant":
            file_times = get_file_times(config, dated_files[index]) or file_times
        if shared_times and (is_new_input or file_times[-1][1] <= end_time):
            candidates[index] = shared_times
    return candidates
