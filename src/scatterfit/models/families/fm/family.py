"""The families of types `fm` and `linear`."""

from collections.abc import Callable
from dataclasses import dataclass

from scatterfit.config.model import DEFAULT_RANK, ModelConfig, ResolvedTraining, TrainingConfig
from scatterfit.core.grid import Grid
from scatterfit.core.model import Model
from scatterfit.core.rows import InputSummary
from scatterfit.exchange.columns import EncodingSettings
from scatterfit.models.families.fm.settings import (
    MIN_SPARSIFIED_ROW_COUNT,
    FmSettings,
    LinearSettings,
    derive_encoding_settings,
    resolve_hashed_defaults,
)
from scatterfit.models.families.fm.shape import LINEAR_SHAPE, RowShape, create_fm_shape
from scatterfit.models.interface.family import ModelFamily, Predictor, Tensors
from scatterfit.models.interface.sizes import MB, ModelProfile, ModelSizes

CACHE_MISS_SECONDS = 7e-9
"""What remains of a miss after prefetching. Only a table larger than `CACHE_SIZE` has misses."""
CACHE_SIZE = 32 * MB
EVALUATION_SECONDS_PER_FIELD = 5e-9
TIME_RATIO_OF_ANY_RANK = 1.5
TIME_RATIO_PER_FACTOR = 0.15
"""The kernels for any rank take these multiples of the default rank's time: journal/rank.md."""


class FmKeys(FmSettings, frozen=True):
    """Adds the keys of `[model]` to those of `[training]`."""

    rank: int


@dataclass(kw_only=True)
class HashedFamily(ModelFamily):
    """One table of hash buckets, each with the columns of `create_shape(model.rank)`."""

    settings_type: type[LinearSettings]
    create_shape: Callable[[int], RowShape]
    train_seconds_per_field: float
    has_positional_fields = False
    has_hashed_table = True

    def get_warmup_model(self, model: ModelConfig) -> ModelConfig:
        rank = DEFAULT_RANK if model.rank == DEFAULT_RANK else 1
        return ModelConfig(type=model.type, parameter_count=64, rank=rank)

    def resolve_defaults(
        self, model: ModelConfig, training: TrainingConfig, summary: InputSummary, shard_count: int
    ) -> tuple[ModelConfig, ResolvedTraining]:
        width = self.create_shape(model.rank).parameter_count
        return resolve_hashed_defaults(model, training, summary, shard_count, width)

    def estimate_sizes(self, model: ModelConfig, training: ResolvedTraining) -> ModelSizes:
        shape = self.create_shape(model.rank)
        hash_bucket_count = self._count_hash_buckets(model)
        is_sequential = training.shard_count == 1
        is_bfloat16 = training.is_quantized and hash_bucket_count > MIN_SPARSIFIED_ROW_COUNT
        return ModelSizes(
            hash_bucket_count=hash_bucket_count,
            value_count=shape.value_count,
            state_count=0 if is_sequential else shape.parameter_count,
            resident_size=4 * shape.get_column_count(is_bfloat16, is_sequential),
            is_quantized=training.is_quantized,
            is_bfloat16=is_bfloat16,
            has_working_sets=True,
        )

    def profile_model(
        self,
        model: ModelConfig,
        training: ResolvedTraining,
        summary: InputSummary,
        has_cuda_libraries: bool = False,
    ) -> ModelProfile:
        sizes = self.estimate_sizes(model, training)
        shape = self.create_shape(model.rank)
        time_ratio = TIME_RATIO_OF_ANY_RANK + TIME_RATIO_PER_FACTOR * model.rank
        value_count = summary.mean_hash_bucket_count * (1 if shape.is_specialized else time_ratio)
        # Each group has a scale and an accumulator of one byte, and each factor takes 4 bits.
        quantized_size = 2 * shape.group_count + shape.parameter_count // 2
        miss_fraction = max(0.0, 1 - CACHE_SIZE / (sizes.resident_size * sizes.hash_bucket_count))
        field_seconds = self.train_seconds_per_field + miss_fraction * CACHE_MISS_SECONDS
        return ModelProfile(
            **vars(sizes),
            update_count=sizes.value_count,
            quantized_update_size=quantized_size,
            quantized_delta_size=quantized_size,
            # With bfloat16 values, the undo log is inside the table.
            touched_size=0 if sizes.is_bfloat16 and shape.is_specialized else 4 * sizes.value_count,
            encoding=derive_encoding_settings(training, summary, sizes.hash_bucket_count),
            train_seconds_per_row=value_count * field_seconds,
            evaluation_seconds_per_row=value_count * EVALUATION_SECONDS_PER_FIELD,
        )

    def create_model(
        self,
        model: ModelConfig,
        training: ResolvedTraining,
        summary: InputSummary,
        grid: Grid,
        encoding: EncodingSettings | None,
    ) -> Model:
        from scatterfit.models.families.fm.model import create_hashed_model

        count = self._count_hash_buckets(model)
        shape = self.create_shape(model.rank)
        return create_hashed_model(shape, count, training, summary, grid, encoding)

    def check_tensors(self, model: ModelConfig, tensors: Tensors) -> None:
        parameters = tensors["parameters"]
        width = self.create_shape(model.rank).parameter_count
        expected_shape = (self._count_hash_buckets(model), width)
        if parameters.dtype != "float32" or parameters.shape != expected_shape:
            raise ValueError(f"the parameters are not float32 values of shape {expected_shape}")

    def load_predictor(
        self, model: ModelConfig, summary: InputSummary, seed: int, tensors: Tensors
    ) -> Predictor:
        from scatterfit.models.families.fm.predictor import HashedPredictor

        shape = self.create_shape(model.rank)
        return HashedPredictor(tensors["parameters"], shape, tensors["bias"].item())

    def _count_hash_buckets(self, model: ModelConfig) -> int:
        return max(1, (model.parameter_count or 0) // self.create_shape(model.rank).parameter_count)


FM_FAMILY = HashedFamily(
    settings_type=FmKeys, create_shape=create_fm_shape, train_seconds_per_field=10e-9
)
LINEAR_FAMILY = HashedFamily(
    settings_type=LinearSettings, create_shape=lambda _: LINEAR_SHAPE, train_seconds_per_field=7e-9
)
