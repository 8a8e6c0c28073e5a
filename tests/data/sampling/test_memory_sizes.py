"""The planned memory covers what a cursor holds of the most demanding sampled file."""

import numpy as np
import pyarrow as pa
import pytest
import zstandard
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.data.sampling import sampler
from scatterfit.planner.inputs import profile_dataset
from tests.data.sampling.test_sample_coverage import encode_csv, generate_table, inspect_contents
from tests.data.writers import encode_table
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


@pytest.mark.parametrize(("column_count", "list_length"), [(1, 200), (100, 1)])
def test_the_sample_of_long_rows_is_bounded_by_bytes(column_count, list_length, monkeypatch):
    max_size = 2 << 20
    monkeypatch.setattr(sampler, "SMALL_INPUT_SIZE", 0)
    monkeypatch.setattr(sampler, "MAX_SAMPLE_SIZE", max_size)
    row_count = 5000
    generator = np.random.default_rng(0)
    columns = {f"id_{i}": generator.integers(9, size=row_count) for i in range(column_count)}
    columns["items"] = list(generator.integers(9, size=(row_count, list_length)))
    content = encode_table(generate_table(row_count, **columns))
    config = DataConfig(train=(), label="clicked", numeric=(), categorical=tuple(columns))
    inspection = inspect_contents(dict.fromkeys("abcd", content), config)
    assert max_size / 16 < sum(sample.rows.size for sample in inspection.samples) <= max_size
    summary = inspection.dataset.summary
    assert summary.row_count == pytest.approx(4 * row_count, rel=0.1)
    assert summary.mean_list_value_count == pytest.approx(list_length)
