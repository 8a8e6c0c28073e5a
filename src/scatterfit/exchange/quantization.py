"""The kernels of the quantized block format, which `docs/reference/encoding.md` specifies.

A *field* is one scalar column or one vector. `fields` has a row (kind, first column, width,
mantissa bit count) for each. A magnitude `x`, relative to its field's maximum, is coded by the
exponent and up to 3 mantissa bits of the float32 `1 + x`. That scale is linear near 0 and
logarithmic above, and adding a uniform dither to the discarded bits rounds without bias.
"""

import numpy as np
from numpy.typing import NDArray

from scatterfit.exchange.columns import Kind
from scatterfit.kernels.arithmetic import hash_counter, prefetch_row
from scatterfit.kernels.arrays import Bytes, Floats, Indices
from scatterfit.kernels.decorators import inline_kernel, kernel
from scatterfit.kernels.transposition import gather_four_columns
from scatterfit.kernels.vector import LANE_COUNT, load_vector, store_vector

Fields = NDArray[np.int64]

TILE_SIZE = 128
"""The entries whose rows stay in the L1 cache while a kernel iterates over the columns."""
LONG_GAP = 255
SIGNED = int(Kind.SIGNED)
VECTOR = int(Kind.VECTOR)
ONE_BITS = 0x3F800000
INFINITY_BITS = 0x7F800000
MIN_MAXIMUM_BITS = 0x20000000
MAX_DITHER = 2**20 - 1


