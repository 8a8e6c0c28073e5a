"""Creates the model of a `dcn` or `torch` job."""

import numpy as np

from scatterfit.config.model import ModelConfig, ResolvedTraining
from scatterfit.core.grid import Grid
from scatterfit.core.rows import InputSummary
from scatterfit.exchange.columns import EncodingSettings
from scatterfit.exchange.dense import DenseExchange, OuterStep
from scatterfit.models.composite import CompositeModel
from scatterfit.models.metrics import compute_reliability
from scatterfit.models.pytorch.embedding_exchange import EmbeddingExchange
from scatterfit.models.pytorch.learner import TorchLearner, TorchSpec
from scatterfit.models.pytorch.network import create_network_factory
from scatterfit.models.pytorch.settings import derive_embedding_settings, derive_outer_step
from scatterfit.models.pytorch.tasks import TASKS
from scatterfit.models.pytorch.tensor_groups import get_tensor, prepare_module, read_tensors
from scatterfit.models.pytorch.type_settings import NetworkSettings
from scatterfit.models.pytorch.user_code import ModuleSource, translate_errors


def create_torch_model(
    source: ModuleSource,
    model: ModelConfig,
    training: ResolvedTraining,
    summary: InputSummary,
    grid: Grid,
) -> CompositeModel:
    """Build the module once for its tensor groups and version 0. Each replica builds it again."""
    build_network = create_network_factory(source, model, summary, training.seed)
    module = build_network().module
    with translate_errors("reading the module's tensors"):
        tensor_groups = prepare_module(module)
        weights = [get_tensor(module, name).detach().numpy() for name in tensor_groups.tables]
        groups = [
            (name, read_tensors(module, names)) for name, names in tensor_groups.list_dense_groups()
        ]
    encoding = EncodingSettings(training.is_quantized)
    settings = derive_embedding_settings(training)
    tables = [
        EmbeddingExchange(values, settings, encoding, grid, source.has_portable_tables)
        for values in weights
    ]
    (name, parameters), *constant_groups = groups
    second_moments = np.zeros(len(parameters) + 1, np.float32)
    vectors = [
        DenseExchange("Adam's second moments", second_moments, OuterStep(), grid),
        DenseExchange(name, parameters, derive_outer_step(training), grid),
        *(DenseExchange(name, values, OuterStep(), grid) for name, values in constant_groups),
    ]
    spec = TorchSpec(
        training,
        NetworkSettings.read(training),
        summary.unit_weight,
        source.draws_random_numbers,
        tensor_groups,
        tables,
        vectors,
    )
    return CompositeModel(
        exchanges=[*tables, *vectors],
        create_learner=lambda: TorchLearner(spec, build_network()),
        combine_evaluations=TASKS[model.task].combine_evaluations,
        combine_bins=compute_reliability if model.task == "binary" else lambda _: (),
        intercept_name=source.intercept_name,
    )
