"""Finds partitions with the same rows, which interleaving puts side by side."""

import math

from scatterfit.core.input_files import FileRange, FileSource
from scatterfit.data.batches import collect_batches
from scatterfit.data.dataset import Dataset
from scatterfit.data.features.columns import get_features
from scatterfit.data.inspection.repeats import count_repeats, identify_copies
from scatterfit.data.sampling.sample_reads import UnitRead, read_parts
from scatterfit.data.sampling.sampler import ROW_GROUP_CONCURRENCY

PARTITION_COUNT = 16
HEAD_ROW_COUNT = 4096
"""Above `MAX_FEW_VALUE_COUNT`, so that copies of this many rows do not count as few values."""
MIN_COPY_COUNT = 3
"""A pilot round is known to tolerate 4 copies of each row."""


def has_partition_copies(train: Dataset, source: FileSource) -> bool:
    """Return whether the first rows of a large input's partitions are mostly copies."""
    if train.is_exact:
        return False
    head_size = math.ceil(HEAD_ROW_COUNT * train.layout.row_size)
    heads: dict[int, FileRange] = {}
    for index, group in enumerate(train.order.file_groups):
        if size := train.files[index].size:
            heads.setdefault(group, FileRange(index, 0, min(size, head_size)))
    if len(heads) < MIN_COPY_COUNT:
        return False
    reads = [UnitRead([(head, False)]) for head in heads.values()][:PARTITION_COUNT]
    concurrency = train.layout.limit_concurrency(ROW_GROUP_CONCURRENCY)
    samples = read_parts(train.files, source, train.request, reads, concurrency)
    rows = collect_batches([sample.rows for (sample,) in samples], train.columns)
    if not rows.row_count or (hashes := identify_copies(rows, get_features(train.config))) is None:
        return False
    return rows.row_count >= MIN_COPY_COUNT * (rows.row_count - count_repeats(hashes))
