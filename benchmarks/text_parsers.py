"""Measure what each parser of delimited text costs per row, on one core and on the same rows.

Run `python benchmarks/text_parsers.py`. The jobs are timed alternately, with a worker's allocator.
"""

import argparse
import secrets
import statistics
import tempfile
import time
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.core.memory import retain_freed_memory
from scatterfit.data.formats.text.detection import detect_schema
from scatterfit.data.formats.text.factory import create_parser
from scatterfit.data.inspection.files import inspect_files
from scatterfit.data.sources.listing import list_local_files
from scatterfit.data.sources.local import LocalStorage
from scatterfit.synthetic.logs import generate_text
from scatterfit.synthetic.workload import Workload

PLAIN = DataConfig(train=())
EXTENDED = DataConfig(train=(), weight="label", crosses=(("C1", "C2"),))
FILTERED = DataConfig(train=(), filter="C3 IS DISTINCT FROM 'unused'")
COMBINED = replace(
    EXTENDED,
    filter=FILTERED.filter,
    derived={"prefix": "substring(C4, 1, 2)"},
    numeric=tuple(f"I{index}" for index in range(1, 14)),
    categorical=(*(f"C{index}" for index in range(1, 27)), "prefix"),
    format="criteo",
)


def prepare_parse(text, config):
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "rows").write_bytes(text)
        dataset, _ = inspect_files(list_local_files(directory), config, LocalStorage())
    schema = detect_schema(text, "", dataset.config, is_prediction=False)
    parser = create_parser("", schema, dataset.config, dataset.columns)
    return partial(parser.parse_text, text, len(text), True)


def print_row_times(jobs, row_count, repeat_count):
    times = {name: [] for name in jobs}
    for _ in range(repeat_count):
        for name, parse in jobs.items():
            start_time = time.process_time()
            parse()
            times[name].append(1e6 * (time.process_time() - start_time) / row_count)
    for name, values in times.items():
        median = statistics.median(values)
        print(f"{name}: {median:.2f} µs per row ({min(values):.2f} to {max(values):.2f})")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--row-count", type=int, default=66_000)
    parser.add_argument("--repeat-count", type=int, default=9)
    row_count, repeat_count = vars(parser.parse_args()).values()
    retain_freed_memory()
    text = bytes(generate_text(Workload(seed=secrets.randbits(31)), 0, row_count, row_count))
    jobs = {
        "plain columns": prepare_parse(text, PLAIN),
        "a weight and a cross": prepare_parse(text, EXTENDED),
        "a filter": prepare_parse(text, FILTERED),
        "all, and a derived column": prepare_parse(text, COMBINED),
    }
    hashes = [parse()[0].hashes[:, :39] for parse in jobs.values()]
    assert all((array == hashes[0]).all() for array in hashes)
    print_row_times(jobs, row_count, repeat_count)


if __name__ == "__main__":
    main()
