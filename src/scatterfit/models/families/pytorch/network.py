"""Builds a job's module and calls it reproducibly."""

import copy
import inspect
from collections.abc import Callable, Hashable, Iterable, Iterator
from dataclasses import dataclass
from typing import Any

import msgspec
import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn

from scatterfit.config.model import ModelConfig
from scatterfit.core.advances import report_advance
from scatterfit.core.rows import InputSummary, RowBatch
from scatterfit.errors import ModelError
from scatterfit.kernels.arrays import Floats
from scatterfit.models.families.pytorch.global_state import (
    DEFAULT_SETTINGS,
    Settings,
    apply_settings,
    read_settings,
    seed_random_state,
    use_one_thread,
)
from scatterfit.models.families.pytorch.tasks import TASKS, convert_class_labels
from scatterfit.models.families.pytorch.tensor_groups import (
    convert_to_array,
    has_shared_storage,
    separate_storages,
)
from scatterfit.models.families.pytorch.user_code import (
    ModuleSource,
    compute_builder_digests,
    import_builder,
    translate_errors,
)
from scatterfit.models.minibatches import iterate_minibatches, iterate_padded_blocks

INFERENCE_BATCH_SIZE = 512
PREDICTION_BATCH_SIZE = 128
"""The rounding of a matrix product depends on its row count, so `predict` always has this one."""

_import_settings: dict[Hashable, Settings] = {}
"""By builder and source digests. Only the first import of an installed module runs its code."""


@dataclass(frozen=True)
class Network:
    module: nn.Module
    loss: Callable[[Tensor, Tensor], Tensor]
    config: ModelConfig
    settings: Settings
    """The settings of PyTorch that the builder has selected."""

    def compute_outputs(self, batch: RowBatch) -> Tensor:
        """Return a vector, or for task `multiclass` a matrix. Passes the module copies."""
        row_count = len(batch.hashes)
        values = batch.numeric_values
        numeric = torch.empty(row_count, 0) if values is None else torch.tensor(values)
        hashes = torch.tensor(batch.hashes, dtype=torch.int64)
        keywords = {}
        if batch.vector_values is not None:
            keywords["vectors"] = torch.tensor(batch.vector_values)
        outputs = self.module(numeric, hashes, *_convert_lists(batch), **keywords)
        if not isinstance(outputs, Tensor):
            raise ModelError(f"the module returned {type(outputs).__name__}, expected a Tensor")
        shape = tuple(outputs.shape)
        if self.config.task != "multiclass" and shape in ((row_count,), (row_count, 1)):
            return outputs.reshape(row_count)
        if self.config.task == "multiclass" and len(shape) == 2 and shape[0] == row_count:
            return outputs
        expected = (
            "(row_count, class_count)" if self.config.task == "multiclass" else "(row_count,)"
        )
        raise ModelError(
            f"the module returned shape {shape} for {row_count} rows, but model.task "
            f"{self.config.task!r} requires {expected}"
        )

    def compute_loss(self, outputs: Tensor, batch: RowBatch, relative_weights: Floats) -> Tensor:
        """Return the finite mean of the rows' losses, each multiplied by its weight."""
        labels = torch.tensor(batch.labels)
        if self.config.task == "multiclass":
            labels = torch.tensor(convert_class_labels(batch.labels, outputs.shape[1]))
        if batch.weights is None:
            loss = self.loss(outputs, labels)
        else:
            loss = self._compute_row_losses(outputs, labels) * torch.tensor(relative_weights)
        if isinstance(loss, Tensor) and loss.shape == labels.shape:
            loss = loss.mean()
        if not isinstance(loss, Tensor) or loss.numel() != 1:
            raise ModelError(
                "the loss must return a Tensor with one element, the mean of the rows, or with "
                "one element per row"
            )
        if not np.isfinite(loss.item()):
            raise ModelError(
                f"the loss of a minibatch is {loss.item()}; lower the learning rates, and replace "
                "missing numeric values, which are NaN, in the module"
            )
        return loss

    def freeze_batch_statistics(self) -> None:
        """Make batch normalization use its running statistics, since it rejects a single row."""
        for submodule in self.module.modules():
            if isinstance(submodule, nn.BatchNorm1d | nn.BatchNorm2d | nn.BatchNorm3d):
                submodule.eval()

    def _compute_row_losses(self, outputs: Tensor, labels: Tensor) -> Tensor:
        loss: Any = self.loss
        if hasattr(loss, "reduction"):  # Every loss of `torch.nn` has this attribute.
            loss = copy.copy(loss)
            loss.reduction = "none"
        row_losses = loss(outputs, labels)
        if not isinstance(row_losses, Tensor) or row_losses.shape != labels.shape:
            raise ModelError(
                "with data.weight, the loss must be one of torch.nn or return one element per row"
            )
        return row_losses

    def iterate_outputs(
        self, batches: Iterable[RowBatch], batch_size: int = INFERENCE_BATCH_SIZE
    ) -> Iterator[tuple[Floats, RowBatch]]:
        """Yield finite outputs in evaluation mode with their rows, in input order."""
        for batch in iterate_minibatches(batches, batch_size):
            with (
                apply_settings(self.settings),
                translate_errors("evaluating the module"),
                torch.no_grad(),
            ):
                self.module.eval()
                outputs = self.compute_outputs(batch).detach().float().numpy()
            if not np.isfinite(outputs).all():
                raise ModelError("the module computes a non-finite output")
            yield outputs, batch

    def iterate_predictions(self, batches: Iterable[RowBatch]) -> Iterator[NDArray[np.float64]]:
        """Yield probabilities, rows of class probabilities or values, as `model.task` defines."""
        for block, row_count in iterate_padded_blocks(batches, PREDICTION_BATCH_SIZE):
            [(outputs, _)] = self.iterate_outputs([block])
            report_advance()
            yield TASKS[self.config.task].compute_predictions(outputs)[:row_count]

    def export_tensors(self) -> dict[str, NDArray[Any]]:
        """Return the module's `state_dict` as arrays."""
        with translate_errors("converting the module's state_dict to NumPy"):
            state = self.module.state_dict()
            return {name: convert_to_array(tensor.contiguous()) for name, tensor in state.items()}


