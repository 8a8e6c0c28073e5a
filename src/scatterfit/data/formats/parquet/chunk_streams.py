"""Downloads ahead in the column chunks that pyarrow reads, since it awaits one read at a time."""

from bisect import bisect_right
from collections import deque
from collections.abc import Iterator, Sequence
from concurrent.futures import Executor, ThreadPoolExecutor

from scatterfit.core.buffers import Buffer
from scatterfit.core.input_files import InputFile
from scatterfit.data.formats.parquet.streams import ByteStream
from scatterfit.data.sources.reading import CONCURRENCY, FileReader

MIN_BLOCK_SIZE = 1 << 20
"""The usual limit of a page."""
MAX_BLOCK_SIZE = 8 << 20
HELD_BLOCK_COUNT = 2
"""For each chunk: the block that is being read, and the next one."""


class ChunkStreams:
    """A `FileSource` for chunks that are each read once, in order. Other reads are passed on."""

    def __init__(self, reader: FileReader, ranges: Sequence[range], buffer_size: int) -> None:
        """Each of the `ranges` holds about `buffer_size` bytes, or two blocks of the least size."""
        block_size = min(max(buffer_size // HELD_BLOCK_COUNT, MIN_BLOCK_SIZE), MAX_BLOCK_SIZE)
        executor = ThreadPoolExecutor(CONCURRENCY)
        self._reader = reader
        self._ranges = sorted(ranges, key=lambda byte_range: byte_range.start)
        self._starts = [byte_range.start for byte_range in self._ranges]
        self._streams = [
            ByteStream(_prefetch_blocks(reader, byte_range, block_size, executor))
            for byte_range in self._ranges
        ]

    def read_file(self, file: InputFile, start: int, end: int) -> Buffer:
        index = bisect_right(self._starts, start) - 1
        if index >= 0 and end <= self._ranges[index].stop:
            stream = self._streams[index]
            if start == self._starts[index] + stream.offset:
                return stream.read(end - start)
        return self._reader.read_range(start, end)


def _prefetch_blocks(
    reader: FileReader, byte_range: range, block_size: int, executor: Executor
) -> Iterator[Buffer]:
    """The first blocks start downloading at once, as a dictionary and a page need them."""

    def read_block(start: int) -> Buffer:
        return reader.read_range(start, min(start + block_size, byte_range.stop))

    starts = byte_range[::block_size]
    downloads = deque(executor.submit(read_block, start) for start in starts[:HELD_BLOCK_COUNT])
    later_starts = deque(starts[HELD_BLOCK_COUNT:])

    def iterate_blocks() -> Iterator[Buffer]:
        while downloads:
            if len(downloads) < HELD_BLOCK_COUNT and later_starts:
                downloads.append(executor.submit(read_block, later_starts.popleft()))
            yield downloads.popleft().result()

    return iterate_blocks()
