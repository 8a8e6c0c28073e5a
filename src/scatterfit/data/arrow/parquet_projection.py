"""Presents a data file of a Delta Lake or Iceberg table with the table's current schema."""

import json
from base64 import b64decode
from collections.abc import Iterable, Iterator, Sequence
from functools import lru_cache
from uuid import UUID

import pyarrow as pa
import pyarrow.compute as pc

from scatterfit.config.data import DataConfig
from scatterfit.core.input_files import InputFile
from scatterfit.data.arrow.column_selection import FieldPath
from scatterfit.data.arrow.columns import BINARY_TYPES, STRING_TYPES
from scatterfit.data.schema import ColumnFinder, fold_name, parse_partitions
from scatterfit.data.sources.snapshots import ICEBERG_KEY
from scatterfit.errors import InvalidInputError

FIELD_ID_KEY = b"PARQUET:field_id"

_PHYSICAL_NAME_KEY = b"delta.columnMapping.physicalName"
_ADDED_KEY = b"scatterfit.added_fields"

ColumnPaths = Sequence[tuple[int, FieldPath | None]]


class Projection:
    """Presents a file that belongs to no table as it is stored."""

    def __init__(self, schema: pa.Schema) -> None:
        self.schema = schema

    def map_paths(self, paths: ColumnPaths) -> ColumnPaths:
        """Return the stored columns and fields that the `paths` of `schema` need."""
        return paths

    def get_stored_name(self, name: str) -> str | None:
        """Return the stored column whose values are those of the column `name`, without a cast."""
        return name

    def project_batch(self, batch: pa.RecordBatch, names: list[str]) -> pa.RecordBatch:
        """Return the columns `names` of `schema`, given those of `map_paths`."""
        return batch


def create_projection(stored_schema: pa.Schema, file: InputFile, config: DataConfig) -> Projection:
    if not file.table_key:
        return Projection(stored_schema)
    return _TableProjection(
        _decode_schema(config.table_schemas[file.table_key]), stored_schema, file
    )


def list_added_names(batch: pa.RecordBatch, names: Iterable[str]) -> list[str]:
    """Return those of the columns `names` that a table added after it wrote a projected batch."""
    prefixes = tuple(json.loads((batch.schema.metadata or {}).get(_ADDED_KEY, b"[]")))
    return [name for name in names if prefixes and f"{fold_name(name)}.".startswith(prefixes)]


@lru_cache(maxsize=16)
def _decode_schema(content: bytes) -> pa.Schema:
    return pa.ipc.read_schema(pa.py_buffer(content))


