"""Local training of a PyTorch module."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, nullcontext
from dataclasses import dataclass
from typing import Any

import numpy as np
import torch
from msgspec.structs import replace
from numpy.typing import NDArray

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.buffers import Buffer
from scatterfit.core.label_counts import compute_label_bits
from scatterfit.core.rows import InputSummary, RowBatch
from scatterfit.core.statistics import LOSS_SCALE, Statistics, sum_statistics
from scatterfit.data.row_weights import compute_relative_weights, count_rows
from scatterfit.exchange.dense import DenseExchange
from scatterfit.kernels.arrays import Floats, allocate_rows
from scatterfit.models.evaluation.sample_loss import CustomLoss
from scatterfit.models.families.pytorch.custom_loss import compare_losses
from scatterfit.models.families.pytorch.embedding_exchange import EmbeddingExchange
from scatterfit.models.families.pytorch.global_state import (
    apply_settings,
    seed_random_state,
    use_one_thread,
)
from scatterfit.models.families.pytorch.network import Network
from scatterfit.models.families.pytorch.offset_response import OffsetProbe
from scatterfit.models.families.pytorch.optimizers import DenseOptimizer
from scatterfit.models.families.pytorch.probe import check_independent_rows, generate_probe_rows
from scatterfit.models.families.pytorch.tasks import TASKS
from scatterfit.models.families.pytorch.tensor_groups import TensorGroups, read_tensors
from scatterfit.models.families.pytorch.type_settings import NetworkSettings
from scatterfit.models.families.pytorch.user_code import ModuleSource, translate_errors
from scatterfit.models.families.pytorch.working_copy import WorkingCopy
from scatterfit.models.minibatches import iterate_minibatches
from scatterfit.models.network.rounds import RoundPlan

MAX_SCALED_LOSS_SUM = 2**62


@dataclass(frozen=True)
class TorchSpec:
    """What all learners of a model share."""

    training: ResolvedTraining
    settings: NetworkSettings
    plans: Sequence[RoundPlan]
    summary: InputSummary
    source: ModuleSource
    has_sorted_tensors: bool
    tensor_groups: TensorGroups
    tables: Sequence[EmbeddingExchange]
    vectors: Sequence[DenseExchange]
    """Adam's second moments, then one per entry of `tensor_groups.list_dense_groups()`."""
    probed_intercept_name: str | None = None
    """The intercept of a user's module, whose effect is measured on all evaluated rows."""


