"""Small `deepfm` models, and rows with lists and weights."""

from dataclasses import replace

import numpy as np

from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.core.grid import create_grid
from scatterfit.core.rows import InputSummary
from scatterfit.models.factory import create_model
from scatterfit.models.interface.defaults import resolve_model
from tests.models.helpers import generate_batch

SUMMARY = InputSummary(3, numeric_count=0, row_count=6000, positive_rate=0.4, list_count=2)


def generate_list_batch(row_count, seed=0):
    random = np.random.default_rng(seed)
    lengths = random.integers(0, 5, (row_count, SUMMARY.list_count), np.int32)
    return replace(
        generate_batch(row_count, seed, SUMMARY.field_count),
        weights=np.float32(random.choice([0, 0.5, 1, 3], row_count)),
        list_lengths=lengths,
        list_hashes=np.uint32(random.integers(0, 20, lengths.sum()) * 2654435761 % 2**32),
    )


def resolve_configs(widths=(20, 7), parameter_count=8000, **training):
    arguments = {"hidden_widths": list(widths)}
    model = ModelConfig(type="deepfm", parameter_count=parameter_count, arguments=arguments)
    return resolve_model(model, TrainingConfig(**training), SUMMARY)


def build_model(**settings):
    model, training = resolve_configs(**settings)
    return create_model(model, training, SUMMARY, create_grid(training.shard_count))
