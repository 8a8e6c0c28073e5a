"""The table of a large export, as files of consecutive rows that a predictor memory-maps.

Each file has one tensor, `parameters`. If all its values are bfloat16, it has type uint16 and holds
their upper 16 bits. Otherwise it has type float32.
"""

import mmap
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, replace
from functools import cached_property
from pathlib import Path
from typing import Any, Literal, Protocol

import msgspec
import numpy as np
import safetensors.numpy
import xxhash
from numpy.typing import NDArray

from scatterfit.core.buffers import Buffer
from scatterfit.core.concurrency import get_core_count
from scatterfit.core.rows import RowBatch
from scatterfit.kernels.arrays import Floats, Indices, view_read_only
from scatterfit.kernels.decorators import kernel
from scatterfit.kernels.digests import TABLE_NAME
from scatterfit.kernels.intrinsics import load_byte, load_uint32, prefetch_address
from scatterfit.models.interface.family import Predictor
from scatterfit.models.serving.export_files import format_shard_name
from scatterfit.models.serving.replacement import ExportWriter

SHARD_PARAMETER_COUNT = 1 << 24
MAX_WRITING_THREAD_COUNT = 4
"""Each holds a shard twice, which is up to 128 MiB."""
GATHERED_BLOCK_SIZE = 128
"""The rows that are prefetched together."""


class TableShard(msgspec.Struct, frozen=True):
    file_name: str
    """Contains the XXH3-128 of the file."""
    row_count: int
    column_count: int
    dtype: Literal["uint16", "float32"]


class TablePredictor(Predictor, Protocol):
    def replace_table(self, table: Floats) -> Predictor:
        """Return the predictor of the same model with other hash buckets."""


