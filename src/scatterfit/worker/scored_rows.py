"""The rows of a scoring task. Imports no kernel."""

from collections.abc import Iterator
from itertools import chain

from scatterfit.core.input_files import FileSource
from scatterfit.core.rows import RowBatch
from scatterfit.data.dataset import Dataset
from scatterfit.data.reader import RangeReader
from scatterfit.protocol.scoring import ScoringSpec


class BatchWithColumns(RowBatch):
    """Its kept columns, which are observations, count toward the prefetch buffer."""

    @property
    def size(self) -> int:
        return super().size + sum(getattr(item, "nbytes", 0) for item in self.observations)


def iterate_scored_rows(
    scoring: ScoringSpec, dataset: Dataset, shard_index: int, source: FileSource
) -> Iterator[RowBatch]:
    """Yield all rows of a shard in input order, as `predict` reads them."""
    request = dataset.request._replace(is_prediction=True)
    reader = RangeReader(dataset.files, request, source, dataset.layout)
    ranges = scoring.list_ranges(dataset.files, shard_index)
    for batch in chain.from_iterable(reader.iterate_ranges(ranges, {})):
        yield BatchWithColumns(**vars(batch))
