"""The kernel for runs of pages against the general decoder, and its Snappy against cramjam."""

import ctypes
import mmap
import random

import cramjam
import numpy as np
import pyarrow as pa
import pytest

from scatterfit.config.data import DataConfig
from scatterfit.data.formats.parquet import pages
from scatterfit.data.formats.parquet.page_runs import decompress_snappy
from scatterfit.data.formats.parquet.streams import view_page_bytes
from scatterfit.errors import InvalidInputError
from tests.data.helpers import MemoryStorage, fix_logarithmic_bins, list_rows, read_file_range
from tests.data.writers import encode_table

CONFIG = fix_logarithmic_bins(DataConfig(train=(), categorical=("number", "text", "required")))


def allocate_guarded_bytes(size):
    """Return an array that ends before an inaccessible page."""
    guard_offset = (size // mmap.PAGESIZE + 1) * mmap.PAGESIZE
    memory = np.frombuffer(mmap.mmap(-1, guard_offset + mmap.PAGESIZE), np.uint8)
    guard_address = ctypes.c_void_p(memory.ctypes.data + guard_offset)
    assert ctypes.CDLL(None).mprotect(guard_address, mmap.PAGESIZE, 0) == 0
    return memory[guard_offset - size : guard_offset]


def decompress_guarded(message, size):
    data, output = allocate_guarded_bytes(len(message)), allocate_guarded_bytes(size)
    data[:] = np.frombuffer(message, np.uint8)
    is_valid = decompress_snappy(view_page_bytes(data.data), view_page_bytes(output.data))
    return output.tobytes() if is_valid else None


def generate_text(rng):
    """Return literals and repetitions of all lengths and distances."""
    text = bytearray(rng.randbytes(rng.choice([1, 70, 300])))
    for _ in range(rng.randrange(12)):
        start = rng.randrange(len(text))
        text += text[start : start + rng.choice([1, 5, 100])] * rng.choice([1, 30])
        text += rng.randbytes(rng.choice([0, 3, 61, 257, 3000]))
    return bytes(text)


def test_snappy_accepts_and_refuses_what_cramjam_does():
    rng = random.Random(0)
    refused_count = 0
    for _ in range(300):
        text = generate_text(rng)
        message = bytearray(cramjam.snappy.compress_raw(text))
        assert decompress_guarded(message, len(text)) == text
        assert decompress_guarded(message, len(text) + rng.choice([-1, 1, 128])) is None
        for _ in range(10):
            corrupt = message[: rng.choice([None, None, rng.randrange(1, len(message))])]
            corrupt[rng.randrange(min(len(corrupt), rng.choice([8, 10**6])))] = rng.getrandbits(8)
            expected = np.empty(len(text), np.uint8)
            try:
                size = cramjam.snappy.decompress_raw_into(corrupt, expected.data)
            except cramjam.DecompressionError:
                size = None
            refused_count += size != len(text)
            actual = decompress_guarded(corrupt, len(text))
            assert actual == (expected.tobytes() if size == len(text) else None)
    assert 1000 < refused_count < 2500


def test_snappy_copy_with_an_offset_of_four_bytes():
    assert decompress_guarded(b"\x07\x04ab\x13\x02\x00\x00\x00", 7) == b"abababa"


def encode_pages(seed, **options):
    rng = np.random.default_rng(seed)
    values = rng.integers(40, size=3000).repeat(rng.choice([1, 20], 3000, p=[0.98, 0.02]))[:3000]
    numbers = pa.array(values, mask=rng.random(3000) < np.linspace(-0.3, 0.3, 3000))
    columns = {"label": values % 2, "number": numbers, "text": numbers.cast("string")}
    table = pa.table(columns).append_column(pa.field("required", "int64", False), [values])
    return encode_table(table, data_page_size=1, write_batch_size=250, **options)


def read_rows_or_error(content):
    try:
        return list_rows(read_file_range(MemoryStorage(content), CONFIG))
    except InvalidInputError as error:
        return str(error)


@pytest.mark.parametrize("compression", ["none", "snappy"])
@pytest.mark.parametrize("version", ["1.0", "2.0"])
def test_rows_and_errors_equal_those_of_the_general_decoder(version, compression, monkeypatch):
    rng = random.Random(0)
    original = encode_pages(0, data_page_version=version, compression=compression)
    footer_offset = len(original) - 8 - int.from_bytes(original[-8:-4], "little")
    contents = [bytearray(original) for _ in range(60)]
    for content in contents[1:]:
        content[rng.randrange(8, footer_offset)] = rng.getrandbits(8)
    row_counts = []
    decode_pages = pages.decode_pages

    def count_rows(*arguments):
        row_count, size = decode_pages(*arguments)
        row_counts.append(row_count)
        return row_count, size

    monkeypatch.setattr(pages, "decode_pages", count_rows)
    results = [read_rows_or_error(original)]
    assert row_counts == [3000] * 4
    results += map(read_rows_or_error, map(bytes, contents[1:]))
    monkeypatch.setattr(pages, "decode_pages", lambda *_: (0, 0))
    assert results == list(map(read_rows_or_error, map(bytes, contents)))
    assert any(isinstance(result, str) for result in results)
