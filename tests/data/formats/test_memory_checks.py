"""A task asks for more memory before it allocates what no sampled file has needed."""

import re

import pyarrow as pa
import pytest
import zstandard

import scatterfit
from scatterfit.core import memory
from scatterfit.data.sources.compression import decompress_blocks
from scatterfit.errors import MemoryLimitError
from tests.data.helpers import MemoryStorage, create_reader, read_file_range
from tests.data.sampling.test_sample_coverage import CONFIG, encode_csv, generate_table
from tests.data.writers import encode_table
from tests.jobs import INSTANT_EMULATOR

ROW_COUNT = 6000
LONG_VALUES = ["a"] * (ROW_COUNT - 1000) + [f"{index:010000}" for index in range(1000)]


def encode_large_footer():
    return encode_table(generate_table(ROW_COUNT), row_group_size=1)


def encode_late_dictionary():
    table = generate_table(ROW_COUNT, ad=LONG_VALUES)
    return encode_table(table, compression="zstd", row_group_size=ROW_COUNT // 2)


def encode_late_data_page():
    table = generate_table(ROW_COUNT, ad=LONG_VALUES)
    options = {"use_dictionary": False, "data_page_size": 1000, "write_batch_size": 1000}
    return encode_table(table, compression="lz4", **options)


def encode_late_window(window_log=27):
    header, _, rows = encode_csv(generate_table(ROW_COUNT, ad=LONG_VALUES)).partition(b"\n")
    parameters = zstandard.ZstdCompressionParameters(window_log=window_log)
    stream = zstandard.ZstdCompressor(compression_params=parameters).compressobj()
    return zstandard.compress(header + b"\n") + stream.compress(rows) + stream.flush()


def count_rows(content, memory_mb, monkeypatch):
    """The process takes 1,000 MB already."""
    monkeypatch.setenv("AWS_LAMBDA_FUNCTION_MEMORY_SIZE", str(memory_mb))
    monkeypatch.setattr(memory, "read_resident_size", lambda: 1000 << 20)
    return sum(batch.row_count for batch in read_file_range(MemoryStorage(content), CONFIG))


@pytest.mark.parametrize(
    ("encode_file", "subject"),
    [
        (encode_large_footer, "the Parquet footer"),
        (encode_late_dictionary, "a page of column 'ad'"),
        (encode_late_data_page, "a page of column 'ad'"),
        (encode_late_window, "the zstd window"),
    ],
)
def test_error_names_the_file_and_the_memory_that_suffices(encode_file, subject, monkeypatch):
    content = encode_file()
    with pytest.raises(MemoryLimitError, match=f"day_0: {subject} .*memory_mb = 1005") as error:
        count_rows(content, 1005, monkeypatch)
    memory_mb = int(re.search(r"--memory-mb (\d+)", str(error.value))[1])
    assert count_rows(content, memory_mb, monkeypatch) == ROW_COUNT


def test_large_chunk_of_small_pages_needs_no_free_memory(monkeypatch):
    table = generate_table(ROW_COUNT, ad=LONG_VALUES)
    content = encode_table(table, compression="lz4", use_dictionary=False, write_batch_size=10)
    assert count_rows(content, 1000, monkeypatch) == ROW_COUNT


def test_window_needs_only_the_memory_that_its_content_fills(monkeypatch):
    assert count_rows(encode_late_window(31), 1100, monkeypatch) == ROW_COUNT


def test_first_step_of_a_large_window_is_checked(monkeypatch):
    parameters = zstandard.ZstdCompressionParameters(window_log=27)
    stream = zstandard.ZstdCompressor(compression_params=parameters).compressobj()
    content = b"".join(stream.compress(bytes(1 << 20)) for _ in range(120)) + stream.flush()
    monkeypatch.setenv("AWS_LAMBDA_FUNCTION_MEMORY_SIZE", "1070")
    monkeypatch.setattr(memory, "read_resident_size", lambda: 1000 << 20)
    with pytest.raises(MemoryLimitError):
        next(decompress_blocks([content], "day_0"))


def test_checks_within_a_step_change_no_piece(monkeypatch):
    """The pieces' offsets decide which task reads a row."""
    content = encode_late_window() * 2
    pieces = list(decompress_blocks([content], "day_0"))
    monkeypatch.setattr("scatterfit.data.sources.compression.MAX_USUAL_WINDOW_SIZE", 1 << 31)
    assert pieces == list(decompress_blocks([content], "day_0"))


def test_inspection_does_not_open_every_file(monkeypatch):
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)
    storage = MemoryStorage(*[encode_table(generate_table(600))] * 3000)
    create_reader(storage, config=CONFIG)
    assert len(storage.read_sizes) < 300


@pytest.fixture
def job_with_large_page(tmp_path):
    """The second row group of one among many files has a dictionary of 300 MB."""
    logs = tmp_path / "logs"
    logs.mkdir()
    for index in range(40):
        (logs / f"{index}.parquet").write_bytes(encode_table(generate_table(500, seed=index)))
    values = pa.array(["a"] * ROW_COUNT + [f"{index:050000}" for index in range(ROW_COUNT)])
    table = generate_table(len(values), ad=values)
    options = {"row_group_size": ROW_COUNT, "dictionary_pagesize_limit": 1 << 30}
    (logs / "20.parquet").write_bytes(encode_table(table, compression="zstd", **options))
    return {
        "data": {"train": logs, "label": "clicked", "categorical": ["ad"]},
        "model": {"parameter_count": 40_000},
        "training": {"tune": False},
        "emulator": INSTANT_EMULATOR,
    }


@pytest.mark.slow
def test_run_raises_a_planned_memory_size(job_with_large_page, monkeypatch):
    monkeypatch.setattr("scatterfit.planner.choice.MIN_MEMORY_GAIN", 0.99)
    assert scatterfit.plan(job_with_large_page).memory_mb < 900
    result = scatterfit.train(job_with_large_page)
    assert result.state == "succeeded"
    assert result.model_digest == scatterfit.train_reference(job_with_large_page).model_digest


@pytest.mark.slow
def test_run_with_a_fixed_size_stalls_and_resumes_with_the_advised_one(job_with_large_page):
    result = scatterfit.train(job_with_large_page | {"workers": {"memory_mb": 700}})
    assert result.state == "stalled"
    advice = re.search(r"20\.parquet: a page of column 'ad' .*--memory-mb (\d+)", result.reason)
    changes = scatterfit.RunChanges(memory_mb=int(advice[1]))
    assert scatterfit.resume(result.run_id, changes=changes).state == "succeeded"
