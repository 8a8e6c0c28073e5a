"""Rows of Zipf ids, whose true logit has a linear, a pairwise and a higher-order term."""

import numpy as np

from scatterfit.core.rows import RowBatch

FIELD_COUNT = 39
CHUNK_ROW_COUNT = 4000
TRUTHS = {
    # The seed, Zipf's exponent, the rank, the bias, and the standard deviation of each term.
    "mlp": (1, 1.05, 4, -3.9, (0.7, 0.4, 0.8)),
    "cubic": (2, 1.2, 3, -2.9, (0.6, 0.5, 0.6)),
}


class RowGenerator:
    def __init__(self, truth: str, max_cardinality: int) -> None:
        self._truth = truth
        self._seed, self._exponent, rank, self._bias, deviations = TRUTHS[truth]
        random = np.random.default_rng(self._seed)
        self._sizes = np.geomspace(10, max_cardinality, FIELD_COUNT).astype(np.int32)
        self._latents = random.standard_normal((self._sizes.sum(), 1 + rank), np.float32)
        mask = random.random((FIELD_COUNT, 1, 24)) < 0.15
        projection = (random.normal(size=(FIELD_COUNT, rank, 24)) * mask).reshape(-1, 24)
        self._projection = np.float32(projection / np.linalg.norm(projection, axis=0).clip(1e-9))
        self._hidden_weights = random.standard_normal((24, 12), np.float32)
        self._output_weights = random.standard_normal(12, np.float32)
        self._hashes = random.integers(0, 2**32, len(self._latents), np.uint32)
        terms = self._compute_terms(self._draw_ids(random, 50_000))
        self._term_means, self._term_scales = terms.mean(0), deviations / terms.std(0)

    def generate_rows(self, row_count: int, stream: int) -> tuple[RowBatch, np.ndarray]:
        """Return rows and their true logits. Each `stream` has other rows."""
        random = np.random.default_rng([self._seed, stream])
        hashes, logits = np.empty((row_count, FIELD_COUNT), np.uint32), np.empty(row_count)
        for start in range(0, row_count, CHUNK_ROW_COUNT):
            ids = self._draw_ids(random, min(CHUNK_ROW_COUNT, row_count - start))
            rows = slice(start, start + len(ids))
            hashes[rows] = self._hashes[ids]
            logits[rows] = (self._compute_terms(ids) - self._term_means) @ self._term_scales
        logits += self._bias
        return RowBatch(np.float32(random.logistic(size=row_count) < logits), hashes), logits

    def _draw_ids(self, random: np.random.Generator, row_count: int) -> np.ndarray:
        sizes, power = self._sizes, 1 - self._exponent
        uniform = random.random((row_count, FIELD_COUNT), np.float32)
        ranks = (1 + uniform * np.float32((sizes + 1) ** power - 1)) ** (1 / power)
        return ranks.astype(np.int32).clip(1, sizes) - 1 + (sizes.cumsum() - sizes)

    def _compute_terms(self, ids: np.ndarray) -> np.ndarray:
        latents = self._latents.take(ids, axis=0)
        factors = latents[..., 1:].reshape(len(ids), -1)
        projected = factors @ self._projection
        if self._truth == "mlp":
            hidden = (projected.clip(0) - 0.4) @ self._hidden_weights
            deep = hidden.clip(0) @ self._output_weights
        else:
            first, second, third = np.split(projected, 3, axis=1)
            deep = (first * np.tanh(2 * second) * (third + 0.5)).sum(1)
        sums = np.einsum("rfc->rc", latents)
        pairwise = np.square(sums[:, 1:]).sum(1) - np.einsum("rc,rc->r", factors, factors)
        return np.stack([sums[:, 0], pairwise, deep], 1)
