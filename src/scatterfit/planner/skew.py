"""How many distinct features a number of consecutive rows has, extrapolated from a sample."""

import math
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.input_files import FileSource
from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import concatenate_batches, select_rows
from scatterfit.data.dataset import Dataset
from scatterfit.data.files.reading import create_reader
from scatterfit.data.stream import iterate_stored_batches

SAMPLE_ROW_COUNT = 50_000
MAX_SAMPLED_FILE_COUNT = 32
EXPONENT_DECAY = 0.012
"""A field has finitely many values, so its exponent falls this much per e-fold of the rows."""


class FieldSkew(NamedTuple):
    """The values of `field_count` similar fields in a sample."""

    distinct_count: float
    singleton_count: float
    """The values that occur once. Per row, this is the rate at which new values appear."""
    field_count: float = 1


@dataclass(frozen=True)
class Skew:
    sample_row_count: int
    fields: tuple[FieldSkew, ...]

    def estimate_feature_count(self, row_count: float) -> float:
        """Return the distinct features in `row_count` rows, by Heaps' law for each field."""
        ratio = row_count / self.sample_row_count
        count = 0.0
        decay = 1 - EXPONENT_DECAY * math.log(ratio)
        for distinct_count, singleton_count, field_count in self.fields:
            growth = ratio ** (decay * singleton_count / distinct_count)
            count += field_count * min(row_count, distinct_count * growth)
        return count


def assume_skew(dataset: Dataset) -> Skew:
    """Return the skew of Criteo-like logs with the columns of `dataset`. Reads no row."""
    numeric_count = dataset.summary.numeric_count
    count = dataset.summary.mean_value_count - numeric_count
    fields = (
        FieldSkew(19_000, 16_000, 0.3 * count),
        FieldSkew(3_000, 1_600, 0.4 * count),
        FieldSkew(50, 0, 0.3 * count + numeric_count),
    )
    return Skew(50_000, fields)


def measure_skew(dataset: Dataset, storage: FileSource) -> Skew:
    """Count the values in the first rows of the largest files. Malformed rows are ignored."""
    batches = []
    row_count = 0
    for batch in _iterate_batches(dataset, storage):
        batches.append(select_rows(batch, slice(0, SAMPLE_ROW_COUNT - row_count)))
        row_count += batches[-1].row_count
        if row_count == SAMPLE_ROW_COUNT:
            break
    if not row_count:
        return assume_skew(dataset)
    sample = concatenate_batches(batches)
    fields = [_count_values(column, row_count) for column in sample.hashes.T]
    if sample.list_lengths is not None and sample.list_hashes is not None:
        indices = np.arange(sample.list_lengths.shape[1])
        owners = np.repeat(np.tile(indices, row_count), sample.list_lengths.ravel())
        lists = (sample.list_hashes[owners == index] for index in indices)
        fields += (_count_values(hashes, row_count) for hashes in lists if len(hashes))
    return Skew(row_count, tuple(fields))


def _count_values(hashes: NDArray[np.uint32], row_count: int) -> FieldSkew:
    """A list with n values per row counts as n fields that divide its distinct values."""
    counts = np.unique(hashes, return_counts=True)[1]
    field_count = len(hashes) / row_count
    return FieldSkew(len(counts) / field_count, int(np.sum(counts == 1)) / field_count, field_count)


def _iterate_batches(dataset: Dataset, storage: FileSource) -> Iterator[RowBatch]:
    indices = [index for index, file in enumerate(dataset.files) if file.size]
    indices.sort(key=lambda index: -dataset.files[index].size)
    for index in indices[:MAX_SAMPLED_FILE_COUNT]:
        reader = create_reader(dataset.files[index], storage, 0)
        schema = dataset.get_schema(index)
        yield from iterate_stored_batches(
            reader, schema, dataset.config, dataset.columns, sys.maxsize, slice(0, SAMPLE_ROW_COUNT)
        )
