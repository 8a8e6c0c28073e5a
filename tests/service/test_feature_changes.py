"""A warm start across changes of the feature columns, on the emulator."""

import datetime
import json

import numpy as np
import pyarrow as pa
import pytest
from pyarrow import csv, parquet

import scatterfit
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.errors import InvalidJobError
from tests.jobs import INSTANT_EMULATOR
from tests.released.archive import EXPECTED, open_released_store
from tests.released.golden_jobs import pin_feature_version_1

NEXT_DATE = datetime.date.fromisoformat(EXPECTED["next_night"]["date"])
BASE_COLUMNS = {"numeric": ["latitude"], "categorical": ["ad", "site"]}


def create_rows(seed, row_count):
    generator = np.random.default_rng(seed)
    ad, site, device, noise = generator.integers(0, [[300], [5], [2], [5]], (4, row_count))
    latitude = 48.2 + 7 * generator.random(row_count)
    logits = 1.5 * np.sin(ad) + 0.3 * site + 1.5 * device + 0.4 * (latitude - 51.7) - 2.5
    labels = generator.random(row_count) < 1 / (1 + np.exp(-logits))
    columns = {"ad": ad, "site": site, "device": device, "noise": noise, "latitude": latitude}
    return pa.table({"label": labels, **columns})


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("logs")
    csv.write_csv(create_rows(0, 40_000), directory / "first.csv")
    csv.write_csv(create_rows(1, 4000), directory / "second.csv")
    parquet.write_table(create_rows(1, 4000), directory / "second.parquet")
    parquet.write_table(create_rows(2, 10_000), directory / "holdout.parquet")
    return directory


@pytest.fixture(scope="module")
def platform(directory):
    with open_local_emulator(
        directory / "emulator", EmulatorConfig(**INSTANT_EMULATOR)
    ) as platform:
        yield platform


def create_job(directory, model_type, name, **columns):
    paths = {"train": directory / name, "holdout": directory / "holdout.parquet"}
    return {
        "data": paths | BASE_COLUMNS | columns,
        "model": {"type": model_type, "parameter_count": 200_000},
        "training": {"shard_count": 1, "round_count": 2},
    }


def start_chain(directory, platform, model_type):
    """Return a function that trains the second night with other columns."""
    base = scatterfit.train(create_job(directory, model_type, "first.csv"), platform=platform)

    def continue_chain(name="second.csv", train=scatterfit.train_reference, **columns):
        job = create_job(directory, model_type, name, **columns) | {"warm_start_run": base.run_id}
        return train(job, directory / "model", platform=platform)

    return continue_chain


@pytest.fixture(scope="module")
def continue_fm(directory, platform):
    return start_chain(directory, platform, "fm")


def test_added_dropped_and_reordered_columns_keep_what_was_learned(directory, continue_fm, caplog):
    def compute_loss(**columns):
        return continue_fm(**columns).metrics.log_loss

    loss = compute_loss()
    assert not caplog.text
    cold = scatterfit.train_reference(create_job(directory, "fm", "second.csv")).metrics.log_loss
    assert loss < 0.97 * cold
    assert compute_loss(categorical=["site", "ad"]) == pytest.approx(loss, rel=1e-5)
    assert compute_loss(categorical=["noise", "ad", "site"]) < 1.002 * loss
    assert "adds 'noise'" in caplog.text
    assert compute_loss(categorical=["device", "ad", "site"]) < 0.95 * loss
    assert compute_loss(categorical=["device", "ad"]) < 0.97 * loss
    assert "drops 'site'" in caplog.text


def test_workers_formats_and_export_use_the_inherited_keys_and_bins(directory, continue_fm):
    columns = {"categorical": ["device", "site", "ad"], "crosses": [["site", "device"]]}
    result = continue_fm("second.parquet", scatterfit.train, **columns)
    description = json.loads((directory / "model" / "model.json").read_text())
    assert description["scatterfit_format_version"] == 6
    keys = [field["hash_key"] for field in description["data"]["features"]["fields"]]
    assert keys == [0, 3, 2, 1, 4]
    holdout = create_rows(2, 10_000)
    predictions = scatterfit.load_model(directory / "model").predict(holdout)
    likelihoods = np.where(holdout["label"], predictions, 1 - predictions)
    assert -np.log(likelihoods).mean() == pytest.approx(result.metrics.log_loss, rel=1e-5)
    assert continue_fm(**columns).model_digest == result.model_digest


def test_job_without_any_feature_of_the_base_is_refused(continue_fm):
    with pytest.raises(InvalidJobError, match="has none of that run's features"):
        continue_fm(numeric=[], categorical=["device"])


def test_network_accepts_another_order_and_refuses_other_fields(directory, platform):
    pytest.importorskip("torch")
    continue_dcn = start_chain(directory, platform, "dcn")
    assert continue_dcn(categorical=["site", "ad"]).model_digest == continue_dcn().model_digest
    with pytest.raises(InvalidJobError, match="field 'device' where that run has no field"):
        continue_dcn(categorical=["ad", "site", "device"])


def test_released_chain_keeps_its_quality_under_the_current_feature_version(tmp_path):
    job = scatterfit.load_job(EXPECTED["nightly_job"], NEXT_DATE)
    with open_released_store(tmp_path) as platform:
        current = scatterfit.train_reference(job, platform=platform)
        with pin_feature_version_1():
            released = scatterfit.train_reference(job, platform=platform)
    assert current.metrics.log_loss == pytest.approx(released.metrics.log_loss, rel=0.002)


def test_released_chain_continues_without_one_of_its_columns(tmp_path):
    names = {"numeric": ["I1", "I2"], "categorical": ["C3", "C1"]}
    with open_released_store(tmp_path) as platform:
        scatterfit.export(EXPECTED["runs"]["fm"]["run_id"], tmp_path / "old", platform=platform)
        assert scatterfit.load_model(tmp_path / "old").description.scatterfit_format_version == 1
        rows = pa.table({name: [0, 1] for name in ("label", "I1", "I2", "C1", "C3")})
        csv.write_csv(rows, tmp_path / "rows.csv")
        data = {"train": tmp_path / "rows.csv", "holdout": tmp_path / "rows2.csv"} | names
        csv.write_csv(rows, tmp_path / "rows2.csv")
        job = scatterfit.load_job(EXPECTED["nightly_job"] | {"data": data}, NEXT_DATE)
        scatterfit.train_reference(job, tmp_path / "new", platform=platform)
    features = scatterfit.load_model(tmp_path / "new").description.data.features
    assert features.version == 6
    assert [field.hash_key for field in features.fields] == [0, 1, 4, 2]
