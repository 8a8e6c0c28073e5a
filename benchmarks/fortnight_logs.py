"""Writes the streams of the fortnight job, or a smaller copy, and a labelled holdout.

    python -m benchmarks.fortnight_logs DIRECTORY --row-count 100000000

Machines divide the files with `--machine-index` and `--machine-count`. Each prints the true counts
of its share of the impressions, and their sums are what a job on all files must report.
"""

import argparse
import json
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

from scatterfit.core.concurrency import get_core_count
from scatterfit.synthetic.streams.deliveries import RESIDUE_COUNT, create_schedule
from scatterfit.synthetic.streams.files import list_stream_files, write_stream_file
from scatterfit.synthetic.streams.tables import generate_labelled_table, list_holdout_indices
from scatterfit.synthetic.streams.workload import StreamWorkload

BLOCK_ROW_COUNT = 250_000


def count_block(workload, start):
    indices = np.arange(start, min(start + BLOCK_ROW_COUNT, workload.row_count))
    table = generate_labelled_table(workload, indices, has_features=False)
    copy_counts = np.bincount(create_schedule(workload.seed, "impressions").residues)
    return Counter(
        row_count=len(table),
        duplicate_row_count=int((copy_counts[indices % RESIDUE_COUNT] - 1).sum()),
        **{name: int(np.count_nonzero(table[name])) for name in ("clicked", "converted")},
    )


def write_share(workload, directory, holdout_row_count, machine_index, machine_count):
    """Write one machine's files, and return the true counts of its share of the impressions."""
    share = slice(machine_index, None, machine_count)
    with ThreadPoolExecutor(get_core_count()) as executor:
        write_file = partial(write_stream_file, workload, directory=directory)
        list(executor.map(write_file, list_stream_files(workload)[share]))
        starts = range(0, workload.row_count, BLOCK_ROW_COUNT)[share]
        counts = sum(executor.map(partial(count_block, workload), starts), Counter())
    if not machine_index:
        indices = list_holdout_indices(workload, holdout_row_count)
        table = generate_labelled_table(workload, indices).drop_columns("impression_id")
        pq.write_table(table, directory / "holdout.parquet", row_group_size=50_000)
    return counts


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--row-count", type=int, default=5_000_000_000)
    parser.add_argument("--holdout-row-count", type=int, default=2_000_000)
    parser.add_argument("--day-count", type=int, default=14)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--machine-index", type=int, default=0)
    parser.add_argument("--machine-count", type=int, default=1)
    arguments = parser.parse_args()
    workload = StreamWorkload(
        row_count=arguments.row_count, day_count=arguments.day_count, seed=arguments.seed
    )
    counts = write_share(
        workload,
        arguments.directory,
        arguments.holdout_row_count,
        arguments.machine_index,
        arguments.machine_count,
    )
    print(json.dumps(dict(counts, cpu_seconds=round(time.process_time(), 1))))


if __name__ == "__main__":
    main()
