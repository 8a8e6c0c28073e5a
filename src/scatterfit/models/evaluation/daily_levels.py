"""Continues a `LevelHistory` with a run's training rows, and forecasts the run's level from it."""

import math
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from scatterfit.config.times import MICROSECONDS_PER_DAY
from scatterfit.core.intercept import InterceptFit
from scatterfit.core.level_history import MAX_LAG_DAY_COUNT, DayLevel, LevelHistory
from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import concatenate_batches, select_rows
from scatterfit.data.holdout.set_aside import pack_batch, unpack_batch
from scatterfit.data.row_sampling import draw_row_indices
from scatterfit.kernels.arithmetic import compute_log
from scatterfit.kernels.arrays import Floats
from scatterfit.models.evaluation.cells import Reals, sum_values
from scatterfit.models.evaluation.intercept import compute_click_rate, predict_rate, solve_offset
from scatterfit.models.evaluation.offset_forecast import DayOffset, forecast_offset
from scatterfit.models.interface.composite import InterceptLearner

HISTORY_DAY_COUNT = 35
PROBE_ROW_COUNT = 512
MAX_PROBE_HASH_COUNT = 32_768
"""Both limits apply to the probe of one weekday."""
MAX_PROBE_VARIANCE_RATIO = 2
"""A small part of a day has only a few hours, so it does not replace the probe of a whole day."""
UNCONFIRMED_DAY_COUNT = 4
LAST_ROWS_NOISE = 0.05
"""The logit by which the last steps of training can miss the level of their rows."""


class ShardProbes(NamedTuple):
    """Each item has encoded rows, and the last version's float32 logits for them."""

    inherited: dict[int, tuple[bytes, bytes]]
    """By weekday. Only one shard has any."""
    sampled: dict[int, tuple[bytes, bytes]]
    """The shard's part of the new probe of each weekday."""


class _Probe(NamedTuple):
    rows: RowBatch
    logits: Floats

    @property
    def weights(self) -> Floats:
        return np.ones_like(self.logits) if self.rows.weights is None else self.rows.weights


def score_probes(
    learner: InterceptLearner,
    inherited: dict[int, RowBatch],
    samples: Sequence[RowBatch],
    shard_count: int,
) -> ShardProbes:
    """`samples` are one shard's sampled training rows of one head."""

    def score_rows(rows: RowBatch) -> tuple[bytes, bytes]:
        return pack_batch(rows), learner.compute_logits(rows).tobytes()

    sampled = {}
    if samples and (times := (rows := concatenate_batches(samples)).times) is not None:
        indices = draw_row_indices(rows.row_count, math.ceil(7 * PROBE_ROW_COUNT / shard_count))
        if rows.weights is not None:
            indices = indices[rows.weights[indices] > 0]
        weekdays = _convert_to_days(times[indices]) % 7
        for weekday in np.unique(weekdays).tolist():
            sampled[weekday] = score_rows(select_rows(rows, indices[weekdays == weekday]))
    return ShardProbes({day: score_rows(rows) for day, rows in inherited.items()}, sampled)


