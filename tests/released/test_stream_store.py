"""A `deepfm` chain on raw streams and an unfinished run of earlier releases stay usable."""

import asyncio
import json
import re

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

pytestmark = pytest.mark.parametrize("release", ["785eb06d-streams", "4f0fb5a4-streams"])


@pytest.fixture
def expected(release):
    return json.loads(read_members(release)["expected.json"])


@pytest.fixture
def platform(tmp_path, release):
    with open_released_store(tmp_path / "emulator", release) as platform:
        yield platform


def test_export_and_promoted_model_predict_the_released_bits(tmp_path, platform, release, expected):
    (tmp_path / "export").mkdir()
    for name, content in read_members(release).items():
        if name.startswith("export/"):
            (tmp_path / name).write_bytes(content)
    scatterfit.export_promoted("ads", tmp_path / "promoted", platform=platform)
    rows = generate_rows()[streams.FEATURES][:50]
    for name in ("export", "promoted"):
        assert (
            scatterfit.load_model(tmp_path / name).predict(rows).tolist() == expected["predictions"]
        )


def test_models_within_keep_count_verify(platform, expected):
    for run_id in list(expected["digests"])[-2:]:
        assert not scatterfit.verify(run_id, platform=platform).problems


def test_replayed_manifests_would_get_their_released_digests(platform, expected):
    async def read_manifests(run_id):
        run = await Connection(platform).open_run(run_id)
        last_index = (await run.get_result()).manifest.round_index
        return [(await run.get_commit(index)).manifest for index in range(last_index + 1)]

    manifests = asyncio.run(read_manifests(list(expected["digests"])[-1]))
    assert any(manifest.revision for manifest in manifests)
    assert [add_digest(m).digest for m in manifests] == [m.digest for m in manifests]


def test_next_night_trains_only_the_new_day(platform, expected):
    result = scatterfit.train(scatterfit.load_job(NIGHTLY_JOB, DATES[-1]), platform=platform)
    assert result.warm_start_run == list(expected["digests"])[-1]
    assert result.promotion.is_promoted
    rows = generate_rows()
    # The last hour of the base's range had closed windows too, because its cutoff was a day later.
    new_rows = rows[rows.ts.dt.date == DATES[-1] - pd.Timedelta(days=2)]
    assert result.labels["clicked"].positive_count == new_rows.clicked.sum()


def test_versions_between_checkpoints_have_the_released_bytes(platform, expected):
    hashes = hash_versions(expected["unfinished_run"], UNFINISHED_VERSION, platform)
    assert hashes == expected["version_hashes"]


def test_unfinished_run_is_refused_with_a_warm_start_that_works(platform, expected):
    run_id = expected["unfinished_run"]
    with pytest.raises(scatterfit.InvalidJobError, match=f'warm_start_run = "{run_id}"') as error:
        scatterfit.resume(run_id, platform=platform)
    version = int(re.findall(r"warm_start_version = (\d+)", str(error.value))[0])
    job = NIGHTLY_JOB | {"name": "unfinished", "registry": None}
    job |= {"warm_start_run": run_id, "warm_start_version": version}
    result = scatterfit.train(scatterfit.load_job(job, DATES[0]), platform=platform)
    assert (result.state, result.warm_start_run) == ("succeeded", run_id), result.reason
