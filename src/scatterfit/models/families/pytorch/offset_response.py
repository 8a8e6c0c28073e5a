"""Measures on the evaluated rows how the outputs of a user's module follow its intercept.

The export adds the fitted offset to that parameter, but the holdout is summed before the offset is
known. See journal/bugs/clamped-logit-misreports-metrics.md.
"""

import math
from contextlib import suppress
from itertools import cycle

import numpy as np

from scatterfit.core.buffers import Buffer
from scatterfit.core.rows import RowBatch
from scatterfit.errors import ModelError
from scatterfit.kernels.arithmetic import MAX_LOGIT
from scatterfit.kernels.arrays import Floats
from scatterfit.models.evaluation.logit_sums import LogitSums, OffsetResponse
from scatterfit.models.evaluation.metrics import SEGMENT_BIN_STEP, compute_probabilities
from scatterfit.models.evaluation.shard_sums import OutputBatches, sum_outputs
from scatterfit.models.families.pytorch.network import Network
from scatterfit.models.families.pytorch.tensor_groups import get_tensor

SATURATING_OFFSET = 4 * MAX_LOGIT
TEST_OFFSETS = (-1.0, 1.0)
"""Successive minibatches alternate between these."""


class _ResponseSums:
    """Implements `MetricSums` for the columns of `OffsetProbe._measure_rows`."""

    def __init__(self, floor: float, ceiling: float, bin_step: int = 1) -> None:
        self._response = OffsetResponse(floor, ceiling)
        self._sums = LogitSums(bin_step)
        self._unclamped_sums = LogitSums(bin_step)

    def add_rows(self, outputs: Floats, labels: Floats, weights: Floats | None) -> None:
        logits, unclamped_logits, probabilities, errors = outputs.T.copy()
        self._sums.add_rows(logits, labels, weights)
        if self._response.has_bounds:
            self._unclamped_sums.add_rows(unclamped_logits, labels, weights)
        factors = 1.0 if weights is None else weights.astype(np.float64)
        self._response.probability_sum += float((factors * probabilities).sum())
        self._response.error_sum += float((factors * errors).sum())

    def encode_sums(self) -> bytes:
        self._response.unclamped_sums = self._unclamped_sums.encode_sums()
        return self._sums.encode_sums(self._response)


class OffsetProbe:
    """Finds the bounds to which `network` clamps the logits of `probe_rows`, if it has any."""

    def __init__(self, network: Network, intercept_name: str, probe_rows: RowBatch) -> None:
        self._network = network
        self._intercept = get_tensor(network.module, intercept_name)
        self._floor = self._find_bound(probe_rows, -1)
        self._ceiling = self._find_bound(probe_rows, 1)

    def evaluate_outputs(self, batches: OutputBatches) -> Buffer:
        """Like `evaluate_logits`, but the sums have an `OffsetResponse`."""
        columns = (
            (self._measure_rows(logits, rows, offset), rows)
            for (logits, rows), offset in zip(batches, cycle(TEST_OFFSETS))
        )
        bounds = self._floor, self._ceiling
        return sum_outputs(
            columns, _ResponseSums(*bounds), lambda: _ResponseSums(*bounds, SEGMENT_BIN_STEP)
        )

    def _find_bound(self, rows: RowBatch, sign: int) -> float:
        logits = self._compute_logits(rows, sign * SATURATING_OFFSET)
        bound = float(np.median(logits))
        return bound if abs(bound) < MAX_LOGIT else sign * math.inf

    def _measure_rows(self, logits: Floats, rows: RowBatch, offset: float) -> Floats:
        """Return the logits after and before the clamp, and the probabilities with `offset`.

        The last column has the error of the probabilities that the metrics assume.
        """
        unclamped_logits = logits.copy()
        # A step below the distance of the bounds cannot move a row to the opposite one.
        step = min(max(self._ceiling - self._floor, 1) / 2, MAX_LOGIT)
        for sign, bound in ((1, self._floor), (-1, self._ceiling)):
            is_clamped = np.isclose(logits, bound)
            for shift in (sign * step * np.arange(1, math.ceil(MAX_LOGIT / step) + 1)).tolist():
                if is_clamped.any():
                    shifted = np.nan_to_num(self._compute_logits(rows, shift), nan=bound)
                    unclamped_logits[is_clamped] = shifted[is_clamped] - shift
                    is_clamped &= np.isclose(shifted, bound)
        expected = compute_probabilities(
            np.clip(unclamped_logits + offset, self._floor, self._ceiling)
        )
        actual = compute_probabilities(np.nan_to_num(self._compute_logits(rows, offset)))
        columns = logits, unclamped_logits, expected, np.abs(actual - expected)
        return np.column_stack(columns).astype(np.float32)

    def _compute_logits(self, rows: RowBatch, offset: float) -> Floats:
        """Return NaN for all `rows` if the module fails with `offset` added to its intercept."""
        original = self._intercept.data.clone()
        self._intercept.data.add_(offset)
        logits = np.full(rows.row_count, np.nan, np.float32)
        with suppress(ModelError):
            [(logits, _)] = self._network.iterate_outputs([rows])
        self._intercept.data.copy_(original)
        return logits
