"""Creates the model of a `dcn` or `torch` job."""

import numpy as np
from msgspec.structs import replace

from scatterfit.config.model import ModelConfig, ResolvedTraining
from scatterfit.core.grid import Grid
from scatterfit.core.rows import InputSummary
from scatterfit.exchange.columns import EncodingSettings
from scatterfit.exchange.dense import DenseExchange, OuterStep
from scatterfit.models.evaluation.metrics import compute_reliability
from scatterfit.models.families.pytorch.embedding_exchange import EmbeddingExchange
from scatterfit.models.families.pytorch.learner import TorchLearner, TorchSpec
from scatterfit.models.families.pytorch.merge_rule import (
    DampedModuleRule,
    ModuleRule,
    ShrinkingRule,
)
from scatterfit.models.families.pytorch.network import Network, create_network_factory, load_tensors
from scatterfit.models.families.pytorch.probe import (
    check_probe_outputs,
    compute_probe_outputs,
    find_deep_tables,
    find_intercept_name,
)
from scatterfit.models.families.pytorch.tasks import TASKS
from scatterfit.models.families.pytorch.tensor_groups import (
    get_tensor,
    prepare_module,
    read_tensors,
)
from scatterfit.models.families.pytorch.type_settings import NetworkSettings
from scatterfit.models.families.pytorch.user_code import ModuleSource, translate_errors
from scatterfit.models.families.pytorch.user_model import ModuleHeader, UserModel
from scatterfit.models.interface.composite import CompositeModel
from scatterfit.models.interface.family import Tensors
from scatterfit.models.network.layer_exchange import LayerExchange
from scatterfit.models.network.rounds import list_round_plans


def create_torch_model(
    source: ModuleSource,
    model: ModelConfig,
    training: ResolvedTraining,
    summary: InputSummary,
    grid: Grid,
) -> CompositeModel:
    """Return the model, which for a user's builder also identifies the module in its slices."""
    composite = _create_composite_model(source, model, training, summary, grid)
    if not source.is_user_code:
        return composite
    build_network = create_network_factory(source, model, summary, training.seed)
    network = build_network()
    pinned = model.get_pinned()
    layout = prepare_module(network.module, pinned.has_sorted_tensors).describe_layout()
    outputs = compute_probe_outputs(network, summary)
    pinned = replace(pinned, source_digests=dict(source.source_digests), probe_outputs=outputs)
    header = ModuleHeader(layout, pinned)
    return UserModel(**vars(composite), config=model, header=header, build_network=build_network)


def load_network(
    source: ModuleSource, model: ModelConfig, summary: InputSummary, seed: int, tensors: Tensors
) -> Network:
    """Build the module and load the `tensors` of an export into it, in evaluation mode."""
    build_network = create_network_factory(source, model, summary, seed)
    if expected := model.get_pinned().probe_outputs:
        check_probe_outputs(compute_probe_outputs(build_network(), summary), expected, model)
    network = build_network()
    load_tensors(network, tensors)
    return network


def _create_composite_model(
    source: ModuleSource,
    model: ModelConfig,
    training: ResolvedTraining,
    summary: InputSummary,
    grid: Grid,
) -> CompositeModel:
    """Build the module once for its tensor groups and version 0. Each replica builds it again."""
    build_network = create_network_factory(source, model, summary, training.seed)
    module = build_network().module
    has_sorted_tensors = model.get_pinned().has_sorted_tensors
    with translate_errors("reading the module's tensors"):
        tensor_groups = prepare_module(module, has_sorted_tensors)
        weights = [get_tensor(module, name).detach().numpy() for name in tensor_groups.tables]
        groups = [
            (name, read_tensors(module, names)) for name, names in tensor_groups.list_dense_groups()
        ]
    encoding = EncodingSettings(training.is_quantized)
    rule_type = ModuleRule if source.is_user_code else ShrinkingRule
    deep_tables: set[str] = set()
    # The damping assumes the gradients of a log loss. A run of kernel version 6 has no overlap.
    is_damped = training.epoch_count > 1 and model.task == "binary" and summary.overlap is not None
    if source.is_user_code and is_damped:
        deep_tables = find_deep_tables(build_network(), tensor_groups, summary)
    rules = (
        (DampedModuleRule if name in deep_tables else rule_type)(values.shape, training, summary)
        for name, values in zip(tensor_groups.tables, weights, strict=True)
    )
    tables = [
        EmbeddingExchange(values, rule, encoding, grid, source.has_portable_tables)
        for values, rule in zip(weights, rules, strict=True)
    ]
    plans = list_round_plans(training, summary)
    matrices = tensor_groups.list_matrices() if model.get_pinned().has_whole_matrices else []
    (_, parameters), *constant_groups = groups
    second_moments = np.zeros(len(parameters) + 1, np.float32)
    vectors = [
        DenseExchange("Adam's second moments", second_moments, OuterStep(), grid),
        LayerExchange(parameters, matrices, plans, grid),
        *(DenseExchange(name, values, OuterStep(), grid) for name, values in constant_groups),
    ]
    intercept_name = source.intercept_name or find_intercept_name(build_network, model, summary)
    spec = TorchSpec(
        training,
        NetworkSettings.read(training),
        plans,
        summary,
        source,
        has_sorted_tensors,
        tensor_groups,
        tables,
        vectors,
        intercept_name if source.is_user_code and summary.has_version_7_evaluation else None,
    )
    return CompositeModel(
        exchanges=[*tables, *vectors],
        create_learner=lambda: TorchLearner(spec, build_network),
        combine_evaluations=TASKS[model.task].combine_evaluations,
        combine_bins=compute_reliability if model.task == "binary" else lambda _: (),
        intercept_name=intercept_name,
    )
