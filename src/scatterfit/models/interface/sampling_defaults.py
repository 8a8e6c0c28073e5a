"""The default of `training.negative_sampling_rate`. Imports no kernel."""

from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.core.rows import InputSummary


def choose_negative_rate(
    model: ModelConfig, training: TrainingConfig, summary: InputSummary
) -> float:
    """Return the rate of a job of type `fm`, `linear` or `deepfm` that leaves it open."""
    return 1.0
