"""Decides how each parameter and buffer of a module travels."""

from collections import defaultdict
from dataclasses import dataclass
from operator import attrgetter
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn

from scatterfit.errors import ModelError

EMBEDDING_TYPES = (nn.Embedding, nn.EmbeddingBag)


@dataclass(frozen=True)
class TensorGroups:
    """Names of tensors. A tensor that several submodules share appears once."""

    tables: list[str]
    """The trainable embedding tables, which travel sparsely."""
    parameters: list[str]
    """The other trainable parameters."""
    groups: dict[str, list[str]]
    """The buffers and the frozen parameters, by a description that includes their dtype."""

    def list_dense_groups(self) -> list[tuple[str, list[str]]]:
        """Return a description and the names of each dense vector, `parameters` first."""
        return [("the dense parameters", self.parameters), *self.groups.items()]


def prepare_module(module: nn.Module) -> TensorGroups:
    """Return the tensor groups of `module`, and select sparse gradients for exactly its tables."""
    owners = defaultdict(list)
    for submodule in module.modules():
        for parameter in submodule.parameters(recurse=False):
            owners[id(parameter)].append(submodule)
    tensor_groups = TensorGroups([], [], defaultdict(list))
    for name, parameter in module.named_parameters():
        if not parameter.requires_grad:
            tensor_groups.groups[f"the frozen {parameter.dtype} parameters"].append(name)
            continue
        if parameter.dtype != torch.float32:
            raise ModelError(f"parameter {name} is {parameter.dtype}, expected torch.float32")
        parameter.data = parameter.data.contiguous()
        is_table = all(_has_sparse_gradient(owner, parameter) for owner in owners[id(parameter)])
        (tensor_groups.tables if is_table else tensor_groups.parameters).append(name)
        for owner in owners[id(parameter)]:
            if isinstance(owner, EMBEDDING_TYPES):
                owner.sparse = is_table
    for name, buffer in module.named_buffers():
        if buffer.is_complex():
            raise ModelError(f"buffer {name} is {buffer.dtype}, expected a real dtype")
        tensor_groups.groups[f"the {buffer.dtype} buffers"].append(name)
    if not tensor_groups.tables and not tensor_groups.parameters:
        raise ModelError("the module has no trainable parameter")
    return tensor_groups


def get_tensor(module: nn.Module, name: str) -> Tensor:
    """Look the tensor up anew, since a module may replace a buffer."""
    tensor: Tensor = attrgetter(name)(module)
    return tensor


def read_tensors(module: nn.Module, names: list[str]) -> NDArray[Any]:
    """Return the concatenated values of the tensors `names`, which have one dtype."""
    arrays = [get_tensor(module, name).detach().numpy().reshape(-1) for name in names]
    return np.concatenate(arrays) if arrays else np.empty(0, np.float32)


def write_tensors(module: nn.Module, names: list[str], values: NDArray[Any]) -> None:
    """The inverse of `read_tensors`."""
    tensors = [get_tensor(module, name).detach() for name in names]
    parts = torch.from_numpy(values).split([tensor.numel() for tensor in tensors])  # type: ignore[no-untyped-call]
    for tensor, part in zip(tensors, parts, strict=True):
        tensor.copy_(part.view(tensor.shape))


def _has_sparse_gradient(owner: nn.Module, parameter: Tensor) -> bool:
    """`max_norm` changes rows in the forward pass, and the other options need dense gradients."""
    return (
        isinstance(owner, EMBEDDING_TYPES)
        and owner.weight is parameter
        and owner.max_norm is None
        and not owner.scale_grad_by_freq
        and getattr(owner, "mode", None) != "max"
    )
