"""A replica or a working set of a `deepfm` model."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from functools import partial

import numpy as np

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.buffers import Buffer
from scatterfit.core.rows import RowBatch
from scatterfit.core.statistics import Statistics
from scatterfit.exchange.dense import DenseExchange
from scatterfit.kernels.arrays import Floats
from scatterfit.models.evaluation.divergence import check_progressive_loss
from scatterfit.models.evaluation.metrics import evaluate_logits
from scatterfit.models.families.deepfm.dense_step import create_dense_state
from scatterfit.models.families.deepfm.layers import Network, copy_aligned, export_layers
from scatterfit.models.families.deepfm.logits import DeepFmPredictor
from scatterfit.models.families.deepfm.merge_rule import DeepFmRule
from scatterfit.models.families.deepfm.training import train_batch
from scatterfit.models.families.fm.shape import FM_WIDTH
from scatterfit.models.families.fm.step_sizes import StepSettings
from scatterfit.models.families.fm.working_table import TableSpec, WorkingTable
from scatterfit.models.minibatches import iterate_minibatches
from scatterfit.models.network.rounds import RoundPlan

ROWS_PER_KERNEL_CALL = 8192


@dataclass(frozen=True)
class DeepFmSpec:
    """What a model and its replicas derive from the job."""

    training: ResolvedTraining
    table: TableSpec
    rule: DeepFmRule
    step_settings: StepSettings
    plans: Sequence[RoundPlan]
    widths: Sequence[int]
    initial_network: Network
    parameter_exchange: DenseExchange
    moment_exchange: DenseExchange


class DeepFmLearner:
    """Implements `InterceptLearner`. A task trains a copy of the dense layers."""

    def __init__(self, spec: DeepFmSpec, responses: Sequence[Buffer] | None = None) -> None:
        self._spec = spec
        self._table = WorkingTable(spec.table, responses)
        parameters = copy_aligned(spec.initial_network.parameters)
        self._network = spec.initial_network._replace(parameters=parameters)
        self._second_moments = np.zeros_like(parameters)

    @property
    def arrays(self) -> list[Floats]:
        return [self._table.get_rows(), self._network.parameters, self._second_moments]

    def train_shard(
        self, batches: Iterable[RowBatch], shard_index: int, history: Sequence[Statistics]
    ) -> tuple[list[list[Buffer]], Statistics]:
        spec = self._spec
        steps, plan = spec.step_settings, spec.plans[len(history)]
        check_progressive_loss(history, spec.training, float(steps.bias), float(steps.high_weight))
        dense = create_dense_state(self._network, self._second_moments, plan.batch_size)
        table_sections, totals = self._table.train_shard(
            iterate_minibatches(batches, ROWS_PER_KERNEL_CALL // plan.batch_size * plan.batch_size),
            shard_index,
            partial(train_batch, dense, steps, plan),
            partial(spec.rule.compute_local_update, plan),
        )
        parameter_sections = spec.parameter_exchange.encode_sections(
            self._network.parameters, dense.network.parameters, totals.row_count
        )
        moment_sections = spec.moment_exchange.encode_sections(
            self._second_moments, dense.second_moments, totals.row_count
        )
        return [table_sections, parameter_sections, moment_sections], totals

    def evaluate_shard(self, batches: Iterable[RowBatch]) -> Buffer:
        return evaluate_logits((self.compute_logits(batch), batch) for batch in batches)

    def compute_logits(self, batch: RowBatch) -> Floats:
        bias = float(self._spec.step_settings.bias)
        batch = self._table.translate_batch(batch)
        return DeepFmPredictor(self._table.get_rows(), self._network, bias).compute_logits(batch)

    def export_tensors(self) -> dict[str, Floats]:
        """Return the tensors of type `fm`, and those of the layers."""
        return {
            "bias": np.array([self._spec.step_settings.bias], np.float32),
            "parameters": self._table.get_rows()[:, :FM_WIDTH],
            **export_layers(self._network, self._spec.widths),
        }
