"""Divides the rows among the sources and their blocks. Imports no kernel.

A *block* is an interval of a dataset's stored bytes, for which the exchange stores a subset of each
table. The blocks follow from the listing alone, so they serve every schedule and order of the rows.
"""

from bisect import bisect_right
from collections.abc import Iterator, Sequence
from itertools import accumulate
from typing import NamedTuple

from scatterfit.core.input_files import FileRange, InputFile
from scatterfit.data.dataset import Dataset, scale_file_sizes


class Block(NamedTuple):
    source_index: int
    block_index: int
    """Among the blocks that the source has of all datasets."""


class BlockOrigin(NamedTuple):
    """The first observation of a batch of rows in the exchange."""

    dataset_index: int
    block_index: int


class _DatasetBlocks:
    def __init__(self, dataset: Dataset, count: int) -> None:
        self._scales = dataset.file_scales or (1,) * len(dataset.files)
        self._offsets = [0, *accumulate(scale_file_sizes(dataset.files, dataset.file_scales))]
        self._bounds = [index * self._offsets[-1] // count for index in range(count + 1)]

    def _locate_bound(self, index: int, file_index: int) -> int:
        """Return the first offset of a file that is at or after the start of block `index`."""
        start, end = self._offsets[file_index : file_index + 2]
        return -(-(min(max(self._bounds[index], start), end) - start) // self._scales[file_index])

    def list_ranges(self, index: int) -> list[FileRange]:
        first, last = (bisect_right(self._offsets, b) - 1 for b in self._bounds[index : index + 2])
        ranges = (
            FileRange(file, self._locate_bound(index, file), self._locate_bound(index + 1, file))
            for file in range(first, min(last + 1, len(self._scales)))
        )
        return [file_range for file_range in ranges if file_range.size]

    def split_range(self, file_index: int, offsets: range) -> Iterator[tuple[int, range]]:
        start = offsets.start
        while start < offsets.stop:
            position = self._offsets[file_index] + start * self._scales[file_index]
            index = bisect_right(self._bounds, position) - 1
            end = min(offsets.stop, self._locate_bound(index + 1, file_index))
            yield index, range(start, end)
            start = end


class BlockPlan:
    """Each source has an equal share of each dataset, in `block_counts` blocks."""

    def __init__(
        self, datasets: Sequence[Dataset], source_count: int, block_counts: Sequence[int]
    ) -> None:
        self._block_counts = block_counts
        self._first_indices = [0, *accumulate(block_counts)]
        self._datasets = [
            _DatasetBlocks(dataset, source_count * count)
            for dataset, count in zip(datasets, block_counts, strict=True)
        ]
        # With ranges of time, one file can be in both datasets, and its offsets then differ.
        self._file_indices = {
            (file.name, file.excluded_intervals): (dataset_index, file_index)
            for dataset_index, dataset in enumerate(datasets)
            for file_index, file in enumerate(dataset.files)
        }

    def list_ranges(
        self, source_index: int, dataset_index: int
    ) -> list[tuple[BlockOrigin, FileRange]]:
        """Return what a source reads of one dataset."""
        count = self._block_counts[dataset_index]
        return [
            (BlockOrigin(dataset_index, self._first_indices[dataset_index] + index), file_range)
            for index in range(count)
            for file_range in self._datasets[dataset_index].list_ranges(
                source_index * count + index
            )
        ]

    def split_range(self, file: InputFile, offsets: range) -> list[tuple[Block, range]]:
        """Return the parts of `offsets` in a file of the datasets, each with its block."""
        dataset_index, file_index = self._file_indices[file.name, file.excluded_intervals]
        count = self._block_counts[dataset_index]
        offsets = range(offsets.start, min(offsets.stop, file.size))
        return [
            (Block(index // count, self._first_indices[dataset_index] + index % count), part)
            for index, part in self._datasets[dataset_index].split_range(file_index, offsets)
        ]
