"""Predicts a request in the kernel call that hashes it, so that a thread releases the GIL once.

Each further release costs concurrent threads more time than the whole kernel of a small request.
"""

from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig
from scatterfit.core.rows import RowBatch
from scatterfit.data.formats.requests.decoding import UNSUPPORTED
from scatterfit.data.formats.requests.encoding import RequestEncoder
from scatterfit.data.formats.requests.hashing import hash_request
from scatterfit.kernels.arithmetic import compute_probability
from scatterfit.kernels.arrays import Floats, Indices, view_read_only
from scatterfit.kernels.decorators import inline_kernel, kernel
from scatterfit.kernels.gil_spinning import FLAG_ADDRESS, mark_gil_released, spin_for_gil
from scatterfit.models.families.deepfm.layers import Network, initialize_layers
from scatterfit.models.families.deepfm.logits import (
    PREDICTED_BLOCK_ROW_COUNT,
    DeepFmPredictor,
    Minibatch,
    add_logits,
)
from scatterfit.models.families.fm.flat_rows import FlatRows, Lengths, join_lists
from scatterfit.models.families.fm.logits import fill_logits
from scatterfit.models.families.fm.predictor import HashedPredictor
from scatterfit.models.families.fm.shape import CACHE_LINE_COLUMN_COUNT, FM_SHAPE, FM_WIDTH
from scatterfit.models.interface.family import Predictor
from scatterfit.models.serving.table_shards import MappedTable

SPIN_CYCLES_PER_HASH = 24
"""A request spins for at most about half as long as it has computed."""

Result = tuple[int, Indices, Lengths, Indices, NDArray[np.float64]]
"""The results of `hash_request`, and the predictions."""


def create_request_predictor(predictor: Predictor) -> Callable[..., Result] | None:
    """Return a function of the arguments of `hash_request`.

    Returns None unless `predictor` has a table of the default rank in private memory.
    """
    if isinstance(predictor, HashedPredictor) and predictor.shape.is_specialized:
        table, has_factors = view_read_only(predictor.parameters), predictor.shape.group_count > 1
        return partial(_predict_with_table, table, has_factors, predictor.bias, FLAG_ADDRESS)
    if isinstance(predictor, DeepFmPredictor) and predictor.width == FM_WIDTH:
        table = view_read_only(predictor.table)
        return partial(
            _predict_with_network, table, *predictor.network, predictor.bias, FLAG_ADDRESS
        )
    return None


def compile_request_kernels() -> None:
    """Compile the kernels that only exports need, or load them from the cache."""
    request = RequestEncoder(DataConfig(train=(), categorical=("id",))).encode_request({"id": 1})
    table = np.zeros((1, FM_WIDTH), np.float32)
    network = initialize_layers([FM_WIDTH, 1], 0)
    for predictor in (HashedPredictor(table, FM_SHAPE, 0.0), DeepFmPredictor(table, network, 0.0)):
        predict_request = create_request_predictor(predictor)
        assert request is not None and predict_request is not None
        predict_request(*request.arguments)
    MappedTable([table]).gather_rows(RowBatch(table[0, :1], np.zeros((1, 1), np.uint32)))


@kernel
def _predict_with_table(
    table: Floats, has_factors: bool, bias: float, flag_address: int, *request: Any
) -> Result:
    mark_gil_released(flag_address)
    kinds, hashes, lengths, elements = hash_request(*request)
    logits = np.empty(len(hashes), np.float32)
    if lengths.size:
        rows, lists = join_lists(hashes, lengths.copy(), elements, elements[:0], len(table))
        fill_logits(table, has_factors, np.float32(bias), rows, lists, logits)
    else:
        fill_logits(table, has_factors, np.float32(bias), _flatten_hashes(hashes), None, logits)
    return _finish_request(kinds, hashes, lengths, elements, logits, flag_address)


@kernel
def _predict_with_network(
    table: Floats,
    parameters: Floats,
    parameter_offsets: NDArray[np.int64],
    unit_offsets: NDArray[np.int64],
    bias: float,
    flag_address: int,
    *request: Any,
) -> Result:
    mark_gil_released(flag_address)
    kinds, hashes, lengths, elements = hash_request(*request)
    logits = np.full(len(hashes), np.float32(bias), np.float32)
    count = min(PREDICTED_BLOCK_ROW_COUNT, len(hashes))
    minibatch = Minibatch(
        np.empty(count * hashes.shape[1] + len(elements), np.uint32),
        np.zeros((count, unit_offsets[-1] | CACHE_LINE_COLUMN_COUNT), np.float32),
        np.empty((count, FM_WIDTH), np.float32),
        np.empty(count, np.float32),
    )
    network = Network(parameters, parameter_offsets, unit_offsets)
    if lengths.size:
        rows, lists = join_lists(hashes, lengths.copy(), elements, elements[:0], len(table))
        add_logits(table, None, network, rows, lists, minibatch, logits)
    else:
        add_logits(table, None, network, _flatten_hashes(hashes), None, minibatch, logits)
    return _finish_request(kinds, hashes, lengths, elements, logits, flag_address)


@inline_kernel
def _flatten_hashes(hashes: Indices) -> FlatRows:
    row_count, field_count = hashes.shape
    return FlatRows(hashes.reshape(hashes.size), row_count, field_count, field_count)


@inline_kernel
def _finish_request(
    kinds: int,
    hashes: Indices,
    lengths: Lengths,
    elements: Indices,
    logits: Floats,
    flag_address: int,
) -> Result:
    probabilities = np.empty(len(logits), np.float64)
    for row in range(len(logits)):
        probabilities[row] = compute_probability(np.float64(logits[row]))
        kinds |= 0 if np.isfinite(logits[row]) else UNSUPPORTED
    spin_for_gil(flag_address, SPIN_CYCLES_PER_HASH * (hashes.size + len(elements)))
    return kinds, hashes, lengths, elements, probabilities
