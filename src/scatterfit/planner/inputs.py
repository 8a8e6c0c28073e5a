"""The bytes and CPU time that it takes to read an input."""

import math
from collections.abc import Callable, Hashable, Iterable, Mapping
from dataclasses import dataclass, field, replace
from fractions import Fraction
from typing import Any

import msgspec

from scatterfit.core.input_files import InputFile
from scatterfit.core.rows import InputSummary
from scatterfit.data.arrow.usage import list_plain_names, needs_arrow
from scatterfit.data.dataset import Dataset, scale_file_sizes
from scatterfit.data.formats.interface import Layout
from scatterfit.data.order.alignment import list_file_ends
from scatterfit.data.order.plan import STREAM_COUNT, ReadPlan
from scatterfit.data.reader import MAX_CURSOR_SIZE, MIN_WHOLE_FILE_FRACTION
from scatterfit.data.row_order import FILE_ORDER, RowOrder
from scatterfit.data.schema import list_lookup_columns
from scatterfit.data.skew import Skew, assume_skew
from scatterfit.data.sources.content import READ_SIZE, WHOLE_FILE_SIZE
from scatterfit.preparation.join.spec import LabelJoin
from scatterfit.preparation.lookups.spec import LookupInput, can_sample_rows, select_exchanged
from scatterfit.protocol.inputs import Inputs

CRITEO_SECONDS_PER_BYTE = 0.7e-9
CSV_SECONDS_PER_BYTE = 1.0e-9
"""Without quotes. Rows in which every field is quoted take three times as long."""
JSON_SECONDS_PER_BYTE = 2.2e-9
ARROW_TEXT_SECONDS_PER_FIELD = 38e-9
"""In addition, for each value of delimited text that does not bypass Arrow."""
PARQUET_SECONDS_PER_FIELD = 4.5e-9
ARROW_PARQUET_SECONDS_PER_FIELD = 15e-9
"""In addition, for each value that does not bypass Arrow."""
DECOMPRESSION_SECONDS_PER_BYTE = 7e-9
"""Per stored byte."""
MIXING_SECONDS_PER_ROW = 150e-9
JOINED_SECONDS_PER_ROW = 50e-9
"""To apply the answers of the join."""
LOOKUP_SECONDS_PER_ROW = 40e-9
"""To hash a row's key and to search it, for each table."""
LOOKUP_SECONDS_PER_VALUE = 4e-9
TABLE_SECONDS_PER_BYTE = 5e-9
"""To download, decode and index a broadcast table, per decoded byte."""
TABLE_MEMORY_FACTOR = 1.8
"""While a table is loaded, its keys and one of its columns exist twice."""
RATE_SIZE = 8
"""The bytes of a sampled row's rate, for each head."""
MAX_DOWNLOAD_SIZE = 80 << 20
"""A row group with more bytes in the job's columns is streamed in buffers of less than this."""
EXPRESSION_SECONDS_PER_ROW = 100e-9
"""For the filter and for each derived column."""
EXPRESSION_IMPORT_SECONDS = 0.25
OPENING_SECONDS = 2e-3
"""To read the schema of a file and to create its parser."""
BLOCK_SECONDS = 4e-3
"""To open a cursor, with its parser and its threads, for a further block of a file."""
FILE_SECONDS = 4e-6
"""For a worker to decode a file's entry in the spec, and to plan its ranges."""
PARQUET_IMPORT_SECONDS = 0.4
"""To import pyarrow, read the first footers and fault in the decoder's memory."""


