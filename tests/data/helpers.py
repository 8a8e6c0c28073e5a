"""Rows, files and an independent implementation of docs/reference/feature-hashing.md."""

import math
import random
import re
import struct
from fractions import Fraction
from itertools import pairwise

import numpy as np
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.core.input_files import FileRange, InputFile
from scatterfit.data.features.columns import get_columns
from scatterfit.data.features.resolution import create_feature_spec
from scatterfit.data.formats.interface import RowRequest
from scatterfit.data.inspection.files import inspect_files
from scatterfit.data.reader import RangeReader, RowReader

CONFIG = DataConfig(train="unused")
COLUMNS = get_columns(CONFIG)
BYTE_ORDER_MARK = b"\xef\xbb\xbf"


class MemoryStorage:
    """A `FileSource` whose files are named day_0, day_1 and so on. It records read sizes."""

    def __init__(self, *contents):
        self.contents = {f"day_{index}": content for index, content in enumerate(contents)}
        self.files = [InputFile(name, len(content)) for name, content in self.contents.items()]
        self.read_sizes = []

    def read_file(self, file, start, end):
        assert 0 <= start < end <= file.size
        self.read_sizes.append(end - start)
        return self.contents[file.name][start:end]


def make_line(label=b"1", number=b"7", token=b"68fd1e64"):
    """Return a row with these values in the label, the first field and the last field."""
    return b"\t".join([label, number, *[b""] * 37, token])


def generate_lines(row_count, seed=0):
    """Return rows without leading zeros, which have the same hashes in every feature version."""
    rng = random.Random(seed)
    return [
        b"\t".join(
            [b"%d" % (rng.random() < 0.25)]
            + [rng.choice([b"", b"%d" % rng.randint(-3, 5000)]) for _ in range(13)]
            + [rng.choice([b"", b"%x" % (rng.getrandbits(32) | 1 << 28)]) for _ in range(26)]
        )
        for _ in range(row_count)
    ]


def join_lines(lines, line_ending=b"\n"):
    return b"".join(line + line_ending for line in lines)


def hash_token(field_index, token):
    state = ((field_index + 1) * 0x9E3779B97F4A7C15 + len(token) * 0xD1B54A32D192ED03) % 2**64
    for offset in range(0, max(len(token), 1), 8):
        state ^= int.from_bytes(token[offset : offset + 8], "little")
        state = (state ^ state >> 30) * 0xBF58476D1CE4E5B9 % 2**64
        state = (state ^ state >> 27) * 0x94D049BB133111EB % 2**64
        state ^= state >> 31
    return state >> 32


def hash_category(field_index, token):
    token = token.strip(b" ")
    if token.lower() in (b"true", b"false"):
        token = token.lower()
    return hash_token(field_index, re.sub(rb"\A(-?[0-9]+)\.0+\Z", rb"\1", token))


def hash_number(field_index, text):
    value = float(text or "nan")
    if math.isnan(value):
        return hash_token(field_index, b"")
    (bits,) = struct.unpack("<Q", struct.pack("<d", value + 0.0))
    return hash_token(field_index, struct.pack("<Q", (bits + 2**28) >> 50))


def compute_expected_rows(lines, numeric_count=13):
    """Return [label, *hashes] for each line."""
    return [
        [int(columns[0])]
        + [hash_number(index, columns[index + 1]) for index in range(numeric_count)]
        + [
            hash_category(index, columns[index + 1])
            for index in range(numeric_count, len(columns) - 1)
        ]
        for columns in (line.split(b"\t") for line in lines)
    ]


def list_rows(batches):
    """Return [label, *hashes] for each row of the batches."""
    return [
        row for batch in batches for row in np.column_stack((batch.labels, batch.hashes)).tolist()
    ]


def fix_logarithmic_bins(config):
    """Return `config` with a resolved spec, whose bins are those of `hash_number`."""
    return replace(config, features=create_feature_spec(config))


def create_reader(storage, shard_count=3, config=None, **arguments):
    config = config or fix_logarithmic_bins(CONFIG)
    dataset, _ = inspect_files(storage.files, config, storage, **arguments)
    return RowReader(dataset, shard_count, storage)


def read_batches(reader, positions=()):
    """Return the batches of each interval between 0, the sorted `positions` and 1."""
    bounds = pairwise([Fraction(0), *map(Fraction, sorted(positions)), Fraction(1)])
    return [list(reader.read_rows((start, end))) if start < end else [] for start, end in bounds]


def read_intervals(reader, positions=()):
    """Like `read_batches`, with [label, *hashes] for each row."""
    return list(map(list_rows, read_batches(reader, positions)))


def read_file_range(storage, config, start=0, end=None, columns=None):
    """Return the batches of a range of the first file, without inspection."""
    request = RowRequest(config, columns or get_columns(config))
    file_range = FileRange(0, start, storage.files[0].size if end is None else end)
    return RangeReader(storage.files, request, storage).read_range(file_range)
