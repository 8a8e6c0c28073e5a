"""Kernels that locate the members of JSON objects, and copy values in Arrow's string layout.

A span locates a value in `text` as `start << 32 | end`. It is 0 for an absent member.
"""

import numpy as np
from numpy import uint64
from numpy.typing import NDArray

from scatterfit.data.features.spelling_codes import Codes
from scatterfit.data.features.value_kernels import truncate_word
from scatterfit.data.formats.delimited.field_kernels import Workspace, hash_block
from scatterfit.data.formats.delimited.text_kernels import (
    BLOCK_ROW_COUNT,
    BYTE_ORDER_MARK,
    copy_words,
    get_address,
)
from scatterfit.data.formats.jsonl.json_syntax import (
    BACKSLASH,
    CLOSE_BRACE,
    CLOSE_BRACKET,
    COMMA,
    OPEN_BRACE,
    OPEN_BRACKET,
    QUOTE,
    find_special_byte,
    parse_code_unit,
    skip_colon,
    skip_spaces,
    skip_string,
    skip_value,
)
from scatterfit.kernels.decorators import inline_kernel, inline_kernel_without_refcounts, kernel
from scatterfit.kernels.intrinsics import load_byte, load_word, prefetch_address, store_byte

Bytes = NDArray[np.uint8]
Integers = NDArray[np.int64]

PADDING = b"\n" + bytes(15)
"""What follows every `text`."""

_LINE_FEED, _SPACE, _N, _U = b"\n nu"
_SEPARATORS = tuple(b" \t\r\n,\x1e")
_ESCAPED_BYTES = np.frombuffer(bytes.maketrans(b"bfnrt", b"\b\f\n\r\t"), np.uint8)
_MULTIPLIER = uint64(0x9E3779B97F4A7C15)
_PREFETCH_ROW_COUNT = 16
_MAX_TOKEN_SIZE = len("-Infinity")


@inline_kernel
def _parse_escape(address: int) -> tuple[int, int]:
    """Return the code point of the valid escape or surrogate pair at `address`, and its end."""
    if load_byte(address + 1) != _U:
        return int(np.int64(_ESCAPED_BYTES[load_byte(address + 1)])), address + 2
    code = parse_code_unit(address + 2)
    address += 6
    is_escape = load_byte(address) == BACKSLASH and load_byte(address + 1) == _U
    low = parse_code_unit(address + 2) if is_escape else 0
    if code >> 10 == 0xD800 >> 10 and low >> 10 == 0xDC00 >> 10:
        return 0x10000 + ((code & 0x3FF) << 10 | low & 0x3FF), address + 6
    return code, address


@inline_kernel
def _store_code_point(code: int, target: int) -> int:
    """Write `code` as UTF-8, and return the address after it."""
    tail_size = (code >= 0x80) + (code >= 0x800) + (code >= 0x10000)
    store_byte(target, code >> 6 * tail_size | (0xF80 >> tail_size if tail_size else 0))
    for index in range(tail_size):
        store_byte(target + tail_size - index, 0x80 | code >> 6 * index & 0x3F)
    return target + 1 + tail_size


@kernel
def _unescape_string(address: int, target: int) -> int:
    """Copy the valid string at `address`, without its quotes. Return the address after the copy.

    An unpaired surrogate becomes invalid UTF-8.
    """
    address += 1
    while True:
        size = find_special_byte(address) - address
        copy_words(address, size, target)
        address += size
        target += size
        if load_byte(address) == QUOTE:
            return target
        code, address = _parse_escape(address)
        target = _store_code_point(code, target)


@kernel
def _compact_object(address: int, end: int, target: int) -> int:
    """Copy valid JSON without whitespace and optional escapes. Return the address after it."""
    is_string = False
    while address < end:
        byte = load_byte(address)
        if byte != BACKSLASH:
            is_string ^= byte == QUOTE
            store_byte(target, byte)
            target += is_string or byte > _SPACE
            address += 1
            continue
        code, following = _parse_escape(address)
        if code < _SPACE or code in (QUOTE, BACKSLASH) or code >> 11 == 0xD800 >> 11:
            copy_words(address, following - address, target)
            target += following - address
        else:
            target = _store_code_point(code, target)
        address = following
    return target


@inline_kernel_without_refcounts
def _find_slot(table: Integers, key: int, size: int) -> uint64:
    """Return the row of `table` that has the `size` bytes at `key`, or else an empty row."""
    first_word = truncate_word(load_word(key), size)
    last_word = load_word(key + size - 8) if size > 8 else uint64(0)
    slot = (first_word * _MULTIPLIER + last_word) * _MULTIPLIER >> uint64(40)
    while True:
        slot &= uint64(len(table) - 1)
        if table[slot, 0] < 0:
            return slot
        difference = uint64(table[slot, 2] ^ size)
        offset = 0
        while offset < size and not difference:
            words = load_word(key + offset) ^ load_word(table[slot, 1] + offset)
            difference = truncate_word(words, min(size - offset, 8))
            offset += 8
        if not difference:
            return slot
        slot += uint64(1)


