"""A bounded sample of an input's files, parsed once for each of several sets of features."""

from collections.abc import Callable, Sequence
from functools import partial

import numpy as np
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.core.rows import RowBatch, RowOptions
from scatterfit.data.batches import collect_batches, select_rows
from scatterfit.data.dataset import Dataset
from scatterfit.data.features.columns import get_columns, get_features
from scatterfit.data.files.reading import READ_SIZE, FileReader, create_reader, map_ahead
from scatterfit.data.files.rereading import retry_damaged_reads
from scatterfit.data.fingerprints import select_lowest
from scatterfit.data.holdout_split import SplitHasher
from scatterfit.data.inspection.detection import read_schema
from scatterfit.data.stream import iterate_stored_batches
from scatterfit.errors import InvalidInputError

MAX_PARSED_ROW_COUNT = 8_000_000
"""A compressed file can only be read from its start, so sampling parses more than it keeps."""
MAX_SAMPLE_SIZE = 256 << 20
"""The approximate bytes of the kept rows, for one set of features."""
PARSER_COUNT = 4

FeatureSet = tuple[DataConfig, RowOptions]
Indices = NDArray[np.int64]
RowChooser = Callable[[RowBatch, int], Indices]
"""Returns indices into a batch, given the index of its first row in the file."""


def sample_same_rows(
    dataset: Dataset, feature_sets: Sequence[FeatureSet], storage: FileSource
) -> list[list[RowBatch]]:
    """Return evenly spaced rows of evenly spaced files: for each set, one batch per file.

    Only the first `MAX_PARSED_ROW_COUNT` rows of a file take part. Raises `InvalidInputError` if
    a file lacks a column, or if a row is malformed for only some of the sets. Under
    `data.holdout_fraction`, only the rows that the first set holds out take part.
    """
    row_count = dataset.summary.row_count
    all_files = [file for file in dataset.files if file.size]
    files = all_files[:: 1 + row_count // MAX_PARSED_ROW_COUNT]
    rows_per_byte = row_count / sum(file.size for file in all_files)
    parsed_row_count = sum(min(file.size * rows_per_byte, MAX_PARSED_ROW_COUNT) for file in files)
    record_size = max(get_columns(*features).record_size for features in feature_sets)
    record_size += dataset.parsed_row_size - dataset.columns.record_size  # The list values.
    fraction = dataset.config.holdout_fraction or 1
    stride = 1 + int(parsed_row_count * fraction * record_size / MAX_SAMPLE_SIZE)

    def parse_file(file: InputFile, source: FileSource) -> list[RowBatch]:
        reader = create_reader(file, source, READ_SIZE)
        first, indices = _read_rows(reader, feature_sets[0], _create_chooser(dataset, stride))
        choose_same_rows = partial(_find_indices, indices)
        others = (_read_rows(reader, other, choose_same_rows)[0] for other in feature_sets[1:])
        batches = [first, *others]
        if not all(np.array_equal(batch.labels, batches[0].labels) for batch in batches):
            raise InvalidInputError(f"{file.name}: rows are malformed for only one of the models")
        return batches

    def sample_file(file: InputFile) -> list[RowBatch]:
        # No result is stored, and a row that only one set skips is an error.
        return retry_damaged_reads(partial(parse_file, file), storage, may_skip_rows=False)

    samples = map_ahead(sample_file, files, PARSER_COUNT)
    return [list(batches) for batches in zip(*samples, strict=True)]


def _create_chooser(dataset: Dataset, stride: int) -> RowChooser:
    """Return a function that chooses among the consecutive batches of one file."""
    fraction = dataset.config.holdout_fraction or 0.0
    hasher = SplitHasher(get_features(dataset.config)) if fraction else None

    def choose_rows(batch: RowBatch, first_index: int) -> Indices:
        rows = np.arange(-first_index % stride, batch.row_count, stride)
        return rows[select_lowest(hasher.hash_rows(batch)[rows], fraction)] if hasher else rows

    return choose_rows


def _find_indices(indices: Indices, batch: RowBatch, first_index: int) -> Indices:
    start, end = np.searchsorted(indices, [first_index, first_index + batch.row_count])
    return indices[start:end] - first_index


def _read_rows(
    reader: FileReader, features: FeatureSet, choose_rows: RowChooser
) -> tuple[RowBatch, Indices]:
    """Return the chosen rows and their indices in the file, which are the same for all features."""
    config, options = features
    columns = get_columns(config, options)
    schema = read_schema(reader, config)
    batches = iterate_stored_batches(reader, schema, config, columns, config.max_skipped_row_count)
    selected = []
    indices = [np.empty(0, np.int64)]
    first_index = 0
    for batch in batches:
        rows = choose_rows(batch, first_index)
        rows = rows[rows < MAX_PARSED_ROW_COUNT - first_index]
        indices.append(rows + first_index)
        selected.append(select_rows(batch, rows))
        first_index += batch.row_count
        if first_index >= MAX_PARSED_ROW_COUNT:
            break
    return collect_batches(selected, columns), np.concatenate(indices)
