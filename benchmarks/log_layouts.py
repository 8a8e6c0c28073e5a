"""Generated Criteo-like logs in the formats and layouts in which teams keep them."""

import shutil
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import zstandard
from isal import igzip

from benchmarks.parse_throughput import NAMES, read_with_library
from scatterfit.core.concurrency import get_core_count
from scatterfit.synthetic.logs import CHUNK_ROW_COUNT, generate_text

ROW_GROUP_SIZE = 400_000
WIDE_NAMES = NAMES[:9] + NAMES[14:30]
"""The 25 columns that a job reads of the 150 of `wide.parquet`: 8 numbers and 16 UUIDs."""
UNUSED_COLUMN_COUNT = 5
"""After each column of `WIDE_NAMES`."""
USER_AGENT = (
    "Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/126.0.0.0"
)
HEX_DIGITS = np.frombuffer(bytes(range(256)).hex().encode(), np.uint16)
UUID_FACTORS = np.array([0x9E3779B97F4A7C15, 0xC2B2AE3D27D4EB4F], np.uint64)


def write_logs(directory, layout, workload, row_count, file_row_count, holdout_row_count=400_000):
    """Write `train` and `holdout` to `directory`.

    `layout` is the suffix of the files. Those of `sorted.parquet` are buckets of users, each sorted
    by user, with `file_row_count` rows on average.
    """

    def write_file(role, first_row, end_row, total_row_count):
        text = b"".join(
            generate_text(
                workload, row, min(CHUNK_ROW_COUNT, end_row - row), total_row_count, role != "train"
            )
            for row in range(first_row, end_row, CHUNK_ROW_COUNT)
        )
        path = directory / role / f"part-{first_row:010}.{layout}"
        path.write_bytes(ENCODERS[layout](text, first_row))

    for role in ("train", "holdout"):
        (directory / role).mkdir(parents=True)
    write_file("holdout", 0, holdout_row_count, holdout_row_count)
    with ThreadPoolExecutor(min(get_core_count(), 16)) as executor:
        starts = range(0, row_count, file_row_count)
        ends = [*starts[1:], row_count]
        list(executor.map(lambda *rows: write_file("train", *rows, row_count), starts, ends))
        if layout == "sorted.parquet":
            sort_by_user(directory / "train", executor)


def list_columns(layout):
    """Return the keys of `[data]` that select the features, if the files have other columns."""
    names = {"wide.parquet": WIDE_NAMES, "jsonl.gz": NAMES}.get(layout, ())
    kinds = {"numeric": "I", "categorical": "C"} if names else {}
    return {key: [name for name in names if name[0] == prefix] for key, prefix in kinds.items()}


def read_table(text):
    return read_with_library(pa.BufferReader(text), "criteo")


def encode_csv(text, first_row):
    return ",".join(NAMES).encode() + b"\n" + text.replace(b"\t", b",")


def encode_parquet(table, row_group_size=ROW_GROUP_SIZE, **options):
    sink = pa.BufferOutputStream()
    pq.write_table(table, sink, row_group_size, **options)
    return sink.getvalue()


def create_uuids(keys):
    """Return a different UUID for each different integer."""
    words = (keys.astype(np.uint64)[:, None] + np.uint64(1)) * UUID_FACTORS
    digits = HEX_DIGITS[words.view(np.uint8)].view(np.uint8)
    text = np.ascontiguousarray(np.insert(digits, [8, 12, 16, 20], ord("-"), axis=1))
    offsets = np.arange(len(keys) + 1, dtype=np.int32) * text.shape[1]
    return pa.StringArray.from_buffers(len(keys), pa.py_buffer(offsets), pa.py_buffer(text))


def convert_to_uuids(column):
    encoded = column.combine_chunks().dictionary_encode()
    keys = encoded.dictionary.to_numpy(zero_copy_only=False).astype("S8").view(np.uint64)
    return create_uuids(keys ^ (keys >> np.uint64(29))).take(encoded.indices)


def encode_wide_parquet(text, first_row):
    table = read_table(text)
    generator = np.random.default_rng(first_row)
    counts = pa.array(generator.integers(0, 2000, len(table)))
    request_ids = create_uuids(generator.integers(0, 2**62, len(table)))
    columns = {}
    for index, name in enumerate(WIDE_NAMES):
        columns[name] = convert_to_uuids(table[name]) if name[0] == "C" else table[name]
        columns |= {f"unused_{index}_{i}": counts for i in range(UNUSED_COLUMN_COUNT)}
        if index % 5 == 0:
            columns[f"unused_{index}_0"] = request_ids
    return encode_parquet(pa.table(columns), compression="zstd")


def encode_json_lines(text, first_row):
    """Return gzip events of about 740 bytes, with fields that the job does not read."""
    table = read_table(text)
    parts = []
    for name in NAMES:
        quote = '"' * (name[0] == "C")
        value = table[name].cast(pa.string())
        member = pc.binary_join_element_wise(f'"{name}":{quote}', value, f"{quote},", "")
        parts.append(member.fill_null("").combine_chunks())
    indices = first_row + np.arange(len(table))
    request = ['"request":{"id":"', create_uuids(indices), f'","agent":"{USER_AGENT}","time":']
    times = pa.array(1_767_225_600_000 + indices).cast(pa.string())
    end = ',"page":"https://shop.example/search?category=garden&sort=price&page=1"}}\n'
    lines = pc.binary_join_element_wise("{", *parts, *request, times, end, "")
    return igzip.compress(lines.buffers()[2][: pc.sum(pc.binary_length(lines)).as_py()], 2)


def sort_by_user(directory, executor):
    """Redistribute the files' rows by a hash of the column with the most values."""
    paths = sorted(directory.iterdir())
    first_table = pq.read_table(paths[0])
    user_name = max(NAMES[14:], key=lambda name: pc.count_distinct(first_table[name]).as_py())

    def split_file(path):
        table = pq.read_table(path, use_threads=False)
        users = table[user_name].to_numpy().astype("S8").view(np.uint64)
        indices = (users * UUID_FACTORS[0] >> np.uint64(40)) % len(paths)
        for index in range(len(paths)):
            (directory / str(index)).mkdir(exist_ok=True)
            pq.write_table(table.filter(indices == index), directory / str(index) / path.name)

    def sort_bucket(index):
        table = pq.read_table(directory / str(index), use_threads=False)
        paths[index].write_bytes(encode_parquet(table.sort_by(user_name)))
        shutil.rmtree(directory / str(index))

    list(executor.map(split_file, paths))
    list(executor.map(sort_bucket, range(len(paths))))


ENCODERS = {
    "tsv": lambda text, _: text,
    "tsv.gz": lambda text, _: igzip.compress(text, 3),
    "csv": encode_csv,
    "csv.zst": lambda text, first_row: zstandard.compress(encode_csv(text, first_row)),
    "jsonl.gz": encode_json_lines,
    "parquet": lambda text, _: encode_parquet(read_table(text)),
    "small-groups.parquet": lambda text, _: encode_parquet(read_table(text), 50_000),
    "sorted.parquet": lambda text, _: encode_parquet(read_table(text)),
    "wide.parquet": encode_wide_parquet,
}
