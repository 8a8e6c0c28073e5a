"""Decodes consecutive pages of dictionary indices in one call. It accepts any bytes.

Writers end a page after 20,000 rows, and Python needs as long for a page as a kernel does for its
rows. This covers only the usual pages. It stops at any other, or at an invalid one, for which
`PageDecoder` has the general code and the error.
"""

import numpy as np

from scatterfit.data.formats.parquet.parquet_kernels import (
    ABSENT,
    ALL_PRESENT,
    DATA_PAGE,
    DATA_PAGE_V2,
    FIELD_COUNT,
    PLAIN_DICTIONARY,
    RLE,
    RLE_DICTIONARY,
    decode_indices,
    parse_header,
)
from scatterfit.kernels.arrays import Bytes, Indices
from scatterfit.kernels.decorators import kernel
from scatterfit.kernels.intrinsics import copy_bytes, load_byte, load_uint32, store_byte

MAX_PAGE_SIZE = 1 << 18
"""The uncompressed bytes of the buffer that a call decompresses into."""


@kernel
def decode_pages(
    data: Bytes,
    is_snappy: bool,
    is_optional: bool,
    buffer: Bytes,
    entry_count: int,
    first_index: int,
    output: Indices,
) -> tuple[int, int]:
    """Like `decode_indices` for the whole pages at the start of `data` that fit in `output`.

    Return their rows and their stored bytes. The pages are uncompressed unless `is_snappy`.
    `buffer` is overwritten, although its type is read-only like that of `data`.
    """
    fields = np.empty((2, FIELD_COUNT), np.int64)
    header, details = fields[0], fields[1]
    state = np.empty(4, np.int64)
    row_count = offset = 0
    while row_count < len(output):
        header_size = parse_header(data[offset:], fields)
        page_type, size, stored_size, checksum = header[1], header[2], header[3], header[4]
        start = offset + header_size
        is_usual = header_size > 0 and checksum == ABSENT and 0 < size <= len(buffer)
        if not (is_usual and 0 <= stored_size <= len(data) - start):
            break
        count = details[1]
        if page_type == DATA_PAGE and header[5] != ABSENT and details[3] == RLE:
            encoding, level_size, is_compressed = details[2], 0, is_snappy
        elif page_type == DATA_PAGE_V2 and header[8] != ABSENT and details[6] == 0:
            encoding, level_size, is_compressed = (
                details[4],
                details[5],
                is_snappy and details[7] != 0,
            )
        else:
            break
        is_usual = encoding in (PLAIN_DICTIONARY, RLE_DICTIONARY)
        is_usual &= 0 < count <= len(output) - row_count
        if not (is_usual and 0 <= level_size < min(size, stored_size)):
            break
        levels = data[start : start + level_size]
        values = data[start + level_size : start + stored_size]
        if is_compressed:
            if not decompress_snappy(values, buffer[: size - level_size]):
                break
            values = buffer[: size - level_size]
        if page_type == DATA_PAGE and is_optional:
            level_end = 4 + load_uint32(np.int64(values.ctypes.data)) if len(values) >= 4 else 4
            if level_end > len(values):
                break
            levels = values[4:level_end]
            values = values[level_end:]
        state[:] = 0
        levels = levels if is_optional else ALL_PRESENT
        rows = output[row_count : row_count + count]
        if not decode_indices(levels, values, False, entry_count, first_index, state, rows):
            break
        row_count += count
        offset = start + stored_size
    return row_count, offset


@kernel
def decompress_snappy(data: Bytes, output: Bytes) -> bool:
    """Return whether `data` is a Snappy message of exactly the size of `output`, and fill that.

    A kernel cannot call the library, and returning to Python for each compressed page makes the
    whole reader 10% to 17% slower: see journal/negative-sampling.md. Bit-packed indices hardly
    compress, so nearly all bytes are in long literals.
    """
    source = int(np.int64(data.ctypes.data))
    source_end = source + len(data)
    target = target_start = int(np.int64(output.ctypes.data))
    target_end = target + len(output)
    size = len(output)
    while size >= 128:  # The message starts with this size as a varint.
        if source == source_end or load_byte(source) != size & 127 | 128:
            return False
        source += 1
        size >>= 7
    if source == source_end or load_byte(source) != size:
        return False
    source += 1
    while source < source_end:
        length, kind = divmod(load_byte(source), 4)
        operand_size = 1 << kind - 1 if kind else max(0, length - 59)
        source += 1 + operand_size
        if source > source_end:
            return False
        operand = 0
        for index in range(operand_size):
            operand |= load_byte(source - operand_size + index) << 8 * index
        if kind == 0:
            length = 1 + (operand if operand_size else length)
            if length > min(source_end - source, target_end - target):
                return False
            copy_bytes(target, source, length)
            source += length
        else:
            distance = operand | length >> 3 << 8 if kind == 1 else operand
            length = 4 + (length & 7) if kind == 1 else 1 + length
            if not 0 < distance <= target - target_start or length > target_end - target:
                return False
            for address in range(target, target + length):  # The copy may overlap its source.
                store_byte(address, load_byte(address - distance))
        target += length
    return target == target_end
