"""The uncompressed bytes of a file or a pipe, which every format decodes."""

import math
import sys
import threading
from collections import deque
from collections.abc import Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import chain, pairwise, starmap
from typing import ClassVar, NamedTuple
from weakref import WeakKeyDictionary

from scatterfit.core.buffers import Buffer
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.data.sources.compression import (
    Piece,
    decompress_blocks,
    detect_compression,
    get_large_window_size,
)
from scatterfit.data.sources.reading import CONCURRENCY, FileReader

FIRST_READ_SIZE = 128 << 10
"""The first request for a file, from which its format follows."""
TAIL_SIZE = 64 << 10
"""The first request for a Parquet footer of unknown size."""
HEAD_SIZE = 1 << 20
"""The uncompressed bytes at the start of a file that determine its schema."""
WHOLE_FILE_SIZE = 2 << 20
"""Up to this size, the first request is the only one."""
READ_SIZE = 16 << 20
"""The most bytes of one request in a sequential read."""
READ_AHEAD_SIZE = 2 * READ_SIZE + 1
"""Three requests: the first of the next file, and two that fill a worker's link."""
OVERLAP_SIZE = 4096
"""Consecutive blocks share this many bytes, so that a row seldom has to be joined from two."""
DECOMPRESSED_BLOCK_SIZE = 4 << 20


class Block(NamedTuple):
    """Uncompressed bytes. A block starts at or before the end of the previous one."""

    offset: int
    data: Buffer
    is_final: bool = False
    """Whether the content is known to end with this block."""


