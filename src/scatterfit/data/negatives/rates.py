"""The probability with which each head keeps a row if it is negative."""

from functools import lru_cache, partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.negative_sampling import list_negative_rates
from scatterfit.core.rate_model import MIN_RELATIVE_RATE, RateField, solve_odds_scale
from scatterfit.core.rows import InputSummary, RowBatch
from scatterfit.data.batches import map_field
from scatterfit.kernels.arrays import Floats, Indices
from scatterfit.kernels.decorators import kernel

SLOT_COUNT = 4096
"""Many more than the values of a field, so that most lookups read one slot."""


class _Table(NamedTuple):
    """A hash table with linear probing. The multiplier of an empty slot is 0."""

    hashes: Indices
    multipliers: Floats


def compute_negative_rates(
    training: ResolvedTraining, summary: InputSummary, batch: RowBatch
) -> list[Floats]:
    """Return each head's rates in (0, 1], by row or as one value for all rows.

    Only the first head has a model. A rate must not depend on the label.
    """
    mean_rates = list_negative_rates(training, summary)
    rates = [np.array([rate], np.float32) for rate in mean_rates]
    model = summary.rate_model
    if not (model and model.fields and batch.row_count) or training.negative_sampling_rate == 1:
        return rates
    odds = np.full(batch.row_count, solve_odds_scale(model, mean_rates[0]), np.float32)
    for field in model.fields:
        odds *= map_field(batch, field.index, partial(_look_up_multipliers, field))
    rates[0] = np.maximum(odds / (1 + odds), np.float32(MIN_RELATIVE_RATE * mean_rates[0]))
    return rates


def _look_up_multipliers(field: RateField, hashes: NDArray[np.uint32]) -> Floats:
    multipliers = np.ones(len(hashes), np.float32)
    multiply_by_field(multipliers, field, hashes)
    return multipliers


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
