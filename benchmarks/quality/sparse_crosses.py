"""Generates logs whose truth is a logistic regression on the fields and on a few crosses."""

import itertools
import math
from typing import NamedTuple

import numpy as np
import pyarrow as pa


class CrossWorkload(NamedTuple):
    seed: int
    cardinalities: tuple[int, ...]
    crosses: tuple[tuple[int, int], ...]
    click_rate: float
    skew: float
    cross_deviation: float

    @property
    def names(self):
        return [f"field_{index}" for index in range(len(self.cardinalities))]

    @property
    def cross_names(self):
        return [[self.names[index] for index in cross] for cross in self.crosses]


def draw_cross_workload(seed):
    generator = np.random.default_rng(seed)
    field_count = int(generator.integers(5, 31))
    cardinalities = np.exp(generator.uniform(math.log(3), math.log(100_000), field_count))
    pairs = generator.permutation(list(itertools.combinations(range(field_count), 2)))
    return CrossWorkload(
        seed,
        tuple(cardinalities.astype(int).tolist()),
        tuple(map(tuple, pairs[: generator.integers(2, 10)].tolist())),
        click_rate=round(math.exp(generator.uniform(math.log(0.01), math.log(0.3))), 4),
        skew=round(generator.uniform(0.8, 1.4), 2),
        cross_deviation=round(generator.uniform(0.25, 0.7), 2),
    )


def generate_table(workload, row_count, is_holdout=False):
    """Return independent rows. Each value and each value of a cross has a normal weight."""
    truth = np.random.default_rng([workload.seed, 0])
    generator = np.random.default_rng([workload.seed, 1 + is_holdout])
    logits = np.zeros(row_count)
    columns = []
    for cardinality in workload.cardinalities:
        totals = np.cumsum(np.arange(1, cardinality + 1) ** -workload.skew)
        columns.append(np.searchsorted(totals, totals[-1] * generator.random(row_count)))
        deviation = 0.8 / math.sqrt(len(workload.cardinalities))
        logits += truth.normal(0, deviation, cardinality)[columns[-1]]
    for first, second in workload.crosses:
        weights = truth.normal(0, workload.cross_deviation, 1_000_003)
        logits += weights[(columns[first] * 100_003 + columns[second]) % len(weights)]
    odds = workload.click_rate / (1 - workload.click_rate) * np.exp(logits)
    labels = generator.random(row_count) < odds / (1 + odds)
    arrays = [column.astype(np.int32) for column in columns]
    return pa.table([labels, *arrays], names=["label", *workload.names])