class StoredBlocks:
    """The bytes of a file from an offset, downloaded ahead as far as `prefetch_until` allows.

    All instances share the process's link, and so share `READ_AHEAD_SIZE`. Each one downloads its
    next block, and the oldest ones get the rest. So the downloads continue across a file's end.
    """

    _instances: ClassVar["WeakKeyDictionary[StoredBlocks, None]"] = WeakKeyDictionary()
    _lock = threading.Lock()

    def __init__(self, reader: FileReader, start: int) -> None:
        self._reader = reader
        self._scheduled_end = start
        self._read_ahead_size = READ_AHEAD_SIZE
        self._executor = ThreadPoolExecutor(CONCURRENCY)
        self._waiting: deque[range] = deque()
        self._started: deque[tuple[int, Future[Block]]] = deque()
        with self._lock:
            self._instances[self] = None

    def prefetch_until(self, end: int) -> None:
        """Schedule the bytes up to `end`, in the fewest equal requests."""
        start = self._scheduled_end
        size = min(end, self._reader.file.size) - start
        if size > 0:
            count = math.ceil(size / READ_SIZE)
            bounds = (start + size * index // count for index in range(count + 1))
            self._scheduled_end += size
            with self._lock:
                self._waiting += starmap(range, pairwise(bounds))
                self._start_downloads()

    def extend_read_ahead(self, size: int) -> None:
        """Download the scheduled blocks until all instances together hold `size` bytes."""
        with self._lock:
            self._read_ahead_size = max(self._read_ahead_size, size)
            self._start_downloads()

    def peek_data(self) -> Buffer:
        """Return the bytes of the next block, which must be scheduled, without consuming it."""
        return self._started[0][1].result().data

    def iterate_data(self, offset: int) -> Iterator[Buffer]:
        """Yield the bytes of the blocks, the first of which starts at `offset`, without overlap."""
        for block in self.iterate_blocks():
            yield memoryview(block.data)[offset - block.offset :]
            offset = block.offset + len(block.data)

    def iterate_blocks(self) -> Iterator[Block]:
        """Yield the blocks. Beyond the scheduled ones, each is twice as large as the previous."""
        size = FIRST_READ_SIZE
        while self._started or self._scheduled_end < self._reader.file.size:
            if not self._started:
                self.prefetch_until(self._scheduled_end + size)
                size = min(2 * size, READ_SIZE)
            yield self._take_download().result()

    def _take_download(self) -> Future[Block]:
        with self._lock:
            _, download = self._started.popleft()
            self._start_downloads()
        return download

    def _start_downloads(self) -> None:
        """The caller holds `_lock`."""
        if self._waiting and not self._started:
            self._start_download()
        instances = list(self._instances)
        started_size = sum(size for blocks in instances for size, _ in blocks._started)
        for blocks in instances:
            while blocks._waiting and started_size < blocks._read_ahead_size:
                started_size += blocks._start_download()

    def _start_download(self) -> int:
        """Return the bytes of the block."""
        offsets = self._waiting.popleft()
        if self._reader.file.size > WHOLE_FILE_SIZE:
            download = self._executor.submit(_read_block, self._reader, offsets)
        else:  # The file is in memory, and needs no thread.
            download = Future[Block]()
            download.set_result(_read_block(self._reader, offsets))
        self._started.append((len(offsets), download))
        return len(offsets)


def _read_block(reader: FileReader, offsets: range) -> Block:
    end = offsets.stop + OVERLAP_SIZE
    return Block(offsets.start, reader.read_range(offsets.start, end), end >= reader.file.size)


class PlainContent:
    """A file that is not compressed as a whole, and so has random access."""

    def __init__(
        self, reader: FileReader, stored: StoredBlocks | None = None, is_parquet: bool = False
    ) -> None:
        self.is_parquet = is_parquet
        """Whether the file's name and end have shown its format, so that its head is not read."""
        self.reader = reader
        self.stored = stored
        """The blocks from offset 0, if their download has begun."""
        self.file = reader.file
        self.name = reader.file.name

    def read_head(self, size: int) -> bytes:
        """Return the first `size` bytes, or all."""
        return bytes(self.reader.read_range(0, size))


class SequentialContent:
    """A compressed file or a pipe, which can be decoded only from its start."""

    def __init__(
        self,
        file: InputFile,
        blocks: Iterable[Buffer],
        stored: StoredBlocks | None = None,
        window_size: int = 0,
    ) -> None:
        self.file = file
        self.window_size = window_size
        self.name = file.name
        self._stored = stored
        self._head_pieces: deque[Buffer] = deque()
        self._checkpoints = deque([(0, 0)])
        """The stored and the uncompressed offset of the end of each recent piece."""
        self._pieces = _record_checkpoints(decompress_blocks(blocks, file.name), self._checkpoints)

    def read_head(self, size: int) -> bytes:
        """Return the first `size` bytes, or all. Call this before `iterate_blocks`."""
        pieces = self._head_pieces
        while sum(map(len, pieces)) < size and (piece := next(self._pieces, None)):
            pieces.append(piece)
        return b"".join(piece[:size] for piece in pieces)[:size]

    def estimate_expansion(self) -> float:
        """Return the uncompressed bytes per stored byte of what has been decoded."""
        stored_end, end = self._checkpoints[-1]
        return end / stored_end if end else 1

    def extend_read_ahead(self, size: int) -> None:
        """See `StoredBlocks`."""
        if self._stored is not None:
            self._stored.extend_read_ahead(size)

    def prefetch_until(self, end: int) -> None:
        """Download ahead somewhat past the stored offset `end`, to complete its block."""
        if self._stored is not None:
            self._stored.prefetch_until(end + min(end // 4, DECOMPRESSED_BLOCK_SIZE))

    def locate_offset(self, stored_offset: int) -> int:
        """Return the uncompressed offset that decoding has at `stored_offset`, which must ascend.

        The result is `sys.maxsize` while that is beyond all content that has been decoded.
        """
        checkpoints = self._checkpoints
        while len(checkpoints) > 1 and checkpoints[1][0] < stored_offset:
            checkpoints.popleft()
        stored_start, start = checkpoints[0]
        if stored_offset <= stored_start:
            return start
        if len(checkpoints) == 1:
            return sys.maxsize
        stored_end, end = checkpoints[1]
        return end - (stored_end - stored_offset) * (end - start) // (stored_end - stored_start)

    def iterate_blocks(self, overlap_size: int = 0, starts_small: bool = False) -> Iterator[Block]:
        """Yield all content, once. A block repeats up to `overlap_size` bytes of the previous.

        With `starts_small`, the first blocks double in size, which suits a short read.
        """
        offset = size = 0
        pieces: list[Buffer] = [b""]
        head_pieces = (self._head_pieces.popleft() for _ in range(len(self._head_pieces)))
        for piece in chain(head_pieces, self._pieces):
            pieces.append(piece)
            size += len(piece)
            if size >= DECOMPRESSED_BLOCK_SIZE or (starts_small and size >= offset):
                block = Block(offset - len(pieces[0]), b"".join(pieces))
                pieces = [block.data[max(0, len(block.data) - overlap_size) :]]
                offset += size
                size = 0
                yield block
        if size:
            yield Block(offset - len(pieces[0]), b"".join(pieces), is_final=True)


def _record_checkpoints(
    pieces: Iterable[Piece], checkpoints: deque[tuple[int, int]]
) -> Iterator[Buffer]:
    for data, stored_end in pieces:
        checkpoints.append((stored_end, checkpoints[-1][1] + len(data)))
        yield data


Content = PlainContent | SequentialContent


def read_head(file: InputFile, source: FileSource) -> FileReader:
    """Return a reader that holds the first bytes of `file`, after one request."""
    size = file.size if file.size <= WHOLE_FILE_SIZE else FIRST_READ_SIZE
    return FileReader(file, source, source.read_file(file, 0, size) if size else b"")


def read_parquet_tail(file: InputFile, source: FileSource) -> PlainContent | None:
    """Return the content of a Parquet file after one request, or None if it ends otherwise."""
    start = max(0, file.size - TAIL_SIZE)
    tail = source.read_file(file, start, file.size)
    if bytes(tail[-4:]) != b"PAR1":
        return None
    return PlainContent(FileReader(file, source, tail, start), is_parquet=True)


def open_content(reader: FileReader) -> Content:
    """Return the content of the file of which `read_head` has returned `reader`."""
    file = reader.file
    head = reader.read_range(0, file.size if file.size <= WHOLE_FILE_SIZE else FIRST_READ_SIZE)
    if detect_compression(head) is None:
        return PlainContent(reader)
    stored = StoredBlocks(reader, len(head))
    blocks = chain([head], stored.iterate_data(len(head)))
    return SequentialContent(file, blocks, stored, get_large_window_size(head))


def stream_content(file: InputFile, source: FileSource, end: int) -> Content:
    """Return the content of a file that is read from 0 to `end`, with no request for its head."""
    stored = StoredBlocks(FileReader(file, source), 0)
    stored.prefetch_until(end)
    data = stored.peek_data()
    if detect_compression(data) is None:
        return PlainContent(FileReader(file, source, bytes(data[:HEAD_SIZE])), stored)
    return SequentialContent(file, stored.iterate_data(0), stored, get_large_window_size(data))
