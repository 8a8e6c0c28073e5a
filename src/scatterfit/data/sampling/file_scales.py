"""Estimates `Dataset.file_scales` for an input whose formats differ in their bytes per row.

See journal/bugs/uncompacted-day-worsens-model.md.
"""

import re
import statistics
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence

from scatterfit.core.input_files import InputFile
from scatterfit.data.formats.interface import Layout
from scatterfit.data.sampling.sample_units import draw_positions
from scatterfit.data.sampling.strata import sum_by_key

MAX_SUFFIX_COUNT = 16
"""More distinct suffixes are not names of formats."""
DRAWS_PER_SUFFIX = 4
MIN_DENSITY_RATIO = 2
MIN_SHARE_DIFFERENCE = 1 / 32
"""Scales apply only if some format's shares of the rows and of the bytes differ by this much."""
BYTE_WEIGHT = 1 / 8
"""The share of the positions that follows the bytes. No task reads over 8 times the mean bytes."""
MEAN_SCALE = 256

_SUFFIX = re.compile(r"(\.(csv|tsv|jsonl?|ndjson))?(\.[a-z]+[24]?)?$")

DescribeFiles = Callable[[Iterable[int]], Mapping[int, Layout]]


def estimate_file_scales(
    files: Sequence[InputFile], describe_files: DescribeFiles
) -> tuple[int, ...]:
    """Return each file's positions per stored byte, or () if the bytes represent the rows.

    A suffix only groups the files. The content of a few in each group gives their format.
    """
    suffix_groups = defaultdict[str, list[int]](list)
    for index, file in enumerate(files):
        if file.size:
            suffix_groups[_get_suffix(file)].append(index)
    if not 1 < len(suffix_groups) <= MAX_SUFFIX_COUNT:
        return ()
    format_ranks: dict[tuple[str, bool], int] = {}
    file_ranks = [0] * len(files)
    row_counts = [0.0] * len(files)
    for indices in suffix_groups.values():
        positions = draw_positions([files[index].size for index in indices], DRAWS_PER_SUFFIX)
        drawn_indices = [indices[index] for index, _ in positions]
        layouts = list(map(describe_files(drawn_indices).__getitem__, drawn_indices))
        density = statistics.fmean(1 / layout.row_size for layout in layouts)
        format_key = statistics.mode((layout.format, layout.expansion != 1) for layout in layouts)
        for index in indices:
            file_ranks[index] = format_ranks.setdefault(format_key, len(format_ranks))
            row_counts[index] = density * files[index].size
    byte_shares = _compute_shares(file_ranks, [file.size for file in files])
    row_shares = _compute_shares(file_ranks, row_counts)
    densities = {rank: row_shares[rank] / share for rank, share in byte_shares.items()}
    if max(densities.values()) < MIN_DENSITY_RATIO * min(densities.values()) or all(
        abs(row_shares[rank] - share) < MIN_SHARE_DIFFERENCE for rank, share in byte_shares.items()
    ):
        return ()
    scales = {
        rank: round(MEAN_SCALE * (BYTE_WEIGHT + (1 - BYTE_WEIGHT) * density))
        for rank, density in densities.items()
    }
    return tuple(scales[rank] for rank in file_ranks)


def _get_suffix(file: InputFile) -> str:
    """Return the end of the file's name that may name its format and its compression."""
    match = _SUFFIX.search(file.name.partition("#/")[0][-32:].lower())
    return match[0] if match else ""


def _compute_shares(keys: Sequence[int], values: Sequence[float]) -> dict[int, float]:
    totals = sum_by_key(keys, values)
    return {key: total / sum(totals.values()) for key, total in totals.items()}
