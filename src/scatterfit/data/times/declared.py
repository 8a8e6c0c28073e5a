"""Finds the range of `data.time` in each file: from partitions, statistics or, failing those, rows.

Only imported for a job with that key. See journal/declared-time.md.
"""

from collections.abc import Iterator, Mapping, Sequence
from functools import partial
from itertools import chain, compress, islice
from statistics import median_high
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.core.buffers import Buffer
from scatterfit.core.input_files import FileSource, InputFile, TailSource, TimeKind
from scatterfit.data.arrow.row_times import Times
from scatterfit.data.dataset import create_empty_input_error, describe_files
from scatterfit.data.formats.parquet.footer import (
    TRAILER_SIZE,
    parse_footer_size,
    read_footer,
    read_trailer,
    translate_parquet_errors,
)
from scatterfit.data.formats.parquet.time_statistics import list_group_bounds
from scatterfit.data.formats.time_bounds import TimeBounds, convert_bounds, get_bounded_name
from scatterfit.data.reader import GROUPED_FILE_COUNT, list_whole_ranges, mark_small_files
from scatterfit.data.sources.content import TAIL_SIZE
from scatterfit.data.sources.reading import FileReader, map_ahead
from scatterfit.data.sources.snapshots import ColumnBounds, LiveFile
from scatterfit.data.times.values import CONCURRENCY, HEAD_SIZE, TimeReader, compute_partition_times
from scatterfit.errors import InvalidInputError

MAX_SCANNED_SIZE = 64 << 20
"""Files without statistics are read whole up to this total size, and otherwise at their start."""
HEAD_GROWTH_FACTOR = 8
MAX_HEAD_COUNT = 512
"""Of more files with dated paths, only the first of each date is read."""
FIRST_TAIL_COUNT = 128
TAIL_BATCH_SIZE = 64 << 20
"""The bytes of the footers that are downloaded before they are decoded."""

_TEXT_SUFFIXES = (".csv", ".tsv", ".json", ".jsonl", ".gz", ".zst")


class TimedFile(NamedTuple):
    """A file with its `time_range`, and what else its selection and its order need."""

    file: InputFile
    median: float | None = None
    """Of the rows that were read, if any."""


def measure_times(
    files: Sequence[InputFile],
    config: DataConfig,
    live_files: Mapping[str, LiveFile],
    source: TailSource,
) -> list[TimedFile]:
    """Return `files`, which have their path times, with those of `data.time` instead.

    Parquet files without rows are left out. Raises `InvalidInputError` if no row has a time.
    """
    files = [file for file in files if file.size]
    partition_times = compute_partition_times(files, config, live_files, source)
    bounds = dict(zip(files, partition_times, strict=True))
    if name := get_bounded_name(config):
        logged = [file for file in files if not bounds[file] and file.name in live_files]
        statistics = [live_files[file.name].find_bounds(name) for file in logged]
        bounds.update(zip(logged, convert_bounds(statistics, config), strict=True))
        unbounded = [
            file for file in files if not (bounds[file] or file.name.endswith(_TEXT_SUFFIXES))
        ]
        footers = source.map_file_groups(partial(_read_footers, config), unbounded)
        for file, groups in zip(unbounded, footers, strict=True):
            if groups:
                bounds[file] = _unite_bounds(groups)
            else:
                del bounds[file]
    kinds = {item.kind: file for file, item in bounds.items() if item}
    if len(kinds) > 1:
        raise InvalidInputError(
            f"data.time {config.time!r} is a date or timestamp in {kinds['instant'].name}, but a "
            f"plain number in {kinds['number'].name}"
        )
    unbounded = [file for file in bounds if not bounds[file]]
    results = _measure_rows(unbounded, list(kinds), config, source) if unbounded else {}
    return [_apply_bounds(file, item) if item else results[file] for file, item in bounds.items()]


