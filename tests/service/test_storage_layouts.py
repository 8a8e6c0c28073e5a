"""The same rows train equally well on real workers in every format, file size and label order."""

import shutil

import numpy as np
import pyarrow as pa
import pytest

import scatterfit
from tests.data.sampling.test_sample_coverage import ENCODERS
from tests.invocations import check_no_failed_invocations
from tests.jobs import INSTANT_EMULATOR

ROW_COUNT = 480_000
FILE_COUNT = 4
MIN_RETAINED_FRACTION = 0.98
MIXTURE = ("gzip", "csv", "parquet", "zstd")


def generate_rows(row_count, seed):
    effects = np.random.default_rng(100).normal(0, 0.8, (2, 200))
    generator = np.random.default_rng(seed)
    ads, sites = generator.integers(0, 200, (2, row_count))
    probabilities = 1 / (1 + np.exp(2.5 - effects[0][ads] - effects[1][sites]))
    clicks = (generator.random(row_count) < probabilities).astype(int)
    return pa.table({"clicked": clicks, "ad": ads, "site": sites})


def split_table(table, count):
    return [table.take(indices) for indices in np.array_split(np.arange(len(table)), count)]


def arrange_rows(table, label_order):
    """Return the rows of each file by its path."""
    if label_order == "partitioned":
        labels = table["clicked"].to_numpy()
        return {
            f"clicked={label}/part-{index}": part
            for label in (0, 1)
            for index, part in enumerate(split_table(table.filter(labels == label), FILE_COUNT))
        }
    table = table.sort_by("clicked") if label_order == "sorted" else table
    return {f"part-{index}": part for index, part in enumerate(split_table(table, FILE_COUNT))}


def add_tokens(table, size, seed):
    """Append an unused random column, which decides the stored size and the compression ratio."""
    digits = np.random.default_rng(seed).bytes(len(table) * size // 2).hex().encode()
    tokens = pa.Array.from_buffers(pa.binary(size), len(table), [None, pa.py_buffer(digits)])
    return table.append_column("token", tokens.cast(pa.string()))


def write_logs(directory, tables, encodings, token_sizes=(2,)):
    for index, (name, table) in enumerate(tables.items()):
        path = directory / name
        path.parent.mkdir(parents=True, exist_ok=True)
        padded = add_tokens(table, token_sizes[index % len(token_sizes)], index)
        path.write_bytes(ENCODERS[encodings[index % len(encodings)]](padded))


class Comparison:
    """Rows, and the gain over a constant that small Parquet files of them give."""

    def __init__(self, directory, row_count):
        self.rows = generate_rows(row_count, seed=0)
        self._directory = directory
        write_logs(directory, {"holdout": generate_rows(100_000, seed=1)}, ["parquet"])
        write_logs(directory / "logs", arrange_rows(self.rows, "time"), ["parquet"])

    def check_training(self, directory, shard_count):
        job = self._create_job(self._directory, shard_count)
        expected_gain = 1 - scatterfit.train_reference(job).metrics.normalized_entropy
        result = scatterfit.train(self._create_job(directory, shard_count))
        assert result.state == "succeeded", result.reason
        assert result.row_count == len(self.rows)
        assert result.positive_count == self.rows["clicked"].to_numpy().sum()
        assert 1 - result.metrics.normalized_entropy >= MIN_RETAINED_FRACTION * expected_gain
        check_no_failed_invocations(directory)

    def _create_job(self, directory, shard_count):
        paths = {"train": str(directory / "logs"), "holdout": str(self._directory / "holdout")}
        return {
            "data": paths | {"label": "clicked", "categorical": ["ad", "site"]},
            "model": {"parameter_count": 100_000},
            "training": {"shard_count": shard_count, "round_count": 6, "tune": False},
            "workers": {"count": shard_count},  # Only a worker with one shard reads ahead.
            "emulator": INSTANT_EMULATOR,
        }


@pytest.fixture(scope="module")
def comparison(tmp_path_factory):
    return Comparison(tmp_path_factory.mktemp("baseline"), ROW_COUNT)


@pytest.mark.parametrize("label_order", ["time", "sorted", "partitioned"])
@pytest.mark.parametrize("encodings", [*([name] for name in ENCODERS), MIXTURE], ids="+".join)
def test_layouts_with_reduced_thresholds(comparison, tmp_path, monkeypatch, encodings, label_order):
    """The client treats the input as one that is too large to be resident."""
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)
    monkeypatch.setattr("scatterfit.data.sampling.sampler.MAX_DOWNLOAD_SIZE", 1 << 20)
    monkeypatch.setattr("scatterfit.data.inspection.order_choice.MAX_RESIDENT_SIZE", 0)
    tables = arrange_rows(comparison.rows, label_order)
    write_logs(tmp_path / "logs", tables, encodings, token_sizes=(60, 60, 20, 4))
    comparison.check_training(tmp_path, shard_count=1 if encodings == ["zstd"] else 3)


@pytest.mark.slow
@pytest.mark.parametrize("label_order", ["time", "partitioned"])
def test_layouts_above_the_real_thresholds(comparison, tmp_path, monkeypatch, label_order):
    """The files are aligned with the shards."""
    monkeypatch.chdir(tmp_path)
    tables = arrange_rows(comparison.rows, label_order)
    write_logs(tmp_path / "logs", tables, ["gzip", "zstd"], token_sizes=(5400, 5400, 5400, 1000))
    assert sum(path.stat().st_size for path in (tmp_path / "logs").rglob("part-*")) > 1 << 30
    try:
        comparison.check_training(tmp_path, shard_count=3)
    finally:
        shutil.rmtree(tmp_path)  # pytest would keep the gigabytes.


def test_a_run_restarts_if_its_counts_contradict_the_sampled_click_rate(tmp_path, monkeypatch):
    for name, value in {"SMALL_INPUT_SIZE": 0, "SAMPLE_COUNT": 1, "MAX_EFFORT": 1}.items():
        monkeypatch.setattr(f"scatterfit.data.sampling.sampler.{name}", value)
    indices = np.arange(30_000)
    clicks = (indices % 100 == 0) | ((indices > 5000) & (indices < 10_000))
    table = pa.table({"label": clicks.astype(int), "ad": indices // 1000})
    write_logs(tmp_path, {"logs": table}, ["csv"])
    job = {"data": {"train": tmp_path / "logs", "categorical": ["ad"]}}
    job |= {"training": {"tune": False}, "emulator": INSTANT_EMULATOR}
    result = scatterfit.train(job, output_directory=tmp_path / "model")
    assert (result.state, result.row_count) == ("succeeded", len(clicks))
    assert result.model_digest == scatterfit.train_reference(job).model_digest
    summary = scatterfit.load_model(tmp_path / "model").description.summary
    assert summary.positive_rate == pytest.approx(clicks.mean())


def test_last_date_with_only_clicks_is_trained(tmp_path):
    table = generate_rows(100_000, seed=0)
    views, clicks = (table.filter(table["clicked"].to_numpy() == label) for label in (0, 1))
    parts = {"01/clicked=0": views, "01/clicked=1": clicks[1100:], "02/clicked=1": clicks[:1100]}
    write_logs(tmp_path / "logs", {f"dt=2026-03-{k}/part": t for k, t in parts.items()}, ["csv"])
    job = {
        "data": {"train": tmp_path / "logs", "label": "clicked", "categorical": ["ad", "site"]},
        "model": {"parameter_count": 100_000},
        "training": {"tune": False},
    }
    assert scatterfit.train_reference(job).positive_count == len(clicks)
