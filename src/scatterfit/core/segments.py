"""The holdout metrics of segments: the rows that share a frequent value of a column."""

from collections import defaultdict
from collections.abc import Callable, Sequence

import msgspec

from scatterfit.config.features import SegmentColumn
from scatterfit.core.buffers import Buffer
from scatterfit.core.metrics import Metrics

ComputeMetrics = Callable[[Sequence[Buffer]], Metrics]

_SEGMENTS_PREFIX = b"\xc1"
"""No MessagePack value, and so no plain result of `Replica.evaluate_shard`, starts with it."""


class SegmentMetrics(msgspec.Struct, frozen=True, kw_only=True):
    """The holdout rows with one value of a column of `data.segments`, or with all other values."""

    column: str
    value: str | None
    """None for a missing value, and if `is_other`."""
    is_other: bool = False
    """Whether this segment holds the rows of all values that have no segment of their own."""
    row_count: int
    metrics: Metrics

    def format_value(self) -> str:
        """Return the value for a table."""
        return format_segment_value(self.value, self.is_other)


class SegmentSums(msgspec.Struct, frozen=True, array_like=True):
    """One shard's part of a segment."""

    key: tuple[int, int]
    """The index of the column, and the value of `RowBatch.segment_indices` in it."""
    row_count: int
    sums: bytes
    """An input of `Model.compute_metrics`."""


def format_segment_value(value: str | None, is_other: bool) -> str:
    if value is None:
        return "(other values)" if is_other else "(missing)"
    return value


def attach_segment_sums(totals: bytes, segments: Sequence[SegmentSums]) -> bytes:
    """Return the result of `Replica.evaluate_shard`."""
    return _SEGMENTS_PREFIX + msgspec.msgpack.encode((totals, segments)) if segments else totals


def detach_segment_sums(
    evaluations: Sequence[Buffer], columns: Sequence[SegmentColumn]
) -> tuple[list[Buffer], list[SegmentSums]]:
    """Invert `attach_segment_sums` for the results of all shards."""
    totals: list[Buffer] = []
    all_segments: list[SegmentSums] = []
    for data in evaluations:
        segments: list[SegmentSums] = []
        if columns and data[:1] == _SEGMENTS_PREFIX:
            data, segments = msgspec.msgpack.decode(data[1:], type=tuple[bytes, list[SegmentSums]])
        totals.append(data)
        all_segments += segments
    return totals, all_segments


def combine_segments(
    compute_metrics: ComputeMetrics,
    segments: Sequence[SegmentSums],
    columns: Sequence[SegmentColumn],
) -> tuple[SegmentMetrics, ...]:
    """The segments of a column are ordered by descending row count, with the other values last."""
    parts: dict[tuple[int, int], list[SegmentSums]] = defaultdict(list)
    for segment in segments:
        parts[segment.key].append(segment)
    results = [
        _compute_segment(compute_metrics, columns[column_index], value_index, shard_sums)
        for (column_index, value_index), shard_sums in sorted(parts.items())
    ]
    names = [column.name for column in columns]
    results.sort(key=lambda item: (names.index(item.column), item.is_other, -item.row_count))
    return tuple(results)


def tabulate_segments(segments: Sequence[SegmentMetrics]) -> list[list[list[str]]]:
    """Return a table of text for each column: a header, and then one row per segment."""
    names = [
        name
        for name in Metrics.__struct_fields__
        if any(getattr(segment.metrics, name) is not None for segment in segments)
    ]
    header = ["rows", *(name.replace("_", " ") for name in names)]
    tables: dict[str, list[list[str]]] = {}
    for segment in segments:
        values = (getattr(segment.metrics, name) for name in names)
        cells = ["-" if value is None else f"{value:.4f}" for value in values]
        table = tables.setdefault(segment.column, [[segment.column, *header]])
        table.append([segment.format_value(), f"{segment.row_count:,}", *cells])
    return list(tables.values())


def _compute_segment(
    compute_metrics: ComputeMetrics,
    column: SegmentColumn,
    value_index: int,
    shard_sums: Sequence[SegmentSums],
) -> SegmentMetrics:
    is_other = value_index == len(column.values)
    return SegmentMetrics(
        column=column.name,
        value=None if is_other else column.values[value_index],
        is_other=is_other,
        row_count=sum(part.row_count for part in shard_sums),
        metrics=compute_metrics([part.sums for part in shard_sums]),
    )
