"""The impressions of `StreamWorkload` with their click labels, in the interface of `ClickStream`.

The features are a function of the row index, so only the labels are stored.
"""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from numba import njit

from benchmarks.deepfm.click_stream import HOLDOUT_ROW_COUNT
from scatterfit.core.concurrency import get_core_count
from scatterfit.core.rows import RowBatch
from scatterfit.kernels.arithmetic import mix_bits
from scatterfit.synthetic.streams import row_kernels
from scatterfit.synthetic.streams.tables import list_holdout_indices
from scatterfit.synthetic.streams.timeline import compute_times
from scatterfit.synthetic.streams.workload import StreamWorkload

CHUNK_ROW_COUNT = 100_000
BIN_COUNT = 32
NUMERIC_FIELDS = (row_kernels.VISIT_COUNT, row_kernels.PRICE, row_kernels.RATING)
MAX_NUMERIC_VALUE = 50_000


class LabelledStream:
    field_count = row_kernels.FEATURE_COUNT

    def __init__(self, row_count: int, cache_directory: Path, seed: int) -> None:
        self.row_count = row_count
        self._workload = StreamWorkload(row_count=row_count, seed=seed)
        columns = self._sample_features(np.arange(CHUNK_ROW_COUNT))[1][:, NUMERIC_FIELDS]
        boundaries = np.quantile(columns, np.arange(1, BIN_COUNT) / BIN_COUNT, axis=0).T
        self._bins = np.uint8([row.searchsorted(range(MAX_NUMERIC_VALUE)) for row in boundaries])
        path = cache_directory / f"streams{seed}-{row_count}.npy"
        if not path.exists():
            with ThreadPoolExecutor(get_core_count()) as executor:
                chunks = executor.map(self._draw_labels, range(0, row_count, CHUNK_ROW_COUNT))
                np.save(path, np.concatenate(list(chunks)))
        self._labels = np.asarray(np.load(path, mmap_mode="r"))
        self.positive_rate = float(self._labels[:: max(row_count // 10**6, 1)].mean())

    def read_rows(self, start: int, end: int) -> RowBatch:
        values = self._sample_features(np.arange(start, end))[1]
        return RowBatch(np.float32(self._labels[start:end]), hash_values(values, self._bins))

    def create_holdout(self) -> tuple[RowBatch, np.ndarray]:
        """Return rows of the day after the stream, and their true logits."""
        indices = list_holdout_indices(self._workload, HOLDOUT_ROW_COUNT)
        times, values = self._sample_features(indices)
        rates = row_kernels.sample_outcomes(self._workload.seed, indices, times, values)[0][0]
        batch = RowBatch(np.zeros(len(indices), np.float32), hash_values(values, self._bins))
        return batch, np.log(rates / (1 - rates))

    def _sample_features(self, indices: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        seed = self._workload.seed
        times = compute_times(self._workload, indices)
        return times, row_kernels.sample_features(seed, self.row_count, indices, times)

    def _draw_labels(self, start: int) -> np.ndarray:
        indices = np.arange(start, min(start + CHUNK_ROW_COUNT, self.row_count))
        features = self._sample_features(indices)
        return row_kernels.sample_outcomes(self._workload.seed, indices, *features)[1][0].copy()


@njit(nogil=True, cache=True)
def hash_values(values, bins):
    """Overwrites the numeric columns of `values` with their bin indices."""
    hashes = np.empty(values.shape, np.uint32)
    for row in range(len(values)):
        for index, field in enumerate(NUMERIC_FIELDS):
            values[row, field] = bins[index, values[row, field]]
        for field in range(values.shape[1]):
            key = np.uint64((field + 1 << 40) + values[row, field])
            hashes[row, field] = mix_bits(key) >> np.uint64(32)
    return hashes
