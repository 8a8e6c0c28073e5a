"""Kernels that decode Parquet pages. They accept any bytes."""

import numpy as np
from numpy import uint64
from numpy.typing import NDArray

from scatterfit.kernels.arrays import Bytes, Indices
from scatterfit.kernels.bit_packing import MAX_BIT_WIDTH, unpack_values
from scatterfit.kernels.decorators import inline_kernel, inline_kernel_without_refcounts, kernel
from scatterfit.kernels.intrinsics import load_byte, load_uint32, load_word, store_word

FIELD_COUNT = 9
"""Thrift fields with a larger id are skipped."""
ABSENT = 1 << 62
ANY_ENTRY_COUNT = 1 << 32
"""Accepts every index, for rows that are skipped."""
DATA_PAGE, DICTIONARY_PAGE, DATA_PAGE_V2 = 0, 2, 3
PLAIN, PLAIN_DICTIONARY, RLE, RLE_DICTIONARY = 0, 2, 3, 8
ALL_PRESENT = np.frombuffer(b"\xfe\xff\xff\xff\x0f\x01", np.uint8)
"""The definition levels of a required column: one run of 2**31 - 1 ones."""
_STOP, _TRUE, _FALSE, _I16, _I64, _BINARY, _STRUCT = 0, 1, 2, 4, 6, 8, 12
_BLOCK_ROW_COUNT = 2048


@inline_kernel
def _read_varint(address: int, end: int) -> tuple[int, int]:
    """Return the value and the address after it, which exceeds `end` if the value is invalid."""
    value = 0
    for index in range(min(10, end - address)):
        byte = load_byte(address + index)
        value |= (byte & 127) << 7 * index
        if byte < 128:
            return value, address + index + 1
    return 0, end + 1


@inline_kernel
def _load_bounded_word(address: int, end: int) -> uint64:
    """Like `load_word`, with zeros for the bytes from `end` on."""
    if address + 8 <= end:
        return uint64(load_word(address))
    word = 0
    for index in range(end - address):
        word |= load_byte(address + index) << 8 * index
    return uint64(word)


@kernel
def parse_header(data: Bytes, fields: NDArray[np.int64]) -> int:
    """Return the size of the page header, which is a struct in Thrift's compact protocol, or -1.

    `fields[0]` receives its integers and booleans by id, and `fields[1]` those of its child.
    """
    address = int(np.int64(data.ctypes.data))
    end = address + len(data)
    fields[:] = ABSENT
    field_ids = np.zeros(8, np.int64)
    depth = 0
    while address < end and depth < len(field_ids):
        delta, kind = divmod(load_byte(address), 16)
        address += 1
        if kind == _STOP:
            if depth == 0:
                return len(data) - (end - address)
            field_ids[depth] = 0
            depth -= 1
            continue
        field_ids[depth] += delta
        if delta == 0:
            value, address = _read_varint(address, end)
            field_ids[depth] = value >> 1
        value = 2 * (kind == _TRUE)
        if _I16 <= kind <= _I64 or kind == _BINARY:
            value, address = _read_varint(address, end)
        elif kind not in (_TRUE, _FALSE, _STRUCT):
            break
        if depth < 2 and 0 <= field_ids[depth] < FIELD_COUNT:
            fields[depth, field_ids[depth]] = (value >> 1) ^ -(value & 1)
        address += min(value & 0xFFFFFFFF, len(data)) if kind == _BINARY else 0
        depth += kind == _STRUCT
    return -1


@inline_kernel_without_refcounts
def _decode_runs(
    data: Bytes, bit_width: int, state: NDArray[np.int64], output: Indices, count: int
) -> bool:
    """Decode `count` values of the hybrid of run-length encoding and bit-packing.

    `state` has the offset of the current run and the number of its values that were decoded.
    `output` has 16 elements of padding.
    """
    base = int(np.int64(data.ctypes.data))
    end = base + len(data)
    target = int(np.int64(output.ctypes.data))
    mask = uint64((1 << bit_width) - 1)
    run_address = base + state[0]
    first = state[1]
    index = 0
    while index < count:
        header, address = _read_varint(run_address, end)
        is_packed = header & 1
        run_length = (header & 0xFFFFFFFF) >> 1 << 3 * is_packed
        size = (bit_width * (run_length if is_packed else 1) + 7) >> 3
        length = min(run_length - first, count - index)
        bit = first * bit_width
        # Some writers truncate the padding of the last bit-packed run.
        used_end = address + ((bit + length * bit_width + 7) >> 3 if is_packed else size)
        if length <= 0 or used_end > end:
            return False
        if not is_packed:
            value = _load_bounded_word(address, end) & uint64((1 << 8 * size) - 1)
            if value > mask:
                return False
            for start in range(index, index + length, 16):
                for lane in range(16):
                    output[uint64(start + lane)] = value
        elif used_end + 32 <= end and bit_width <= MAX_BIT_WIDTH:
            source = address + (bit >> 3)
            for start in range(index, index + length, 8):
                unpack_values(source, bit & 7, bit_width, target + 4 * start)
                source += bit_width
        else:
            for lane in range(length):
                shift = bit + lane * bit_width
                word = _load_bounded_word(address + (shift >> 3), end)
                output[uint64(index + lane)] = (word >> uint64(shift & 7)) & mask
        index += length
        first += length
        if first == run_length:
            run_address = address + size
            first = 0
    state[0] = run_address - base
    state[1] = first
    return True