class TableWriter:
    """Writes a few shards at a time. The files do not depend on how the rows are split into blocks.

    Leaving its context waits for the threads, so that no file appears after a failure's cleanup.
    """

    def __init__(self, writer: ExportWriter) -> None:
        self._writer = writer
        self._thread_count = min(MAX_WRITING_THREAD_COUNT, max(1, get_core_count() - 1))
        self._executor = ThreadPoolExecutor(self._thread_count)
        self._buffer: Floats | None = None
        self._buffered_count = 0
        self._shards: list[Future[TableShard]] = []

    def __enter__(self) -> "TableWriter":
        return self

    def __exit__(self, *_: object) -> None:
        self._executor.shutdown()

    def append_rows(self, rows: Floats) -> None:
        while len(rows):
            if self._buffer is None:
                width = rows.shape[1]
                self._buffer = np.empty((SHARD_PARAMETER_COUNT // width, width), np.float32)
            target = self._buffer[self._buffered_count :][: len(rows)]
            target[:] = rows[: len(target)]
            rows = rows[len(target) :]
            self._buffered_count += len(target)
            if self._buffered_count == len(self._buffer):
                self._submit_buffer()

    def finish_table(self) -> tuple[TableShard, ...]:
        self._submit_buffer()
        return tuple(shard.result() for shard in self._shards)

    def _submit_buffer(self) -> None:
        if self._buffer is None:
            return
        if len(self._shards) >= self._thread_count:
            self._shards[-self._thread_count].result()  # This bounds the memory.
        rows = self._buffer[: self._buffered_count]
        self._shards.append(self._executor.submit(self._write_shard, rows))
        self._buffer = None
        self._buffered_count = 0

    def _write_shard(self, rows: Floats) -> TableShard:
        halves = rows.view(np.uint16)
        is_bfloat16 = not np.bitwise_or.reduce(rows.view(np.uint32), axis=None) & 0xFFFF
        stored = np.ascontiguousarray(halves[:, 1::2]) if is_bfloat16 else rows
        content = safetensors.numpy.save({TABLE_NAME: stored})
        name = format_shard_name(xxhash.xxh3_128_hexdigest(content))
        self._writer.add_shard(name, content)
        return TableShard(name, len(rows), rows.shape[1], "uint16" if is_bfloat16 else "float32")


@dataclass(frozen=True)
class MappedTable:
    shards: Sequence[NDArray[Any]]
    """All but the last have the same number of rows."""

    @property
    def shape(self) -> tuple[int, int]:
        return sum(map(len, self.shards)), self.shards[0].shape[1]

    def read_all_rows(self) -> Floats:
        table = np.empty(self.shape, np.float32)
        for index, shard in enumerate(self.shards):
            decode_rows(shard, table[index * len(self.shards[0]) :][: len(shard)])
        return table

    def gather_rows(self, batch: RowBatch) -> tuple[Floats, RowBatch]:
        """Return the rows that `batch` uses, and `batch` with the hashes that select them there."""
        hashes: Indices = batch.hashes.reshape(-1)
        if dimensions := batch.vector_dimensions:
            hashes = np.concatenate([hashes, dimensions.hashes])
        first_element = len(hashes)
        if batch.list_hashes is not None:
            hashes = np.concatenate([hashes, batch.list_hashes])
        table, hashes = _gather_rows(*self._layout, view_read_only(hashes), first_element)
        if dimensions:
            dimensions = dimensions._replace(hashes=hashes[batch.hashes.size : first_element])
        return table, replace(
            batch,
            hashes=hashes[: batch.hashes.size].reshape(batch.hashes.shape),
            list_hashes=None if batch.list_hashes is None else hashes[first_element:],
            vector_dimensions=dimensions,
        )

    def __reduce__(self) -> tuple[Any, ...]:
        """A copy has other addresses than those in `_layout`."""
        return MappedTable, (self.shards,)

    @cached_property
    def _layout(self) -> tuple[NDArray[np.int64], int, int, int]:
        shards = np.array([(shard.ctypes.data, shard.itemsize) for shard in self.shards])
        return shards, len(self.shards[0]), *self.shape


@kernel
def _gather_rows(
    shards: NDArray[np.int64],
    shard_row_count: int,
    row_count: int,
    column_count: int,
    hashes: Indices,
    first_element: int,
) -> tuple[Floats, Indices]:
    """Return a table with a row for each of `hashes`, and the hash that selects each row there.

    `shards` has the address and the item size of each shard. The hashes from `first_element` on
    are list elements. Those that share a hash bucket count once, so they get the same row.
    """
    count = len(hashes)
    table = np.empty((max(count, 1), column_count), np.uint32)
    hash_buckets = np.empty(count, np.uint32)
    new_hashes = np.empty(count, np.uint32)
    locations = np.empty((GATHERED_BLOCK_SIZE, 2), np.int64)
    for start in range(0, count, GATHERED_BLOCK_SIZE):
        end = min(start + GATHERED_BLOCK_SIZE, count)
        for index in range(start, end):
            hash_buckets[index] = np.uint64(hashes[index]) * np.uint64(row_count) >> np.uint64(32)
            shard_index, row = divmod(hash_buckets[index], np.uint32(shard_row_count))
            item_size = shards[shard_index, 1]
            address = shards[shard_index, 0] + np.int64(row) * column_count * item_size
            locations[index - start, 0] = address
            locations[index - start, 1] = item_size
            prefetch_address(address)
        for index in range(start, end):
            address, item_size = locations[index - start, 0], locations[index - start, 1]
            for column in range(column_count):
                if item_size == 2:
                    table[index, column] = (load_byte(address) | load_byte(address + 1) << 8) << 16
                else:
                    table[index, column] = load_uint32(address)
                address += item_size
    slots = np.full(2 * (count - first_element) + 1, -1, np.int64)
    for index in range(count):
        row_index = index
        if index >= first_element:
            slot = int(np.int64(hash_buckets[index])) * len(slots) // row_count
            while slots[slot] >= 0 and hash_buckets[slots[slot]] != hash_buckets[index]:
                slot = slot + 1 if slot + 1 < len(slots) else 0
            slots[slot] = row_index = index if slots[slot] < 0 else slots[slot]
        new_hashes[index] = ((row_index + 1 << 32) - 1) // count
    return table.view(np.float32), new_hashes


@dataclass(frozen=True)
class ShardedPredictor:
    """Implements `Predictor` with the kernels of a whole table, and so with the same bits."""

    table: MappedTable
    predictor: TablePredictor

    def iterate_predictions(self, batches: Iterable[RowBatch]) -> Iterator[NDArray[np.float64]]:
        for rows, batch in map(self.table.gather_rows, batches):
            yield from self.predictor.replace_table(rows).iterate_predictions([batch])


def map_table(directory: Path, shards: Sequence[TableShard]) -> MappedTable:
    """Raises `ValueError` for a damaged shard. The table stays valid if its files are deleted."""
    contents = [_map_file(directory / Path(shard.file_name).name) for shard in shards]
    return view_table(shards, contents)


def view_table(shards: Sequence[TableShard], contents: Sequence[Buffer]) -> MappedTable:
    """Like `map_table`, given the bytes of each shard's file."""
    with ThreadPoolExecutor() as executor:
        return MappedTable(list(executor.map(view_verified_rows, shards, contents)))


def _map_file(path: Path) -> Buffer:
    if not path.stat().st_size:
        raise ValueError(f"{path.name} is empty")
    with path.open("rb") as file:
        return memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))


def view_verified_rows(shard: TableShard, content: Buffer) -> NDArray[Any]:
    """Raises `ValueError` unless `content` is the file of `shard`."""
    if format_shard_name(xxhash.xxh3_128_hexdigest(content)) != shard.file_name:
        raise ValueError(f"{shard.file_name} does not match the checksum in its name")
    size = shard.row_count * shard.column_count * np.dtype(shard.dtype).itemsize
    values = np.frombuffer(content, shard.dtype, offset=len(content) - size)
    return values.reshape(shard.row_count, shard.column_count)


def decode_rows(stored: NDArray[Any], rows: Floats) -> None:
    """Write the values of a shard's rows to `rows`."""
    if stored.dtype == np.uint16:
        np.left_shift(stored, 16, out=rows.view(np.uint32), dtype=np.uint32)
    else:
        rows[:] = stored
