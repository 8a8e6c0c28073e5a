"""Valid logs must not fail as diverged."""

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from pyarrow import csv, parquet

import scatterfit
from scatterfit.errors import ModelError
from scatterfit.synthetic.logs import generate_text
from scatterfit.synthetic.workload import Workload

NAMES = ["ad", "site", "device"]


def generate_rows(row_count, seed):
    random = np.random.default_rng(seed)
    rows = pd.DataFrame(random.integers(0, 10, (row_count, 3)), columns=NAMES)
    return rows.assign(label=random.random(row_count) < 0.24 + rows.ad % 2 * 0.12)


def test_large_guard_sample_accepts_declared_late_labels():
    train, holdout = (generate_rows(100_000, seed) for seed in range(2))
    delays = np.random.default_rng(0).exponential(len(train) / 7, len(train))
    train["label"] &= train.index + delays < len(train)
    job = {
        "data": {"train": train, "holdout": holdout, "categorical": NAMES},
        "training": {"shard_count": 4, "divergence_check_fraction": 0.5},
    }
    with pytest.raises(ModelError, match=r"data\.label_delay_seconds"):
        scatterfit.train_reference(job)
    train["ts"] = pd.to_datetime(train.index, unit="s")
    job["data"] |= {"time": "ts", "label_delay_seconds": len(train) / 2}
    assert scatterfit.train_reference(job).metrics.normalized_entropy < 1


@pytest.mark.slow
def test_partitions_with_the_same_rows_do_not_diverge(tmp_path):
    path = tmp_path / "part.tsv"
    path.write_bytes(generate_text(Workload(), 0, 1_000_000, 1_000_000))
    for index in range(16):
        (tmp_path / f"logs/region={index}").mkdir(parents=True)
        (tmp_path / f"logs/region={index}/part.tsv").hardlink_to(path)
    job = {
        "data": {"train": tmp_path / "logs"},
        "model": {"parameter_count": 1_000_000},
        "training": {"shard_count": 4, "tune": False},
    }
    assert scatterfit.train_reference(job).row_count == 16_000_000


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=ModelError, reason="the copies are not detected")
def test_partitions_whose_rows_differ_in_two_fields_do_not_diverge(tmp_path):
    names = [f"field_{index}" for index in range(39)]
    rows = csv.read_csv(
        pa.BufferReader(generate_text(Workload(), 0, 1_000_000, 1_000_000)),
        csv.ReadOptions(column_names=["label", *names]),
        csv.ParseOptions(delimiter="\t"),
    )
    parquet.write_table(rows, tmp_path / "part", row_group_size=50_000)
    for index in range(16):
        (directory := tmp_path / f"logs/region={index}/server={index}").mkdir(parents=True)
        (directory / "part").hardlink_to(tmp_path / "part")
    columns = {"numeric": names[:13], "categorical": [*names[13:], "region", "server"]}
    job = {
        "data": {"train": tmp_path / "logs", **columns},
        "model": {"parameter_count": 1_000_000},
        "training": {"shard_count": 4, "tune": False},
    }
    assert scatterfit.train_reference(job).row_count == 16_000_000