class _TableProjection(Projection):
    """A field that the file lacks has its partition value, or else is null."""

    def __init__(self, schema: pa.Schema, stored_schema: pa.Schema, file: InputFile) -> None:
        super().__init__(schema)
        self._stored_schema = stored_schema
        self._file_name = file.name
        self._partition = parse_partitions(file.name.rpartition("#/")[2])
        self._iceberg = json.loads((schema.metadata or {}).get(ICEBERG_KEY, b"null"))
        self._has_field_ids = all(map(_get_field_id, stored_schema))
        if self._iceberg and not (self._has_field_ids or self._iceberg["names"]):
            raise InvalidInputError(
                f"{file.name}: the file has no field ids, and its Iceberg table lacks the property "
                "schema.name-mapping.default"
            )
        self._columns = self._match_fields(schema, stored_schema)

    def map_paths(self, paths: ColumnPaths) -> ColumnPaths:
        stored_paths = []
        for index, path in paths:
            field = self.schema.field(index)
            if (stored := self._columns.get(field.name)) is None:
                self._check_no_default(field)
                continue
            stored_path = tuple(self._map_path(field.type, stored.type, path or ()))
            stored_paths.append((self._stored_schema.get_field_index(stored.name), stored_path))
        return stored_paths

    def get_stored_name(self, name: str) -> str | None:
        stored = self._columns.get(name)
        kinds = {stored and stored.type, self.schema.field(name).type}
        return stored.name if stored and (len(kinds) == 1 or kinds <= STRING_TYPES) else None

    def project_batch(self, batch: pa.RecordBatch, names: list[str]) -> pa.RecordBatch:
        arrays = {name: self._project_column(batch, self.schema.field(name)) for name in names}
        fields = [self.schema.field(name) for name in names if name not in self._partition]
        added_paths = json.dumps(list(self._iterate_added_paths(fields, self._stored_schema)))
        return pa.record_batch(arrays, metadata={_ADDED_KEY: added_paths}) if arrays else batch

    def _iterate_added_paths(
        self, fields: Iterable[pa.Field], stored_fields: Iterable[pa.Field]
    ) -> Iterator[str]:
        """Yield the folded names, each with a final dot, of the fields that the file lacks."""
        matches = self._match_fields(fields, stored_fields)
        for field in fields:
            prefix = f"{fold_name(field.name)}."
            if (stored := matches.get(field.name)) is None:
                yield prefix
            elif pa.types.is_struct(field.type) and pa.types.is_struct(stored.type):
                yield from (prefix + p for p in self._iterate_added_paths(field.type, stored.type))

    def _match_fields(
        self, fields: Iterable[pa.Field], stored_fields: Iterable[pa.Field]
    ) -> dict[str, pa.Field]:
        """Return the stored field of each of `fields` that has one, by the table's name."""
        stored = list(stored_fields)
        if not self._iceberg:
            finder = ColumnFinder([field.name for field in stored], self._file_name)
            indices = {field.name: finder.find_index(_get_physical_name(field)) for field in fields}
            return {name: stored[index] for name, index in indices.items() if index is not None}
        by_key = {_get_field_id(f) if self._has_field_ids else f.name: f for f in stored}
        matches: dict[str, pa.Field] = {}
        for field in fields:
            field_id = _get_field_id(field)
            keys = [field_id] if self._has_field_ids else self._iceberg["names"].get(field_id, ())
            for key in filter(by_key.__contains__, keys):
                if matches.setdefault(field.name, by_key[key]) is not by_key[key]:
                    raise InvalidInputError(
                        f"{self._file_name}: the Iceberg name mapping is ambiguous: the file has "
                        f"no field ids, and several columns of {keys} that mean {field.name!r}"
                    )
        return matches

    def _map_path(self, kind: pa.DataType, stored: pa.DataType, path: FieldPath) -> Iterator[str]:
        """Yield the stored names along `path`, as far as the file has them."""
        if path and pa.types.is_struct(kind):
            if field := self._match_fields(kind, stored).get(path[0]):
                yield field.name
                yield from self._map_path(kind.field(path[0]).type, field.type, path[1:])
        elif path and not pa.types.is_map(kind):
            yield from self._map_path(kind.value_type, stored.value_type, path)

    def _project_column(self, batch: pa.RecordBatch, field: pa.Field) -> pa.Array:
        if stored := self._columns.get(field.name):
            return self._project_array(batch.column(stored.name), field.type, stored.type)
        if text := self._partition.get(field.name):
            return pa.repeat(self._parse_partition_value(text, field.type), len(batch))
        return pa.nulls(len(batch), field.type)

    def _parse_partition_value(self, text: str, kind: pa.DataType) -> pa.Scalar:
        """Iceberg formats bytes as Base64, and a UUID in either that or its usual notation."""
        is_binary = kind in (*BINARY_TYPES, pa.uuid()) or pa.types.is_fixed_size_binary(kind)
        if self._iceberg and is_binary:
            return pa.scalar(UUID(text).bytes if "-" in text else b64decode(text), kind)
        return pa.scalar(text).cast(kind)

    def _project_array(self, array: pa.Array, kind: pa.DataType, stored: pa.DataType) -> pa.Array:
        """`array` has the type `stored`, except for dictionaries and fields that were not read."""
        if pa.types.is_struct(array.type):
            return self._project_struct(array, kind, stored)
        if pa.types.is_map(array.type):
            keys = self._project_array(array.keys, kind.key_type, stored.key_type)
            items = self._project_array(array.items, kind.item_type, stored.item_type)
            offsets = array.offsets.to_numpy().copy()
            return pa.MapArray.from_arrays(offsets, keys, items, mask=array.is_null())
        if pa.types.is_list(array.type) or pa.types.is_large_list(array.type):
            values = self._project_array(array.values, kind.value_type, stored.value_type)
            offsets = array.offsets.to_numpy().copy()
            return pa.LargeListArray.from_arrays(offsets, values, mask=array.is_null())
        is_string = getattr(stored, "value_type", stored) in STRING_TYPES
        if is_string != (kind in STRING_TYPES) and not pa.types.is_null(stored):
            raise InvalidInputError(
                f"{self._file_name}: a column has type {stored}, but type {kind} in the table"
            )
        if is_string or stored == kind:  # It may be a dictionary, which is faster to hash.
            return array
        return array.cast(options=pc.CastOptions(kind, allow_time_truncate=True))

    def _project_struct(self, array: pa.Array, kind: pa.DataType, stored: pa.DataType) -> pa.Array:
        matches = self._match_fields(kind, stored)
        children = []
        for field in kind:
            match = matches.get(field.name)
            if match is None:
                self._check_no_default(field)
            if match and match.name in array.type.names:
                children.append(
                    self._project_array(array.field(match.name), field.type, match.type)
                )
            else:
                children.append(pa.nulls(len(array), field.type))
        return pa.StructArray.from_arrays(children, kind.names, mask=array.is_null())

    def _check_no_default(self, field: pa.Field) -> None:
        if self._iceberg and _get_field_id(field) in self._iceberg["default_ids"]:
            raise InvalidInputError(
                f"{self._file_name}: the file is older than the Iceberg column {field.name!r}, "
                "whose default value is not supported; rewrite the table's files"
            )


def _get_field_id(field: pa.Field) -> str:
    return str((field.metadata or {}).get(FIELD_ID_KEY, b""), "ascii")


def _get_physical_name(field: pa.Field) -> str:
    return str((field.metadata or {}).get(_PHYSICAL_NAME_KEY, field.name.encode()), "utf-8")
