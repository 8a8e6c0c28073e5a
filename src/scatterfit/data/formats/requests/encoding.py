"""Turns the requests of one model into arguments of `hash_request`, with little Python code."""

import ctypes
from collections.abc import Iterator, Mapping
from itertools import compress
from operator import not_
from typing import Any, NamedTuple

import msgspec
import numpy as np
import pyarrow as pa

from scatterfit.config.data import DataConfig
from scatterfit.config.lookups import list_key_names
from scatterfit.core.lookups import LookupRows
from scatterfit.core.rows import RowBatch
from scatterfit.data.arrow.flattened_members import find_flattened_members
from scatterfit.data.features.columns import get_columns, get_features
from scatterfit.data.features.list_kernels import Hashes
from scatterfit.data.formats.frames.conversion import (
    TABLE_NAME,
    convert_named_column,
    is_data_frame,
    list_frame_names,
    read_frame,
)
from scatterfit.data.formats.frames.lossy_types import check_lossy_types
from scatterfit.data.formats.frames.readings import has_readings
from scatterfit.data.formats.frames.short_forms import broadcast_column, count_rows
from scatterfit.data.formats.requests.computed_columns import ColumnComputer, list_computed_names
from scatterfit.data.formats.requests.decoding import AMBIGUOUS, PADDING_SIZE, UNSUPPORTED, Integers
from scatterfit.data.formats.requests.hashing import Lengths, hash_request
from scatterfit.data.formats.requests.program import compile_program, list_hashed_names
from scatterfit.data.lookups.binding import bind_lookups
from scatterfit.data.schema import (
    fold_name,
    list_job_steps,
    list_source_names,
    resolve_sources,
)
from scatterfit.errors import InvalidInputError
from scatterfit.kernels.arrays import Floats

MAX_ROW_COUNT = 20_000
"""Beyond this, the fixed cost of `TableConverter` is negligible, and its memory is bounded."""
MAX_BOXED_VALUE_COUNT = 20_000
MAX_LAYOUT_COUNT = 64
MAX_CACHED_KEYS_SIZE = 1 << 18
"""The characters in the keys of a request whose layout is retained."""

_CODES = {
    np.dtype(name): ord(code)
    for name, code in zip(("i8", "u8", "i4", "u4", "f8", "f4"), "lLiIgf", strict=True)
}
_PLAIN_DTYPES = set(map(np.dtype, ("i8", "u8", "i4", "f8", "?", "O")))
_PADDING = bytes(PADDING_SIZE)
_NO_LABELS = np.broadcast_to(np.float32(np.nan), 1 << 30)
_Value = str | int | float | bool | None
_ERRORS = (InvalidInputError, TypeError, ValueError, OverflowError, pa.ArrowException)
_get_address = ctypes.PYFUNCTYPE(ctypes.c_void_p, ctypes.py_object, ctypes.c_char_p)(
    ("PyCapsule_GetPointer", ctypes.pythonapi)
)


class _PlainColumns(msgspec.Struct, array_like=True):
    """msgspec caches the analysis of a type only for a struct."""

    columns: list[list[list[_Value] | _Value] | _Value]


class EncodedRequest(NamedTuple):
    arguments: tuple[Any, ...]
    row_count: int
    columns: list[Any]
    """Those that the MessagePack message has or refers to."""
    capsules: object
    """They own the Arrow structures whose addresses are among `arguments`."""
    vector_values: Floats | None

    def accepts_result(self, kinds: int, hashes: Hashes) -> bool:
        """Return whether this result of `hash_request` equals that of `TableConverter`."""
        if kinds & UNSUPPORTED or len(hashes) != self.row_count:
            return False
        return not kinds & AMBIGUOUS or _has_plain_types(self.columns)

    def hash_rows(self) -> RowBatch | None:
        kinds, hashes, lengths, elements = hash_request(*self.arguments)
        if not self.accepts_result(kinds, hashes):
            return None
        return self.create_batch(hashes, lengths, elements)

    def create_batch(self, hashes: Hashes, lengths: Lengths, elements: Hashes) -> RowBatch:
        """Return the rows of an accepted result of `hash_request`."""
        labels = _NO_LABELS[: self.row_count]
        if not lengths.size:
            return RowBatch(labels, hashes, vector_values=self.vector_values)
        return RowBatch(
            labels,
            hashes,
            list_lengths=lengths,
            list_hashes=elements,
            vector_values=self.vector_values,
        )


