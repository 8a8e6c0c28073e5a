"""Proposes crosses, by greedy boosting on the errors of a trial without them."""

import heapq
from collections.abc import Sequence
from concurrent.futures import Executor
from itertools import combinations

import numpy as np
from numpy.typing import NDArray

from scatterfit.kernels.arithmetic import SPLITMIX_INCREMENT, compute_probability
from scatterfit.kernels.arrays import Floats, Indices, view_read_only
from scatterfit.kernels.decorators import kernel
from scatterfit.models.tuning.trials import Cross, Trials

MAX_CROSS_COUNT = 16
MAX_FIELD_COUNT = 64
"""Of a wider input, only the fields with the largest effects of their own are paired."""
MAX_SCREENED_VALUE_COUNT = 40_000_000
"""Pairs times rows. With more, all pairs are first ranked on the last rows."""
SHORTLIST_SIZE = 64
MIN_GAIN = 6.0
"""A gain in the summed log loss is half a squared z-score. This one is 3.5 standard errors."""
PRIOR_CURVATURE = 8.0
"""The inverse variance that a value's weight is assumed to have."""
DELAY_FRACTION = 0.05
"""A row is predicted from the rows that precede it by this share of the sample."""
MAX_CELL_COUNT = 2**18


class _Residuals:
    """The weighted errors and curvatures of the rows after a trial's first block."""

    def __init__(self, trials: Trials, logits: Floats) -> None:
        start = trials.offsets[1]
        self._columns = np.ascontiguousarray(trials.rows.hashes[start:].T)
        arrays = (trials.rows.labels, trials.weights, logits)
        self._terms = _compute_terms(*(view_read_only(array[start:]) for array in arrays))
        self.row_count = len(self._terms)

    def estimate_gain(self, pair: Cross, start: int = 0) -> float:
        """Return the gain on the rows from `start` of a weight for each value of `pair`."""
        return self._fit_weights(pair, start)[0]

    def subtract_effect(self, pair: Cross) -> None:
        """Remove from the errors what `pair` explains."""
        _, step, predictions = self._fit_weights(pair, 0)
        self._terms[:, 0] -= np.float32(step) * predictions * self._terms[:, 1]

    def _fit_weights(self, pair: Cross, start: int) -> tuple[float, float, Floats]:
        first, second = (self._columns[index, start:] for index in pair)
        return _fit_weights(first, second, self._terms[start:])


def propose_crosses(
    trials: Trials,
    logits: Floats,
    field_indices: Sequence[int],
    min_gain: float,
    executor: Executor,
) -> tuple[Cross, ...]:
    """Return pairs of `field_indices` that each gain `min_gain` or more, the best first."""
    min_gain = max(min_gain, MIN_GAIN)
    residuals = _Residuals(trials, logits)

    def rank_pairs(pairs: Sequence[Cross], start: int = 0) -> list[tuple[float, Cross]]:
        gains = executor.map(residuals.estimate_gain, pairs, [start] * len(pairs))
        return sorted((-gain, pair) for gain, pair in zip(gains, pairs, strict=True))

    singles = rank_pairs([(index, index) for index in field_indices])[:MAX_FIELD_COUNT]
    for _, single in singles:  # Otherwise any cross gains by what its members have yet to learn.
        residuals.subtract_effect(single)
    pairs: list[Cross] = list(combinations(sorted(single[0] for _, single in singles), 2))
    start = residuals.row_count - MAX_SCREENED_VALUE_COUNT // max(len(pairs), 1)
    if start > 0 and len(pairs) > SHORTLIST_SIZE:
        pairs = [pair for _, pair in rank_pairs(pairs, start)[:SHORTLIST_SIZE]]
    heap = rank_pairs(pairs)[:SHORTLIST_SIZE]
    selection: list[Cross] = []
    # Gains rarely rise, so only the best pair is estimated again after a selection.
    while heap and -heap[0][0] >= min_gain and len(selection) < MAX_CROSS_COUNT:
        _, pair = heapq.heappop(heap)
        gain = residuals.estimate_gain(pair)
        if gain < min_gain:
            continue
        if heap and gain < -heap[0][0]:
            heapq.heappush(heap, (-gain, pair))
        else:
            selection.append(pair)
            residuals.subtract_effect(pair)
    return tuple(selection)


@kernel
def _compute_terms(labels: Floats, weights: Floats, logits: Floats) -> Floats:
    terms = np.empty((len(labels), 2), np.float32)
    for row in range(len(labels)):
        probability = compute_probability(np.float64(logits[row]))
        terms[row, 0] = weights[row] * (labels[row] - probability)
        terms[row, 1] = weights[row] * probability * (1 - probability)
    return terms


@kernel
def _fit_weights(first: Indices, second: Indices, terms: Floats) -> tuple[float, float, Floats]:
    """Predict each row's error from the earlier rows with the same pair of hashes.

    Return the gain of the best multiple of those predictions, that multiple, and the predictions.
    """
    row_count = len(terms)
    cell_count = min(2 * row_count, MAX_CELL_COUNT)
    cells: NDArray[np.uint32] = np.empty(row_count, np.uint32)
    for row in range(row_count):
        bits = (np.uint64(first[row]) << np.uint64(32) | second[row]) * SPLITMIX_INCREMENT
        cells[row] = (bits >> np.uint64(32)) * np.uint64(cell_count) >> np.uint64(32)
    sums = np.zeros((cell_count, 2), np.float32)
    predictions = np.zeros(row_count, np.float32)
    delay = max(1, int(DELAY_FRACTION * row_count))
    slope = 0.0
    curvature = 0.0
    for earlier_row in range(row_count - delay):
        sums[cells[earlier_row], 0] += terms[earlier_row, 0]
        sums[cells[earlier_row], 1] += terms[earlier_row, 1]
        row = earlier_row + delay
        prediction = sums[cells[row], 0] / (sums[cells[row], 1] + np.float32(PRIOR_CURVATURE))
        predictions[row] = prediction
        slope += prediction * terms[row, 0]
        curvature += prediction * prediction * terms[row, 1]
    step = max(slope, 0.0) / (curvature + 1e-9)
    return step * slope / 2, step, predictions
