"""The merge rule of dense parameters. journal/network-merge-rule.md has the measurements.

The mean of the shards' changes is right in the few directions of high curvature, where every shard
has converged, and too short in all others. Momentum lengthens it, and so does the partial
orthogonalization of each weight matrix's step, which leaves the dominant directions unchanged.
"""

from collections.abc import Iterable, Sequence
from itertools import pairwise
from typing import NamedTuple

from scatterfit.core.grid import Grid
from scatterfit.exchange.dense import DenseExchange, OuterStep
from scatterfit.exchange.partition import group_slices, split_into_blocks
from scatterfit.kernels.arrays import Floats
from scatterfit.models.network.orthogonalization import orthogonalize_partially
from scatterfit.models.network.rounds import RoundPlan

MIN_MATRIX_WIDTH = 8
MAX_BLOCK_VALUE_COUNT = 2**15
"""A larger matrix is split into blocks of rows, which limits the load of one owner."""


class WeightMatrix(NamedTuple):
    """A matrix in C order within the vector of all dense parameters."""

    start: int
    row_count: int
    column_count: int

    @property
    def stop(self) -> int:
        return self.start + self.row_count * self.column_count


class LayerExchange(DenseExchange):
    """The slices are as even as possible without dividing a block of `matrices`."""

    def __init__(
        self,
        initial_values: Floats,
        matrices: Iterable[WeightMatrix],
        plans: Sequence[RoundPlan],
        grid: Grid,
    ) -> None:
        super().__init__("the dense parameters", initial_values, OuterStep(), grid)
        self._plans = plans
        self._blocks = [block for matrix in matrices for block in _split_matrix(matrix)]
        stops = (self._align_bound(indices.stop) for indices in self.partition.slices)
        self.partition = group_slices([range(*bounds) for bounds in pairwise((0, *stops))], grid)

    def get_outer_step(self, round_index: int) -> OuterStep:
        return OuterStep(momentum=self._plans[round_index - 1].momentum)

    def precondition_update(self, update: Floats, indices: range, round_index: int) -> None:
        if iteration_count := self._plans[round_index - 1].orthogonalization_count:
            for block in (block for block in self._blocks if block.start in indices):
                values = update[block.start - indices.start : block.stop - indices.start]
                orthogonalize_partially(values.reshape(block.row_count, -1), iteration_count)

    def _align_bound(self, index: int) -> int:
        return next(
            (block.stop for block in self._blocks if block.start < index < block.stop), index
        )


def _split_matrix(matrix: WeightMatrix) -> list[WeightMatrix]:
    start, row_count, column_count = matrix
    if column_count < MIN_MATRIX_WIDTH:
        return []
    blocks = split_into_blocks(range(row_count), max(MAX_BLOCK_VALUE_COUNT // column_count, 1))
    return [
        WeightMatrix(start + rows.start * column_count, len(rows), column_count)
        for rows in blocks
        if len(rows) >= MIN_MATRIX_WIDTH
    ]
