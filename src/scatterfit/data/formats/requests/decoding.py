"""Kernels that read one column of a request, from MessagePack, NumPy or Arrow's C interface.

A result whose `kinds` has `UNSUPPORTED` is otherwise undefined.
"""

from typing import NamedTuple

import numpy as np
from numpy import uint64
from numpy.typing import NDArray

from scatterfit.kernels.arrays import Bytes
from scatterfit.kernels.decorators import inline_kernel, kernel
from scatterfit.kernels.intrinsics import get_float_bits, load_byte, load_uint32, load_word

NULL, STRING, INTEGER, UNSIGNED, FLOAT, FLOAT32, BOOLEAN, LIST, UNSUPPORTED = (
    1 << index for index in range(9)
)
"""The kinds of values. `UNSIGNED` is an integer above the range of int64."""
AMBIGUOUS = UNSUPPORTED << 1
"""In `Column.kinds`: a string may be MessagePack's text for a time, a duration or a UUID."""
MAX_VALUE_COUNT = 1 << 22
PADDING_SIZE = 16
"""Of the bytes that these kernels read."""

_INT64, _UINT64, _INT32, _UINT32, _INT16, _UINT16, _INT8, _UINT8 = b"lLiIsScC"
_FLOAT64, _FLOAT32, _BITS, _NULLS, _STRING, _LARGE_STRING, _NESTED = b"gfbnuU+"
"""Arrow's format strings. A lowercase integer is signed."""
_MINUS, _COLON, _PERIOD = b"-:P"
_LENGTH, _OFFSET, _BUFFERS, _CHILDREN = 0, 2, 5, 6
"""Word indices in an `ArrowArray`."""
_FORMAT, _METADATA, _CHILD_SCHEMAS, _DICTIONARY = 0, 2, 5, 6
"""Word indices in an `ArrowSchema`."""
_DATA, _SHAPE, _STRIDES = 0, 2, 3
"""Word indices in a `PyArrayObject` of NumPy's C interface, after the header of every object."""
_OBJECT_HEADER_SIZE = object.__basicsize__

Integers = NDArray[np.int64]


class Column(NamedTuple):
    kinds: int
    """The union of those of its values, with `LIST` if each row is a list."""
    is_repeated: bool
    """Whether its only row stands for all rows."""
    offsets: Integers
    """The values of row i are `offsets[i]` to `offsets[i + 1]`."""
    values: Integers
    """For each value: its kind, its bits or its string's offset in `text`, and that one's size."""
    text: Bytes


@inline_kernel
def _load_integer(address: int, size: int, is_signed: bool) -> int:
    if size == 8:
        return int(np.int64(load_word(address)))
    if size == 4:
        bits = load_uint32(address)
    else:
        bits = load_byte(address) | load_byte(address + size - 1) << 8 * (size - 1)
    shift = 64 - 8 * size
    return int(bits << shift >> shift if is_signed else bits)


@inline_kernel
def _load_big_endian(address: int, size: int, is_signed: bool) -> int:
    word = uint64(0)
    for index in range(8):  # LLVM turns this into one byte swap.
        word = word << uint64(8) | load_word(address) >> uint64(8 * index) & uint64(0xFF)
    shift = 64 - 8 * size
    return int(np.int64(word) >> shift if is_signed else np.int64(word >> uint64(shift)))


@inline_kernel
def _read_token(address: int) -> tuple[int, int, int]:
    """Return the kind, the bits or the length, and the address after the header of a value."""
    tag = load_byte(address)
    address += 1
    if tag & 0xE0 == 0xA0:
        return STRING, tag & 0x1F, address
    if tag < 0x80 or tag >= 0xE0:
        return INTEGER, tag - 2 * (tag & 0x80), address
    if tag == 0xCB:
        return FLOAT, _load_big_endian(address, 8, True), address + 8
    if 0xCC <= tag <= 0xD3:
        size = 1 << (tag & 3)
        bits = _load_big_endian(address, size, tag >= 0xD0)
        return (UNSIGNED if tag < 0xD0 and bits < 0 else INTEGER), bits, address + size
    if tag & 0xF0 == 0x90:
        return LIST, tag & 0x0F, address
    if 0xC0 <= tag <= 0xC3:
        return (NULL if tag == 0xC0 else BOOLEAN), tag & 1, address
    if 0xD9 <= tag <= 0xDB:
        kind, size = STRING, 1 << (tag - 0xD9)
    elif 0xDC <= tag <= 0xDD:
        kind, size = LIST, 2 << (tag - 0xDC)
    else:
        return UNSUPPORTED, 0, address
    return kind, _load_big_endian(address, size, False), address + size


