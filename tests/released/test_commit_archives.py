"""Whatever the releases after 0.1.0 stored still opens, predicts the same bits and continues."""

import asyncio
import datetime
import json
from itertools import chain
from pathlib import Path

import pyarrow.parquet as pq
import pytest

import scatterfit
from scatterfit.service.connection import Connection
from scatterfit.service.scheduling.submission import submit_scheduled_job
from tests.released.archive import open_released_store, read_members

FORMAT_VERSIONS = {"f01f175": 2, "64e03f7": 3, "a154f47": 4, "785eb06d": 5, "4f0fb5a4": 6}

pytestmark = pytest.mark.parametrize("release", FORMAT_VERSIONS)


@pytest.fixture
def expected(release):
    return json.loads(read_members(release)["expected.json"])


@pytest.fixture
def platform(tmp_path, release):
    with open_released_store(tmp_path / "emulator", release) as platform:
        yield platform


def extract_members(release):
    for name, content in read_members(release).items():
        Path(name).parent.mkdir(parents=True, exist_ok=True)
        Path(name).write_bytes(content)


def test_exports_predict_the_released_bits_for_every_input_format(release, expected):
    extract_members(release)
    for name, predictions in expected["predictions"].items():
        model = scatterfit.load_model(f"exports/{name}")
        assert model.description.scatterfit_format_version == FORMAT_VERSIONS[release]
        assert f"rows{Path(name).suffix}" in predictions
        assert {path: model.predict(path).tolist() for path in predictions} == predictions, name


def test_requests_and_scores_have_the_released_bits(release, expected, platform):
    extract_members(release)
    table = pq.read_table("rows.parquet")
    records = list(map(json.loads, Path("rows.jsonl").read_text().splitlines()))
    requests = {"rows.parquet": [table, table.to_pydict(), table.to_pylist()]}
    requests["rows.jsonl"] = [records]
    for name, predictions in expected["predictions"].items():
        model = scatterfit.load_model(f"exports/{name}")
        for path in predictions:
            for request in requests.get(path, ()):
                assert model.predict(request).tolist() == predictions[path], (name, path)
    scatterfit.score(f"exports/{name}", list(predictions), "scores", platform=platform)
    assert pq.read_table("scores")["prediction"].to_pylist() == [*chain(*predictions.values())]


def test_runs_verify_and_promoted_models_export(platform, expected):
    results = scatterfit.list_runs(platform=platform)
    assert {result.run_id: result.model_digest for result in results} == expected["digests"]
    for number, (run_id, digest) in enumerate(expected["digests"].items(), 1):
        assert not scatterfit.verify(run_id, platform=platform).problems
        scatterfit.export_promoted("clicks", "model", number=number, platform=platform)
        assert scatterfit.load_model("model").description.model_digest == digest


def test_stored_schedule_continues_the_chain(platform, expected):
    date = datetime.date.fromisoformat(expected["next_date"])
    job = scatterfit.load_job(expected["nightly_job"], date)
    reference = scatterfit.train_reference(job, platform=platform)
    run_id = asyncio.run(submit_scheduled_job(Connection(platform), "clicks", date))
    result = scatterfit.resume(run_id, platform=platform)
    assert result.warm_start_run == list(expected["digests"])[-1]
    assert result.model_digest == reference.model_digest
    assert (result.promotion.model_number, result.promotion.is_compared) == (3, True)
