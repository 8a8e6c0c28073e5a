"""The impressions of the synthetic streams as hashed rows, without files."""

import numpy as np

from scatterfit.core.rows import RowBatch
from scatterfit.synthetic.streams import row_kernels
from scatterfit.synthetic.streams.timeline import compute_times

FIELD_COUNT = row_kernels.FEATURE_COUNT
BATCH_ROW_COUNT = 16_384


def generate_rows(workload, indices):
    """Return the rows of `indices` and their true click probabilities."""
    times = compute_times(workload, indices)
    values = row_kernels.sample_features(workload.seed, workload.row_count, indices, times)
    probabilities, events = row_kernels.sample_outcomes(workload.seed, indices, times, values)
    bits = values.astype(np.uint64) + (np.arange(FIELD_COUNT, dtype=np.uint64) << 32)
    for multiplier in (0xBF58476D1CE4E5B9, 0x94D049BB133111EB):
        bits = (bits ^ bits >> 29) * np.uint64(multiplier)
    return RowBatch(events[0].astype(np.float32), (bits >> 32).astype(np.uint32)), probabilities[0]


def iterate_batches(workload, start, end):
    for first in range(start, end, BATCH_ROW_COUNT):
        yield generate_rows(workload, np.arange(first, min(first + BATCH_ROW_COUNT, end)))[0]
