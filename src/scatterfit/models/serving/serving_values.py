"""Checks `data.serving_values` before training, with the reader that predictions use."""

from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.model import ModelConfig
from scatterfit.core.rows import RowOptions
from scatterfit.data.features.columns import get_features, is_list_column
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


def _depends_on_other_columns(config: DataConfig, name: str) -> bool:
    """Return whether the rest of a row can determine if the value of `name` is refused.

    An expression may select its branch by another column, and a list of objects repeats the value.
    """
    steps = [step for step in list_job_steps(config, has_label=False) if name in step.input_names]
    if "." in name and (steps or is_list_column(get_features(config), name)):
        return True
    return any(len(step.input_names) > 1 for step in steps)


def _find_read_error(config: DataConfig, options: RowOptions) -> InvalidInputError | None:
    """Read one row that lacks the columns of `serving_values`, and has nulls in all others."""
    names = ["", *list_source_names(config, has_label=False)]
    columns = {name: [None] for name in names if name not in config.serving_values}
    try:
        list(iterate_input_batches(columns, config, options))
    except InvalidInputError as error:
        return error
    return None
