from types import SimpleNamespace

import pytest

from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.core.rows import InputSummary
from scatterfit.core.schedule import get_round_fraction
from scatterfit.models.interface.defaults import resolve_model
from scatterfit.protocol.manifest import Manifest
from scatterfit.protocol.outputs import predict_payload_sizes
from scatterfit.protocol.sections import PayloadSizes

ROUND_COUNT = 7
EMPTY_SIZES = PayloadSizes()


def list_predictions(schedule, compute_sizes):
    """Return the predicted and the measured sizes of each round from the second on."""
    config = TrainingConfig(shard_count=4, round_count=ROUND_COUNT, schedule=schedule)
    _, training = resolve_model(ModelConfig(), config, InputSummary(39, 13, 100_000, 0.1))
    spec = SimpleNamespace(round_count=ROUND_COUNT, job=SimpleNamespace(training=training))
    predicted = EMPTY_SIZES
    measured = EMPTY_SIZES
    pairs = []
    for index in range(ROUND_COUNT):
        parent = Manifest(
            run_id="run",
            round_index=index,
            parent_digest="",
            commit_time=0.0,
            payload_sizes=predicted,
            measured_sizes=measured,
        )
        measured = compute_sizes(float(get_round_fraction(training, index + 1)))
        pairs.append((predicted, measured))
        predicted = predict_payload_sizes(measured, spec, parent)
    return pairs[1:]


def compute_power_sizes(fraction):
    return PayloadSizes(int(1e7 * fraction**0.7), int(1e6 * fraction**0.3), 40_000, 500_000)


@pytest.mark.parametrize("schedule", ["strided", "equal"])
def test_each_size_is_predicted_with_its_own_exponent_from_the_third_round_on(schedule):
    for predicted, measured in list_predictions(schedule, compute_power_sizes)[1:]:
        assert predicted.contribution == pytest.approx(measured.contribution, rel=1e-3)
        assert predicted.partial_sum == pytest.approx(measured.partial_sum, rel=1e-3)
        assert (predicted.delta, predicted.parameters) == (40_000, 500_000)


def test_empty_payloads_predict_empty_slots():
    assert set(list_predictions("strided", lambda _: EMPTY_SIZES)) == {(EMPTY_SIZES, EMPTY_SIZES)}