@inline_kernel
def _may_be_object(address: int, size: int) -> bool:
    """Return True for any string such as `2026-03-01`, `12:00:00`, `P1D`, `-P1D` or a UUID."""
    is_duration = load_byte(address + int(load_byte(address) == _MINUS)) == _PERIOD
    has_separator = (load_byte(address + 4) == _MINUS) | (load_byte(address + 2) == _COLON)
    is_uuid = (load_byte(address + 8) == _MINUS) & (size == 36)
    return bool(is_duration | is_uuid | (has_separator & (size >= 8)))


@kernel
def decode_packed_column(message: Bytes, position: int) -> tuple[Column, int]:
    """Return the scalar or array at `position`, and the position after it."""
    base = int(np.int64(message.ctypes.data))
    kind, length, address = _read_token(base + position)
    row_count, address = (length, address) if kind == LIST else (1, base + position)
    is_repeated = kind != LIST
    offsets = np.zeros(row_count + 1, np.int64)
    capacity = row_count
    while True:
        values = np.empty((capacity, 3), np.int64)
        kinds, end = _decode_rows(base, address, offsets, values)
        if end or kinds & UNSUPPORTED:
            is_repeated |= row_count == 1 and kinds & LIST != 0
            return Column(kinds, is_repeated, offsets, values[: offsets[-1]], message), end - base
        capacity = min(16 * capacity, len(message))


@kernel
def _decode_rows(base: int, address: int, offsets: Integers, values: Integers) -> tuple[int, int]:
    """Return `Column.kinds`, and the address after the rows or 0 if `values` is too short."""
    kinds = row_kinds = count = 0
    for row in range(len(offsets) - 1):
        kind, bits, end = _read_token(address)
        row_kinds |= kind
        is_list = kind == LIST
        stop = count + (bits if is_list else 1)
        if stop > len(values):
            return 0, 0
        address = end
        for index in range(uint64(count), uint64(stop)):
            if is_list:
                kind, bits, address = _read_token(address)
            if kind >= LIST:
                return UNSUPPORTED, 0
            kinds |= kind
            values[index, 0] = kind
            values[index, 1] = values[index, 2] = bits
            if kind == STRING:
                kinds |= AMBIGUOUS * _may_be_object(address, bits)
                values[index, 1] = address - base
                address += bits
        offsets[row + 1] = count = stop
    if row_kinds & LIST:
        kinds |= UNSUPPORTED if row_kinds & ~(LIST | NULL) else LIST
    return kinds, address


@inline_kernel
def _get_width(code: int) -> int:
    """Return the bytes of a number, or 0 for another format."""
    if code in (_INT64, _UINT64, _FLOAT64):
        return 8
    if code in (_INT32, _UINT32, _FLOAT32):
        return 4
    return 2 if code in (_INT16, _UINT16) else int(code in (_INT8, _UINT8))


@kernel
def decode_numpy_column(reference: int) -> Column:
    """`reference` has the address of a 1-D `ndarray` above its format, which takes 8 bits."""
    array = (reference >> 8) + _OBJECT_HEADER_SIZE
    count = _load_field(_load_field(array, _SHAPE), 0)
    stride = _load_field(_load_field(array, _STRIDES), 0)
    kinds, values = _decode_numbers(reference & 0xFF, _load_field(array, _DATA), stride, count)
    return Column(kinds, False, np.arange(count + 1), values, np.empty(0, np.uint8))


@kernel
def _decode_numbers(code: int, address: int, stride: int, count: int) -> tuple[int, Integers]:
    values = np.empty((count, 3), np.int64)
    width = _get_width(code)
    kind = FLOAT if code == _FLOAT64 else FLOAT32 if code == _FLOAT32 else INTEGER
    kinds = kind
    for index in range(count):
        bits = _load_integer(address + stride * index, width, code & 0x20 != 0)
        if code == _FLOAT32:
            bits = int(np.int64(get_float_bits(np.float64(np.int32(bits).view(np.float32)))))
        values[index, 0] = UNSIGNED if code == _UINT64 and bits < 0 else kind
        values[index, 1] = bits
        kinds |= values[index, 0]
    return kinds, values


