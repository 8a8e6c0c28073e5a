"""Hashes the columns of a request with the kernels that `RowHasher` calls one by one.

Whatever that class would refuse, or would first convert to text, is unsupported here.
"""

import numpy as np
from numpy.typing import NDArray

from scatterfit.data.features import notations
from scatterfit.data.features.canonical_kernels import (
    INVALID_TEXT,
    hash_short_value,
    hash_value,
    parse_value,
)
from scatterfit.data.features.column_kernels import hash_bins, hash_integers, hash_numbers
from scatterfit.data.features.list_kernels import (
    Hashes,
    extend_cross,
    extend_list_cross,
    scatter_lists,
)
from scatterfit.data.features.value_kernels import has_time_unit
from scatterfit.data.formats.requests.decoding import (
    AMBIGUOUS,
    BOOLEAN,
    FLOAT,
    FLOAT32,
    INTEGER,
    LIST,
    MAX_VALUE_COUNT,
    NULL,
    STRING,
    UNSIGNED,
    UNSUPPORTED,
    Column,
    Integers,
    decode_arrow_column,
    decode_numpy_column,
    decode_packed_column,
    get_arrow_child,
)
from scatterfit.kernels.arrays import Bytes, Floats
from scatterfit.kernels.decorators import inline_kernel, kernel
from scatterfit.kernels.intrinsics import load_byte, load_word

NUMERIC, CATEGORICAL, ELEMENTS = range(3)
"""The roles in which a column is hashed. `ELEMENTS` are those of a list, or of a cross with one."""
USE_SIZE = 11
(
    COLUMN_INDEX, ROLE, HASH_KEY, MASK, ELEMENT_MASK,
    IS_CANONICAL, TIME_UNIT, FIRST_BIN, BOUNDARY_COUNT, HOUR_COUNT, UNITS_PER_HOUR,
) = range(USE_SIZE)  # fmt: skip
"""The entries of a use, which is one way to hash one column."""
MAX_CROSS_LENGTH = 1 << 20

_FLOAT_NOTATIONS = notations.FRACTION | notations.WHOLE_NUMBER | notations.LONG_INTEGER
_BOOLEAN_NOTATIONS = notations.BOOLEAN_WORD | notations.VERSION_1
_SPACE, _BRACE = b" {"

Lists = tuple[Integers, Hashes]
Lengths = NDArray[np.int32]


@kernel
def hash_request(
    message: Bytes,
    arrow_schema: int,
    arrow_array: int,
    arrow_indices: Integers,
    uses: Integers,
    fields: Integers,
    boundaries: Floats,
    bin_indices: Integers,
) -> tuple[int, Hashes, Lengths, Hashes]:
    """Return the union of all `Column.kinds`, and `hashes`, `list_lengths` and `list_hashes`.

    Each column is the child `arrow_indices[i]` of the Arrow batch, unless that is -1. For each
    other column, the first array in `message` has a NumPy reference, or 0 if the column follows
    in `message`. A row of `fields` has `is_list`, the hash key of a cross or else -1, the number of
    the field's uses, and their indices.
    """
    unsupported = UNSUPPORTED, np.empty((0, 0), np.uint32), np.empty((0, 0), np.int32)
    no_hashes = np.empty(0, np.uint32)
    columns = []
    kinds = 0
    row_count = -1
    position = 1 if message[0] < 0xA0 else 3  # After the header of the array of columns.
    references, position = decode_packed_column(message, position)
    packed_count = 0
    for index in arrow_indices:
        if index < 0:
            reference = references.values[packed_count, 1]
            packed_count += 1
            if reference:
                column = decode_numpy_column(reference)
            else:
                column, position = decode_packed_column(message, position)
        else:
            schema, array = get_arrow_child(arrow_schema, arrow_array, index)
            column = decode_arrow_column(schema, array)
        count = row_count if column.is_repeated else len(column.offsets) - 1
        if _is_mixed(column.kinds) or 0 <= row_count != count:
            return (*unsupported, no_hashes)
        row_count = count
        kinds |= column.kinds
        columns.append(column)
    row_count = abs(row_count)
    if not 0 < row_count * len(fields) <= MAX_VALUE_COUNT:
        return (*unsupported, no_hashes)
    hashed = []
    for index in range(len(uses)):
        column = columns[uses[index, COLUMN_INDEX]]
        is_valid, lists = _hash_column(column, uses[index], boundaries, bin_indices, row_count)
        if not is_valid:
            return (*unsupported, no_hashes)
        hashed.append(lists)
    is_valid, hashes, lengths, elements = _combine_fields(fields, hashed, row_count)
    return kinds if is_valid else UNSUPPORTED, hashes, lengths, elements


