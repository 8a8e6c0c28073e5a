"""How many distinct features a number of consecutive rows has, extrapolated from a sample."""

import math
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.input_files import FileSource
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
    count = dataset.summary.field_count - numeric_count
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
    for hashes in _iterate_hashes(dataset, storage):
        batches.append(hashes[: SAMPLE_ROW_COUNT - row_count])
        row_count += len(batches[-1])
        if row_count == SAMPLE_ROW_COUNT:
            break
    if not row_count:
        return assume_skew(dataset)
    counts = (np.unique(column, return_counts=True)[1] for column in np.concatenate(batches).T)
    return Skew(row_count, tuple(FieldSkew(len(c), int(np.sum(c == 1))) for c in counts))


def _iterate_hashes(dataset: Dataset, storage: FileSource) -> Iterator[NDArray[np.uint32]]:
    indices = [index for index, file in enumerate(dataset.files) if file.size]
    indices.sort(key=lambda index: -dataset.files[index].size)
    for index in indices[:MAX_SAMPLED_FILE_COUNT]:
        reader = create_reader(dataset.files[index], storage, 0)
        schema = dataset.get_schema(index)
        for batch in iterate_stored_batches(
            reader, schema, dataset.config, dataset.columns, sys.maxsize, slice(0, SAMPLE_ROW_COUNT)
        ):
            yield batch.hashes
