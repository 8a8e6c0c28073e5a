"""The last version's logits on the sampled training rows, to which the intercept is fitted."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.model import Replica
from scatterfit.core.rows import RowBatch
from scatterfit.core.schedule import get_shard_interval
from scatterfit.data.batches import concatenate_batches
from scatterfit.models.interface.composite import get_intercept_learner

SCORED_ROW = np.dtype(
    [(name, "<f4") for name in ("logit", "weight", "stratum_weight", "stratum_positive_weight")]
    + [("is_positive", "?")]
)
"""A sampled training row. Its stratum is all training rows since the previous sampled one."""


def score_samples(
    replica: Replica,
    samples: dict[int, RowBatch],
    running_weights: Sequence[NDArray[np.int64]],
) -> dict[int, bytes]:
    """A stratum continues into the shard's next round, so the round count does not affect it."""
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


def order_scored_rows(
    shards: Sequence[dict[int, bytes]], training: ResolvedTraining
) -> NDArray[Any]:
    """Return the rows of all tasks in input order, which differs from that of the rounds."""
    parts = sorted(
        (get_shard_interval(training, round_index, shard_index), rows)
        for shard_index, shard in enumerate(shards)
        for round_index, rows in shard.items()
    )
    return np.frombuffer(b"".join(rows for _, rows in parts), SCORED_ROW)
