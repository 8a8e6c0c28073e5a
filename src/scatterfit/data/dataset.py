"""The frozen description of an input. Importing this module loads neither NumPy nor Numba."""

from collections.abc import Callable, Iterable, Sequence
from itertools import accumulate, pairwise
from typing import TYPE_CHECKING, NamedTuple

import msgspec

from scatterfit.config.data import DataConfig
from scatterfit.core.rows import (
    DEFAULT_OPTIONS,
    InputFile,
    InputStorage,
    InputSummary,
    RowOptions,
)
from scatterfit.data.features.columns import Columns, get_columns
from scatterfit.data.order.row_order import FILE_ORDER, OrderRequest, RowOrder
from scatterfit.data.rereading import RecordingSource, retry_damaged_reads
from scatterfit.data.schema import Schema, check_skipped_row_count
from scatterfit.errors import InvalidInputError

if TYPE_CHECKING:
    from scatterfit.data.inspection.copies import RowSample

SMALL_INPUT_SIZE = 64 << 20
"""Up to this uncompressed size, an input is counted exactly and split by row index."""
HEADER_READ_SIZE = 4 << 10
"""Of a larger input, inspection first reads this much of every file."""
MAX_DIRECT_ROW_GROUP_SIZE = 20 << 20
"""A Parquet file with a row group of more parsed bytes is staged, because every shard that needs
some rows of a row group would download and decode all of it."""

MAX_RESIDENT_SIZE = 64 << 20
"""The parsed bytes up to which a small shuffled input is kept in each worker's memory."""


class StagingUnit(NamedTuple):
    """What cannot be divided among workers: a file, or one row group of a Parquet file."""

    file_index: int
    rows: slice
    size: int
    """The approximate number of stored bytes."""


