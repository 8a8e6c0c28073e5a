"""Checks that the output for a row depends only on that row and on the module's tensors.

Other state, such as the order of a `set` or a random plain attribute, can differ between the
processes that train a model and those that serve it. See journal/pinned-modules.md.
"""

import math
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import suppress

import numpy as np
import torch
import xxhash
from torch import Tensor, nn

from scatterfit.config.model import ModelConfig
from scatterfit.core.rows import InputSummary, RowBatch
from scatterfit.data.batches import select_rows
from scatterfit.errors import ModelError, WorkerImageError
from scatterfit.kernels.arrays import Floats
from scatterfit.models.families.pytorch.global_state import (
    apply_settings,
    seed_random_state,
    use_one_thread,
)
from scatterfit.models.families.pytorch.network import Network
from scatterfit.models.families.pytorch.tensor_groups import TensorGroups, get_tensor, list_tensors
from scatterfit.models.families.pytorch.user_code import translate_errors

PROBE_ROW_COUNT = 16
MAX_DIRECTION_ERROR = 1e-4
"""Rounding moves a gradient of unit length by less."""
MAX_PROBE_OUTPUT_COUNT = 64
PATTERN_LENGTH = 4099
"""A prime, so that the rows of a table differ."""
PROBE_TOLERANCE = 0.02
"""Above the difference between CPUs that multiply in float32 and in bfloat16."""
INDEPENDENCE_ROW_COUNT = 64
INDEPENDENCE_TOLERANCE = 1e-3


def compute_probe_outputs(network: Network, summary: InputSummary) -> tuple[float, ...]:
    """Return the outputs for fixed rows, after replacing the tensors of `network` by fixed ones.

    The result is empty if the module rejects those values.
    """
    return _replace_and_probe(network, summary, _generate_tensor)


def _replace_and_probe(
    network: Network, summary: InputSummary, create_tensor: Callable[[str, Tensor], Tensor]
) -> tuple[float, ...]:
    try:
        with seed_random_state(0), translate_errors("probing the module"):
            for name, tensor in list_tensors(network.module, is_sorted=True):
                tensor.data = create_tensor(name, tensor)
            [(outputs, _)] = network.iterate_outputs([generate_probe_rows(summary)])
    except ModelError:
        return ()
    return tuple(outputs.T.ravel()[:MAX_PROBE_OUTPUT_COUNT].tolist())


def check_probe_outputs(
    outputs: Sequence[float], expected: Sequence[float], model: ModelConfig
) -> None:
    """Raise `WorkerImageError` if two results of `compute_probe_outputs` differ."""
    if not outputs or not expected:
        return
    # The median ignores a row whose rounding error crosses a threshold in the module.
    limit = PROBE_TOLERANCE * np.median(np.abs(expected))
    if len(outputs) != len(expected) or np.median(np.abs(np.subtract(outputs, expected))) > limit:
        raise WorkerImageError(
            f"with equal tensors, the module of model.builder {model.builder!r} computes other "
            "outputs in this process than on the workers that trained it. Restore its code and the "
            "files that it reads. It must not depend on the order of a set, on hash() of a string, "
            "or on unseeded random values outside its parameters and buffers"
        )


def check_independent_rows(network: Network, batch: RowBatch) -> None:
    """Raise `ModelError` if rows get other outputs when they are evaluated beside other rows."""
    indices = np.arange(min(batch.row_count, INDEPENDENCE_ROW_COUNT))
    kept_count = math.ceil(len(indices) / 2)
    [(first, _)] = network.iterate_outputs([select_rows(batch, indices)])
    [(second, _)] = network.iterate_outputs([select_rows(batch, indices % kept_count)])
    difference = np.abs(first - second)[:kept_count].max()
    if difference > INDEPENDENCE_TOLERANCE * np.abs(first).max():
        raise ModelError(
            f"in evaluation mode, two outputs of model.builder {network.config.builder!r} for the "
            f"same row differ by {difference:.3g}, so no export would reproduce the metrics. Use "
            "random numbers and the statistics of a batch only if self.training is true"
        )


def find_intercept_name(
    build_network: Callable[[], Network], model: ModelConfig, summary: InputSummary
) -> str | None:
    """Return the parameter that is added to every logit, if the loss is the plain log loss.

    Another loss may miscalibrate the model on purpose.
    """
    if model.task != "binary" or not _has_log_loss(network := build_network()):
        return None
    name = _find_added_parameter(network, summary, _generate_tensor)
    if name is None and summary.has_version_7_evaluation:
        return _find_added_parameter(build_network(), summary, _perturb_tensor)
    return name


