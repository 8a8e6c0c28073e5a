"""A full copy of a hashed model."""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from functools import partial

import numpy as np

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.buffers import Buffer
from scatterfit.core.rows import RowBatch
from scatterfit.core.schedule import is_pilot_round
from scatterfit.core.statistics import Statistics, sum_statistics
from scatterfit.exchange.partition import TablePartition, split_into_blocks
from scatterfit.exchange.table import TableExchange
from scatterfit.kernels.arrays import Floats, Indices
from scatterfit.models.evaluation.divergence import check_progressive_loss
from scatterfit.models.evaluation.metrics import evaluate_logits
from scatterfit.models.families.fm.gauss_newton import compute_pilot_update
from scatterfit.models.families.fm.lazy_table import LazyTable
from scatterfit.models.families.fm.logits import compute_logits
from scatterfit.models.families.fm.merge_rule import MergeRule
from scatterfit.models.families.fm.shape import RowShape
from scatterfit.models.families.fm.step_sizes import StepSettings, derive_shard_settings
from scatterfit.models.families.fm.training import train_batch
from scatterfit.models.families.fm.undo_log import (
    LocalChanges,
    create_undo_log,
    find_saved,
    flush_undo_log,
    list_touched_hash_buckets,
    reset_undo_log,
    undo_changes,
    undo_remaining_changes,
)

RESTORED_BLOCK_ROW_COUNT = 2**15


@dataclass(frozen=True)
class HashedSpec:
    """What a hashed model and its replicas derive from the job."""

    shape: RowShape
    partition: TablePartition
    step_settings: StepSettings
    round_step_settings: Sequence[StepSettings]
    training: ResolvedTraining
    rule: MergeRule
    exchange: TableExchange
    initialize_rows: Callable[[Floats, Indices | range], None]


class HashedLearner:
    """Implements `InterceptLearner` with one table, which it trains in place and then restores."""

    def __init__(self, spec: HashedSpec) -> None:
        self._spec = spec
        self._bias = float(spec.step_settings.bias)
        is_bfloat16 = spec.exchange.is_bfloat16
        is_sequential = spec.step_settings.is_sequential
        column_count = spec.shape.get_column_count(is_bfloat16, is_sequential)
        is_inline = is_bfloat16 and not is_sequential and spec.shape.is_specialized
        self._table = LazyTable((spec.partition.row_count, column_count), spec.initialize_rows)
        self._log = create_undo_log(self._table.rows, spec.shape, is_inline)

    @property
    def arrays(self) -> list[Floats]:
        return [self._table.wait_until_filled()]

    def train_shard(
        self, batches: Iterable[RowBatch], shard_index: int, history: Sequence[Statistics]
    ) -> tuple[list[list[Buffer]], Statistics]:
        table = self._table.rows
        shape = self._spec.shape
        settings = self._spec.round_step_settings[len(history)]
        compute_update: Callable[[LocalChanges], Floats]
        compute_update = partial(self._spec.rule.compute_local_update, steps=settings)
        if is_pilot_round(self._spec.training, len(history) + 1):
            compute_update = compute_pilot_update
        check_progressive_loss(
            history, self._spec.training, float(settings.bias), float(settings.high_weight)
        )
        log = self._log
        settings = derive_shard_settings(settings, shard_index)
        statistics = Statistics()
        first_row_index = sum_statistics(history).row_count
        if self._table.is_packed:
            batches = map(self._table.pack_batch, batches)
        else:
            self._table.wait_until_filled()
        try:
            for batch in batches:
                row_index = first_row_index + statistics.row_count
                part = train_batch(table, shape, batch, settings, row_index, log)
                flush_undo_log(log)
                statistics = sum_statistics((statistics, part))
            extract_block = partial(self._extract_block, compute_update)
            sections = self._spec.exchange.stream_sections(extract_block, shard_index)
        except BaseException:
            flush_undo_log(log)
            for block in split_into_blocks(range(len(table)), RESTORED_BLOCK_ROW_COUNT):
                undo_remaining_changes(table, shape, log, block)
            raise
        finally:
            self._log = reset_undo_log(table, shape, log)
        self._table.start_filling()
        return [sections], statistics

    def evaluate_shard(self, batches: Iterable[RowBatch]) -> Buffer:
        return evaluate_logits((self.compute_logits(batch), batch) for batch in batches)

    def compute_logits(self, batch: RowBatch) -> Floats:
        return compute_logits(self.arrays[0], self._spec.shape, self._bias, batch)

    def export_tensors(self) -> dict[str, Floats]:
        """`parameters` is a view: per hash bucket, the linear weight and then the factors."""
        return {
            "bias": np.array([self._spec.step_settings.bias], np.float32),
            "parameters": self.arrays[0][:, : self._spec.shape.parameter_count],
        }

    def _extract_block(
        self, compute_update: Callable[[LocalChanges], Floats], block: range
    ) -> tuple[Indices, Floats] | None:
        """Restore the hash buckets among `block`. Return the touched ones and their update."""
        shape = self._spec.shape
        log = self._log
        if self._table.is_packed:
            touched, rows = self._table.list_packed_rows(block)
            is_saved = find_saved(shape, log, rows)  # Negative sampling leaves some unused.
            touched = touched[is_saved]
            rows = rows[is_saved]
        else:
            touched = rows = list_touched_hash_buckets(log, block)
        if not len(touched):
            return None
        return touched, compute_update(undo_changes(self._table.rows, shape, log, rows))
