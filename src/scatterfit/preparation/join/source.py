"""The first step of the join: a source divides its rows and events among the owners."""

from collections.abc import Iterable, Sequence

import msgspec
import numpy as np

from scatterfit.config.data import DataConfig
from scatterfit.core.buffers import Buffer
from scatterfit.core.input_files import InputFile
from scatterfit.core.rows import RowBatch
from scatterfit.data.arrow.row_keys import MIN_NAMED_KEY_SHARE, KeyNames
from scatterfit.data.order.times import MAX_TIME
from scatterfit.preparation.join.entries import FLAG_BIT_COUNT, TRAINING_FLAG, get_label_flag
from scatterfit.preparation.join.frequent_keys import RetainedEvents, RetainedRows, Retention
from scatterfit.preparation.join.key_classes import KeyClasses, count_key_classes
from scatterfit.preparation.join.messages import (
    KeyPart,
    RetainedRecords,
    SourceSummary,
    StreamDetails,
    sum_hour_counts,
)
from scatterfit.preparation.join.reading import KeyOrigin
from scatterfit.preparation.join.record_kernels import MISSING_TIME, Integers, Records
from scatterfit.preparation.join.record_writer import RecordWriter
from scatterfit.preparation.join.spec import LabelJoin
from scatterfit.preparation.keyed_exchange import PartBuffer, Split


def convert_times(batch: RowBatch, file: InputFile) -> Integers:
    """Return integers in the order of the times. A missing time is the last one."""
    assert batch.times is not None
    if batch.time_ranks is not None:
        times = batch.time_ranks.copy()
    elif file.time_kind == "number":
        times = np.abs(batch.times).view(np.int64) * np.where(batch.times < 0, -1, 1)
    else:
        with np.errstate(invalid="ignore"):
            times = batch.times.clip(-MAX_TIME, MAX_TIME).astype(np.int64)
    np.copyto(times, MISSING_TIME, where=np.isnan(batch.times))
    return times


def _add_details(details: StreamDetails, batch: RowBatch, origin: KeyOrigin) -> None:
    details.excluded_count += batch.excluded_row_count
    has_records = batch.row_count or batch.excluded_row_count or batch.skipped_row_count
    if origin.stream_index and has_records and origin.file_index not in details.file_indices[-1:]:
        details.file_indices.append(origin.file_index)
    if batch.row_keys is not None:
        counts = count_key_classes(batch.row_keys)
        details.key_class_counts = np.add(details.key_class_counts, counts).tolist()


def count_sent_flags(join: LabelJoin) -> int:
    """Return the low bits of an entry that a source sets. The others would only take space."""
    return (FLAG_BIT_COUNT if join.rows.config.label_columns else 1) + bool(join.late_times)


def get_late_flag(join: LabelJoin) -> int:
    """Return the sent flag of the records at `join.late_times`, or 0 if there are none."""
    return bool(join.late_times) << count_sent_flags(join) - 1


