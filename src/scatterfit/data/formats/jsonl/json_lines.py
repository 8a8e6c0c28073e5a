"""Decodes JSON records to Arrow.

Every scalar becomes text, as in CSV. So a value does not depend on the JSON types of the other
rows in its batch, and identifiers keep all their digits. journal/json-decoding.md has the design.
"""

import re
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from scatterfit.core.buffers import Buffer
from scatterfit.data.arrow.observations import observe_parents
from scatterfit.data.formats.delimited.parser import DecodedRows, TextParser, view_bytes
from scatterfit.data.formats.jsonl import json_kernels
from scatterfit.data.formats.jsonl.flattened_keys import find_flat_keys
from scatterfit.data.formats.jsonl.json_kernels import PADDING, Bytes, Integers
from scatterfit.data.formats.jsonl.json_syntax import QUOTE
from scatterfit.data.formats.jsonl.key_presence import RenameDetector
from scatterfit.data.formats.jsonl.nested_keys import observe_keys
from scatterfit.data.malformed_rows import InvalidValueError, MalformedRowError, OverlongRowError
from scatterfit.data.schema import MAX_JSON_ROW_SIZE, MAX_ROW_SIZE, find_partition_values
from scatterfit.errors import InvalidInputError

MAX_SPAN_COUNT = 1 << 20
"""Bounds the rows of a batch times its keys."""

_NULL_INITIALS = tuple(b"nN")
"""The first bytes of `null` and `NaN`."""
_NO_TYPES = ("", '"NULL"')
"""Of an input that inspection has not sampled, or only without values."""
_LINE_FEED = re.compile(b"\n")
_COMPLETE_LINES = re.compile(b"(?s:.*\n)?")

_Columns = tuple[dict[str, pa.Array], dict[str, NDArray[np.bool_]]]
"""The values by name, and for each name with a serving value the rows that need that value."""


class _KeyTree:
    """The keys to look up in an object. `paths` has the rest of each column's dotted name."""

    def __init__(self, paths: Mapping[str, str], first_keys: Sequence[str] = ()) -> None:
        self.paths = paths
        self._groups: dict[str, dict[str, str]] = {}
        for name, path in paths.items():
            for key in _list_parent_keys(path):
                self._groups.setdefault(key, {})[name] = path[len(key) + 1 :]
        self._children: dict[str, _KeyTree] = {}
        self.keys = list(dict.fromkeys([*first_keys, *paths.values(), *self._groups]))
        encoded_keys = [key.encode(errors="surrogatepass") for key in self.keys]
        self._key_text = view_bytes(b"".join([*encoded_keys, PADDING]))
        offsets = np.cumsum([0, *map(len, encoded_keys)])
        self.table = json_kernels.create_key_table(self._key_text, offsets)

    def list_children(self, members: Mapping[str, Integers]) -> dict[str, "_KeyTree"]:
        """Return the tree below each parent key, which follows the keys that are its prefixes.

        A key with dots has one only if `members` has it, since a name has many such divisions.
        """
        keys = [key for key in self._groups if "." not in key or members[key].any()]
        for key in set(keys).difference(self._children):
            self._children[key] = _KeyTree(self._groups[key])
        return {key: self._children[key] for key in keys}


def _list_parent_keys(path: str) -> list[str]:
    """Return each key with which the dotted `path` may start, the shortest first."""
    return [path[:index] for index, character in enumerate(path) if character == "."]


