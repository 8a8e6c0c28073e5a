"""Rows in time order, whose true logit has a linear, a pairwise and a higher-order term.

Ids follow Zipf's law, those of large fields are replaced over time, and the linear weights drift.
A row's ids are a function of its index, and an id's latent vector is a function of its hash. So
only the labels are stored, and hundreds of millions of rows fit in memory.
"""

from pathlib import Path
from statistics import NormalDist
from typing import NamedTuple

import numpy as np
from numba import njit

from scatterfit.core.rows import RowBatch
from scatterfit.kernels.arithmetic import mix_bits

BLOCK_ROW_COUNT = 288
CHUNK_ROW_COUNT = 4000
HOLDOUT_ROW_COUNT = 300_000
QUANTILE_COUNT = 1024
RANK = 3
PROJECTION_COUNT = 24
MIN_REPLACED_CARDINALITY = 5000
REPLACED_FRACTION = 0.5
"""Of the ids of a large field, between the first row and the last."""
DRIFT_ANGLE = 0.4
"""The linear weights rotate by this many radians toward independent ones."""
NORMAL_QUANTILES = np.float32([NormalDist().inv_cdf((index + 0.5) / 256) for index in range(256)])


class Truth(NamedTuple):
    seed: int
    field_count: int
    max_cardinality: int
    zipf_exponent: float
    attribute_count: int
    """This many small fields are functions of the two largest ones, like an item's category."""
    bias: float
    deviations: tuple[float, float, float]
    """The standard deviations of the linear, the pairwise and the higher-order term."""


TRUTHS = {
    "cubic": Truth(2, 20, 2_000_000, 1.2, 4, -2.9, (0.6, 0.5, 0.6)),
    "mlp": Truth(1, 26, 1_000_000, 1.1, 0, -3.6, (0.6, 0.4, 0.9)),
    "trees": Truth(3, 16, 4_000_000, 1.05, 6, -2.2, (0.5, 0.3, 0.8)),
    "fm": Truth(4, 20, 2_000_000, 1.1, 2, -3.2, (0.7, 0.7, 0.0)),
}