class _Layout(NamedTuple):
    """Where a request with certain keys has the model's input columns."""

    indices: dict[str, int]
    """By input column, its index among the request's columns and then the `constants`."""
    constants: list[str | None]
    stored_indices: list[int]
    """Those of `indices` that the program hashes, in its order."""
    packed_indices: Integers
    """For `hash_request`, if those are in the message, and a batch has the computed columns."""
    arrow_indices: Integers
    """For `hash_request`, if the request is a batch to which the computed columns are appended."""
    computer: ColumnComputer | None


class RequestEncoder:
    """Thread-safe. After any result of None, the caller must use `TableConverter` instead."""

    def __init__(self, config: DataConfig, tables: Mapping[str, LookupRows] | None = None) -> None:
        self._config = config
        self._columns = get_columns(config)._replace(lookup_tables=tables or {})
        self._features = features = get_features(config)
        self._names = list_hashed_names(features)
        steps = list_job_steps(config, has_label=False)
        self._has_computed_columns = bool(steps or config.lookups or config.vectors)
        self._program = compile_program(features)
        self._has_lossy_types = any(rules.lossy_types for rules in features.value_rules.values())
        self._layouts: dict[tuple[Any, ...], _Layout | None] = {}

    def encode_request(self, request: Any) -> EncodedRequest | None:
        """An invalid request gives None too, so only `TableConverter` describes errors."""
        try:
            if isinstance(request, dict):
                return self._encode_columns(request)
            if is_data_frame(request, "pandas") and self._is_small_and_plain(request):
                values = request.to_numpy(object, na_value=None).T.tolist()
                return self._encode_columns(
                    dict(zip(request.columns.tolist(), values, strict=True))
                )
            batch = self._convert_frame(request)
            return None if batch is None else self._encode_batch(batch)
        except _ERRORS:
            return None

    def _is_small_and_plain(self, frame: Any) -> bool:
        """Return whether a pandas frame means the same as its values, which are faster to get."""
        if self._has_computed_columns or self._has_lossy_types or not frame.columns.is_unique:
            return False
        is_small = frame.size <= MAX_BOXED_VALUE_COUNT and not any(frame.index.names)
        return is_small and all(
            dtype in _PLAIN_DTYPES or dtype.type is str for dtype in set(frame.dtypes.tolist())
        )

    def _encode_columns(self, request: dict[Any, Any]) -> EncodedRequest | None:
        if (layout := self._get_layout(tuple(request))) is None:
            return None
        columns = [*request.values(), *layout.constants]
        row_count = count_rows(columns)
        row_count = 1 if row_count is None else row_count
        if row_count > MAX_ROW_COUNT:
            return None
        computed = None
        if computer := layout.computer:
            inputs = {name: columns[layout.indices[name]] for name in computer.input_names}
            if any(isinstance(column, Iterator | Mapping) for column in inputs.values()):
                return None
            arrays = {
                name: convert_named_column(broadcast_column(column, row_count), name, self._config)
                for name, column in inputs.items()
            }
            computed = computer.compute_columns(arrays, row_count)
        stored = [columns[index] for index in layout.stored_indices]
        batch = pa.record_batch(computed.arrays, [""] * len(computed.arrays)) if computed else None
        vectors = computed.vector_values if computed else None
        return self._pack_request(stored, batch, layout.packed_indices, row_count, vectors)

    def _convert_frame(self, frame: Any) -> pa.RecordBatch | None:
        library = type(frame).__module__.partition(".")[0]
        is_arrow = isinstance(frame, pa.Table | pa.RecordBatch)
        is_frame = not is_arrow and any(is_data_frame(frame, name) for name in ("pandas", "polars"))
        if not (is_arrow or is_frame) or not 0 < len(frame) <= MAX_ROW_COUNT:
            return None
        config = self._config
        if config.lookups and (is_frame or self._has_lossy_types):
            config = bind_lookups(
                config, list_frame_names(frame)[1], self._columns, TABLE_NAME, True
            )
        if is_frame:
            if has_readings(self._features):
                return None
            frame = read_frame(frame, TABLE_NAME, config, has_label=False).read_all()
        batches = frame.to_batches() if isinstance(frame, pa.Table) else [frame]
        if self._has_lossy_types:
            batches = list(check_lossy_types(batches, config, library))
        return batches[0] if len(batches) == 1 else None

    def _encode_batch(self, batch: pa.RecordBatch) -> EncodedRequest | None:
        names = batch.schema.names
        if (layout := self._get_layout(tuple(names))) is None:
            return None
        vectors = None
        if layout.computer or layout.constants:
            columns = batch.columns + [pa.repeat(value, len(batch)) for value in layout.constants]
            if computer := layout.computer:
                arrays = {name: columns[layout.indices[name]] for name in computer.input_names}
                computed, vectors = computer.compute_columns(arrays, len(batch))
                columns += computed
            batch = pa.record_batch(columns, [""] * len(columns))
        return self._pack_request([], batch, layout.arrow_indices, len(batch), vectors)

    def _pack_request(
        self,
        columns: list[Any],
        batch: pa.RecordBatch | None,
        indices: Integers,
        row_count: int,
        vector_values: Floats | None,
    ) -> EncodedRequest:
        references = [
            id(column) << 8 | code
            if type(column) is np.ndarray
            and column.ndim == 1
            and (code := _CODES.get(column.dtype))
            else 0
            for column in columns
        ]
        packed = compress(columns, map(not_, references))
        _encoder.encode_into([references, *packed, _PADDING], content := bytearray())
        schema = array = 0
        if capsules := batch is not None and batch.__arrow_c_array__():
            schema, array = map(_get_address, capsules, (b"arrow_schema", b"arrow_array"))
        arguments = (np.frombuffer(content, np.uint8), schema, array, indices, *self._program)
        return EncodedRequest(arguments, row_count, columns, capsules, vector_values)

    def _get_layout(self, keys: tuple[Any, ...]) -> _Layout | None:
        try:
            return self._layouts[keys]
        except KeyError:
            names = list(map(str, keys))
        layout = self._create_layout(names)
        if len(self._layouts) >= MAX_LAYOUT_COUNT:
            self._layouts.clear()
        if sum(map(len, names)) <= MAX_CACHED_KEYS_SIZE:
            self._layouts[keys] = layout
        return layout

    def _create_layout(self, keys: list[str]) -> _Layout | None:
        """Struct fields, parsed JSON and named time zones need conversions of their own."""
        config, features = self._config, self._features
        if config.lookups:
            config = bind_lookups(config, keys, self._columns, TABLE_NAME, is_prediction=True)
        if any(name in config.derived for name in list_key_names(config, config.lookups)):
            return None
        names = list_source_names(config, has_label=False)
        sources = resolve_sources(keys, names, config, TABLE_NAME, has_structs=True)
        if any(features.get_value_rules(name).kind == "zoned_instant" for name in self._names):
            return None
        if find_flattened_members(keys, config):
            return None
        indices = {}
        constants: list[str | None] = []
        for name, source in sources.items():
            if isinstance(source, str):
                indices[name] = len(keys) + len(constants)
                constants.append(source or None)
            elif source.field_name or f"{fold_name(name)}.JSON" in features.object_paths:
                return None
            else:
                indices[name] = source.column_index
        computed_names = list_computed_names(config, self._names)
        first_index = len(keys) + len(constants)
        computed = {name: first_index + index for index, name in enumerate(computed_names)}
        is_computed = np.isin(self._names, computed_names)
        return _Layout(
            indices,
            constants,
            stored_indices=[indices[name] for name in self._names if name not in computed],
            packed_indices=np.where(is_computed, is_computed.cumsum() - 1, -1),
            arrow_indices=np.array([(indices | computed)[name] for name in self._names]),
            computer=ColumnComputer(config, self._columns, sources, computed_names)
            if computed
            else None,
        )


def _encode_array(array: Any) -> Any:
    """A float32 has fewer exact integers than a Python float, so it must not become one."""
    is_numpy = type(array) is np.ndarray or isinstance(array, np.generic)
    if is_numpy and (array.dtype.kind in "iubUTO" or array.dtype == np.float64):
        return array.tolist()
    raise TypeError(f"MessagePack has no form of {type(array)}")


_encoder = msgspec.msgpack.Encoder(enc_hook=_encode_array, decimal_format="number")


def _has_plain_types(columns: list[Any]) -> bool:
    """Return False for an object such as a date, which MessagePack turns into a string."""
    lists = [c.tolist() for c in columns if isinstance(c, np.ndarray) and c.dtype.hasobject]
    lists += (column for column in columns if not isinstance(column, np.ndarray))
    try:
        msgspec.convert([lists], _PlainColumns)
    except msgspec.ValidationError:
        return False
    return True
