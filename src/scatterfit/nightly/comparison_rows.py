"""A bounded sample of a run's holdout, decoded once for each of several sets of features."""

from collections.abc import Callable, Iterator, Sequence
from fractions import Fraction
from itertools import pairwise, product
from operator import methodcaller
from random import Random

import numpy as np
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig
from scatterfit.config.model import ResolvedTraining
from scatterfit.core.input_files import FileSource
from scatterfit.core.rows import RowBatch, RowOptions
from scatterfit.core.schedule import count_rounds
from scatterfit.data.batches import collect_batches, select_rows
from scatterfit.data.dataset import Dataset, describe_files
from scatterfit.data.features.columns import get_columns, get_features
from scatterfit.data.files.reading import map_ahead
from scatterfit.data.fingerprints import select_lowest
from scatterfit.data.holdout_split import SplitHasher
from scatterfit.data.reader import RowReader
from scatterfit.errors import InvalidInputError

MAX_SAMPLE_SIZE = 256 << 20
"""The approximate bytes of the kept rows, for one set of features."""
MAX_DECODED_ROW_COUNT = 12_000_000
PART_COUNT = 24
READER_COUNT = 4
MIN_COMMON_ROW_COUNT = 500
"""With fewer rows that all sets hold out, those of the first are used. That favours the others."""

FeatureSet = tuple[DataConfig, RowOptions]
Part = Callable[[RowReader], Iterator[RowBatch]]


def sample_same_rows(
    dataset: Dataset,
    training: ResolvedTraining,
    feature_sets: Sequence[FeatureSet],
    source: FileSource,
) -> list[list[RowBatch]]:
    """Return the first rows of evenly spaced parts: for each set, one batch per part.

    The first set is that of `dataset`. Under `data.holdout_fraction`, the parts are training
    tasks, and the rows that every set holds out take part. Raises `InvalidInputError` if a
    file lacks a column, or if a row is malformed for only some of the sets.
    """
    fraction = dataset.config.holdout_fraction
    requests = [
        dataset.request._replace(config=config, columns=get_columns(config, options))
        for config, options in feature_sets
    ]
    readers = [RowReader(dataset, training.shard_count, source, request) for request in requests]
    row_size = dataset.parsed_row_size + max(request.columns.record_size for request in requests)
    row_size -= dataset.columns.record_size
    max_row_count = min(MAX_DECODED_ROW_COUNT, int(MAX_SAMPLE_SIZE / row_size / (fraction or 1)))
    is_whole = dataset.summary.row_count <= max_row_count
    parts = _list_tasks(training, is_whole) if fraction else _list_intervals(is_whole)
    part_row_count = 2 * max_row_count if is_whole else max_row_count // len(parts)

    def read_part(part: Part) -> tuple[list[RowBatch], NDArray[np.bool_]]:
        """Return the rows that the first set holds out, and which of them all sets hold out."""
        masks: list[NDArray[np.bool_]] = []
        results: list[RowBatch] = []
        for reader, request in zip(readers, requests, strict=True):
            features = get_features(request.config)
            hasher = SplitHasher(features) if fraction and features.holdout_key else None
            mask = np.zeros(0, np.bool_)
            selected = []
            for batch in _limit_rows(part(reader), part_row_count):
                start = len(mask)
                mask = np.append(mask, _select_held_out(batch, hasher, fraction or 1))
                indices = np.flatnonzero((masks[0] if masks else mask)[start : len(mask)])
                selected.append(select_rows(batch, indices))
            masks.append(mask)
            results.append(collect_batches(selected, request.columns))
            is_aligned = len(mask) == len(masks[0])
            if not (is_aligned and np.array_equal(results[-1].labels, results[0].labels)):
                names = describe_files(dataset.files)
                raise InvalidInputError(f"{names}: rows are malformed for only one of the models")
        return results, np.logical_and.reduce(masks)[masks[0]]

    samples = list(map_ahead(read_part, parts, READER_COUNT))
    has_common_rows = sum(is_common.sum() for _, is_common in samples) >= MIN_COMMON_ROW_COUNT
    selections = (
        [select_rows(batch, is_common) for batch in batches] if has_common_rows else batches
        for batches, is_common in samples
    )
    return [list(batches) for batches in zip(*selections, strict=True)]


def _list_tasks(training: ResolvedTraining, is_whole: bool) -> list[Part]:
    tasks = list(product(range(1, count_rounds(training, 1) + 1), range(training.shard_count)))
    if not is_whole:
        tasks = Random(0).sample(tasks, min(PART_COUNT, len(tasks)))
    return [methodcaller("read_round", training, *task) for task in tasks]


def _list_intervals(is_whole: bool) -> list[Part]:
    """Random starts give all times of day, where evenly spaced ones could alias with the files."""
    generator = Random(0)
    count = 1 if is_whole else PART_COUNT
    starts = [
        Fraction(index + generator.random() * (not is_whole)) / count for index in range(count)
    ]
    return [methodcaller("read_rows", interval) for interval in pairwise([*starts, Fraction(1)])]


def _limit_rows(batches: Iterator[RowBatch], row_count: int) -> Iterator[RowBatch]:
    for batch in batches:
        yield select_rows(batch, slice(row_count))
        row_count -= batch.row_count
        if row_count <= 0:
            return


def _select_held_out(
    batch: RowBatch, hasher: SplitHasher | None, fraction: float
) -> NDArray[np.bool_]:
    if hasher is None:
        return np.ones(batch.row_count, np.bool_)
    return select_lowest(hasher.hash_rows(batch), fraction)
