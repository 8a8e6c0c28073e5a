"""A module whose trainable parameters stay in the memory that the optimizers update."""

from collections.abc import Sequence
from typing import Any

from numpy.typing import NDArray

from scatterfit.errors import ModelError
from scatterfit.kernels.arrays import Floats
from scatterfit.models.families.pytorch.network import Network
from scatterfit.models.families.pytorch.optimizers import TableOptimizer
from scatterfit.models.families.pytorch.tensor_groups import (
    TensorGroups,
    get_tensor,
    prepare_module,
    write_tensors,
)
from scatterfit.models.families.pytorch.user_code import translate_errors


class WorkingCopy:
    def __init__(self, network: Network, groups: TensorGroups, has_sorted_tensors: bool) -> None:
        self.network = network
        self._groups = groups
        module = network.module
        if prepare_module(module, has_sorted_tensors) != groups:
            raise ModelError("two calls of model.builder returned modules with different tensors")
        self.embeddings = [get_tensor(module, name) for name in groups.tables]
        self.parameters = [get_tensor(module, name) for name in groups.parameters]
        self.table_optimizers = [TableOptimizer(parameter) for parameter in self.embeddings]
        self._storages = [(tensor, tensor.data) for tensor in (*self.embeddings, *self.parameters)]
        self._initial_state = self._describe_state()

    def load_version(self, tables: Sequence[Floats], vectors: Sequence[NDArray[Any]]) -> None:
        """Overwrite all tensors. `vectors` belong to `TensorGroups.list_dense_groups`."""
        with translate_errors("writing the module's tensors"):
            self.check_tensors()
            self.restore_storages()
            for optimizer, table in zip(self.table_optimizers, tables, strict=True):
                optimizer.load_table(table)
            for (_, names), values in zip(self._groups.list_dense_groups(), vectors, strict=True):
                write_tensors(self.network.module, names, values)

    def restore_storages(self) -> None:
        """Turn each assignment to `parameter.data` into the equivalent change in place."""
        for parameter, storage in self._storages:
            if not storage.is_set_to(parameter):
                if parameter.shape != storage.shape:
                    self.check_tensors()
                parameter.data = storage.copy_(parameter.data)

    def check_tensors(self) -> None:
        """Raise `ModelError` if the module has added, reshaped or replaced a tensor."""
        state = self._describe_state()
        for name in sorted(state | self._initial_state):
            if state.get(name) != self._initial_state.get(name):
                raise ModelError(
                    f"the module has changed {name} from {self._initial_state.get(name)} to "
                    f"{state.get(name)}, but its tensors must keep their shapes and dtypes"
                )
        names = (*self._groups.tables, *self._groups.parameters)
        for name, (parameter, _) in zip(names, self._storages, strict=True):
            if get_tensor(self.network.module, name) is not parameter:
                raise ModelError(f"the module has replaced parameter {name}: assign {name}.data")

    def _describe_state(self) -> dict[str, str]:
        module = self.network.module
        with translate_errors("reading the module's tensors"):
            exchanged = {name: get_tensor(module, name) for name in self._groups.shapes}
            tensors = module.state_dict() | exchanged
            return {name: f"{item.dtype} {tuple(item.shape)}" for name, item in tensors.items()}