def _convert_lists(batch: RowBatch) -> tuple[Tensor, ...]:
    """Return the hashes of all lists and the start of each, as `nn.EmbeddingBag` takes them."""
    if batch.list_lengths is None:
        return ()
    lengths = torch.tensor(batch.list_lengths, dtype=torch.int64).flatten()
    return torch.tensor(batch.list_hashes, dtype=torch.int64), lengths.cumsum(0) - lengths


def _check_forward_signature(module: nn.Module, summary: InputSummary) -> None:
    """Raise `ModelError` unless `module` accepts the arguments for the job's lists and vectors."""
    names = ["numeric", "hashes"]
    keywords: dict[str, None] = {}
    kinds = []
    if summary.list_count:
        names += ["list_hashes", "list_offsets"]
        kinds.append("list columns")
    if summary.vector_fields:
        keywords["vectors"] = None
        kinds.append("data.vectors")
    if not kinds:
        return
    try:
        inspect.signature(module.forward).bind(*names, **keywords)
    except TypeError:
        raise ModelError(
            f"the job has {' and '.join(kinds)}, so the module's forward must accept "
            f"({', '.join([*names, *keywords])})"
        ) from None


def import_user_source(import_path: str, directory: str | None) -> ModuleSource:
    """Import a builder with the same random numbers and initial settings in every process."""
    digests = compute_builder_digests(import_path, directory)
    key = (import_path, directory, *digests.items())
    with seed_random_state(0), apply_settings(DEFAULT_SETTINGS, is_exclusive=True):
        builder = import_builder(import_path, directory)
        settings = _import_settings.setdefault(key, read_settings())
    return ModuleSource(builder, source_digests=digests, import_settings=settings)


def create_network_factory(
    source: ModuleSource, config: ModelConfig, summary: InputSummary, seed: int
) -> Callable[[], Network]:
    """Return a function that builds version 0."""
    fixed_settings = {"deterministic": DEFAULT_SETTINGS["deterministic"]}

    def build_network() -> Network:
        with (
            seed_random_state(seed),
            apply_settings(source.import_settings or DEFAULT_SETTINGS, source.is_user_code),
            translate_errors("building the module"),
        ):
            match source.builder(summary, **config.arguments):
                case (nn.Module() as module, loss) if callable(loss):
                    _check_forward_signature(module, summary)
                    return Network(module, loss, config, read_settings() | fixed_settings)
        raise ModelError(f"model.builder {config.builder!r} must return (nn.Module, loss function)")

    return build_network


def load_tensors(network: Network, tensors: dict[str, NDArray[Any]]) -> None:
    """Load a `state_dict` and any non-persistent buffers, and select evaluation mode."""
    module = network.module
    # OpenMP hangs in a forked process if the parent has started its threads.
    with translate_errors("loading the state_dict"), use_one_thread():
        # Other strides select other kernels, which would change the bits of an old export.
        if network.config.pinned is not msgspec.UNSET or has_shared_storage(module):
            separate_storages(module)
        state = {name: torch.from_numpy(array) for name, array in tensors.items()}
        persistent_names = module.state_dict().keys()
        for name, buffer in module.named_buffers():
            if name in state and name not in persistent_names:
                buffer.data.copy_(state.pop(name))
        module.load_state_dict(state)
        module.eval()
