import tempfile

import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import scatterfit
from scatterfit.errors import InvalidInputError, InvalidJobError
from scatterfit.platforms.selection import open_platform
from tests.jobs import INSTANT_EMULATOR

CONVERTERS = {
    "arrow": lambda table: table,
    "reader": lambda table: table.to_reader(max_chunksize=70),
    "pandas": lambda table: table.to_pandas().assign(unused=object()).set_index("ad_id"),
    "polars": lambda table: pl.from_arrow(table).cast({"site": pl.Categorical}),
    "list": lambda table: [table[:200], pl.from_arrow(table[200:])],
}


@pytest.fixture(autouse=True)
def _check_cleanup(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    yield
    assert not list(tmp_path.rglob("data.*"))


def generate_table(seed):
    rng = np.random.default_rng(seed)
    return pa.table(
        {
            "label": rng.random(500) < 0.3,
            "price": pa.array(rng.random(500), mask=rng.random(500) < 0.1),
            "ad_id": rng.integers(20, size=500),
            "site": rng.choice(["a", "b", None], 500),
            "device": [{"os": str(value)} for value in rng.integers(3, size=500)],
        }
    )


def create_job(train, holdout=()):
    columns = {"numeric": ["price"], "categorical": ["ad_id", "site", "device.os"]}
    return {
        "data": {"train": train, "holdout": holdout, **columns},
        "model": {"parameter_count": 8000},
        "training": {"shard_count": 2, "round_count": 3},
        "emulator": INSTANT_EMULATOR,
    }


def train_on_files():
    for seed, name in enumerate(["train", "holdout"]):
        pq.write_table(generate_table(seed), name)
    return scatterfit.train_reference(create_job("train", "holdout"))


@pytest.mark.parametrize("convert", CONVERTERS.values(), ids=CONVERTERS)
def test_frames_train_like_files(convert):
    job = create_job(convert(generate_table(0)), convert(generate_table(1)))
    result = scatterfit.train_reference(job)
    expected = train_on_files()
    assert (result.model_digest, result.metrics) == (expected.model_digest, expected.metrics)


def test_frame_has_the_columns_of_expressions_and_the_same_holdout_in_every_run():
    job = create_job(generate_table(0).append_column("age", pa.array(range(500))).to_pandas())
    job["data"] |= {"filter": "age < 400", "holdout_fraction": 0.25}
    first, second = (scatterfit.train_reference(job) for _ in range(2))
    assert first.row_count == pytest.approx(300, abs=30)
    assert (first.model_digest, first.metrics) == (second.model_digest, second.metrics)


def test_workers_train_on_a_frame():
    expected = train_on_files()
    job = create_job(generate_table(0).to_pandas(), "holdout")
    assert not scatterfit.plan(job).refusals
    with open_platform(None, scatterfit.load_job(create_job("train"))) as platform:
        assert scatterfit.train(job, platform=platform).model_digest == expected.model_digest
        run_id = scatterfit.submit(job, platform=platform).run_id
        assert scatterfit.resume(run_id, platform=platform).model_digest == expected.model_digest


@pytest.mark.parametrize(
    ("damage", "message"),
    [
        (lambda frame: frame.drop(columns="site"), ": no column is named 'site'"),
        (lambda frame: frame.assign(label=7), ": row 1"),
        (lambda frame: frame.assign(site=object()), " cannot be converted"),
        (lambda frame: frame[:0], ": the input is empty"),
    ],
)
def test_errors_name_the_frame(damage, message):
    job = create_job(generate_table(0), damage(generate_table(1).to_pandas()))
    with pytest.raises(InvalidInputError, match=rf"^the data frame data\.holdout{message}"):
        scatterfit.train_reference(job)


def test_frame_cannot_be_scheduled():
    with pytest.raises(InvalidJobError, match="accept a data frame"):
        scatterfit.schedule(create_job(generate_table(0)) | {"schedule": {"time": "03:00"}})
