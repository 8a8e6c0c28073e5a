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
from scatterfit.data.batches import select_rows
from scatterfit.errors import ModelError
from scatterfit.kernels.arithmetic import MAX_LOGIT
from scatterfit.kernels.arrays import Floats
from scatterfit.models.evaluation.logit_sums import LogitSums, OffsetResponse, OutputCurve
from scatterfit.models.evaluation.metrics import SEGMENT_BIN_STEP, compute_probabilities
from scatterfit.models.evaluation.shard_sums import OutputBatches, sum_outputs
from scatterfit.models.families.pytorch.network import Network
from scatterfit.models.families.pytorch.tensor_groups import get_tensor

MAX_PROBE_LOGIT = 512.0
BISECTION_COUNT = 26
POINTS_PER_LOGIT = 16
CURVE_TOLERANCE = 1e-3
TEST_OFFSETS = (-1.0, 1.0)
"""Successive minibatches alternate between these."""


class _ResponseSums:
    """Implements `MetricSums` for the columns of `OffsetProbe._measure_rows`."""

    def __init__(self, curve: OutputCurve | None, bin_step: int = 1) -> None:
        self._response = OffsetResponse(curve)
        self._sums = LogitSums(bin_step)
        self._raw_sums = LogitSums(bin_step)

    def add_rows(self, outputs: Floats, labels: Floats, weights: Floats | None) -> None:
        logits, raw_logits, probabilities, errors = outputs.T.copy()
        self._sums.add_rows(logits, labels, weights)
        if self._response.curve:
            self._raw_sums.add_rows(raw_logits, labels, weights)
        factors = 1.0 if weights is None else weights.astype(np.float64)
        self._response.probability_sum += float((factors * probabilities).sum())
        self._response.error_sum += float((factors * errors).sum())

    def encode_sums(self) -> bytes:
        self._response.raw_sums = self._raw_sums.encode_sums()
        return self._sums.encode_sums(self._response)


class OffsetProbe:
    """Traces the `OutputCurve` of `network` on the first of `probe_rows`."""

    def __init__(self, network: Network, intercept_name: str, probe_rows: RowBatch) -> None:
        self._network = network
        self._intercept = get_tensor(network.module, intercept_name)
        # With a single row, `squeeze` in a module would also remove the dimension of the rows.
        self._curve = self._trace_curve(select_rows(probe_rows, slice(2)))

    def evaluate_outputs(self, batches: OutputBatches) -> Buffer:
        """Like `evaluate_logits`, but the sums have an `OffsetResponse`."""
        columns = (
            (self._measure_rows(logits, rows, offset), rows)
            for (logits, rows), offset in zip(batches, cycle(TEST_OFFSETS))
        )
        curve = self._curve
        return sum_outputs(
            columns, _ResponseSums(curve), lambda: _ResponseSums(curve, SEGMENT_BIN_STEP)
        )

    def _trace_curve(self, rows: RowBatch) -> OutputCurve | None:
        """Return None if the output is the raw logit, or if no offset moves it to 0."""
        low, high = -MAX_PROBE_LOGIT, MAX_PROBE_LOGIT
        for _ in range(BISECTION_COUNT):
            center = (low + high) / 2
            is_negative = self._compute_logits(rows, center)[0] < 0
            low, high = (center, high) if is_negative else (low, center)

        def compute_outputs(raw_logits: Floats) -> Floats:
            offsets = (center + value for value in raw_logits.tolist())
            outputs = np.array([self._compute_logits(rows, offset)[0] for offset in offsets])
            return np.where(np.isnan(outputs), raw_logits, outputs)

        landmarks = np.array([-MAX_LOGIT, 0, MAX_LOGIT], np.float32)
        is_unchanged = np.abs(compute_outputs(landmarks) - landmarks) < CURVE_TOLERANCE
        if is_unchanged.all() or not is_unchanged[1]:
            return None
        point_count = int(2 * MAX_LOGIT * POINTS_PER_LOGIT) + 1
        raw_logits = np.linspace(-MAX_LOGIT, MAX_LOGIT, point_count, dtype=np.float32)
        outputs = np.maximum.accumulate(compute_outputs(raw_logits))
        bounds = outputs[[0, -1]].tolist()
        clamped = compute_probabilities(raw_logits.clip(*bounds))
        if np.allclose(compute_probabilities(outputs), clamped, CURVE_TOLERANCE):
            return OutputCurve(bounds, bounds)  # Interpolation would round the corners.
        return OutputCurve(raw_logits.tolist(), outputs.tolist())

    def _measure_rows(self, logits: Floats, rows: RowBatch, offset: float) -> Floats:
        """Return the logits, the raw logits, and the probabilities with `offset`.

        The last column has the error of those probabilities, which the metrics assume.
        """
        curve = self._curve
        raw_logits = self._recover_raw_logits(curve, logits, rows) if curve else logits
        shifted = raw_logits + np.float32(offset)
        expected = curve.compute_outputs(shifted).astype(np.float32) if curve else shifted
        probabilities = compute_probabilities(expected)
        actual = compute_probabilities(np.nan_to_num(self._compute_logits(rows, offset)))
        columns = logits, raw_logits, probabilities, np.abs(actual - probabilities)
        return np.column_stack(columns).astype(np.float32)

    def _recover_raw_logits(self, curve: OutputCurve, logits: Floats, rows: RowBatch) -> Floats:
        """A row at the floor or the ceiling is moved until it leaves that bound."""
        raw_logits = curve.compute_raw_logits(logits)
        floor, ceiling = curve.outputs[0], curve.outputs[-1]
        # A step below the distance of the bounds cannot move a row to the opposite one.
        step = min(max(ceiling - floor, 1) / 2, MAX_LOGIT)
        for sign, bound in ((1, floor), (-1, ceiling)):
            is_clamped = np.isclose(logits, bound)
            for shift in (sign * step * np.arange(1, math.ceil(MAX_LOGIT / step) + 1)).tolist():
                if is_clamped.any():
                    shifted = np.nan_to_num(self._compute_logits(rows, shift), nan=bound)
                    raw_logits[is_clamped] = curve.compute_raw_logits(shifted[is_clamped]) - shift
                    is_clamped &= np.isclose(shifted, bound)
        return raw_logits.astype(np.float32)

    def _compute_logits(self, rows: RowBatch, offset: float) -> Floats:
        """Return NaN for all `rows` if the module fails with `offset` added to its intercept."""
        original = self._intercept.data.clone()
        self._intercept.data.add_(offset)
        logits = np.full(rows.row_count, np.nan, np.float32)
        with suppress(ModelError):
            [(logits, _)] = self._network.iterate_outputs([rows])
        self._intercept.data.copy_(original)
        return logits
