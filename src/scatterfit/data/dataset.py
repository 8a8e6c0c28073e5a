"""The frozen description of an input. Importing this module loads neither NumPy nor Numba."""

import math
from collections.abc import Sequence
from itertools import accumulate, pairwise
from typing import NamedTuple

import msgspec

from scatterfit.config.data import DataConfig
from scatterfit.core.input_files import InputFile
from scatterfit.core.rows import Columns, InputSummary, RowOptions
from scatterfit.data.features.columns import get_columns
from scatterfit.data.row_order import FILE_ORDER, RowOrder
from scatterfit.data.schema import Schema
from scatterfit.errors import InvalidInputError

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
        return get_columns(self.config, self.options)

    @property
    def parsed_row_size(self) -> int:
        """The mean bytes of a parsed row with its list values."""
        return self.columns.record_size + math.ceil(4 * self.summary.mean_list_value_count)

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
        size = self.summary.row_count * self.parsed_row_size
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


def skip_optional_staging(dataset: Dataset) -> Dataset:
    """Return `dataset` split by byte range, even if it is small, if all of it is plain text."""
    if any(schema.is_compressed or not schema.is_text for schema in dataset.schemas):
        return dataset
    return msgspec.structs.replace(dataset, staged_file_indices=())


def describe_files(files: Sequence[InputFile]) -> str:
    """Return the name of the first file and the number of others, for an error message."""
    if not files:
        return "no file was selected"
    return files[0].name + (f" and {len(files) - 1} more" if len(files) > 1 else "")


def create_empty_input_error(
    files: Sequence[InputFile], config: DataConfig, is_sampled: bool = False
) -> InvalidInputError:
    """Return the error for files of which `config` selects no row."""
    cause = "the input is empty (no rows)"
    if config.filter is not None:
        cause = "data.filter keeps no row" + " of those that were sampled" * is_sampled
    return InvalidInputError(f"{describe_files(files)}: {cause}")