@inline_kernel
def _is_mixed(kinds: int) -> bool:
    kinds &= ~(NULL | LIST | AMBIGUOUS)
    is_single = kinds & (kinds - 1) == 0 and kinds != UNSUPPORTED
    return not (is_single or kinds in (INTEGER | FLOAT, INTEGER | UNSIGNED))


@inline_kernel
def _view_float(bits: int) -> float:
    return float(np.int64(bits).view(np.float64))


@kernel
def _hash_column(
    column: Column, use: Integers, boundaries: Floats, bin_indices: Integers, row_count: int
) -> tuple[bool, Lists]:
    is_list = column.kinds & LIST != 0
    missing_hash = np.uint32(hash_short_value(use[HASH_KEY], np.uint64(0), 0)[0])
    if use[ROLE] == NUMERIC:
        is_valid, numbers = _convert_numbers(column, use)
        hashes = _hash_numbers(numbers, use, boundaries, bin_indices)
    else:
        mask = use[ELEMENT_MASK if is_list else MASK]
        may_be_serialized = use[ROLE] == ELEMENTS and not is_list
        is_valid, hashes = _hash_categories(
            column, use[HASH_KEY], mask, missing_hash, may_be_serialized
        )
    offsets = column.offsets
    if use[ROLE] == ELEMENTS:
        offsets, hashes = _remove_hash(offsets, hashes, missing_hash)
    elif is_list:
        is_valid = False
    if column.is_repeated:
        if row_count * len(hashes) > MAX_VALUE_COUNT:
            return False, (offsets, hashes)
        offsets, hashes = _repeat_list(hashes, row_count)
    return is_valid, (offsets, hashes)


@kernel
def _convert_numbers(column: Column, use: Integers) -> tuple[bool, NDArray[np.float64]]:
    values = column.values
    base = int(np.int64(column.text.ctypes.data))
    numbers = np.empty(len(values), np.float64)
    is_valid = column.kinds & UNSIGNED == 0
    for index in range(len(values)):
        kind, bits = values[index, 0], values[index, 1]
        if kind & (FLOAT | FLOAT32):
            numbers[index] = _view_float(bits)
        elif kind == STRING:
            end = base + bits + values[index, 2]
            numbers[index], is_number = parse_value(base + bits, end, use[IS_CANONICAL] != 0)
            is_valid &= is_number
        else:
            numbers[index] = np.nan if kind == NULL else bits
            is_valid &= column.kinds & FLOAT == 0 or not abs(numbers[index]) >= 2**53
    for index in range(len(numbers) if use[TIME_UNIT] else 0):
        is_valid &= has_time_unit(numbers[index], use[TIME_UNIT])
    return is_valid, numbers


@kernel
def _hash_numbers(
    numbers: NDArray[np.float64], use: Integers, boundaries: Floats, bin_indices: Integers
) -> Hashes:
    hashes = np.empty(len(numbers), np.uint32)
    start, end = use[FIRST_BIN], use[FIRST_BIN] + use[BOUNDARY_COUNT]
    if start == end:
        hash_numbers(use[HASH_KEY], numbers, hashes)
    else:
        bounds, indices = boundaries[start:end], bin_indices[start : end + 1]
        hour_count, units_per_hour = use[HOUR_COUNT], use[UNITS_PER_HOUR]
        hash_bins(use[HASH_KEY], bounds, indices, hour_count, units_per_hour, numbers, hashes)
    return hashes


@kernel
def _hash_categories(
    column: Column, hash_key: int, mask: int, missing_hash: np.uint32, may_be_serialized: bool
) -> tuple[bool, Hashes]:
    if not column.kinds & STRING:
        return _hash_whole_numbers(column, hash_key, mask, missing_hash)
    values = column.values
    base = int(np.int64(column.text.ctypes.data))
    hashes = np.full(len(values), missing_hash, np.uint32)
    is_valid = True
    for index in range(len(values)):
        if values[index, 0] == STRING:
            start, size = base + values[index, 1], values[index, 2]
            value, is_correct = hash_short_value(hash_key, load_word(start), size)
            if not is_correct:
                value = hash_value(hash_key, mask, start, start + size)
                is_valid &= bool(value < INVALID_TEXT)
            if may_be_serialized and size:  # Such as `["a"]` or ` {}`.
                is_valid &= load_byte(start) > _SPACE and load_byte(start) | 0x20 != _BRACE
            hashes[index] = value
    return is_valid, hashes


