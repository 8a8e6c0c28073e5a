"""Decompresses a Parquet page as a whole, or in blocks of bounded size."""

from collections.abc import Iterator
from functools import partial
from typing import Any

import cramjam
import numpy as np
import pyarrow as pa

from scatterfit.core.buffers import Buffer
from scatterfit.data.formats.parquet.parquet_kernels import measure_snappy_elements
from scatterfit.data.sources.reading import FileReader
from scatterfit.kernels.arrays import Bytes

BLOCK_SIZE = 1 << 19
"""The uncompressed bytes that are produced at a time."""
DOWNLOAD_SIZE = 2 << 20

_SNAPPY_WINDOW_SIZE = 1 << 16
_SNAPPY_LITERAL_TAG = b"\xf4"
"""Followed by the literal's size minus 1 in two bytes."""


class ByteStream:
    """The concatenation of blocks, of which it holds only those that were requested."""

    closed = False

    def __init__(self, blocks: Iterator[Buffer]) -> None:
        self._blocks = blocks
        self._buffer = memoryview(b"")
        self.offset = 0

    def peek_bytes(self, size: int) -> memoryview:
        """Return the next `size` bytes, or all that remain, without consuming them."""
        parts: list[Buffer] = [self._buffer]
        missing_size = size - len(self._buffer)
        while missing_size > 0 and (block := next(self._blocks, None)) is not None:
            parts.append(block)
            missing_size -= len(block)
        if len(parts) > 1:
            self._buffer = memoryview(b"".join(parts))
        return self._buffer[:size]

    def read(self, size: int) -> memoryview:
        """Consume the next `size` bytes, or all that remain."""
        data = self.peek_bytes(size)
        self._buffer = self._buffer[size:]
        self.offset += len(data)
        return data

    def close(self) -> None:
        """Part of the file interface that pyarrow calls."""


def view_page_bytes(data: Buffer) -> Bytes:
    """Return `data` with the array type that the page kernels are compiled for."""
    return np.frombuffer(memoryview(data).toreadonly(), np.uint8)


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def decompress_page(body: Buffer, codec: str, size: int) -> memoryview:
    """`pa.decompress` does not report a shorter result, except for zstd."""
    if codec == "UNCOMPRESSED" or not size:
        return memoryview(body if size else b"")
    if codec == "SNAPPY":  # pyarrow takes twice as long.
        data: Any = np.empty(size, np.uint8)
        try:
            data = data[: cramjam.snappy.decompress_raw_into(body, data.data)]
        except cramjam.DecompressionError as error:
            raise pa.ArrowInvalid(f"a page is corrupt ({error})") from error
    elif codec == "ZSTD":
        data = pa.decompress(body, size, codec, asbytes=True)
    else:
        data = pa.CompressedInputStream(pa.py_buffer(body), codec).read(size + 1)
    if len(data) != size:
        raise pa.ArrowInvalid(f"a page has {len(data)} bytes, but its header declares {size}")
    return memoryview(data)


def download_blocks(reader: FileReader, byte_range: range) -> Iterator[Buffer]:
    for start in byte_range[::DOWNLOAD_SIZE]:
        yield reader.read_range(start, min(start + DOWNLOAD_SIZE, byte_range.stop))


def decompress_blocks(
    reader: FileReader, byte_range: range, codec: str, size: int
) -> Iterator[Buffer]:
    """Yield the uncompressed bytes of `byte_range`, of which its header declares `size`."""
    blocks = download_blocks(reader, byte_range)
    if codec == "UNCOMPRESSED":
        yield from blocks
    elif codec != "SNAPPY":
        stream = pa.CompressedInputStream(pa.PythonFile(ByteStream(blocks), "r"), codec)
        yield from iter(partial(stream.read, BLOCK_SIZE), b"")
    else:
        offset = 0
        for block in _decompress_snappy_blocks(ByteStream(blocks), size):
            offset += len(block)
            yield block
        if offset < size:
            body = reader.read_range(byte_range.start, byte_range.stop)
            yield decompress_page(body, codec, size)[offset:]


def _decompress_snappy_blocks(stream: ByteStream, total_size: int) -> Iterator[Buffer]:
    """Libraries decompress only whole messages, so each block becomes a message of its own.

    It starts with the preceding window as a literal. The blocks end early at corrupt data, or at a
    copy from before the window, which the format allows but common compressors never write.
    """
    prefix = encode_varint(total_size)
    if stream.read(len(prefix)) != prefix:
        return
    window = memoryview(b"")
    while True:
        elements = view_page_bytes(stream.peek_bytes(BLOCK_SIZE + 2 * _SNAPPY_WINDOW_SIZE))
        stored_size, size = measure_snappy_elements(elements, BLOCK_SIZE)
        if not size:
            return
        parts: list[Buffer] = [encode_varint(len(window) + size)]
        if window:
            parts += (_SNAPPY_LITERAL_TAG, (len(window) - 1).to_bytes(2, "little"), window)
        message = b"".join([*parts, stream.read(stored_size)])
        try:
            data = decompress_page(message, "SNAPPY", len(window) + size)
        except pa.ArrowInvalid:
            return
        yield data[len(window) :]
        window = data[-_SNAPPY_WINDOW_SIZE:]
