"""The forward pass: the logit of type `fm` plus the network's output.

The network's input is the linear weight and the factors of every field. A list is one field, pooled
as in type `fm`, and so are the dimensions of a vector. A row's logit does not depend on the other
rows of its minibatch.
"""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.rows import RowBatch
from scatterfit.errors import ModelError
from scatterfit.kernels.arithmetic import ZERO
from scatterfit.kernels.arrays import Floats, Indices, view_read_only
from scatterfit.kernels.decorators import inline_kernel_without_refcounts, kernel_without_refcounts
from scatterfit.kernels.matrix_product import multiply_matrices, view_matrix
from scatterfit.kernels.vector import (
    LANE_COUNT,
    fill_vector,
    load_vector,
    mask_vector,
    store_vector,
)
from scatterfit.models.evaluation.metrics import compute_probabilities
from scatterfit.models.families.deepfm.any_rank import embed_row
from scatterfit.models.families.deepfm.layers import (
    Network,
    allocate_unit_rows,
    count_layers,
    get_unit_bounds,
    locate_layer,
)
from scatterfit.models.families.fm.flat_rows import FlatRows, Lists, flatten_rows, get_offset
from scatterfit.models.families.fm.logits import combine_sums, compute_element_value, prefetch_block
from scatterfit.models.families.fm.row_step import Row
from scatterfit.models.families.fm.shape import FM_WIDTH

PREDICTED_BLOCK_ROW_COUNT = 48


class Minibatch(NamedTuple):
    """What the forward pass computes. The arrays may have unused rows."""

    hash_buckets: Indices
    """In the order of `FlatRows.hashes`. `allocate_minibatch` pads them with valid ones."""
    activations: Floats
    field_sums: Floats
    logits: Floats
    """Without the model's constant bias."""


@dataclass(frozen=True)
class DeepFmPredictor:
    """Implements `Predictor`. Only the parameter columns of `table` need to exist."""

    table: Floats
    network: Network
    bias: float
    width: int = FM_WIDTH
    """The parameters of a hash bucket."""

    def compute_logits(self, batch: RowBatch) -> Floats:
        rows, lists = flatten_rows(batch, len(self.table))
        logits = np.full(rows.row_count, self.bias, np.float32)
        minibatch = allocate_minibatch(self.network, rows, PREDICTED_BLOCK_ROW_COUNT, self.width)
        width = get_kernel_width(self.width)
        add_logits(view_read_only(self.table), width, self.network, rows, lists, minibatch, logits)
        if not np.isfinite(logits).all():
            raise ModelError("the model computes a non-finite logit")
        return logits

    def replace_table(self, table: Floats) -> "DeepFmPredictor":
        return replace(self, table=table)

    def iterate_predictions(self, batches: Iterable[RowBatch]) -> Iterator[NDArray[np.float64]]:
        return (compute_probabilities(self.compute_logits(batch)) for batch in batches)


def get_kernel_width(width: int) -> int | None:
    """Return None for the default width, whose kernels are then compiled without any other."""
    return None if width == FM_WIDTH else width


def allocate_minibatch(
    network: Network, rows: FlatRows, max_row_count: int, width: int
) -> Minibatch:
    row_count = min(max_row_count, rows.row_count)
    return Minibatch(
        np.zeros(min(row_count * rows.max_value_count, len(rows.hashes)) + LANE_COUNT, np.uint32),
        allocate_unit_rows(network, row_count),
        np.empty((row_count, width), np.float32),
        np.empty(row_count, np.float32),
    )


