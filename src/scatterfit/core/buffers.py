"""Byte sequences that are passed without copying."""

import struct
from collections.abc import Sequence
from itertools import accumulate, pairwise

Buffer = bytes | bytearray | memoryview

PART_HEADER_SIZE = struct.calcsize("<Q")


def encode_part_sizes(parts: Sequence[Buffer]) -> bytes:
    sizes = [memoryview(part).nbytes for part in parts]
    return struct.pack(f"<{1 + len(sizes)}Q", len(sizes), *sizes)


def join_parts(parts: Sequence[Buffer]) -> bytes:
    """Return the count and the sizes of `parts`, and then their bytes."""
    return b"".join([encode_part_sizes(parts), *parts])


def split_parts(data: Buffer) -> list[Buffer]:
    """Return views of the parts that `join_parts` has joined."""
    (count,) = struct.unpack_from("<Q", data)
    sizes = struct.unpack_from(f"<{count}Q", data, offset=PART_HEADER_SIZE)
    view = memoryview(data)
    offsets = accumulate(sizes, initial=PART_HEADER_SIZE * (1 + count))
    return [view[start:end] for start, end in pairwise(offsets)]
