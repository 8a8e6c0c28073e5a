"""The planned memory covers what a cursor holds of the most demanding file."""

import pyarrow as pa
import pytest
import zstandard
from msgspec.structs import replace

from scatterfit.data.formats.interface import Layout
from scatterfit.data.sampling import cursor_sizes
from scatterfit.planner.inputs import profile_dataset
from tests.data.sampling.test_sample_coverage import encode_csv, generate_table, inspect_contents
from tests.data.writers import encode_table
from tests.planner.datasets import describe_logs, plan_logs

UNMEASURED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the file is neither sampled nor among the largest"
)


@pytest.mark.parametrize(
    ("window_log", "row_count", "expected_mb"),
    [(21, 3_500_000, 0), (24, 3_500_000, 16), (27, 1000, 0)],
)
def test_long_zstd_window_is_planned(window_log, row_count, expected_mb):
    parameters = zstandard.ZstdCompressionParameters(window_log=window_log)
    stream = zstandard.ZstdCompressor(compression_params=parameters).compressobj()
    text = encode_csv(generate_table(row_count))
    small = encode_csv(generate_table(1000))
    contents = {"a": small, "b": stream.compress(text) + stream.flush(), "c": small}
    assert profile_dataset(inspect_contents(contents).dataset).decoded_size >> 20 == expected_mb


@pytest.mark.parametrize("max_file_count", [10_000, pytest.param(100, marks=UNMEASURED)])
def test_large_footer_of_a_small_file_is_planned(monkeypatch, max_file_count):
    monkeypatch.setattr(cursor_sizes, "MAX_MEASURED_FILE_COUNT", max_file_count)
    table = generate_table(100)
    typical = encode_table(pa.concat_tables([table] * 50), compression="none", use_dictionary=False)
    unusual = encode_table(table, row_group_size=1)
    contents = {f"part-{index}": unusual if index == 200 else typical for index in range(401)}
    layout = inspect_contents(contents).dataset.layout
    assert layout.footer_size == int.from_bytes(unusual[-8:-4], "little")


def test_one_stream_is_planned_with_one_window():
    logs = describe_logs(10**7, is_compressed=True)
    larger = replace(logs, layout=replace(logs.layout, window_size=128 << 20))
    tables = {"training": {"shard_count": 1}, "workers": {"memory_mb": 3008}}
    usual_mb, larger_mb = (plan_logs(d, **tables).peak_memory_mb for d in (logs, larger))
    assert larger_mb - usual_mb == pytest.approx(128, abs=1)


def test_planned_window_covers_a_file_whose_head_compresses_less():
    parameters = zstandard.ZstdCompressionParameters(window_log=27, enable_ldm=True)
    stream = zstandard.ZstdCompressor(compression_params=parameters).compressobj()
    text = encode_csv(pa.concat_tables([generate_table(1_500_000)] * 3))
    layout = inspect_contents({"a": stream.compress(text) + stream.flush()}).dataset.layout
    assert layout.window_size >= len(text)


def test_large_window_of_one_among_many_files_is_planned():
    text = encode_csv(generate_table(5000))
    typical = zstandard.ZstdCompressor(write_content_size=False).compress(text)
    unusual = typical[:5] + bytes([(31 - 10) << 3]) + typical[6:]  # The window descriptor.
    contents = {f"part-{index}": unusual if index == 201 else typical for index in range(4001)}
    assert inspect_contents(contents).dataset.layout.window_size >= len(text)


@pytest.mark.parametrize("small_input_size", [0, 64 << 20])
def test_large_page_of_a_small_file_is_planned(monkeypatch, small_input_size):
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", small_input_size)
    values = [f"{index:010000}" for index in range(1000)]
    unusual = encode_table(generate_table(1000, ad=values), compression="zstd")
    smaller, larger = (encode_table(generate_table(count)) for count in (500, 9000))
    assert len(smaller) < len(unusual) < len(larger)
    contents = {f"part-{index}": larger if index % 2 else smaller for index in range(401)}
    layout = inspect_contents(contents | {"part-200": unusual}).dataset.layout
    assert layout.page_size >= 10**7
    assert layout.total_excess_size == layout.max_excess_size > 10**7


@pytest.mark.parametrize(("file_count", "expected"), [(1, 300), (3, 500), (8, 1000), (20, 1000)])
def test_unusual_file_is_planned_for_one_stream(file_count, expected):
    layout = Layout(window_size=1000, max_excess_size=800, total_excess_size=800 * file_count)
    assert layout.compute_stream_size(8) == expected
    assert layout.compute_stream_size(1) == 1000


def test_pages_of_an_unusual_file_are_not_planned_for_the_next_cursors():
    logs = describe_logs(10**7, is_compressed=True)
    size = 400 << 20
    layout = replace(logs.layout, page_size=size // 2, max_excess_size=size, total_excess_size=size)
    tables = {"training": {"shard_count": 1}, "workers": {"memory_mb": 3008}}
    larger_mb = plan_logs(replace(logs, layout=layout), **tables).peak_memory_mb
    assert larger_mb - plan_logs(logs, **tables).peak_memory_mb == pytest.approx(400, abs=1)
