"""Decides how each parameter and buffer of a module travels."""

import math
from collections import defaultdict
from dataclasses import dataclass
from operator import attrgetter, itemgetter
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn

from scatterfit.errors import ModelError
from scatterfit.models.network.layer_exchange import WeightMatrix

EMBEDDING_TYPES = (nn.Embedding, nn.EmbeddingBag)
NUMPY_FLOAT_DTYPES = (torch.float16, torch.float32, torch.float64)


@dataclass(frozen=True)
class TensorGroups:
    """Names of tensors. A tensor that several submodules share appears once."""

    tables: list[str]
    """The trainable embedding tables, which travel sparsely."""
    parameters: list[str]
    """The other trainable parameters."""
    groups: dict[str, list[str]]
    """The buffers and the frozen parameters, by a description that includes their dtype."""
    shapes: dict[str, tuple[int, ...]]

    def list_dense_groups(self) -> list[tuple[str, list[str]]]:
        """Return a description and the names of each dense vector, `parameters` first."""
        return [("the dense parameters", self.parameters), *self.groups.items()]

    def list_matrices(self) -> list[WeightMatrix]:
        """Return the two-dimensional tensors in the vector of `parameters`."""
        matrices = []
        start = 0
        for shape in (self.shapes[name] for name in self.parameters):
            if len(shape) == 2:
                matrices.append(WeightMatrix(start, *shape))
            start += math.prod(shape)
        return matrices

    def describe_layout(self) -> list[str]:
        """Return the name, the shape and the group of each tensor, in the order of a slice."""
        return [
            f"{name} of shape {self.shapes[name]} among {description}"
            for description, names in [
                ("the embedding tables", self.tables),
                *self.list_dense_groups(),
            ]
            for name in names
        ]


def list_tensors(module: nn.Module, is_sorted: bool) -> list[tuple[str, Tensor]]:
    """Return each parameter and buffer once, under the first of its names."""
    entries = [
        *module.named_parameters(remove_duplicate=False),
        *module.named_buffers(remove_duplicate=False),
    ]
    first_entries: dict[int, tuple[str, Tensor]] = {}
    for name, tensor in sorted(entries, key=itemgetter(0)) if is_sorted else entries:
        first_entries.setdefault(id(tensor), (name, tensor))
    return list(first_entries.values())


def prepare_module(module: nn.Module, is_sorted: bool) -> TensorGroups:
    """Return the tensor groups of `module`, and select sparse gradients for exactly its tables."""
    _check_dtypes(module)
    owners = _find_owners(module)
    tensors = list_tensors(module, is_sorted)
    shapes = {name: tuple(tensor.shape) for name, tensor in tensors}
    tensor_groups = TensorGroups([], [], defaultdict(list), shapes)
    for name, parameter in (entry for entry in tensors if id(entry[1]) in owners):
        if not parameter.requires_grad:
            tensor_groups.groups[f"the frozen {parameter.dtype} parameters"].append(name)
            continue
        parameter.data = parameter.data.contiguous()
        is_table = all(_has_sparse_gradient(owner, parameter) for owner in owners[id(parameter)])
        (tensor_groups.tables if is_table else tensor_groups.parameters).append(name)
        for owner in owners[id(parameter)]:
            if isinstance(owner, EMBEDDING_TYPES):
                owner.sparse = is_table
    for name, buffer in (entry for entry in tensors if id(entry[1]) not in owners):
        tensor_groups.groups[f"the {buffer.dtype} buffers"].append(name)
    if not tensor_groups.tables and not tensor_groups.parameters:
        raise ModelError("the module has no trainable parameter")
    return tensor_groups


def has_shared_storage(module: nn.Module) -> bool:
    """Return whether two distinct parameters are views of one storage."""
    addresses = [parameter.untyped_storage().data_ptr() for parameter in module.parameters()]
    return len(set(addresses)) < len(addresses)


def separate_storages(module: nn.Module) -> None:
    """Give their own storage to the parameters that have it in training, such as all tables."""
    owners = _find_owners(module)
    for parameter in filter(attrgetter("requires_grad"), module.parameters()):
        is_table = all(_has_sparse_gradient(owner, parameter) for owner in owners[id(parameter)])
        parameter.data = (parameter.data.clone() if is_table else parameter.data).contiguous()


def get_tensor(module: nn.Module, name: str) -> Tensor:
    """Look the tensor up anew, since a module may replace a buffer."""
    tensor: Tensor = attrgetter(name)(module)
    return tensor


def convert_to_array(tensor: Tensor) -> NDArray[Any]:
    """A dtype that NumPy lacks, such as bfloat16, becomes float32, which has all its values."""
    if tensor.is_floating_point() and tensor.dtype not in NUMPY_FLOAT_DTYPES:
        tensor = tensor.float()
    return tensor.detach().numpy()


def read_tensors(module: nn.Module, names: list[str]) -> NDArray[Any]:
    """Return the concatenated values of the tensors `names`, which have one dtype."""
    arrays = [convert_to_array(get_tensor(module, name)).reshape(-1) for name in names]
    return np.concatenate(arrays) if arrays else np.empty(0, np.float32)


def write_tensors(module: nn.Module, names: list[str], values: NDArray[Any]) -> None:
    """The inverse of `read_tensors`."""
    tensors = [get_tensor(module, name).detach() for name in names]
    parts = torch.from_numpy(values).split([tensor.numel() for tensor in tensors])  # type: ignore[no-untyped-call]
    for tensor, part in zip(tensors, parts, strict=True):
        tensor.copy_(part.view(tensor.shape))


def _find_owners(module: nn.Module) -> dict[int, list[nn.Module]]:
    """Return the submodules that hold each parameter, by its `id`."""
    owners = defaultdict(list)
    for submodule in module.modules():
        for parameter in submodule.parameters(recurse=False):
            owners[id(parameter)].append(submodule)
    return owners


def _check_dtypes(module: nn.Module) -> None:
    for name, parameter in module.named_parameters():
        if parameter.requires_grad and parameter.dtype != torch.float32:
            raise ModelError(f"parameter {name} is {parameter.dtype}, expected torch.float32")
    for name, buffer in module.named_buffers():
        if buffer.is_complex():
            raise ModelError(f"buffer {name} is {buffer.dtype}, expected a real dtype")


def _has_sparse_gradient(owner: nn.Module, parameter: Tensor) -> bool:
    """`max_norm` changes rows in the forward pass, and the other options need dense gradients."""
    return (
        isinstance(owner, EMBEDDING_TYPES)
        and owner.weight is parameter
        and owner.max_norm is None
        and not owner.scale_grad_by_freq
        and getattr(owner, "mode", None) != "max"
    )