@kernel
def create_key_table(keys: Bytes, offsets: Integers) -> Integers:
    """Return a hash table of (index, address, size), which is valid while `keys` exists."""
    slot_count = 64
    while slot_count < 16 * len(offsets):
        slot_count *= 2
    table = np.full((slot_count, 3), -1, np.int64)
    for index in range(len(offsets) - 1):
        key = get_address(keys) + offsets[index]
        size = offsets[index + 1] - offsets[index]
        slot = _find_slot(table, key, size)
        table[slot, 0], table[slot, 1], table[slot, 2] = index, key, size
    return table


@inline_kernel_without_refcounts
def _scan_object(
    base: int, address: int, table: Integers, spans: Integers, row: int, scratch: int
) -> int:
    """Skip an object, and store the last value of each key of `table` in `spans[:, row]`."""
    for index in range(len(spans)):
        spans[index, uint64(row)] = 0
    if load_byte(address) != OPEN_BRACE:
        return -address
    address = skip_spaces(address + 1)
    if load_byte(address) == CLOSE_BRACE:
        return address + 1
    while load_byte(address) == QUOTE:
        key = address + 1
        key_end = find_special_byte(key)
        end = key_end + 1
        if load_byte(key_end) != QUOTE:
            end = skip_string(address)
            key = scratch
            key_end = _unescape_string(address, scratch) if end > 0 else scratch
        start = skip_colon(end)
        end = skip_value(start) if start > 0 else start
        if end < 0:
            return end
        index = table[_find_slot(table, key, key_end - key), 0]
        if index >= 0:
            spans[uint64(index), uint64(row)] = (start - base) << 32 | (end - base)
        address = skip_spaces(end)
        if load_byte(address) != COMMA:
            return address + 1 if load_byte(address) == CLOSE_BRACE else -address
        address = skip_spaces(address + 1)
    return -address


@inline_kernel
def _skip_separators(address: int, is_within_line: bool) -> int:
    """Skip what producers write between records, which includes the two characters `\\n`."""
    while True:
        if is_within_line and load_byte(address) == _LINE_FEED:
            return address
        if load_byte(address) in _SEPARATORS:
            address += 1
        elif load_byte(address) == BACKSLASH and load_byte(address + 1) == _N:
            address += 2
        elif truncate_word(load_word(address), 3) == BYTE_ORDER_MARK:
            address += 3
        else:
            return address


@inline_kernel
def _skip_malformed_record(address: int) -> int:
    """Return the address of the next line feed, or of the next brace that must start a record."""
    depth = 0
    while load_byte(address) != _LINE_FEED:
        byte = load_byte(address)
        depth += (byte == OPEN_BRACE) - (byte == CLOSE_BRACE)
        address += 1
        is_record_end = byte == CLOSE_BRACE and (
            depth <= 0 or load_byte(skip_spaces(address)) != COMMA
        )
        if is_record_end and load_byte(_skip_separators(address, True)) == OPEN_BRACE:
            break
    return address


@kernel
def _count_last_objects(
    address: int, stop: int, table: Integers, spans: Integers, scratch: int
) -> int:
    """Return how many valid objects with a key of `table` end the malformed text up to `stop`.

    Each is a value of a truncated record, or a record that follows it. Overwrites `spans[:, 0]`.
    """
    count = 0
    while address < stop:
        end = _scan_object(address, address, table, spans, 0, scratch)
        count = count + int(spans[:, 0].any()) if end > 0 else 0
        address = _skip_separators(max(end, address + 1), True)
    return count


@kernel
def scan_records(
    text: Bytes,
    stop: int,
    is_final: bool,
    max_skipped_count: int,
    table: Integers,
    spans: Integers,
    row_offsets: Integers,
) -> tuple[int, int, int, int]:
    """Locate the members of the records that start before `stop`, until `row_offsets` is full.

    Return (row count, skipped count, offset of the next record, offset of its error or -1).
    """
    base = get_address(text)
    limit = base + len(text) - len(PADDING)
    scratch = np.empty(len(text), np.uint8)
    probe = np.empty((len(spans), 1), np.int64)
    row = skipped_count = 0
    address = _skip_separators(base, False)
    while address < min(base + stop, limit) and row < len(row_offsets):
        end = _scan_object(base, address, table, spans, row, get_address(scratch))
        following = _skip_separators(end, True) if end > 0 else -end
        is_valid = end > 0 and load_byte(following) in (_LINE_FEED, OPEN_BRACE)
        end = following if is_valid else _skip_malformed_record(address)
        if not is_final and max(end, following) + _MAX_TOKEN_SIZE >= limit:
            break
        if is_valid:
            row_offsets[row] = address - base
            row += 1
        else:
            count = 1 + _count_last_objects(address, end, table, probe, get_address(scratch))
            if skipped_count + count > max_skipped_count:
                return row, skipped_count, address - base, following - base
            skipped_count += count
        address = _skip_separators(end, False)
    return row, skipped_count, min(address, limit) - base, -1


