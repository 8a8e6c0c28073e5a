"""Trials for rows whose weights are counts. See journal/weight-kinds.md.

Each such row is a combination of features and label that no other row has. So a trial cannot be
scored on later rows. It is scored on random impressions that are subtracted from the counts.
"""

import dataclasses

import numpy as np
from msgspec.structs import replace

from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.core.rows import InputSummary, RowBatch
from scatterfit.data.batches import select_rows
from scatterfit.models.tuning.trials import Trials

SCORED_FRACTION = 0.2
MAX_SCORED_COUNT = 200_000


def create_count_trials(
    model: ModelConfig, training: TrainingConfig, summary: InputSummary, rows: RowBatch
) -> Trials:
    """`RandomState` is the generator whose output NumPy guarantees never to change."""
    assert rows.weights is not None
    ends = np.floor(rows.weights).cumsum(dtype=np.float64)
    count = min(int(SCORED_FRACTION * ends[-1]), MAX_SCORED_COUNT)
    impressions = np.unique(np.floor(np.random.RandomState(0).random_sample(count) * ends[-1]))
    indices = np.searchsorted(ends, impressions, side="right")
    weights = rows.weights - np.bincount(indices, minlength=rows.row_count)
    rows = dataclasses.replace(
        select_rows(rows, np.append(np.arange(rows.row_count), indices)),
        weights=np.append(weights, np.ones(len(indices))).astype(np.float32),
    )
    unit_weight = summary.unit_weight * (1 - len(indices) / max(float(ends[-1]), 1))
    return Trials(model, training, replace(summary, unit_weight=unit_weight), rows, len(indices))
