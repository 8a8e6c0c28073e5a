"""Corrects a dataset's layout for the columns that its training tasks read."""

from msgspec.structs import replace

from scatterfit.core.input_files import FileRange, FileSource
from scatterfit.data.dataset import Dataset
from scatterfit.data.reader import RangeReader


def describe_training_columns(train: Dataset, source: FileSource) -> Dataset:
    """Return `train` with the `read_fraction` and the `range_count` of its own request.

    The samples include `data.row_id`, which can be half of a Parquet file. Most jobs read it only
    in the join, and with the samples' layout, their tasks would download small files whole.
    """
    if train.config.row_id is None or train.layout.format != "parquet" or train.is_resident:
        return train
    indices = sorted(range(len(train.files)), key=lambda index: train.files[index].size)
    file_range = FileRange(indices[len(indices) // 2], 0, 0)
    reader = RangeReader(train.files, train.request, source, train.layout)
    layout = reader.open_cursor(file_range).describe_layout()
    if layout.format != "parquet" or layout.read_fraction >= train.layout.read_fraction:
        return train
    changes = {"read_fraction": layout.read_fraction, "range_count": layout.range_count}
    return replace(train, layout=replace(train.layout, **changes))
