"""Exact weighted sums over logits and labels, which do not depend on how the rows are divided.

A float32 weight is an integer times a power of two. Rows are summed in one group per power, so no
weight is rounded, whatever its scale.
"""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from scatterfit.core.buffers import Buffer
from scatterfit.core.statistics import LOSS_SCALE
from scatterfit.kernels.arithmetic import MAX_LOGIT, clamp_logit, compute_loss, compute_probability
from scatterfit.kernels.arrays import Floats, view_read_only
from scatterfit.kernels.decorators import kernel

PROBABILITY_SCALE = 2**30
BINS_PER_LOGIT = 1024
BIN_COUNT = int(2 * MAX_LOGIT * BINS_PER_LOGIT) + 1
POSITIONS_PER_BIN = 256
MANTISSA_BIT_COUNT = 24
EXPONENT_STEP = 8
"""The integer of a weight is below 2**31, so its product with a scaled loss fits 64 bits."""
MAX_RESPONSE_ERROR = 1e-3

Integers = NDArray[np.int64]


class OutputCurve(NamedTuple):
    """What a user's module applies to its *raw logit*, which has the intercept, such as a clamp.

    It is linear between its points, and constant beyond them.
    """

    raw_logits: list[float]
    outputs: list[float]

    def compute_outputs(self, raw_logits: NDArray[np.floating]) -> NDArray[np.float64]:
        return np.asarray(np.interp(raw_logits, self.raw_logits, self.outputs))

    def compute_raw_logits(self, outputs: NDArray[np.floating]) -> NDArray[np.float64]:
        return np.asarray(np.interp(outputs, self.outputs, self.raw_logits))


class OffsetResponse(msgspec.Struct, array_like=True):
    """How the outputs of a user's module follow an offset of its intercept."""

    curve: OutputCurve | None
    raw_sums: bytes = b""
    """The encoded sums of the raw logits of the same rows, if there is a `curve`."""
    probability_sum: float = 0.0
    error_sum: float = 0.0
    """The weighted probabilities that an offset should give, and the module's deviations."""


class _Group(msgspec.Struct, array_like=True):
    """The sums over rows whose weights are integers times `2**exponent`."""

    exponent: int
    sums: list[int]
    """The high and the low 32 bits of the scaled losses, then of the scaled probabilities."""
    cells: list[int]
    """The non-empty cells of the logit histogram, each as `label * BIN_COUNT + bin`."""
    counts: list[int]
    weights: list[int]
    positions: list[int]
    """The sum of the positions of each cell's logits within its bin."""


class _Payload(msgspec.Struct, array_like=True):
    """The first fields are the sums over the rows without weights, as release 0.1.0 stored them."""

    scaled_loss_sum: int
    scaled_probability_sum: int
    cells: list[int]
    counts: list[int]
    weighted_groups: list[_Group] = []
    positions: list[int] = []
    bin_step: int = 1
    further_heads: dict[int, bytes] = {}
    """The payloads of the other labels, by index."""
    response: OffsetResponse | None = None

    def list_groups(self) -> list[_Group]:
        positions = self.positions or [0] * len(self.cells)
        sums = [0, self.scaled_loss_sum, 0, self.scaled_probability_sum]
        groups = [
            _Group(0, sums, self.cells, self.counts, self.counts, positions),
            *self.weighted_groups,
        ]
        return [group for group in groups if group.cells]


