"""The table of a replica or a working set, which a task trains in place and then restores."""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, replace
from functools import partial

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.buffers import Buffer
from scatterfit.core.grid import Grid
from scatterfit.core.rows import InputSummary, RowBatch
from scatterfit.core.statistics import Statistics, sum_statistics
from scatterfit.exchange.columns import EncodingSettings
from scatterfit.exchange.partition import TablePartition, partition_table, split_into_blocks
from scatterfit.exchange.requests import RowRequests
from scatterfit.exchange.table import TableExchange, TableRule
from scatterfit.kernels.arrays import Floats, Indices
from scatterfit.kernels.digests import MAX_SERIAL_PARAMETER_COUNT
from scatterfit.models.embeddings.compact_table import CompactTable
from scatterfit.models.families.fm.initialization import initialize_values
from scatterfit.models.families.fm.lazy_table import LazyTable
from scatterfit.models.families.fm.shape import RowShape
from scatterfit.models.families.fm.undo_log import (
    LocalChanges,
    UndoLog,
    create_undo_log,
    find_saved,
    flush_undo_log,
    list_touched_hash_buckets,
    reset_undo_log,
    save_all_rows,
    undo_changes,
)
from scatterfit.models.families.fm.vectors import CorrelatedDimensions, VectorEncoder

RESTORED_BLOCK_ROW_COUNT = 2**15

BatchTrainer = Callable[[Floats, RowBatch, int, UndoLog], Statistics]
"""Takes the table, a batch, the number of the task's earlier rows, and the log to record in."""


@dataclass(frozen=True)
class TableSpec:
    """What a model and its replicas derive from the job about their table."""

    shape: RowShape
    partition: TablePartition
    is_sequential: bool
    exchange: TableExchange
    requests: RowRequests
    vectors: VectorEncoder
    correlated_dimensions: CorrelatedDimensions

    @property
    def has_row_checksum(self) -> bool:
        return self.partition.row_count * self.shape.parameter_count > MAX_SERIAL_PARAMETER_COUNT


def create_table_spec(
    shape: RowShape,
    hash_bucket_count: int,
    training: ResolvedTraining,
    summary: InputSummary,
    grid: Grid,
    rule: TableRule,
    encoding: EncodingSettings,
    exchange_type: type[TableExchange] = TableExchange,
) -> TableSpec:
    partition = partition_table(hash_bucket_count, grid)

    def initialize_rows(rows: Floats, hash_buckets: Indices | range, seed: int) -> None:
        initialize_values(
            rows, hash_buckets, shape, seed, encoding.is_bfloat16, exchange.layout.has_narrow_rows
        )

    exchange = exchange_type(
        partition, grid, rule, shape.value_encodings, initialize_rows, encoding, training.seed
    )
    requests = RowRequests(partition, grid, exchange.layout)
    vectors = VectorEncoder(summary.vector_fields)
    dimensions = CorrelatedDimensions(summary, partition.row_count)
    is_sequential = training.shard_count == 1
    return TableSpec(shape, partition, is_sequential, exchange, requests, vectors, dimensions)


