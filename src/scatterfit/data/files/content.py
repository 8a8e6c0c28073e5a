"""The uncompressed bytes of a file or a pipe, which every format decodes."""

import math
from collections import deque
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import partial
from itertools import chain
from typing import NamedTuple

from scatterfit.core.buffers import Buffer
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.data.files.compression import decompress_blocks, detect_compression
from scatterfit.data.files.reading import FileReader, ReadAhead
from scatterfit.errors import InvalidInputError

FIRST_READ_SIZE = 128 << 10
"""The first request for a file, from which its format follows."""
WHOLE_FILE_SIZE = 2 << 20
"""Up to this size, the first request is the only one."""
READ_SIZE = 12 << 20
"""The most bytes of one request in a sequential read."""
READ_AHEAD_SIZE = READ_SIZE + 1
"""Two requests at a time fill a worker's link."""
OVERLAP_SIZE = 4096
"""A block of a plain file extends this far into the next, which usually completes its last row."""
DECOMPRESSED_BLOCK_SIZE = 4 << 20
EXPANSION_SAMPLE_SIZE = 1 << 20
MAX_EXPANSION = 256


class Block(NamedTuple):
    """Uncompressed bytes. A block starts at or before the end of the previous one."""

    offset: int
    data: Buffer


class StoredBlocks:
    """The bytes of a file from an offset, downloaded ahead as far as `prefetch_until` allows."""

    def __init__(self, reader: FileReader, start: int, overlap_size: int = 0) -> None:
        self._reader = reader
        self._overlap_size = overlap_size
        self._scheduled_end = start
        self._downloads = ReadAhead[Block](READ_AHEAD_SIZE)

    def prefetch_until(self, end: int) -> None:
        """Schedule the bytes up to `end`, in the fewest equal requests."""
        start = self._scheduled_end
        size = min(end, self._reader.file.size) - start
        count = math.ceil(size / READ_SIZE)
        for index in range(count):
            first, last = (start + size * (index + shift) // count for shift in (0, 1))
            self._downloads.add_call(last - first, partial(self._read_block, first, last))
            self._scheduled_end = last

    def iterate_blocks(self) -> Iterator[Block]:
        """Yield the blocks. Beyond the scheduled ones, each is twice as large as the previous."""
        size = FIRST_READ_SIZE
        while self._downloads or self._scheduled_end < self._reader.file.size:
            if not self._downloads:
                self.prefetch_until(self._scheduled_end + size)
                size = min(2 * size, READ_SIZE)
            yield self._downloads.take_result()

    def _read_block(self, start: int, end: int) -> Block:
        return Block(start, self._reader.read_range(start, end + self._overlap_size))


class PlainContent:
    """A file that is not compressed as a whole, and so has random access."""

    def __init__(self, reader: FileReader) -> None:
        self.reader = reader
        self.name = reader.file.name

    def read_head(self, size: int) -> bytes:
        """Return the first `size` bytes, or all."""
        return bytes(self.reader.read_range(0, size))


class SequentialContent:
    """A compressed file or a pipe, which can be decoded only from its start."""

    def __init__(
        self, file: InputFile, blocks: Iterable[Buffer], stored: StoredBlocks | None = None
    ) -> None:
        self.file = file
        self.name = file.name
        self._stored = stored
        self._head_pieces: deque[Buffer] = deque()
        self._pieces = decompress_blocks(blocks, file.name)

    def read_head(self, size: int) -> bytes:
        """Return the first `size` bytes, or all. Call this before `iterate_blocks`."""
        pieces = self._head_pieces
        while sum(map(len, pieces)) < size and (piece := next(self._pieces, None)):
            pieces.append(piece)
        return b"".join(pieces)[:size]

    def prefetch_until(self, end: int) -> None:
        """Download ahead up to the stored offset `end`."""
        if self._stored is not None:
            self._stored.prefetch_until(end)

    def iterate_blocks(self) -> Iterator[Block]:
        """Yield all content, once."""
        offset = size = 0
        pieces: list[Buffer] = []
        head_pieces = (self._head_pieces.popleft() for _ in range(len(self._head_pieces)))
        for piece in chain(head_pieces, self._pieces):
            pieces.append(piece)
            size += len(piece)
            if size >= DECOMPRESSED_BLOCK_SIZE:
                yield Block(offset, b"".join(pieces))
                offset += size
                size = 0
                pieces = []
        if size:
            yield Block(offset, b"".join(pieces))


Content = PlainContent | SequentialContent


def read_head(file: InputFile, source: FileSource) -> FileReader:
    """Return a reader that holds the first bytes of `file`, after one request."""
    size = file.size if file.size <= WHOLE_FILE_SIZE else FIRST_READ_SIZE
    return FileReader(file, source).prefetch_ranges([range(size)])


def open_content(reader: FileReader) -> Content:
    """Return the content of the file of which `read_head` has returned `reader`."""
    file = reader.file
    head = reader.read_range(0, file.size if file.size <= WHOLE_FILE_SIZE else FIRST_READ_SIZE)
    if detect_compression(head) is None:
        return PlainContent(reader)
    stored = StoredBlocks(reader, len(head))
    blocks = chain([head], (block.data for block in stored.iterate_blocks()))
    return SequentialContent(file, blocks, stored)


def estimate_expansion(reader: FileReader) -> float:
    """Return the uncompressed bytes per stored byte at the start of a compressed file."""
    prefix = reader.read_range(0, EXPANSION_SAMPLE_SIZE)
    size = 0
    with suppress(InvalidInputError):  # The prefix is a truncated file.
        for piece in decompress_blocks([prefix], reader.file.name):
            size += len(piece)
            if size > MAX_EXPANSION * len(prefix):
                break
    return max(size, 1) / len(prefix)
