"""The last version's logits on the sampled training rows, to which the intercept is fitted."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.model import WorkingSet
from scatterfit.core.schedule import get_shard_interval
from scatterfit.data.batches import concatenate_batches
from scatterfit.data.holdout.training_sample import HeadSample
from scatterfit.data.profile.period_labels import PeriodLabels, compute_periods
from scatterfit.models.evaluation.cells import CELL_COUNT, sum_values
from scatterfit.models.evaluation.logit_sums import LogitSums, LogitTotals, sum_totals
from scatterfit.models.evaluation.metrics import SEGMENT_BIN_STEP
from scatterfit.models.interface.composite import get_intercept_learner

SCORED_ROW = np.dtype(
    [(name, "<f4") for name in ("logit", "weight", "stratum_weight", "stratum_positive_weight")]
    + [("is_positive", "?")]
)
"""A sampled training row. Its stratum is all training rows since the previous sampled one."""
MIN_UNLABELED_FRACTION = 1 / 2
MIN_LATE_POSITIVE_COUNT = 30
"""By chance, so many positive rows are all in the second half once in a billion inputs."""
MAX_LATER_RATE = 0.9


def score_samples(replica: WorkingSet, round_samples: dict[int, HeadSample]) -> dict[int, bytes]:
    """A stratum continues into the shard's next round, so the round count does not affect it."""
    samples = {index: sample.rows for index, sample in round_samples.items() if sample.rows}
    running_weights = [sample.running_weights for sample in round_samples.values()]
    learner = get_intercept_learner(replica)
    if learner is None or not samples:
        return {}
    batch = concatenate_batches(list(samples.values()))
    starts = np.cumsum([(0, 0), *(weights[-1] for weights in running_weights)], axis=0)
    ends = np.concatenate(
        [start + weights[:-1] for start, weights in zip(starts, running_weights, strict=False)]
    )
    ends[-1] = starts[-1]
    rows = np.empty(batch.row_count, SCORED_ROW)
    rows["logit"] = learner.compute_logits(batch)
    rows["is_positive"] = batch.labels > 0
    rows["weight"] = 1 if batch.weights is None else batch.weights
    rows["stratum_weight"], rows["stratum_positive_weight"] = np.diff(ends, axis=0, prepend=0).T
    parts = np.split(rows, np.cumsum([sample.row_count for sample in samples.values()])[:-1])
    return {index: part.tobytes() for index, part in zip(samples, parts, strict=True)}


def sum_scored_rows(rows: NDArray[Any]) -> LogitTotals:
    """Return the histogram of `SCORED_ROW` rows by label and logit."""
    sums = LogitSums(SEGMENT_BIN_STEP)
    labels = rows["is_positive"].astype(np.float32)
    sums.add_rows(rows["logit"].copy(), labels, rows["weight"].copy())
    return sum_totals([sums.encode_sums()])


def join_rounds(shards: Sequence[dict[int, bytes]], training: ResolvedTraining) -> bytes:
    """Return the data of all tasks in input order, which differs from that of the rounds."""
    parts = sorted(
        (get_shard_interval(training, round_index, shard_index), rows)
        for shard_index, shard in enumerate(shards)
        for round_index, rows in shard.items()
    )
    return b"".join(rows for _, rows in parts)


def sort_by_time(
    rows: NDArray[Any], times: NDArray[np.float64], labels: PeriodLabels | None
) -> tuple[NDArray[Any], NDArray[np.float64]]:
    """Return `rows` in the order of their `times`, and the sorted times.

    In a mixed order, a stratum has rows of other times. So the strata of each period are scaled to
    its exact `labels`, which only a sample of all rows does not need.
    """
    times = np.nan_to_num(times)
    order = np.argsort(times, kind="stable")
    rows, times = rows[order], times[order]
    if labels is not None:
        periods, indices = np.unique(compute_periods(times, labels.hour_count), return_inverse=True)
        totals = np.array([labels.sums.get(period, (0, 0)) for period in periods.tolist()], float)
        for name, total in zip(
            ("stratum_weight", "stratum_positive_weight"), totals.T, strict=True
        ):
            values = rows[name] + np.float64(1)  # Spreads the total evenly if all values are 0.
            rows[name] = values * (total / np.bincount(indices, values))[indices]
    return rows, times


def select_cell_times(times: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return the time in the middle of each cell of rows with these sorted `times`."""
    return times[(2 * np.arange(CELL_COUNT) + 1) * len(times) // (2 * CELL_COUNT)]


def count_unlabeled_rows(rows: NDArray[Any], positive_count: int) -> int:
    """Return the rows before the first positive one if the label starts late, and otherwise 0.

    Rows that are sorted by their label do not count, since all later ones are positive.
    """
    start = int(np.argmax(rows["stratum_positive_weight"] > 0))
    later_rate = sum_values(rows["stratum_positive_weight"][start:]) / (
        sum_values(rows["stratum_weight"][start:]) or 1
    )
    is_late = start >= MIN_UNLABELED_FRACTION * len(rows) and later_rate < MAX_LATER_RATE
    return start if is_late and positive_count >= MIN_LATE_POSITIVE_COUNT else 0
