"""Concurrent reads of input files, which hide the latency of a request."""

from bisect import bisect_right
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from typing import Generic, TypeVar

from scatterfit.core.buffers import Buffer
from scatterfit.core.input_files import FileSource, InputFile

CONCURRENCY = 32

Item = TypeVar("Item")
Result = TypeVar("Result")


class ReadAhead(Generic[Result]):
    """A queue of calls that run in threads before their results are taken, in order.

    A call starts while the untaken ones before it have less than `max_size` bytes in total.
    """

    def __init__(self, max_size: float, max_count: int = CONCURRENCY) -> None:
        self._free_size = max_size
        self._max_count = max_count
        self._executor = ThreadPoolExecutor(max_count)
        self._waiting: deque[tuple[float, Callable[[], Result]]] = deque()
        self._started: deque[tuple[float, Future[Result]]] = deque()

    def __len__(self) -> int:
        return len(self._waiting) + len(self._started)

    def add_call(self, size: float, function: Callable[[], Result]) -> None:
        """Append a call whose result takes `size` bytes."""
        self._waiting.append((size, function))
        self._start_calls()

    def take_result(self) -> Result:
        """Remove the first call, and return its result or raise its exception."""
        if not self._started:
            return self._waiting.popleft()[1]()
        size, future = self._started.popleft()
        self._free_size += size
        self._start_calls()
        return future.result()

    def list_started(self) -> list[Future[Result]]:
        """Return the first calls, which are running or done."""
        return [future for _, future in self._started]

    def _start_calls(self) -> None:
        while self._waiting and self._free_size > 0 and len(self._started) < self._max_count:
            size, function = self._waiting.popleft()
            self._free_size -= size
            self._started.append((size, self._executor.submit(function)))


def map_ahead(
    function: Callable[[Item], Result], items: Iterable[Item], concurrency: int = CONCURRENCY
) -> Iterator[Result]:
    """Yield `function(item)` in order, computing up to `concurrency` results ahead in threads."""
    calls = ReadAhead[Result](max_size=1, max_count=concurrency)
    for item in items:
        calls.add_call(0, partial(function, item))
    while calls:
        yield calls.take_result()


class FileReader:
    """Ranged reads of one file, served from memory where a range was prefetched."""

    def __init__(
        self, file: InputFile, storage: FileSource, head: Buffer = b"", offset: int = 0
    ) -> None:
        """`head` has the bytes from `offset` that are already in memory."""
        self.file = file
        self._storage = storage
        self._starts = [offset]
        self._buffers = [head]

    def prefetch_ranges(self, ranges: Sequence[range]) -> "FileReader":
        """Return a reader that also holds these ascending, non-empty ranges in memory."""

        def read_one(byte_range: range) -> Buffer:
            return self.read_range(byte_range.start, byte_range.stop)

        reader = FileReader(self.file, self)
        reader._buffers = list((map_ahead if len(ranges) > 1 else map)(read_one, ranges))
        reader._starts = [byte_range.start for byte_range in ranges]
        return reader

    def read_range(self, start: int, end: int) -> Buffer:
        """Return the bytes `start` to `end`, or as many of them as the file has."""
        end = min(end, self.file.size)
        if start >= end:
            return b""
        return self.get_buffered_range(start, end) or self._storage.read_file(self.file, start, end)

    def get_buffered_range(self, start: int, end: int) -> Buffer | None:
        """Return the bytes `start` to `end` if this reader holds them in memory."""
        index = bisect_right(self._starts, start) - 1
        if index >= 0 and end <= self._starts[index] + len(self._buffers[index]):
            return memoryview(self._buffers[index])[start - self._starts[index] :][: end - start]
        return None

    def read_file(self, file: InputFile, start: int, end: int) -> Buffer:
        """Act as the `FileSource` of this one file."""
        return self.read_range(start, end)
