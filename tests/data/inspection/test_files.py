import gzip
import subprocess
import sys

import msgspec
import pytest
import zstandard

from scatterfit.core.rows import InputSummary
from scatterfit.data.dataset import Dataset
from scatterfit.data.inspection.files import inspect_files
from scatterfit.errors import InvalidInputError
from scatterfit.synthetic.logs import Workload, generate_text
from tests.data.helpers import CONFIG, MemoryStorage, generate_lines, join_lines

LINES = generate_lines(2000)
TEXT = join_lines(LINES)
POSITIVE_RATE = sum(line.startswith(b"1") for line in LINES) / len(LINES)


def inspect_storage(storage):
    return inspect_files(storage.files, CONFIG, storage)[0]


def test_small_input_has_an_exact_summary():
    dataset = inspect_storage(MemoryStorage(TEXT, b"", gzip.compress(TEXT)))
    assert dataset.summary == InputSummary(39, 13, 4000, POSITIVE_RATE)
    assert msgspec.json.decode(msgspec.json.encode(dataset), type=Dataset) == dataset


@pytest.mark.parametrize("is_compressed", [False, True])
def test_large_input_is_estimated_from_samples(monkeypatch, is_compressed):
    monkeypatch.setattr("scatterfit.data.sampling.sampler.MAX_DOWNLOAD_SIZE", 16 << 20)
    storage = MemoryStorage(*[(gzip.compress(TEXT) if is_compressed else TEXT) * 20] * 40)
    dataset = inspect_storage(storage)
    assert not dataset.is_exact
    assert dataset.summary.row_count == pytest.approx(2000 * 800, rel=0.05)
    assert dataset.summary.positive_rate == pytest.approx(POSITIVE_RATE, abs=0.02)
    assert sum(storage.read_sizes) < (40 if is_compressed else 20) << 20


@pytest.mark.parametrize("seed", range(4))
def test_an_incomplete_zstd_block_does_not_lower_the_estimate(monkeypatch, seed):
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)
    text = generate_text(Workload(seed=seed, skew=0.5 + 0.2 * seed), 0, 20_000, 20_000)
    dataset = inspect_storage(MemoryStorage(zstandard.compress(text)))
    assert dataset.summary.row_count == pytest.approx(20_000, rel=0.04)


def test_size_limit_applies_to_uncompressed_bytes(monkeypatch):
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", len(TEXT))
    assert inspect_storage(MemoryStorage(gzip.compress(TEXT))).is_exact
    assert not inspect_storage(MemoryStorage(gzip.compress(TEXT * 2))).is_exact


@pytest.mark.parametrize("contents", [[], [b""], [b"\n\r\n", b""], [gzip.compress(b"", mtime=0)]])
def test_empty_input_is_rejected(contents):
    with pytest.raises(InvalidInputError, match="the input is empty"):
        inspect_storage(MemoryStorage(*contents))


def test_malformed_row_names_its_file_and_line(monkeypatch):
    monkeypatch.setattr("scatterfit.data.sources.content.DECOMPRESSED_BLOCK_SIZE", 10_000)
    with pytest.raises(InvalidInputError, match="day_1: line 2002: expected 40"):
        inspect_storage(MemoryStorage(TEXT, gzip.compress(TEXT + b"\n1\t2\n" + TEXT)))


def test_gzip_truncated_at_any_offset_is_rejected():
    member = gzip.compress(join_lines(LINES[:1]))
    for size in {*range(2, 2 * len(member))} - {len(member)}:
        with pytest.raises(InvalidInputError, match=r"day_0: (truncated|corrupt) gzip"):
            inspect_storage(MemoryStorage((member * 2)[:size]))


def test_corrupt_gzip_is_rejected():
    member = gzip.compress(TEXT)
    wrong_checksum = member[:-8] + bytes(4) + member[-4:]
    for content in (wrong_checksum, member + TEXT, member[:10] + b"\xff" * 100):
        with pytest.raises(InvalidInputError, match="day_0: corrupt gzip"):
            inspect_storage(MemoryStorage(content))


def test_planning_of_reads_and_listing_do_not_import_numpy():
    modules = "scatterfit.data.reader, scatterfit.data.sources.local"
    code = f"import sys, {modules}; print('numpy' in sys.modules)"
    assert subprocess.check_output([sys.executable, "-c", code], text=True).strip() == "False"
