"""Applies the answers of the join to every cursor of its rows. Imports no kernel."""

import threading
from collections.abc import Callable
from copy import copy
from dataclasses import replace
from functools import lru_cache
from itertools import accumulate, pairwise
from typing import TYPE_CHECKING

import msgspec

from scatterfit.config.data import DataConfig
from scatterfit.core.buffers import Buffer
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.core.join_counts import JoinCounts
from scatterfit.core.rows import RowBatch
from scatterfit.data.formats.interface import Cursor, RowRequest
from scatterfit.data.formats.mapped_cursor import MappedCursor
from scatterfit.data.labels.cursors import OpenCursor
from scatterfit.data.labels.labelling_source import LabellingSource
from scatterfit.preparation.join.entries import DUPLICATE_FLAG, get_label_flag
from scatterfit.preparation.join.spec import LabelJoin

if TYPE_CHECKING:
    from scatterfit.kernels.arrays import Bytes
    from scatterfit.preparation.join.record_kernels import Integers

CACHED_ANSWER_COUNT = 16


class JoinedSource(LabellingSource):
    """Has the answers of a complete join."""

    def __init__(
        self,
        source: FileSource,
        join: LabelJoin,
        config: DataConfig,
        counts: JoinCounts,
        read_answer: Callable[[int], Buffer],
    ) -> None:
        """`config` is the job's table, and `read_answer` returns the answer of a source index."""
        super().__init__(source)
        self.counts = counts
        self._join = join
        self._config = config
        self._read_encoded_answer = read_answer
        self._file_indices = {file.name: index for index, file in enumerate(join.rows.files)}
        self._offsets = [0, *accumulate(file.size for file in join.rows.files)]
        self._read_cached_answer = lru_cache(CACHED_ANSWER_COUNT)(
            lambda index: msgspec.msgpack.decode(read_answer(index), type=dict[int, memoryview])
        )
        self._locks = [threading.Lock() for _ in counts.source_ends]

    def __reduce__(self) -> tuple[type, tuple[object, ...]]:
        """A copy has caches and locks of its own."""
        join, read_answer = self._join, self._read_encoded_answer
        return JoinedSource, (self.inner_source, join, self._config, self.counts, read_answer)

    def replace_source(self, source: FileSource) -> "JoinedSource":
        joined = copy(self)
        joined.inner_source = source
        return joined

    def get_exact_cutoffs(self) -> dict[str, int]:
        return self.counts.get_cutoffs()

    def open_cursor(
        self, file: InputFile, start: int, request: RowRequest, open_cursor: OpenCursor
    ) -> Cursor:
        file_index = self._file_indices.get(file.name)
        needs_records = request.columns.has_positions and not request.is_sampled
        if file_index is None or request.config.row_id is None or needs_records:
            return open_cursor(request)
        has_times = request.columns.has_times
        columns = request.columns._replace(
            has_positions=True, has_times=has_times or bool(self._config.events)
        )
        cursor = open_cursor(request._replace(columns=columns))
        # This runs ahead of the reader. The positions decide which answers apply.
        offset = self._offsets[file_index] + start
        if start < file.size:
            self._read_answer(offset * len(self._locks) // self._offsets[-1])
        read_entries = lru_cache(2)(lambda index: self.read_entries(index, file_index))
        read_delays = lru_cache(2)(lambda index: self._read_delays(index, file_index))

        def apply_answers(batch: RowBatch) -> RowBatch:
            if batch.row_count:
                flags = self._look_up_flags(batch, file_index, read_entries)
                batch = self._add_labels(batch, flags, request.config)
                for name in request.config.events.keys() & self._join.delayed_labels.keys():
                    batch = self._add_intervals(batch, request.config, name, file, read_delays)
                batch = _drop_duplicates(batch if has_times else replace(batch, times=None), flags)
            times = batch.times if has_times else None
            positions = batch.positions if request.is_sampled else None
            return replace(batch, positions=positions, times=times)

        return MappedCursor(cursor, apply_answers)

    def _read_answer(self, source_index: int) -> dict[int, memoryview]:
        """Return the encoded entries by file index."""
        with self._locks[source_index]:
            return self._read_cached_answer(source_index)

    def read_entries(self, source_index: int, file_index: int) -> "Integers":
        """Return the entries that one source has for a file, with positions in that file."""
        import numpy as np

        from scatterfit.preparation.join.record_kernels import decode_entries

        files = self._read_answer(source_index)
        data = np.frombuffer(bytes(files.get(file_index, b"")), np.uint8)
        return decode_entries(data, 1 + len(self._config.label_names))

    def _look_up_flags(
        self, batch: RowBatch, file_index: int, read_entries: Callable[[int], "Integers"]
    ) -> "Bytes":
        import numpy as np

        from scatterfit.preparation.join.record_kernels import look_up_flags

        assert batch.positions is not None
        flags = np.zeros(batch.row_count, np.uint8)
        # A batch can span small row groups that are read in another order than stored.
        starts = 1 + np.flatnonzero(batch.positions[1:] < batch.positions[:-1])
        for start, end in pairwise([0, *starts.tolist(), batch.row_count]):
            positions = batch.positions[start:end]
            bounds = positions[[0, -1]] + (file_index << self._join.file_shift)
            for source_index in self.counts.list_sources(bounds.tolist()):
                look_up_flags(read_entries(source_index), positions, flags[start:end])
        return flags

    def _add_labels(self, batch: RowBatch, flags: "Bytes", config: DataConfig) -> RowBatch:
        """`config` may have only some of the job's labels."""
        import numpy as np

        from scatterfit.core.labels import OPEN, POSITIVE
        from scatterfit.data.labels.flags import add_label_flags

        names = config.label_names
        for index, name in enumerate(names):
            if name in config.events and name in self._config.events:
                flag = get_label_flag(self._config.label_names.index(name))
                values = np.uint8(POSITIVE) * (flags & flag != 0)
                if batch.times is not None:
                    window_end = self._config.events[name].window_microseconds[1]
                    is_closed = batch.times <= self.counts.labels[name].cutoff - window_end
                    values |= np.uint8(OPEN) * ~is_closed
                batch = add_label_flags(batch, len(names), index, values)
        return batch

    def _read_delays(self, source_index: int, file_index: int) -> "Integers":
        from scatterfit.preparation.join.delays import decode_delays

        return decode_delays([self._read_answer(source_index).get(~file_index, b"")])

    def _add_intervals(
        self,
        batch: RowBatch,
        config: DataConfig,
        name: str,
        file: InputFile,
        read_records: Callable[[int], "Integers"],
    ) -> RowBatch:
        import numpy as np

        from scatterfit.data.labels.intervals import add_label_intervals
        from scatterfit.preparation.join.delays import look_up_delays

        def read_delays(rows: "Integers") -> "Integers":
            assert batch.positions is not None
            positions = batch.positions[rows]
            delays = np.zeros(len(rows), np.int64)
            if len(rows):
                start = self._file_indices[file.name] << self._join.file_shift
                bounds = start + int(positions.min()), start + int(positions.max())
                label_index = self._config.label_names.index(name)
                for source_index in self.counts.list_sources(bounds):
                    look_up_delays(read_records(source_index), positions, label_index, delays)
            return delays

        cutoffs = self.counts.labels[name].cutoff, self._join.delayed_labels[name]
        return add_label_intervals(batch, config, name, file, cutoffs, read_delays)


def _drop_duplicates(batch: RowBatch, flags: "Bytes") -> RowBatch:
    import numpy as np

    from scatterfit.data.batches import count_dropped_rows, select_rows

    kept_rows = np.flatnonzero(flags & DUPLICATE_FLAG == 0)
    if len(kept_rows) == batch.row_count:
        return batch
    return count_dropped_rows(select_rows(batch, kept_rows), batch)