@inline_kernel
def _load_field(address: int, index: int) -> int:
    return int(np.int64(load_word(address + 8 * index)))


@inline_kernel
def get_arrow_child(schema: int, array: int, index: int) -> tuple[int, int]:
    child_schema = _load_field(_load_field(schema, _CHILD_SCHEMAS), index)
    return child_schema, _load_field(_load_field(array, _CHILDREN), index)


@inline_kernel
def _get_buffer(array: int, index: int) -> int:
    return _load_field(_load_field(array, _BUFFERS), index)


@inline_kernel
def _load_bit(address: int, index: int) -> int:
    return int(load_byte(address + (index >> 3)) >> (index & 7) & 1)


@kernel
def _copy_bytes(address: int, size: int) -> Bytes:
    """Arrow's buffers need not have any padding."""
    data = np.empty(size + PADDING_SIZE, np.uint8)
    for index in range(size):
        data[index] = load_byte(address + index)
    return data


@kernel
def _copy_offsets(array: int, is_large: bool, start: int, count: int) -> Integers:
    width = 8 if is_large else 4
    data = _copy_bytes(_get_buffer(array, 1) + width * start, width * (count + 1))
    offsets = data.view(np.int64) if is_large else data.view(np.int32).astype(np.int64)
    return offsets[: count + 1]


@kernel
def decode_arrow_column(schema: int, array: int) -> Column:
    """Return the non-empty array at these addresses."""
    count = _load_field(array, _LENGTH)
    name = _load_field(schema, _FORMAT)
    offsets = np.arange(count + 1)
    list_kinds = 0
    if load_byte(name) == _NESTED and load_byte(name + 1) in (_INT64, _UINT64):
        start = _load_field(array, _OFFSET)
        offsets = _copy_offsets(array, load_byte(name + 1) == _UINT64, start, count)
        list_kinds = UNSUPPORTED if _load_field(schema, _METADATA) else LIST
        for row in range(count if _get_buffer(array, 0) else 0):
            if offsets[row] < offsets[row + 1] and not _load_bit(
                _get_buffer(array, 0), start + row
            ):
                list_kinds = UNSUPPORTED
        schema, array = get_arrow_child(schema, array, 0)
    kinds, values, text = _decode_arrow_values(schema, array, offsets[0], offsets[-1] - offsets[0])
    for row in range(count, -1, -1):
        offsets[row] -= offsets[0]
    return Column(kinds | list_kinds, False, offsets, values, text)


@kernel
def _decode_arrow_values(
    schema: int, array: int, start: int, count: int
) -> tuple[int, Integers, Bytes]:
    start += _load_field(array, _OFFSET)
    code = load_byte(_load_field(schema, _FORMAT))
    has_other_type = _load_field(schema, _METADATA) | _load_field(schema, _DICTIONARY)
    text = np.empty(0, np.uint8)
    if has_other_type or count > MAX_VALUE_COUNT:
        return UNSUPPORTED, np.empty((0, 3), np.int64), text
    width = _get_width(code)
    if width:
        address = _get_buffer(array, 1) + width * start
        kinds, values = _decode_numbers(code, address, width, count)
    else:
        values = np.empty((count, 3), np.int64)
        kinds = NULL if code == _NULLS else BOOLEAN if code == _BITS else STRING
        if kinds == STRING and code not in (_STRING, _LARGE_STRING):
            return UNSUPPORTED, values, text
        for index in range(count):
            values[index, 0] = kinds
            if kinds == BOOLEAN:
                values[index, 1] = _load_bit(_get_buffer(array, 1), start + index)
    if kinds == STRING and count:
        offsets = _copy_offsets(array, code == _LARGE_STRING, start, count)
        text = _copy_bytes(_get_buffer(array, 2) + offsets[0], offsets[-1] - offsets[0])
        for index in range(count):
            values[index, 1] = offsets[index] - offsets[0]
            values[index, 2] = offsets[index + 1] - offsets[index]
    for index in range(count if kinds != NULL and _get_buffer(array, 0) else 0):
        if not _load_bit(_get_buffer(array, 0), start + index):
            values[index, 0] = NULL
    return kinds, values, text
