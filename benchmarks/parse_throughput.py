"""Compare each format's throughput on one core with that of its library's own reader.

Run `python benchmarks/parse_throughput.py`. Each run uses newly generated rows, in local files in
the page cache. scatterfit's time includes hashing. The libraries only decode.
"""

import argparse
import gzip
import io
import json
import secrets
import statistics
import tempfile
import time
from itertools import chain
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.json
import pyarrow.parquet as pq
import zstandard

from scatterfit.config.data import DataConfig
from scatterfit.data.inspection.files import inspect_files
from scatterfit.data.reader import RangeReader, list_whole_ranges
from scatterfit.data.sources.listing import list_local_files
from scatterfit.data.sources.local import LocalStorage
from scatterfit.synthetic.logs import generate_text
from scatterfit.synthetic.workload import Workload

CONFIG = DataConfig(train=())
NAMES = ["label", *CONFIG.list_field_names()]
TYPES = {name: pa.string() if name.startswith("C") else pa.int64() for name in NAMES}


def read_with_library(source, name):
    if "parquet" in name:
        return pq.read_table(source, use_threads=False)
    if "jsonl" in name:
        return pyarrow.json.read_json(source, pyarrow.json.ReadOptions(use_threads=False))
    is_criteo = "criteo" in name
    return pyarrow.csv.read_csv(
        source,
        pyarrow.csv.ReadOptions(use_threads=False, column_names=NAMES if is_criteo else None),
        pyarrow.csv.ParseOptions(
            delimiter="\t" if is_criteo else ",", newlines_in_values="quoted" in name
        ),
        pyarrow.csv.ConvertOptions(column_types=TYPES),
    )


def iterate_rows(dataset):
    reader = RangeReader(dataset.files, dataset.request, LocalStorage())
    return chain.from_iterable(reader.iterate_ranges(list_whole_ranges(dataset.files), {}))


def iterate_contents(text):
    def encode_table(write, table, **options):
        sink = io.BytesIO()
        write(table, sink, **options)
        return sink.getvalue()

    table = read_with_library(io.BytesIO(text), "criteo")
    csv = ",".join(NAMES).encode() + b"\n" + text.replace(b"\t", b",")
    yield "criteo", text
    yield "csv", csv
    yield "quoted.csv", encode_table(pyarrow.csv.write_csv, table)
    yield "csv.gz", gzip.compress(csv, 1)
    yield "csv.zst", zstandard.compress(csv)
    rows = (row for batch in table.to_batches() for row in batch.to_pylist())
    yield "jsonl", "".join(f"{json.dumps(row)}\n" for row in rows).encode()
    yield "parquet", encode_table(pq.write_table, table, row_group_size=50_000)
    yield "one-row-group.parquet", encode_table(pq.write_table, table)
    codes = {
        name: pc.dictionary_encode(table[name].combine_chunks()).indices.cast(pa.int64())
        for name in NAMES[14:]
    }
    table = pa.table({name: codes.get(name, table[name]) for name in NAMES})
    yield "integer-ids.parquet", encode_table(pq.write_table, table, row_group_size=50_000)


def measure_file(path, expected_hashes, repeat_count):
    """Check the rows, then time both readers alternately. Return the hashes."""
    dataset, _ = inspect_files(list_local_files(str(path)), CONFIG, LocalStorage())
    hashes = np.concatenate([batch.hashes for batch in iterate_rows(dataset)])
    compared = slice(13 if "integer-ids" in path.name else None)
    assert expected_hashes is None or (hashes[:, compared] == expected_hashes[:, compared]).all()
    readers = {
        "scatterfit": lambda: sum(1 for _ in iterate_rows(dataset)),
        "pyarrow": lambda: read_with_library(path, path.name),
    }
    rates = {name: [] for name in readers}
    for _ in range(repeat_count):
        for name, read in readers.items():
            start_time = time.process_time()
            read()
            rates[name].append(len(hashes) / 1e6 / (time.process_time() - start_time))
    cells = [f"{statistics.median(r):.2f} ({min(r):.2f} to {max(r):.2f})" for r in rates.values()]
    ratio = statistics.median(rates["pyarrow"]) / statistics.median(rates["scatterfit"])
    print(f"| {path.name} | {' | '.join(cells)} | {ratio:.2f} |", flush=True)
    return hashes


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--row-count", type=int, default=500_000)
    parser.add_argument("--repeat-count", type=int, default=5)
    parser.add_argument("--seed", type=int, default=secrets.randbits(31))
    arguments = parser.parse_args()
    row_count = arguments.row_count
    text = bytes(generate_text(Workload(seed=arguments.seed), 0, row_count, row_count))
    print(f"measured on {row_count} rows, {len(text) / 1e6:.0f} MB, seed {arguments.seed}")
    print("| File | scatterfit, million rows per CPU second | pyarrow | Time ratio |")
    hashes = None
    with tempfile.TemporaryDirectory() as directory:
        for name, content in iterate_contents(text):
            Path(directory, name).write_bytes(content)
            hashes = measure_file(Path(directory, name), hashes, arguments.repeat_count)


if __name__ == "__main__":
    main()
