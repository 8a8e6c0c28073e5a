"""The backward pass through the dense layers, and their RMSProp step.

Two thirds of the ReLUs are inactive, and their derivatives are 0. Both products of the backward
pass skip those terms, for which they need a unit's weights in one row. So a task trains transposed
weight matrices, and copies them to the stored layout for the forward pass.
"""

from typing import NamedTuple

import numpy as np

from scatterfit.kernels.arithmetic import ONE, ZERO, prefetch_row
from scatterfit.kernels.arrays import Bytes, Floats, allocate_aligned
from scatterfit.kernels.decorators import inline_kernel_without_refcounts, kernel_without_refcounts
from scatterfit.kernels.matrix_product import multiply_masked, view_matrix
from scatterfit.kernels.packed_product import multiply_packed_masked, pack_factors
from scatterfit.kernels.product_tiles import MASK_WORD_BIT_COUNT, MASKED_TILE_WIDTH
from scatterfit.kernels.transposition import gather_four_columns, transpose_matrix
from scatterfit.kernels.vector import (
    LANE_COUNT,
    Vector,
    estimate_inverse_root,
    fill_vector,
    get_nonzero_bits,
    load_vector,
    mask_vector,
    multiply_add,
    store_vector,
)
from scatterfit.models.families.deepfm.layers import (
    Network,
    allocate_unit_rows,
    copy_aligned,
    count_layers,
    get_unit_bounds,
    locate_layer,
)
from scatterfit.models.families.deepfm.logits import apply_layers
from scatterfit.models.families.deepfm.packed_layer import (
    PackedLayer,
    allocate_packed_layer,
    multiply_inputs,
    pack_weights,
)
from scatterfit.models.families.fm.shape import CACHE_LINE_COLUMN_COUNT

MIN_SECOND_MOMENT = np.float32(1e-10)
WEIGHT_DECAY = np.float32(0.002)
"""Decoupled, as in AdamW. It bounds the weights of a long run or of a chain of warm starts."""
MAX_CACHED_PARAMETER_COUNT = 20_000
"""A step uses about 28 bytes for each dense parameter, with its inputs and hash buckets."""
INPUT_BLOCK_ROW_COUNT = 16
"""Beyond that, the rows whose derivatives by the inputs are computed and then used together."""
UNIT_BLOCK_SIZE = 4
"""The units whose gradients are computed and then applied together, within the L1 cache."""


class DenseState(NamedTuple):
    """A task's copy of the dense layers, and the scratch space of their steps."""

    network: Network
    second_moments: Floats
    """The weights in both are up to date only after `store_layers`."""
    transposed_weights: Floats
    transposed_moments: Floats
    """`_locate_transposed` finds the matrix of a layer in either."""
    derivatives: Floats
    """Per row, the derivative of the logit by each unit's value. The columns of the inputs belong
    to `fill_input_derivatives`."""
    sum_derivatives: Floats
    """The same by each unit's sum, before its ReLU. Masking in place would compile to masked
    stores, which are slow on AMD CPUs."""
    row_masks: Bytes
    """Per row, the nonzero derivatives of one layer."""
    unit_errors: Floats
    """Per unit of a layer and row, the derivative of the loss."""
    unit_masks: Bytes
    """The nonzero `unit_errors`."""
    gradients: Floats
    """One tile of the gradient of the minibatch's loss."""
    packed: PackedLayer


class RmsPropStep(NamedTuple):
    step_size: np.float32
    moment_weight: np.float32
    """The share of this step's squared gradient in the second moment."""


