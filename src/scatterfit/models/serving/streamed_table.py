"""Predicts with an export whose table does not fit in memory. See journal/scoring.md.

Rows are buffered in blocks. For each block, the table's shards are downloaded in turn, and only the
hash buckets of its rows are kept.
"""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.advances import report_advance
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.core.rows import RowBatch
from scatterfit.data.features.vectors import hash_dimensions
from scatterfit.data.sources.reading import map_ahead
from scatterfit.exchange.keys import KeySet
from scatterfit.kernels.arrays import Floats, Indices
from scatterfit.models.embeddings.head_rows import remix_array
from scatterfit.models.serving.export import TrainedModel, translate_load_errors
from scatterfit.models.serving.score_parts import list_kept_batches
from scatterfit.models.serving.table_shards import (
    MappedTable,
    TableShard,
    decode_rows,
    view_verified_rows,
)

DOWNLOAD_CONCURRENCY = 3
KEY_SIZE = 4


@dataclass(frozen=True)
class TableSubset(MappedTable):
    """Its only shard has the members of `key_set`, in ascending order."""

    key_set: KeySet

    def gather_rows(self, batch: RowBatch) -> tuple[Floats, RowBatch]:
        """Raises `ModelError` for a hash bucket that is not in the subset."""
        if dimensions := batch.vector_dimensions:
            dimensions = dimensions._replace(hashes=self._translate_hashes(dimensions.hashes))
        elements = None if batch.list_hashes is None else self._translate_hashes(batch.list_hashes)
        hashes = self._translate_hashes(batch.hashes)
        batch = replace(batch, hashes=hashes, list_hashes=elements, vector_dimensions=dimensions)
        return super().gather_rows(batch)

    def _translate_hashes(self, hashes: Indices) -> Indices:
        return self.key_set.find_hashes(hashes, 32 - self._bit_count)

    @property
    def _bit_count(self) -> int:
        return max(len(self.shards[0]), 1).bit_length()

    @cached_property
    def _layout(self) -> tuple[NDArray[np.int64], int, int, int]:
        """With a power of two as the row count, a shifted position is a hash of its row."""
        (rows,) = self.shards
        row_count = 1 << self._bit_count
        return np.array([(rows.ctypes.data, rows.itemsize)]), row_count, row_count, rows.shape[1]


class StreamedTable:
    """The shards of one export in the store."""

    def __init__(self, model: TrainedModel, files: Sequence[InputFile], source: FileSource) -> None:
        """`model` has no table, and `files` are those of its `table_shards`."""
        self._model = model
        self._shards = model.description.table_shards
        self._files = files
        self._source = source
        self._row_count = sum(shard.row_count for shard in self._shards)
        self._dtype = get_subset_dtype(self._shards)

    def attach_models(
        self, batches: Iterable[RowBatch], max_block_size: int
    ) -> Iterator[tuple[TrainedModel, RowBatch]]:
        """Yield each batch with a model for it, which the caller must release before the next.

        A block ends with the batch at which its rows and hash buckets reach `max_block_size` bytes.
        """
        batches = iter(batches)
        while True:
            key_set = KeySet(self._row_count)
            block = self._read_block(batches, key_set, max_block_size)
            if not block:
                return
            table = TableSubset([self._download_rows(key_set.sort_keys())], key_set)
            model = replace(self._model, mapped_table=table)
            block.reverse()
            while block:
                report_advance()
                yield model, block.pop()
            del model, table

    def _read_block(
        self, batches: Iterator[RowBatch], key_set: KeySet, max_size: int
    ) -> list[RowBatch]:
        """Return the next batches, and add the hash buckets of all their heads to `key_set`."""
        description = self._model.description
        dimensions = list(map(hash_dimensions, description.summary.vector_fields))
        bucket_size = KEY_SIZE + self._shards[0].column_count * self._dtype.itemsize
        block = []
        batch_size = max_key_count = 0
        for batch in batches:
            block.append(batch)
            batch_size += batch.size + sum(part.nbytes for part in list_kept_batches(batch))
            elements = [] if batch.list_hashes is None else [batch.list_hashes]
            for hashes in (batch.hashes, *elements, *dimensions):
                for index in range(len(description.data.label_names)):
                    key_set.add_hashes(remix_array(hashes, index))
                    max_key_count += hashes.size
            if batch_size + max_key_count * bucket_size >= max_size:
                max_key_count = key_set.number_keys()  # This scans the whole index.
                if batch_size + max_key_count * bucket_size >= max_size:
                    break
        return block

    def _download_rows(self, keys: Indices) -> NDArray[Any]:
        """Return the rows of the ascending `keys`. A shard without any of them is not read."""
        rows = np.empty((len(keys), self._shards[0].column_count), self._dtype)
        starts = np.cumsum([0, *(shard.row_count for shard in self._shards)], dtype=np.uint32)
        bounds = keys.searchsorted(starts)

        def copy_rows(index: int) -> None:
            file, part = self._files[index], slice(bounds[index], bounds[index + 1])
            content = self._source.read_file(file, 0, file.size)
            with translate_load_errors(file.name, file.name):
                stored = view_verified_rows(self._shards[index], content)
            selected = stored.take(keys[part] - starts[index], axis=0)
            if selected.dtype == rows.dtype:
                rows[part] = selected
            else:
                decode_rows(selected, rows[part])

        indices = np.flatnonzero(np.diff(bounds)).tolist()
        for _ in map_ahead(copy_rows, indices, DOWNLOAD_CONCURRENCY):
            report_advance()
        return rows


def get_subset_dtype(shards: Sequence[TableShard]) -> np.dtype[Any]:
    """Return the narrowest type that holds the values of all `shards`."""
    return np.dtype(np.uint16 if all(shard.dtype == "uint16" for shard in shards) else np.float32)
