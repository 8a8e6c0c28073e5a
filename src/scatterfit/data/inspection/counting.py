"""Counts all rows of an input for which that costs little more than a sample."""

from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from scatterfit.core.input_files import FileRange, FileSource
from scatterfit.core.rows import RowBatch
from scatterfit.data.dataset import Dataset
from scatterfit.data.inspection.label_scan import SCANNER_COUNT
from scatterfit.data.inspection.sortedness import BLOCK_ROW_COUNT, is_concentrated
from scatterfit.data.malformed_rows import check_skipped_row_count
from scatterfit.data.reader import RangeReader, list_whole_ranges
from scatterfit.data.sampling import sampler as sampling
from scatterfit.data.sources.content import FIRST_READ_SIZE
from scatterfit.data.sources.reading import map_ahead


class _Totals(NamedTuple):
    row_count: int
    skipped_row_count: int
    positive_count: int
    list_value_count: int
    weight_sum: float
    weighted_label_sum: float


def is_countable(dataset: Dataset) -> bool:
    """Return whether `count_rows` is affordable and needed."""
    read_size = dataset.size * dataset.layout.read_fraction + len(dataset.files) * FIRST_READ_SIZE
    size = max(read_size, dataset.summary.row_count * dataset.parsed_row_size)
    return not dataset.is_exact and size <= sampling.COUNTED_SIZE_RATIO * sampling.SMALL_INPUT_SIZE


def count_rows(dataset: Dataset, source: FileSource) -> tuple[Dataset, float]:
    """Return `dataset` with exact totals, and the share of the rarer label that is concentrated."""
    reader = RangeReader(dataset.files, dataset.request, source)

    def count_file(whole: FileRange) -> tuple[list[_Totals], list[int]]:
        """The list has the number of blocks with each number of positive rows."""
        totals = []
        block_counts = np.zeros(BLOCK_ROW_COUNT + 1, np.int64)
        is_positive = np.empty(0, np.bool_)
        for batch in reader.open_cursor(whole).read_rows(whole.start, whole.end):
            totals.append(_sum_batch(batch))
            is_positive = np.append(is_positive, batch.labels != 0)
            end = len(is_positive) // BLOCK_ROW_COUNT * BLOCK_ROW_COUNT
            positive_counts = is_positive[:end].reshape(-1, BLOCK_ROW_COUNT).sum(axis=1)
            block_counts += np.bincount(positive_counts, minlength=len(block_counts))
            is_positive = is_positive[end:]
        return totals, block_counts.tolist()

    wholes = [whole for whole in list_whole_ranges(dataset.files) if whole.size]
    results = list(map_ahead(count_file, wholes, dataset.layout.limit_concurrency(SCANNER_COUNT)))
    totals = _Totals(*map(sum, zip(*(t for parts, _ in results for t in parts), strict=True)))
    check_skipped_row_count(totals.skipped_row_count, dataset.config)
    summary = replace(
        dataset.summary,
        row_count=totals.row_count,
        positive_rate=totals.weighted_label_sum / (totals.weight_sum or 1),
        mean_list_value_count=totals.list_value_count / totals.row_count,
        mean_weight=totals.weight_sum / totals.row_count,
    )
    block_counts = np.sum([counts for _, counts in results], axis=0).tolist()
    return replace(dataset, summary=summary), _compute_concentrated_share(block_counts, totals)


def _sum_batch(batch: RowBatch) -> _Totals:
    """A cumulative sum has the same order of additions on every machine."""
    weights = np.ones(batch.row_count) if batch.weights is None else batch.weights.astype(float)
    return _Totals(
        batch.row_count,
        batch.skipped_row_count,
        int(np.count_nonzero(batch.labels)),
        batch.list_value_count,
        *(float(values.cumsum()[-1:].sum()) for values in (weights, weights * batch.labels)),
    )


def _compute_concentrated_share(block_counts: list[int], totals: _Totals) -> float:
    rarer_count = min(totals.positive_count, totals.row_count - totals.positive_count)
    if rarer_count < totals.positive_count:
        block_counts = block_counts[::-1]
    concentrated_count = sum(
        count * block_count
        for count, block_count in enumerate(block_counts)
        if is_concentrated(count, BLOCK_ROW_COUNT, rarer_count / totals.row_count)
    )
    return concentrated_count / max(rarer_count, 1)
