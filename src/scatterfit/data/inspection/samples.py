"""Short runs of consecutive rows, which inspection keeps as evidence about the order."""

from collections.abc import Sequence
from itertools import accumulate
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import compute_field_hashes, select_rows

RUN_ROW_COUNT = 128
MAX_RUN_COUNT = 128
"""The runs that are cut from the rows of one pass over the input."""


class Run(NamedTuple):
    """`RUN_ROW_COUNT` consecutive rows."""

    file_index: int
    position: float
    """From 0 to 1 in the input. The runs of one short sample have the same position."""
    labels: NDArray[np.float32]
    hashes: NDArray[np.uint32]
    """A column for each field of the feature spec, including the lists."""


class Samples(NamedTuple):
    """What inspection has seen of an input."""

    labels: NDArray[np.float32]
    """The labels of all sampled rows, in file order."""
    runs: list[Run]


class RunReservoir:
    """Keeps evenly spaced runs of a stream of unknown length, fewer than twice `run_count`."""

    def __init__(self, run_count: int) -> None:
        self._run_count = run_count
        self._runs: list[Run] = []
        self._stride = RUN_ROW_COUNT
        self._row_count = 0

    def add_rows(self, batch: RowBatch) -> None:
        """Accept the next rows. A run that would span two batches starts earlier."""
        row_count = batch.row_count
        while row_count >= RUN_ROW_COUNT:
            start = len(self._runs) * self._stride - self._row_count
            if start >= row_count:
                break
            start = min(max(start, 0), row_count - RUN_ROW_COUNT)
            self._runs.append(_copy_run(batch, slice(start, start + RUN_ROW_COUNT), 0, 0))
            if len(self._runs) == 2 * self._run_count:
                self._runs = self._runs[::2]
                self._stride *= 2
        self._row_count += row_count

    def list_runs(self, file_index: int, start: float, end: float) -> list[Run]:
        """Return the runs of a stream that lies between the positions `start` and `end`."""
        step = (end - start) / max(len(self._runs), 1)
        return [
            run._replace(file_index=file_index, position=start + index * step)
            for index, run in enumerate(self._runs)
        ]


def cut_runs(batch: RowBatch, run_count: int, file_index: int, position: float) -> list[Run]:
    """Return copies of up to `run_count` evenly spaced, disjoint runs of `batch`."""
    return [
        _copy_run(batch, rows, file_index, position)
        for rows in _space_runs(batch.row_count, run_count)
    ]


def sample_whole_input(batch: RowBatch, file_row_counts: Sequence[int]) -> Samples:
    """Sample `batch`, the rows of all files. The rows chosen do not depend on file boundaries."""
    file_ends = list(accumulate(file_row_counts))
    runs = []
    for rows in _space_runs(batch.row_count, MAX_RUN_COUNT):
        file_index = int(np.searchsorted(file_ends, rows.start, side="right"))
        position = rows.start / batch.row_count
        runs.append(_copy_run(batch, rows, file_index, position))
    return Samples(batch.labels, runs)


def select_evenly(item_count: int, max_count: int) -> list[int]:
    """Return up to `max_count` evenly spaced indices, which include the first and the last."""
    count = min(item_count, max_count)
    return [index * (item_count - 1) // max(count - 1, 1) for index in range(count)]


def _copy_run(batch: RowBatch, rows: slice, file_index: int, position: float) -> Run:
    run = select_rows(batch, rows)
    return Run(file_index, position, run.labels.copy(), compute_field_hashes(run).copy())


def _space_runs(row_count: int, max_count: int) -> list[slice]:
    indices = select_evenly(row_count // RUN_ROW_COUNT, max_count)
    return [slice(index * RUN_ROW_COUNT, (index + 1) * RUN_ROW_COUNT) for index in indices]