@inline_kernel
def compute_dither(seed: int, counter: int) -> np.uint32:
    """Return 20 pseudorandom bits, or the midpoint of their range if `seed` is 0."""
    return hash_counter(seed, counter) if seed else np.uint32(MAX_DITHER // 2)


@inline_kernel
def _get_max_code(kind: int, mantissa_bit_count: int) -> int:
    """The sign of a `SIGNED` value is the next higher bit."""
    return ((16 if kind == SIGNED else 32) << mantissa_bit_count) - 1


@inline_kernel
def _decode_magnitude(code: int, mantissa_bit_count: int) -> np.float32:
    bits = np.uint32((code << (23 - mantissa_bit_count & 31)) + ONE_BITS)
    return bits.view(np.float32) - np.float32(1)


@inline_kernel
def _encode_magnitude(
    magnitude: np.float32, dither: np.uint32, max_code: int, mantissa_bit_count: int
) -> int:
    bits = int(np.float32(magnitude + np.float32(1)).view(np.int32))
    bits += (int(dither) << (3 - mantissa_bit_count & 31)) - ONE_BITS
    return min(int(np.int32(bits)) >> (23 - mantissa_bit_count & 31), max_code)


@inline_kernel
def _compute_unit(maximum_bits: int, max_code: int, mantissa_bit_count: int) -> np.float32:
    maximum = np.uint32(maximum_bits << 16).view(np.float32)
    return maximum / _decode_magnitude(max_code, mantissa_bit_count)


@kernel
def encode_gaps(indices: Indices, output: Bytes) -> int:
    """Write the number of skipped rows before each ascending index, and return the size."""
    size = next_index = 0
    for entry in range(len(indices)):
        gap = indices[entry] - next_index
        next_index += gap + 1
        while gap >= LONG_GAP:
            output[size] = LONG_GAP
            size = size + 1
            gap = gap - LONG_GAP
        output[size] = gap
        size += 1
    return size


@kernel
def decode_gaps(gaps: Bytes, indices: Indices) -> int:
    """Fill the start of `indices`, which is as long as `gaps`, and return the index count."""
    count = index = 0
    for position in range(len(gaps)):
        index += gaps[position]
        indices[count] = index
        count += gaps[position] != LONG_GAP
        index += gaps[position] != LONG_GAP
    return count


@inline_kernel
def _find_maximum_bits(values: Floats) -> int:
    """Return the upper 16 bits of the largest magnitude, rounded up. Larger for a NaN."""
    value_bits = values.view(np.int32)
    maximum = np.int32(MIN_MAXIMUM_BITS)
    for index in range(len(value_bits)):
        maximum = max(maximum, np.int32(value_bits[index] & 0x7FFFFFFF))
    return (int(maximum) + 0xFFFF) >> 16


@kernel
def quantize_columns(
    columns: Floats, fields: Fields, bit_count: int, seed: int, maxima: Bytes, planes: Bytes
) -> bool:
    """Fill `maxima` and `planes`, which must be 0. Return whether all values are finite.

    `columns` is the transposed block, so that every loop over the entries is vectorized.
    """
    entry_count = columns.shape[1]
    plane = 0
    factors = np.empty(entry_count, np.float32)
    midpoint = np.float32(((1 << bit_count) - 1) / 2)
    for field in range(len(fields)):
        kind = fields[field, 0]
        first = fields[field, 1]
        width = fields[field, 2]
        mantissa_bit_count = fields[field, 3]
        maximum_bits = 0
        for column in range(first, first + width):
            maximum_bits = max(maximum_bits, _find_maximum_bits(columns[column]))
        if maximum_bits >= INFINITY_BITS >> 16:
            return False
        maxima[2 * field] = maximum_bits
        maxima[2 * field + 1] = maximum_bits >> 8
        max_code = _get_max_code(kind, mantissa_bit_count)
        unit = _compute_unit(maximum_bits, max_code, mantissa_bit_count)
        factor = np.float32(1) / unit
        values = columns[first]
        codes = planes[plane]
        plane += 1
        if kind != VECTOR:
            sign_flag = (max_code + 1) * (kind == SIGNED)
            for entry in range(entry_count):
                value = values[entry] * factor
                magnitude = abs(value) if kind == SIGNED else max(value, np.float32(0))
                dither = compute_dither(seed, first * entry_count + entry)
                code = _encode_magnitude(magnitude, dither, max_code, mantissa_bit_count)
                codes[entry] = code | (sign_flag if value < 0 else 0)
            continue
        for lane in range(width):
            values = columns[first + lane]
            for entry in range(entry_count):
                factors[entry] = max(factors[entry] if lane else np.float32(0), abs(values[entry]))
        for entry in range(entry_count):
            magnitude = factors[entry] * factor
            code = _encode_magnitude(magnitude, np.uint32(MAX_DITHER), max_code, mantissa_bit_count)
            codes[entry] = code
            factors[entry] = midpoint / (_decode_magnitude(max(code, 1), mantissa_bit_count) * unit)
        for lane in range(width):
            values = columns[first + lane]
            codes = planes[plane + (lane * bit_count >> 3)]
            for entry in range(entry_count):
                dither = compute_dither(seed, (first + lane) * entry_count + entry)
                level = values[entry] * factors[entry] + midpoint
                level += np.float32(np.int32(dither)) * np.float32(1 / (MAX_DITHER + 1))
                code = int(np.int32(min(level, midpoint + midpoint)))
                codes[entry] |= code << (lane * bit_count & 7)
        plane += width * bit_count + 7 >> 3
    return True


@inline_kernel
def _round_mantissa(value: np.float32, cleared_bit_count: int) -> np.float32:
    if not cleared_bit_count:
        return value
    bits = np.float32(value).view(np.int32) + (1 << cleared_bit_count - 1)
    return np.int32(bits & -(1 << cleared_bit_count)).view(np.float32)


@inline_kernel
def _prefetch_share(table: Floats, indices: Indices, column: int, share: int) -> None:
    """Prefetch `share` rows after each column, so that memory and arithmetic overlap."""
    for entry in range(column * share, min((column + 1) * share, len(indices))):
        prefetch_row(table, indices[entry])


@inline_kernel
def _decode_tile(
    fields: Fields, bit_count: int, maxima: Bytes, planes: Bytes, start: int, columns: Floats
) -> None:
    """Fill `columns` with the transposed entries from `start` on, as far as there are any."""
    entry_count = min(TILE_SIZE, planes.shape[1] - start)
    mask = (1 << bit_count) - 1
    midpoint = np.float32(mask / 2)
    plane = 0
    for field in range(len(fields)):
        kind = fields[field, 0]
        first = fields[field, 1]
        width = fields[field, 2]
        mantissa_bit_count = fields[field, 3]
        max_code = _get_max_code(kind, mantissa_bit_count)
        maximum_bits = maxima[2 * field] + 256 * maxima[2 * field + 1]
        unit = _compute_unit(maximum_bits, max_code, mantissa_bit_count)
        codes = planes[plane, start:]
        plane += 1
        steps = columns[-1 if kind == VECTOR else first]
        for entry in range(entry_count):
            magnitude = _decode_magnitude(codes[entry] & max_code, mantissa_bit_count) * unit
            steps[entry] = -magnitude if codes[entry] > max_code else magnitude
        if kind != VECTOR:
            continue
        for entry in range(entry_count):
            steps[entry] /= midpoint
        for lane in range(width):
            codes = planes[plane + (lane * bit_count >> 3), start:]
            shift = lane * bit_count & 7
            values = columns[first + lane]
            for entry in range(entry_count):
                level = np.float32(np.uint8(codes[entry] >> shift & mask)) - midpoint
                values[entry] = level * steps[entry]
        plane += width * bit_count + 7 >> 3


@kernel
def add_quantized_rows(
    table: Floats,
    indices: Indices,
    fields: Fields,
    bit_count: int,
    maxima: Bytes,
    planes: Bytes,
    cleared_bit_count: int,
) -> None:
    """Add the decoded entries to `table[indices]`, and round off `cleared_bit_count` bits."""
    column_count = fields[-1, 1] + fields[-1, 2]
    columns = np.empty((column_count + 1, TILE_SIZE), np.float32)  # The last has a vector's steps.
    share = TILE_SIZE // column_count + 1
    for start in range(0, len(indices), TILE_SIZE):
        tile = indices[start : start + TILE_SIZE]
        next_tile = indices[start + TILE_SIZE : start + 2 * TILE_SIZE]
        _decode_tile(fields, bit_count, maxima, planes, start, columns)
        has_vectors = len(tile) == TILE_SIZE and not cleared_bit_count
        vector_end = column_count & -LANE_COUNT if has_vectors else 0
        for column in range(0, vector_end, LANE_COUNT):
            for entry in range(0, TILE_SIZE, 4):
                rows = gather_four_columns(columns, column, entry)
                for offset in range(4):
                    index = tile[entry + offset]
                    store_vector(
                        table, index, column, load_vector(table, index, column) + rows[offset]
                    )
                    if entry + offset < len(next_tile):
                        prefetch_row(table, next_tile[entry + offset])
        for column in range(np.uint32(vector_end), np.uint32(column_count)):
            for entry in range(len(tile)):
                total = table[tile[entry], column] + columns[column, entry]
                table[tile[entry], column] = _round_mantissa(total, cleared_bit_count)
            if not vector_end:
                _prefetch_share(table, next_tile, column, share)