@kernel_without_refcounts
def embed_rows(
    table: Floats,
    width: int | None,
    rows: FlatRows,
    lists: Lists | None,
    first_row: int,
    minibatch: Minibatch,
) -> tuple[int, int]:
    """Fill `minibatch` from `first_row` onward, but for the network. Return its rows and hashes."""
    row_count = min(len(minibatch.logits), rows.row_count - first_row)
    start = get_offset(rows, lists, first_row)
    hashes = rows.hashes[start : get_offset(rows, lists, first_row + row_count)]
    prefetch_block(table, hashes, minibatch.hash_buckets)
    for row in range(row_count):
        hash_buckets = minibatch.hash_buckets[get_offset(rows, lists, first_row + row) - start :]
        if width is not None:
            fields = Row(hash_buckets, rows.field_count, first_row + row)
            inputs, sums = minibatch.activations[row], minibatch.field_sums[row]
            minibatch.logits[row] = embed_row(table, fields, lists, inputs, sums)
        else:
            _embed_row(table, hash_buckets, rows.field_count, lists, first_row, row, minibatch)
    return row_count, len(hashes)


@inline_kernel_without_refcounts
def _embed_row(
    table: Floats,
    hash_buckets: Indices,
    field_count: int,
    lists: Lists | None,
    first_row: int,
    row: int,
    minibatch: Minibatch,
) -> None:
    """Store the network's input, the sum of the fields and the factorization machine's logit."""
    sums = squares = fill_vector(ZERO, ZERO)
    for field in range(field_count):
        values = load_vector(table, hash_buckets.flat[field], 0)
        store_vector(minibatch.activations, row, FM_WIDTH * field, values)
        sums, squares = sums + values, squares + values * values
    if lists is not None:
        start = field_count
        for index, length in enumerate(lists.lengths[first_row + row]):
            values = fill_vector(ZERO, ZERO)
            for hash_bucket in hash_buckets[start : start + length].flat:
                values = values + load_vector(table, hash_bucket, 0)
            values = values * compute_element_value(length)
            store_vector(minibatch.activations, row, FM_WIDTH * (field_count + index), values)
            sums, squares = sums + values, squares + values * values
            start += length
        first = 0
        for index, length in enumerate(lists.vector_lengths):
            values = fill_vector(ZERO, ZERO)
            for dimension in range(np.uint32(first), np.uint32(first + length)):
                parameters = load_vector(table, hash_buckets.flat[start + dimension], 0)
                values = values + parameters * lists.vector_values[first_row + row, dimension]
            field = field_count + lists.lengths.shape[1] + index
            store_vector(minibatch.activations, row, FM_WIDTH * field, values)
            sums, squares = sums + values, squares + values * values
            first += length
    store_vector(minibatch.field_sums, row, 0, sums)
    minibatch.logits[row] = combine_sums(sums, squares)


@kernel_without_refcounts
def apply_layers(
    network: Network, activations: Floats, logits: Floats, has_first_product: bool | np.bool_
) -> None:
    """Complete `activations` from their inputs, and add the network's output to `logits`.

    With `has_first_product`, they already have the first layer's sums without its biases.
    """
    for index in range(count_layers(network)):
        layer = view_matrix(network.parameters, locate_layer(network, index))
        start, middle, end = get_unit_bounds(network, index)
        outputs = activations[:, middle:end]
        if index or not has_first_product:
            multiply_matrices(activations[:, start:middle], layer[:-1], outputs)
        is_hidden = index < count_layers(network) - 1
        for column in range(0, outputs.shape[1], LANE_COUNT):
            biases = load_vector(layer, len(layer) - 1, column)
            for row in range(len(outputs)):
                sums = load_vector(outputs, row, column) + biases
                store_vector(outputs, row, column, mask_vector(sums, sums) if is_hidden else sums)
    for row in range(len(activations)):
        logits[row] += activations[row, network.unit_offsets[-2]]


@kernel_without_refcounts
def add_logits(
    table: Floats,
    width: int | None,
    network: Network,
    rows: FlatRows,
    lists: Lists | None,
    minibatch: Minibatch,
    logits: Floats,
) -> None:
    for first_row in range(0, rows.row_count, PREDICTED_BLOCK_ROW_COUNT):
        row_count, _ = embed_rows(table, width, rows, lists, first_row, minibatch)
        apply_layers(network, minibatch.activations[:row_count], minibatch.logits, np.bool_(False))
        for row in range(row_count):
            logits[first_row + row] += minibatch.logits[row]