def create_dense_state(network: Network, second_moments: Floats, batch_size: int) -> DenseState:
    widths = np.diff(network.unit_offsets)
    transposed_size = int((widths[:-1] | CACHE_LINE_COLUMN_COUNT) @ widths[1:])
    max_width = int(widths[1:].max())
    row_count = batch_size + -batch_size % MASK_WORD_BIT_COUNT
    state = DenseState(
        network=network._replace(parameters=copy_aligned(network.parameters)),
        # A merge can round a small value below 0.
        second_moments=copy_aligned(np.maximum(second_moments, 0)),
        transposed_weights=allocate_aligned(transposed_size),
        transposed_moments=allocate_aligned(transposed_size),
        derivatives=allocate_unit_rows(network, row_count),
        sum_derivatives=allocate_unit_rows(network, row_count),
        row_masks=np.zeros((row_count, (max_width + MASK_WORD_BIT_COUNT) // 8), np.uint8),
        unit_errors=allocate_aligned(max_width, row_count),
        unit_masks=np.zeros((max_width, row_count // 8), np.uint8),
        gradients=allocate_aligned(UNIT_BLOCK_SIZE, 2 * MASKED_TILE_WIDTH),
        packed=allocate_packed_layer(network, row_count),
    )
    state.sum_derivatives[:, network.unit_offsets[-2]] = ONE
    _load_layers(state.network, state.network.parameters, state.transposed_weights)
    _load_layers(state.network, state.second_moments, state.transposed_moments)
    _refresh_weights(state)
    return state


@inline_kernel_without_refcounts
def exceeds_cache(network: Network) -> bool:
    """Return whether a step's arrays overflow the L2 cache, so that prefetching them pays."""
    return len(network.parameters) > MAX_CACHED_PARAMETER_COUNT


@inline_kernel_without_refcounts
def _locate_transposed(network: Network, index: int) -> tuple[int, int, int]:
    """Return the start and the shape of the transposed matrix of layer `index`.

    A row has an odd number of cache lines, which avoids conflict misses along a column.
    """
    offsets = network.unit_offsets
    start = width = stride = 0
    for layer in range(index + 1):
        start += width * stride
        width = offsets[layer + 2] - offsets[layer + 1]
        stride = (offsets[layer + 1] - offsets[layer]) | CACHE_LINE_COLUMN_COUNT
    return start, width, stride


@kernel_without_refcounts
def _load_layers(network: Network, values: Floats, transposed: Floats) -> None:
    for index in range(count_layers(network)):
        source = view_matrix(values, locate_layer(network, index))
        target = view_matrix(transposed, _locate_transposed(network, index))
        for unit in range(len(target)):
            for column in range(len(source) - 1):
                target[unit, column] = source[column, unit]


@kernel_without_refcounts
def _store_layers(network: Network, first_index: int, transposed: Floats, values: Floats) -> None:
    for index in range(first_index, count_layers(network)):
        source = view_matrix(transposed, _locate_transposed(network, index))
        transpose_matrix(source, view_matrix(values, locate_layer(network, index))[:-1])


def store_layers(state: DenseState) -> None:
    """Bring `state.network` and `state.second_moments` up to date."""
    _store_layers(state.network, 0, state.transposed_weights, state.network.parameters)
    _store_layers(state.network, 0, state.transposed_moments, state.second_moments)


@kernel_without_refcounts
def _refresh_weights(state: DenseState) -> None:
    """Derive what the next forward pass reads from the transposed weights."""
    network, is_packed = state.network, state.packed.is_enabled
    if is_packed:
        weights = view_matrix(state.transposed_weights, _locate_transposed(network, 0))
        pack_weights(state.packed, weights[:, : network.unit_offsets[1]])
    _store_layers(network, int(is_packed), state.transposed_weights, network.parameters)


@kernel_without_refcounts
def run_forward_pass(state: DenseState, activations: Floats, logits: Floats) -> None:
    """Like `apply_layers`."""
    if state.packed.is_enabled:
        _, middle, end = get_unit_bounds(state.network, 0)
        multiply_inputs(state.packed, activations[:, :middle], activations[:, middle:end])
    apply_layers(state.network, activations, logits, state.packed.is_enabled)


@kernel_without_refcounts
def fill_derivatives(state: DenseState, activations: Floats) -> None:
    """Propagate the logit, and not the loss, since the embeddings' curvatures need that."""
    network, masks, packed = state.network, state.row_masks, state.packed
    derivatives = state.derivatives[: len(activations)]
    for index in range(count_layers(network) - 1, -1, -1):
        start, middle, end = get_unit_bounds(network, index)
        outputs = state.sum_derivatives[: len(activations), middle:end]
        masks[: len(activations)] = 0
        if index == count_layers(network) - 1:
            masks[: len(activations), 0] = 1  # The logit is the first output, and has no ReLU.
        else:
            _mask_derivatives(
                derivatives[:, middle:end], activations[:, middle:end], outputs, masks
            )
        if index:
            weights = view_matrix(state.transposed_weights, _locate_transposed(network, index))
            multiply_masked(outputs, weights, derivatives[:, start:middle], masks)
        elif packed.is_enabled:
            pack_factors(outputs, packed.weight_scales, packed.factors, packed.factor_scales)


@kernel_without_refcounts
def fill_input_derivatives(state: DenseState, first_row: int, end_row: int) -> None:
    """Continue `fill_derivatives` for some rows. The results start at `state.derivatives[0]`."""
    network, masks, packed = state.network, state.row_masks[first_row:], state.packed
    _, middle, end = get_unit_bounds(network, 0)
    results = state.derivatives[: end_row - first_row, :middle]
    if packed.is_enabled:
        factors, scales = packed.factors[first_row:], packed.factor_scales[:, first_row:]
        multiply_packed_masked(factors, packed.weights, results, masks, scales)
    else:
        weights = view_matrix(state.transposed_weights, _locate_transposed(network, 0))
        multiply_masked(state.sum_derivatives[first_row:, middle:end], weights, results, masks)


@inline_kernel_without_refcounts
def _mask_derivatives(derivatives: Floats, units: Floats, results: Floats, masks: Bytes) -> None:
    for row in range(len(results)):
        for column in range(0, results.shape[1], LANE_COUNT):
            values = load_vector(derivatives, row, column)
            values = mask_vector(values, load_vector(units, row, column))
            store_vector(results, row, column, values)
            masks[row, np.uint64(column >> 3)] = get_nonzero_bits(values)


@kernel_without_refcounts
def update_layers(
    state: DenseState, activations: Floats, errors: Floats, step: RmsPropStep
) -> None:
    """Take one step. `errors` has zeros after those of the rows of `activations`."""
    network = state.network
    for index in range(count_layers(network)):
        start, middle, end = get_unit_bounds(network, index)
        _fill_unit_errors(state, len(activations), middle, end, errors)
        _update_biases(state, index, len(activations), errors, step)
        _update_weights(state, index, activations[:, start:middle], step)
    _refresh_weights(state)


@inline_kernel_without_refcounts
def _fill_unit_errors(
    state: DenseState, row_count: int, first_unit: int, end_unit: int, errors: Floats
) -> None:
    unit_errors, masks = state.unit_errors, state.unit_masks
    masks[:] = 0
    for row in range(0, row_count, LANE_COUNT):
        row_errors = load_vector(errors, 0, row)
        for unit in range(0, end_unit - first_unit, 4):
            columns = gather_four_columns(state.sum_derivatives, row, first_unit + unit)
            for offset, derivatives in enumerate(columns):
                values = derivatives * row_errors
                store_vector(unit_errors, unit + offset, row, values)
                masks[np.uint64(unit + offset), np.uint64(row >> 3)] = get_nonzero_bits(values)


@inline_kernel_without_refcounts
def _update_biases(
    state: DenseState, index: int, row_count: int, errors: Floats, step: RmsPropStep
) -> None:
    network = state.network
    layer = view_matrix(network.parameters, locate_layer(network, index))
    moments = view_matrix(state.second_moments, locate_layer(network, index))
    first_unit = network.unit_offsets[index + 1]
    for unit in range(0, layer.shape[1], 2 * LANE_COUNT):
        first = second = fill_vector(ZERO, ZERO)
        for row in range(row_count):
            values = load_vector(state.sum_derivatives, row, first_unit + unit)
            first = multiply_add(values, errors[0, row], first)
            values = load_vector(state.sum_derivatives, row, first_unit + unit + LANE_COUNT)
            second = multiply_add(values, errors[0, row], second)
        _apply_rmsprop(layer, moments, len(layer) - 1, unit, first, step)
        _apply_rmsprop(layer, moments, len(layer) - 1, unit + LANE_COUNT, second, step)


@inline_kernel_without_refcounts
def _update_weights(state: DenseState, index: int, inputs: Floats, step: RmsPropStep) -> None:
    weights = view_matrix(state.transposed_weights, _locate_transposed(state.network, index))
    moments = view_matrix(state.transposed_moments, _locate_transposed(state.network, index))
    packed = state.packed
    is_packed = index == 0 and packed.is_enabled
    if is_packed:
        errors = state.unit_errors[: len(weights), : (len(inputs) + LANE_COUNT - 1) & -LANE_COUNT]
        pack_factors(errors, packed.input_scales, packed.factors, packed.factor_scales)
    is_large = exceeds_cache(state.network)
    tile_width = 2 * MASKED_TILE_WIDTH if is_packed else MASKED_TILE_WIDTH
    for first_column in range(0, inputs.shape[1], tile_width):
        tile = inputs[:, first_column : first_column + tile_width]
        packed_tile = packed.inputs[: len(inputs), first_column // 2 :]
        gradients = state.gradients[:, : tile.shape[1]]
        for first_unit in range(0, len(weights), UNIT_BLOCK_SIZE):
            if is_large:  # These short runs then arrive during the product.
                _prefetch_tile(weights[first_unit:], first_column, tile.shape[1])
                _prefetch_tile(moments[first_unit:], first_column, tile.shape[1])
            masks = state.unit_masks[first_unit:]
            if is_packed:
                factors, scales = packed.factors[first_unit:], packed.factor_scales[:, first_unit:]
                multiply_packed_masked(factors, packed_tile, gradients, masks, scales)
            else:
                multiply_masked(state.unit_errors[first_unit:], tile, gradients, masks)
            _apply_gradients(
                weights[first_unit:], moments[first_unit:], first_column, gradients, step
            )


@inline_kernel_without_refcounts
def _prefetch_tile(matrix: Floats, first_column: int, width: int) -> None:
    for column in range(first_column, first_column + width, CACHE_LINE_COLUMN_COUNT):
        for unit in range(UNIT_BLOCK_SIZE):
            prefetch_row(matrix[unit], column)


@inline_kernel_without_refcounts
def _apply_gradients(
    weights: Floats, moments: Floats, first_column: int, gradients: Floats, step: RmsPropStep
) -> None:
    for unit in range(len(gradients)):
        for column in range(0, gradients.shape[1], 2 * LANE_COUNT):
            for offset in (column, column + LANE_COUNT):
                gradient = load_vector(gradients, unit, offset)
                _apply_rmsprop(weights, moments, unit, first_column + offset, gradient, step)


@inline_kernel_without_refcounts
def _apply_rmsprop(
    parameters: Floats, moments: Floats, row: int, column: int, gradient: Vector, step: RmsPropStep
) -> None:
    step_size, weight = step
    moment = load_vector(moments, row, column)
    moment = multiply_add(ONE - weight, moment, weight * MIN_SECOND_MOMENT)
    moment = multiply_add(weight * gradient, gradient, moment)
    store_vector(moments, row, column, moment)
    values = load_vector(parameters, row, column)
    direction = multiply_add(gradient, estimate_inverse_root(moment), WEIGHT_DECAY * values)
    store_vector(parameters, row, column, multiply_add(-step_size, direction, values))
