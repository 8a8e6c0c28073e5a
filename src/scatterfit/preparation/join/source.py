"""The first step of the join: a source divides its rows and events among the owners."""

from collections.abc import Iterable, Iterator, Sequence

import msgspec
import numpy as np

from scatterfit.config.data import DataConfig
from scatterfit.core.input_files import InputFile
from scatterfit.core.rows import RowBatch
from scatterfit.data.order.times import MAX_TIME
from scatterfit.preparation.join.entries import FLAG_BIT_COUNT, TRAINING_FLAG, get_label_flag
from scatterfit.preparation.join.key_classes import KeyClasses, count_key_classes
from scatterfit.preparation.join.messages import (
    HourCounts,
    KeyPart,
    SourceSummary,
    StreamDetails,
    sum_hour_counts,
)
from scatterfit.preparation.join.owner_kernels import count_hours
from scatterfit.preparation.join.reading import KeyOrigin
from scatterfit.preparation.join.record_kernels import (
    MISSING_TIME,
    PADDING_SIZE,
    Integers,
    encode_records,
)
from scatterfit.preparation.join.spec import LabelJoin


class RecordWriter:
    """Encodes one stream for all owners. The bytes do not depend on the sizes of the batches."""

    def __init__(self, owner_count: int) -> None:
        self._chunks: list[list[bytes]] = [[] for _ in range(owner_count)]
        self._previous = np.zeros((owner_count, 4), np.int64)
        self.record_counts = np.zeros(owner_count, np.int64)
        self.hour_counts: list[memoryview] = []
        self.skipped_count = 0

    def add_records(self, batch: RowBatch, times: Integers, entries: Integers) -> None:
        assert batch.row_keys is not None
        keys = batch.row_keys.view(np.int64)
        data, starts, ends = encode_records(
            keys, times, entries, self._previous, self.record_counts
        )
        view = data.data
        for chunks, start, end in zip(self._chunks, starts.tolist(), ends.tolist(), strict=True):
            chunks.append(bytes(view[start:end]))
        first_hour, counts = count_hours(times)
        hours = np.flatnonzero(counts)
        self.hour_counts.append(HourCounts(first_hour + hours, counts[hours]).encode_counts())

    def take_records(self, owner_index: int) -> memoryview:
        """Return the padded records of an owner, which this writer then no longer holds."""
        records = b"".join([*self._chunks[owner_index], bytes(PADDING_SIZE)])
        self._chunks[owner_index].clear()
        return memoryview(records)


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
        self._owner_count = owner_count
        self._writers = [RecordWriter(owner_count) for _ in join.list_inputs()]
        self._details = [StreamDetails(0, [], [0] * len(KeyClasses._fields)) for _ in self._writers]
        self._end_position = 0
        self._first_training_time = MISSING_TIME

    def split_rows(self, source_index: int, batches: Iterable[RowBatch]) -> Iterator[bytes]:
        """Return a `KeyPart` for each owner, given the batches of `iterate_source_keys`."""
        for batch in batches:
            self._add_batch(batch)
        writers = self._writers
        hour_counts = [sum_hour_counts(writer.hour_counts).encode_counts() for writer in writers]
        skipped_counts = [writer.skipped_count for writer in writers]
        summary = SourceSummary(
            self._end_position,
            self._first_training_time,
            hour_counts,
            skipped_counts,
            self._details,
        )

        def encode_part(index: int) -> bytes:
            counts = [int(writer.record_counts[index]) for writer in writers]
            records = [writer.take_records(index) for writer in writers]
            own_summary = summary if index == source_index else None
            return msgspec.msgpack.encode(KeyPart(counts, records, hour_counts[1:], own_summary))

        return map(encode_part, range(self._owner_count))

    def _add_batch(self, batch: RowBatch) -> None:
        (origin,) = batch.observations
        assert isinstance(origin, KeyOrigin)
        writer = self._writers[origin.stream_index]
        writer.skipped_count += batch.skipped_row_count
        if self._join.events:
            _add_details(self._details[origin.stream_index], batch, origin)
        if not batch.row_count:
            return
        times = convert_times(batch, origin.file)
        if origin.stream_index:
            writer.add_records(batch, times, np.zeros(batch.row_count, np.int64))
        else:
            writer.add_records(batch, times, self._create_entries(batch, origin, times))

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
