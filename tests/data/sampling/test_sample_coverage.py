"""A sample covers the files, partitions, labels and times of a large input."""

import gc
import gzip
from itertools import pairwise

import numpy as np
import pyarrow as pa
import pytest
import zstandard
from msgspec.structs import replace
from pyarrow import csv, parquet

from scatterfit.config.data import DataConfig
from scatterfit.core.input_files import InputFile
from scatterfit.core.rows import DEFAULT_OPTIONS
from scatterfit.data.inspection.files import inspect_samples
from scatterfit.data.inspection.training_sample import read_training_sample
from scatterfit.data.order.path_times import assign_path_times
from scatterfit.data.order.plan import ReadPlan
from scatterfit.data.sampling.sampler import Sampler
from scatterfit.errors import InvalidInputError
from tests.data.helpers import MemoryStorage
from tests.data.inspection.test_order_choice import read_rounds
from tests.data.writers import encode_json_lines, encode_table

CONFIG = DataConfig(train=(), label="clicked", numeric=(), categorical=("ad",))
SAMPLING = "scatterfit.data.sampling.sampler"
ORDER_CHOICE = "scatterfit.data.inspection.order_choice"


def encode_csv(table):
    stream = pa.BufferOutputStream()
    csv.write_csv(table, stream)
    return stream.getvalue().to_pybytes()


ENCODERS = {
    "csv": encode_csv,
    "gzip": lambda table: gzip.compress(encode_csv(table), 1),
    "zstd": lambda table: zstandard.compress(encode_csv(table)),
    "parquet": lambda table: encode_table(table, row_group_size=10**6),
}


def generate_table(row_count, click_rate=0.1, seed=0, **columns):
    generator = np.random.default_rng(seed)
    clicks = (generator.random(row_count) < click_rate).astype(int)
    return pa.table({"clicked": clicks, "ad": generator.integers(100, 999, row_count), **columns})


def inspect_contents(contents, config=CONFIG):
    storage = MemoryStorage()
    storage.contents = contents
    files = assign_path_times([InputFile(name, len(content)) for name, content in contents.items()])
    return inspect_samples(Sampler(files, storage), config, DEFAULT_OPTIONS, 0, None)


def inspect_tables(tables, encoding, config=CONFIG):
    return inspect_contents({name: ENCODERS[encoding](t) for name, t in tables.items()}, config)


def list_round_rates(inspection):
    rounds = read_rounds(inspection.dataset, inspection.sampler.source, 5)
    return [labels.mean() for labels, _ in rounds]


@pytest.fixture
def large_input(monkeypatch):
    """Every unit is expensive, only two are deep, and the rows are neither counted nor resident."""
    monkeypatch.setattr(f"{SAMPLING}.SMALL_INPUT_SIZE", 0)
    monkeypatch.setattr(f"{SAMPLING}.MAX_DOWNLOAD_SIZE", 0)
    monkeypatch.setattr(f"{SAMPLING}.MIN_DRAW_COUNT", 128)
    monkeypatch.setattr(f"{SAMPLING}.SAMPLE_ROW_COUNT", 150)
    monkeypatch.setattr("scatterfit.data.sampling.sample_units.FIRST_READ_SIZE", 1)
    monkeypatch.setattr("scatterfit.data.sampling.sample_units.READ_SIZE", 1)
    monkeypatch.setattr(f"{ORDER_CHOICE}.MAX_RESIDENT_SIZE", 0)


@pytest.mark.parametrize("encoding", ["gzip", "parquet"])
@pytest.mark.parametrize("file_minute_count", [60, 1440])
def test_bins_cover_the_day_in_hourly_and_daily_files(large_input, encoding, file_minute_count):
    offsets = np.arange(12_000) * file_minute_count / 12_000
    tables = {
        f"part-{i}": generate_table(12_000, seed=i, minute=(i * file_minute_count + offsets) % 1440)
        for i in range(48)
    }
    dataset = inspect_tables(tables, encoding, replace(CONFIG, numeric=("minute",))).dataset
    assert np.diff([0, *dataset.config.features.fields[0].boundaries, 1440]).max() <= 90


