"""The families of types `fm` and `linear`."""

from dataclasses import dataclass

from scatterfit.config.model import ModelConfig, ResolvedTraining, TrainingConfig
from scatterfit.core.grid import Grid
from scatterfit.core.model import Model
from scatterfit.core.rows import InputSummary
from scatterfit.exchange.columns import EncodingSettings
from scatterfit.models.family import ModelFamily, Predictor, Tensors
from scatterfit.models.fm.settings import (
    MIN_SPARSIFIED_ROW_COUNT,
    FmSettings,
    LinearSettings,
    derive_encoding_settings,
    resolve_hashed_defaults,
)
from scatterfit.models.fm.shape import FM_SHAPE, LINEAR_SHAPE, RowShape
from scatterfit.models.sizes import MB, ModelProfile, ModelSizes

CACHE_MISS_SECONDS = 7e-9
"""What remains of a miss after prefetching. Only a table larger than `CACHE_SIZE` has misses."""
CACHE_SIZE = 32 * MB
EVALUATION_SECONDS_PER_FIELD = 5e-9


@dataclass(kw_only=True)
class HashedFamily(ModelFamily):
    """One table of hash buckets, each with the columns of `shape`."""

    settings_type: type[LinearSettings]
    shape: RowShape
    quantized_size: int
    """The bytes of a hash bucket in a quantized local update or delta."""
    train_seconds_per_field: float
    has_positional_fields = False

    def resolve_defaults(
        self, model: ModelConfig, training: TrainingConfig, summary: InputSummary, shard_count: int
    ) -> tuple[ModelConfig, ResolvedTraining]:
        width = self.shape.parameter_count
        return resolve_hashed_defaults(model, training, summary, shard_count, width)

    def estimate_sizes(self, model: ModelConfig, training: ResolvedTraining) -> ModelSizes:
        hash_bucket_count = self._count_hash_buckets(model)
        is_sequential = training.shard_count == 1
        is_bfloat16 = training.is_quantized and hash_bucket_count > MIN_SPARSIFIED_ROW_COUNT
        return ModelSizes(
            hash_bucket_count=hash_bucket_count,
            value_count=self.shape.value_count,
            state_count=0 if is_sequential else self.shape.parameter_count,
            resident_size=4 * self.shape.get_column_count(is_bfloat16, is_sequential),
            is_quantized=training.is_quantized,
            is_bfloat16=is_bfloat16,
        )

    def profile_model(
        self,
        model: ModelConfig,
        training: ResolvedTraining,
        summary: InputSummary,
        has_cuda_libraries: bool = False,
    ) -> ModelProfile:
        sizes = self.estimate_sizes(model, training)
        miss_fraction = max(0.0, 1 - CACHE_SIZE / (sizes.resident_size * sizes.hash_bucket_count))
        field_seconds = self.train_seconds_per_field + miss_fraction * CACHE_MISS_SECONDS
        rate = summary.positive_rate
        trained_fraction = rate + (1 - rate) * training.negative_sampling_rate
        return ModelProfile(
            **vars(sizes),
            update_count=sizes.value_count,
            quantized_update_size=self.quantized_size,
            quantized_delta_size=self.quantized_size,
            # With bfloat16 values, the undo log is inside the table.
            touched_size=0 if sizes.is_bfloat16 else 4 * sizes.value_count,
            encoding=derive_encoding_settings(training, summary, sizes.hash_bucket_count),
            train_seconds_per_row=summary.mean_value_count * trained_fraction * field_seconds,
            evaluation_seconds_per_row=summary.mean_value_count * EVALUATION_SECONDS_PER_FIELD,
        )

    def create_model(
        self,
        model: ModelConfig,
        training: ResolvedTraining,
        summary: InputSummary,
        grid: Grid,
        encoding: EncodingSettings | None,
    ) -> Model:
        from scatterfit.models.fm.model import create_hashed_model

        count = self._count_hash_buckets(model)
        return create_hashed_model(self.shape, count, training, summary, grid, encoding)

    def check_tensors(self, model: ModelConfig, tensors: Tensors) -> None:
        parameters = tensors["parameters"]
        expected_shape = (self._count_hash_buckets(model), self.shape.parameter_count)
        if parameters.dtype != "float32" or parameters.shape != expected_shape:
            raise ValueError(f"the parameters are not float32 values of shape {expected_shape}")

    def load_predictor(
        self, model: ModelConfig, summary: InputSummary, seed: int, tensors: Tensors
    ) -> Predictor:
        from scatterfit.models.fm.predictor import HashedPredictor

        return HashedPredictor(tensors["parameters"], self.shape, tensors["bias"].item())

    def _count_hash_buckets(self, model: ModelConfig) -> int:
        return max(1, (model.parameter_count or 0) // self.shape.parameter_count)


FM_FAMILY = HashedFamily(
    settings_type=FmSettings, shape=FM_SHAPE, quantized_size=8, train_seconds_per_field=10e-9
)
LINEAR_FAMILY = HashedFamily(
    settings_type=LinearSettings, shape=LINEAR_SHAPE, quantized_size=2, train_seconds_per_field=7e-9
)
