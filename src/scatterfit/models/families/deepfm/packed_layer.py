"""The int16 operands of the first layer's products in training, which dominate its arithmetic.

The weights and their moments stay in float32, and so does every prediction outside of training.
"""

from typing import NamedTuple

from scatterfit.kernels.arrays import Floats, allocate_aligned
from scatterfit.kernels.decorators import inline_kernel_without_refcounts
from scatterfit.kernels.packed_product import multiply_packed, pack_rows
from scatterfit.kernels.transposition import transpose_matrix
from scatterfit.models.families.deepfm.layers import Network
from scatterfit.models.families.fm.shape import CACHE_LINE_COLUMN_COUNT

MAX_INPUT_WIDTH = 2048
MAX_TERM_COUNT = 256
"""Of a backward product: the units, and the rows of a minibatch. The terms share a range of 16
bits, so a larger layer would round them too coarsely, and is computed in float32."""


class PackedLayer(NamedTuple):
    """The matrices of `kernels/packed_product.py`, each followed by the scales of its rows."""

    is_enabled: bool
    inputs: Floats
    input_scales: Floats
    weights: Floats
    """One row per unit."""
    weight_scales: Floats
    factors: Floats
    factor_scales: Floats
    """Scratch space for either backward product."""
    forward_weights: Floats
    """The transposition of `weights`."""


def allocate_packed_layer(network: Network, row_count: int) -> PackedLayer:
    input_width, end = network.unit_offsets[1:3].tolist()
    width = end - input_width
    term_count = max(width, row_count)
    is_enabled = input_width <= MAX_INPUT_WIDTH and term_count <= MAX_TERM_COUNT
    if not is_enabled:
        input_width = term_count = 0
    # An odd number of cache lines avoids conflict misses along a column.
    stride = -(-input_width // 32) * CACHE_LINE_COLUMN_COUNT | CACHE_LINE_COLUMN_COUNT
    return PackedLayer(
        is_enabled=is_enabled,
        inputs=allocate_aligned(row_count, stride),
        input_scales=allocate_aligned(1, row_count),
        weights=allocate_aligned(width, stride),
        weight_scales=allocate_aligned(1, width),
        factors=allocate_aligned(term_count, term_count),
        factor_scales=allocate_aligned(1, term_count),
        forward_weights=allocate_aligned(input_width // 2, width | CACHE_LINE_COLUMN_COUNT),
    )


@inline_kernel_without_refcounts
def pack_weights(layer: PackedLayer, weights: Floats) -> None:
    """`weights` has one row per unit."""
    pack_rows(weights, layer.weights, layer.weight_scales)
    transpose_matrix(layer.weights, layer.forward_weights[:, : len(weights)])


@inline_kernel_without_refcounts
def multiply_inputs(layer: PackedLayer, inputs: Floats, outputs: Floats) -> None:
    """Assign the product of `inputs` and the weights, and keep `inputs` for the backward pass."""
    pack_rows(inputs, layer.inputs, layer.input_scales)
    weights = layer.forward_weights
    multiply_packed(layer.inputs, weights, outputs, layer.input_scales, layer.weight_scales)