def _find_added_parameter(
    network: Network, summary: InputSummary, create_tensor: Callable[[str, Tensor], Tensor]
) -> str | None:
    outputs = _replace_and_probe(network, summary, create_tensor)
    state = network.module.state_dict(keep_vars=True)
    use_counts = Counter(map(id, state.values()))
    for name, tensor in sorted(network.module.named_parameters()) if outputs else ():
        is_exported_once = state.get(name) is tensor and use_counts[id(tensor)] == 1
        if is_exported_once and tensor.requires_grad and tensor.numel() == 1:
            tensor.data += 1
            with suppress(ModelError), seed_random_state(0):
                [(shifted, _)] = network.iterate_outputs([generate_probe_rows(summary)])
                if np.abs(shifted - outputs - 1).max() < INDEPENDENCE_TOLERANCE:
                    return name
            tensor.data -= 1
    return None


def find_deep_tables(network: Network, groups: TensorGroups, summary: InputSummary) -> set[str]:
    """Return the tables that feed a hidden layer, and so turn its gradient. Alters `network`.

    Through a curve on the output, such as a clamp, any table scales the gradient of a row.
    """
    shapes = {name: groups.shapes[name] for name in groups.parameters}
    names = [name for name, shape in shapes.items() if len(shape) > 1 and min(shape[:2]) > 1]
    matrices = [get_tensor(network.module, name) for name in names]

    def compute_direction(row_index: int) -> Tensor:
        """The result is NaN if the row has no gradient."""
        with seed_random_state(0), apply_settings(network.settings), torch.enable_grad():
            output = network.compute_outputs(generate_probe_rows(summary))[row_index].sum()
            parts = torch.autograd.grad(output, matrices, allow_unused=True, materialize_grads=True)
        gradient = torch.cat([part.to_dense().flatten().double() for part in parts])
        return gradient / gradient.square().sum().sqrt()

    def turns_gradient(table: Tensor, row_index: int) -> bool:
        direction = compute_direction(row_index)
        table.data.mul_(-2)
        distance = torch.dist(direction, compute_direction(row_index))
        table.data.div_(-2)
        return bool(distance > MAX_DIRECTION_ERROR)

    tables = set()
    if matrices and _replace_and_probe(network, summary, _perturb_tensor):
        with suppress(ModelError), translate_errors("probing the module"), use_one_thread():
            for name in groups.tables:
                table = get_tensor(network.module, name)
                if any(turns_gradient(table, index) for index in range(PROBE_ROW_COUNT)):
                    tables.add(name)
    return tables


def _has_log_loss(network: Network) -> bool:
    logits = torch.linspace(-5, 3, PROBE_ROW_COUNT)
    labels = (torch.arange(PROBE_ROW_COUNT) % 3 == 0).float()
    expected = nn.functional.binary_cross_entropy_with_logits(logits, labels)
    with suppress(ModelError), seed_random_state(0), translate_errors("probing the loss"):
        return torch.allclose(network.loss(logits, labels).mean(), expected)
    return False


def _generate_tensor(name: str, tensor: Tensor) -> Tensor:
    if not tensor.is_floating_point():
        return torch.ones_like(tensor)
    random = np.random.RandomState(xxhash.xxh32_intdigest(name.encode()))  # A frozen sequence.
    pattern = random.uniform(-1, 1, PATTERN_LENGTH)
    if tensor.dim() > 1:
        pattern *= math.sqrt(6 / max(1, math.prod(tensor.shape[1:])))
    else:  # A variance must be positive.
        pattern = pattern / 4 + (0 if tensor.requires_grad else 1)
    return torch.from_numpy(np.resize(pattern.astype(np.float32), tensor.shape)).to(tensor.dtype)


def _perturb_tensor(name: str, tensor: Tensor) -> Tensor:
    """Like `_generate_tensor`, but a constant such as a mask keeps its zeros and its integers."""
    if tensor.requires_grad:
        return _generate_tensor(name, tensor)
    if not tensor.is_floating_point():
        return tensor.data
    return tensor.data * (1 + _generate_tensor(name, tensor).abs())


def generate_probe_rows(summary: InputSummary) -> RowBatch:
    random = np.random.RandomState(0)
    lengths = np.ones((PROBE_ROW_COUNT, summary.list_count), np.int32)
    return RowBatch(
        np.zeros(PROBE_ROW_COUNT, np.float32),
        random.randint(2**32, size=(PROBE_ROW_COUNT, summary.field_count), dtype=np.uint32),
        random.rand(PROBE_ROW_COUNT, summary.numeric_count).astype(np.float32),
        list_lengths=lengths if lengths.size else None,
        list_hashes=random.randint(2**32, size=lengths.size, dtype=np.uint32)
        if lengths.size
        else None,
        vector_values=_generate_vectors(summary, random) if summary.vector_fields else None,
    )


def _generate_vectors(summary: InputSummary, random: np.random.RandomState) -> Floats:
    matrices = [
        spec.center + spec.scale * random.randn(PROBE_ROW_COUNT, spec.length) / spec.length**0.5
        for spec in (field.vector for field in summary.vector_fields)
    ]
    return np.hstack(matrices).astype(np.float32)
