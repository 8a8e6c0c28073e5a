"""Measure what lists, weights, a filter, a derived column and a cross cost per hashed value.

Run `scatterfit generate DIRECTORY --workload retail`, and then
`python benchmarks/feature_throughput.py DIRECTORY/train`. The time is that of reading and hashing
local Parquet files on one core, without inspection.
"""

import argparse
import statistics
import time

from scatterfit.config.data import DataConfig
from scatterfit.data.inspection.files import inspect_files
from scatterfit.data.reader import RangeReader, list_whole_ranges
from scatterfit.data.sources.listing import list_local_files
from scatterfit.data.sources.local import LocalStorage

STORAGE = LocalStorage()
FLAT_NAMES = ("user_id", "country", "page_type", "campaign_id", "product_id", "category_id")
LIST_NAMES = ("query_tokens", "viewed_product_ids")
PLAIN = {
    "label": "clicked",
    "numeric": ("price", "rating", "birth_year", "position"),
    "categorical": FLAT_NAMES,
}
NESTED = PLAIN | {
    "weight": "weight",
    "categorical": (*FLAT_NAMES, *LIST_NAMES),
    "crosses": (("page_type", "category_id"),),
}
JOBS = {
    "plain": PLAIN,
    "nested": NESTED,
    "all": NESTED
    | {
        "filter": "NOT is_bot",
        "derived": {"has_viewed": "array_contains(viewed_product_ids, product_id)"},
        "categorical": (*FLAT_NAMES, *LIST_NAMES, "has_viewed"),
    },
}


def read_dataset(dataset):
    """Return the number of rows and of hashed values."""
    row_count = 0
    value_count = 0
    reader = RangeReader(dataset.files, dataset.request, STORAGE)
    for batches in reader.iterate_ranges(list_whole_ranges(dataset.files), {}):
        for batch in batches:
            row_count += batch.row_count
            value_count += batch.hashes.size + batch.list_value_count
    return row_count, value_count


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("path", help="a retail file, or a directory of them")
    parser.add_argument("--jobs", nargs="+", choices=JOBS, default=list(JOBS))
    parser.add_argument("--repeat-count", type=int, default=5)
    arguments = parser.parse_args()
    files = list_local_files(arguments.path)
    datasets = {
        name: inspect_files(files, DataConfig(train=(), **JOBS[name]), STORAGE)[0]
        for name in arguments.jobs
    }
    counts = {name: read_dataset(dataset) for name, dataset in datasets.items()}
    durations = {name: [] for name in datasets}
    for _ in range(arguments.repeat_count):
        for name, dataset in datasets.items():
            start_time = time.process_time()
            read_dataset(dataset)
            durations[name].append(1e9 * (time.process_time() - start_time))
    print("| Job | Rows | Values per row | CPU ns per row | CPU ns per value (range) |")
    for name, (row_count, value_count) in counts.items():
        median = statistics.median(durations[name])
        print(
            f"| {name} | {row_count} | {value_count / row_count:.1f} | {median / row_count:.0f} "
            f"| {median / value_count:.1f} ({min(durations[name]) / value_count:.1f} "
            f"to {max(durations[name]) / value_count:.1f}) |"
        )


if __name__ == "__main__":
    main()
