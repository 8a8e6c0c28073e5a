"""The family of type `torch`, and what it shares with every network that PyTorch trains."""

import dataclasses
import math
from abc import abstractmethod
from itertools import pairwise
from pathlib import Path

from msgspec import UNSET
from msgspec.structs import replace

from scatterfit.config.local_paths import expand_local_path
from scatterfit.config.model import (
    ModelConfig,
    PinnedModule,
    ResolvedTraining,
    TrainingConfig,
    resolve_training,
)
from scatterfit.core.grid import Grid
from scatterfit.core.model import Model
from scatterfit.core.rows import InputSummary, RowOptions
from scatterfit.errors import InvalidJobError
from scatterfit.exchange.columns import EncodingSettings
from scatterfit.models.families.pytorch.type_settings import (
    LayerSizes,
    NetworkSettings,
    TorchSettings,
)
from scatterfit.models.families.pytorch.user_code import (
    ModuleSource,
    check_pinned_sources,
    check_torch_installed,
    compute_builder_digests,
)
from scatterfit.models.interface.defaults import choose_check_fraction
from scatterfit.models.interface.family import ModelFamily, Predictor, Tensors
from scatterfit.models.interface.sizes import MB, ModelProfile, ModelSizes
from scatterfit.models.network.defaults import apply_schedule_defaults, estimate_retained_gain

SEQUENTIAL_ROUND_COUNT = 24
DEFAULT_DENSE_LEARNING_RATE = 0.0015
DEFAULT_EMBEDDING_LEARNING_RATE = 0.05
MIN_DEFAULT_BATCH_SIZE = 32
MAX_DEFAULT_BATCH_SIZE = 256
MIN_STEP_COUNT = 1536
"""The default batch size leaves a shard or the pilot this many steps per epoch, if possible."""
ASSUMED_PARAMETER_COUNT = 1_000_000
"""The planner never runs a builder. It treats type `torch` as a default `dcn` of this size."""
TORCH_SECONDS_PER_STEP = 1.3e-3
TORCH_SECONDS_PER_MULTIPLY_ADD = 0.11e-9
"""Forward and backward."""
TORCH_SECONDS_PER_FIELD = 80e-9
TORCH_RELOAD_SECONDS_PER_PARAMETER = 1e-9


