"""What the statistics of a Parquet file say about `data.time`."""

from collections.abc import Sequence
from itertools import accumulate

import pyarrow as pa
import pyarrow.parquet as pq
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.core.input_files import TimeInterval, clip_bounds
from scatterfit.data.arrow.column_selection import ColumnSelector
from scatterfit.data.arrow.parquet_projection import create_projection
from scatterfit.data.formats.parquet.footer import Footer, locate_leaves
from scatterfit.data.formats.time_bounds import convert_bounds, get_bounded_name
from scatterfit.data.sources.reading import FileReader
from scatterfit.data.sources.snapshots import ColumnBounds


def list_group_bounds(
    reader: FileReader, footer: Footer, config: DataConfig
) -> list[ColumnBounds | None]:
    """Return the bounds of the column of `get_bounded_name` in each row group."""
    groups = list(map(footer.metadata.row_group, range(footer.metadata.num_row_groups)))
    names = list(filter(None, [get_bounded_name(config)]))
    projection = create_projection(footer.schema, reader.file, config)
    selector = ColumnSelector(projection.schema.names, reader.file.name, config, names)
    paths = [path for path in selector.list_field_paths(projection.schema) if path[1] is not None]
    leaves = locate_leaves(reader, footer, projection.map_paths(paths))
    # If a file lacks a field of its table's struct, the leaf is another field.
    if len(leaves) != 1 or (reader.file.table_key and leaves[0].path != paths[0][1]):
        return [None] * len(groups)
    return [_get_bounds(group.column(leaves[0].leaf_index), leaves[0].kind) for group in groups]


def select_row_groups(reader: FileReader, footer: Footer, config: DataConfig) -> list[int]:
    """Return the row groups that `InputFile.excluded_intervals` leaves, in training order."""
    excluded = reader.file.excluded_intervals
    indices = list(range(footer.metadata.num_row_groups))
    if len(indices) < 2 and not excluded:
        return indices
    statistics = list_group_bounds(reader, footer, config)
    if excluded:
        groups = enumerate(convert_bounds(statistics, config))
        indices = [
            i for i, bounds in groups if not bounds or clip_bounds(bounds.interval, excluded)
        ]
    # The stored column has the order of a derived time, and needs no SQL.
    stored = convert_bounds([statistics[i] for i in indices], replace(config, derived={}))
    intervals = [bounds.interval for bounds in stored if bounds]
    if config.shuffle is False or len(intervals) < len(indices) or _is_ordered(intervals):
        return indices
    return [index for _, index in sorted(zip(map(sum, intervals), indices, strict=True))]


def _is_ordered(intervals: Sequence[TimeInterval]) -> bool:
    """Late or stray rows only widen an interval. A compaction can put it before an earlier one."""
    max_lowers = accumulate((lower for lower, _ in intervals), max)
    return all(upper >= lower for (_, upper), lower in zip(intervals, max_lowers, strict=True))


def _get_bounds(chunk: pq.ColumnChunkMetaData, kind: pa.DataType) -> ColumnBounds | None:
    """The order of INT96 timestamps is undefined."""
    statistics = chunk.statistics
    if statistics is None or not statistics.has_min_max or chunk.physical_type == "INT96":
        return None
    has_nulls = not statistics.has_null_count or statistics.null_count > 0
    value_type = kind.value_type if pa.types.is_dictionary(kind) else kind
    return ColumnBounds(statistics.min_raw, statistics.max_raw, value_type, has_nulls)
