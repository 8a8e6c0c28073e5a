"""The dense layers as one vector: its layout, its version 0 and its exported tensors.

A layer is a matrix with one row per input and a last row of biases. Every width is padded to whole
cache lines with units whose parameters are 0. They get no gradient, and so stay 0.
"""

import math
from collections.abc import Iterator, Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from scatterfit.errors import ModelError
from scatterfit.kernels.arithmetic import hash_key
from scatterfit.kernels.arrays import Floats, allocate_aligned
from scatterfit.kernels.decorators import inline_kernel_without_refcounts, kernel
from scatterfit.models.families.fm.shape import CACHE_LINE_COLUMN_COUNT

FIRST_LAYER_GAIN = 0.18
"""Replaces He's 2, so that training soon outweighs the random mix of the fields."""


class Network(NamedTuple):
    parameters: Floats
    parameter_offsets: NDArray[np.int64]
    """Where each layer starts in `parameters`, and where the last one ends."""
    unit_offsets: NDArray[np.int64]
    """The same for the input and each layer's output, in a row that has the values of all units."""


def copy_aligned(values: Floats) -> Floats:
    copy = allocate_aligned(*values.shape)
    copy[:] = values
    return copy


def allocate_unit_rows(network: Network, row_count: int) -> Floats:
    """A row has an odd number of cache lines, which avoids conflict misses along a column."""
    return allocate_aligned(row_count, int(network.unit_offsets[-1]) | CACHE_LINE_COLUMN_COUNT)


def initialize_layers(widths: Sequence[int], seed: int) -> Network:
    """Return uniform weights with He's variance, halved for the output, and biases of 0."""
    network = _allocate_network(widths)
    for index, (weights, _) in enumerate(_iterate_layers(network, widths)):
        gain = 2 if index else FIRST_LAYER_GAIN
        variance = (gain if index < len(widths) - 2 else 1) / len(weights)
        values = _draw_uniform(weights.size, np.uint64(seed), index).reshape(weights.shape)
        weights[:] = values * math.sqrt(3 * variance)
    return network


def export_layers(network: Network, widths: Sequence[int]) -> dict[str, Floats]:
    """Return views without padding. A layer computes `inputs @ weight + bias`."""
    return {
        f"layers.{index}.{name}": values
        for index, layer in enumerate(_iterate_layers(network, widths))
        for name, values in zip(("weight", "bias"), layer, strict=True)
    }


def import_layers(widths: Sequence[int], tensors: dict[str, Floats]) -> Network:
    """Invert `export_layers`. Raises `ModelError` if `tensors` do not fit `widths`."""
    network = _allocate_network(widths)
    for name, values in export_layers(network, widths).items():
        if name not in tensors or tensors[name].shape != values.shape:
            raise ModelError(f"the model has no tensor {name!r} of shape {values.shape}")
        values[:] = tensors[name]
    return network


@inline_kernel_without_refcounts
def count_layers(network: Network) -> int:
    return len(network.parameter_offsets) - 1


@inline_kernel_without_refcounts
def get_unit_bounds(network: Network, index: int) -> tuple[int, int, int]:
    """Return where the inputs of layer `index` start, where its outputs start, and their end."""
    offsets = network.unit_offsets
    return offsets[index], offsets[index + 1], offsets[index + 2]


@inline_kernel_without_refcounts
def locate_layer(network: Network, index: int) -> tuple[int, int, int]:
    """Return the start and the shape of the matrix of layer `index`, for `view_matrix`."""
    start, middle, end = get_unit_bounds(network, index)
    return network.parameter_offsets[index], middle - start + 1, end - middle


def _pad_width(width: int) -> int:
    return width + -width % CACHE_LINE_COLUMN_COUNT


def _allocate_network(widths: Sequence[int]) -> Network:
    padded = list(map(_pad_width, widths))
    sizes = [(input_width + 1) * width for input_width, width in pairwise(padded)]
    return Network(allocate_aligned(sum(sizes)), np.cumsum([0, *sizes]), np.cumsum([0, *padded]))


def _iterate_layers(network: Network, widths: Sequence[int]) -> Iterator[tuple[Floats, Floats]]:
    for index, (input_width, width) in enumerate(pairwise(widths)):
        start, end = network.parameter_offsets[index : index + 2]
        layer = network.parameters[start:end].reshape(-1, _pad_width(width))
        yield layer[:input_width, :width], layer[-1, :width]


@kernel
def _draw_uniform(count: int, seed: np.uint64, layer_index: int) -> NDArray[np.float64]:
    """Return values from -1 to 1."""
    salt = hash_key(np.uint64(layer_index + 1), seed)
    values = np.empty(count)
    for index in range(count):
        values[index] = (hash_key(np.uint64(index), salt) >> np.uint64(11)) * 2.0**-52 - 1
    return values
