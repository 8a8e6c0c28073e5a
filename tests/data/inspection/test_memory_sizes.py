"""The planned memory covers what a cursor holds of the most demanding file."""

import pyarrow as pa
import pytest
import zstandard
from msgspec.structs import replace

from scatterfit.planner.inputs import profile_dataset
from tests.data.formats import encode_table
from tests.data.inspection.test_sample_coverage import encode_csv, generate_table, inspect_contents
from tests.planner.datasets import describe_logs, plan_logs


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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the file is neither sampled nor among the largest"
)
def test_large_footer_of_a_small_file_is_planned():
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the file is not sampled")
def test_large_window_of_one_among_many_files_is_planned():
    text = encode_csv(generate_table(5000))
    typical = zstandard.ZstdCompressor(write_content_size=False).compress(text)
    unusual = typical[:5] + bytes([(31 - 10) << 3]) + typical[6:]  # The window descriptor.
    contents = {f"part-{index}": unusual if index == 201 else typical for index in range(4001)}
    assert inspect_contents(contents).dataset.layout.window_size >= len(text)
