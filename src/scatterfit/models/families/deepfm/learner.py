"""A replica or a working set of a `deepfm` model."""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import chain

import msgspec
import numpy as np

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.buffers import Buffer
from scatterfit.core.rows import RowBatch
from scatterfit.core.statistics import Statistics, select_head_history, sum_statistics
from scatterfit.data.labels.flags import split_heads
from scatterfit.data.row_weights import (
    collect_unsampled_totals,
    compute_relative_weights,
    count_rows,
)
from scatterfit.kernels.arrays import Floats
from scatterfit.models.embeddings.head_rows import (
    get_tensor_prefix,
    remix_hashes,
)
from scatterfit.models.evaluation.divergence import check_progressive_loss
from scatterfit.models.evaluation.metrics import evaluate_logits
from scatterfit.models.evaluation.open_holdout import split_open_rows
from scatterfit.models.families.deepfm.heads import Head, HeadSpec, HeadTask
from scatterfit.models.families.deepfm.layers import Network, export_layers
from scatterfit.models.families.deepfm.logits import DeepFmPredictor
from scatterfit.models.families.deepfm.merge_rule import DeepFmRule
from scatterfit.models.families.fm.undo_log import UndoLog
from scatterfit.models.families.fm.working_table import TableSpec, WorkingTable
from scatterfit.models.minibatches import iterate_minibatches
from scatterfit.models.network.rounds import RoundPlan

MIN_BLOCK_ROW_COUNT = 8192
MAX_BLOCK_ROW_COUNT = 32768
"""The rows of one call of the kernel. The Python code around it runs with cold caches."""
MAX_BLOCK_HASH_COUNT = 2**20
MAX_BLOCK_PRODUCT_COUNT = 2**29
"""These bound the memory of a larger block, and the time until it reports progress."""


@dataclass(frozen=True)
class DeepFmSpec:
    """What a model and its replicas derive from the job."""

    training: ResolvedTraining
    table: TableSpec
    rule: DeepFmRule
    plans: Sequence[RoundPlan]
    widths: Sequence[int]
    initial_network: Network
    heads: Sequence[HeadSpec]
    unit_weight: float
    """That of all rows, as opposed to those of one head."""


class DeepFmLearner:
    """Implements `InterceptLearner`. A task trains a copy of the dense layers."""

    def __init__(self, spec: DeepFmSpec, responses: Sequence[Buffer] | None = None) -> None:
        self._spec = spec
        self._table = WorkingTable(spec.table, responses)
        self._heads = [Head(head, spec.initial_network) for head in spec.heads]

    @property
    def arrays(self) -> list[Floats]:
        dense = ((head.network.parameters, head.second_moments) for head in self._heads)
        delays = (head.delay_counts for head in self._heads if head.spec.delay_exchange)
        return [self._table.get_rows(), *chain.from_iterable(dense), *delays]

    def train_shard(
        self, batches: Iterable[RowBatch], shard_index: int, history: Sequence[Statistics]
    ) -> tuple[list[list[Buffer]], Statistics]:
        spec = self._spec
        plan = spec.plans[len(history)]
        tasks = [self._start_task(index, history) for index in range(len(self._heads))]
        row_totals: list[Statistics] = []
        unsampled: list[Statistics] = []

        def train_head(table: Floats, rows: RowBatch, _: int, log: UndoLog) -> Statistics:
            return tasks[rows.label_index].train_rows(table, rows, log)

        block_size = _choose_block_row_count(spec) // plan.batch_size * plan.batch_size
        blocks = iterate_minibatches(collect_unsampled_totals(batches, unsampled), block_size)
        if len(tasks) > 1:
            blocks = _count_blocks(blocks, spec.unit_weight, row_totals)
        head_rows = (tasks[rows.label_index].prepare_rows(rows) for rows in split_heads(blocks))
        table_sections, totals = self._table.train_shard(
            map(remix_hashes, head_rows),
            shard_index,
            train_head,
            partial(spec.rule.compute_local_update, plan),
        )
        if len(tasks) > 1:
            heads = tuple(task.compute_sums(spec.unit_weight) for task in tasks)
            totals = sum_statistics(row_totals)
            other_count = totals.row_count - tasks[0].totals.row_count
            totals = msgspec.structs.replace(totals, heads=heads, untrained_row_count=other_count)
        totals = sum_statistics([totals, *unsampled])
        dense_sections = [task.encode_sections(totals.row_count) for task in tasks]
        dense_sections += map(HeadTask.encode_delays, tasks)
        return [table_sections, *chain.from_iterable(dense_sections)], totals

    def evaluate_shard(self, batches: Iterable[RowBatch]) -> Buffer:
        """Open rows have sums of their own, for `derive_open_metrics`."""
        estimators = [head.create_estimator() for head in self._heads]

        def score_rows(rows: RowBatch) -> Iterator[tuple[Floats, RowBatch]]:
            logits = self.compute_logits(rows)
            if (delays := estimators[rows.label_index]) and rows.label_intervals is not None:
                exposures = delays.compute_exposures(rows)
                yield from split_open_rows(logits, rows, exposures, delays.is_identified)
            else:
                yield logits, rows

        return evaluate_logits(chain.from_iterable(map(score_rows, split_heads(batches))))

    def compute_logits(self, batch: RowBatch) -> Floats:
        head = self._heads[batch.label_index]
        bias = float(head.spec.step_settings.bias)
        batch = self._table.translate_batch(remix_hashes(batch))
        width = head.spec.embedding_width
        predictor = DeepFmPredictor(self._table.get_rows(), head.network, bias, width)
        return predictor.compute_logits(batch)

    def export_tensors(self) -> dict[str, Floats]:
        """Return the tensors of type `fm` with one bias per head, and those of the layers."""
        return {
            "bias": np.array([head.step_settings.bias for head in self._spec.heads], np.float32),
            "parameters": self._table.get_rows()[:, : self._spec.table.shape.parameter_count],
            **{
                get_tensor_prefix(index) + name: values
                for index, head in enumerate(self._heads)
                for name, values in export_layers(head.network, self._spec.widths).items()
            },
        }

    def _start_task(self, label_index: int, history: Sequence[Statistics]) -> HeadTask:
        """Raises `ModelError` if the head has diverged."""
        spec, head = self._spec, self._heads[label_index]
        steps = head.spec.step_settings
        history = select_head_history(history, label_index)
        subject = f" of data.label[{label_index}]" if len(self._heads) > 1 else ""
        training = msgspec.structs.replace(
            spec.training, negative_sampling_rate=steps.negative_rate
        )
        check_progressive_loss(
            history, training, float(steps.bias), float(steps.high_weight), subject
        )
        return HeadTask(head, history, steps)


def _choose_block_row_count(spec: DeepFmSpec) -> int:
    row_count = min(
        MAX_BLOCK_ROW_COUNT,
        int(MAX_BLOCK_HASH_COUNT / max(spec.heads[0].summary.mean_hash_bucket_count, 1)),
        MAX_BLOCK_PRODUCT_COUNT // len(spec.initial_network.parameters),
    )
    return max(row_count, MIN_BLOCK_ROW_COUNT)


def _count_blocks(
    blocks: Iterable[RowBatch], unit_weight: float, totals: list[Statistics]
) -> Iterator[RowBatch]:
    """Yield `blocks`, and append the counts of all rows of each one to `totals`."""
    for block in blocks:
        weights = None if block.weights is None else compute_relative_weights(block, unit_weight)
        totals.append(count_rows(block.labels, weights))
        yield block
