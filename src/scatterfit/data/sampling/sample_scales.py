"""How many rows of the input each sampled row stands for."""

import math
import statistics
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from scatterfit.core.rows import RowBatch
from scatterfit.data.formats.interface import Layout
from scatterfit.data.sampling.sample_units import Unit

MAX_HEAD_DEVIATION = 0.25
"""Beyond noise, the heads' share of kept rows or of positive rows may differ by this fraction."""
MAX_Z_SCORE = 3


class RowSample(NamedTuple):
    """Consecutive rows of one file."""

    file_index: int
    position: float
    """From 0 to 1 in the input."""
    scale: float
    """The rows of the input that each of these stands for."""
    rows: RowBatch
    stored_size: int
    is_probe: bool
    """Whether it was chosen for its position, such as the input's end, instead of at random."""

    @property
    def decoded_row_count(self) -> int:
        """The number of rows before the filter."""
        return self.rows.row_count + self.rows.excluded_row_count + self.rows.skipped_row_count


def exclude_probes(samples: Sequence[RowSample]) -> list[RowSample]:
    """Return the samples whose rows can be pooled without their scales."""
    drawn = [sample for sample in samples if not sample.is_probe]
    drawn_count = math.fsum(sample.scale * sample.rows.row_count for sample in drawn)
    row_count = math.fsum(sample.scale * sample.rows.row_count for sample in samples)
    return drawn if 2 * drawn_count > row_count else list(samples)  # A filter may keep only probes.


def are_heads_typical(units: Sequence[Unit], samples: Sequence[list[RowSample]]) -> bool:
    """Return whether the filter and the label treat the heads of deep units like their rest."""
    observed = np.zeros(2)
    expected = np.zeros(2)
    for unit, parts in zip(units, samples, strict=True):
        head, *others = parts
        if unit.is_deep and (row_count := sum(other.decoded_row_count for other in others)):
            counts = np.array(
                [[len(s.rows.labels), np.count_nonzero(s.rows.labels)] for s in parts]
            )
            observed += counts[0]
            expected += np.sum(counts[1:], axis=0) * head.decoded_row_count / row_count
    tolerances = MAX_Z_SCORE * np.sqrt(expected) + MAX_HEAD_DEVIATION * expected
    return bool((abs(observed - expected) <= tolerances).all() and (observed[0] or not expected[0]))


def scale_samples(
    units: Sequence[Unit], samples: Sequence[list[RowSample]]
) -> list[list[RowSample]]:
    """Return the samples of each unit with their scale."""
    pairs = zip(units, samples, strict=True)
    deep_samples = [parts for unit, parts in pairs if unit.is_deep and unit.layout.expansion != 1]
    result = []
    for unit, parts in zip(units, samples, strict=True):
        has_draws = not all(part.is_probe for part in parts)
        size = sum(part.stored_size for part in parts if not (has_draws and part.is_probe))
        probe_size = sum(part.stored_size for part in parts) - size
        scale = max(1, (unit.represented_size - probe_size) / size)
        if unit.is_head and unit.layout.expansion != 1:
            scale *= _estimate_density_growth(parts, deep_samples)
        result.append([p._replace(scale=1 if has_draws and p.is_probe else scale) for p in parts])
    return result


def average_layouts(typical: Layout, units: list[Unit], samples: list[list[RowSample]]) -> Layout:
    """Return the means over all stored bytes, to which the costs of reading are proportional."""
    size = math.fsum(unit.represented_size for unit in units)
    unit_size = math.fsum(unit.represented_size * unit.layout.unit_size for unit in units) / size
    row_counts = [math.fsum(s.scale * s.decoded_row_count for s in parts) for parts in samples]
    if not any(row_counts):
        return typical
    text_sizes = (
        count * unit.layout.row_size * unit.layout.expansion
        for unit, count in zip(units, row_counts, strict=True)
    )
    return replace(
        typical,
        unit_size=round(unit_size),
        row_size=size / math.fsum(row_counts),
        expansion=math.fsum(text_sizes) / size if typical.expansion != 1 else 1,
    )


def _estimate_density_growth(head: list[RowSample], deep_samples: list[list[RowSample]]) -> float:
    """A compressed file's head has fewer rows per byte than its rest. Similar deep units show by
    which factor."""
    density = _compute_density(head[:1])
    estimates = [
        density * _compute_density(parts) / _compute_density(parts[:1])
        for parts in deep_samples
        if density / 2 < _compute_density(parts[:1]) < 2 * density
    ]
    return statistics.median(estimates) / _compute_density(head) if estimates else 1


def _compute_density(samples: Sequence[RowSample]) -> float:
    return sum(s.decoded_row_count for s in samples) / sum(s.stored_size for s in samples)