@kernel
def scan_objects(text: Bytes, values: Integers, table: Integers, spans: Integers) -> None:
    """Locate the members of the spans `values`. Only an object has any."""
    base = get_address(text)
    scratch = np.empty(len(text), np.uint8)
    for row, span in enumerate(values):
        address = base + (span >> 32 if span else len(text) - 1)
        _scan_object(base, address, table, spans, row, get_address(scratch))


@kernel
def split_arrays(text: Bytes, values: Integers) -> tuple[Integers, Integers, NDArray[np.bool_]]:
    """Return (list offsets, element spans, whether each of the spans `values` is an array).

    Any other value is its own element.
    """
    base = get_address(text)
    offsets = np.zeros(len(values) + 1, np.int64)
    elements = np.empty(len(values) + len(text) // 2, np.int64)
    is_array = np.empty(len(values), np.bool_)
    count = 0
    for row, span in enumerate(values):
        address = base + (span >> 32)
        is_array[row] = span != 0 and load_byte(address) == OPEN_BRACKET
        if not is_array[row]:
            elements[count] = span
            count += 1
        elif load_byte(skip_spaces(address + 1)) != CLOSE_BRACKET:
            while load_byte(address) != CLOSE_BRACKET:
                start = skip_spaces(address + 1)
                end = skip_value(start)
                elements[count] = (start - base) << 32 | (end - base)
                count += 1
                address = skip_spaces(end)
        offsets[row + 1] = count
    return offsets, elements[:count], is_array


@kernel
def copy_values(
    text: Bytes, values: Integers, is_compact: bool
) -> tuple[Bytes, Integers, Bytes, bool, bool, bool]:
    """Return the Arrow buffers of the spans `values` as text, and whether any of them is not a
    string, is an array, is an object. An absent member, `null` and `NaN` are null.

    With `is_compact`, an object has the text that `format_objects` gives to its dict.
    """
    base = get_address(text)
    capacity = 8
    for span in values:
        capacity += (span & 0xFFFFFFFF) - (span >> 32)
    bitmap = np.zeros(len(values) // 8 + 1, np.uint8)
    offsets = np.zeros(len(values) + 1, np.int64)
    data = np.empty(capacity, np.uint8)
    target = get_address(data)
    has_unquoted = has_arrays = has_objects = False
    for row, span in enumerate(values):
        later_span = values[uint64(min(row + _PREFETCH_ROW_COUNT, len(values) - 1))]
        prefetch_address(base + (later_span >> 32))
        start = base + (span >> 32)
        byte = load_byte(start) if span else _N
        if byte == QUOTE:
            target = _unescape_string(start, target)
        elif byte == OPEN_BRACE and is_compact:
            target = _compact_object(start, base + (span & 0xFFFFFFFF), target)
            has_unquoted = has_objects = True
        elif byte | 32 != _N:
            size = base + (span & 0xFFFFFFFF) - start
            copy_words(start, size, target)
            target += size
            has_unquoted = True
            has_arrays |= byte == OPEN_BRACKET
            has_objects |= byte == OPEN_BRACE
        bitmap[uint64(row >> 3)] |= (byte | 32 != _N) << (row & 7)
        offsets[uint64(row + 1)] = target - get_address(data)
    return bitmap, offsets, data, has_unquoted, has_arrays, has_objects


@kernel
def hash_members(
    text: Bytes, spans: Integers, workspace: Workspace, hashes: NDArray[np.uint32], codes: Codes
) -> bool:
    """Fill `hashes` and `codes`, and return whether all values are valid scalars.

    Column `2 * i` of `workspace` stands for `spans[i]`: adjacent columns would share a separator.
    """
    base = get_address(text)
    scratch = np.empty(len(text) + 8, np.uint8)
    separators = workspace.separators[workspace.first_token_index :]
    token_indices = np.unique(workspace.token_indices) - workspace.first_token_index
    for first in range(0, len(hashes), BLOCK_ROW_COUNT):
        block = hashes[first : first + BLOCK_ROW_COUNT]
        target = get_address(scratch)
        for token_index in token_indices:
            for row in range(len(block) if token_index >= 0 else 0):
                span = spans[uint64(token_index >> 1), uint64(first + row)]
                start = base + (span >> 32)
                end = base + (span & 0xFFFFFFFF)
                byte = load_byte(start) if span else _N
                if byte | 32 == OPEN_BRACE:  # Or a bracket.
                    return False
                if byte == QUOTE and find_special_byte(start + 1) < end - 1:
                    start, end = target, _unescape_string(start, target)
                    target = end
                else:
                    start += byte == QUOTE
                    end = start if byte | 32 == _N else end - (byte == QUOTE)
                separators[uint64(token_index), uint64(row)] = start - 1
                separators[uint64(token_index + 1), uint64(row)] = end
        if hash_block(workspace, block, codes, first)[0] < len(block):
            return False
    return True
