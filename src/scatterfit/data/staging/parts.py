"""The format of a staged part: parsed rows in blocks that can be read and verified separately.

A block is up to `BLOCK_ROW_COUNT` records and an 8-byte checksum. `data/batches.py` defines a
record. A part's name is the digest of its records, so a name never refers to other rows, and the
checksum is seeded with the name and the block's index.
"""

import numpy as np
import xxhash
from numpy.typing import NDArray

from scatterfit.core.buffers import Buffer
from scatterfit.core.input_files import InputStorage
from scatterfit.core.rows import Columns, RowBatch
from scatterfit.data.batches import decode_records
from scatterfit.errors import CorruptObjectError

BLOCK_ROW_COUNT = 1024
_CHECKSUM_SIZE = 8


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
    return decode_records(blocks, columns)


def _compute_checksum(name: str, block_index: int, payload: Buffer) -> bytes:
    seed = xxhash.xxh3_64_intdigest(name.encode(), seed=block_index)
    return xxhash.xxh3_64_digest(payload, seed=seed)
