"""The table of a large export, as files of consecutive rows that a predictor memory-maps.

Each file has one tensor, `parameters`. If all its values are bfloat16, it has type uint16 and holds
their upper 16 bits. Otherwise it has type float32.
"""

import mmap
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any, Literal, Protocol

import msgspec
import numpy as np
import safetensors.numpy
import xxhash
from numpy.typing import NDArray

from scatterfit.core.buffers import Buffer
from scatterfit.core.rows import RowBatch
from scatterfit.kernels.arrays import Floats, Indices
from scatterfit.kernels.digests import TABLE_NAME
from scatterfit.models.interface.family import Predictor
from scatterfit.models.serving.export_files import format_shard_name
from scatterfit.models.serving.replacement import ExportWriter

SHARD_PARAMETER_COUNT = 1 << 24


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
    """Holds one shard at a time. The files do not depend on how the rows are split into blocks."""

    def __init__(self, writer: ExportWriter) -> None:
        self._writer = writer
        self._buffer: Floats = np.empty((0, 0), np.float32)
        self._buffered_count = 0
        self._shards: list[TableShard] = []

    def append_rows(self, rows: Floats) -> None:
        if not self._buffer.size:
            width = rows.shape[1]
            self._buffer = np.empty((SHARD_PARAMETER_COUNT // width, width), np.float32)
        while len(rows):
            target = self._buffer[self._buffered_count :][: len(rows)]
            target[:] = rows[: len(target)]
            rows = rows[len(target) :]
            self._buffered_count += len(target)
            if self._buffered_count == len(self._buffer):
                self._write_shard()

    def finish_table(self) -> tuple[TableShard, ...]:
        if self._buffered_count:
            self._write_shard()
        return tuple(self._shards)

    def _write_shard(self) -> None:
        rows = self._buffer[: self._buffered_count]
        halves = rows.view(np.uint16)
        is_bfloat16 = not halves[:, ::2].any()
        stored = np.ascontiguousarray(halves[:, 1::2]) if is_bfloat16 else rows
        content = safetensors.numpy.save({TABLE_NAME: stored})
        name = format_shard_name(xxhash.xxh3_128_hexdigest(content))
        self._writer.add_shard(name, content)
        self._shards.append(
            TableShard(name, len(rows), rows.shape[1], "uint16" if is_bfloat16 else "float32")
        )
        self._buffered_count = 0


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
            _decode_rows(shard, table[index * len(self.shards[0]) :][: len(shard)])
        return table

    def gather_rows(self, batch: RowBatch) -> tuple[Floats, RowBatch]:
        """Return the rows that `batch` uses, and `batch` with the hashes that select them there."""
        hash_buckets = self._compute_hash_buckets(batch.hashes.reshape(-1))
        if batch.list_hashes is None:
            table, hashes = self._read_rows(hash_buckets)
            return table, replace(batch, hashes=hashes.reshape(batch.hashes.shape))
        # Elements of a list that share a hash bucket count once, so they must share a row.
        elements, inverse = np.unique(
            self._compute_hash_buckets(batch.list_hashes), return_inverse=True
        )
        table, hashes = self._read_rows(np.concatenate([hash_buckets, elements]))
        field_hashes, element_hashes = np.split(hashes, [len(hash_buckets)])
        field_hashes = field_hashes.reshape(batch.hashes.shape)
        return table, replace(batch, hashes=field_hashes, list_hashes=element_hashes[inverse])

    def _compute_hash_buckets(self, hashes: Indices) -> Indices:
        return (hashes.astype(np.uint64) * self.shape[0] >> 32).astype(np.uint32)

    def _read_rows(self, hash_buckets: Indices) -> tuple[Floats, Indices]:
        """Return a table with one row for each of `hash_buckets`, and the hash of that row."""
        shard_indices, offsets = np.divmod(hash_buckets, np.uint32(len(self.shards[0])))
        order = np.argsort(shard_indices.astype(np.uint16), kind="stable")
        table = np.empty((max(len(order), 1), self.shape[1]), np.float32)
        start = 0
        for shard, count in zip(self.shards, np.bincount(shard_indices).tolist(), strict=False):
            if count:
                part = slice(start, start + count)
                _decode_rows(shard.take(offsets[order[part]], axis=0), table[part])
                start += count
        hashes = np.empty(len(order), np.uint32)
        hashes[order] = ((np.arange(1, len(order) + 1, dtype=np.uint64) << 32) - 1) // len(table)
        return table, hashes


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
        return MappedTable(list(executor.map(_view_verified_rows, shards, contents)))


def _map_file(path: Path) -> Buffer:
    if not path.stat().st_size:
        raise ValueError(f"{path.name} is empty")
    with path.open("rb") as file:
        return memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))


def _view_verified_rows(shard: TableShard, content: Buffer) -> NDArray[Any]:
    if format_shard_name(xxhash.xxh3_128_hexdigest(content)) != shard.file_name:
        raise ValueError(f"{shard.file_name} does not match the checksum in its name")
    size = shard.row_count * shard.column_count * np.dtype(shard.dtype).itemsize
    values = np.frombuffer(content, shard.dtype, offset=len(content) - size)
    return values.reshape(shard.row_count, shard.column_count)


def _decode_rows(stored: NDArray[Any], rows: Floats) -> None:
    if stored.dtype == np.uint16:
        np.left_shift(stored, 16, out=rows.view(np.uint32), dtype=np.uint32)
    else:
        rows[:] = stored
