"""A run whose training has restarted serves every reader like any other run."""

from contextlib import contextmanager

import msgspec
import numpy as np
import pandas as pd
import pytest

import scatterfit
from scatterfit.config.job import load_job
from scatterfit.nightly.warm_start import read_base_summary
from scatterfit.protocol.inputs import Inputs
from scatterfit.service.operations import operate_on_run
from scatterfit.service.runs.reader import read_version
from scatterfit.storage.interface import Location
from tests.jobs import INSTANT_EMULATOR
from tests.platforms.test_toy_platform import ToyPlatform


def create_job(path, date):
    return {
        "name": "clicks",
        "date": date,
        "data": {"train": path, "holdout": "holdout.csv", "categorical": ["ad"]},
        "training": {"tune": False, "shard_count": 2, "round_count": 3},
        "registry": {"warm_start": True},
        "emulator": INSTANT_EMULATOR,
    }


def generate_rows(seed, row_count):
    random = np.random.default_rng(seed)
    ads = random.integers(30, size=row_count)
    return pd.DataFrame({"label": (random.random(row_count) < ads / 70).astype(int), "ad": ads})


def write_logs():
    rows = generate_rows(0, 30_000)
    positions = np.random.default_rng(1).random(len(rows))
    is_moved = (rows.label == 1) & (np.arange(len(rows)) % 25 > 0)
    positions[is_moved] = 0.3  # The only sample misses these clicks.
    rows.iloc[np.argsort(positions, kind="stable")].to_csv("first.csv", index=False)
    generate_rows(2, 30_000).to_csv("second.csv", index=False)
    generate_rows(3, 10_000).to_csv("holdout.csv", index=False)
    return rows


@contextmanager
def limit_sample():
    with pytest.MonkeyPatch.context() as patch:
        for name, value in {"SMALL_INPUT_SIZE": 0, "SAMPLE_COUNT": 1, "MAX_EFFORT": 1}.items():
            patch.setattr(f"scatterfit.data.sampling.sampler.{name}", value)
        yield


def test_version_has_one_digest_before_and_after_the_restart():
    write_logs()
    platform = ToyPlatform()
    with limit_sample():
        job = create_job("first.csv", "2026-03-01")
        run_id = scatterfit.train(job, platform=platform).run_id

    async def compute_first_digests(_, run):
        """This reads no manifest after the first training's."""
        return [(await read_version(run, number)).compute_digest() for number in (1, 2, 3)]

    expected = operate_on_run(run_id, platform, compute_first_digests)
    versions = list(scatterfit.iterate_versions(run_id, platform=platform))
    assert [version.number for version in versions] == [1, 2, 3, 5, 6, 7]
    assert [version.compute_digest() for version in versions[:3]] == expected


def test_wall_seconds_end_at_the_second_evaluation():
    write_logs()
    platform = ToyPlatform()
    with limit_sample():
        result = scatterfit.train(create_job("first.csv", "2026-03-01"), platform=platform)
    location = Location("toy", f"runs/{result.run_id}/result.json")  # The first evaluation.
    data, info = platform.store.objects[location]
    platform.store.objects[location] = data, info._replace(modified_time=info.modified_time - 1e4)
    status = scatterfit.get_status(result.run_id, platform=platform)
    assert 0 < status.wall_seconds == result.wall_seconds


def test_it_is_read_promoted_exported_and_continued(caplog):
    rows = write_logs()
    job = create_job("first.csv", "2026-03-01")
    with limit_sample():
        expected = scatterfit.train_reference(job)
        result = scatterfit.train(job, output_directory="model")
    for name in ("model_digest", "version", "round_count", "row_count", "progressive_losses"):
        assert getattr(result, name) == getattr(expected, name)
    assert result.promotion.is_promoted
    assert caplog.text.count("the training restarts") == 2

    versions = list(scatterfit.iterate_versions(result.run_id))
    assert [version.number for version in versions] == [1, 2, 3, 5, 6, 7]
    assert versions[-1].compute_digest() == result.model_digest
    assert [version.number for version in scatterfit.iterate_versions(result.run_id, 7)] == [7]
    assert scatterfit.verify(result.run_id).problems == []

    job = create_job("second.csv", "2026-03-02")
    expected = scatterfit.train_reference(job)
    second = scatterfit.train(job, output_directory="model")
    assert (second.warm_start_run, second.model_digest) == (result.run_id, expected.model_digest)
    summary = scatterfit.load_model("model").description.summary
    assert summary.positive_rate == pytest.approx(rows.label.mean())


def test_warm_start_from_the_first_training_gets_its_summary():
    """An unfinished run may end at the commit that restarts its training."""
    write_logs()
    platform = ToyPlatform()
    job = create_job("first.csv", "2026-03-01")
    with limit_sample():
        run_id = scatterfit.train(job, platform=platform).run_id

    async def read_summaries(_, run):
        stored = msgspec.json.decode(run.spec.inputs, type=Inputs).train.summary
        restart = await run.get_commit(4)
        assert restart.manifest.revision.summary != stored
        next_job = load_job(job | {"warm_start_run": run_id, "warm_start_version": 3})
        return await read_base_summary(next_job, run), stored

    summary, expected = operate_on_run(run_id, platform, read_summaries)
    assert summary == expected
