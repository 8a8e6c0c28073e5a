import threading
from unittest.mock import patch
from weakref import WeakKeyDictionary

from scatterfit.core.input_files import InputFile
from scatterfit.data.sources import content
from scatterfit.data.sources.reading import FileReader


class RecordingSource:
    def __init__(self):
        self.requests = []
        self._semaphore = threading.Semaphore(0)

    def read_file(self, file, start, end):
        self.requests.append((file.name, start))
        self._semaphore.release()
        return bytes(end - start)

    def take_requests(self, count):
        assert all(self._semaphore.acquire(timeout=30) for _ in range(count))
        requests, self.requests = self.requests, []
        return sorted(requests)


@patch.object(content.StoredBlocks, "_instances", WeakKeyDictionary())
@patch.multiple(content, READ_SIZE=10, READ_AHEAD_SIZE=21, OVERLAP_SIZE=0, WHOLE_FILE_SIZE=0)
def test_the_read_ahead_moves_on_to_the_next_file_block_by_block():
    source = RecordingSource()
    files = [content.StoredBlocks(FileReader(InputFile(name, 40), source), 0) for name in "ab"]
    for stored in files:
        stored.prefetch_until(40)
    assert source.take_requests(4) == [("a", 0), ("a", 10), ("a", 20), ("b", 0)]
    blocks = files[0].iterate_blocks()
    for expected in ([], [("a", 30)], [("b", 10)], [("b", 20)]):
        next(blocks)
        assert source.take_requests(len(expected)) == expected