@dataclass(frozen=True)
class DatasetProfile:
    """Totals over a dataset. The default describes a missing holdout."""

    row_count: int = 0
    record_size: int = 0
    file_count: int = 0
    max_file_size: int = 0
    stored_bytes: int = 0
    read_bytes: float = 0.0
    """The stored bytes of the job's columns."""
    get_count: float = 0.0
    """The requests for one pass, without those of the tasks that start inside a file."""
    parse_seconds: float = 0.0
    unit_fraction: float = 0.0
    """The share of a compressed file or a row group, which a shard decodes from its start."""
    entry_get_count: int = 2
    """The requests of a task that starts inside a file."""
    stream_count: int = 1
    """The units that a shard reads side by side."""
    download_size: float = 0.0
    """The bytes that a stream downloads and releases together."""
    decoded_size: int = 0
    """See `Layout.decoded_size`."""
    window_size: int = 0
    """The part of `decoded_size` that fills only while a cursor is read."""
    uses_arrow: bool = False
    has_expressions: bool = False
    is_resident: bool = False
    download_count: int = 1
    """How often each byte of a file is downloaded."""
    file_ends: tuple[Fraction, ...] = field(default=(), compare=False)
    """Those with which the shards' blocks are aligned."""
    max_byte_ratio: float = 1.0
    """The stored bytes of an interval in the format with the largest rows, relative to the mean."""
    unsampled_bytes: int = 0
    """The size of all parsed rows, if `row_count` has only those that negative sampling keeps."""
    table_bytes: float = 0.0
    """The decoded lookup tables that a worker holds."""

    @property
    def start_seconds(self) -> float:
        """The CPU time that a worker spends before it reads the first row."""
        seconds = self.file_count * FILE_SECONDS + self.uses_arrow * PARQUET_IMPORT_SECONDS
        seconds += self.table_bytes * TABLE_SECONDS_PER_BYTE
        return seconds + self.has_expressions * EXPRESSION_IMPORT_SECONDS


@dataclass(frozen=True)
class InputProfile:
    summary: InputSummary
    skew: Skew
    train: DatasetProfile
    holdout: DatasetProfile
    order: RowOrder = FILE_ORDER
    is_restart_certain: bool = False
    join: LabelJoin | None = field(default=None, compare=False)
    holdout_skew: Skew | None = None
    """That of a separate holdout with lists, which may be longer than those of training rows."""
    join_fleets: dict[Hashable, list[Any]] = field(default_factory=dict, init=False, compare=False)
    """The cache of `fleets.list_join_fleets` and `fleets.list_lookup_fleets`."""
    tables: Mapping[str, LookupInput] = field(default_factory=dict, compare=False)
    samples_lookups: bool = False
    """Whether only the rows that negative sampling keeps are looked up in `exchanged_tables`."""

    @property
    def exchanged_tables(self) -> dict[str, LookupInput]:
        return select_exchanged(self.tables)


def profile_inputs(
    inputs: Inputs, needs_confirmation: Callable[[InputFile], bool] = lambda file: False
) -> InputProfile:
    """Describe `inputs` without reading them. The default skew is that of Criteo-like logs."""

    def create_profile(dataset: Dataset) -> DatasetProfile:
        is_confirmed = any(needs_confirmation(file) for file in dataset.files if file.size)
        return replace(profile_dataset(dataset), download_count=1 + is_confirmed)

    train = inputs.train
    holdout = create_profile(inputs.holdout) if inputs.holdout else DatasetProfile()
    skew = train.skew or assume_skew(train.summary)
    profile = replace(
        create_profile(train), table_bytes=sum_broadcast_bytes(inputs.lookups.values())
    )
    # The memory is planned from the training rounds, and must also suffice to open the holdout.
    if inputs.holdout:
        size = inputs.holdout.layout.decoded_size
        profile = replace(profile, decoded_size=max(profile.decoded_size, size))
    return InputProfile(
        train.summary,
        skew,
        profile,
        holdout,
        train.order,
        train.skips_training,
        inputs.join,
        holdout_skew=inputs.holdout.skew if inputs.holdout else None,
        tables=inputs.lookups,
        samples_lookups=can_sample_rows(train, select_exchanged(inputs.lookups)),
    )


def sum_broadcast_bytes(tables: Iterable[LookupInput]) -> int:
    return sum(table.decoded_size for table in tables if not table.is_exchanged)


def select_trained_rows(inputs: InputProfile, fraction: float) -> InputProfile:
    """Return `inputs` with the `fraction` of the training rows that negative sampling keeps.

    All rows are still downloaded and parsed.
    """
    if fraction >= 1:
        return inputs
    summary = inputs.summary
    train = replace(
        inputs.train,
        row_count=max(1, round(fraction * inputs.train.row_count)),
        record_size=inputs.train.record_size + RATE_SIZE * (len(summary.heads) or 1),
        unsampled_bytes=inputs.train.row_count * inputs.train.record_size,
    )
    positive_rate = min(1.0, summary.positive_rate / fraction)
    return replace(
        inputs, train=train, summary=msgspec.structs.replace(summary, positive_rate=positive_rate)
    )


