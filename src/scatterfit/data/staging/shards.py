"""The staging pass, which turns files that cannot be split into parts that can."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import accumulate
from typing import NamedTuple

import msgspec
import numpy as np
import xxhash

from scatterfit.core.input_files import InputStorage, StagedPart, StagedShard
from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import (
    concatenate_batches,
    create_empty_batch,
    get_batch_size,
    select_rows,
)
from scatterfit.data.dataset import Dataset, StagingUnit
from scatterfit.data.files.compression import MAGIC_SIZE, detect_compression, iterate_blocks
from scatterfit.data.files.reading import FileReader, create_reader, map_ahead
from scatterfit.data.files.rereading import RecordingSource, retry_damaged_reads
from scatterfit.data.malformed_rows import check_skipped_row_count
from scatterfit.data.staging.checkpoints import (
    Checkpoint,
    Cursor,
    read_latest_checkpoint,
    write_checkpoint,
)
from scatterfit.data.staging.inflate import RestartPoint, iterate_gzip_blocks
from scatterfit.data.staging.parts import write_part
from scatterfit.data.stream import StreamParser, iterate_stored_batches

PART_SIZE = 32 << 20
MAX_PREFETCH_SIZE = 1 << 20
"""Files up to this size are downloaded concurrently, ahead of the parser."""
UPLOAD_CONCURRENCY = 2
BYTES_PER_LIFETIME_SECOND = 2 << 20
"""The size, per second of a worker's lifetime, that a part may have and that a successor may have
to decode again. A worker handles that in about 5% of its lifetime."""


class _PendingPart(NamedTuple):
    batches: list[RowBatch]
    file_index: int
    cursor: Cursor
    """What follows the batches."""


def stage_shard(
    dataset: Dataset,
    shard_index: int,
    shard_count: int,
    storage: InputStorage,
    lifetime_seconds: float = 900,
    on_progress: Callable[[], None] = lambda: None,
) -> bytes:
    """Parse this shard's files into parts and return their description as JSON.

    An attempt continues from the latest checkpoint of earlier ones, and calls `on_progress` after
    each checkpoint that it stores. Every attempt describes the same rows in the same order.
    """
    units = _assign_units(dataset, shard_index, shard_count)
    identity = (dataset.options, [(dataset.files[index], rows.start) for index, rows, _ in units])
    order = dataset.order
    # The same file may also be the holdout, whose parts are in file order.
    task_name = xxhash.xxh3_128_hexdigest(
        msgspec.msgpack.encode((identity, order) if order.is_mixed else identity)
    )
    checkpoint = read_latest_checkpoint(task_name, storage) if units else Checkpoint()
    size_limit = int(lifetime_seconds * BYTES_PER_LIFETIME_SECOND)

    def store_parts(source: RecordingSource) -> Checkpoint:
        latest = checkpoint
        for latest in _iterate_checkpoints(dataset, units, checkpoint, source, storage, size_limit):
            if latest.cursor.unit_index < len(units) or len(latest.parts) > 1:
                write_checkpoint(task_name, latest, storage)
                on_progress()
        return latest

    final = retry_damaged_reads(store_parts, storage, dataset.config.max_skipped_row_count > 0)
    parts = [part for part in final.parts if part.row_count]
    return msgspec.json.encode(
        StagedShard(shard_index, shard_count, parts, final.skipped_row_count)
    )


def _iterate_checkpoints(
    dataset: Dataset,
    units: Sequence[StagingUnit],
    checkpoint: Checkpoint,
    source: RecordingSource,
    storage: InputStorage,
    size_limit: int,
) -> Iterator[Checkpoint]:
    """Store the parts that follow `checkpoint`, and yield the state after each."""
    order = dataset.order
    parts = list(checkpoint.parts)
    skipped_count = checkpoint.skipped_row_count
    batches = _UnitParser(dataset, source, size_limit, skipped_count).parse_units(
        units, checkpoint.cursor
    )

    def store_part(pending: _PendingPart) -> tuple[StagedPart, int, Cursor]:
        rows = concatenate_batches(pending.batches)
        separated_count = 0
        if order.interleaves_labels:
            is_positive = rows.labels > 0
            rows = select_rows(rows, np.argsort(is_positive, kind="stable"))
            separated_count = int(is_positive.sum())
        name = write_part(rows, storage) if rows.row_count else ""
        part_skipped_count = sum(batch.skipped_row_count for batch in pending.batches)
        return (
            StagedPart(name, rows.row_count, pending.file_index, separated_count),
            part_skipped_count,
            pending.cursor,
        )

    pending_parts = _collect_parts(batches, units, min(PART_SIZE, size_limit), dataset)
    for part, part_skipped_count, cursor in map_ahead(
        store_part, pending_parts, UPLOAD_CONCURRENCY
    ):
        parts.append(part)
        skipped_count += part_skipped_count
        check_skipped_row_count(skipped_count, dataset.config)
        yield Checkpoint(cursor, tuple(parts), skipped_count)


def _assign_units(dataset: Dataset, shard_index: int, shard_count: int) -> list[StagingUnit]:
    """Return the units whose middle byte is in this shard's equal share of the staged bytes.

    Neighbors stay together, so that many small files become few parts. The row groups of one file
    are joined into one unit.
    """
    all_units = dataset.list_staging_units()
    offsets = [0, *accumulate(unit.size for unit in all_units)]
    units: list[StagingUnit] = []
    for unit, offset in zip(all_units, offsets, strict=False):
        if (offset + unit.size // 2) * shard_count // offsets[-1] != shard_index:
            continue
        if units and units[-1].file_index == unit.file_index:
            unit = unit._replace(rows=slice(units.pop().rows.start, unit.rows.stop))
        units.append(unit)
    return units


def _collect_parts(
    batches: Iterable[tuple[RowBatch, Cursor]],
    units: Sequence[StagingUnit],
    max_size: int,
    dataset: Dataset,
) -> Iterator[_PendingPart]:
    """End a part when it is full, at the end of a period, and before a gap in the staged files."""
    first_file_indices: list[int] = []
    period_starts = set(dataset.order.period_starts)
    columns = dataset.columns
    for index, unit in enumerate(units):
        is_consecutive = index > 0 and units[index - 1].file_index + 1 == unit.file_index
        is_consecutive &= unit.file_index not in period_starts
        first_file_indices.append(first_file_indices[-1] if is_consecutive else unit.file_index)
    pending: list[RowBatch] = []
    size = 0
    for batch, cursor in batches:
        pending.append(batch)
        size += get_batch_size(batch, columns)
        is_unit_end = cursor == Cursor(cursor.unit_index)
        file_index = first_file_indices[cursor.unit_index - is_unit_end]
        is_sequence_end = first_file_indices[cursor.unit_index : cursor.unit_index + 1] != [
            file_index
        ]
        if size + columns.record_size > max_size or is_sequence_end:
            yield _PendingPart(pending, file_index, cursor)
            pending = []
            size = 0


class _UnitParser:
    """Parses staging units, and tells after each batch from where a successor could continue."""

    def __init__(
        self, dataset: Dataset, storage: RecordingSource, max_replay_size: int, skipped_count: int
    ) -> None:
        self._dataset = dataset
        self._storage = storage
        self._max_replay_size = max_replay_size
        self._max_skipped_count = dataset.config.max_skipped_row_count - skipped_count

    def parse_units(
        self, units: Sequence[StagingUnit], cursor: Cursor
    ) -> Iterator[tuple[RowBatch, Cursor]]:
        """Yield the batches from `cursor` on. Each unit ends with the cursor of the next."""
        units = units[cursor.unit_index :]
        files = (self._dataset.files[unit.file_index] for unit in units)
        readers = map_ahead(
            lambda file: create_reader(file, self._storage, MAX_PREFETCH_SIZE), files
        )
        for unit, reader in zip(units, readers, strict=True):
            is_table = not self._dataset.get_schema(unit.file_index).is_text
            parse_unit = self._parse_table if is_table else self._parse_text
            for batch, next_cursor in parse_unit(unit, reader, cursor):
                if batch.skipped_row_count:
                    self._storage.confirm_reads()
                self._max_skipped_count -= batch.skipped_row_count
                yield batch, next_cursor
            cursor = Cursor(cursor.unit_index + 1)

    def _parse_table(
        self, unit: StagingUnit, reader: FileReader, cursor: Cursor
    ) -> Iterator[tuple[RowBatch, Cursor]]:
        dataset = self._dataset
        columns = self._dataset.columns
        offset = cursor.row_offset
        rows = slice(unit.rows.start + offset, unit.rows.stop)
        schema = dataset.get_schema(unit.file_index)
        for batch in iterate_stored_batches(
            reader, schema, dataset.config, columns, self._max_skipped_count, rows
        ):
            offset += batch.row_count + batch.skipped_row_count + batch.excluded_row_count
            yield batch, Cursor(cursor.unit_index, offset)
        yield create_empty_batch(columns), Cursor(cursor.unit_index + 1)

    def _parse_text(
        self, unit: StagingUnit, reader: FileReader, cursor: Cursor
    ) -> Iterator[tuple[RowBatch, Cursor]]:
        dataset = self._dataset
        schema = self._dataset.get_schema(unit.file_index)
        parser = StreamParser(
            reader.file.name, schema, dataset.config, dataset.columns, self._max_skipped_count
        )
        parser.position = cursor.text_position
        for block, point in self._iterate_blocks(reader, cursor):
            yield parser.parse_block(block), Cursor(cursor.unit_index, 0, parser.position, point)
        yield parser.parse_block(b"", is_final=True), Cursor(cursor.unit_index + 1)

    def _iterate_blocks(
        self, reader: FileReader, cursor: Cursor
    ) -> Iterator[tuple[bytes, RestartPoint | None]]:
        """Yield the non-empty blocks after `cursor`. Without a restart point, replay up to it."""
        point = cursor.restart_point
        file = reader.file
        is_large = file.size > self._max_replay_size
        if point or (is_large and detect_compression(reader.read_range(0, MAGIC_SIZE)) == "gzip"):
            blocks = iterate_gzip_blocks(reader, point)
        else:
            blocks = ((block, None) for block in iterate_blocks(reader.open_stream(), file.name))
        replay_size = 0 if point else cursor.text_position.offset
        for block, next_point in blocks:
            if len(block) > replay_size:
                yield block[replay_size:], next_point
            replay_size = max(0, replay_size - len(block))
