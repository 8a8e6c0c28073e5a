"""Selects the columns that a job names from record batches. Only imported for table input."""

from collections.abc import Iterator, Mapping, Sequence
from itertools import accumulate, chain, takewhile
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig
from scatterfit.data.arrow.columns import replace_views
from scatterfit.data.arrow.flattened_members import (
    FlattenedRows,
    find_flattened_members,
    find_flattened_rows,
)
from scatterfit.data.arrow.lists import flatten_lists, get_list_lengths, is_list_type
from scatterfit.data.arrow.maps import (
    find_lacking_maps,
    get_map_value_type,
    is_map_type,
    look_up_key,
)
from scatterfit.data.features.columns import (
    ends_with_map_key,
    get_features,
    list_flat_members,
    list_parent_paths,
    list_tracked_names,
)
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


class _Reading(NamedTuple):
    """One way to divide a dotted name into struct fields and map keys."""

    path: FieldPath
    """The part that the column's type has."""
    is_complete: bool
    error: str | None = None
    """Describes the required field that the type lacks."""
    has_no_fields: bool = False
    """Whether the type at the end of `path` was inferred from only null or empty values."""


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
        members = find_flattened_members(names, config)
        self.flattened_members = {name: members[name] for name in members if name in self.sources}
        """By selected object that an expression reads, the flat columns of its members."""
        self.flat_siblings = {
            name: list_flat_members(config, names[index], names)
            for name, (index, field_name) in self._paths.items()
            if field_name and name in get_serving_values(config) and list_parent_paths(config, name)
        }
        """By nested name with a serving value, the flat columns of its column's members."""
        flat_names = chain(*self.flattened_members.values(), *self.flat_siblings.values())
        self.member_indices = set(map(names.index, flat_names))
        indices = self.member_indices | {path.column_index for path in self._paths.values()}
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
                readings = list(self._iterate_readings(name, array.type, source.field_name))
                path, is_complete = self._choose_reading(name, array, readings)
                default = get_serving_values(self._config).get(name)
                parents = self._mark_parents(name, source.field_name, path) if default else ()
                is_flattened = np.zeros(len(array), np.bool_)
                for key in self.flat_siblings.get(name, ()):
                    is_flattened[find_flattened_rows(array, batch.column(key))] = True
                array = self._extract_field(array, path, is_complete, default, parents)
                array = _fill_rows(array, pa.array(is_flattened), default) if default else array
            arrays[name] = array
        return arrays

    def iterate_flattened_rows(
        self, batch: pa.RecordBatch, arrays: Mapping[str, pa.Array]
    ) -> Iterator[FlattenedRows]:
        """Yield the rows of each of `flattened_members`. `arrays` are from `select_columns`."""
        for name, member_names in self.flattened_members.items():
            for member_name in member_names:
                indices = find_flattened_rows(arrays[name], batch.column(member_name))
                yield FlattenedRows(name, member_name, indices)

    def iterate_tracked_paths(self, batch: pa.RecordBatch) -> Iterator[tuple[str, FieldPath]]:
        """Yield each of `list_tracked_names` that `batch` has inside a column, with its keys."""
        for name in filter(self._paths.__contains__, list_tracked_names(self._config)):
            index, field_name = self._paths[name]
            if field_name is not None:
                array = batch.column(self._names[index])
                readings = list(self._iterate_readings(name, array.type, field_name))
                path, is_complete = self._choose_reading(name, array, readings)
                if not _find_lacking_rows(
                    array, path, is_complete, [False] * (1 + len(path))
                ).all():
                    yield name, (self._names[index], *path)

    def list_field_paths(self, schema: pa.Schema) -> list[tuple[int, FieldPath | None]]:
        """Return the column index and the struct fields below it, for each name that is stored.

        A path ends at a map, because any key needs all of it, and at a parent without fields. It
        is None for an optional field that its column lacks.
        """
        paths: list[tuple[int, FieldPath | None]] = []
        for name, (index, field_name) in self._paths.items():
            *_, reading = self._iterate_readings(name, schema.field(index).type, field_name)
            path, is_complete = _require_path(reading)
            fields = tuple(takewhile(lambda part: not isinstance(part, _MapKey), path))
            is_read = is_complete or reading.has_no_fields
            # A serving value needs the nulls and the list lengths of its parents.
            is_read |= name in get_serving_values(self._config)
            paths.append((index, fields if is_read or fields != path else None))
        return paths + [(index, ()) for index in sorted(self.member_indices)]

    def describe_column(self, name: str) -> str:
        """Return what an error message calls the column `name`."""
        source = self.sources.get(name)
        is_partition = isinstance(source, str)
        is_partition &= source != get_serving_values(self._config).get(name)
        return f"the partition directory {name!r}" if is_partition else f"column {name!r}"

    def _iterate_readings(
        self, name: str, kind: pa.DataType, field_name: str | None, path: FieldPath = ()
    ) -> Iterator[_Reading]:
        """The readings differ only from the first map on. In the last one, its key is the rest."""
        while field_name is not None:
            while is_list_type(kind) and not _has_key(kind, field_name):
                kind = kind.value_type
            if _has_key(kind, field_name):
                kind = get_map_value_type(kind)
                for key, rest in self._list_splits(name, field_name, kind):
                    yield from self._iterate_readings(name, kind, rest, (*path, _MapKey(key)))
                return
            if kind in (pa.null(), pa.struct([])):
                yield _Reading(path, False, has_no_fields=True)
                return
            names = [field.name for field in kind] if pa.types.is_struct(kind) else []
            found = ColumnFinder(names, self._file_name).find_path(field_name)
            if found is None:
                parent = name.removesuffix(f".{field_name}")
                may_lack = is_optional(name, self._config) or (names and self._is_map(parent))
                content = f"the fields {format_names(names)}" if names else f"type {kind}"
                error = f"{self._file_name}: no column is named {name!r}: {parent!r} has {content}"
                yield _Reading(path, False, None if may_lack else error)
                return
            path += (names[found.column_index],)
            kind = kind.field(found.column_index).type
            field_name = found.field_name
        yield _Reading(path, True)

    def _list_splits(
        self, name: str, field_name: str, value_type: pa.DataType
    ) -> list[tuple[str, str | None]]:
        """Return each map key with which `field_name` may start, and the rest."""
        while is_list_type(value_type) and not is_map_type(value_type):
            value_type = value_type.value_type
        can_continue = pa.types.is_nested(value_type) and not ends_with_map_key(self._config, name)
        parts = field_name.split(".") if can_continue else []
        splits = [(".".join(parts[:i]), ".".join(parts[i:])) for i in range(1, len(parts))]
        return [*splits, (field_name, None)]

    def _choose_reading(
        self, name: str, array: pa.Array, readings: list[_Reading]
    ) -> tuple[FieldPath, bool]:
        """Return the reading whose keys `array` has, because a key may contain dots."""
        if len(readings) == 1:
            return _require_path(readings[0])
        stored = [reading for reading in readings if self._has_stored_keys(array, reading.path)]
        complete = [reading for reading in stored if reading.is_complete]
        if len(complete) > 1:
            paths = " and ".join(str(list(reading.path)) for reading in complete)
            raise InvalidInputError(
                f"{self._file_name}: the name {name!r} is ambiguous, because its column has the "
                f"paths {paths}. Select one with subscripts in an expression, as in map['key']"
            )
        if stored:
            return _require_path((complete or stored)[0])
        # The values are null. Only a struct field gives them a type that other batches share.
        path = next(reading.path for reading in readings if reading.is_complete)
        return path, not isinstance(path[-1], _MapKey)

    def _has_stored_keys(self, array: pa.Array, path: FieldPath) -> bool:
        """Return whether a row of `array` has all map keys of `path`."""
        index = max(i for i, part in enumerate(path) if isinstance(part, _MapKey))
        maps = self._extract_field(array, path[:index], True, None)
        while not _has_key(maps.type, path[index]):
            maps = flatten_lists(maps)[1]
        return bool(find_lacking_maps(maps, path[index]).false_count)

    def _is_map(self, name: str) -> bool:
        """Return whether `name` had maps in training. A struct from dicts has only their keys."""
        paths = get_features(self._config).object_paths
        return f"{fold_name(name)}.MAP" in (path.replace("[].", "") for path in paths)

    def _mark_parents(self, name: str, field_name: str, path: FieldPath) -> list[bool]:
        """Return whether training read `name` from its column, and from each part of `path`."""
        parent_paths = list_parent_paths(self._config, name)
        keys = field_name.split(".")
        starts = accumulate((1 + part.count(".") for part in path), initial=0)
        return [".".join(keys[start:]) in parent_paths for start in starts]

    def _extract_field(
        self,
        array: pa.Array,
        path: FieldPath,
        is_complete: bool,
        default: str | None,
        parents: Sequence[bool] = (),
    ) -> pa.Array:
        """A field is null where a parent is null. The field of a list of structs is a list.

        The rows of `_find_lacking_rows` have the serving value `default`.
        """
        if not path and is_complete:
            return array
        if is_list_type(array.type) and not (path and _has_key(array.type, path[0])):
            offsets, elements = flatten_lists(array)
            values = self._extract_field(elements, path, is_complete, default, parents)
            # Before feature version 3, the field of a null list was an empty list.
            has_nulls = array.null_count and get_features(self._config).version >= 3
            mask = array.is_null() if has_nulls else None
            values = pa.LargeListArray.from_arrays(offsets, values, mask=mask)
        elif path:
            members = _select_members(array, path[0])
            values = self._extract_field(members, path[1:], is_complete, default, parents[1:])
            if default and array.null_count and not parents[1] and (path[1:] or not is_complete):
                values = pc.if_else(array.is_null(), None, values)
        else:
            values = pa.nulls(len(array))
        if not default:
            return values
        is_lacking = _find_lacking_rows(array, path, is_complete, parents)
        values = pa.nulls(len(array)) if is_lacking.all() else values
        return _fill_rows(values, pa.array(is_lacking), default)