class DailyLevels:
    """The offset of the run's model for each day of `history` and of the run's own rows."""

    def __init__(
        self,
        history: LevelHistory,
        shards: Sequence[ShardProbes],
        rows: NDArray[Any],
        times: Reals,
        positive_count: int,
    ) -> None:
        """`rows` are `SCORED_ROW` rows at `times`, and sample rows with `positive_count`."""
        self._history = history
        self._rows = rows
        self._probes = _join_probes([shard.inherited for shard in shards])
        self._offsets: dict[int, DayOffset] = {}
        for level in history.days:
            probe = self._probes[level.day % 7]
            offset = solve_offset(probe.logits, probe.weights, level.probe_rate)
            self._offsets[level.day] = DayOffset(offset, level.variance, level.log_odds)
        new_probes = _join_probes([shard.sampled for shard in shards])
        for day, fit in _fit_days(rows, _convert_to_days(times), positive_count).items():
            self._add_day(day, fit, new_probes.get(day % 7))

    def forecast_ratio(self, label_delay_seconds: float) -> float | None:
        """Return `LogFacts.forecast_ratio`, or None if the run has neither ancestors nor a date."""
        rate = compute_click_rate(self._rows)
        if not (self._offsets and 0 < rate < 1 and self._rows["weight"].any()):
            return None
        last_day = max(self._offsets)
        first_open_day = last_day + 1 + int(label_delay_seconds // 86_400)
        day = self._history.serving_day
        if day is None or not last_day <= day < first_open_day + MAX_LAG_DAY_COUNT:
            if not self._history.days:
                return None
            day = first_open_day
        offset = forecast_offset(self._offsets, day)
        return predict_rate(self._rows["logit"], self._rows["weight"], offset) / rate

    def follow_open_rows(self, fit: InterceptFit) -> InterceptFit:
        """Return `fit` without the part that would undo a change within the open window.

        The head has trained on rows that are a window newer than these days, so its offset for
        them is about 0. That level belongs to a cycle if a closed day needs the offset 0 too.
        Otherwise it is new, and only the difference from the nearest day remains.
        """
        sign = math.copysign(1, fit.offset)
        days = [self._offsets[day] for day in sorted(self._offsets)]
        # The forecast takes the first closed days of a new level for a part of the weekly cycle.
        days = days[: max(len(days) - UNCONFIRMED_DAY_COUNT, 7)]
        novelty = min((sign * day.offset + math.sqrt(day.variance) for day in days), default=0)
        novelty = min(novelty, abs(fit.offset))
        if (shift := min(2 * (novelty - LAST_ROWS_NOISE), novelty)) <= 0:
            return fit
        return replace(fit, offset=fit.offset - sign * shift, basis="open rows")

    def create_history(self) -> LevelHistory:
        """Return what a warm start from this run continues."""
        days = []
        for day, (offset, variance, log_odds) in sorted(self._offsets.items())[-HISTORY_DAY_COUNT:]:
            probe = self._probes[day % 7]
            rate = predict_rate(probe.logits, probe.weights, offset)
            days.append(DayLevel(day, rate, variance, log_odds))
        probes = {day: pack_batch(self._probes[day].rows) for day in sorted(self._probes)}
        return LevelHistory(tuple(days), probes)

    def _add_day(self, day: int, fit: DayOffset, probe: _Probe | None) -> None:
        earlier_days = [other for other in self._offsets if other % 7 == day % 7]
        variance = self._offsets[max(earlier_days)].variance if earlier_days else math.inf
        if probe and fit.variance <= MAX_PROBE_VARIANCE_RATIO * variance:
            self._probes[day % 7] = probe
        if part := self._offsets.get(day):  # An ancestor has trained on other rows of this day.
            share = part.variance / (part.variance + fit.variance)
            fit = DayOffset(
                part.offset + share * (fit.offset - part.offset),
                share * fit.variance,
                part.log_odds + share * (fit.log_odds - part.log_odds),
            )
        if day % 7 in self._probes:
            self._offsets[day] = fit


def _fit_days(rows: NDArray[Any], days: NDArray[Any], positive_count: int) -> dict[int, DayOffset]:
    """Return the offset of each of the last days that has both classes."""
    fits = {}
    positive_weight = sum_values(rows["stratum_positive_weight"])
    for day in np.unique(days)[-HISTORY_DAY_COUNT:].tolist():
        part = rows[days == day]
        if positive_count and 0 < (rate := compute_click_rate(part)) < 1 and part["weight"].any():
            count = positive_count * sum_values(part["stratum_positive_weight"]) / positive_weight
            # The mean prediction of a sample has a relative variance of up to about 1 / len(part).
            variance = (1 - rate) / count + max(0.0, 1 / len(part) - rate / count)
            fits[day] = DayOffset(
                solve_offset(part["logit"], part["weight"], rate),
                variance / ((1 - rate) * (1 - rate)),
                compute_log(rate / (1 - rate)),
            )
    return fits


def _join_probes(shards: Sequence[dict[int, tuple[bytes, bytes]]]) -> dict[int, _Probe]:
    probes = {}
    for weekday in range(7):
        if parts := [shard[weekday] for shard in shards if weekday in shard]:
            rows = concatenate_batches([unpack_batch(data) for data, _ in parts])
            logits = np.frombuffer(b"".join(data for _, data in parts), np.float32)
            arrays = (rows.hashes, rows.list_hashes, rows.vector_values)
            hash_count = sum(array.size for array in arrays if array is not None)
            count = math.ceil(rows.row_count * MAX_PROBE_HASH_COUNT / max(hash_count, 1))
            indices = draw_row_indices(rows.row_count, min(count, PROBE_ROW_COUNT))
            probes[weekday] = _Probe(select_rows(rows, indices), logits[indices])
    return probes


def _convert_to_days(times: Reals) -> NDArray[np.int64]:
    return (np.nan_to_num(times) // MICROSECONDS_PER_DAY).astype(np.int64)
