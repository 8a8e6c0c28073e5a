"""The format of a staged part: parsed rows in blocks that can be read and verified separately.

A block is up to `BLOCK_ROW_COUNT` records and an 8-byte checksum. `data/batches.py` defines a
record. A part's name is the digest of its records, so a name never refers to other rows, and the
checksum is seeded with the name and the block's index.

If the job has lists, each record ends with the offset of the row's first list value, and blocks of
`BLOCK_VALUE_COUNT` list values follow the last block of records. The last one is padded with zeros.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np
import xxhash
from numpy.typing import NDArray

from scatterfit.core.buffers import Buffer
from scatterfit.core.input_files import InputStorage
from scatterfit.core.rows import Columns, RowBatch
from scatterfit.data.batches import compute_list_offsets, decode_records, encode_records
from scatterfit.errors import CorruptObjectError

BLOCK_ROW_COUNT = 1024
BLOCK_VALUE_COUNT = 4096
_CHECKSUM_SIZE = 8


class _Section(NamedTuple):
    """Consecutive blocks of items of one size: records, or list values."""

    item_count: int
    item_size: int
    block_item_count: int
    offset: int = 0
    first_block_index: int = 0

    def count_blocks(self, item_count: int) -> int:
        return -(-item_count // self.block_item_count)

    def locate_block(self, index: int) -> int:
        """Return the offset in the part at which the block `index` starts, or the section ends."""
        item_count = min(index * self.block_item_count, self.item_count)
        return self.offset + item_count * self.item_size + index * _CHECKSUM_SIZE


def write_part(batch: RowBatch, storage: InputStorage) -> str:
    """Store the rows of `batch` as one part and return its name."""
    records = encode_records(batch)
    values = np.empty(0, np.uint32)
    if batch.list_hashes is not None:
        records = np.column_stack((records, compute_list_offsets(batch)[:-1].astype(np.uint32)))
        values = np.pad(batch.list_hashes, (0, -len(batch.list_hashes) % BLOCK_VALUE_COUNT))
    records = np.ascontiguousarray(records)
    digest = xxhash.xxh3_128(records.data)
    digest.update(values.data)
    name = digest.hexdigest()
    blocks = np.split(records, range(BLOCK_ROW_COUNT, len(records), BLOCK_ROW_COUNT))
    pieces: list[Buffer] = []
    for index, block in enumerate([*blocks, *values.reshape(-1, BLOCK_VALUE_COUNT)]):
        pieces += (block.data, _compute_checksum(name, index, block.data))
    storage.write_part(name, b"".join(pieces))
    return name


def read_part_rows(
    name: str, row_count: int, columns: Columns, start: int, end: int, storage: InputStorage
) -> RowBatch:
    """Return the rows `start` to `end` of a part of `row_count` rows.

    This takes one read, and a second one for list values. Raises `CorruptObjectError` unless every
    block that was read matches its checksum.
    """
    record_size = columns.record_size + 4 * bool(columns.list_count)
    records = _Section(row_count, record_size, BLOCK_ROW_COUNT)
    blocks = _read_items(name, records, start, end, storage)
    batch = decode_records(blocks, columns)
    if batch.list_lengths is None:
        return batch
    first_value = int(blocks[0][0, -1])
    value_end = first_value + int(batch.list_lengths.sum())
    if value_end == first_value:
        return replace(batch, list_hashes=np.empty(0, np.uint32))
    block_count = records.count_blocks(row_count)
    padded_count = value_end + -value_end % BLOCK_VALUE_COUNT
    values = _Section(
        padded_count, 4, BLOCK_VALUE_COUNT, records.locate_block(block_count), block_count
    )
    value_blocks = _read_items(name, values, first_value, value_end, storage)
    return replace(batch, list_hashes=np.concatenate(value_blocks).ravel())


def _read_items(
    name: str, section: _Section, start: int, end: int, storage: InputStorage
) -> list[NDArray[np.uint32]]:
    """Return the items `start` to `end`, as a matrix of words for each block."""
    indices = range(start // section.block_item_count, section.count_blocks(end))
    read_start = section.locate_block(indices.start)
    data = memoryview(storage.read_part(name, read_start, section.locate_block(indices.stop)))
    block_size = section.block_item_count * section.item_size + _CHECKSUM_SIZE
    blocks = []
    for index in indices:
        block = data[(index - indices.start) * block_size :][:block_size]
        payload = block[:-_CHECKSUM_SIZE]
        block_index = section.first_block_index + index
        if block[-_CHECKSUM_SIZE:] != _compute_checksum(name, block_index, payload):
            raise CorruptObjectError(
                f"staged part {name}: checksum mismatch in block {block_index}"
            )
        first_item = index * section.block_item_count
        items = np.frombuffer(payload, np.uint32).reshape(-1, section.item_size // 4)
        blocks.append(items[max(start - first_item, 0) : end - first_item])
    return blocks


def _compute_checksum(name: str, block_index: int, payload: Buffer) -> bytes:
    seed = xxhash.xxh3_64_intdigest(name.encode(), seed=block_index)
    return xxhash.xxh3_64_digest(payload, seed=seed)
