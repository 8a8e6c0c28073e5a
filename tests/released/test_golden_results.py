"""The same job gives the same model as in the release."""

import json
from importlib.util import find_spec
from pathlib import Path

import pytest

from tests.released.golden_jobs import HASHED_JOBS, TORCH_JOBS, compute_golden_result, write_logs

EXPECTED_RESULTS = json.loads(Path(__file__).with_name("golden_results.json").read_text())
# PyTorch's kernels round differently on each CPU type. Between its SSE, AVX2 and AVX-512 kernels,
# the metrics differ by less than 1e-7. Quantization amplifies that to 2e-4 and 9e-3.
FLOAT32_TOLERANCES = {"log_loss": 1e-4, "calibration": 2e-3}
QUANTIZED_TOLERANCES = {"log_loss": 3e-3, "calibration": 0.06}


@pytest.fixture(scope="module")
def log_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("logs")
    write_logs(directory)
    return directory


@pytest.mark.parametrize("name", HASHED_JOBS)
def test_hashed_model_has_the_released_digest(log_directory, name):
    assert compute_golden_result(log_directory, name) == EXPECTED_RESULTS[name]


@pytest.mark.skipif(not find_spec("torch"), reason="PyTorch is not installed")
@pytest.mark.parametrize("name", TORCH_JOBS)
def test_torch_model_has_the_released_metrics(log_directory, name):
    metrics = compute_golden_result(log_directory, name)
    tolerances = QUANTIZED_TOLERANCES if name.endswith("quantized") else FLOAT32_TOLERANCES
    for key, tolerance in tolerances.items():
        assert metrics[key] == pytest.approx(EXPECTED_RESULTS[name][key], abs=tolerance), key
