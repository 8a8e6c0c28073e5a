"""Concurrent reads of input files, which hide the latency of a request."""

import io
from bisect import bisect_right
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TYPE_CHECKING, TypeVar

from scatterfit.core.buffers import Buffer
from scatterfit.core.input_files import FileSource, InputFile

if TYPE_CHECKING:
    from _typeshed import WriteableBuffer

READ_SIZE = 8 << 20
READ_AHEAD_COUNT = 3
CONCURRENCY = 64

Item = TypeVar("Item")
Result = TypeVar("Result")


def map_ahead(
    function: Callable[[Item], Result], items: Iterable[Item], concurrency: int = CONCURRENCY
) -> Iterator[Result]:
    """Yield `function(item)` in order, computing up to `concurrency` results ahead in threads."""
    executor = ThreadPoolExecutor(concurrency)
    pending: deque[Future[Result]] = deque()
    try:
        for item in items:
            pending.append(executor.submit(function, item))
            if len(pending) == concurrency:
                yield pending.popleft().result()
        while pending:
            yield pending.popleft().result()
    finally:
        executor.shutdown(wait=False, cancel_futures=True)


class FileReader:
    """Ranged reads of one file, served from memory where a range was prefetched."""

    def __init__(self, file: InputFile, storage: FileSource) -> None:
        self.file = file
        self._storage = storage
        self._starts: list[int] = []
        self._buffers: list[Buffer] = []

    def prefetch_ranges(self, ranges: Sequence[range]) -> None:
        """Hold exactly these ascending, non-empty ranges in memory."""
        self._buffers = list(self._read_ranges(ranges, CONCURRENCY))
        self._starts = [byte_range.start for byte_range in ranges]

    def read_range(self, start: int, end: int) -> Buffer:
        """Return the bytes `start` to `end`, or as many of them as the file has."""
        end = min(end, self.file.size)
        if start >= end:
            return b""
        index = bisect_right(self._starts, start) - 1
        if index >= 0 and end <= self._starts[index] + len(self._buffers[index]):
            return memoryview(self._buffers[index])[start - self._starts[index] :][: end - start]
        return self._storage.read_file(self.file, start, end)

    def read_file(self, file: InputFile, start: int, end: int) -> Buffer:
        """Act as the `FileSource` of this one file."""
        return self.read_range(start, end)

    def open_stream(self, start: int = 0) -> "io.BufferedReader[_BufferStream]":
        """Return a stream from offset `start` to the end of the file, which reads ahead."""
        offsets = range(start, self.file.size, READ_SIZE)
        ranges = [range(offset, offset + READ_SIZE) for offset in offsets]
        return io.BufferedReader(_BufferStream(self._read_ranges(ranges, READ_AHEAD_COUNT)))

    def _read_ranges(self, ranges: Sequence[range], concurrency: int) -> Iterator[Buffer]:
        def read_one(byte_range: range) -> Buffer:
            return self.read_range(byte_range.start, byte_range.stop)

        return (
            map_ahead(read_one, ranges, concurrency) if len(ranges) > 1 else map(read_one, ranges)
        )


def create_reader(file: InputFile, storage: FileSource, max_prefetch_size: int) -> FileReader:
    """Return a reader that holds the whole file if it has at most `max_prefetch_size` bytes."""
    reader = FileReader(file, storage)
    if 0 < file.size <= max_prefetch_size:
        reader.prefetch_ranges([range(file.size)])
    return reader


class _BufferStream(io.RawIOBase):
    """The concatenation of non-empty buffers."""

    def __init__(self, buffers: Iterator[Buffer]) -> None:
        self._buffers = buffers
        self._remainder = memoryview(b"")

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: "WriteableBuffer") -> int:
        source = self._remainder or memoryview(next(self._buffers, b""))
        view = memoryview(buffer)
        size = min(len(view), len(source))
        view[:size] = source[:size]
        self._remainder = source[size:]
        return size
