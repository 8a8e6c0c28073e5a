"""The family of type `dcn`."""

from functools import partial
from typing import Any

import msgspec
from msgspec.structs import replace

from scatterfit.config.job import convert_table
from scatterfit.config.model import ModelConfig, PinnedModule, ResolvedTraining, TrainingConfig
from scatterfit.core.rows import InputSummary
from scatterfit.models.families.pytorch.family import DEFAULT_EMBEDDING_LEARNING_RATE, NetworkFamily
from scatterfit.models.families.pytorch.type_settings import LayerSizes, NetworkSettings
from scatterfit.models.families.pytorch.user_code import ModuleSource
from scatterfit.models.interface.defaults import resolve_parameter_count

MIN_DEFAULT_PARAMETER_COUNT = 100_000
MAX_DEFAULT_PARAMETER_COUNT = 50_000_000
DEFAULT_PARAMETERS_PER_FEATURE = 2
MAX_CONSTANT_RATE_FIELD_COUNT = 40
EMBEDDING_LEARNING_RATE_SUM = 2.0
"""The logit sums the embeddings of all fields, so one step changes it in proportion to their count.

Above `MAX_CONSTANT_RATE_FIELD_COUNT`, the default rate is this value divided by the field count.
See journal/bugs/dcn-diverges-on-hundreds-of-fields.md.
"""


class DcnSettings(NetworkSettings, frozen=True):
    arguments: dict[str, Any]


class DcnFamily(NetworkFamily):
    """A deep and cross network."""

    settings_type = DcnSettings

    def inherit_settings(self, model: ModelConfig, base: ModelConfig) -> ModelConfig:
        """Each argument has a default, so each one that `model` omits is open."""
        return replace(model, arguments=base.arguments | model.arguments, pinned=base.get_pinned())

    def inherit_training(
        self, training: TrainingConfig, base: TrainingConfig, summary: InputSummary
    ) -> TrainingConfig:
        """The default rate is too small for the embeddings that a higher one has trained."""
        rate = min(base.embedding_learning_rate or 0, DEFAULT_EMBEDDING_LEARNING_RATE)
        is_higher = rate * summary.total_field_count > EMBEDDING_LEARNING_RATE_SUM
        if training.embedding_learning_rate or not is_higher:
            return training
        return replace(training, embedding_learning_rate=rate)

    def resolve_defaults(
        self, model: ModelConfig, training: TrainingConfig, summary: InputSummary, shard_count: int
    ) -> tuple[ModelConfig, ResolvedTraining]:
        if model.pinned is msgspec.UNSET:
            model = replace(model, pinned=PinnedModule(has_whole_matrices=True))
        sizes = self.get_layer_sizes(model)
        count = round(summary.row_count * summary.mean_value_count) * DEFAULT_PARAMETERS_PER_FEATURE
        count = min(max(count, MIN_DEFAULT_PARAMETER_COUNT), MAX_DEFAULT_PARAMETER_COUNT)
        model = replace(
            model,
            parameter_count=resolve_parameter_count(model, sizes.embedding_width, count),
            arguments=msgspec.json.decode(msgspec.json.encode(sizes)),
        )
        field_count = summary.total_field_count
        if training.embedding_learning_rate is None and field_count > MAX_CONSTANT_RATE_FIELD_COUNT:
            rate = EMBEDDING_LEARNING_RATE_SUM / field_count
            training = replace(training, embedding_learning_rate=rate)
        return super().resolve_defaults(model, training, summary, shard_count)

    def get_layer_sizes(self, model: ModelConfig) -> LayerSizes:
        return convert_table(model.arguments, LayerSizes, "model.arguments")

    def import_module_source(self, model: ModelConfig) -> ModuleSource:
        from scatterfit.models.families.dcn.network import build_dcn

        builder = partial(build_dcn, parameter_count=model.parameter_count or 0)
        return ModuleSource(
            builder,
            has_portable_tables=True,
            draws_random_numbers=False,
            intercept_name="cross_output.bias",
        )


DCN_FAMILY = DcnFamily()
