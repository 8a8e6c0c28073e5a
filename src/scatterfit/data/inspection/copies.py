"""The rows that inspection has read."""

from collections.abc import Sequence
from typing import NamedTuple

from scatterfit.core.input_files import InputFile
from scatterfit.core.rows import RowBatch


class RowSample(NamedTuple):
    """Consecutive rows of one file."""

    file_name: str
    batches: Sequence[RowBatch]


def create_row_sample(file: InputFile, batches: Sequence[RowBatch]) -> RowSample:
    return RowSample(file.name, batches)
