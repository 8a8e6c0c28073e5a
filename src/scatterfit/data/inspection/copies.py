"""Finds holdout files whose rows are also training rows, from what inspection reads.

Equal rows alone prove nothing: with few distinct values, every holdout row is also a training row.
So each test requires an agreement that independent rows would not have by chance.
"""

from collections import defaultdict
from collections.abc import Callable, Hashable, Iterator, Sequence
from functools import cache
from itertools import compress
from typing import NamedTuple

import numpy as np
import xxhash
from numpy.typing import NDArray

from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import compute_field_hashes
from scatterfit.data.dataset import Dataset
from scatterfit.data.files.reading import map_ahead
from scatterfit.data.schema import HEADER_READ_SIZE

MIN_EVIDENCE_ROW_COUNT = 50
MIN_UNIQUE_FRACTION = 0.1
"""If this fraction of a sample's rows occurs exactly once in the other input, then independent
rows would have missed at least a quarter as many. The chance of no miss is below 1 in 100,000."""
COMPARED_BLOCK_SIZE = 256 << 10

Fingerprints = NDArray[np.uint64]
"""One 64-bit hash per row."""


class RowSample(NamedTuple):
    """Consecutive rows of one file."""

    file_name: str
    fingerprints: Fingerprints
    batches: Sequence[RowBatch]


def create_row_sample(file: InputFile, batches: Sequence[RowBatch]) -> RowSample:
    """Hash the label and the features of each row, which do not depend on the file's format."""
    fingerprints = [np.empty(0, np.uint64)]
    for batch in batches:
        hashes = compute_field_hashes(batch)
        multipliers = _create_multipliers(1 + hashes.shape[1])
        label_terms = batch.labels.view(np.uint32) * multipliers[:1]
        fingerprints.append(label_terms + np.einsum("ij,j->i", hashes, multipliers[1:]))
    return RowSample(file.name, np.concatenate(fingerprints), batches)


def find_copied_rows(train: Sequence[RowSample], holdout: Sequence[RowSample]) -> set[str]:
    """Return the names of the holdout files that have a sample in common with the training rows.

    A holdout sample may be part of the training samples, or a training sample part of the holdout.
    """
    names = {sample.file_name for sample in filter(_RowIndex(train).has_copy, holdout)}
    if copied_samples := list(filter(_RowIndex(holdout).has_copy, train)):
        copied_rows = _RowIndex(copied_samples)
        names |= {
            name
            for name, rows, _ in holdout
            if np.count_nonzero(copied_rows.count_occurrences(rows) == 1) >= MIN_EVIDENCE_ROW_COUNT
        }
    return names


def find_copied_bytes(train: Dataset, holdout: Dataset, source: FileSource) -> set[str]:
    """Return the names of holdout files with the size, start, middle and end of a training file."""

    def hash_blocks(file: InputFile, size: int, fractions: Sequence[float]) -> tuple[int, int]:
        size = min(size, file.size)
        starts = {int((file.size - size) * fraction) for fraction in fractions}
        blocks = (source.read_file(file, start, start + size) for start in sorted(starts))
        return file.size, xxhash.xxh3_128_intdigest(b"".join(blocks))

    train_files = list(train.files)
    holdout_files = list(_iterate_files_with_rows(holdout))
    key_functions: list[Callable[[InputFile], Hashable]] = [
        lambda file: file.size,
        lambda file: hash_blocks(file, HEADER_READ_SIZE, [0]),
        lambda file: hash_blocks(file, COMPARED_BLOCK_SIZE, [0, 0.5, 1]),
    ]
    # Each comparison reads more bytes than the previous one, of fewer files.
    for compute_key in key_functions:
        train_keys = list(map_ahead(compute_key, train_files))
        holdout_keys = list(map_ahead(compute_key, holdout_files))
        is_shared = set(train_keys).intersection(holdout_keys).__contains__
        train_files = list(compress(train_files, map(is_shared, train_keys)))
        holdout_files = list(compress(holdout_files, map(is_shared, holdout_keys)))
    return {file.name for file in holdout_files}


@cache
def _create_multipliers(count: int) -> NDArray[np.uint64]:
    return np.random.default_rng(0).integers(2**64, size=count, dtype=np.uint64)


def _iterate_files_with_rows(dataset: Dataset) -> Iterator[InputFile]:
    """Files without rows are often equal, and so are tiny ones."""
    for index, file in enumerate(dataset.files):
        schema = dataset.get_schema(index)
        if not schema.is_text:
            has_rows = sum(schema.row_group_sizes) >= MIN_EVIDENCE_ROW_COUNT
        else:
            has_rows = file.size > schema.header_size + HEADER_READ_SIZE
        if has_rows:
            yield file


class _RowIndex:
    """The sampled rows of one input."""

    def __init__(self, samples: Sequence[RowSample]) -> None:
        rows = [sample.fingerprints for sample in samples]
        self._values, self._counts = np.unique(np.concatenate(rows), return_counts=True)
        self._samples_by_prefix = defaultdict(list)
        for fingerprints in rows:
            self._samples_by_prefix[_get_prefix(fingerprints)].append(fingerprints)

    def has_copy(self, sample: RowSample) -> bool:
        """Return whether the rows of `sample` were taken from this input."""
        rows = sample.fingerprints
        return self._has_same_sequence(rows) or self._has_all_rows(rows)

    def _has_same_sequence(self, rows: Fingerprints) -> bool:
        """Equal order is evidence even for few distinct values, unless the rows hardly change."""
        for other in self._samples_by_prefix.get(_get_prefix(rows), ()):
            common = rows[: len(other)]
            if np.array_equal(common, other[: len(rows)]):
                return bool(np.count_nonzero(np.diff(common)) >= MIN_EVIDENCE_ROW_COUNT)
        return False

    def _has_all_rows(self, rows: Fingerprints) -> bool:
        """Return whether all rows occur, in any order, and enough of them are unique."""
        if not self.count_occurrences(rows[:MIN_EVIDENCE_ROW_COUNT]).all():
            return False
        values, counts = np.unique(rows, return_counts=True)
        occurrences = self.count_occurrences(values)
        unique_count = np.count_nonzero((occurrences == 1) & (counts == 1))
        min_count = max(MIN_EVIDENCE_ROW_COUNT, MIN_UNIQUE_FRACTION * len(rows))
        return bool(occurrences.all() and unique_count >= min_count)

    def count_occurrences(self, rows: Fingerprints) -> NDArray[np.intp]:
        """Return how often each of `rows` occurs in this input."""
        indices = np.searchsorted(self._values, rows) % len(self._values)
        return np.where(self._values[indices] == rows, self._counts[indices], 0)


def _get_prefix(rows: Fingerprints) -> bytes:
    return rows[:MIN_EVIDENCE_ROW_COUNT].tobytes()
