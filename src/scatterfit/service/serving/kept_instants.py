"""Gives a time zone to kept INT96 timestamps, which are instants that Arrow reads without one."""

import pyarrow as pa
import pyarrow.parquet as pq

from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.data.arrow.lists import is_list_type
from scatterfit.data.formats.parquet.footer import TRAILER_SIZE, parse_footer_size
from scatterfit.data.schema import fold_name

_LIST_LEVELS = ".list.element"


def mark_instants(sample: pa.RecordBatch, file: InputFile, source: FileSource) -> pa.RecordBatch:
    """Return the kept columns `sample` of `file`, with the type that their output needs."""
    types = {f.name: kind for f in sample.schema if (kind := _add_time_zone(f.type)) != f.type}
    paths = _list_int96_paths(file, source) if types else []
    types = {
        name: kind
        for name, kind in types.items()
        if any(f"{path}.".startswith(f"{fold_name(name)}.") for path in paths)
    }
    return pa.record_batch(
        {
            name: sample[name].cast(types[name]) if name in types else sample[name]
            for name in sample.column_names
        }
    )


def _list_int96_paths(file: InputFile, source: FileSource) -> list[str]:
    size = parse_footer_size(source.read_file(file, max(0, file.size - TRAILER_SIZE), file.size))
    if not 0 < size < file.size - TRAILER_SIZE:
        return []
    footer = source.read_file(file, file.size - TRAILER_SIZE - size, file.size)
    columns = pq.read_metadata(pa.BufferReader(footer)).schema
    paths = (column.path for column in columns if column.physical_type == "INT96")
    return [fold_name(path.replace(_LIST_LEVELS, "")) for path in paths]


def _add_time_zone(kind: pa.DataType) -> pa.DataType:
    if pa.types.is_timestamp(kind):
        return pa.timestamp(kind.unit, kind.tz or "UTC")
    if pa.types.is_struct(kind):
        return pa.struct([field.with_type(_add_time_zone(field.type)) for field in kind])
    if pa.types.is_map(kind):
        return pa.map_(_add_time_zone(kind.key_type), _add_time_zone(kind.item_type))
    if is_list_type(kind) and (element := _add_time_zone(kind.value_type)) != kind.value_type:
        return pa.list_(element)
    return kind
