"""Selects the columns that a job names from record batches. Only imported for table input."""

from collections.abc import Sequence
from itertools import takewhile

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from scatterfit.config.data import DataConfig
from scatterfit.data.arrow.columns import replace_views
from scatterfit.data.arrow.lists import flatten_lists, get_list_lengths, is_list_type
from scatterfit.data.arrow.maps import (
    find_lacking_maps,
    get_map_value_type,
    is_map_type,
    look_up_key,
)
from scatterfit.data.features.columns import get_features
from scatterfit.data.schema import (
    ColumnFinder,
    ColumnPath,
    fold_name,
    format_names,
    get_serving_values,
    is_optional,
    resolve_sources,
)
from scatterfit.errors import InvalidInputError

FieldPath = tuple[str, ...]
"""The names of nested struct fields, from the outside in. Lists between them have no name."""


class _MapKey(str):
    """A part of a `FieldPath` that is the key of a map."""


class ColumnSelector:
    """Selects `selected_names` from the batches of one table or file, whose columns are `names`.

    A selected name is a column, a struct field, a partition key or a missing optional column.
    """

    def __init__(
        self, names: Sequence[str], file_name: str, config: DataConfig, selected_names: list[str]
    ) -> None:
        self._names = names
        self._file_name = file_name
        self._config = config
        self.sources = resolve_sources(names, selected_names, config, file_name, has_structs=True)
        self._paths = {
            name: source for name, source in self.sources.items() if isinstance(source, ColumnPath)
        }
        indices = {path.column_index for path in self._paths.values()}
        self.column_names = [names[index] for index in sorted(indices)]
        """The top-level columns that `select_columns` needs."""

    def select_columns(self, batch: pa.RecordBatch) -> dict[str, pa.Array]:
        """Return an array for each selected name. A missing optional column has the null type."""
        arrays = {}
        for name, source in self.sources.items():
            if isinstance(source, str):
                arrays[name] = pa.repeat(source or None, batch.num_rows)
                continue
            array = batch.column(self._names[source.column_index])
            if source.field_name is not None:
                path, is_complete = self._resolve_path(name, array.type, source.field_name)
                default = get_serving_values(self._config).get(name)
                array = self._extract_field(array, path, is_complete, default)
            arrays[name] = array
        return arrays

    def list_field_paths(self, schema: pa.Schema) -> list[tuple[int, FieldPath | None]]:
        """Return the column index and the struct fields below it, for each name that is stored.

        A path ends at a map, because any key needs all of it. It is None for an optional field
        that its column lacks.
        """
        paths: list[tuple[int, FieldPath | None]] = []
        for name, (index, field_name) in self._paths.items():
            path, is_complete = self._resolve_path(name, schema.field(index).type, field_name)
            fields = tuple(takewhile(lambda part: not isinstance(part, _MapKey), path))
            # A serving value needs the lengths of the lists above it.
            is_read = is_complete or (bool(path) and name in get_serving_values(self._config))
            paths.append((index, fields if is_read or fields != path else None))
        return paths

    def describe_column(self, name: str) -> str:
        """Return what an error message calls the column `name`."""
        is_constant = isinstance(self.sources.get(name), str)
        return f"the partition directory {name!r}" if is_constant else f"column {name!r}"

    def _resolve_path(
        self, name: str, kind: pa.DataType, field_name: str | None
    ) -> tuple[FieldPath, bool]:
        """Return the part of the path that `kind` has, and whether that is all of it."""
        path: FieldPath = ()
        while field_name is not None:
            while is_list_type(kind) and not _has_key(kind, field_name):
                kind = kind.value_type
            if _has_key(kind, field_name):
                kind = get_map_value_type(kind)
                key, field_name = self._split_key(field_name, kind)
                path += (_MapKey(key),)
                continue
            if kind in (pa.null(), pa.struct([])):  # Inferred from only null or empty values.
                return path, False
            names = [field.name for field in kind] if pa.types.is_struct(kind) else []
            found = ColumnFinder(names, self._file_name).find_path(field_name)
            if found is None:
                parent_name = name.removesuffix(f".{field_name}")
                if is_optional(name, self._config) or (names and self._is_map(parent_name)):
                    return path, False
                content = f"the fields {format_names(names)}" if names else f"type {kind}"
                raise InvalidInputError(
                    f"{self._file_name}: no column is named {name!r}: {parent_name!r} has {content}"
                )
            path += (names[found.column_index],)
            kind = kind.field(found.column_index).type
            field_name = found.field_name
        return path, True

    def _split_key(self, name: str, value_type: pa.DataType) -> tuple[str, str | None]:
        """Return the map key with which `name` starts, and the rest. A key may contain dots."""
        while is_list_type(value_type) and not is_map_type(value_type):
            value_type = value_type.value_type
        parts = name.split(".")
        if len(parts) == 1 or not pa.types.is_nested(value_type):
            return name, None
        splits = [(".".join(parts[:i]), ".".join(parts[i:])) for i in range(1, len(parts))]
        names = value_type.names if pa.types.is_struct(value_type) else []
        finder = ColumnFinder(names, self._file_name)
        return next((split for split in splits if finder.find_path(split[1])), splits[0])

    def _is_map(self, name: str) -> bool:
        """Return whether `name` had maps in training. A struct from dicts has only their keys."""
        paths = get_features(self._config).object_paths
        return f"{fold_name(name)}.MAP" in (path.replace("[].", "") for path in paths)

    def _extract_field(
        self, array: pa.Array, path: FieldPath, is_complete: bool, default: str | None
    ) -> pa.Array:
        """A field is null where a parent is null. The field of a list of structs is a list.

        A struct type or a map that lacks the field has the serving value `default`, even if null.
        """
        if path and _has_key(array.type, path[0]):
            members = look_up_key(array, path[0])
            values = self._extract_field(members, path[1:], is_complete, default)
            if default:
                return _fill_rows(values, find_lacking_maps(array, path[0]), default)
            return values
        if is_list_type(array.type) and (path or not is_complete):
            offsets, elements = flatten_lists(array)
            values = self._extract_field(elements, path, is_complete, default)
            # Before feature version 3, the field of a null list was an empty list.
            has_nulls = array.null_count and get_features(self._config).version >= 3
            mask = array.is_null() if has_nulls else None
            lists = pa.LargeListArray.from_arrays(offsets, values, mask=mask)
            has_default = default and not is_complete
            return _fill_rows(lists, array.is_null(), str(default)) if has_default else lists
        if not path:
            if is_complete:
                return array
            return pa.repeat(default, len(array)) if default else pa.nulls(len(array))
        field = pc.struct_field(array, [array.type.get_field_index(path[0])])
        return self._extract_field(field, path[1:], is_complete, default)