class WorkingTable:
    """Used by one thread at a time."""

    def __init__(self, spec: TableSpec, responses: Sequence[Buffer] | None = None) -> None:
        """Hold only the rows of `responses`, or all rows of version 0."""
        self._spec = spec
        is_bfloat16 = spec.exchange.is_bfloat16
        column_count = spec.shape.get_column_count(is_bfloat16, spec.is_sequential)
        is_inline = is_bfloat16 and not spec.is_sequential and spec.shape.is_specialized
        shape = spec.partition.row_count, column_count
        self._table = (
            LazyTable(shape, spec.exchange.layout.initialize_rows)
            if responses is None
            else CompactTable(spec.requests, responses, column_count)
        )
        self._log = create_undo_log(self._table.rows, spec.shape, is_inline)

    def get_rows(self) -> Floats:
        """Return the current version. A replica has one row per hash bucket."""
        return self._table.wait_until_filled()

    def translate_batch(self, batch: RowBatch) -> RowBatch:
        """Return `batch` with hashes that select its rows of `get_rows`."""
        self._table.wait_until_filled()
        batch = self._spec.vectors.encode_vectors(batch)
        return self._pack_batch(batch) if self._table.is_packed else batch

    def train_shard(
        self,
        batches: Iterable[RowBatch],
        shard_index: int,
        train_batch: BatchTrainer,
        compute_update: Callable[[LocalChanges], Floats],
    ) -> tuple[list[Buffer], Statistics]:
        """Return the table's sections. Restores the table, also if a callback raises."""
        table = self._table.rows
        shape = self._spec.shape
        log = self._log
        if log.is_inline and isinstance(self._table, CompactTable):
            _, rows = self._table.list_packed_rows(range(self._spec.partition.row_count))
            log = save_all_rows(table[: len(rows)], shape, log)
        statistics = Statistics()
        batches = map(self._spec.vectors.encode_vectors, batches)
        if self._table.is_packed:
            batches = map(self._pack_batch, batches)
        else:
            self._table.wait_until_filled()
        try:
            for batch in batches:
                part = train_batch(table, batch, statistics.row_count, log)
                flush_undo_log(log, is_listed=not self._table.is_packed)
                statistics = sum_statistics((statistics, part))
            extract_block = partial(self._extract_block, log, compute_update)
            count = len(rows) if log.is_complete else int(log.counts[0])
            sections = self._spec.exchange.stream_sections(extract_block, shard_index, count)
        except BaseException:
            flush_undo_log(log)
            hash_buckets = range(self._spec.partition.row_count)
            for block in split_into_blocks(hash_buckets, RESTORED_BLOCK_ROW_COUNT):
                _, rows = self._list_rows(block)
                undo_changes(table, shape, log, rows[find_saved(shape, log, rows)])
            raise
        finally:
            self._log = reset_undo_log(table, shape, self._log)
        self._table.start_filling()
        return sections, statistics

    def _pack_batch(self, batch: RowBatch) -> RowBatch:
        batch = replace(batch, hashes=self._table.pack_hashes(batch.hashes))
        if dimensions := batch.vector_dimensions:
            dimensions = dimensions._replace(hashes=self._table.pack_hashes(dimensions.hashes))
            batch = replace(batch, vector_dimensions=dimensions)
        if batch.list_hashes is None:
            return batch
        return replace(batch, list_hashes=self._table.pack_hashes(batch.list_hashes))

    def _list_rows(self, block: range) -> tuple[Indices, Indices]:
        """Return the hash buckets among `block` that training may have changed, and their rows."""
        if self._table.is_packed:
            return self._table.list_packed_rows(block)
        touched = list_touched_hash_buckets(self._log, block)
        return touched, touched

    def _extract_block(
        self, log: UndoLog, compute_update: Callable[[LocalChanges], Floats], block: range
    ) -> tuple[Indices, Floats] | None:
        """Restore the hash buckets among `block`. Return the trained ones and their update."""
        shape = self._spec.shape
        touched, rows = self._list_rows(block)
        if self._table.is_packed and not log.is_complete:
            is_saved = find_saved(shape, log, rows)  # Rows that did not train leave some unused.
            touched = touched[is_saved]
            rows = rows[is_saved]
        if not len(touched):
            return None
        changes = undo_changes(self._table.rows, shape, log, rows)
        # A complete log knows the trained hash buckets only by their curvature. A replica must
        # select the same ones.
        if log.is_inline and not (is_trained := changes.round_curvatures[:, 0] != 0).all():
            touched = touched[is_trained]
            changes = LocalChanges(*(values[is_trained] for values in changes))
        if not len(touched):
            return None
        self._spec.correlated_dimensions.scale_curvatures(touched, changes.round_curvatures)
        return touched, compute_update(changes)
