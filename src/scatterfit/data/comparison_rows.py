"""A bounded sample of an input's files, parsed once for each of several sets of features."""

from collections.abc import Sequence
from functools import partial

import numpy as np

from scatterfit.config.data import DataConfig
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.core.rows import RowBatch, RowOptions
from scatterfit.data.batches import collect_batches, select_rows
from scatterfit.data.dataset import Dataset
from scatterfit.data.features.columns import get_columns
from scatterfit.data.files.reading import READ_SIZE, FileReader, create_reader, map_ahead
from scatterfit.data.files.rereading import retry_damaged_reads
from scatterfit.data.inspection.detection import read_schema
from scatterfit.data.stream import iterate_stored_batches
from scatterfit.errors import InvalidInputError

MAX_PARSED_ROW_COUNT = 8_000_000
"""A compressed file can only be read from its start, so sampling parses more than it keeps."""
MAX_SAMPLE_SIZE = 256 << 20
"""The approximate bytes of the kept rows, for one set of features."""
PARSER_COUNT = 4

FeatureSet = tuple[DataConfig, RowOptions]


def sample_same_rows(
    dataset: Dataset, feature_sets: Sequence[FeatureSet], storage: FileSource
) -> list[list[RowBatch]]:
    """Return evenly spaced rows of evenly spaced files: for each set, one batch per file.

    Only the first `MAX_PARSED_ROW_COUNT` rows of a file take part. Raises `InvalidInputError` if
    a file lacks a column, or if a row is malformed for only some of the sets.
    """
    row_count = dataset.summary.row_count
    all_files = [file for file in dataset.files if file.size]
    files = all_files[:: 1 + row_count // MAX_PARSED_ROW_COUNT]
    rows_per_byte = row_count / sum(file.size for file in all_files)
    parsed_row_count = sum(min(file.size * rows_per_byte, MAX_PARSED_ROW_COUNT) for file in files)
    record_size = max(get_columns(*features).record_size for features in feature_sets)
    record_size += dataset.parsed_row_size - dataset.columns.record_size  # The list values.
    stride = 1 + int(parsed_row_count * record_size / MAX_SAMPLE_SIZE)

    def parse_file(file: InputFile, source: FileSource) -> list[RowBatch]:
        reader = create_reader(file, source, READ_SIZE)
        batches = [_read_strided_rows(reader, features, stride) for features in feature_sets]
        if not all(np.array_equal(batch.labels, batches[0].labels) for batch in batches):
            raise InvalidInputError(f"{file.name}: rows are malformed for only one of the models")
        return batches

    def sample_file(file: InputFile) -> list[RowBatch]:
        # No result is stored, and a row that only one set skips is an error.
        return retry_damaged_reads(partial(parse_file, file), storage, may_skip_rows=False)

    samples = map_ahead(sample_file, files, PARSER_COUNT)
    return [list(batches) for batches in zip(*samples, strict=True)]


def _read_strided_rows(reader: FileReader, features: FeatureSet, stride: int) -> RowBatch:
    """Select by the index in the file, since the sizes of batches depend on the features."""
    config, options = features
    columns = get_columns(config, options)
    schema = read_schema(reader, config)
    batches = iterate_stored_batches(reader, schema, config, columns, config.max_skipped_row_count)
    selected = []
    first_index = 0
    for batch in batches:
        end = min(batch.row_count, MAX_PARSED_ROW_COUNT - first_index)
        rows = np.arange(-first_index % stride, end, stride)
        selected.append(select_rows(batch, rows))
        first_index += batch.row_count
        if first_index >= MAX_PARSED_ROW_COUNT:
            break
    return collect_batches(selected, columns)
