"""The backward pass through the dense layers, and their RMSProp step."""

from typing import NamedTuple

import numpy as np

from scatterfit.kernels.arithmetic import ONE, ZERO
from scatterfit.kernels.arrays import Floats, Indices
from scatterfit.kernels.decorators import kernel
from scatterfit.kernels.matrix_product import (
    list_nonzero_terms,
    multiply_matrices,
    multiply_sparse,
    multiply_sparse_transposed,
    multiply_transposed,
)
from scatterfit.kernels.transposition import transpose_matrix
from scatterfit.kernels.vector import (
    LANE_COUNT,
    fill_vector,
    load_vector,
    mask_vector,
    store_vector,
)
from scatterfit.models.families.deepfm.layers import (
    Network,
    allocate_aligned,
    allocate_unit_rows,
    copy_aligned,
    count_layers,
    get_layer,
    get_units,
)

MIN_SECOND_MOMENT = np.float32(1e-10)
WEIGHT_DECAY = np.float32(0.002)
"""Decoupled, as in AdamW. It bounds the weights of a long run or of a chain of warm starts."""


class DenseState(NamedTuple):
    """A task's copy of the dense layers, and the scratch space of their steps."""

    network: Network
    second_moments: Floats
    gradients: Floats
    """Of the minibatch's loss."""
    derivatives: Floats
    """Per row, the derivative of the logit by each unit's value before its ReLU."""
    transposed: Floats
    """The weights or the gradients of one layer."""
    terms: Indices


def create_dense_state(network: Network, second_moments: Floats, batch_size: int) -> DenseState:
    term_count = max(batch_size, network.unit_offsets[2] - network.unit_offsets[1])
    return DenseState(
        network._replace(parameters=copy_aligned(network.parameters)),
        copy_aligned(np.maximum(second_moments, 0)),  # A merge can round a small value below 0.
        allocate_aligned(len(second_moments)),
        allocate_unit_rows(network, batch_size),
        allocate_aligned(len(second_moments)),
        np.empty((term_count, term_count + 1), np.uint32),
    )


@kernel
def fill_derivatives(state: DenseState, activations: Floats) -> None:
    """Propagate the logit, and not the loss, since the embeddings' curvatures need that."""
    network = state.network
    derivatives = state.derivatives[: len(activations)]
    output_index = count_layers(network) - 1
    get_units(network, derivatives, output_index + 1)[:, 0] = ONE
    for index in range(output_index, -1, -1):
        weights = get_layer(network, network.parameters, index)[:-1]
        width = 1 if index == output_index else weights.shape[1]
        transposed = state.transposed[: width * len(weights)].reshape(width, len(weights))
        transpose_matrix(weights, transposed)
        results = get_units(network, derivatives, index)
        outputs = get_units(network, derivatives, index + 1)
        if index:
            multiply_matrices(outputs, transposed, results)
        else:  # This layer is the largest, and its inactive ReLUs have no derivative.
            list_nonzero_terms(outputs, state.terms)
            multiply_sparse(outputs, transposed, results, state.terms)
        inputs = get_units(network, activations, index)
        for column in range(0, len(weights) if index else 0, LANE_COUNT):
            for row in range(len(inputs)):
                values = load_vector(results, row, column)
                values = mask_vector(values, load_vector(inputs, row, column))
                store_vector(results, row, column, values)


@kernel
def fill_gradients(state: DenseState, activations: Floats, errors: Floats) -> None:
    """Multiplies the derivatives by `errors`, except for those of the network's input."""
    network = state.network
    for index in range(count_layers(network)):
        gradients = get_layer(network, state.gradients, index)
        derivatives = get_units(network, state.derivatives[: len(activations)], index + 1)
        for column in range(0, derivatives.shape[1], LANE_COUNT):
            total = fill_vector(ZERO, ZERO)
            for row in range(len(derivatives)):
                values = load_vector(derivatives, row, column) * errors[row]
                store_vector(derivatives, row, column, values)
                total = total + values
            store_vector(gradients, len(gradients) - 1, column, total)
        inputs = get_units(network, activations, index)
        if index:
            multiply_transposed(inputs, derivatives, gradients[:-1])
        else:
            transposed = state.transposed[: gradients[:-1].size].reshape(-1, inputs.shape[1])
            list_nonzero_terms(derivatives.T, state.terms)
            multiply_sparse_transposed(derivatives, inputs, transposed, state.terms)
            transpose_matrix(transposed, gradients[:-1])


@kernel
def apply_rmsprop(state: DenseState, step_size: np.float32, moment_weight: np.float32) -> None:
    """`moment_weight` is the share of this step's squared gradient in the second moment."""
    parameters, moments = state.network.parameters, state.second_moments
    for index in range(len(parameters)):
        gradient = state.gradients[index]
        moment = moment_weight * (gradient * gradient + MIN_SECOND_MOMENT)
        moment += (ONE - moment_weight) * moments[index]
        moments[index] = moment
        parameters[index] -= step_size * (
            gradient / np.sqrt(moment) + WEIGHT_DECAY * parameters[index]
        )