class Source:
    """The task of one source. `config` and `train_files` are those of the training input."""

    def __init__(
        self,
        join: LabelJoin,
        config: DataConfig,
        train_files: Sequence[InputFile],
        owner_count: int,
    ) -> None:
        self._join = join
        self._config = config
        self._train_files = {file.name: file for file in train_files}
        self._buffers = [PartBuffer() for _ in range(owner_count)]
        self._duplicates = RetainedRows(count_sent_flags(join), get_late_flag(join))
        windows = (config.events[name].window_microseconds for name in join.events)
        self._events = [RetainedEvents(upper - lower) for lower, upper in windows]
        retentions: list[Retention] = [self._duplicates, *self._events]
        self._writers = [RecordWriter(self._buffers, retention) for retention in retentions]
        self._details = [StreamDetails(0, [], [0] * len(KeyClasses._fields)) for _ in self._writers]
        self._skipped_counts = [0] * len(self._writers)
        self._key_names: list[KeyNames] = []
        self._record_class: tuple[int, int | None] = (0, None)
        self._end_position = 0
        self._first_training_time = MISSING_TIME

    def split_rows(self, source_index: int, batches: Iterable[RowBatch]) -> Split:
        """Return the frames and a `KeyPart` for each owner, given `iterate_source_keys`."""
        for batch in batches:
            self._add_batch(batch)
        writers = self._writers
        writers[self._record_class[0]].write_block()
        hour_counts = [sum_hour_counts(writer.hour_counts).encode_counts() for writer in writers]
        summary = SourceSummary(
            self._end_position,
            self._first_training_time,
            hour_counts,
            self._skipped_counts,
            self._details,
            self._duplicates.count,
            self._name_frequent_keys(),
        )

        def finish_part(index: int) -> Buffer:
            part = KeyPart(
                [int(writer.record_counts[index]) for writer in writers],
                [writer.get_frame_range(index) for writer in writers],
                [memoryview(writer.frequent_keys[index]) for writer in writers],
                hour_counts[1:],
                summary if index == source_index else None,
            )
            return self._buffers[index].finish_part(part.encode_trailer())

        retained = RetainedRecords(self._duplicates.entries, [e.blocks for e in self._events])
        parts = list(map(finish_part, range(len(self._buffers))))
        return Split(parts, msgspec.msgpack.encode(retained))

    def _add_batch(self, batch: RowBatch) -> None:
        origin, *observations = batch.observations
        assert isinstance(origin, KeyOrigin)
        self._skipped_counts[origin.stream_index] += batch.skipped_row_count
        if self._join.events:
            _add_details(self._details[origin.stream_index], batch, origin)
        if not origin.stream_index:
            self._key_names += (item for item in observations if isinstance(item, KeyNames))
        if not batch.row_count:
            return
        if (record_class := self._classify_records(origin)) != self._record_class:
            self._writers[self._record_class[0]].write_block()
            self._record_class = record_class
        times = convert_times(batch, origin.file)
        if origin.stream_index:
            entries = np.zeros(batch.row_count, np.int64)
        else:
            entries = self._create_entries(batch, origin, times)
        assert batch.row_keys is not None
        high_keys, low_keys = batch.row_keys.view(np.int64).T
        self._writers[origin.stream_index].add_records(Records(high_keys, low_keys, times, entries))

    def _classify_records(self, origin: KeyOrigin) -> tuple[int, int | None]:
        """A block has one stream, and files that a chain has first trained on in the same night.

        Only among such records does the earliest supersede the others, as `RetainedRows` assumes.
        """
        if origin.stream_index or origin.file_index >= self._join.trained_file_count:
            return origin.stream_index, None
        return 0, self._join.arrival_times.get(origin.file_index, MISSING_TIME)

    def _name_frequent_keys(self) -> list[tuple[int, int, str]]:
        """Some batch has at least the source's share of a key, so its name was observed."""
        writer = self._writers[0]
        min_count = MIN_NAMED_KEY_SHARE * (int(writer.record_counts.sum()) + self._duplicates.count)
        names = []
        for high_key, low_key in writer.list_retained_keys(min_count):
            texts = (observed.find_name(high_key) for observed in self._key_names)
            names.append((high_key, low_key, next(filter(None, texts), "")))
        return names

    def _create_entries(self, batch: RowBatch, origin: KeyOrigin, times: Integers) -> Integers:
        assert batch.positions is not None
        entries = batch.positions + (origin.file_index << self._join.file_shift)
        self._end_position = int(entries[-1]) + 1
        entries <<= count_sent_flags(self._join)
        for index, name in enumerate(self._join.rows.config.label_columns):
            values = batch.labels if batch.label_flags is None else batch.label_flags[:, index]
            entries |= (values > 0) * get_label_flag(self._config.label_names.index(name))
        if late_times := self._join.late_times.get(origin.file_index):
            is_late = np.ravel(late_times).searchsorted(times, "right") % 2 == 1
            entries[is_late] |= get_late_flag(self._join)
        if file := self._train_files.get(origin.file.name):
            rows: slice | Integers = slice(None)
            if file.excluded_intervals:
                is_outside = np.ravel(file.excluded_intervals).searchsorted(times, "right") % 2 == 0
                rows = np.flatnonzero(is_outside & (times != MISSING_TIME))
            entries[rows] |= TRAINING_FLAG
            self._first_training_time = int(times[rows].min(initial=self._first_training_time))
        return entries