class LogitTotals(NamedTuple):
    """Weights and weighted sums are Python integers in a common, arbitrary unit."""

    counts: Integers
    """Shape (2, BIN_COUNT): the rows by label and logit."""
    weights: NDArray[np.object_]
    """The same shape: the weights of those rows."""
    scaled_loss_sum: int
    scaled_probability_sum: int
    logits: NDArray[np.float64]
    """The mean logit of each bin that has rows."""
    raw: "tuple[LogitTotals, OutputCurve] | None" = None
    """If a module has such a curve: the totals of its raw logits, and the curve."""
    is_shiftable: bool = True
    """Whether `shift_logits` gives the totals of the model with that offset in its intercept."""

    def list_bins(self) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
        """Return the mean logit of each bin that has rows, and its weights by label."""
        return self.logits, self.weights[:, self.counts.any(axis=0)].astype(np.float64)

    def shift_logits(self, offset: float) -> "LogitTotals":
        """Return the totals if `offset` is added to every logit. The rows stay in their bins.

        The exact sums change by as much as they would if each row had the mean logit of its bin.
        """
        if self.raw is None:
            return self._replace_logits(self.logits + offset)
        if not offset:
            return self
        totals, curve = self.raw
        totals = totals.shift_logits(offset)
        outputs = totals._replace_logits(curve.compute_outputs(totals.logits))._merge_equal_bins()
        return outputs._replace(raw=(totals, curve))

    def _merge_equal_bins(self) -> "LogitTotals":
        """Rows with equal logits are tied in the AUC, and share a reliability bin."""
        bins = np.flatnonzero(self.counts.any(axis=0))
        starts = np.flatnonzero(np.diff(self.logits, prepend=-np.inf))
        counts, weights = np.zeros_like(self.counts), np.zeros_like(self.weights)
        counts[:, bins[starts]] = np.add.reduceat(self.counts[:, bins], starts, axis=1)
        weights[:, bins[starts]] = np.add.reduceat(self.weights[:, bins], starts, axis=1)
        return self._replace(counts=counts, weights=weights, logits=self.logits[starts])

    def _replace_logits(self, logits: NDArray[np.float64]) -> "LogitTotals":
        changes = (_score_logits(logits) - _score_logits(self.logits)).astype(object)
        weights = self.weights[:, self.counts.any(axis=0)]
        return self._replace(
            scaled_loss_sum=self.scaled_loss_sum + (weights * changes[:2]).sum(),
            scaled_probability_sum=self.scaled_probability_sum + (weights * changes[2]).sum(),
            logits=logits,
        )