@kernel
def _hash_whole_numbers(
    column: Column, hash_key: int, mask: int, missing_hash: np.uint32
) -> tuple[bool, Hashes]:
    values = column.values
    has_floats = column.kinds & (FLOAT | FLOAT32) != 0
    text_notations = _FLOAT_NOTATIONS if has_floats else notations.LONG_INTEGER
    is_valid = mask & (_BOOLEAN_NOTATIONS if column.kinds & BOOLEAN else text_notations) == 0
    limit = 2.0**24 if column.kinds & FLOAT32 else 2.0**53
    integers = np.zeros(len(values), np.int64)
    is_missing = np.empty(len(values), np.bool_)
    for index in range(len(values)):
        kind, bits = values[index, 0], values[index, 1]
        is_missing[index] = kind == NULL
        if kind != NULL and has_floats:
            number = float(bits) if kind == INTEGER else _view_float(bits)
            is_missing[index] = number != number
            integers[index] = number if abs(number) < limit else 0
            is_valid &= is_missing[index] or integers[index] == number
        elif kind != NULL:
            integers[index] = bits
    is_signed = column.kinds & UNSIGNED == 0
    for index in range(0 if is_signed else len(values)):
        is_valid &= values[index, 0] == UNSIGNED or integers[index] >= 0
    hashes = hash_integers(hash_key, integers, is_signed, np.zeros(32, np.uint8))
    for index in range(len(values)):
        hashes[index] = missing_hash if is_missing[index] else hashes[index]
    return is_valid, hashes


@kernel
def _remove_hash(offsets: Integers, hashes: Hashes, removed_hash: np.uint32) -> Lists:
    """Overwrites `hashes`."""
    kept_offsets = np.zeros(len(offsets), np.int64)
    count = 0
    for row in range(len(offsets) - 1):
        for index in range(offsets[row], offsets[row + 1]):
            hashes[count] = hashes[index]
            count += hashes[count] != removed_hash
        kept_offsets[row + 1] = count
    return kept_offsets, hashes[:count]


@kernel
def _repeat_list(hashes: Hashes, row_count: int) -> Lists:
    offsets = np.zeros(row_count + 1, np.int64)
    repeated = np.empty(row_count * len(hashes), np.uint32)
    for row in range(row_count):
        offsets[row + 1] = offsets[row] + len(hashes)
        for index in range(len(hashes)):
            repeated[offsets[row] + index] = hashes[index]
    return offsets, repeated


@kernel
def _combine_uses(field: Integers, hashed: list[Lists], row_count: int) -> tuple[bool, Lists]:
    is_list, hash_key, use_count = field[0], field[1], field[2]
    if hash_key < 0:
        return True, hashed[field[3]]
    offsets, states = np.arange(row_count + 1), np.full(row_count, np.uint32(hash_key), np.uint32)
    for use_index in field[3 : 3 + use_count]:
        member_offsets, member = hashed[use_index]
        if not is_list:
            extend_cross(states, member)
            continue
        count = 0
        for row in range(row_count):
            length = member_offsets[row + 1] - member_offsets[row]
            count += (offsets[row + 1] - offsets[row]) * length
        if count > MAX_CROSS_LENGTH:
            return False, (offsets, states)
        offsets, states = extend_list_cross(offsets, states, member_offsets, member, count)
    return True, (offsets, states)


@kernel
def _combine_fields(
    fields: Integers, hashed: list[Lists], row_count: int
) -> tuple[bool, Hashes, Lengths, Hashes]:
    scalar_count = 0
    for index in range(len(fields)):
        scalar_count += 1 - fields[index, 0]
    rows = np.empty((row_count, scalar_count), np.uint32)
    lengths = np.empty((row_count, len(fields) - scalar_count), np.int32)
    targets = np.zeros(row_count + 1, np.int64)
    list_fields = hashed[:0]
    is_valid = True
    for index in range(len(fields)):
        is_combined, (offsets, hashes) = _combine_uses(fields[index], hashed, row_count)
        is_valid &= is_combined
        if index < scalar_count:
            for row in range(row_count):
                rows[row, index] = hashes[row]
            continue
        list_fields.append((offsets, hashes))
        for row in range(row_count):
            lengths[row, index - scalar_count] = offsets[row + 1] - offsets[row]
            targets[row + 1] += offsets[row + 1]
    elements = np.empty(targets[row_count], np.uint32)
    for offsets, hashes in list_fields:
        scatter_lists(offsets, hashes, targets[:row_count], elements)
    return is_valid, rows, lengths, elements
