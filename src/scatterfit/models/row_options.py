"""What each model needs from the data layer. Imports no kernel."""

from scatterfit.config.model import ModelConfig
from scatterfit.core.rows import RowOptions


def get_row_options(model: ModelConfig) -> RowOptions:
    """Return the options that the input of `model` is read with, in training and prediction."""
    return RowOptions(model.type == "torch", has_real_labels=model.task != "binary")
