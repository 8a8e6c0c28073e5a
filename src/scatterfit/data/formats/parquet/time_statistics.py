"""What the statistics of a Parquet file say about `data.time`."""

import pyarrow as pa
import pyarrow.parquet as pq

from scatterfit.config.data import DataConfig
from scatterfit.core.input_files import clip_bounds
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


def find_excluded_groups(reader: FileReader, footer: Footer, config: DataConfig) -> set[int]:
    """Return the row groups of which `InputFile.excluded_intervals` leaves no row."""
    file = reader.file
    groups = convert_bounds(list_group_bounds(reader, footer, config), config)
    return {
        index
        for index, bounds in enumerate(groups)
        if bounds
        and bounds.kind == file.time_kind
        and not clip_bounds(bounds.interval, file.excluded_intervals)
    }


def _get_bounds(chunk: pq.ColumnChunkMetaData, kind: pa.DataType) -> ColumnBounds | None:
    """The order of INT96 timestamps is undefined."""
    statistics = chunk.statistics
    if statistics is None or not statistics.has_min_max or chunk.physical_type == "INT96":
        return None
    has_nulls = not statistics.has_null_count or statistics.null_count > 0
    value_type = kind.value_type if pa.types.is_dictionary(kind) else kind
    return ColumnBounds(statistics.min_raw, statistics.max_raw, value_type, has_nulls)
