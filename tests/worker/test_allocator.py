from scatterfit.worker import allocator
from scatterfit.worker.allocator import MAX_UNTRIMMED_GROWTH, HeapTrimmer, TrimmingExecutor

MB = 2**20


class FakeHeap:
    def __init__(self, monkeypatch):
        self.used_size = 0
        self.free_size = 0
        monkeypatch.setattr(allocator, "read_resident_size", self.read_resident_size)
        monkeypatch.setattr(allocator, "trim_heap", self.release_free_pages)

    def read_resident_size(self):
        return self.used_size + self.free_size

    def release_free_pages(self):
        self.free_size = 0


def test_free_pages_are_released_only_if_they_raise_the_peak(monkeypatch):
    heap = FakeHeap(monkeypatch)
    with TrimmingExecutor(1, HeapTrimmer()) as executor:

        def measure_call(used_size, free_size):
            heap.used_size = used_size
            heap.free_size = free_size
            return executor.submit(heap.read_resident_size).result()

        assert measure_call(400 * MB, 50 * MB) == 400 * MB
        assert measure_call(100 * MB, 300 * MB) == 400 * MB
        assert measure_call(100 * MB, 301 * MB + MAX_UNTRIMMED_GROWTH) == 100 * MB
        assert measure_call(100 * MB, 300 * MB) == 400 * MB