class JsonDecoder:
    """Decodes JSON records. A name is a key, or a path of keys such as `device.os`.

    A column has lists if its batch has an array. `input_types` has the type of each column that an
    expression reads, or "" until it is inferred. Such a column has lists whenever its type does,
    and has an object as JSON text. It and every list column use `pa.string()` if all their values
    are JSON strings. A column of `absent_names` has the null type in a batch without a value.
    A batch in which no record has the key of a partition directory lacks that column.
    """

    def __init__(
        self,
        file_name: str,
        names: Sequence[str],
        input_types: Mapping[str, str],
        absent_names: Collection[str] = (),
        hashed_keys: Sequence[str] = (),
        parser: TextParser | None = None,
        watched_names: Collection[str] = (),
        number_names: Collection[str] = (),
        lists_keys: bool = False,
        rename_detector: RenameDetector | None = None,
        default_values: Mapping[str, str] | None = None,
        parent_paths: Mapping[str, Collection[str]] | None = None,
        list_flat_members: Callable[[str, Iterable[str]], list[str]] = lambda parent, keys: [],
        compacts_objects: bool = False,
        map_paths: Mapping[str, Collection[str]] | None = None,
        scalar_names: Collection[str] = (),
        list_selected_rows: Callable[[dict[str, pa.Array]], Integers] | None = None,
        table_names: Collection[str] = (),
    ) -> None:
        """The fields of `parser` are hashed, whose column `2 * i` is `hashed_keys[i]`.

        In `number_names`, an object or an array stays text, which makes only its row invalid.
        `parent_paths` has the result of `list_parent_paths` for each of `list_tracked_names`, and
        `map_paths` that of `list_map_paths`. Only in the rows of `list_selected_rows` does an
        object refuse its column, and an array make lists of one of `scalar_names`.
        `table_names` are a lookup table's columns, which use `pa.string()` as inputs do.
        """
        self._number_names = number_names
        self._compacts_objects = compacts_objects
        self._map_paths = map_paths or {}
        self._scalar_names = scalar_names
        self._list_selected_rows = list_selected_rows
        self._object_names: set[str] = set()
        """The columns of the current batch that have an object which no expression reads."""
        self._mixed_names: set[str] = set()
        """Those that have both arrays and other values."""
        self._lists_keys = lists_keys
        self._text_names = [
            name for name in names if "." not in name and "VARCHAR" in input_types.get(name, "")
        ]
        """The inputs of expressions that may be objects."""
        self._rename_detector = rename_detector
        self._parser = parser
        self._file_name = file_name
        self._tree = _KeyTree({name: name for name in names}, hashed_keys)
        self._defaults = default_values or {}
        self._partition_names = list(find_partition_values(file_name, names))
        self._serving_names = self._defaults.keys() - self._partition_names
        self._parent_paths = parent_paths or {}
        self._list_flat_members = list_flat_members
        self._input_names = set(input_types)
        self._typed_names = {*input_types, *(name for name in names if name in table_names)}
        self._list_names = {name for name, kind in input_types.items() if kind.endswith("[]")}
        self._untyped_names = {name for name, kind in input_types.items() if kind in _NO_TYPES}
        self._absent_names = absent_names
        self._watched_names = [name for name in names if name in watched_names]
        self._unquoted_names: set[str] = set()
        """The columns of the current batch that have a value other than a JSON string."""
        self._absences: dict[str, NDArray[np.bool_]] = {}

    def decode_text(
        self, text: Buffer, stop: int, is_final: bool, max_skipped_count: int
    ) -> tuple[DecodedRows, dict[str, pa.Array]]:
        """See `table_parser.Decoder`."""
        keys = self._tree.keys
        for window_size in (stop + MAX_ROW_SIZE, MAX_JSON_ROW_SIZE):
            window = view_bytes(b"".join((text[:window_size], PADDING)))
            is_whole = len(text) <= window_size
            capacity = min(MAX_SPAN_COUNT // (len(keys) + 1), len(window) // 2)
            spans = np.empty((len(keys), capacity), np.int64)
            offsets = np.empty(capacity, np.int64)
            count, skipped_count, size, error_offset = json_kernels.scan_records(
                window,
                stop,
                is_final and is_whole,
                max_skipped_count,
                self._tree.table,
                spans,
                offsets,
            )
            error = None if error_offset < 0 else _create_syntax_error(text, size, error_offset)
            if size or error or is_whole:
                break
        else:
            raise OverlongRowError(0, MAX_JSON_ROW_SIZE)
        parser = self._parser
        hashes = np.empty((count, parser.columns.field_count if parser else 0), np.uint32)
        codes = np.empty((parser.coded_field_count if parser else 0, count), np.uint16)
        if parser and not json_kernels.hash_members(window, spans, parser.workspace, hashes, codes):
            raise InvalidValueError(0, "a member is not a valid scalar")
        members = dict(zip(keys, spans[:, :count], strict=True))
        columns = self._decode_selected_rows(window, members, offsets[:count])
        parents = self._tree.list_children(members) if self._lists_keys else ()
        objects = dict.fromkeys([*parents, *self._text_names] if self._lists_keys else ())
        observed = tuple(observe_keys(key, window, members[key]) for key in objects)
        observed += tuple(
            observe_parents(
                (name, path)
                for name in self._tree.paths
                if parents and name in self._parent_paths
                for path in _iterate_stored_paths(window, members, self._tree, name)
            )
        )
        rows = DecodedRows(offsets[:count], hashes, codes, skipped_count, size, error, observed)
        return rows, columns

    def get_absences(self) -> Mapping[str, NDArray[np.bool_]]:
        """Return for each of `watched_names` which records of the last batch lack it."""
        return self._absences

    def _decode_selected_rows(
        self, text: Bytes, members: Mapping[str, Integers], offsets: Integers
    ) -> dict[str, pa.Array]:
        """A column with unexpected objects or arrays is null in the rows that the job excludes."""
        columns = self._decode_columns(text, members, offsets)
        list_names = {name for name in columns if pa.types.is_large_list(columns[name].type)}
        names = self._object_names | (list_names - self._list_names).intersection(
            self._scalar_names
        )
        if names and self._list_selected_rows:
            absences = self._absences
            is_selected = np.isin(np.arange(len(offsets)), self._list_selected_rows(columns))
            if is_selected.any():  # The selected rows may lack the values of a sparse list.
                names -= self._untyped_names - self._mixed_names
            spans = {key: np.where(is_selected, members[key], 0) for key in members}
            selected = self._decode_columns(text, spans, offsets)
            columns = {name: columns[name] for name in columns if name not in names}
            columns |= {name: selected[name] for name in selected if name in names}
            self._absences = absences
        if name := min(self._object_names, default=None):
            raise InvalidInputError(
                f"{self._file_name}: column {name!r} has a JSON object, expected a value or an "
                f"array of values; name one of its members, as in '{name}.id'"
            )
        return columns

    def _decode_columns(
        self, text: Bytes, members: Mapping[str, Integers], offsets: Integers
    ) -> dict[str, pa.Array]:
        self._unquoted_names = set(self._defaults)
        self._object_names = set()
        self._mixed_names = set()
        spans = self._remove_flattened_parents(text, members, offsets)
        columns, lacking = self._decode_members(text, spans, self._tree, self._list_names)
        for name, is_lacking in lacking.items():
            columns[name] = self._fill_default(columns[name], name, is_lacking)
        if self._rename_detector:
            self._rename_detector.check_batch(text, members, columns)
        self._absences = {}  # A caller keeps those of earlier batches.
        for name in self._watched_names:
            is_null = columns[name].is_null().to_numpy(zero_copy_only=False)
            self._absences[name] = is_null & _find_absences(text, members, self._tree, name)
        omitted_names = [
            name
            for name in self._partition_names
            if not members[name].any() and columns[name].null_count == len(columns[name])
        ]
        for name in self._defaults.keys() - self._serving_names:
            columns[name] = self._fill_default(columns[name], name, members[name] == 0)
        for name in self._list_names:
            columns[name] = _convert_to_lists(columns[name])
        list_names = {name for name in columns if pa.types.is_large_list(columns[name].type)}
        for name in (self._typed_names | list_names) - self._unquoted_names:
            columns[name] = columns[name].cast(_get_quoted_type(columns[name].type))
        for name in self._absent_names:
            if columns[name].null_count == len(columns[name]):
                columns[name] = pa.nulls(len(columns[name]))
        return {name: array for name, array in columns.items() if name not in omitted_names}

    def _remove_flattened_parents(
        self, text: Bytes, members: Mapping[str, Integers], offsets: Integers
    ) -> dict[str, Integers]:
        """Omit each null parent of a serving value in whose record a flat member has a value."""
        spans = dict(members)
        names = [name for name in self._serving_names if self._parent_paths.get(name)]
        for parent in {key for name in names for key in _list_parent_keys(name)}:
            is_null = _find_nulls(text, members[parent])
            keys = find_flat_keys(text.data, parent) if is_null.any() else ()
            if flat_keys := self._list_flat_members(parent, keys):
                records = np.where(is_null, offsets << 32 | len(text), 0)
                for values in _scan_members(text, records, _KeyTree({}, flat_keys)).values():
                    is_empty = (text[values >> 32] == QUOTE) & (text[(values >> 32) + 1] == QUOTE)
                    has_value = (values != 0) & ~_find_nulls(text, values) & ~is_empty
                    spans[parent] = np.where(has_value, 0, spans[parent])
        return spans

    def _decode_members(
        self, text: Bytes, members: Mapping[str, Integers], tree: _KeyTree, list_names: set[str]
    ) -> _Columns:
        """A key that contains dots takes precedence over the path that it spells.

        If it is null, it does so only for a name with a serving value.
        """
        columns: dict[str, pa.Array] = {}
        lacking: dict[str, NDArray[np.bool_]] = {}

        def add_values(name: str, values: pa.Array, is_lacking: NDArray[np.bool_] | None) -> None:
            nested = columns.get(name)
            if is_lacking is not None:
                nested = None if nested is None else pc.if_else(is_lacking, nested, None)
                lacking[name] = is_lacking & lacking.get(name, True)
            columns[name] = values if nested is None else _coalesce_arrays(values, nested)

        for key, child in tree.list_children(members).items():
            child_columns, masks = self._decode_parents(text, members[key], child, list_names)
            for name, values in child_columns.items():
                add_values(name, values, masks.get(name))
        for name, path in tree.paths.items():
            spans = members[path]
            if name not in columns or spans.any():
                is_lacking = spans == 0 if name in self._serving_names else None
                add_values(name, self._decode_values(text, spans, name), is_lacking)
        return columns, lacking

    def _fill_default(self, array: pa.Array, name: str, is_absent: NDArray[np.bool_]) -> pa.Array:
        default = pa.scalar(self._defaults[name] or None, pa.large_string())
        return _coalesce_arrays(array, pc.if_else(is_absent, default, None))

    def _decode_parents(
        self, text: Bytes, parents: Integers, tree: _KeyTree, list_names: set[str]
    ) -> _Columns:
        """The member of an array of objects is a list.

        PHP writes an empty object as `[]`, so that alone is a list only in `list_names`.
        """
        offsets, elements, is_array = json_kernels.split_arrays(text, parents)
        entries = self._scan_maps(text, parents, tree) if is_array.any() else None
        has_elements = np.diff(offsets)[is_array].any()
        if entries is not None:
            columns, lacking = self._decode_members(text, entries, tree, list_names)
            is_array[:] = False
        elif has_elements:
            columns, lacking = self._decode_parents(text, elements, tree, set())
            for name, is_lacking in lacking.items():
                columns[name] = self._fill_default(columns[name], name, is_lacking)
                lacking[name] = np.diff(np.flatnonzero(~is_lacking).searchsorted(offsets)) == 0
            columns = {name: _create_lists(offsets, columns[name], is_array) for name in columns}
        else:
            members = _scan_members(text, parents, tree)
            columns, lacking = self._decode_members(text, members, tree, list_names)
        for name in (
            list_names.intersection(columns) if entries is None and not has_elements else ()
        ):
            empty_lists = _create_lists(offsets, pa.nulls(len(elements), "large_string"), is_array)
            columns[name] = _coalesce_arrays(columns[name], empty_lists)
        for name, is_lacking in lacking.items():
            if tree.paths[name] in self._parent_paths[name]:
                is_lacking &= ~(is_array | _find_nulls(text, parents))
            values = pa.nulls(len(parents), "large_string") if is_lacking.all() else columns[name]
            columns[name] = pc.if_else(is_lacking, None, values)
        fields = {
            name: path
            for name, path in tree.paths.items()
            if path.partition(".")[0] in ("key", "value")
        }
        if entries is not None and fields:  # These are fields of the entries, and no keys.
            field_columns, masks = self._decode_parents(text, parents, _KeyTree(fields), list_names)
            return columns | field_columns, lacking | masks
        return columns, lacking

    def _scan_maps(
        self, text: Bytes, parents: Integers, tree: _KeyTree
    ) -> dict[str, Integers] | None:
        """Like `_scan_members`, if training had maps and each array is a list of their entries."""
        if not any(path in self._map_paths.get(name, ()) for name, path in tree.paths.items()):
            return None
        offsets, elements, is_array = json_kernels.split_arrays(text, parents)
        rows = np.repeat(np.arange(len(parents)), np.diff(offsets))
        entries = _scan_members(text, elements[is_array[rows]], _KeyTree({}, ["key", "value"]))
        if not entries["key"].all():
            return None
        buffers = json_kernels.copy_values(text, entries["key"], False)[:3]
        keys = pa.Array.from_buffers(
            pa.large_string(), len(entries["key"]), [*map(pa.py_buffer, buffers)]
        )
        members = _scan_members(text, parents, tree)
        for key, spans in members.items():
            indices = np.flatnonzero(pc.equal(keys, key).fill_null(False))
            spans[rows[is_array[rows]][indices]] = entries["value"][indices]
        return members

    def _decode_values(self, text: Bytes, values: Integers, name: str) -> pa.Array:
        *buffers, has_unquoted, has_arrays, has_objects = json_kernels.copy_values(
            text, values, self._compacts_objects
        )
        if name in self._number_names:
            has_arrays = has_objects = False
        if has_objects and name not in self._input_names:
            self._object_names.add(name)
        if has_arrays:
            offsets, elements, is_array = json_kernels.split_arrays(text, values)
            if ((values != 0) & ~is_array & ~_find_nulls(text, values)).any():
                self._mixed_names.add(name)
            return _create_lists(offsets, self._decode_values(text, elements, name), is_array)
        if has_unquoted:
            self._unquoted_names.add(name)
        return pa.Array.from_buffers(pa.large_string(), len(values), [*map(pa.py_buffer, buffers)])


def _find_nulls(text: Bytes, values: Integers) -> NDArray[np.bool_]:
    """Return which of the spans `values` are null, and not absent."""
    return np.asarray((values != 0) & np.isin(text[values >> 32], _NULL_INITIALS))


def _scan_members(text: Bytes, objects: Integers, tree: _KeyTree) -> dict[str, Integers]:
    """Return the span of each key of `tree` in each of `objects`, or 0."""
    spans = np.empty((len(tree.keys), len(objects)), np.int64)
    json_kernels.scan_objects(text, objects, tree.table, spans)
    return dict(zip(tree.keys, spans, strict=True))


def _iterate_stored_paths(
    text: Bytes, members: Mapping[str, Integers], tree: _KeyTree, name: str
) -> Iterator[tuple[str, ...]]:
    """Yield each sequence of keys by which an object has the column `name`.

    As among the columns of a table, the longest key of an object takes precedence.
    """
    is_unread = members[tree.paths[name]] == 0
    if not is_unread.all():
        yield (tree.paths[name],)
    children = tree.list_children(members)
    for key in filter(children.__contains__, reversed(_list_parent_keys(tree.paths[name]))):
        objects = json_kernels.split_arrays(text, members[key][is_unread])[1]
        inner = _scan_members(text, objects, children[key])
        for path in _iterate_stored_paths(text, inner, children[key], name):
            yield key, *path
        is_unread &= members[key] == 0


def _find_absences(
    text: Bytes, members: Mapping[str, Integers], tree: _KeyTree, name: str
) -> NDArray[np.bool_]:
    """Return which objects lack the column `name`, unless it is inside an array."""
    path = tree.paths[name]
    is_absent: NDArray[np.bool_] = members[path] == 0
    for key, child in tree.list_children(members).items():
        if name in child.paths:
            is_absent &= _find_absences(text, _scan_members(text, members[key], child), child, name)
    return is_absent


def find_lines_end(text: Buffer, stop: int, is_final: bool) -> int:
    """Return the end of the complete lines that start before offset `stop`, which is positive."""
    if line_feed := _LINE_FEED.search(text, stop - 1):
        return line_feed.end()
    end = _COMPLETE_LINES.match(text, 0, stop).end()  # type: ignore[union-attr]
    if len(text) - end > MAX_JSON_ROW_SIZE:
        raise OverlongRowError(end, MAX_JSON_ROW_SIZE)
    return len(text) if is_final else end


def _get_quoted_type(kind: pa.DataType) -> pa.DataType:
    is_list = pa.types.is_large_list(kind)
    return pa.large_list(_get_quoted_type(kind.value_type)) if is_list else pa.string()


def _create_lists(offsets: Integers, items: pa.Array, is_array: NDArray[np.bool_]) -> pa.Array:
    """A value that is not an array is a list of one, unless it is null."""
    is_null = ~is_array
    is_null[is_null] = items.is_null().to_numpy(zero_copy_only=False)[offsets[:-1][is_null]]
    return pa.LargeListArray.from_arrays(offsets, items, mask=pa.array(is_null))


def _convert_to_lists(array: pa.Array) -> pa.Array:
    if pa.types.is_large_list(array.type):
        return array
    return _create_lists(np.arange(len(array) + 1), array, np.zeros(len(array), np.bool_))


def _coalesce_arrays(first: pa.Array, second: pa.Array) -> pa.Array:
    """Return `first`, with the values of `second` where it is null."""
    if first.type != second.type:
        first, second = _convert_to_lists(first), _convert_to_lists(second)
    if first.type != second.type:  # No job can read lists of lists, which the caller reports.
        return max(first, second, key=lambda array: len(str(array.type)))
    return pc.coalesce(first, second)


def _create_syntax_error(text: Buffer, offset: int, error_offset: int) -> MalformedRowError:
    excerpt = bytes(text[error_offset : error_offset + 20]).partition(b"\n")[0]
    found = repr(excerpt.decode(errors="replace")) if excerpt else "end of line"
    cause = f"expected a JSON object: unexpected {found} at byte {error_offset - offset} of the row"
    return MalformedRowError(offset, cause)