def sort_by_time(
    files: Sequence[TimedFile], config: DataConfig, source: FileSource
) -> list[InputFile]:
    """Order by the middle of each range. A file without any known time follows its predecessor."""
    wide_files = _list_wide_files([item.file for item in files if item.median is None])
    kinds = [kind for file in wide_files[:1] if (kind := file.time_kind)]
    measured = _measure_rows(wide_files, kinds, config, source) if wide_files else {}
    positions = {}
    position = -np.inf
    for item in files:
        lower, upper = item.file.time_range or (-np.inf, np.inf)
        if (median := measured.get(item.file, item).median) is not None:
            position = min(upper, max(lower, median))
        elif item.file.time_range:
            position = (lower + upper) / 2
        positions[item.file] = position
    return sorted(positions, key=positions.__getitem__)


def _list_wide_files(files: Sequence[InputFile]) -> list[InputFile]:
    """Return the unusually long ranges that contain another one, as a few stray rows make them."""
    ranges = {file: file.time_range for file in files if file.time_range}
    lengths = sorted(upper - lower for lower, upper in ranges.values())
    wide_files = []
    min_upper = np.inf
    for file, (lower, upper) in sorted(ranges.items(), key=lambda item: (-item[1][0], item[1][1])):
        if upper >= min_upper and upper - lower > 2 * lengths[(len(lengths) - 1) // 2]:
            wide_files.append((lower - upper, file.name, file))
        min_upper = min(min_upper, upper)
    return [file for _, _, file in sorted(wide_files)[:MAX_HEAD_COUNT]]


def _apply_bounds(file: InputFile, bounds: TimeBounds) -> TimedFile:
    file = replace(file, time_range=bounds.interval, time_kind=bounds.kind)
    return TimedFile(replace(file, may_lack_times=bounds.may_lack_times))


def _unite_bounds(groups: Sequence[TimeBounds | None]) -> TimeBounds | None:
    if not all(groups):
        return None
    intervals, kinds, absences = zip(*filter(None, groups), strict=True)
    lowers, uppers = zip(*intervals, strict=True)
    return TimeBounds((min(lowers), max(uppers)), kinds[0], any(absences))


def _read_footers(
    config: DataConfig, files: Sequence[InputFile], source: TailSource
) -> list[list[TimeBounds | None]]:
    """Return the bounds of each file's non-empty row groups. Other formats have one without any."""

    def read_bounds(file: InputFile, tail: Buffer) -> list[ColumnBounds | None]:
        reader, footer_size = read_trailer(FileReader(file, source, tail, file.size - len(tail)))
        if not footer_size:
            return [None]
        with translate_parquet_errors(reader.file.name):
            footer = read_footer(reader)
            groups = [] if footer.is_empty else list_group_bounds(reader, footer, config)
        return [item for i, item in enumerate(groups) if footer.metadata.row_group(i).num_rows]

    statistics = list(map(read_bounds, files, _iterate_tails(files, source)))
    bounds = iter(convert_bounds([item for groups in statistics for item in groups], config))
    return [list(islice(bounds, len(groups))) for groups in statistics]


def _iterate_tails(files: Sequence[InputFile], source: TailSource) -> Iterator[Buffer]:
    """Yield the end of each file. The footers of a batch set the request size of the next one."""
    tail_size = TAIL_SIZE
    count = FIRST_TAIL_COUNT
    while batch := files[:count]:
        tails = dict(zip(batch, source.read_tails(batch, tail_size), strict=True))
        sizes = {file: parse_footer_size(tail) + TRAILER_SIZE for file, tail in tails.items()}
        if truncated := [file for file in batch if sizes[file] > tail_size]:
            size = min(max(sizes.values()), TAIL_BATCH_SIZE // len(truncated))
            tails.update(zip(truncated, source.read_tails(truncated, size), strict=True))
        yield from map(tails.pop, batch)
        files = files[count:]
        tail_size = min(2 * median_high(sizes.values()), TAIL_BATCH_SIZE // CONCURRENCY)
        count = TAIL_BATCH_SIZE // max(tail_size, TAIL_SIZE)


def _measure_rows(
    files: Sequence[InputFile], known_kinds: list[TimeKind], config: DataConfig, source: FileSource
) -> dict[InputFile, TimedFile]:
    reader = TimeReader(config, source)
    is_exact = sum(file.size for file in files) <= MAX_SCANNED_SIZE
    read_files = files
    if not is_exact and len(files) > MAX_HEAD_COUNT:
        read_files = list({file.time_range or file: file for file in reversed(files)}.values())

    def measure_file(kind: TimeKind, file: InputFile) -> TimedFile:
        max_size = (config.max_search_mb << 20) // len(read_files)
        size = file.size if is_exact else HEAD_SIZE
        return summarize_times(kind, file, _read_head(reader, file, kind, size, max_size))

    def measure_small_files(kind: TimeKind, group: list[InputFile]) -> list[TimedFile]:
        return list(
            map(partial(summarize_times, kind), group, reader.read_small_files(group, kind))
        )

    def summarize_times(kind: TimeKind, file: InputFile, times: Times) -> TimedFile:
        valid_times = times[~np.isnan(times)]
        is_complete = is_exact and 0 < len(valid_times) == len(times)
        file = replace(file, time_kind=kind, time_range=None, may_lack_times=not is_complete)
        if not len(valid_times):
            return TimedFile(file)
        if is_exact:
            file = replace(file, time_range=(float(valid_times.min()), float(valid_times.max())))
        return TimedFile(file, float(np.median(valid_times)))

    kind = known_kinds[0] if known_kinds else _find_kind(reader, read_files, is_exact, config)
    small = list(compress(files, mark_small_files(files, list_whole_ranges(files)))) * is_exact
    groups = [small[i : i + GROUPED_FILE_COUNT] for i in range(0, len(small), GROUPED_FILE_COUNT)]
    parts = map_ahead(partial(measure_small_files, kind), groups, 2)
    measured = dict(zip(small, chain.from_iterable(parts), strict=True))
    others = [file for file in read_files if file not in measured]
    results = map_ahead(partial(measure_file, kind), others, CONCURRENCY)
    unread = {
        file: TimedFile(replace(file, time_kind=kind, time_range=None, may_lack_times=True))
        for file in files
    }
    return unread | measured | dict(zip(others, results, strict=True))


def _find_kind(
    reader: TimeReader, files: Sequence[InputFile], is_exact: bool, config: DataConfig
) -> TimeKind:
    """Return the kind of the first time in a row that the filter keeps."""
    kinds: list[TimeKind] = ["instant", "number"]
    remaining_size = config.max_search_mb << 20
    has_rows = False
    for file in files:
        for kind in kinds:
            size = file.size if is_exact else HEAD_SIZE
            times = _read_head(reader, file, kind, size, remaining_size)
            if not np.isnan(times).all():
                return kind
            if not len(times):
                remaining_size -= file.size
                break
            has_rows = True
    if not has_rows and (is_exact or remaining_size >= 0):
        raise create_empty_input_error(files, config)
    if not has_rows:
        raise InvalidInputError(
            f"{describe_files(files)}: data.filter keeps no row in the first data.max_search_mb = "
            f"{config.max_search_mb} MB; raise that limit, or narrow the paths"
        )
    raise InvalidInputError(
        f"{describe_files(files)}: data.time {config.time!r} has no date, timestamp or number. "
        "For another notation, name a derived column that parses it with strptime"
    )


def _read_head(
    reader: TimeReader, file: InputFile, kind: TimeKind, size: int, max_size: int
) -> Times:
    """Return the times in the first `size` bytes, or up to `max_size` if no row is kept there."""
    max_size = min(max_size, file.size)
    while not len(times := reader.read_times(file, kind, size)) and size < max_size:
        size = min(HEAD_GROWTH_FACTOR * size, max_size)
    return times
