"""Reduces the learning rates if the epochs that a job sets give a model worse than a constant.

A trial is scored on two sets of rows that it never trains on. A fold of random rows gives credit
for short-lived ids, and the last block gives credit for following a drift.
See journal/bugs/dcn-overfits-in-several-epochs.md.
"""

import math
from collections.abc import Sequence
from concurrent.futures import Executor
from functools import partial

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import compute_field_hashes
from scatterfit.models.tuning.trials import Candidate, Gain, Trials

FOLD_COUNT = 9
SUFFICIENT_RARE_LABEL_COUNT = 300
MAX_TRAINED_ROW_COUNT = 200_000
"""Folds are added until they have that many rows of the rarer class, or train on this many."""


def choose_reduction(
    trials: Trials, candidate: Candidate, reductions: Sequence[float], executor: Executor
) -> float:
    """Return 1 unless `candidate` is worse than a constant, and then the best of `reductions`."""
    fold_indices = _assign_folds(trials.rows)
    folds = [fold_indices == index for index in range(_count_folds(trials))]

    def measure_gains(reduction: float) -> tuple[Gain, Gain] | None:
        """Return the sum of the folds' gains, and the mean gain on the last block."""
        measure_fold = partial(_measure_fold, trials, candidate._replace(reduction=reduction))
        results = list(executor.map(measure_fold, folds))
        if None in results:
            return None
        fold_gains, block_gains = zip(*filter(None, results), strict=True)
        variance = math.fsum(gain.standard_error * gain.standard_error for gain in fold_gains)
        return (
            Gain(math.fsum(gain.total for gain in fold_gains), math.sqrt(variance)),
            Gain(*(math.fsum(values) / len(folds) for values in zip(*block_gains, strict=True))),
        )

    if (gains := measure_gains(1.0)) is None:
        return 1.0
    fold_gain, last_gain = gains
    if fold_gain.total >= -fold_gain.standard_error or last_gain.total >= last_gain.standard_error:
        return 1.0
    totals = {1.0: fold_gain.total + last_gain.total}
    for reduction in reductions:
        if gains := measure_gains(reduction):
            totals[reduction] = gains[0].total + gains[1].total
    return max(totals, key=totals.__getitem__)


def _assign_folds(rows: RowBatch) -> NDArray[np.int64]:
    """Return random fold indices. If exactly two rows have equal features, they share one.

    They may be the two classes of one example, and each would then teach the other's opposite.
    `RandomState` is the generator whose output NumPy guarantees never to change.
    """
    generator = np.random.RandomState(0)
    indices = generator.randint(FOLD_COUNT, size=rows.row_count)
    keys = np.zeros(rows.row_count, np.uint64)
    for column in compute_field_hashes(rows).T:
        keys += column.astype(np.uint64) * generator.randint(2**63, dtype=np.uint64)
    _, firsts, groups, counts = np.unique(
        keys, return_index=True, return_inverse=True, return_counts=True
    )
    return np.where(counts[groups] == 2, indices[firsts[groups]], indices)


def _count_folds(trials: Trials) -> int:
    row_count = trials.offsets[-2]
    positive_count = int(np.count_nonzero(trials.rows.labels[:row_count]))
    rare_count = max(1, min(positive_count, row_count - positive_count))
    sufficient_count = math.ceil(FOLD_COUNT * SUFFICIENT_RARE_LABEL_COUNT / rare_count)
    return max(1, min(sufficient_count, MAX_TRAINED_ROW_COUNT // row_count, FOLD_COUNT))


def _measure_fold(
    trials: Trials, candidate: Candidate, is_in_fold: NDArray[np.bool_]
) -> tuple[Gain, Gain] | None:
    """Return the gains over a constant on the fold and the last block, unless it diverges."""
    last_block_start = trials.offsets[-2]
    is_scored = is_in_fold.copy()
    is_scored[last_block_start:] = True
    trials = trials.withhold_rows(is_scored)
    if (logits := trials.compute_logits(candidate)) is None:
        return None
    return (
        trials.measure_centered_parts(logits, [slice(trials.offsets[-2], last_block_start)]),
        trials.measure_centered_parts(logits, [slice(last_block_start, None)]),
    )