class NetworkFamily(ModelFamily):
    """Embedding tables and dense layers in an `nn.Module`."""

    has_fast_import = False

    @abstractmethod
    def get_layer_sizes(self, model: ModelConfig) -> LayerSizes:
        """Return the sizes that memory and time are estimated from."""

    @abstractmethod
    def import_module_source(self, model: ModelConfig) -> ModuleSource:
        """Import the function that builds the module."""

    def resolve_defaults(
        self, model: ModelConfig, training: TrainingConfig, summary: InputSummary, shard_count: int
    ) -> tuple[ModelConfig, ResolvedTraining]:
        training = apply_schedule_defaults(training, summary, shard_count)
        pilot_row_count = int(summary.row_count * (training.pilot_fraction or 0))
        row_count = max(summary.row_count // shard_count, pilot_row_count)
        batch_size = max(row_count // MIN_STEP_COUNT, MIN_DEFAULT_BATCH_SIZE)
        return model, resolve_training(
            training,
            shard_count=shard_count,
            round_count=SEQUENTIAL_ROUND_COUNT,
            pilot_fraction=0.0,
            batch_size=min(batch_size, MAX_DEFAULT_BATCH_SIZE),
            dense_learning_rate=DEFAULT_DENSE_LEARNING_RATE,
            embedding_learning_rate=DEFAULT_EMBEDDING_LEARNING_RATE,
            divergence_check_fraction=choose_check_fraction(summary),
        )

    def estimate_sizes(self, model: ModelConfig, training: ResolvedTraining) -> ModelSizes:
        width = self.get_layer_sizes(model).embedding_width
        return ModelSizes(
            hash_bucket_count=max(1, _get_parameter_count(model) // width),
            value_count=width + 1,
            state_count=width,
            resident_size=4 * (3 * width + 3),
            is_quantized=training.is_quantized,
            has_copying_merge=True,
        )

    def profile_model(
        self,
        model: ModelConfig,
        training: ResolvedTraining,
        summary: InputSummary,
        has_cuda_libraries: bool = False,
    ) -> ModelProfile:
        sizes = self.get_layer_sizes(model)
        width = sizes.embedding_width
        input_width = width * summary.total_field_count
        weight_count = sum(a * b for a, b in pairwise((input_width, *sizes.hidden_widths, 1)))
        weight_count += 2 * sizes.cross_layer_count * sizes.cross_rank * input_width
        row_seconds = weight_count * TORCH_SECONDS_PER_MULTIPLY_ADD
        row_seconds += summary.mean_value_count * TORCH_SECONDS_PER_FIELD
        row_seconds += summary.dimension_count * width * TORCH_SECONDS_PER_MULTIPLY_ADD
        vector_size = 1 + math.ceil(width / 2)
        step_seconds = TORCH_SECONDS_PER_STEP / NetworkSettings.read(training).batch_size
        return ModelProfile(
            **vars(self.estimate_sizes(model, training)),
            update_count=width + 2,
            quantized_update_size=vector_size + 2,
            quantized_delta_size=vector_size + 1,
            touched_size=4 * (width + 3),
            encoding=EncodingSettings(training.is_quantized),
            train_seconds_per_row=row_seconds + step_seconds,
            evaluation_seconds_per_row=row_seconds / 3,
            import_seconds=3.8 if has_cuda_libraries else 2.4,
            runtime_bytes=(820 if has_cuda_libraries else 380) * MB,
            dense_bytes=8 * weight_count,
            task_overhead_seconds=_get_parameter_count(model) * TORCH_RELOAD_SECONDS_PER_PARAMETER,
        )

    def estimate_retained_gain(self, training: ResolvedTraining) -> float:
        return estimate_retained_gain(training)

    def create_model(
        self,
        model: ModelConfig,
        training: ResolvedTraining,
        summary: InputSummary,
        grid: Grid,
        encoding: EncodingSettings | None,
    ) -> Model:
        check_torch_installed()
        from scatterfit.models.families.pytorch.model import create_torch_model

        return create_torch_model(self.import_module_source(model), model, training, summary, grid)

    def load_predictor(
        self, model: ModelConfig, summary: InputSummary, seed: int, tensors: Tensors
    ) -> Predictor:
        check_torch_installed()
        from scatterfit.models.families.pytorch.model import load_network

        return load_network(self.import_module_source(model), model, summary, seed, tensors)


class TorchFamily(NetworkFamily):
    """The module that `model.builder` returns. `model.parameter_count` may stay None."""

    settings_type = TorchSettings
    has_known_size = False

    def prepare_model_table(self, model: ModelConfig, directory: Path) -> ModelConfig:
        _get_builder_path(model)
        import_directory = directory / expand_local_path(model.import_directory or "")
        return replace(model, import_directory=str(import_directory))

    def inherit_settings(self, model: ModelConfig, base: ModelConfig) -> ModelConfig:
        pinned = base.get_pinned()
        pinned = replace(pinned, chain_index=pinned.chain_index + 1, base_digest=None)
        return replace(model, pinned=pinned)

    def resolve_defaults(
        self, model: ModelConfig, training: TrainingConfig, summary: InputSummary, shard_count: int
    ) -> tuple[ModelConfig, ResolvedTraining]:
        digests = compute_builder_digests(_get_builder_path(model), model.import_directory)
        pinned = PinnedModule(has_sorted_tensors=True, has_whole_matrices=True)
        pinned = pinned if model.pinned is UNSET else model.pinned
        model = replace(model, pinned=replace(pinned, source_digests=digests))
        return super().resolve_defaults(model, training, summary, shard_count)

    def get_row_options(self, model: ModelConfig) -> RowOptions:
        return RowOptions(has_numeric_values=True, has_real_labels=model.task != "binary")

    def get_warmup_model(self, model: ModelConfig) -> ModelConfig:
        """No builder may run at submission, and `dcn` calls the same kernels."""
        return super().get_warmup_model(ModelConfig(type="dcn"))

    def get_layer_sizes(self, model: ModelConfig) -> LayerSizes:
        return LayerSizes()

    def import_module_source(self, model: ModelConfig) -> ModuleSource:
        from scatterfit.models.families.pytorch.network import import_user_source

        check_pinned_sources(model)  # An error in edited code must not fail the run.
        source = import_user_source(_get_builder_path(model), model.import_directory)
        check_pinned_sources(model)  # A file may have been edited during the import.
        return source

    def profile_model(
        self,
        model: ModelConfig,
        training: ResolvedTraining,
        summary: InputSummary,
        has_cuda_libraries: bool = False,
    ) -> ModelProfile:
        profile = super().profile_model(model, training, summary, has_cuda_libraries)
        assumption = (
            "model.builder is not run: the module is assumed to cost as much as a default dcn with "
            f"{_get_parameter_count(model):,} parameters (model.parameter_count)"
        )
        return dataclasses.replace(profile, assumptions=(assumption,))


def _get_parameter_count(model: ModelConfig) -> int:
    return model.parameter_count or ASSUMED_PARAMETER_COUNT


def _get_builder_path(model: ModelConfig) -> str:
    if model.builder is None:
        raise InvalidJobError("model.type 'torch' requires builder, but model.builder is not set")
    return model.builder


TORCH_FAMILY = TorchFamily()