class Dataset(msgspec.Struct, frozen=True, kw_only=True):
    """Input files in natural order, by period. `files` may be replaced by copies in that order."""

    files: tuple[InputFile, ...]
    config: DataConfig
    """The job's table, without paths."""
    options: RowOptions
    schemas: tuple[Schema, ...]
    """The distinct schemas."""
    schema_indices: tuple[int, ...]
    """For each file, an index into `schemas`."""
    summary: InputSummary
    staged_file_indices: tuple[int, ...]
    """The ascending indices of the files that are read through staged parts."""
    row_size: int
    """The estimated bytes of text per row. It weighs counted rows against plain text."""
    is_exact: bool
    """Whether every row was counted."""
    order: RowOrder = FILE_ORDER
    shuffle_seed: int | None = None
    """Set only in shuffled runs that were stored without `order`. They resume in their order."""

    @property
    def columns(self) -> Columns:
        """The feature columns of every row."""
        return Columns(self.summary.field_count, self.summary.numeric_count, self.options)

    @property
    def format(self) -> str:
        """The format of the largest file."""
        return self.get_schema(max(range(len(self.files)), key=lambda i: self.files[i].size)).format

    @property
    def needs_staging(self) -> bool:
        """Whether `stage_shard` must run for every shard before `build_input_index`."""
        return bool(self.staged_file_indices)

    @property
    def is_resident(self) -> bool:
        """Whether single rows are shuffled in memory. Blocks would be too small to download."""
        size = self.summary.row_count * self.columns.record_size
        return self.order.shuffles_blocks and self.is_exact and size <= MAX_RESIDENT_SIZE

    def get_schema(self, file_index: int) -> Schema:
        """Return the schema of a file."""
        return self.schemas[self.schema_indices[file_index]]

    def list_staging_units(self) -> list[StagingUnit]:
        """Return the work of the staging pass, in order."""
        units = []
        for index in self.staged_file_indices:
            size = self.files[index].size
            row_counts = self.get_schema(index).row_group_sizes
            if len(row_counts) <= 1:
                units.append(StagingUnit(index, slice(0, None), size))
                continue
            offsets = [0, *accumulate(row_counts)]
            units += (
                StagingUnit(index, slice(start, end), 1 + size * (end - start) // offsets[-1])
                for start, end in pairwise(offsets)
                if start < end
            )
        return units


def inspect_files(
    files: Sequence[InputFile],
    config: DataConfig,
    storage: InputStorage,
    options: RowOptions = DEFAULT_OPTIONS,
    order: RowOrder | OrderRequest = FILE_ORDER,
    observe_samples: "Callable[[Iterable[RowSample]], object]" = lambda samples: None,
) -> Dataset:
    """Describe `files`, reading all of a small input, and the headers and a sample of a large one.

    Raises `InvalidInputError` if there is no row, if a file lacks a column, or if more of the
    rows that it reads are malformed than the job tolerates. `observe_samples` receives the
    fingerprints of those rows.
    """
    from scatterfit.data.inspection.counts import Inspection
    from scatterfit.data.order.choice import OrderChoice, choose_order

    columns = get_columns(config, options)

    def inspect_rows(source: RecordingSource) -> tuple[Inspection, OrderChoice]:
        inspection = Inspection(files, config, columns, source, SMALL_INPUT_SIZE)
        counts = inspection.count_small_input() or inspection.estimate_large_input()
        if isinstance(order, OrderRequest):
            choice = choose_order(inspection, counts, order)
        else:
            choice = OrderChoice(order, range(len(files)), counts)
        if counts.skipped_row_count or choice.counts.skipped_row_count:
            source.confirm_reads()
        return inspection, choice

    may_skip_rows = config.max_skipped_row_count > 0
    inspection, choice = retry_damaged_reads(inspect_rows, storage, may_skip_rows)
    counts = choice.counts
    files = [files[index] for index in choice.file_indices]
    schemas = [inspection.schemas[index] for index in choice.file_indices]
    if inspection.is_exact:
        check_skipped_row_count(counts.skipped_row_count, config)
    if not counts.row_count:
        raise create_empty_input_error(files)
    observe_samples(sample for _, sample in sorted(inspection.row_samples.items()))

    def is_staged(schema: Schema) -> bool:
        row_group_size = max(schema.row_group_sizes, default=0) * columns.record_size
        max_size = 0 if choice.order.is_mixed else MAX_DIRECT_ROW_GROUP_SIZE
        is_sequential = schema.is_compressed or row_group_size > max_size
        return inspection.is_exact or is_sequential or choice.order.interleaves_labels

    indices = {schema: index for index, schema in enumerate(dict.fromkeys(schemas))}
    return Dataset(
        files=tuple(files),
        config=msgspec.structs.replace(config, train=(), holdout=()),
        options=options,
        schemas=tuple(indices),
        schema_indices=tuple(indices[schema] for schema in schemas),
        summary=InputSummary(
            field_count=columns.field_count,
            numeric_count=columns.numeric_count,
            row_count=counts.row_count,
            positive_rate=counts.label_sum / counts.row_count,
        ),
        staged_file_indices=tuple(
            index for index, schema in enumerate(schemas) if files[index].size and is_staged(schema)
        ),
        row_size=max(1, counts.text_size // counts.row_count),
        is_exact=inspection.is_exact,
        order=choice.order,
    )


def skip_optional_staging(dataset: Dataset) -> Dataset:
    """Return `dataset` split by byte range, even if it is small, if all of it is plain text."""
    if any(schema.is_compressed or schema.format == "parquet" for schema in dataset.schemas):
        return dataset
    return msgspec.structs.replace(dataset, staged_file_indices=())


def describe_files(files: Sequence[InputFile]) -> str:
    """Return the name of the first file and the number of others, for an error message."""
    if not files:
        return "no file was selected"
    return files[0].name + (f" and {len(files) - 1} more" if len(files) > 1 else "")


def create_empty_input_error(files: Sequence[InputFile]) -> InvalidInputError:
    """Return the error for files that contain no row."""
    return InvalidInputError(f"{describe_files(files)}: the input is empty (no rows)")
