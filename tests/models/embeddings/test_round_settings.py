import pytest
from hypothesis import given
from hypothesis import strategies as st

from scatterfit.core.statistics import LOSS_SCALE, Statistics
from scatterfit.models.embeddings.click_count_weights import ClickCountWeights
from scatterfit.models.embeddings.round_settings import (
    MAX_DAMPING,
    MAX_SHIFT,
    derive_round_settings,
)

FEW_CLICKS = ClickCountWeights(1, 0, 0)
MANY_CLICKS = ClickCountWeights(0, 0, 1)
FIELD_COUNT = 10


def create_round(positive_count, prediction_sum=100, row_count=10_000):
    return Statistics(row_count, positive_count, scaled_prediction_sum=prediction_sum * LOSS_SCALE)


def derive_settings(history, round_count=12, scale=FEW_CLICKS):
    positions = [(index + 0.5) / round_count for index in range(round_count)]
    return derive_round_settings(history, positions, scale, FIELD_COUNT)


@pytest.mark.parametrize("round_index", [1, 11, 12])
def test_large_inputs_get_no_correction(round_index):
    settings = derive_settings([create_round(100, 120)] * round_index, scale=MANY_CLICKS)
    assert (settings.factor_scale, settings.damping, settings.linear_shift) == (1, 0, 0)


@pytest.mark.parametrize(("prediction_sum", "sign"), [(90, 1), (110, -1)])
def test_only_the_last_round_shifts_toward_the_click_rate(prediction_sum, sign):
    history = [create_round(100, prediction_sum)] * 12
    assert sign * derive_settings(history).linear_shift > 0
    assert derive_settings(history[:-1]).linear_shift == 0


def test_a_changing_click_rate_reduces_the_damping_and_is_followed():
    constant = derive_settings([create_round(100)] * 12)
    changing = derive_settings([create_round(100)] * 8 + [create_round(200, 170)] * 4)
    assert changing.damping < constant.damping / 2
    assert changing.linear_shift > 0  # The prediction exceeds the mean rate of all rounds.


@given(st.lists(st.tuples(*[st.integers(0, 3)] * 3), min_size=1, max_size=12))
def test_corrections_are_bounded_for_empty_and_constant_rounds(counts):
    history = [create_round(a, min(c, a + b), a + b) for a, b, c in counts]
    settings = derive_settings(history, len(history))
    assert 0 <= settings.damping <= MAX_DAMPING * (1 + 1e-9)
    assert abs(settings.linear_shift) <= MAX_SHIFT / FIELD_COUNT
