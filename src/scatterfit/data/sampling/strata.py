"""Chooses the files that a sample of a large input covers, from the listing alone."""

from collections import defaultdict
from collections.abc import Collection, Sequence

from scatterfit.core.input_files import InputFile
from scatterfit.data.order.paths import list_partition_values


def number_partitions(files: Sequence[InputFile], max_count: int) -> list[int]:
    """Return each file's partition. Keys with many values are ignored beyond `max_count`."""
    partitions = list_partition_values([file.name for file in files])
    numbers = [0] * len(files)
    for values in sorted(partitions.values(), key=lambda values: len(set(values))):
        pairs = list(zip(numbers, values, strict=True))
        refined = {pair: number for number, pair in enumerate(dict.fromkeys(pairs))}
        if len(refined) <= max_count:
            numbers = [refined[pair] for pair in pairs]
    return numbers


def refine_strata(strata: Sequence[int], file_scales: Sequence[int]) -> Sequence[int]:
    """Return strata in which all files have one scale, so that any of their bytes are alike."""
    if not file_scales:
        return strata
    numbers: dict[tuple[int, int], int] = {}
    return [numbers.setdefault(key, len(numbers)) for key in zip(strata, file_scales, strict=True)]


def choose_probed_files(
    files: Sequence[InputFile], strata: Sequence[int], drawn_indices: Collection[int], count: int
) -> list[int]:
    """Return the files that draws by size have missed, although they can decide the model.

    These are the largest file of each stratum without a draw, and the `count` smallest and last
    files, which is where late clicks are.
    """
    indices = [index for index, file in enumerate(files) if file.size]
    by_size = sorted(indices, key=lambda index: files[index].size)
    largest = {strata[index]: index for index in by_size}
    missed_strata = set(largest) - {strata[index] for index in drawn_indices}
    chosen = {*map(largest.__getitem__, missed_strata), *by_size[:count], *indices[::-1][:count]}
    return sorted(chosen.difference(drawn_indices))


def sum_by_key(keys: Sequence[int], values: Sequence[float]) -> defaultdict[int, float]:
    """Return the total of `values` for each of their `keys`."""
    totals = defaultdict[int, float](float)
    for key, value in zip(keys, values, strict=True):
        totals[key] += value
    return totals
