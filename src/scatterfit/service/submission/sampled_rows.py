"""Looks for a chain's sampled rows in listed files. See journal/chain-record.md.

Below the limit of two `HashSample`s, both have all their rows, so the shared ones are exact.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Mapping, Sequence
from itertools import accumulate
from typing import NamedTuple

from scatterfit.core.input_files import InputFile
from scatterfit.core.row_counts import CHECKSUM_MODULUS, HashSample, RowCount, merge_samples

MIN_SHARED_COUNT = 8
"""Fewer equal rows may be chance, and so may the absence of fewer expected ones."""
MAX_DUPLICATE_SHARE = 0.02
"""If more rows of one sample are equal, so are those of independent logs."""
MAX_PROBE_SIZE = 1 << 30
"""Of larger candidates, the rest is read only if these bytes suggest a copy."""

FileSamples = Mapping[int, Mapping[int, HashSample]]
"""By file index and day."""


class Overlap(NamedTuple):
    """The distinct hashes below the limits of a trained sample and a listed one."""

    shared_count: int
    trained_count: int
    listed_count: int
    sampling_rate: float
    identifies_rows: bool
    """Whether an equal hash means a copy, because neither sample has many duplicates."""

    def is_copy(self, min_count: int = MIN_SHARED_COUNT) -> bool:
        """Return whether most rows of one side are among those of the other."""
        smaller_count = min(self.trained_count, self.listed_count)
        return self.identifies_rows and self.shared_count >= max(min_count, smaller_count / 2)

    def has_trained_rows(self) -> bool:
        """Return whether the listed rows have more trained ones than chance explains."""
        min_count = 1 if self.sampling_rate == 1 else max(1, self.listed_count / 4)
        return self.identifies_rows and self.shared_count >= min_count

    def excludes_rows(self, row_count: int) -> bool:
        """Return whether the listed rows cannot be that many of the trained ones."""
        is_sampled = self.sampling_rate == 1 or row_count * self.sampling_rate >= MIN_SHARED_COUNT
        return is_sampled and not self.shared_count


def measure_overlap(trained: HashSample, listed: HashSample) -> Overlap:
    limit = min(trained.limit, listed.limit)
    first, second = ({h for h in sample.hashes if h <= limit} for sample in (trained, listed))
    identifies_rows = _has_distinct_rows(trained) and _has_distinct_rows(listed)
    rate = limit / CHECKSUM_MODULUS
    return Overlap(len(first & second), len(first), len(second), rate, identifies_rows)


def find_sampled_copies(
    trained: Mapping[int, HashSample],
    files: Sequence[InputFile],
    counts: Mapping[int, Mapping[int, RowCount]],
    sample_files: Callable[[Collection[int]], FileSamples],
) -> set[int]:
    """Return the files that have copies of `trained` rows, given their `counts` by hour.

    Only the days on which the files have enough rows for that evidence cause a read.
    """
    row_counts: dict[int, int] = defaultdict(int)
    for hours in counts.values():
        for hour, count in hours.items():
            row_counts[hour // 24] += count.row_count
    trained = {
        day: sample
        for day, sample in trained.items()
        if _has_distinct_rows(sample)
        and 2 * row_counts[day] * sample.limit >= MIN_SHARED_COUNT * CHECKSUM_MODULUS
    }
    indices = [i for i, hours in counts.items() if any(hour // 24 in trained for hour in hours)]
    offsets = accumulate((files[index].size for index in indices), initial=0)
    probed = [i for i, offset in zip(indices, offsets, strict=False) if offset < MAX_PROBE_SIZE]
    samples = sample_files(probed)
    if len(probed) < len(indices) and select_copies(trained, samples, 1):
        samples = {**samples, **sample_files(indices[len(probed) :])}
    return select_copies(trained, samples)


def select_copies(
    trained: Mapping[int, HashSample], samples: FileSamples, min_count: int = MIN_SHARED_COUNT
) -> set[int]:
    """Return the files that copy a day alone, or together unless their sampled rows are new."""
    indices = set()
    for day, sample in trained.items():
        parts = {index: days[day] for index, days in samples.items() if day in days}
        if not parts:
            continue
        total = merge_samples({day: part} for part in parts.values())[day]
        is_copied = measure_overlap(sample, total).is_copy(min_count)
        for index, part in parts.items():
            overlap = measure_overlap(sample, part)
            may_be_part = overlap.shared_count or not overlap.listed_count
            if overlap.is_copy(min_count) or (is_copied and may_be_part):
                indices.add(index)
    return indices


def _has_distinct_rows(sample: HashSample) -> bool:
    return len(set(sample.hashes)) >= (1 - MAX_DUPLICATE_SHARE) * len(sample.hashes)
