"""Fits a `RateModel` to sampled rows. See journal/sampling-quality.md.

The positives of a value are taken to be Poisson counts, and its multiplier to have a gamma prior
whose variance the counts estimate. All sums run in row order, so every CPU gives the same model.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.rate_model import RateField, RateModel
from scatterfit.core.rows import RowBatch
from scatterfit.data.negatives.rates import multiply_by_field

MIN_POSITIVE_COUNT = 300
MAX_FIELD_COUNT = 5
MIN_VARIANCE = 0.02
"""Of a field's multipliers. This saves 2% of the negative rows, and pays for decoding the field."""
MAX_DISTINCT_COUNT = 20_000
"""A column with more values has large dictionaries, so it is costly to decode for all rows."""
MAX_VALUE_COUNT = 128
MIN_PRIOR_COUNT = 1.0
NOISE_DEVIATION_COUNT = 3
GROUP_COUNT = 64
MULTIPLIER_DIGIT_COUNT = 3

Doubles = NDArray[np.float64]


class _Column(NamedTuple):
    field_index: int
    hashes: NDArray[np.uint32]
    """The distinct ones."""
    codes: NDArray[np.intp]
    """The index in `hashes` of each row."""
    positive_counts: Doubles


class _Effect(NamedTuple):
    variance: float
    column: _Column
    expected_counts: Doubles
    """The positives of each value, as the earlier fields predict them."""


def fit_rate_model(samples: Sequence[RowBatch], field_indices: Sequence[int]) -> RateModel | None:
    """Choose among `field_indices` greedily. Returns None if the samples have too few positives.

    Only the rates within each sample matter, so each may lack any share of its positive labels.
    """
    samples = [rows for rows in samples if rows.labels.any()]
    positive_counts = [int(np.count_nonzero(rows.labels)) for rows in samples]
    if sum(positive_counts) < MIN_POSITIVE_COUNT:
        return None
    hashes = np.concatenate([rows.hashes for rows in samples])
    is_positive = np.concatenate([rows.labels for rows in samples]) > 0
    sample_codes = np.repeat(np.arange(len(samples)), [rows.row_count for rows in samples])
    columns = [_encode_column(hashes, index, is_positive) for index in field_indices]
    columns = [column for column in columns if len(column.hashes) <= MAX_DISTINCT_COUNT]
    products = np.ones(len(hashes), np.float32)
    fields: list[RateField] = []
    while columns and len(fields) < MAX_FIELD_COUNT:
        levels = positive_counts / np.bincount(sample_codes, products)
        predictions = levels[sample_codes] * products
        effects = (_estimate_effect(column, predictions) for column in columns)
        best = max(effects, key=lambda effect: effect.variance)
        if best.variance < MIN_VARIANCE:
            break
        fields.append(_create_field(best))
        multiply_by_field(products, fields[-1], hashes[:, best.column.field_index])
        columns = [column for column in columns if column is not best.column]
    return RateModel(tuple(fields), _summarize_products(products))


def _encode_column(
    hashes: NDArray[np.uint32], index: int, is_positive: NDArray[np.bool_]
) -> _Column:
    values, codes = np.unique(hashes[:, index], return_inverse=True)
    return _Column(index, values, codes, np.bincount(codes, is_positive).astype(np.float64))


def _estimate_effect(column: _Column, predictions: Doubles) -> _Effect:
    """Return the variance that the values of a `RateField` would explain beyond their noise."""
    expected_counts = np.bincount(column.codes, predictions).astype(np.float64)
    kept = _select_values(expected_counts)
    errors = column.positive_counts[kept] - expected_counts[kept]
    # The prior count keeps one positive among a few rows from dominating this statistic.
    divisors = expected_counts[kept] + MIN_PRIOR_COUNT
    statistic = math.fsum((errors * errors - column.positive_counts[kept]) / divisors)
    statistic -= NOISE_DEVIATION_COUNT * math.sqrt(2 * len(kept))
    return _Effect(statistic / math.fsum(column.positive_counts), column, expected_counts)


def _select_values(counts: Doubles) -> NDArray[np.intp]:
    return np.argsort(-counts, kind="stable")[:MAX_VALUE_COUNT]


def _create_field(effect: _Effect) -> RateField:
    column = effect.column
    # A rare value with a high click rate needs its multiplier most.
    kept = _select_values(np.maximum(effect.expected_counts, column.positive_counts))
    prior_count = max(1 / effect.variance, MIN_PRIOR_COUNT)
    multipliers = (column.positive_counts + prior_count) / (effect.expected_counts + prior_count)
    return RateField(
        column.field_index,
        tuple(column.hashes[kept].tolist()),
        tuple(map(_round_multiplier, multipliers[kept].tolist())),
    )


def _summarize_products(products: NDArray[np.float32]) -> tuple[float, ...]:
    codes = np.arange(len(products)) * GROUP_COUNT // len(products)
    means = np.bincount(codes, np.sort(products)) / np.bincount(codes)
    return tuple(map(_round_multiplier, means.tolist()))


def _round_multiplier(value: float) -> float:
    """The spec and every manifest after a join hold the model, so its numbers are short."""
    return float(f"{value:.{MULTIPLIER_DIGIT_COUNT}g}")
