"""The least time in which the workers' cores and links could run the job. No product code runs."""

import multiprocessing
import os
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

import numba
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks.timeline.logs import LogSizes
from scatterfit.config.platform import WORKER_BYTES_PER_SECOND

MEASURED_SECONDS = 1.0
ROW_WIDTH = 16
"""A table row has 8 float32 parameters and as many accumulators, which is one cache line."""
LAYER_WIDTHS = (20 * 8, 64, 32, 1)
FLOPS_PER_ROW = 3 * 2 * sum(a * b for a, b in pairwise(LAYER_WIDTHS))
"""One product forward and two backward. Only clicked rows train the second head."""
UNCACHED_FIELD_COUNT = 2
"""The rows of `user_id` and `item_id`. Those of the other fields are assumed to be in the cache."""


class CoreRates(NamedTuple):
    """Per second of one core, while all the workers' cores do the same."""

    flops: float
    row_updates: float
    decompressed_bytes: float


def measure_rates(cores: Sequence[int], log_path: Path) -> list[CoreRates]:
    """`OPENBLAS_NUM_THREADS` must be 1."""
    context = multiprocessing.get_context("spawn")
    with context.Manager() as manager, ProcessPoolExecutor(len(cores), context) as executor:
        wait_for_all = manager.Barrier(len(cores)).wait
        return list(executor.map(partial(_measure_core, log_path, wait_for_all), cores))


def compute_limits(sizes: LogSizes, row_count: int, rates: Sequence[CoreRates]) -> dict[str, float]:
    """Return the seconds of each part. The CPU's parts add up, and the link overlaps them."""
    total = CoreRates(*np.sum(rates, axis=0))
    return {
        "link": sizes.stored_bytes / (len(rates) * WORKER_BYTES_PER_SECOND),
        "flops": row_count * FLOPS_PER_ROW / total.flops,
        "memory": row_count * UNCACHED_FIELD_COUNT / total.row_updates,
        "snappy": sizes.uncompressed_bytes / total.decompressed_bytes,
    }


@numba.njit
def _update_rows(table: np.ndarray, indices: np.ndarray) -> None:
    for index in indices:
        table[index, 0] += 1


def _measure_core(log_path: Path, wait_for_all: Callable[[], int], core: int) -> CoreRates:
    os.sched_setaffinity(0, [core])
    matrix = np.ones((512, 512), np.float32)
    table = np.ones((2**22, ROW_WIDTH), np.float32)
    indices = np.random.default_rng(core).integers(len(table), size=len(table))
    sink = pa.BufferOutputStream()
    pq.write_table(pq.ParquetFile(log_path).read_row_group(0), sink, compression="none")
    pages = sink.getvalue()
    codec = pa.Codec("snappy")
    compressed = codec.compress(pages)

    def measure_rate(size: int, function: Callable[[], object]) -> float:
        function()
        wait_for_all()
        start_time = time.monotonic()
        call_count = 0
        while (seconds := time.monotonic() - start_time) < MEASURED_SECONDS:
            function()
            call_count += 1
        return size * call_count / seconds

    return CoreRates(
        measure_rate(2 * len(matrix) ** 3, lambda: matrix @ matrix),
        measure_rate(len(indices), lambda: _update_rows(table, indices)),
        measure_rate(len(pages), lambda: codec.decompress(compressed, len(pages))),
    )
