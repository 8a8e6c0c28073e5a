"""A version that one process holds as slices, without a replica."""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

from numpy.typing import NDArray

from scatterfit.core.buffers import Buffer
from scatterfit.core.intercept import InterceptFit
from scatterfit.core.model import WorkingSet
from scatterfit.core.rows import RowBatch
from scatterfit.kernels.arrays import Floats
from scatterfit.models.embeddings.table_model import TableModel


@dataclass(frozen=True)
class SlicedVersion:
    model: TableModel
    slices: Sequence[Buffer]
    """The `SliceState.parameters` of each slice. Only `create_working_set` accepts none, which
    stands for version 0."""
    intercept: InterceptFit | None = None

    def create_working_set(self, batches: Iterable[RowBatch]) -> WorkingSet:
        requests = self.model.split_by_slice(self.model.list_keys(batches))
        responses = [
            self.model.gather_rows(index, self.slices[index] if self.slices else None, [request])[0]
            for index, request in enumerate(requests)
        ]
        return self.model.create_working_set(responses)

    def compute_digest(self) -> str:
        summaries = [self.model.summarize_slice(*item) for item in enumerate(self.slices)]
        return self.model.compute_digest(summaries, self.intercept)

    def export_tensors(self) -> dict[str, NDArray[Any]]:
        """Return all exported tensors but the table."""
        return self.model.export_small_tensors(self.slices, self.intercept)

    def export_rows(self) -> Iterator[Floats]:
        """Yield the exported table in blocks."""
        for index, parameters in enumerate(self.slices):
            yield from (rows for _, rows in self.model.export_rows(index, parameters))
