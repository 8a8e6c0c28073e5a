"""The bytes and CPU time that it takes to read an input."""

import math
from collections.abc import Callable
from dataclasses import dataclass, replace

from scatterfit.core.input_files import InputFile
from scatterfit.core.rows import InputSummary
from scatterfit.data.arrow.usage import needs_arrow
from scatterfit.data.dataset import Dataset
from scatterfit.data.input_index import CHUNK_SIZE
from scatterfit.data.row_order import FILE_ORDER, RowOrder
from scatterfit.data.schema import Schema
from scatterfit.data.shuffling import count_blocks
from scatterfit.planner.skew import Skew, assume_skew
from scatterfit.protocol.inputs import Inputs

CRITEO_SECONDS_PER_BYTE = 0.7e-9
CSV_SECONDS_PER_BYTE = 1.0e-9
"""Without quotes. Rows in which every field is quoted take three times as long."""
JSON_SECONDS_PER_BYTE = 45e-9
ARROW_TEXT_SECONDS_PER_FIELD = 38e-9
"""In addition, for delimited text in a job with expressions."""
PARQUET_SECONDS_PER_FIELD = 38e-9
DECOMPRESSION_SECONDS_PER_BYTE = 3.0e-9
"""Per byte of text."""
PARQUET_IMPORT_SECONDS = 0.6
"""To import pyarrow, read the first footers and fault in the decoder's memory."""
PART_SECONDS_PER_BYTE = 0.4e-9
"""To checksum and copy a staged part, when it is written and again when it is read."""


@dataclass(frozen=True)
class DatasetProfile:
    """Totals over a dataset. The default describes a missing holdout."""

    row_count: int = 0
    record_size: int = 0
    segment_count: int = 0
    """Shuffled blocks, and files and row groups that are read directly. No read spans two."""
    row_group_fraction: float = 0.0
    """The share of `read_bytes` in a row group. A task downloads all of it or nothing."""
    uses_arrow: bool = False
    has_expressions: bool = False
    read_bytes: float = 0.0
    """What the rounds download: plain files, and the parts of staged ones."""
    parse_seconds: float = 0.0
    staged_file_bytes: float = 0.0
    part_bytes: float = 0.0
    staging_seconds: float = 0.0
    blocking_bytes: float = 0.0
    """The staged Parquet bytes. Their decoder does not read ahead, and waits for each request."""
    blocking_get_count: float = 0.0
    staging_unit_count: int = 0
    max_unit_fraction: float = 0.0
    """The fraction of the staging pass that its largest indivisible unit takes."""
    resident_bytes: float = 0.0
    """The parsed rows that every worker keeps."""
    download_count: int = 1
    """How often each byte of a file is downloaded. Parts have checksums, and are read once."""

    @property
    def download_factor(self) -> float:
        """The bytes that the rounds transfer for each of `read_bytes`."""
        file_fraction = 1 - self.part_bytes / self.read_bytes if self.read_bytes else 0.0
        return 1 + (self.download_count - 1) * file_fraction


@dataclass(frozen=True)
class InputProfile:
    summary: InputSummary
    skew: Skew
    train: DatasetProfile
    holdout: DatasetProfile
    order: RowOrder = FILE_ORDER


def profile_inputs(
    inputs: Inputs,
    skew: Skew | None = None,
    needs_confirmation: Callable[[InputFile], bool] = lambda file: False,
) -> InputProfile:
    """Describe `inputs` without reading them. The default `skew` is that of Criteo-like logs."""

    def create_profile(dataset: Dataset) -> DatasetProfile:
        is_confirmed = any(needs_confirmation(file) for file in dataset.files if file.size)
        return replace(profile_dataset(dataset), download_count=1 + is_confirmed)

    train = inputs.train
    holdout = create_profile(inputs.holdout) if inputs.holdout else DatasetProfile()
    return InputProfile(
        train.summary, skew or assume_skew(train), create_profile(train), holdout, train.order
    )