class TorchLearner:
    """Implements `Learner`. The module is a working copy, which every task first overwrites."""

    def __init__(self, spec: TorchSpec, build_network: Callable[[], Network]) -> None:
        self._spec = spec
        self._build_network = build_network
        self._build_working_copy()
        self._tables = [allocate_rows(*exchange.shape) for exchange in spec.tables]
        for table, exchange in zip(self._tables, spec.tables, strict=True):
            exchange.initialize_rows(table, 0)
        self._vectors = [vector.initial_values.copy() for vector in spec.vectors]
        self.arrays: Sequence[NDArray[Any]] = [*self._tables, *self._vectors]

    def train_shard(
        self, batches: Iterable[RowBatch], shard_index: int, history: Sequence[Statistics]
    ) -> tuple[Sequence[Sequence[Buffer]], Statistics]:
        spec = self._spec
        module = self._copy.network.module
        self._has_trained = True
        self._load_version()
        optimizer = DenseOptimizer(self._copy.parameters, self._vectors[0])
        with self._seed_task(len(history) + 1, shard_index), torch.enable_grad(), use_one_thread():
            statistics = self._train_rows(batches, optimizer, len(history))
        sections = [
            exchange.encode_changes(table, *trained.read_touched_rows(), shard_index)
            for exchange, table, trained in zip(
                spec.tables, self._tables, self._copy.table_optimizers, strict=True
            )
        ]
        with translate_errors("reading the module's tensors"):
            self._copy.check_tensors()
            vectors = [
                read_tensors(module, names) for _, names in spec.tensor_groups.list_dense_groups()
            ]
            for exchange, old_values, new_values in zip(
                spec.vectors, self._vectors, [optimizer.second_moments, *vectors], strict=True
            ):
                sections += [exchange.encode_sections(old_values, new_values, statistics.row_count)]
        return sections, statistics

    def evaluate_shard(self, batches: Iterable[RowBatch]) -> Buffer:
        network = self.load_served_network()
        with self._seed_task(0, 0), use_one_thread():
            outputs = self._iterate_checked_outputs(network, batches)
            if name := self._spec.probed_intercept_name:
                probe = OffsetProbe(network, name, generate_probe_rows(self._spec.summary))
                return probe.evaluate_outputs(outputs)
            return TASKS[network.config.task].evaluate_outputs(outputs)

    def compute_logits(self, batch: RowBatch) -> Floats:
        outputs = self.load_served_network().iterate_outputs([batch])
        return np.concatenate([logits for logits, _ in outputs])

    def measure_custom_loss(self, rows: RowBatch) -> CustomLoss | None:
        spec = self._spec
        if not spec.source.is_user_code:
            return None
        networks = (self.load_served_network(), self._build_network())
        with self._seed_task(0, 0):
            return compare_losses(*networks, rows, spec.summary, spec.settings.batch_size)

    def export_tensors(self) -> dict[str, NDArray[Any]]:
        return self.load_served_network().export_tensors()

    def load_served_network(self) -> Network:
        """Return the current version as an export has it, without state that training has left."""
        if self._has_trained and self._spec.source.is_user_code:
            self._build_working_copy()
        self._load_version()
        return self._copy.network

    def _build_working_copy(self) -> None:
        spec = self._spec
        self._copy = WorkingCopy(self._build_network(), spec.tensor_groups, spec.has_sorted_tensors)
        self._has_trained = False

    def _iterate_checked_outputs(
        self, network: Network, batches: Iterable[RowBatch]
    ) -> Iterator[tuple[Floats, RowBatch]]:
        for index, (outputs, batch) in enumerate(network.iterate_outputs(batches)):
            if index == 0 and self._spec.source.is_user_code:
                check_independent_rows(network, batch)
            yield outputs, batch

    def _seed_task(self, round_index: int, shard_index: int) -> AbstractContextManager[None]:
        """The replicas of a module that draws no random numbers can train in parallel threads."""
        if not self._spec.source.draws_random_numbers:
            return nullcontext()
        return seed_random_state(self._spec.training.seed, 1 + round_index, shard_index)

    def _load_version(self) -> None:
        self._copy.load_version(self._tables, self._vectors[1:])

    def _train_rows(
        self, batches: Iterable[RowBatch], optimizer: DenseOptimizer, finished_round_count: int
    ) -> Statistics:
        training = self._spec.training
        settings = self._spec.settings
        decay = 1 - finished_round_count / training.round_count
        learning_rate = self._spec.plans[finished_round_count].dense_step_size * decay
        network = self._copy.network
        totals = Statistics()
        label_bits = 0
        loss_sum = 0.0
        with translate_errors("training the module"):
            network.module.train()
        for batch in iterate_minibatches(batches, settings.batch_size):
            weights = compute_relative_weights(batch, self._spec.summary.unit_weight)
            with apply_settings(network.settings), translate_errors("training the module"):
                if batch.row_count == 1 < settings.batch_size:  # The task has only this row.
                    network.freeze_batch_statistics()
                loss = network.compute_loss(network.compute_outputs(batch), batch, weights)
                self._take_step(loss, batch.row_count, optimizer, learning_rate)
            loss_sum += batch.row_count * loss.item()
            totals = sum_statistics((totals, count_rows(batch.labels, weights)))
            if network.config.task == "multiclass":
                label_bits |= compute_label_bits(map(int, np.unique(batch.labels)))
        limit = MAX_SCALED_LOSS_SUM // (training.shard_count * training.round_count)
        if abs(loss_sum) * LOSS_SCALE > limit:
            return replace(totals, large_loss_sum=loss_sum, label_bits=label_bits)
        return replace(totals, scaled_loss_sum=round(loss_sum * LOSS_SCALE), label_bits=label_bits)

    def _take_step(
        self, loss: torch.Tensor, row_count: int, optimizer: DenseOptimizer, learning_rate: float
    ) -> None:
        """Descend `loss`, which is the mean over `row_count` rows."""
        embedding_learning_rate = self._spec.settings.embedding_learning_rate
        copy = self._copy
        inputs = [*copy.embeddings, *copy.parameters]
        gradients = torch.autograd.grad(loss, inputs, allow_unused=True)
        copy.restore_storages()
        for table, gradient in zip(copy.table_optimizers, gradients, strict=False):
            if gradient is not None:
                table.apply_gradient(gradient, row_count, embedding_learning_rate)
        optimizer.apply_gradients(list(gradients[len(copy.embeddings) :]), learning_rate)
