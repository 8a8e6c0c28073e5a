"""Separates the rows that a job selects from those that the other filters of its chain kept."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.times import MICROSECONDS_PER_HOUR
from scatterfit.core.input_files import FileSource, InputFile, TimeInterval
from scatterfit.core.rows import RowBatch
from scatterfit.data.order.intervals import (
    ALL_TIMES,
    Intervals,
    intersect_intervals,
    subtract_intervals,
)
from scatterfit.data.order.times import merge_intervals
from scatterfit.data.sources.reading import map_ahead
from scatterfit.errors import InvalidInputError, InvalidJobError
from scatterfit.nightly.chain import Chain, RowFilter, TrainedRows, describe_row_filter
from scatterfit.nightly.chain_counts import convert_hours
from scatterfit.service.submission.file_scans import CONCURRENCY, FileScanner, FileTimes, mark_rows

_Filters = tuple[RowFilter, ...]
_Spans = dict[int, TimeInterval]
"""By hour, the first and the last time of some rows."""


class FilteredTimes(NamedTuple):
    """Among the times at which a chain has read a file, those with untrained rows of the job."""

    new_times: Intervals = ()
    """The chain's filters keep none of the job's rows."""
    mixed_times: Intervals = ()
    """They keep only some."""


def compare_filters(
    chain: Chain,
    config: DataConfig,
    files: Sequence[InputFile],
    rows: Mapping[int, Sequence[TrainedRows]],
    source: FileSource,
) -> dict[tuple[int, int], FilteredTimes]:
    """Evaluate the filters of `rows` on all rows of the job, by file index and label index."""
    row_filter = describe_row_filter(config)
    config = replace(config, filter=row_filter and row_filter.condition)
    groups = {
        (index, label_index): _group_by_filters(chain, parts, label_index, row_filter)
        for index, parts in rows.items()
        for label_index in range(len(config.label_names))
    }
    requests: dict[_Filters, dict[int, Intervals]] = defaultdict(dict)
    for (index, _), group in groups.items():
        for filters, times in group.items():
            requests[filters][index] = merge_intervals(requests[filters].get(index, ()), times)
    if not requests:
        return {}
    selected = _find_selected_times(config, files, requests.values(), source)
    results = {}
    for filters, request in requests.items():
        parts = ((i, intersect_intervals(times, selected[i])) for i, times in request.items())
        selected_request = {index: times for index, times in parts if times}
        results[filters] = compare_rows(config, files, filters, selected_request, source)
    compared = {}
    for (index, label_index), group in groups.items():
        new_times = [subtract_intervals(times, selected[index]) for times in group.values()]
        mixed_times = []
        for filters, times in group.items():
            result = results[filters].get(index, FilteredTimes())
            new_times.append(intersect_intervals(result.new_times, times))
            mixed_times.append(intersect_intervals(result.mixed_times, times))
        compared[index, label_index] = FilteredTimes(
            merge_intervals(*new_times), merge_intervals(*mixed_times)
        )
    return compared


def _group_by_filters(
    chain: Chain, rows: Sequence[TrainedRows], label_index: int, own_filter: RowFilter | None
) -> dict[_Filters, Intervals]:
    """Return the times at which a head has read only with other filters, by those filters."""
    times: dict[RowFilter | None, list[Intervals]] = defaultdict(list)
    for part in rows:
        for reading in (chain.readings[index] for index in part.reading_indices):
            if reading.label_index == label_index:
                times[reading.row_filter].append(part.intervals)
    whole_times = merge_intervals(*times.pop(None, []), *times.pop(own_filter, []))
    groups: dict[_Filters, Intervals] = {(): subtract_intervals(ALL_TIMES, whole_times)}
    for row_filter, parts in times.items():
        assert row_filter is not None
        filter_times = merge_intervals(*parts)
        pieces = (
            piece
            for filters, group in groups.items()
            for piece in (
                (filters, subtract_intervals(group, filter_times)),
                ((*filters, row_filter), intersect_intervals(group, filter_times)),
            )
        )
        groups = {filters: piece for filters, piece in pieces if piece}
    groups.pop((), None)
    return groups


def _find_selected_times(
    config: DataConfig,
    files: Sequence[InputFile],
    requests: Iterable[FileTimes],
    source: FileSource,
) -> FileTimes:
    """Without a range, the filter usually selects a few hours from many files."""
    times: dict[int, Intervals] = defaultdict(tuple)
    for request in requests:
        for index, intervals in request.items():
            times[index] = merge_intervals(times[index], intervals)
    if config.train_range:
        return times
    scanner = FileScanner(files, source)
    counts = scanner.count_hours(times, scanner.inspect_config(config))
    return {index: convert_hours(counts.get(index, ())) for index in times}


def compare_rows(
    config: DataConfig,
    files: Sequence[InputFile],
    filters: _Filters,
    times: FileTimes,
    source: FileSource,
) -> dict[int, FilteredTimes]:
    """Return where `config` selects rows at `times` that none of `filters` keeps."""
    if not times:
        return {}
    scanner = FileScanner([files[index] for index in times], source)
    try:
        marked = scanner.inspect_config(mark_rows(config, filters))
        spans = scanner.reduce_files(dict(enumerate(times.values())), marked, _measure_spans)
    except (InvalidInputError, InvalidJobError):
        if len(times) > 1:  # The files may have different columns.
            requests = [{index: part} for index, part in times.items()]
            compare_file = partial(compare_rows, config, files, filters, source=source)
            results = map_ahead(compare_file, requests, CONCURRENCY)
            return {index: part for result in results for index, part in result.items()}
        try:
            scanner.count_hours(dict(enumerate(times.values())), scanner.inspect_config(config))
        except (InvalidInputError, InvalidJobError):
            return {}  # The job cannot read this trained file, so it selects no further row of it.
        # A rewritten file may lack a column of `filters`. Only the chain's counts can then tell.
        return {index: FilteredTimes(mixed_times=part) for index, part in times.items()}
    indices = list(times)
    return {indices[i]: _separate_spans(*spans[i], bool(config.time)) for i in spans}


def _measure_spans(batches: Iterator[RowBatch]) -> tuple[_Spans, _Spans]:
    """Return the spans of the rows that `mark_rows` has not marked, and of the marked ones."""
    import numpy as np

    spans: tuple[_Spans, _Spans] = ({}, {})
    for batch in batches:
        if batch.times is None or batch.weights is None:
            continue
        for is_marked, result in enumerate(spans):
            times = np.sort(
                batch.times[((batch.weights > 1) == is_marked) & ~np.isnan(batch.times)]
            )
            hours, starts = np.unique(times // MICROSECONDS_PER_HOUR, return_index=True)
            for hour, part in zip(map(int, hours), np.split(times, starts[1:]), strict=False):
                first, last = result.get(hour, (np.inf, -np.inf))
                result[hour] = min(first, float(part[0])), max(last, float(part[-1]))
    return spans


def _separate_spans(new_spans: _Spans, trained_spans: _Spans, has_times: bool) -> FilteredTimes:
    """Without `data.time`, a file is read whole or not at all."""
    if new_spans and not has_times:
        return FilteredTimes((), ALL_TIMES) if trained_spans else FilteredTimes(ALL_TIMES, ())
    new_times = list(convert_hours(new_spans.keys() - trained_spans.keys()))
    mixed_hours = []
    for hour in new_spans.keys() & trained_spans.keys():
        first, last = new_spans[hour]
        if last < trained_spans[hour][0] or trained_spans[hour][1] < first:
            new_times.append((first, last + 1))
        else:
            mixed_hours.append(hour)
    return FilteredTimes(merge_intervals(new_times), convert_hours(mixed_hours))
