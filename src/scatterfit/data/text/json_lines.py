"""Decodes JSON lines to Arrow.

Every scalar becomes text, as in CSV. So a value does not depend on the JSON types of the other
rows in its batch, and identifiers keep all their digits.
"""

import codecs
from collections.abc import Mapping, Sequence
from contextlib import suppress
from itertools import accumulate
from types import NoneType
from typing import Any, TypedDict

import msgspec
import numpy as np
import pyarrow as pa

from scatterfit.core.buffers import Buffer
from scatterfit.data.malformed_rows import MalformedRowError, OverlongRowError
from scatterfit.data.schema import MAX_ROW_SIZE
from scatterfit.data.text.decoding import DecodedRows, create_table

MAX_DEPTH = 16
"""Arrays and objects that are nested more deeply are missing values."""


class JsonDecoder:
    """The `Decoder` of JSON lines. A name is a key, or a path of keys such as `device.os`.

    `defaults` has the values of the rows that lack a key.
    """

    def __init__(self, names: Sequence[str], defaults: Mapping[str, str]) -> None:
        self._names = names
        self._defaults = defaults
        keys = [key for name in names for key in (name, name.partition(".")[0])]
        # The decoder skips the keys that this type lacks, without creating their values.
        row_type = TypedDict("row_type", dict.fromkeys(keys, Any), total=False)  # type: ignore[misc]
        self._decoder = msgspec.json.Decoder(row_type, float_hook=str)

    def decode_text(self, text: Buffer, stop: int, is_final: bool) -> DecodedRows:
        """See `Decoder`."""
        window = bytes(text[: stop + MAX_ROW_SIZE + 1])
        lines = window.split(b"\n")
        is_complete = is_final and len(window) == len(text)
        if not is_complete and len(lines[-1]) <= MAX_ROW_SIZE:
            lines.pop()
        rows = []
        row_offsets = []
        errors: list[MalformedRowError] = []
        offset = 0
        for line in lines:
            if offset >= stop:
                break
            if len(line) > MAX_ROW_SIZE:
                errors.append(OverlongRowError(offset))
                break
            try:
                rows.append(self._decoder.decode(line.removeprefix(codecs.BOM_UTF8)))
                row_offsets.append(offset)
            except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
                if line.removeprefix(codecs.BOM_UTF8).strip():
                    cause = f"expected one JSON object per line: {error}"
                    errors.append(MalformedRowError(offset, cause))
            offset += len(line) + 1
        columns = {name: _create_array(self._list_values(rows, name)) for name in self._names}
        table = create_table(columns, len(rows))
        return DecodedRows(table, np.array(row_offsets, np.int64), errors, offset)

    def _list_values(self, rows: Sequence[Mapping[str, Any]], name: str) -> list[Any]:
        default = self._defaults.get(name)
        values = [row.get(name, default) for row in rows]
        first_key, *other_keys = name.split(".")
        if not other_keys:
            return values
        members = [row.get(first_key) for row in rows]
        for key in other_keys:
            members = [get_member(value, key) for value in members]
        pairs = zip(values, members, strict=True)
        return [member if value is None else value for value, member in pairs]


def get_member(value: object, key: str) -> object:
    """Return the member of an object, or the members of an array of objects."""
    if isinstance(value, dict):
        return value.get(key)
    if isinstance(value, list):
        return [item.get(key) if isinstance(item, dict) else None for item in value]
    return None


def _create_array(values: list[Any], depth: int = 0) -> pa.Array:
    """Return strings, or lists or structs of them. Among lists, a scalar is a list of one."""
    kinds = set(map(type, values)) - {NoneType}
    if depth == MAX_DEPTH:
        return pa.nulls(len(values), pa.large_string())
    if list in kinds:
        lists = [
            value if type(value) is list else [value] * (value is not None) for value in values
        ]
        items = _create_array([item for value in lists for item in value], depth + 1)
        offsets = pa.array([0, *accumulate(map(len, lists))], pa.int32())
        return pa.ListArray.from_arrays(offsets, items, mask=_find_nulls(values))
    if dict in kinds:
        keys = sorted({key for value in values if type(value) is dict for key in value}) or [""]
        members = [
            _create_array([get_member(value, key) for value in values], depth + 1) for key in keys
        ]
        return pa.StructArray.from_arrays(members, keys, mask=_find_nulls(values))
    if kinds == {int}:
        with suppress(OverflowError):
            return pa.array(values, pa.int64()).cast(pa.large_string())
    if kinds - {str}:
        values = [_format_scalar(value) for value in values]
    return pa.array(values, pa.large_string())


def _format_scalar(value: object) -> object:
    if type(value) is int:
        return str(value)
    return "true" if value is True else "false" if value is False else value


def _find_nulls(values: Sequence[object]) -> pa.Array:
    return pa.array([value is None for value in values], pa.bool_())