class ClickModel:
    """The ids of each row, and their true logit. `truth_name` selects the higher-order term."""

    def __init__(self, truth_name: str, truth: Truth, row_count: int) -> None:
        self.row_count = row_count
        self.truth = truth
        self.field_count = truth.field_count
        self._truth_name = truth_name
        # Most fields are small, as in real logs.
        exponents = np.linspace(0, 1, truth.field_count) ** 2
        sizes = np.floor(8 * (truth.max_cardinality / 8) ** exponents)[:, None]
        power = 1 - truth.zipf_exponent
        levels = np.linspace(0, 1, QUANTILE_COUNT + 1)
        self._quantiles = (1 + levels * ((sizes + 1) ** power - 1)) ** (1 / power)
        self._random = random = np.random.default_rng(truth.seed)
        self._projection = self._draw_projection(random)
        self._hidden_weights = random.standard_normal((PROJECTION_COUNT, 12), np.float32)
        self._output_weights = random.standard_normal(12, np.float32)
        self._leaves = random.standard_normal((PROJECTION_COUNT // 4, 16), np.float32)
        terms = self._compute_terms(self.draw_hashes(-50_000, 0), 0)
        self._term_means, self._term_scales = terms.mean(0), truth.deviations / terms.std(0)

    def _draw_projection(self, random: np.random.Generator) -> np.ndarray:
        """A split of a tree reads one field, and any other projection reads three."""
        shape = (self.truth.field_count, RANK, PROJECTION_COUNT)
        order = random.random((shape[0], 1, shape[2])).argsort(0)
        mask = order < (1 if self._truth_name == "trees" else 3)
        projection = (random.normal(size=shape) * mask).reshape(-1, PROJECTION_COUNT)
        return np.float32(projection / np.linalg.norm(projection, axis=0))

    def draw_hashes(self, start: int, end: int) -> np.ndarray:
        seed, attribute_count = self.truth.seed, self.truth.attribute_count
        return _draw_hashes(self._quantiles, seed, attribute_count, self.row_count, start, end)

    def compute_logits(self, hashes: np.ndarray, time: float) -> np.ndarray:
        terms = self._compute_terms(hashes, time) - self._term_means
        return terms @ self._term_scales + self.truth.bias

    def _compute_terms(self, hashes: np.ndarray, time: float) -> np.ndarray:
        terms, factors = _compute_fm_terms(hashes, DRIFT_ANGLE * time)
        projected = factors @ self._projection
        if self._truth_name == "mlp":
            hidden = (projected.clip(0) - 0.4) @ self._hidden_weights
            terms[:, 2] = hidden.clip(0) @ self._output_weights
        elif self._truth_name == "trees":
            pairs = np.packbits(projected > 0).reshape(len(hashes), -1)
            leaves = np.hstack([pairs >> 4, pairs & 15]).T
            terms[:, 2] = sum(map(np.take, self._leaves, leaves))
        else:
            first, second, third = np.split(projected.T.copy(), 3)
            terms[:, 2] = (first * np.tanh(2 * second) * (third + 0.5)).sum(0)
        return terms


class ClickStream(ClickModel):
    def __init__(self, truth_name: str, row_count: int, cache_directory: Path) -> None:
        super().__init__(truth_name, TRUTHS[truth_name], row_count)
        path = cache_directory / f"{truth_name}-{row_count}.npy"
        if not path.exists():
            np.save(path, self._draw_labels(self._random))
        self._labels = np.asarray(np.load(path, mmap_mode="r"))
        self.positive_rate = float(self._labels[:: max(row_count // 10**6, 1)].mean())

    def read_rows(self, start: int, end: int) -> RowBatch:
        return RowBatch(self._labels[start:end].astype(np.float32), self.draw_hashes(start, end))

    def create_holdout(self) -> tuple[RowBatch, np.ndarray]:
        """Return new rows of the time at which the stream ends, and their true logits."""
        hashes = self.draw_hashes(self.row_count, self.row_count + HOLDOUT_ROW_COUNT)
        labels = np.zeros(HOLDOUT_ROW_COUNT, np.float32)
        return RowBatch(labels, hashes), self.compute_logits(hashes, 1)

    def _draw_labels(self, random: np.random.Generator) -> np.ndarray:
        labels = np.empty(self.row_count, np.bool_)
        for start in range(0, self.row_count, CHUNK_ROW_COUNT):
            end = min(start + CHUNK_ROW_COUNT, self.row_count)
            logits = self.compute_logits(self.draw_hashes(start, end), start / self.row_count)
            labels[start:end] = random.logistic(size=end - start) < logits
        return labels


@njit(nogil=True, cache=True)
def _draw_hashes(quantiles, seed, attribute_count, row_count, start, end):
    field_count = len(quantiles)
    hashes = np.empty((end - start, field_count), np.uint32)
    columns = np.empty((field_count, BLOCK_ROW_COUNT), np.int64)
    for first in range(start, end, BLOCK_ROW_COUNT):
        rows = np.arange(first, first + BLOCK_ROW_COUNT)
        times = np.minimum(rows / row_count, 1)
        thresholds = (REPLACED_FRACTION * 2**16 * times).astype(np.int64)
        for field in range(field_count - 1, -1, -1):
            is_attribute = field % 2 == 1 and field < 2 * attribute_count
            keys = columns[field_count - 1 - field // 2 % 2] if is_attribute else rows
            salt = (64 * seed + field) << 40
            _fill_column(quantiles[field], salt, keys, thresholds, columns[field])
        block = hashes[first - start : first - start + BLOCK_ROW_COUNT]
        for row in range(len(block)):
            for field in range(field_count):
                block[row, field] = columns[field, row]
    return hashes


@njit(nogil=True, cache=True, error_model="numpy")
def _fill_column(quantiles, salt, keys, thresholds, column):
    """Three loops instead of one, since only then the first and the last are vectorized."""
    for row in range(len(column)):
        column[row] = mix_bits(np.uint64(salt + keys[row]))
    for row in range(len(column)):
        index, offset = column[row] & QUANTILE_COUNT - 1, column[row] >> 32 & 2**32 - 1
        low, high = quantiles[index], quantiles[index + 1]
        column[row] = np.int64(low + (high - low) * offset * 2.0**-32)
    is_large = quantiles[-1] > MIN_REPLACED_CARDINALITY
    for row in range(len(column)):
        bits = np.int64(mix_bits(np.uint64(~(salt + column[row]))))
        is_replaced = is_large & (bits & 2**16 - 1 < thresholds[row])
        column[row] = bits >> (16 if is_replaced else 32) & 2**32 - 1


@njit(nogil=True, cache=True, fastmath=True)
def _compute_fm_terms(hashes, angle):
    """Return the linear and pairwise terms with a free third column, and the latent factors."""
    row_count, field_count = hashes.shape
    terms = np.zeros((row_count, 3), np.float32)
    factors = np.empty((row_count, field_count, RANK), np.float32)
    cosine, sine = np.cos(angle), np.sin(angle)
    for row in range(row_count):
        linear = 0.0
        for field in range(field_count):
            bits = np.int64(mix_bits(np.uint64(hashes[row, field])))
            linear += cosine * NORMAL_QUANTILES[bits & 255]
            linear += sine * NORMAL_QUANTILES[bits >> 8 & 255]
            for column in range(RANK):
                factors[row, field, column] = NORMAL_QUANTILES[bits >> 16 + 8 * column & 255]
        terms[row, 0] = linear
        for column in range(RANK):
            total = square_sum = np.float32(0)
            for field in range(field_count):
                total += factors[row, field, column]
                square_sum += factors[row, field, column] ** 2
            terms[row, 1] += total * total - square_sum
    return terms, factors.reshape(row_count, -1)
