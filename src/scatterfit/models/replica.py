"""A full copy of a hashed model."""

from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import numpy as np

from scatterfit.buffers import Buffer
from scatterfit.config.model import TrainingConfig
from scatterfit.data.interface import RowBatch
from scatterfit.grid import split_evenly
from scatterfit.models.arrays import Floats, Indices, allocate_rows
from scatterfit.models.divergence import check_final_loss, check_progressive_loss
from scatterfit.models.initialization import initialize_values
from scatterfit.models.interface import Statistics, sum_statistics
from scatterfit.models.logits import compute_logits
from scatterfit.models.merge_rule import MergeRule
from scatterfit.models.metrics import evaluate_logits, sum_losses
from scatterfit.models.pages import FAULT_THREAD_COUNT
from scatterfit.models.partition import TablePartition, split_into_blocks
from scatterfit.models.shape import RowShape
from scatterfit.models.step_sizes import StepSettings, derive_shard_settings
from scatterfit.models.table_exchange import TableExchange
from scatterfit.models.training import train_batch
from scatterfit.models.undo_log import (
    UndoLog,
    create_undo_log,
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
    training: TrainingConfig
    rule: MergeRule
    exchange: TableExchange


class HashedLearner:
    """Implements `Learner` with one table, which it trains in place and then restores."""

    def __init__(self, spec: HashedSpec) -> None:
        self._spec, self._bias = spec, float(spec.step_settings.bias)
        is_bfloat16, is_sequential = spec.exchange.is_bfloat16, spec.step_settings.is_sequential
        column_count = spec.shape.get_column_count(is_bfloat16, is_sequential)
        is_inline = is_bfloat16 and not is_sequential
        self._table = allocate_rows(spec.partition.row_count, column_count)
        self.arrays = [self._table]
        self._log = create_undo_log(self._table, spec.shape, is_inline)

        def initialize_part(part: range) -> None:
            rows, is_bfloat16 = self._table[part.start : part.stop], spec.exchange.is_bfloat16
            initialize_values(rows, part.start, spec.shape, spec.training.seed, is_bfloat16)

        with ThreadPoolExecutor(FAULT_THREAD_COUNT) as executor:
            list(executor.map(initialize_part, split_evenly(len(self._table), FAULT_THREAD_COUNT)))

    def train_shard(
        self, batches: Iterable[RowBatch], shard_index: int, history: Sequence[Statistics]
    ) -> tuple[list[list[Buffer]], Statistics]:
        table, shape, settings = self._table, self._spec.shape, self._spec.step_settings
        check_progressive_loss(history, self._spec.training, self._bias)
        log, settings = self._log, derive_shard_settings(settings, shard_index)
        statistics, first_row_index = Statistics(), sum_statistics(history).row_count
        try:
            for batch in batches:
                row_index = first_row_index + statistics.row_count
                part = train_batch(table, shape, batch, settings, row_index, log)
                flush_undo_log(log)
                statistics = sum_statistics((statistics, part))
            return [self._extract_sections(log, shard_index)], statistics
        except BaseException:
            flush_undo_log(log)
            for block in split_into_blocks(range(len(table)), RESTORED_BLOCK_ROW_COUNT):
                undo_remaining_changes(table, shape, log, block)
            raise
        finally:
            self._log = reset_undo_log(table, shape, log)

    def evaluate_shard(self, batches: Iterable[RowBatch]) -> Buffer:
        """Raises `ModelError` if the batches of the divergence check have a high loss."""
        checked: list[Statistics] = []

        def iterate_holdout() -> Iterator[tuple[Floats, Floats]]:
            for batch in batches:
                logits = compute_logits(self._table, self._spec.shape, self._bias, batch)
                if batch.is_divergence_check:
                    checked.append(sum_losses(logits, batch.labels))
                else:
                    yield logits, batch.labels

        evaluation = evaluate_logits(iterate_holdout())
        check_final_loss(sum_statistics(checked), self._bias)
        return evaluation

    def export_tensors(self) -> dict[str, Floats]:
        """`parameters` is a view: per hash bucket, the linear weight and then the factors."""
        return {
            "bias": np.array([self._spec.step_settings.bias], np.float32),
            "parameters": self._table[:, : self._spec.shape.parameter_count],
        }

    def _extract_sections(self, log: UndoLog, shard_index: int) -> list[Buffer]:
        """Restore and encode one block at a time, while its rows are in the CPU's cache."""
        spec = self._spec

        def build_block(block: range) -> tuple[Indices, Floats] | None:
            if not len(touched := list_touched_hash_buckets(log, block)):
                return None
            changes = undo_changes(self._table, spec.shape, log, touched)
            return touched, spec.rule.build_report(changes)

        return spec.exchange.stream_sections(build_block, log.counts[0], shard_index)
