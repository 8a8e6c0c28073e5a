"""Measures how many distinct keys the training rows have, from which the exchange is planned."""

from collections.abc import Mapping

import numpy as np
from msgspec.structs import replace

from scatterfit.core.input_files import FileRange, FileSource
from scatterfit.data.dataset import Dataset
from scatterfit.data.lookups.keys import HIGH
from scatterfit.data.reader import RangeReader
from scatterfit.data.sampling.sampler import Sampler
from scatterfit.preparation.lookups.row_selection import create_selection
from scatterfit.preparation.lookups.spec import Demand, LookupInput, can_sample_rows

SAMPLE_ROW_COUNT = 1_000_000
"""Only the keys are decoded. The more rows, the less the planner has to extrapolate."""


def measure_demands(
    train: Dataset, tables: Mapping[str, LookupInput], source: FileSource
) -> dict[str, Demand]:
    """Return the demand for each of the exchanged `tables`."""
    request = create_selection(train, tables, is_sampled=False).request
    sampler = Sampler(train.files, source, effort=0.25)
    samples = sampler.read_samples(request, needs_rows=False)
    if not sampler.is_exact:
        samples = sampler.read_longer_samples(request, SAMPLE_ROW_COUNT, are_units_sorted=False)
    arrays = [sample.rows.lookup_keys for sample in samples if sample.rows.lookup_keys is not None]
    keys = np.concatenate([np.empty((0, len(tables), 3), np.int64), *arrays])

    indices = sorted(range(len(train.files)), key=lambda index: train.files[index].size)
    request = create_selection(train, tables, can_sample_rows(train, tables)).request
    reader = RangeReader(train.files, request, source)
    typical = reader.open_cursor(FileRange(indices[len(indices) // 2], 0, 0)).describe_layout()
    columns = {"read_fraction": typical.read_fraction, "range_count": typical.range_count}
    layout = replace(train.layout, **columns)

    demands = {}
    for index, name in enumerate(tables):
        words = keys[:, index, HIGH]
        counts = np.unique(words[words > 0], return_counts=True)[1]
        demands[name] = Demand(
            row_count=len(words),
            distinct_count=len(counts),
            singleton_count=int(np.count_nonzero(counts == 1)),
            key_layout=layout,
        )
    return demands
