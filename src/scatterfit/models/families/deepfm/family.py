"""The family of type `deepfm`."""

import dataclasses
from itertools import pairwise

from msgspec.structs import replace

from scatterfit.config.model import ModelConfig, ResolvedTraining, TrainingConfig
from scatterfit.core.grid import Grid
from scatterfit.core.model import Model
from scatterfit.core.negative_sampling import list_trained_fractions
from scatterfit.core.rows import InputSummary
from scatterfit.errors import InvalidJobError
from scatterfit.exchange.columns import EncodingSettings
from scatterfit.models.delays.shape import create_delay_shape
from scatterfit.models.families.deepfm.settings import (
    DeepFmKeys,
    apply_network_defaults,
    list_layer_widths,
    read_hidden_widths,
)
from scatterfit.models.families.fm.family import FM_FAMILY
from scatterfit.models.families.fm.shape import FM_SHAPE, create_fm_shape
from scatterfit.models.interface.family import ModelFamily, Predictor, Tensors
from scatterfit.models.interface.sizes import ModelProfile, ModelSizes
from scatterfit.models.network.defaults import estimate_retained_gain

MAX_BATCH_SIZE = 1024
TRAIN_SECONDS_PER_WEIGHT = 0.038e-9
EVALUATION_SECONDS_PER_WEIGHT = 0.027e-9
"""Per row, forward and backward, with AVX2."""


class DeepFmFamily(ModelFamily):
    """The table of type `fm`, and dense layers."""

    settings_type = DeepFmKeys
    has_hashed_table = True
    has_heads = True

    def get_warmup_model(self, model: ModelConfig) -> ModelConfig:
        return FM_FAMILY.get_warmup_model(model)

    def inherit_settings(self, model: ModelConfig, base: ModelConfig) -> ModelConfig:
        return replace(model, arguments=base.arguments | model.arguments)

    def resolve_defaults(
        self, model: ModelConfig, training: TrainingConfig, summary: InputSummary, shard_count: int
    ) -> tuple[ModelConfig, ResolvedTraining]:
        if (training.batch_size or 0) > MAX_BATCH_SIZE:
            raise InvalidJobError(
                f"training.batch_size is {training.batch_size}, but type 'deepfm' allows at most "
                f"{MAX_BATCH_SIZE}"
            )
        model = replace(model, arguments={"hidden_widths": list(read_hidden_widths(model))})
        training = apply_network_defaults(training, summary, shard_count)
        return FM_FAMILY.resolve_defaults(model, training, summary, shard_count)

    def estimate_sizes(self, model: ModelConfig, training: ResolvedTraining) -> ModelSizes:
        sizes = FM_FAMILY.estimate_sizes(model, training)
        return dataclasses.replace(sizes, has_sparse_merge=True)

    def profile_model(
        self,
        model: ModelConfig,
        training: ResolvedTraining,
        summary: InputSummary,
        has_cuda_libraries: bool = False,
    ) -> ModelProfile:
        table = FM_FAMILY.profile_model(model, training, summary)
        shapes = pairwise(list_layer_widths(model, summary))
        weight_count = sum((input_width + 1) * width for input_width, width in shapes)
        row_seconds = weight_count * TRAIN_SECONDS_PER_WEIGHT
        pass_count = sum(head.row_fraction or 1 for head in summary.heads) or 1
        fractions = list_trained_fractions(training, summary)
        trained_pass_count = sum(fractions) / (max(fractions) or 1)
        hash_bucket_count = self.estimate_sizes(model, training).hash_bucket_count
        delay_shape = create_delay_shape(summary.field_count, hash_bucket_count)
        return dataclasses.replace(
            table,
            has_sparse_merge=True,
            # An update also has the convergence fraction of each parameter group.
            update_count=table.update_count + FM_SHAPE.group_count,
            quantized_update_size=table.quantized_update_size + FM_SHAPE.group_count,
            train_seconds_per_row=trained_pass_count * (table.train_seconds_per_row + row_seconds),
            evaluation_seconds_per_row=pass_count
            * (table.evaluation_seconds_per_row + weight_count * EVALUATION_SECONDS_PER_WEIGHT),
            dense_bytes=8 * weight_count * (len(summary.heads) or 1)
            + 4 * delay_shape.value_count * len(summary.delayed_indices),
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
        from scatterfit.models.families.deepfm.model import create_deepfm_model

        count = self.estimate_sizes(model, training).hash_bucket_count
        widths = list_layer_widths(model, summary)
        shape = create_fm_shape(model.rank)
        return create_deepfm_model(shape, widths, count, training, summary, grid, encoding)

    def check_tensors(self, model: ModelConfig, tensors: Tensors) -> None:
        FM_FAMILY.check_tensors(model, tensors)

    def load_predictor(
        self, model: ModelConfig, summary: InputSummary, seed: int, tensors: Tensors
    ) -> Predictor:
        from scatterfit.models.families.deepfm.layers import import_layers
        from scatterfit.models.families.deepfm.logits import DeepFmPredictor

        network = import_layers(list_layer_widths(model, summary), tensors)
        return DeepFmPredictor(
            tensors["parameters"], network, tensors["bias"].item(), 1 + model.rank
        )


DEEPFM_FAMILY = DeepFmFamily()
