"""The format of a staged part: parsed rows in blocks that can be read and verified separately.

A block is up to `BLOCK_ROW_COUNT` records and an 8-byte checksum. A record is the label (float32),
the hashes (uint32) and any numeric values (float32), little-endian. A part's name is the digest of
its records, so a name never refers to other rows, and the checksum is seeded with the name and the
block's index.
"""

from collections.abc import Sequence

import numpy as np
import xxhash
from numpy.typing import NDArray

from scatterfit.core.buffers import Buffer
from scatterfit.core.rows import InputStorage, RowBatch
from scatterfit.data.features.columns import Columns
from scatterfit.errors import CorruptObjectError

BLOCK_ROW_COUNT = 1024
_CHECKSUM_SIZE = 8


def concatenate_batches(batches: Sequence[RowBatch], columns: Columns) -> RowBatch:
    """Return the rows of any number of batches as one."""
    if len(batches) == 1:
        return batches[0]
    labels = [np.empty(0, np.float32), *(batch.labels for batch in batches)]
    hashes = [np.empty((0, columns.field_count), np.uint32), *(batch.hashes for batch in batches)]
    values = [np.empty((0, columns.value_count), np.float32)]
    values += (batch.numeric_values for batch in batches if batch.numeric_values is not None)
    return RowBatch(
        np.concatenate(labels),
        np.concatenate(hashes),
        np.concatenate(values) if columns.options.has_numeric_values else None,
        sum(batch.skipped_row_count for batch in batches),
    )


def encode_records(batch: RowBatch) -> NDArray[np.uint32]:
    """Return one record per row."""
    values = () if batch.numeric_values is None else (batch.numeric_values.view(np.uint32),)
    return np.column_stack((batch.labels.view(np.uint32), batch.hashes, *values))


def write_part(records: NDArray[np.uint32], storage: InputStorage) -> str:
    """Store `records` as one part and return its name."""
    name = xxhash.xxh3_128_hexdigest(records.data)
    pieces: list[Buffer] = []
    for block_index, start in enumerate(range(0, len(records), BLOCK_ROW_COUNT)):
        block = records[start : start + BLOCK_ROW_COUNT].data
        pieces += (block, _compute_checksum(name, block_index, block))
    storage.write_part(name, b"".join(pieces))
    return name


def read_part_rows(
    name: str, row_count: int, columns: Columns, start: int, end: int, storage: InputStorage
) -> RowBatch:
    """Return the rows `start` to `end` of a part of `row_count` rows, with one read.

    Raises `CorruptObjectError` unless every block that was read matches its checksum.
    """
    record_size = columns.record_size
    block_size = BLOCK_ROW_COUNT * record_size + _CHECKSUM_SIZE
    block_indices = range(start // BLOCK_ROW_COUNT, -(-end // BLOCK_ROW_COUNT))
    covered_row_count = min(block_indices.stop * BLOCK_ROW_COUNT, row_count)
    read_start = block_indices.start * block_size
    read_end = covered_row_count * record_size + block_indices.stop * _CHECKSUM_SIZE
    data = memoryview(storage.read_part(name, read_start, read_end))
    blocks = []
    for block_index in block_indices:
        block = data[block_index * block_size - read_start :][:block_size]
        payload = block[:-_CHECKSUM_SIZE]
        checksum = block[-_CHECKSUM_SIZE:]
        if checksum != _compute_checksum(name, block_index, payload):
            raise CorruptObjectError(
                f"staged part {name}: checksum mismatch in block {block_index}"
            )
        first_row = block_index * BLOCK_ROW_COUNT
        records = np.frombuffer(payload, np.uint32).reshape(-1, record_size // 4)
        blocks.append(records[max(start - first_row, 0) : end - first_row])
    labels = np.concatenate([records[:, 0] for records in blocks]).view(np.float32)
    hash_end = 1 + columns.field_count
    hashes = np.concatenate([records[:, 1:hash_end] for records in blocks])
    values = np.concatenate([records[:, hash_end:] for records in blocks]).view(np.float32)
    return RowBatch(labels, hashes, values if columns.options.has_numeric_values else None)


def _compute_checksum(name: str, block_index: int, payload: Buffer) -> bytes:
    seed = xxhash.xxh3_64_intdigest(name.encode(), seed=block_index)
    return xxhash.xxh3_64_digest(payload, seed=seed)