@inline_kernel_without_refcounts
def _skip_present_rows(levels: Bytes, state: NDArray[np.int64], count: int) -> bool:
    """Advance `state` if the next `count` definition levels are within one run of ones."""
    base = int(np.int64(levels.ctypes.data))
    end = base + len(levels)
    header, address = _read_varint(base + state[0], end)
    remaining_count = ((header & 0xFFFFFFFF) >> 1) - state[1]
    if header & 1 or address >= end or remaining_count < count or load_byte(address) != 1:
        return False
    state[0] = address + 1 - base if remaining_count == count else state[0]
    state[1] = 0 if remaining_count == count else state[1] + count
    return True


@kernel
def decode_indices(
    levels: Bytes,
    values: Bytes,
    is_plain: bool,
    entry_count: int,
    first_index: int,
    state: NDArray[np.int64],
    output: Indices,
) -> bool:
    """Decode the next rows of a data page, and return whether they are valid.

    A null gets 0, and entry i of `entry_count` gets `first_index + i`. The entries of a plain page
    are its own values. `state` is four zeros at the start of a page.
    """
    is_present = np.empty(_BLOCK_ROW_COUNT + 16, np.uint32)
    entries = np.empty(_BLOCK_ROW_COUNT + 16, np.uint32)
    bit_width = int(np.int64(values[0])) if len(values) else 0
    offset = np.uint32(first_index)
    for start in range(0, len(output), _BLOCK_ROW_COUNT):
        block = output[start : start + _BLOCK_ROW_COUNT]
        count = np.uint32(len(block))
        if not _skip_present_rows(levels, state, len(block)):
            if not _decode_runs(levels, 1, state[:2], is_present, len(block)):
                return False
            count = np.uint32(0)
            for row in range(len(block)):
                count = np.uint32(count + is_present[row])
        if is_plain:
            first = state[2]
            for index in range(count):
                entries[index] = first + index
            state[2] += count
        elif count and (
            bit_width > 32
            or not _decode_runs(values[1:], bit_width, state[2:], entries, int(count))
        ):
            return False
        maximum = np.uint32(0)
        for index in range(count):
            maximum = max(maximum, entries[index])
        if count and maximum >= entry_count:
            return False
        if count == len(block):
            for row in range(len(block)):
                block[row] = entries[row] + offset
            continue
        position = uint64(0)
        for row in range(len(block)):
            block[row] = (entries[position] + offset) * is_present[row]
            position += uint64(is_present[row])
    return True


@kernel
def split_strings(values: Bytes, max_count: int) -> tuple[NDArray[np.int64], Bytes]:
    """Return the offsets and the padded bytes of an empty string and the complete plain ones."""
    offsets = np.empty(2 + max_count, np.int64)
    data = np.empty(len(values) + 16, np.uint8)
    address = int(np.int64(values.ctypes.data))
    end = address + len(values)
    target = int(np.int64(data.ctypes.data))
    offsets[0] = offsets[1] = offset = 0
    for index in range(2, len(offsets)):
        size = load_uint32(address) if address + 4 <= end else len(values)
        address += 4
        if size > end - address:
            return offsets[:index], data
        store_word(target + offset, np.int64(_load_bounded_word(address, end)))
        for start in range(8, size, 8):
            store_word(target + offset + start, np.int64(_load_bounded_word(address + start, end)))
        address += size
        offset += size
        offsets[index] = offset
    return offsets, data


@kernel
def measure_snappy_elements(data: Bytes, min_size: int) -> tuple[int, int]:
    """Return the stored and the uncompressed size of whole elements, until that is `min_size`."""
    start = address = int(np.int64(data.ctypes.data))
    end = start + len(data)
    size = 0
    while address < end and size < min_size:
        length, kind = divmod(load_byte(address), 4)
        if kind:  # A copy, whose offset has 1, 2 or 4 bytes.
            stored_size = 1 + (1 << kind - 1)
            length = 3 + (length & 7) if kind == 1 else length
        else:
            length_size = max(0, length - 59)
            if length_size:
                word = int(np.int64(_load_bounded_word(address + 1, end)))
                length = word & (1 << 8 * length_size) - 1
            stored_size = 2 + length_size + length
        if stored_size > end - address:
            break
        address += stored_size
        size += 1 + length
    return address - start, size
