"""A replica or a working set of a hashed model."""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from functools import partial

import numpy as np

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.buffers import Buffer
from scatterfit.core.rows import RowBatch
from scatterfit.core.schedule import is_pilot_round
from scatterfit.core.statistics import Statistics, sum_statistics
from scatterfit.data.row_weights import collect_unsampled_totals
from scatterfit.kernels.arrays import Floats
from scatterfit.models.evaluation.divergence import check_progressive_loss
from scatterfit.models.evaluation.metrics import evaluate_logits
from scatterfit.models.families.fm.gauss_newton import compute_pilot_update
from scatterfit.models.families.fm.logits import compute_logits
from scatterfit.models.families.fm.merge_rule import MergeRule
from scatterfit.models.families.fm.step_sizes import StepSettings
from scatterfit.models.families.fm.training import train_batch
from scatterfit.models.families.fm.undo_log import LocalChanges, UndoLog
from scatterfit.models.families.fm.working_table import TableSpec, WorkingTable


@dataclass(frozen=True)
class HashedSpec:
    """What a hashed model and its replicas derive from the job."""

    table: TableSpec
    step_settings: StepSettings
    round_step_settings: Sequence[StepSettings]
    training: ResolvedTraining
    rule: MergeRule


class HashedLearner:
    """Implements `InterceptLearner` with one table."""

    def __init__(self, spec: HashedSpec, responses: Sequence[Buffer] | None = None) -> None:
        self._spec = spec
        self._shape = spec.table.shape
        self._bias = float(spec.step_settings.bias)
        self._table = WorkingTable(spec.table, responses)

    @property
    def arrays(self) -> list[Floats]:
        return [self._table.get_rows()]

    def train_shard(
        self, batches: Iterable[RowBatch], shard_index: int, history: Sequence[Statistics]
    ) -> tuple[list[list[Buffer]], Statistics]:
        settings = self._spec.round_step_settings[len(history)]
        compute_update: Callable[[LocalChanges], Floats]
        compute_update = partial(self._spec.rule.compute_local_update, steps=settings)
        if is_pilot_round(self._spec.training, len(history) + 1):
            compute_update = compute_pilot_update
        check_progressive_loss(
            history, self._spec.training, float(settings.bias), float(settings.high_weight)
        )
        first_row_index = sum_statistics(history).row_count

        def train_rows(table: Floats, batch: RowBatch, offset: int, log: UndoLog) -> Statistics:
            return train_batch(table, self._shape, batch, settings, first_row_index, log, offset)

        unsampled: list[Statistics] = []
        batches = collect_unsampled_totals(batches, unsampled)
        sections, totals = self._table.train_shard(batches, shard_index, train_rows, compute_update)
        return [sections], sum_statistics([totals, *unsampled])

    def evaluate_shard(self, batches: Iterable[RowBatch]) -> Buffer:
        return evaluate_logits((self.compute_logits(batch), batch) for batch in batches)

    def compute_logits(self, batch: RowBatch) -> Floats:
        batch = self._table.translate_batch(batch)
        return compute_logits(self.arrays[0], self._shape, self._bias, batch)

    def export_tensors(self) -> dict[str, Floats]:
        """`parameters` is a view: per hash bucket, the linear weight and then the factors."""
        return {
            "bias": np.array([self._spec.step_settings.bias], np.float32),
            "parameters": self.arrays[0][:, : self._shape.parameter_count],
        }