class LogitSums:
    """Accumulates rows. Only every `bin_step`-th bin is used, which trades precision for size."""

    def __init__(self, bin_step: int = 1) -> None:
        self._bin_step = bin_step
        self._bin_count = (BIN_COUNT - 1) // bin_step + 1
        self._groups: dict[int, tuple[Integers, Integers]] = {}
        self.further_heads: dict[int, LogitSums] = defaultdict(LogitSums)
        """By label index. `select_head_sums` extracts them from the encoded sums."""

    def add_rows(self, logits: Floats, labels: Floats, weights: Floats | None) -> None:
        """Add finite `logits`. Without `weights`, each row has the weight 1."""
        for exponent, rows, integers in _split_weights(weights, len(labels)):
            if exponent not in self._groups:
                histogram = np.zeros((2, self._bin_count, 3), np.int64)
                self._groups[exponent] = histogram, np.zeros(4, np.int64)
            columns = view_read_only(logits[rows]), view_read_only(labels[rows])
            _add_rows(*columns, integers, BINS_PER_LOGIT // self._bin_step, *self._groups[exponent])

    def encode_sums(self, response: OffsetResponse | None = None) -> bytes:
        """Return the input of `sum_totals`."""
        payload = _Payload(0, 0, [], [])
        groups = []
        for exponent, (histogram, sums) in sorted(self._groups.items()):
            labels, bins = np.nonzero(histogram[:, :, 0])
            cells = (labels * BIN_COUNT + bins * self._bin_step).tolist()
            counts, weights, positions = histogram[labels, bins].T.tolist()
            if exponent == 0 and weights == counts:
                payload = _Payload(*_join_halves(sums.astype(object)), cells, counts, [], positions)
            else:
                groups.append(_Group(exponent, sums.tolist(), cells, counts, weights, positions))
        payload.weighted_groups = groups
        payload.bin_step = self._bin_step
        payload.response = response
        heads = sorted(self.further_heads.items())
        payload.further_heads = {index: sums.encode_sums() for index, sums in heads}
        return msgspec.msgpack.encode(payload)


def select_head_sums(payloads: Sequence[Buffer], label_index: int) -> Sequence[Buffer]:
    """Return the input of `sum_totals` for one of the labels."""
    if not label_index:
        return payloads
    shards = (msgspec.msgpack.decode(data, type=_Payload).further_heads for data in payloads)
    return [heads[label_index] for heads in shards if label_index in heads]


def sum_totals(payloads: Sequence[Buffer]) -> LogitTotals:
    """Return the totals of all rows behind these results of `LogitSums.encode_sums`."""
    counts = np.zeros(2 * BIN_COUNT, np.int64)
    groups: dict[int, tuple[Integers, NDArray[np.object_]]] = {}
    position_sums = np.zeros(2 * BIN_COUNT)
    responses = []
    for data in payloads:
        payload = msgspec.msgpack.decode(data, type=_Payload)
        if payload.response:
            responses.append(payload.response)
        for group in payload.list_groups():
            if group.exponent not in groups:
                groups[group.exponent] = np.zeros_like(counts), np.zeros(4, object)
            histogram, sums = groups[group.exponent]
            cells = np.array(group.cells)
            cell_counts = np.array(group.counts)
            counts[cells] += cell_counts
            position_sums[cells] += (group.positions + cell_counts / 2) * payload.bin_step
            histogram[cells] += group.weights
            sums += np.array(group.sums, object)
    weights = np.zeros(2 * BIN_COUNT, object)
    totals = np.zeros(4, object)
    for exponent, (histogram, sums) in groups.items():
        shift = exponent - min(groups)
        cells = np.flatnonzero(histogram)
        weights[cells] += histogram[cells].astype(object) << shift
        totals += sums << shift
    bin_counts = counts.reshape(2, -1).sum(axis=0)
    bins = np.flatnonzero(bin_counts)
    positions = position_sums.reshape(2, -1).sum(axis=0)[bins] / bin_counts[bins]
    logits = (bins + positions / POSITIONS_PER_BIN) / BINS_PER_LOGIT - MAX_LOGIT
    arrays = counts.reshape(2, -1), weights.reshape(2, -1)
    return _add_responses(LogitTotals(*arrays, *_join_halves(totals), logits), responses)


def compute_losses(logits: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return the log loss of each logit, with one row for each label."""
    return _score_logits(logits)[:2] / LOSS_SCALE


def _add_responses(totals: LogitTotals, responses: Sequence[OffsetResponse]) -> LogitTotals:
    """All `responses` are of one model, and so have the same curve."""
    error_sum = math.fsum(response.error_sum for response in responses)
    probability_sum = math.fsum(response.probability_sum for response in responses)
    if error_sum > MAX_RESPONSE_ERROR * probability_sum:
        return totals._replace(is_shiftable=False)
    if responses and (curve := responses[0].curve):
        return totals._replace(raw=(sum_totals([part.raw_sums for part in responses]), curve))
    return totals


def _join_halves(sums: NDArray[np.object_]) -> tuple[int, int]:
    """Return the scaled loss and probability that `_Group.sums` stands for."""
    loss_sum, probability_sum = (sums[::2] << 32) + sums[1::2]
    return loss_sum, probability_sum


def _split_weights(
    weights: Floats | None, row_count: int
) -> Iterator[tuple[int, slice | NDArray[np.bool_], Integers]]:
    """Yield each exponent, the rows that have it, and their weights divided by `2**exponent`."""
    if weights is None:
        if row_count:
            yield 0, slice(None), np.ones(row_count, np.int64)
        return
    exponents = (np.frexp(weights)[1] - MANTISSA_BIT_COUNT) // EXPONENT_STEP * EXPONENT_STEP
    integers = np.ldexp(weights.astype(np.float64), -exponents).astype(np.int64)
    for exponent in np.unique(exponents).tolist():
        rows = exponents == exponent
        yield exponent, rows, integers[rows]


@kernel
def _score_logits(logits: NDArray[np.float64]) -> Integers:
    """Return each logit's scaled loss for both labels, and its scaled probability."""
    scores = np.empty((3, len(logits)), np.int64)
    for index in range(len(logits)):
        probability = compute_probability(logits[index])
        for label in range(2):
            scores[label, index] = int(compute_loss(probability, label) * LOSS_SCALE + 0.5)
        scores[2, index] = int(probability * PROBABILITY_SCALE + 0.5)
    return scores


@kernel
def _add_rows(
    logits: Floats,
    labels: Floats,
    weights: Integers,
    bins_per_logit: int,
    histogram: Integers,
    sums: Integers,
) -> None:
    # The histogram has a loop of its own: one loop for both is 5 times slower.
    loss_high = loss_low = prediction_high = prediction_low = 0
    for row in range(len(logits)):
        probability = compute_probability(clamp_logit(np.float64(logits[row])))
        weight = weights[row]
        loss = weight * int(compute_loss(probability, labels[row]) * LOSS_SCALE + 0.5)
        prediction = weight * int(probability * PROBABILITY_SCALE + 0.5)
        loss_high += loss >> 32
        loss_low += loss & 0xFFFFFFFF
        prediction_high += prediction >> 32
        prediction_low += prediction & 0xFFFFFFFF
    sums[0] += loss_high
    sums[1] += loss_low
    sums[2] += prediction_high
    sums[3] += prediction_low
    for row in range(len(logits)):
        logit = clamp_logit(np.float64(logits[row]))
        label = 1 if labels[row] > 0 else 0
        position = int((logit + MAX_LOGIT) * bins_per_logit * POSITIONS_PER_BIN)
        bin_index = position // POSITIONS_PER_BIN
        histogram[label, bin_index, 0] += 1
        histogram[label, bin_index, 1] += weights[row]
        histogram[label, bin_index, 2] += position % POSITIONS_PER_BIN
