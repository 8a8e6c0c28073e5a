"""A bounded sample of an input's rows, decoded once for each of several sets of features."""

from collections.abc import Sequence
from fractions import Fraction

import numpy as np
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.core.input_files import FileSource
from scatterfit.core.rows import RowBatch, RowOptions
from scatterfit.data.batches import collect_batches
from scatterfit.data.dataset import Dataset, describe_files
from scatterfit.data.files.reading import map_ahead
from scatterfit.data.reader import RowReader
from scatterfit.data.row_order import FILE_ORDER
from scatterfit.errors import InvalidInputError

MAX_SAMPLE_SIZE = 256 << 20
"""The approximate bytes of the rows, for one set of features: about a million Criteo rows."""
INTERVAL_COUNT = 24
READER_COUNT = 4

FeatureSet = tuple[DataConfig, RowOptions]


def sample_same_rows(
    dataset: Dataset, feature_sets: Sequence[FeatureSet], source: FileSource
) -> list[list[RowBatch]]:
    """Return evenly spaced intervals of the input: for each set, one batch per interval.

    Raises `InvalidInputError` if a file lacks a column, or if a row is malformed for only some of
    the sets.
    """
    plain = replace(dataset, order=FILE_ORDER, is_resident=False)
    datasets = [replace(plain, config=config, options=options) for config, options in feature_sets]
    readers = [RowReader(member, 1, source) for member in datasets]
    size = dataset.summary.row_count * max(member.parsed_row_size for member in datasets)
    count = 1 if size <= MAX_SAMPLE_SIZE else INTERVAL_COUNT
    share = min(Fraction(1), Fraction(MAX_SAMPLE_SIZE, size))

    def read_interval(index: int) -> list[RowBatch]:
        # The intervals start at different phases, so that daily files give all times of day.
        start = (index + (1 - share) * Fraction(index * 7 % count, count)) / count
        batches = [
            collect_batches(list(reader.read_rows((start, start + share / count))), member.columns)
            for reader, member in zip(readers, datasets, strict=True)
        ]
        if not all(np.array_equal(batch.labels, batches[0].labels) for batch in batches):
            raise InvalidInputError(
                f"{describe_files(dataset.files)}: rows are malformed for only one of the models"
            )
        return batches

    samples = map_ahead(read_interval, range(count), READER_COUNT)
    return [list(batches) for batches in zip(*samples, strict=True)]
