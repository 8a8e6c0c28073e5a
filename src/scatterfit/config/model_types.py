"""What the job file needs from a model type, and the lookup of a type by its name.

A type is imported when it is first used. Another package adds one as an entry point in
`ENTRY_POINT_GROUP`, whose object is a `scatterfit.models.interface.family.ModelFamily`.
"""

import functools
from importlib import import_module
from pathlib import Path
from typing import Self, cast

import msgspec
from msgspec.structs import asdict

from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.errors import InvalidJobError

ENTRY_POINT_GROUP = "scatterfit.model_families"
BUILT_IN_TYPES = {
    "fm": "scatterfit.models.families.fm.family:FM_FAMILY",
    "linear": "scatterfit.models.families.fm.family:LINEAR_FAMILY",
    "deepfm": "scatterfit.models.families.deepfm.family:DEEPFM_FAMILY",
    "dcn": "scatterfit.models.families.dcn.family:DCN_FAMILY",
    "torch": "scatterfit.models.families.pytorch.family:TORCH_FAMILY",
}
COMMON_MODEL_KEYS = ("type", "parameter_count")
COMMON_TRAINING_KEYS = (
    *("shard_count", "round_count", "epoch_count", "schedule", "encoding", "seed"),
    *("tune", "tuned"),
)


class TypeSettings(msgspec.Struct, frozen=True):
    """A subclass has a field for each key that its type accepts besides the common ones."""

    @classmethod
    def read(cls, *tables: ModelConfig | TrainingConfig) -> Self:
        """Return the values of the fields in resolved `tables`."""
        values = {key: value for table in tables for key, value in asdict(table).items()}
        return cls(**{key: values[key] for key in cls.__struct_fields__})


class ModelType:
    """The part of a `ModelFamily` that reads job files."""

    settings_type: type[TypeSettings] = TypeSettings
    has_heads = False
    """Whether the type can train on several labels."""

    def prepare_model_table(self, model: ModelConfig, directory: Path) -> ModelConfig:
        """Validate `model`, and make its paths, which are relative to `directory`, absolute."""
        return model


@functools.cache
def load_model_type(name: str) -> ModelType:
    """Import the type `name`. Raises `InvalidJobError` if no installed package has it."""
    if name in BUILT_IN_TYPES:
        module_name, attribute = BUILT_IN_TYPES[name].split(":")
        return cast(ModelType, getattr(import_module(module_name), attribute))
    from importlib.metadata import entry_points  # Too slow for every cold start.

    installed = entry_points(group=ENTRY_POINT_GROUP)
    if name not in installed.names:
        names = ", ".join(map(repr, [*BUILT_IN_TYPES, *sorted(installed.names)]))
        raise InvalidJobError(f"`model.type`: unknown type {name!r}; the valid values are {names}")
    return cast(ModelType, installed[name].load())


def list_unused_keys(table: ModelConfig | TrainingConfig, type_name: str) -> list[str]:
    """Return the keys of `table` that differ from their default, but that the type ignores."""
    defaults = ModelConfig() if isinstance(table, ModelConfig) else TrainingConfig()
    return [
        key
        for key, value in asdict(table).items()
        if not _accepts_key(type_name, key)
        and value != getattr(defaults, key)
        and (key, value) != ("negative_sampling_rate", 1)  # Every type can train on all rows.
    ]


def check_type_keys(model: ModelConfig, training: TrainingConfig) -> None:
    """Raise `InvalidJobError` for keys of other types. Stored specs and schedules may have some."""
    problems = []
    for table_name, table in (("model", model), ("training", training)):
        for key in list_unused_keys(table, model.type):
            names = " or ".join(repr(name) for name in BUILT_IN_TYPES if _accepts_key(name, key))
            problems.append(f"{table_name}.{key} requires model.type {names}")
    if problems:
        raise InvalidJobError(f"{'; '.join(problems)}, but model.type is {model.type!r}")


def _accepts_key(type_name: str, key: str) -> bool:
    own_keys = load_model_type(type_name).settings_type.__struct_fields__
    return key in (*COMMON_MODEL_KEYS, *COMMON_TRAINING_KEYS, *own_keys)
