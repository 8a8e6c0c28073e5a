"""Serves a repeated read from memory."""

import threading

from scatterfit.core.buffers import Buffer
from scatterfit.core.input_files import FileSource, InputFile


class CachingSource:
    """A thread-safe `FileSource` that keeps the ranges that it reads, up to `capacity` bytes."""

    def __init__(self, source: FileSource, capacity: int) -> None:
        self.inner_source = source
        self._free_size = capacity
        self._ranges: dict[tuple[str, int, int], Buffer] = {}
        self._lock = threading.Lock()

    def read_file(self, file: InputFile, start: int, end: int) -> Buffer:
        key = (file.name, start, end)
        if (data := self._ranges.get(key)) is not None:
            return data
        data = self.inner_source.read_file(file, start, end)
        with self._lock:
            if len(data) <= self._free_size:
                self._free_size -= len(data)
                self._ranges[key] = data
        return data
