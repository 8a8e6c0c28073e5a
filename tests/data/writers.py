"""The same rows in every format."""

import csv
import gzip
import io
import json
import random

import pyarrow as pa
import pyarrow.parquet as pq
import zstandard

from scatterfit.config.data import DataConfig
from tests.data.helpers import hash_category, hash_number

CONFIG = DataConfig(train=(), label="clicked", numeric=("price",), categorical=("ad_id", "site"))
SITES = ["", "a.com", 'say "hi"', "one,two", "line\nbreak", '\n"', "1,2\n0,3,4,x\n", "é\r\nü", "\n"]


def generate_rows(row_count, seed=0):
    rng = random.Random(seed)
    return [
        {
            "clicked": rng.randint(0, 1),
            "price": rng.choice([None, -3.0, 0.3, 260.0, 1e30]),
            "ad_id": rng.choice([None, 7, rng.getrandbits(64)]),
            "site": rng.choice(SITES),
            "ignored": rng.choice(SITES),
        }
        for _ in range(row_count)
    ]


def compute_expected_rows(rows):
    return [
        [
            row["clicked"],
            hash_number(0, row["price"]),
            hash_category(1, b"" if row["ad_id"] is None else b"%d" % row["ad_id"]),
            hash_category(2, row["site"].encode()),
        ]
        for row in rows
    ]


def encode_csv(rows, names=("clicked", "price", "ad_id", "site", "ignored"), **dialect):
    text = io.StringIO()
    writer = csv.DictWriter(text, names, extrasaction="ignore", **dialect)
    writer.writeheader()
    writer.writerows(rows)
    return text.getvalue().encode()


def encode_json_lines(rows):
    return "".join(json.dumps(row) + "\n" for row in rows).encode()


def create_table(rows):
    types = [pa.int8(), pa.float32(), pa.uint64(), pa.string(), pa.string()]
    names = ["clicked", "price", "ad_id", "site", "ignored"]
    return pa.Table.from_pylist(rows, pa.schema(zip(names, types, strict=True)))


def encode_table(table, **options):
    sink = io.BytesIO()
    pq.write_table(table, sink, **options)
    return sink.getvalue()


def compress_in_two(compress, text):
    return compress(text[: len(text) // 2]) + compress(text[len(text) // 2 :])


ENCODERS = {
    "csv": encode_csv,
    "reordered csv": lambda rows: encode_csv(rows, ["site", "ad_id", "clicked", "price"]),
    "quoted csv": lambda rows: b"\xef\xbb\xbf" + encode_csv(rows, quoting=csv.QUOTE_ALL)[:-2],
    "semicolons": lambda rows: encode_csv(rows, delimiter=";", lineterminator="\r\n\n"),
    "tsv": lambda rows: encode_csv(rows, delimiter="\t"),
    "gzip": lambda rows: compress_in_two(gzip.compress, encode_csv(rows)),
    "zstd": lambda rows: compress_in_two(zstandard.compress, encode_csv(rows)),
    "jsonl": encode_json_lines,
    "zstd of jsonl": lambda rows: compress_in_two(zstandard.compress, encode_json_lines(rows)),
    "parquet": lambda rows: encode_table(create_table(rows), row_group_size=7),
    "gzip of parquet": lambda rows: gzip.compress(encode_table(create_table(rows))),
}
