"""The exchange of a dense tensor: the row-weighted mean of the shards' changes, with momentum.

Nothing is quantized. An empty payload means no change, so a constant tensor travels only once.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.buffers import Buffer
from scatterfit.core.grid import Grid
from scatterfit.core.model import SliceState
from scatterfit.core.statistics import Statistics
from scatterfit.exchange.partition import partition_table
from scatterfit.kernels.arrays import check_finite, view_bytes


class OuterStep(NamedTuple):
    """Nesterov momentum on the mean change. The default is the plain mean."""

    scale: float = 1.0
    momentum: float = 0.0


class DenseExchange:
    """Implements `Exchange` for a vector of floats, integers or Booleans.

    A delta holds the new values, and the first one is never empty, so replicas agree from version
    1 on even if they computed different initial values.
    """

    def __init__(self, name: str, initial_values: NDArray[Any], step: OuterStep, grid: Grid):
        self._name = name
        self.initial_values = initial_values
        self._step = step
        self._grid = grid
        self.partition = partition_table(len(initial_values), grid)
        self._dtype = initial_values.dtype
        self._sum_dtype = np.dtype(np.float32 if self._dtype == np.float32 else np.float64)

    def discard_initial_values(self) -> None:
        del self.initial_values

    def get_outer_step(self, round_index: int) -> OuterStep:
        """Return the step of a round, counted from 1. A subclass may vary it."""
        return self._step

    def precondition_update(self, update: NDArray[Any], indices: range, round_index: int) -> None:
        """A subclass may change the `update` of the slice with these `indices` in place."""

    def encode_sections(
        self, old_values: NDArray[Any], new_values: NDArray[Any], row_count: int
    ) -> list[Buffer]:
        """Return the sections of a shard that trained on `row_count` rows."""
        is_changed = (old_values != new_values) & ~(np.isnan(old_values) & np.isnan(new_values))
        changes = np.zeros(len(old_values), self._sum_dtype)
        dtype = self._sum_dtype if self._dtype.kind == "f" else np.dtype(np.int64)
        with np.errstate(all="ignore"):
            np.subtract(
                new_values, old_values, changes, where=is_changed, dtype=dtype, casting="unsafe"
            )
            changes *= row_count
        check_finite(changes, f"the change of {self._name}")
        return _encode_ranges(changes, self.partition.slice_groups, 0)

    def sum_sections(self, slice_group_index: int, sections: Sequence[Buffer]) -> Sequence[Buffer]:
        group = self.partition.slice_groups[slice_group_index]
        slices = [self.partition.slices[i] for i in self._grid.slice_groups[slice_group_index]]
        return _encode_ranges(self._sum_changes(sections, len(group)), slices, group.start)

    @np.errstate(all="ignore")
    def merge_slice(
        self,
        slice_index: int,
        parent: SliceState | None,
        sections: Sequence[Buffer],
        history: Sequence[Statistics],
    ) -> tuple[SliceState, Buffer]:
        scale, momentum = self.get_outer_step(len(history))
        values = self._get_slice(self.initial_values, slice_index).copy()
        update = self._sum_changes(sections, len(values)) / max(1, history[-1].row_count) * scale
        velocity = np.zeros(len(values) if momentum else 0, self._sum_dtype)
        if parent is not None:
            values[:] = np.frombuffer(parent.parameters, self._dtype)
            if momentum and len(parent.optimizer_state):  # A warm start's base may have none.
                velocity[:] = np.frombuffer(parent.optimizer_state, self._sum_dtype)
        if momentum:
            velocity = momentum * velocity + update
            update += momentum * velocity
        self.precondition_update(update, self.partition.slices[slice_index], len(history))
        check_finite(update, f"the update of {self._name}")
        is_changed = update != 0
        if self._dtype.kind != "f":
            update = np.rint(update).astype(np.int64)
        np.add(values, update, values, where=is_changed, dtype=update.dtype, casting="unsafe")
        check_finite(values[is_changed], f"slice {slice_index} of {self._name}")
        parameters = view_bytes(values)
        delta = parameters if parent is None or is_changed.any() else b""
        return SliceState(parameters, view_bytes(velocity)), delta

    def get_initial_slice(self, slice_index: int) -> Buffer:
        """Return `SliceState.parameters` of version 0."""
        return view_bytes(self._get_slice(self.initial_values, slice_index))

    def load_slice(self, values: NDArray[Any], slice_index: int, parameters: Buffer) -> None:
        self._get_slice(values, slice_index)[:] = np.frombuffer(parameters, self._dtype)

    def apply_delta(self, values: NDArray[Any], slice_index: int, delta: Buffer) -> None:
        if len(delta):
            self.load_slice(values, slice_index, delta)

    def _get_slice(self, values: NDArray[Any], slice_index: int) -> NDArray[Any]:
        indices = self.partition.slices[slice_index]
        return values[indices.start : indices.stop]

    def _sum_changes(self, sections: Sequence[Buffer], value_count: int) -> NDArray[Any]:
        totals = np.zeros(value_count, self._sum_dtype)
        for section in filter(len, sections):
            totals += np.frombuffer(section, self._sum_dtype)
        return totals


def _encode_ranges(changes: NDArray[Any], ranges: Sequence[range], start: int) -> list[Buffer]:
    parts = (changes[indices.start - start : indices.stop - start] for indices in ranges)
    return [view_bytes(part) if part.any() else b"" for part in parts]