def _fill_rows(array: pa.Array, mask: pa.Array, text: str) -> pa.Array:
    """Return `array` with `text` in the rows of `mask`. Its other values then become text too."""
    if not mask.true_count:
        return array
    kind = pa.large_string()
    value = (
        pa.scalar([text], pa.large_list(kind))
        if is_list_type(array.type)
        else pa.scalar(text, kind)
    )
    return pc.if_else(mask, value, array.cast(value.type))


def filter_rows(array: pa.Array, is_kept: pa.Array) -> pa.Array:
    """Arrow copies runs of flat values, but lists value by value, and cannot filter views."""
    if not is_list_type(array.type):
        return replace_views(array).filter(is_kept)
    lengths = get_list_lengths(array)
    mask = is_kept.to_numpy(zero_copy_only=False)
    return pa.LargeListArray.from_arrays(
        np.append(0, np.cumsum(lengths[mask])),
        filter_rows(array.flatten(), pa.array(np.repeat(mask, lengths))),
        mask=array.is_null().filter(is_kept) if array.null_count else None,
    )


def _has_key(kind: pa.DataType, name: str) -> bool:
    """Return whether `name` is a key in the maps of type `kind`, and no field of their entries."""
    return pa.types.is_map(kind) or (is_map_type(kind) and name.lower() not in ("key", "value"))
