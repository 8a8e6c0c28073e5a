"""A uniform sample of the rows that a job trains on, in training order."""

import numpy as np

from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import collect_batches, select_rows
from scatterfit.data.dataset import Dataset
from scatterfit.data.features.columns import get_features
from scatterfit.data.fingerprints import select_lowest
from scatterfit.data.holdout_split import SplitHasher
from scatterfit.data.inspection.files import Inspection
from scatterfit.data.mixing import order_rows


def read_training_sample(train: Dataset, inspection: Inspection, row_count: int) -> RowBatch:
    """Return up to about `row_count` rows, without those of `data.holdout_fraction`.

    For a small input, the result depends only on its rows, and not on their format.
    """
    samples = inspection.samples
    rows = inspection.rows
    if not train.is_exact and rows.row_count < row_count:
        samples = inspection.sampler.read_longer_samples(train.request, row_count / rows.row_count)
        rows = collect_batches([sample.rows for sample in samples], train.columns)
    if train.order.is_mixed:
        file_row_counts = [0] * len(train.files)
        for sample in samples:
            file_row_counts[sample.file_index] += sample.rows.row_count
        rows = select_rows(rows, order_rows(rows, file_row_counts, train.order))
    draws = np.random.RandomState(0).random_sample(rows.row_count)
    is_selected = draws * rows.row_count < row_count
    if train.config.holdout_fraction:
        hashes = SplitHasher(get_features(train.config)).hash_rows(rows)
        is_selected &= ~select_lowest(hashes, train.config.holdout_fraction)
    return rows if is_selected.all() else select_rows(rows, np.flatnonzero(is_selected))
