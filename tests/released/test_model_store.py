"""The models of commit 4f0fb5a4 keep their bits, whatever the kernels and merges compute today."""

import json
from pathlib import Path

import pytest

import scatterfit
from tests.released.archive import open_released_store, read_members
from tests.released.model_store import EXPORTED_NAMES, generate_rows
from tests.released.stream_store import UNFINISHED_VERSION, hash_versions

RELEASE = "4f0fb5a4-models"
EXPECTED = json.loads(read_members(RELEASE)["expected.json"])


@pytest.mark.parametrize("name", EXPORTED_NAMES)
def test_export_predicts_the_released_bits(tmp_path, name):
    for member_name, content in read_members(RELEASE).items():
        if member_name.startswith(f"exports/{name}/"):
            (tmp_path / Path(member_name).name).write_bytes(content)
    predictions = scatterfit.load_model(tmp_path).predict(generate_rows(300))
    assert predictions.tolist() == EXPECTED["predictions"][name]


def test_versions_between_checkpoints_have_the_released_bytes(tmp_path):
    with open_released_store(tmp_path / "emulator", RELEASE) as platform:
        hashes = {
            run_id: hash_versions(run_id, UNFINISHED_VERSION, platform)
            for run_id in EXPECTED["version_hashes"]
        }
    assert len(hashes) == 3
    assert hashes == EXPECTED["version_hashes"]


def test_sampled_run_reports_no_trained_row_count(tmp_path):
    with open_released_store(tmp_path / "emulator", RELEASE) as platform:
        results = [scatterfit.get_status(r, platform=platform) for r in EXPECTED["version_hashes"]]
    assert len(results) == 3
    for result in results:
        is_sampled = result.settings["training"]["negative_sampling_rate"] < 1
        assert result.trained_row_count == (None if is_sampled else result.row_count)
