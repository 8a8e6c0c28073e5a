"""A leading `~` is the home directory in every local path that a user writes."""

from pathlib import Path

import pytest
import tomli_w

import scatterfit
from scatterfit.errors import InvalidInputError, InvalidJobError
from scatterfit.platforms.selection import PLATFORM_VARIABLE, find_platform
from scatterfit.service.serving.model_sources import open_model_source
from tests.platforms.test_toy_platform import ToyPlatform
from tests.service.serving.logs import DATA, generate_rows

JOB = {
    "data": {"train": "~/rows.parquet", **DATA},
    "model": {"parameter_count": 8000},
    "training": {"tune": False},
}


@pytest.fixture(autouse=True)
def home(tmp_path, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path))
    generate_rows(4000).to_parquet(tmp_path / "rows.parquet")
    yield tmp_path
    assert not Path("~").exists()


@pytest.mark.parametrize("convert", [str, Path])
def test_outputs_and_inputs_of_the_api_are_in_the_home_directory(home, convert):
    options = {"platform": ToyPlatform()}
    rows, model = convert("~/rows.parquet"), convert("~/model")
    (home / "job.toml").write_text(tomli_w.dumps(JOB | {"data": DATA | {"train": "rows.parquet"}}))
    result = scatterfit.train(convert("~/job.toml"), model, **options)
    scatterfit.train_reference(JOB, convert("~/reference"))
    scatterfit.export(result.run_id, convert("~/exported"), **options)
    scatterfit.write_report(result.run_id, convert("~/report.html"), **options)
    assert scatterfit.score(model, rows, convert("~/scores"), **options).row_count == 4000
    assert scatterfit.generate_logs(convert("~/logs"), 100) == home / "logs/job.toml"
    for name in ("model", "reference", "exported", "report.html", "scores"):
        assert (home / name).exists()
    assert len(scatterfit.load_model(model).predict(rows)) == 4000
    assert scatterfit.evaluate(model, rows).row_count == 4000
    with open_model_source(model, False, None) as source:
        assert source.load_model()[0].description.model_digest == result.model_digest


def test_foreign_file_in_the_output_directory_is_refused_before_training(home):
    (home / "model.json").write_text("{}")
    with pytest.raises(InvalidJobError, match="is not a scatterfit export"):
        scatterfit.train_reference(JOB | {"data": {"train": "absent"}}, "~")


def test_platform_file_may_be_in_the_home_directory(home, monkeypatch):
    (home / "platform.toml").write_text('[store]\nbuckets = ["a"]\n')
    assert find_platform("~/platform.toml", None).store.buckets == ("a",)
    monkeypatch.setenv(PLATFORM_VARIABLE, "~/platform.toml")
    assert find_platform(None, None).store.buckets == ("a",)


def test_import_directory_may_be_in_the_home_directory(home):
    pytest.importorskip("torch")
    model = {"type": "torch", "builder": "module:build_model", "import_directory": "~/code"}
    assert scatterfit.load_job(JOB | {"model": model}).model.import_directory == f"{home}/code"


def test_tilde_that_names_no_user_is_part_of_the_name():
    generate_rows(4000).to_parquet(Path("~unknown-user.parquet").absolute())
    scatterfit.train_reference(JOB | {"data": DATA | {"train": "~unknown-user.parquet"}}, "~model")
    assert len(scatterfit.load_model("~model").predict("~unknown-user.parquet")) == 4000
    with pytest.raises(InvalidInputError, match="is not an exported model"):
        scatterfit.load_model("./~")
