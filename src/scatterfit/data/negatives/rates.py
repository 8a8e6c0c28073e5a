"""The probability with which each head keeps a row if it is negative."""

from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.negative_sampling import list_negative_rates
from scatterfit.core.rate_model import MIN_RELATIVE_RATE, RateField, solve_odds_scale
from scatterfit.core.rows import InputSummary
from scatterfit.kernels.arrays import Floats, Indices
from scatterfit.kernels.decorators import kernel

SLOT_COUNT = 4096
"""Many more than the values of a field, so that most lookups read one slot."""


class _Table(NamedTuple):
    """A hash table with linear probing. The multiplier of an empty slot is 0."""

    hashes: Indices
    multipliers: Floats


def list_rate_fields(training: ResolvedTraining, summary: InputSummary) -> tuple[int, ...]:
    """Return the indices of the scalar fields that the rates depend on, in every row."""
    if summary.rate_model is None or training.negative_sampling_rate == 1:
        return ()
    return tuple(field.index for field in summary.rate_model.fields)


def compute_negative_rates(
    training: ResolvedTraining, summary: InputSummary, hashes: NDArray[np.uint32]
) -> NDArray[np.float32]:
    """Return rates in (0, 1] by row and label. A result with one row applies to all rows.

    `hashes` has one column for each of `list_rate_fields`. Only the first head has a model.
    """
    mean_rates = list_negative_rates(training, summary)
    uniform_rates = np.array([mean_rates], np.float32)
    if not (hashes.size and summary.rate_model):
        return uniform_rates
    odds = np.full(len(hashes), solve_odds_scale(summary.rate_model, mean_rates[0]), np.float32)
    for column, field in enumerate(summary.rate_model.fields):
        multiply_by_field(odds, field, hashes[:, column])
    rates = uniform_rates.repeat(len(hashes), axis=0)
    rates[:, 0] = np.maximum(odds / (1 + odds), np.float32(MIN_RELATIVE_RATE * mean_rates[0]))
    return rates


def multiply_by_field(products: Floats, field: RateField, hashes: NDArray[np.uint32]) -> None:
    """Multiply each row's element of `products` by the multiplier of its element of `hashes`."""
    _multiply_products(products, *_create_table(field), np.array(hashes))


@lru_cache(maxsize=64)
def _create_table(field: RateField) -> _Table:
    table = _Table(np.zeros(SLOT_COUNT, np.uint32), np.zeros(SLOT_COUNT, np.float32))
    for value, multiplier in zip(field.hashes, field.multipliers, strict=True):
        slot = value % SLOT_COUNT
        while table.multipliers[slot]:
            slot = (slot + 1) % SLOT_COUNT
        table.hashes[slot] = value
        table.multipliers[slot] = multiplier
    return table


@kernel
def _multiply_products(
    products: Floats, slot_hashes: Indices, multipliers: Floats, hashes: Indices
) -> None:
    for row in range(len(products)):
        slot = hashes[row] & (SLOT_COUNT - 1)
        while (slot_hashes[slot] != hashes[row]) & (multipliers[slot] != 0):
            slot = (slot + 1) & (SLOT_COUNT - 1)
        products[row] *= multipliers[slot] + np.float32(multipliers[slot] == 0)
