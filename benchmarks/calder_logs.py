"""The layout of the Calder logs over machines, and their generation in place."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import NamedTuple

import msgspec
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet
from isal import igzip

from scatterfit.core.concurrency import get_core_count
from scatterfit.emulator.store import create_bucket
from scatterfit.emulator.store.disk import Bucket, StagedFile
from scatterfit.synthetic.logs import CHUNK_ROW_COUNT, Workload, generate_text

SAMPLE_ROW_COUNT = 100_000
SUFFIXES = {"text": ".tsv", "gzip": ".tsv.gz", "parquet": ".parquet"}
COLUMN_TYPES = {
    "label": pa.int8(),
    **{f"I{index + 1}": pa.int64() for index in range(13)},
    **{f"C{index + 1}": pa.string() for index in range(26)},
}


class LogFile(NamedTuple):
    bucket: str
    stem: str
    """The key without the suffix of a format."""
    rows: range
    is_holdout: bool


class LogLayout(msgspec.Struct, frozen=True, kw_only=True):
    """All workers read the same twelfth of the logs in a round, so files alternate buckets."""

    seed: int
    row_count: int
    holdout_row_count: int
    file_row_count: int
    buckets: list[str]

    def list_files(self, is_holdout: bool) -> list[LogFile]:
        role = "holdout" if is_holdout else "train"
        row_count = self.holdout_row_count if is_holdout else self.row_count
        # All workers read the holdout at once too, so every bucket gets a part of it.
        step = -(-row_count // len(self.buckets)) if is_holdout else self.file_row_count
        return [
            LogFile(
                self.buckets[index % len(self.buckets)],
                f"{self.seed}-{row_count}/{role}-{step}-{index}",
                range(first_row, min(first_row + step, row_count)),
                is_holdout,
            )
            for index, first_row in enumerate(range(0, row_count, step))
        ]


def estimate_row_count(seed: int, byte_count: float) -> int:
    """Return the number of rows, in whole millions above 1 GB, that fill `byte_count` bytes."""
    sample = generate_text(Workload(seed=seed), 0, SAMPLE_ROW_COUNT, SAMPLE_ROW_COUNT)
    row_count = int(byte_count * 1.001 * SAMPLE_ROW_COUNT / len(sample))
    return row_count + -row_count % (1_000_000 if byte_count > 1e9 else 1)


def encode_text(text: bytes, input_format: str) -> bytes:
    """Return Criteo text in a format, as its library writes it by default."""
    if input_format != "parquet":
        return igzip.compress(text, 3) if input_format == "gzip" else text
    table = pyarrow.csv.read_csv(
        pa.BufferReader(text),
        pyarrow.csv.ReadOptions(column_names=list(COLUMN_TYPES), use_threads=False),
        pyarrow.csv.ParseOptions(delimiter="\t"),
        pyarrow.csv.ConvertOptions(column_types=COLUMN_TYPES, strings_can_be_null=True),
    )
    sink = pa.BufferOutputStream()
    pyarrow.parquet.write_table(table, sink)
    return sink.getvalue().to_pybytes()


def generate_bucket(
    layout: LogLayout, store_directory: Path, bucket_name: str, input_formats: list[str]
) -> int:
    """Write one bucket's missing files, delete all others, and return its bytes."""
    create_bucket(store_directory, bucket_name)
    (store_directory / "staging").mkdir(exist_ok=True)
    bucket = Bucket(store_directory, bucket_name)
    workload = Workload(seed=layout.seed)
    files = layout.list_files(False) + layout.list_files(True)
    files = [file for file in files if file.bucket == bucket_name]
    suffixes = {name: SUFFIXES[name] for name in input_formats}
    keys = {file.stem + suffix for file in files for suffix in suffixes.values()}
    bucket.delete_objects(list(set(bucket.iterate_keys("")) - keys))

    def write_file(file: LogFile) -> int:
        paths = {name: bucket.prepare_path(file.stem + suffix) for name, suffix in suffixes.items()}
        total_row_count = layout.holdout_row_count if file.is_holdout else layout.row_count
        if missing_formats := [name for name, path in paths.items() if not path.exists()]:
            chunks = (
                (first_row, min(CHUNK_ROW_COUNT, file.rows.stop - first_row))
                for first_row in file.rows[::CHUNK_ROW_COUNT]
            )
            text = b"".join(
                generate_text(workload, *rows, total_row_count, file.is_holdout) for rows in chunks
            )
            for name in missing_formats:
                with ExitStack() as stack:
                    staged = StagedFile(store_directory)
                    stack.callback(staged.discard)
                    staged.append([encode_text(text, name)])
                    staged.sync()
                    staged.publish(paths[name], is_exclusive=True)
        # A store machine's disk is slower than S3, so the logs are served from the page cache.
        return sum(len(path.read_bytes()) for path in paths.values())

    generate_text(workload, 0, 1, 1)  # Calibrates the click rate once instead of once per thread.
    with ThreadPoolExecutor(get_core_count()) as executor:
        return sum(executor.map(write_file, files))
