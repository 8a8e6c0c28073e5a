"""Worker CPU per row on the emulator, everything included, in each format and file size.

    python -m benchmarks.worker_cpu DIRECTORY [--formats text gzip] [--memory-mb 768]

DIRECTORY keeps the generated files between runs. A job repeats them as hard links, which a worker
reads like new files. Link use is the input's bytes over what the link carries in the billed time.
The retail formats are Parquet files under the jobs of `feature_throughput.py`.
"""

import argparse
import json
import tempfile
from itertools import cycle, islice
from pathlib import Path

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet
from isal import igzip

import scatterfit
from benchmarks.feature_throughput import JOBS
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.config.platform import WORKER_BYTES_PER_SECOND
from scatterfit.emulator.client import get_run_usage
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.emulator.store.seeding import link_file
from scatterfit.storage.interface import Location
from scatterfit.synthetic.retail_workload import RetailWorkload

LARGE_ROW_COUNT = 400_000
SMALL_ROW_COUNT = 7000
GENERATED_FILE_COUNT = 4
COLUMN_TYPES = {
    "label": pa.int8(),
    **{f"I{index}": pa.int64() for index in range(1, 14)},
    **{f"C{index}": pa.string() for index in range(1, 27)},
}
FORMATS = ("text", "gzip", "parquet", "small-text", "small-gzip", "small-parquet", "small-jsonl")
RETAIL_JOBS = {f"retail-{name}": data for name, data in JOBS.items()}


def read_table(text):
    return pyarrow.csv.read_csv(
        pa.BufferReader(text),
        pyarrow.csv.ReadOptions(column_names=list(COLUMN_TYPES)),
        pyarrow.csv.ParseOptions(delimiter="\t"),
        pyarrow.csv.ConvertOptions(column_types=COLUMN_TYPES, strings_can_be_null=True),
    )


def encode_file(text, name):
    if name.endswith("text"):
        return text
    if name.endswith("parquet"):
        output = pa.BufferOutputStream()
        pyarrow.parquet.write_table(read_table(text), output)
        return output.getvalue()
    if name.endswith("jsonl"):  # The unused member brings a record to about 740 bytes.
        rows = read_table(text).to_pylist()
        text = "".join(json.dumps(row | {"agent": "a" * 95}) + "\n" for row in rows).encode()
    return igzip.compress(text, 3)


def list_files(directory, name):
    """Return the files of a format, which are written on first use."""
    if not (directory / name).exists():
        (directory / name).mkdir()
        paths = sorted((directory / "source" / "train").iterdir())
        texts = [path.read_bytes() for path in paths]
        if name.startswith("small"):
            lines = texts[0].splitlines(keepends=True)
            starts = range(0, len(lines) - SMALL_ROW_COUNT, SMALL_ROW_COUNT)
            texts = [b"".join(lines[start : start + SMALL_ROW_COUNT]) for start in starts]
        for index, text in enumerate(texts):
            (directory / name / f"{index:05}").write_bytes(encode_file(text, name))
    return sorted((directory / name).iterdir())


def list_retail_files(directory):
    """Return files of `LARGE_ROW_COUNT` rows, and the holdout."""
    directory /= "retail"
    if not directory.exists():
        row_count = GENERATED_FILE_COUNT * LARGE_ROW_COUNT
        scatterfit.generate_logs(
            directory, row_count, workload=RetailWorkload(), holdout_row_count=50_000
        )
        table = pyarrow.parquet.read_table(directory / "train", partitioning=None)
        for start in range(0, row_count, LARGE_ROW_COUNT):
            pyarrow.parquet.write_table(
                table[start:][:LARGE_ROW_COUNT], directory / f"{start}.parquet"
            )
    return sorted(directory.glob("*.parquet")), sorted(directory.glob("holdout/**/*.parquet"))


def measure_job(arguments, name):
    file_row_count = SMALL_ROW_COUNT if name.startswith("small") else LARGE_ROW_COUNT
    if name in RETAIL_JOBS:
        files, holdout = list_retail_files(arguments.directory)
    else:
        files = list_files(arguments.directory, name)
        holdout = sorted((arguments.directory / "source" / "holdout").iterdir())
    paths = list(islice(cycle(files), arguments.row_count // file_row_count))
    with (
        tempfile.TemporaryDirectory(dir=arguments.directory) as directory,
        open_local_emulator(Path(directory), EmulatorConfig()) as platform,
    ):
        bucket = platform.store.buckets[0]
        for role, role_paths in (("train", paths), ("holdout", holdout)):
            for index, path in enumerate(role_paths):
                link_file(Path(directory, "store"), Location(bucket, f"{role}/{index:06}"), path)
        data = {role: f"s3://{bucket}/{role}/" for role in ("train", "holdout")}
        job = {
            "data": data | RETAIL_JOBS.get(name, {}),
            "model": {"parameter_count": arguments.parameter_count},
            "training": {"shard_count": arguments.shard_count},
            "workers": {"count": arguments.shard_count, "memory_mb": arguments.memory_mb},
        }
        result = scatterfit.train(job, platform=platform)
        usage = get_run_usage(platform, result.run_id)
    records = usage.invocations
    row_count = len(paths) * file_row_count
    billed_seconds = sum(record.billed_ms for record in records) / 1000
    link_seconds = sum(path.stat().st_size for path in paths) / WORKER_BYTES_PER_SECOND
    print(
        f"| {name} | {1e6 * sum(record.cpu_seconds for record in records) / row_count:.3f} "
        f"| {1e6 * billed_seconds / row_count:.2f} | {link_seconds / billed_seconds:.0%} "
        f"| {result.cost_usd.requests:.5f} "
        f"| {max(record.peak_rss_bytes for record in records) / 2**20:.0f} "
        f"| {result.model_digest[:8]} |",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--formats", nargs="+", choices=[*FORMATS, *RETAIL_JOBS], default=FORMATS)
    parser.add_argument("--row-count", type=int, default=70_000_000)
    parser.add_argument("--parameter-count", type=int, default=4_000_000)
    parser.add_argument("--shard-count", type=int, default=2)
    parser.add_argument("--memory-mb", type=int, default=1769)
    arguments = parser.parse_args()
    if not arguments.directory.exists():
        scatterfit.generate_logs(
            arguments.directory / "source",
            GENERATED_FILE_COUNT * LARGE_ROW_COUNT,
            file_count=GENERATED_FILE_COUNT,
            holdout_row_count=50_000,
        )
    print("| Format | CPU µs per row | Billed µs per row | Link use | Requests, $ | MB | Digest |")
    for name in arguments.formats:
        measure_job(arguments, name)


if __name__ == "__main__":
    main()
