"""Any range of synthetic rows, as text or as true click probabilities.

A row is a pure function of the workload, its index and the total row count.
"""

import functools
from collections.abc import Iterator
from typing import Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from scatterfit.synthetic import sampling as sampling
from scatterfit.synthetic.distribution import build_distribution, derive_salt
from scatterfit.synthetic.text import MAX_FIELD_BYTES, format_rows
from scatterfit.synthetic.workload import Workload, check_range

MAX_ROW_COUNT = 2**48
BLOCK_ROW_COUNT = 4000
"""Not a power of two, so that the columns of a block map to different cache sets."""
CALIBRATION_ROW_COUNT = 400_000

Stream = Literal["train", "holdout", "calibration"]


class _Block(NamedTuple):
    values: NDArray[np.uint64]
    logits: NDArray[np.float64]
    label_thresholds: NDArray[np.float64]


def generate_text(
    workload: Workload,
    first_row: int,
    row_count: int,
    total_row_count: int,
    is_holdout: bool = False,
) -> memoryview:
    """Return rows `first_row` to `first_row + row_count` as tab-separated lines, label first.

    Holdout rows are new rows from the end of the period, in random order. Thread-safe.
    """
    blocks = _sample_range(workload, first_row, row_count, total_row_count, is_holdout)
    output = np.empty(row_count * (workload.field_count + 1) * MAX_FIELD_BYTES, np.uint8)
    size = 0
    for block in blocks:
        labels = block.label_thresholds < _apply_sigmoid(block.logits + calibrate_bias(workload))
        size += format_rows(labels, block.values, workload.numeric_field_count, output[size:])
    return output[:size].data


def compute_true_probabilities(
    workload: Workload,
    first_row: int,
    row_count: int,
    total_row_count: int,
    is_holdout: bool = False,
) -> NDArray[np.float64]:
    """Return the probabilities that `generate_text` draws the labels of the same rows from."""
    blocks = _sample_range(workload, first_row, row_count, total_row_count, is_holdout)
    return _apply_sigmoid(_concatenate_logits(blocks) + calibrate_bias(workload))


@functools.lru_cache(maxsize=256)
def calibrate_bias(workload: Workload) -> float:
    """Return the bias at which the mean probability over the period is `workload.click_rate`."""
    row_count = CALIBRATION_ROW_COUNT
    logits = _concatenate_logits(
        _sample_blocks(workload, range(row_count), row_count, "calibration")
    )
    bias = float(np.log(workload.click_rate) - logits.mean())
    step = 1.0
    while abs(step) > 1e-6:  # Newton's method on the logarithm of the mean probability.
        probabilities = _apply_sigmoid(logits + bias)
        mean = probabilities.mean()
        slope = (probabilities * (1 - probabilities)).mean() / mean
        step = float(np.log(workload.click_rate / mean) / slope)
        bias += step
    return round(bias, 4)  # Rounding removes the last-digit differences between math libraries.


_get_distribution = functools.lru_cache(maxsize=16)(build_distribution)


def _apply_sigmoid(logits: NDArray[np.float64]) -> NDArray[np.float64]:
    return np.asarray(1 / (1 + np.exp(-logits)))


def _concatenate_logits(blocks: Iterator[_Block]) -> NDArray[np.float64]:
    return np.concatenate([np.empty(0), *(block.logits for block in blocks)])


def _sample_range(
    workload: Workload, first_row: int, row_count: int, total_row_count: int, is_holdout: bool
) -> Iterator[_Block]:
    check_range("total_row_count", total_row_count, 0, MAX_ROW_COUNT)
    check_range("first_row", first_row, 0, total_row_count)
    check_range("row_count", row_count, 0, total_row_count - first_row)
    rows = range(first_row, first_row + row_count)
    return _sample_blocks(workload, rows, total_row_count, "holdout" if is_holdout else "train")


def _sample_blocks(
    workload: Workload, rows: range, total_row_count: int, stream: Stream
) -> Iterator[_Block]:
    distribution = _get_distribution(workload)
    row_order = workload.row_order if stream == "train" else None
    for first_row in rows[::BLOCK_ROW_COUNT]:
        row_count = min(BLOCK_ROW_COUNT, rows.stop - first_row)
        keys = np.empty((sampling.ROW + 1, row_count), np.uint64)
        values = np.empty((workload.field_count, row_count), np.uint64)
        times, label_thresholds, logits = (np.empty(row_count) for _ in range(3))
        weights = np.zeros(row_count, np.uint64)
        factors = np.zeros((sampling.GROUP_COUNT, row_count), np.uint64)
        sampling.sample_keys(
            distribution,
            derive_salt(workload, stream),
            first_row,
            total_row_count,
            row_order == "time",
            row_order == "campaign",
            stream == "holdout",
            keys,
            times,
            label_thresholds,
        )
        sampling.sample_fields(distribution, keys, values, weights, factors)
        sampling.compute_logits(distribution, times, weights, factors, logits)
        yield _Block(values, logits, label_thresholds)