def _require_path(reading: _Reading) -> tuple[FieldPath, bool]:
    if reading.error:
        raise InvalidInputError(reading.error)
    return reading.path, reading.is_complete


def _select_members(array: pa.Array, key: str) -> pa.Array:
    """Return the value of `key` in each map or struct of `array`."""
    if _has_key(array.type, key):
        return look_up_key(array, key)
    return pc.struct_field(array, [array.type.get_field_index(key)])


def _find_lacking_rows(
    array: pa.Array, path: FieldPath, is_complete: bool, parents: Sequence[bool]
) -> NDArray[np.bool_]:
    """Return which rows have neither the field `path`, nor null or a list in a parent of training.

    `parents` is the result of `_mark_parents`.
    """
    if not path and is_complete:
        return np.zeros(len(array), np.bool_)
    is_map = bool(path) and _has_key(array.type, path[0])
    is_lacking = np.ones(len(array), np.bool_)
    if is_list_type(array.type) and not is_map:
        offsets, elements = flatten_lists(array)
        indices = np.flatnonzero(~_find_lacking_rows(elements, path, is_complete, parents))
        is_lacking = (np.diff(indices.searchsorted(offsets)) == 0) & (not parents[0])
    elif path:
        members = _select_members(array, path[0])
        is_lacking = _find_lacking_rows(members, path[1:], is_complete, parents[1:])
        is_lacking |= np.asarray(find_lacking_maps(array, path[0])) if is_map else False
    return np.where(array.is_null(nan_is_null=True), not parents[0], is_lacking)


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
    if pa.types.is_map(kind) or not is_map_type(kind):
        return bool(pa.types.is_map(kind))
    is_below_value = name.lower().startswith("value.") and pa.types.is_nested(
        get_map_value_type(kind)
    )
    return not (is_below_value or name.lower() in ("key", "value"))
