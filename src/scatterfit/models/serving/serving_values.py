"""Checks `data.serving_values` before training, with the reader that predictions use."""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.model import ModelConfig
from scatterfit.config.sql.program import list_input_names, list_steps
from scatterfit.core.notes import log_note
from scatterfit.core.rows import RowBatch, RowOptions
from scatterfit.data.batches import concatenate_batches
from scatterfit.data.features.columns import get_features, is_list_column
from scatterfit.data.features.profiles import list_field_hashes, list_known_hashes
from scatterfit.data.profile.observed_values import apply_profile
from scatterfit.data.schema import list_job_steps, list_source_names
from scatterfit.errors import InvalidInputError, InvalidJobError
from scatterfit.models.interface.family import get_row_options
from scatterfit.models.serving.serving_input import iterate_input_batches


def check_serving_values(config: DataConfig, model: ModelConfig) -> None:
    """Raise `InvalidJobError` for a value that an export would refuse. `config` has its features.

    A value is the cause only if the same row is accepted with a missing value instead.
    """
    config, options = apply_profile(config, {}), get_row_options(model)
    missing_config = replace(config, serving_values=dict.fromkeys(config.serving_values, ""))
    if not _find_read_error(config, options) or _find_read_error(missing_config, options):
        return
    for name, value in config.serving_values.items():
        if _depends_on_other_columns(config, name):
            continue
        values = missing_config.serving_values | {name: value}
        if error := _find_read_error(replace(config, serving_values=values), options):
            raise InvalidJobError(
                f"data.serving_values.{name} is {value!r}, so the model would refuse every row "
                f"that lacks this column: {error}"
            )


def check_trained_serving_values(
    config: DataConfig, options: RowOptions, batches: Sequence[RowBatch], base: DataConfig | None
) -> None:
    """Raise `InvalidJobError` if the serving values give a field a hash that `batches` lack.

    The weight of that hash would be untrained, and no holdout would show it, because a holdout has
    the logged column. A chain that already has the values only gets a note, since its earlier
    rows may have had them.
    """
    try:
        row = _read_serving_row(apply_profile(config, {}), options)
    except InvalidInputError:  # `check_serving_values` finds the cause.
        return
    features = get_features(config)
    columns = zip(*map(list_field_hashes, batches), strict=True)
    for field, profile, hashes, parts in zip(
        features.fields, features.profiles, list_field_hashes(row), columns, strict=True
    ):
        names = _list_served_sources(config, field.members or [field.name])
        if not names or np.isin(hashes, np.concatenate([list_known_hashes(profile), *parts])).all():
            continue
        values = {name: config.serving_values[name] for name in names}
        keys = " and ".join(f"data.serving_values.{name} is {values[name]!r}" for name in names)
        message = (
            f"{keys}, but none of {sum(batch.row_count for batch in batches):,} inspected training "
            f"rows has that value of the feature {field.name!r}, so requests would get an "
            "untrained weight"
        )
        if not (base and values.items() <= base.serving_values.items()):
            raise InvalidJobError(f"{message}; use a value that is frequent in the logs")
        log_note(f"{message}, unless earlier runs of the chain have trained it")


def _list_served_sources(config: DataConfig, feature_names: Sequence[str]) -> list[str]:
    """Return the input columns of the features if all have a serving value, and otherwise none."""
    names = [name for name in feature_names if name not in config.derived]
    names += list_input_names(list_steps(config, feature_names, has_filter=False))
    # The checked row has a null for a parent that is read too, which makes its members missing.
    prefixes = tuple(f"{name}." for name in list_source_names(config, has_label=False))
    is_served = all(n in config.serving_values and not n.startswith(prefixes) for n in names)
    return list(dict.fromkeys(names)) if is_served else []


def _depends_on_other_columns(config: DataConfig, name: str) -> bool:
    """Return whether the rest of a row can determine if the value of `name` is refused.

    An expression may select its branch by another column, and a list of objects repeats the value.
    """
    steps = [step for step in list_job_steps(config, has_label=False) if name in step.input_names]
    if "." in name and (steps or is_list_column(get_features(config), name)):
        return True
    return any(len(step.input_names) > 1 for step in steps)


def _find_read_error(config: DataConfig, options: RowOptions) -> InvalidInputError | None:
    try:
        _read_serving_row(config, options)
    except InvalidInputError as error:
        return error
    return None


def _read_serving_row(config: DataConfig, options: RowOptions) -> RowBatch:
    """Read one row that lacks the columns of `serving_values`, and has nulls in all others."""
    names = ["", *list_source_names(config, has_label=False)]
    columns = {name: [None] for name in names if name not in config.serving_values}
    return concatenate_batches(list(iterate_input_batches(columns, config, options)))