def profile_dataset(dataset: Dataset) -> DatasetProfile:
    row_count = dataset.summary.row_count
    record_size = dataset.parsed_row_size
    total_size = sum(f.size for f in dataset.files)
    staged_indices = {*dataset.staged_file_indices}
    parse_seconds = staging_seconds = decoded_row_count = 0.0
    for index, file in enumerate(dataset.files):
        schema = dataset.get_schema(index)
        # Parquet is decoded before the filter. For text, `row_size` includes the dropped rows.
        decoded_count = sum(schema.row_group_sizes) or row_count * file.size / total_size
        decoded_row_count += decoded_count
        seconds = decoded_count * _estimate_row_seconds(dataset, schema)
        staging_seconds += seconds * (index in staged_indices)
        parse_seconds += seconds * (index not in staged_indices)
    units = dataset.list_staging_units()
    unit_sizes = [unit.size for unit in units]
    schemas = [dataset.get_schema(index) for index in range(len(dataset.files))]
    blocking_sizes = [unit.size for unit in units if schemas[unit.file_index].format == "parquet"]
    direct_schemas = [schema for index, schema in enumerate(schemas) if index not in staged_indices]
    group_sizes = [size for schema in direct_schemas for size in schema.row_group_sizes]
    staged_size = sum(dataset.files[index].size for index in staged_indices)
    part_bytes = row_count * record_size * staged_size / total_size
    segment_count = sum(_count_segments(schema, record_size) for schema in direct_schemas)
    # The list values of a staged part take a read of their own.
    block_read_count = 1 + bool(staged_indices and dataset.summary.list_count)
    return DatasetProfile(
        row_count=row_count,
        record_size=record_size,
        segment_count=segment_count
        + count_blocks(dataset) * (1 + dataset.order.interleaves_labels) * block_read_count,
        resident_bytes=dataset.is_resident * row_count * record_size,
        row_group_fraction=sum(size**2 for size in group_sizes) / decoded_row_count**2,
        uses_arrow=any(
            needs_arrow(schema, dataset.config, dataset.columns) for schema in dataset.schemas
        ),
        has_expressions=bool(dataset.config.filter or dataset.config.derived),
        read_bytes=total_size - staged_size + part_bytes,
        parse_seconds=parse_seconds + part_bytes * PART_SECONDS_PER_BYTE,
        staged_file_bytes=staged_size,
        part_bytes=part_bytes,
        staging_seconds=staging_seconds + part_bytes * PART_SECONDS_PER_BYTE,
        blocking_bytes=sum(blocking_sizes),
        blocking_get_count=sum(_count_blocking_gets(dataset, size) for size in blocking_sizes),
        staging_unit_count=len(unit_sizes),
        max_unit_fraction=max(unit_sizes) / sum(unit_sizes) if unit_sizes else 0.0,
    )


def _count_segments(schema: Schema, record_size: int) -> int:
    """Small row groups are read together."""
    chunk_count = math.ceil(sum(schema.row_group_sizes) * record_size / CHUNK_SIZE)
    return max(1, min(len(schema.row_group_sizes), chunk_count))


def _count_blocking_gets(dataset: Dataset, row_group_bytes: int) -> float:
    """A large row group is streamed through one small buffer per column."""
    from scatterfit.data.arrow.parquet import MAX_SPAN_SIZE

    span_count = row_group_bytes / MAX_SPAN_SIZE
    return dataset.summary.total_field_count * (1 + span_count) if span_count > 1 else span_count


def _estimate_row_seconds(dataset: Dataset, schema: Schema) -> float:
    seconds = schema.is_compressed * DECOMPRESSION_SECONDS_PER_BYTE * dataset.row_size
    if not schema.is_text:
        return seconds + PARQUET_SECONDS_PER_FIELD * dataset.summary.mean_value_count
    if schema.format == "jsonl":
        return seconds + JSON_SECONDS_PER_BYTE * dataset.row_size
    if needs_arrow(schema, dataset.config, dataset.columns):
        seconds += ARROW_TEXT_SECONDS_PER_FIELD * dataset.summary.mean_value_count
    byte_seconds = CRITEO_SECONDS_PER_BYTE if schema.format == "criteo" else CSV_SECONDS_PER_BYTE
    return seconds + dataset.row_size * byte_seconds
