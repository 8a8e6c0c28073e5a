"""The `[data]` table that reads the candidate's rows with the incumbent's features."""

from typing import Any

from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.features import InputType
from scatterfit.config.sql.program import Step, list_steps
from scatterfit.data.features.columns import get_features
from scatterfit.data.schema import list_job_steps, list_lookup_columns
from scatterfit.errors import InvalidInputError

FEATURE_KEYS = (
    *("numeric_field_count", "categorical_field_count", "numeric", "categorical", "vectors"),
    *("derived", "crosses", "features"),
)
"""The keys of `[data]` that decide the hashes of a row."""


def get_feature_keys(config: DataConfig) -> dict[str, Any]:
    """Return the values of `FEATURE_KEYS`, without the profiles and segments of one night."""
    keys = {key: getattr(config, key) for key in FEATURE_KEYS}
    keys["features"] = replace(
        get_features(config),
        profiles=(),
        positive_fingerprints=b"",
        segments=(),
        has_spelled_segments=False,
        fractions={},
        null_words={},
        watched_notations={},
    )
    return keys


def combine_configs(candidate: DataConfig, incumbent: DataConfig) -> DataConfig:
    """Return the files, filter, label and weight of `candidate` with the features of `incumbent`.

    Raises `InvalidInputError` if both parts read a column that the jobs define differently.
    """
    row_steps = _list_row_steps(candidate)
    feature_steps = list_job_steps(incumbent, has_label=False)
    keys = get_feature_keys(incumbent)
    keys["derived"] = _get_derived(candidate, row_steps) | _get_derived(incumbent, feature_steps)
    keys["optional_columns"] = candidate.optional_columns + incumbent.optional_columns
    # The incumbent computes its features as in serving, whatever other reading they have.
    feature_types = {
        key: {name: replace(input_type, implied_name="") for name, input_type in types.items()}
        for key, types in _get_types(incumbent, feature_steps).items()
    }
    keys["features"] = replace(
        keys["features"],
        column_types=get_features(candidate).column_types | get_features(incumbent).column_types,
        expression_types=feature_types | _get_types(candidate, row_steps),
    )
    try:
        config = replace(candidate, **keys, segments=())
        changed_steps = set(row_steps) ^ set(_list_row_steps(config))
        changed_steps |= set(feature_steps) ^ set(list_job_steps(config, has_label=False))
    except ValueError as error:
        raise InvalidInputError(str(error)) from None
    if changed_steps:
        raise InvalidInputError(
            "the incumbent's features and this job's filter, label or weight read a column that "
            f"the two jobs define differently: see {min(step.key for step in changed_steps)}"
        )
    return config


def check_lookup_definitions(candidate: DataConfig, incumbent: DataConfig) -> None:
    """Raise `InvalidInputError` if the candidate's lookups would change the incumbent's features.

    Both models get the candidate's tables, whose files, time and delay say what serving has.
    """

    def describe_lookup(config: DataConfig, name: str, column_names: list[str]) -> object:
        keys = config.lookups[name].keys
        steps = list_steps(
            config.create_lookup_config(name), [*keys.values(), *column_names], False
        )
        return keys, {
            step.name: config.lookups[name].derived[step.name] for step in steps if step.name
        }

    for name, names in list_lookup_columns(incumbent, has_label=False).items():
        if name in candidate.lookups and (
            describe_lookup(candidate, name, names) != describe_lookup(incumbent, name, names)
        ):
            raise InvalidInputError(
                f"the incumbent's features read data.lookups.{name}, whose keys or derived columns "
                "the two jobs define differently; give the changed lookup or column a new name, "
                "and keep the old one for one more night"
            )


def _list_row_steps(config: DataConfig) -> list[Step]:
    return list_steps(
        config, filter(None, [config.first_label, config.weight, config.time]), has_filter=True
    )


def _get_derived(config: DataConfig, steps: list[Step]) -> dict[str, str]:
    return {step.name: config.derived[step.name] for step in steps if step.name is not None}


def _get_types(config: DataConfig, steps: list[Step]) -> dict[str, dict[str, InputType]]:
    features = get_features(config)
    return {step.key: features.get_input_types(step.key, step.input_names) for step in steps}
