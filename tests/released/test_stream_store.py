"""A `deepfm` chain on raw streams and an unfinished run of commit 785eb06d stay usable."""

import asyncio
import json

import pandas as pd
import pytest

import scatterfit
from scatterfit.protocol.manifest import add_digest
from scatterfit.service.connection import Connection
from tests import streams
from tests.released.archive import open_released_store, read_members
from tests.released.stream_store import (
    DATES,
    NIGHTLY_JOB,
    UNFINISHED_VERSION,
    generate_rows,
    hash_versions,
)

RELEASE = "785eb06d-streams"
EXPECTED = json.loads(read_members(RELEASE)["expected.json"])


@pytest.fixture
def platform(tmp_path):
    with open_released_store(tmp_path / "emulator", RELEASE) as platform:
        yield platform


def test_export_and_promoted_model_predict_the_released_bits(tmp_path, platform):
    (tmp_path / "export").mkdir()
    for name, content in read_members(RELEASE).items():
        if name.startswith("export/"):
            (tmp_path / name).write_bytes(content)
    scatterfit.export_promoted("ads", tmp_path / "promoted", platform=platform)
    rows = generate_rows()[streams.FEATURES][:50]
    for name in ("export", "promoted"):
        assert (
            scatterfit.load_model(tmp_path / name).predict(rows).tolist()
            == (EXPECTED["predictions"])
        )


def test_models_within_keep_count_verify(platform):
    for run_id in list(EXPECTED["digests"])[-2:]:
        assert not scatterfit.verify(run_id, platform=platform).problems


def test_replayed_manifests_would_get_their_released_digests(platform):
    async def read_manifests(run_id):
        run = await Connection(platform).open_run(run_id)
        last_index = (await run.get_result()).manifest.round_index
        return [(await run.get_commit(index)).manifest for index in range(last_index + 1)]

    manifests = asyncio.run(read_manifests(list(EXPECTED["digests"])[-1]))
    assert any(manifest.revision for manifest in manifests)
    assert [add_digest(m).digest for m in manifests] == [m.digest for m in manifests]


def test_next_night_trains_only_the_new_day(platform):
    result = scatterfit.train(scatterfit.load_job(NIGHTLY_JOB, DATES[-1]), platform=platform)
    assert result.warm_start_run == list(EXPECTED["digests"])[-1]
    assert result.promotion.is_promoted
    rows = generate_rows()
    # The last hour of the base's range had closed windows too, because its cutoff was a day later.
    new_rows = rows[rows.ts.dt.date == DATES[-1] - pd.Timedelta(days=2)]
    assert result.labels["clicked"].positive_count == new_rows.clicked.sum()


def test_versions_between_checkpoints_have_the_released_bytes(platform):
    hashes = hash_versions(EXPECTED["unfinished_run"], UNFINISHED_VERSION, platform)
    assert hashes == EXPECTED["version_hashes"]


def test_unfinished_run_resumes_to_the_digest_of_its_release(platform):
    result = scatterfit.resume(EXPECTED["unfinished_run"], platform=platform)
    assert result.model_digest == "59ea4655fafc953befa493cbe036505e"