@pytest.mark.parametrize("encoding", ENCODERS)
@pytest.mark.parametrize("file_count", [3, 150])
def test_label_directories_give_the_click_rate(large_input, encoding, file_count):
    tables = {
        f"clicked={label}/part-{index}": generate_table(row_count // file_count, label, index)
        for label, row_count in enumerate([600_000, 15_000])
        for index in range(file_count)
    }
    inspection = inspect_tables(tables, encoding)
    summary = inspection.dataset.summary
    assert (summary.row_count, summary.positive_rate) == pytest.approx((615_000, 1 / 41), rel=0.05)
    tuning_rows = read_training_sample(inspection.dataset, inspection, 100_000)
    # A tiny file has fewer rows than its share of the tuning sample.
    assert tuning_rows.labels.mean() == pytest.approx(1 / 41, rel=0.25 if file_count == 3 else 0.6)


@pytest.mark.parametrize("encoding", ["gzip", "zstd"])
def test_row_count_holds_for_unequal_compression_ratios(large_input, encoding):
    generator = np.random.default_rng(0)
    cookies = np.array([generator.bytes(40).hex() for _ in range(3000)])
    wide = generate_table(30_000, cookie=generator.choice(cookies, 30_000))
    contents = [ENCODERS[encoding](table) for table in (wide, generate_table(60_000))]
    dataset = inspect_contents({f"part-{i}": contents[i > 6] for i in range(10)}).dataset
    assert dataset.summary.row_count == pytest.approx(390_000, rel=0.1)


@pytest.mark.parametrize("encoding", ["gzip", "parquet"])
@pytest.mark.parametrize("condition", ["hour >= 12", "hour < 12", "day >= 5"])
def test_row_count_holds_under_a_filter_on_the_time(large_input, encoding, condition):
    hours = np.arange(48_000) // 2000
    tables = {f"day_{i}": generate_table(48_000, hour=hours, day=0 * hours + i) for i in range(10)}
    dataset = inspect_tables(tables, encoding, replace(CONFIG, filter=condition)).dataset
    assert dataset.summary.row_count == pytest.approx(240_000, rel=0.1)


def test_shuffled_blocks_are_large_if_a_minority_of_the_bytes_is_compressed(
    large_input, monkeypatch
):
    table = generate_table(100_000)
    contents = {"a": ENCODERS["gzip"](table), "b": encode_csv(table)}
    monkeypatch.setattr("scatterfit.data.order.plan.MAX_SKIPPED_SIZE", 10 * len(contents["a"]))
    dataset = inspect_contents(contents, replace(CONFIG, shuffle=True)).dataset
    assert ReadPlan(dataset, 1).count_blocks() * len(contents["a"]) / dataset.size < 12


def test_small_input_has_no_estimate_of_its_size(monkeypatch):
    names = tuple(f"n{index}" for index in range(20))
    table = generate_table(5000, **dict.fromkeys(names, np.arange(5000) % 10))
    contents = {"a": ENCODERS["gzip"](table.slice(0, 1000)), "b": encode_csv(table)}
    monkeypatch.setattr(f"{SAMPLING}.SMALL_INPUT_SIZE", 1.25 * len(contents["b"]))
    assert inspect_contents(contents, replace(CONFIG, numeric=names)).dataset.is_exact


@pytest.mark.parametrize(
    ("name", "is_shuffled"),
    [
        ("release", False),
        ("model_version", False),
        ("campaign", True),
        ("app_version", True),
    ],
)
def test_successive_releases_keep_file_order(name, is_shuffled):
    tables = {
        f"part-{i}": generate_table(2000, seed=i, **{name: [i // 2] * 2000}) for i in range(10)
    }
    dataset = inspect_tables(tables, "csv", replace(CONFIG, categorical=("ad", name))).dataset
    assert dataset.order.shuffles_blocks == is_shuffled


@pytest.mark.parametrize("encoding", ENCODERS)
def test_rows_of_a_filter_are_found_between_the_samples(monkeypatch, encoding):
    content = ENCODERS[encoding](generate_table(200_000, second=np.arange(200_000)))
    monkeypatch.setattr(f"{SAMPLING}.SMALL_INPUT_SIZE", len(content) - 1)
    monkeypatch.setattr(f"{SAMPLING}.SAMPLE_COUNT", 1)
    config = replace(CONFIG, filter="second BETWEEN 100001 AND 100300")
    inspection = inspect_contents({"part": content}, config)
    assert inspection.dataset.summary.row_count == inspection.rows.row_count == 300


def test_lists_and_types_are_found_in_any_partition(large_input):
    def encode_partition(tags, code):
        rows = [{"clicked": i % 2, "ad": i, "tags": tags, "code": code} for i in range(2000)]
        return gzip.compress(encode_json_lines(rows))

    contents = {f"site=web/part-{index}": encode_partition(None, 7) for index in range(30)}
    contents = {"site=app/part-0": encode_partition(["a", "b"], 7.5), **contents}
    config = replace(CONFIG, categorical=("tags", "next"), derived={"next": "code + 1"})
    features = inspect_contents(contents, config).dataset.config.features
    assert [field.name for field in features.list_fields] == ["tags"]
    assert features.column_types["code"] == "DOUBLE"


def test_footers_are_freed_without_the_garbage_collector(large_input):
    def count_footers():
        return sum(type(value) is parquet.FileMetaData for value in gc.get_objects())

    contents = dict.fromkeys("abcdefgh", ENCODERS["parquet"](generate_table(5000)))
    gc.disable()
    try:
        initial_count = count_footers()
        inspect_contents(contents)
        assert count_footers() <= initial_count + 1  # A thread may still be returning.
    finally:
        gc.enable()


@pytest.mark.parametrize("seed", range(24))
def test_any_mixture_of_files_is_estimated_without_repeating_a_row(large_input, monkeypatch, seed):
    generator = np.random.default_rng(seed)
    monkeypatch.setattr(f"{SAMPLING}.MIN_DRAW_COUNT", generator.choice([32, 128]))
    encoders = [*ENCODERS.values(), lambda table: encode_table(table, row_group_size=1700)]
    row_counts = [20_000, *generator.choice([0, 1, 3, 200, 5000], generator.choice([0, 3, 25]))]
    contents = {"empty": b""}
    for index, (start, end) in enumerate(
        pairwise([0, *generator.permutation(row_counts).cumsum()])
    ):
        table = generate_table(end - start, seed=index, row=np.arange(start, end))
        contents[f"part-{index}"] = encoders[generator.integers(len(encoders))](table)
    inspection = inspect_contents(contents, replace(CONFIG, categorical=("row", "ad")))
    assert inspection.dataset.summary.row_count == pytest.approx(sum(row_counts), rel=0.15)
    assert not inspection.dataset.order.is_mixed
    request = inspection.dataset.request
    for samples in (
        inspection.samples,
        inspection.sampler.read_longer_samples(request, 9000, False),
    ):
        hashes = np.concatenate([sample.rows.hashes for sample in samples])
        assert len(np.unique(hashes, axis=0)) == len(hashes) > 4000


@pytest.mark.parametrize("encoding", ENCODERS)
@pytest.mark.parametrize(("max_size", "sampled_count"), [(1 << 20, 310), (1000, 10)])
def test_rows_of_a_filter_are_found_in_a_very_large_input(
    large_input, monkeypatch, encoding, max_size, sampled_count
):
    monkeypatch.setattr(f"{SAMPLING}.SAMPLE_COUNT", 1)
    monkeypatch.setattr(f"{SAMPLING}.MAX_KEPT_SIZE", max_size)
    tables = {"part": generate_table(200_000, second=np.arange(200_000))}
    config = replace(CONFIG, filter="second BETWEEN 100001 AND 100310")
    inspection = inspect_tables(tables, encoding, config)
    assert inspection.dataset.summary.row_count == 310
    assert inspection.rows.row_count == sampled_count
    with pytest.raises(InvalidInputError, match=r"data\.filter keeps no row$"):
        inspect_tables(tables, encoding, replace(config, filter="second < 0"))


def test_filter_without_sampled_rows_is_refused_before_a_full_pass(large_input, monkeypatch):
    monkeypatch.setattr(f"{SAMPLING}.SAMPLE_COUNT", 1)
    content = encode_csv(generate_table(1_000_000, row=np.arange(1_000_000)))
    storage = MemoryStorage(content)
    config = replace(CONFIG, filter="row = 500001", max_search_mb=12)
    with pytest.raises(InvalidInputError, match=r"keeps no row .* data\.max_search_mb = 13 "):
        inspect_samples(Sampler(storage.files, storage), config, DEFAULT_OPTIONS, 0, None)
    assert sum(storage.read_sizes) < len(content) / 2
    inspection = inspect_contents({"part": content}, replace(config, max_search_mb=13))
    assert inspection.dataset.summary.row_count == 1


@pytest.mark.parametrize("day", [11, 23])
def test_one_day_of_a_wide_table_is_found_without_a_full_pass(monkeypatch, day):
    wide = {f"c{index}": np.random.default_rng(index).random(1000) for index in range(30)}
    contents = {
        f"part-{index}": encode_table(generate_table(1000, day=[index] * 1000, **wide))
        for index in range(40)
    }
    settings = {"SMALL_INPUT_SIZE": 0, "SAMPLE_COUNT": 10, "MIN_DRAW_COUNT": 2}
    for name, value in (settings | {"MAX_DOWNLOAD_SIZE": 50_000}).items():
        monkeypatch.setattr(f"{SAMPLING}.{name}", value)
    config = replace(CONFIG, categorical=("ad", *wide), filter=f"day = {day}", max_search_mb=1)
    inspection = inspect_contents(contents, config)
    assert inspection.dataset.summary.row_count == 1000
    assert {sample.file_index for sample in inspection.samples} <= set(range(day - 2, day + 3))