def profile_dataset(dataset: Dataset) -> DatasetProfile:
    layout = dataset.layout
    order = dataset.order
    size = dataset.size
    expression_count = bool(dataset.config.filter) + len(dataset.config.derived)
    row_seconds = _estimate_row_seconds(dataset) + expression_count * EXPRESSION_SECONDS_PER_ROW
    row_seconds += order.is_mixed * MIXING_SECONDS_PER_ROW
    row_seconds += bool(dataset.config.row_id) * JOINED_SECONDS_PER_ROW
    for columns in list_lookup_columns(dataset.config, has_label=True).values():
        row_seconds += LOOKUP_SECONDS_PER_ROW + LOOKUP_SECONDS_PER_VALUE * len(columns)
    group_size = (not layout.is_streamed) * layout.unit_size * layout.read_fraction
    stream_count = 1
    opening_seconds = len(dataset.files) * OPENING_SECONDS
    get_count = sum(count_file_gets(layout, file.size) for file in dataset.files)
    if order.is_mixed and not dataset.is_resident:
        plan = ReadPlan(dataset, shard_count=1)
        stream_count = STREAM_COUNT if order.shuffles_blocks else plan.count_groups()
        if dataset.skips_training and not (order.shuffles_blocks or order.file_labels):
            stream_count *= 2  # The restart gives each label a stream.
        get_count = max(get_count, plan.count_blocks())
        opening_seconds += max(0, plan.count_blocks() - len(dataset.files)) * BLOCK_SECONDS
    return DatasetProfile(
        row_count=dataset.summary.row_count,
        record_size=dataset.parsed_row_size,
        file_count=len(dataset.files),
        max_file_size=max(file.size for file in dataset.files),
        stored_bytes=size,
        read_bytes=size * layout.read_fraction,
        get_count=get_count,
        parse_seconds=size / layout.row_size * row_seconds + opening_seconds,
        unit_fraction=min(1, layout.unit_size / size),
        entry_get_count=1 + layout.range_count,
        stream_count=stream_count,
        download_size=min(max(group_size, READ_SIZE), MAX_DOWNLOAD_SIZE),
        decoded_size=layout.decoded_size,
        window_size=layout.reading_size,
        uses_arrow=needs_arrow(layout.format, dataset.config, dataset.columns),
        has_expressions=expression_count > 0,
        is_resident=dataset.is_resident,
        file_ends=list_file_ends(dataset),
        max_byte_ratio=_compute_max_byte_ratio(dataset),
    )


def _compute_max_byte_ratio(dataset: Dataset) -> float:
    if not (scales := dataset.file_scales):
        return 1.0
    return sum(scale_file_sizes(dataset.files, scales)) / dataset.size / min(scales)


def count_file_gets(layout: Layout, file_size: int) -> int:
    """Parquet's footer takes a request, unless the file is read whole."""
    if file_size <= WHOLE_FILE_SIZE:
        return min(file_size, 1)
    if layout.format != "parquet":
        return math.ceil(file_size / READ_SIZE)
    if file_size <= MAX_CURSOR_SIZE and layout.read_fraction >= MIN_WHOLE_FILE_FRACTION:
        return 1
    span_size = max(layout.unit_size, READ_SIZE * (layout.range_count <= 1), 1)
    return 1 + layout.range_count * max(1, round(file_size / span_size))


def _estimate_row_seconds(dataset: Dataset) -> float:
    layout = dataset.layout
    value_count = dataset.summary.mean_hash_bucket_count
    plain_count = len(list_plain_names(dataset.config, dataset.columns, has_label=True))
    if layout.format == "parquet":
        arrow_seconds = ARROW_PARQUET_SECONDS_PER_FIELD * (value_count - plain_count)
        return PARQUET_SECONDS_PER_FIELD * value_count + arrow_seconds
    text_size = layout.row_size * layout.expansion
    seconds = (layout.expansion != 1) * DECOMPRESSION_SECONDS_PER_BYTE * layout.row_size
    if layout.format == "jsonl":
        return seconds + JSON_SECONDS_PER_BYTE * text_size
    if needs_arrow(layout.format, dataset.config, dataset.columns):
        seconds += ARROW_TEXT_SECONDS_PER_FIELD * (1 + value_count - plain_count)
    byte_seconds = CRITEO_SECONDS_PER_BYTE if layout.format == "criteo" else CSV_SECONDS_PER_BYTE
    return seconds + text_size * byte_seconds
