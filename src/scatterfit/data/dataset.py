"""The frozen description of an input. Importing this module loads neither NumPy nor Numba."""

import math
from collections.abc import Sequence

import msgspec

from scatterfit.config.data import DataConfig
from scatterfit.core.input_files import FileRange, InputFile
from scatterfit.core.rows import Columns, InputSummary, RowOptions
from scatterfit.data.features.columns import get_columns
from scatterfit.data.formats.interface import Layout, RowRequest
from scatterfit.data.row_order import FILE_ORDER, LabelCounting, RowOrder
from scatterfit.data.skew import Skew
from scatterfit.errors import InvalidInputError


class Dataset(msgspec.Struct, frozen=True, kw_only=True):
    """Input files in natural order. `files` may be replaced by copies in that order."""

    files: tuple[InputFile, ...]
    config: DataConfig
    """The job's table, without paths."""
    options: RowOptions
    summary: InputSummary
    is_exact: bool
    """Whether every row was counted."""
    is_resident: bool = False
    """Whether each reader decodes all rows once, and divides and mixes them by row index."""
    layout: Layout = Layout()
    """That of a typical file."""
    order: RowOrder = FILE_ORDER
    skew: Skew | None = None
    label_counting: LabelCounting | None = None
    """None if `summary` and `order` are final."""
    has_row_keys: bool = False
    """Whether the ids of the training rows are compared with those of a separate holdout."""
    has_times: bool = False
    time_field_index: int | None = None
    """Like `has_times`, see `Columns`."""
    has_row_counts: bool = False
    """Whether the tasks report `RowCounts`, which only the record of a chain needs."""
    file_scales: tuple[int, ...] = ()
    """For each file, its positions per stored byte, so that equal intervals of mixed formats have
    about equally many rows. Empty if each byte is one position."""

    @property
    def columns(self) -> Columns:
        """The feature columns of every row."""
        columns = get_columns(self.config, self.options)
        return columns._replace(
            has_times=self.has_times,
            time_field_index=self.time_field_index,
            has_row_keys=self.has_row_keys,
        )

    @property
    def request(self) -> RowRequest:
        """What the reader decodes from each file."""
        return RowRequest(self.config, self.columns)

    @property
    def skips_training(self) -> bool:
        """Whether the tasks only count the labels, after which the training restarts."""
        return self.label_counting is not None and self.label_counting.skips_training

    @property
    def size(self) -> int:
        """The stored bytes of all files."""
        return sum(file.size for file in self.files)

    @property
    def parsed_row_size(self) -> int:
        """The mean bytes of a parsed row with its list values."""
        return self.columns.record_size + math.ceil(4 * self.summary.mean_list_value_count)


def scale_range_size(file_range: FileRange, file_scales: Sequence[int]) -> int:
    """Return the number of positions of `file_range`. See `Dataset.file_scales`."""
    return file_range.size * (file_scales[file_range.file_index] if file_scales else 1)


def scale_file_sizes(files: Sequence[InputFile], file_scales: Sequence[int]) -> list[int]:
    """Return the number of positions of each file. See `Dataset.file_scales`."""
    scales = file_scales or [1] * len(files)
    return [file.size * scale for file, scale in zip(files, scales, strict=True)]


def describe_files(files: Sequence[InputFile]) -> str:
    """Return the name of the first file and the number of others, for an error message."""
    if not files:
        return "no file was selected"
    return files[0].name + (f" and {len(files) - 1} more" if len(files) > 1 else "")


def name_row_selection(files: Sequence[InputFile], config: DataConfig) -> str:
    """Return what an error message calls the settings that drop rows of `files`, or ""."""
    names = ["data.filter"] * (config.filter is not None)
    names += ["the range of data.time"] * any(file.excluded_intervals for file in files)
    names += ["the closed windows of data.events"] * bool(config.events)
    return " with ".join(names)


def create_empty_input_error(files: Sequence[InputFile], config: DataConfig) -> InvalidInputError:
    """Return the error for files of which `config` selects no row."""
    cause = "the input is empty (no rows)"
    if selection := name_row_selection(files, config):
        cause = f"{selection} keeps no row"
    return InvalidInputError(f"{describe_files(files)}: {cause}")
