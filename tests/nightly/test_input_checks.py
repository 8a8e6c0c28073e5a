import pytest

from scatterfit.config.nightly import RegistryConfig
from scatterfit.nightly.input_checks import (
    Presence,
    TrainingInput,
    list_presence_failures,
    list_row_failures,
)


def create_input(row_count=1000, day_count=1, missing_share=None):
    if missing_share is None:
        return TrainingInput(row_count, 86_400 * day_count, {})
    return TrainingInput(
        row_count, 86_400 * day_count, {"user": Presence(1 - missing_share, 10_000)}
    )


@pytest.mark.parametrize(
    ("candidate", "promoted", "is_refused"),
    [
        pytest.param((1, 1), [], False, id="first night"),
        pytest.param((500, 1), [(1000, 1)], False, id="at the bound"),
        pytest.param((499, 1), [(1000, 1)], True, id="below the bound"),
        pytest.param((1000, 1), [(1000, 1), (5000, 1)], False, id="after a peak day"),
        pytest.param((300, 1), [(1000, 1), (1000, 1), (550, 1)], True, id="gradual loss"),
        pytest.param((1000, 1), [(7000, 7)], False, id="one day after a week"),
        pytest.param((400, 1), [(7000, 7)], True, id="partial day after a week"),
        pytest.param((1000, 24), [(1000, 1)], False, id="more paths for the same rows"),
    ],
)
def test_row_count_is_bounded_by_the_usual_count(candidate, promoted, is_refused):
    inputs = [create_input(*counts) for counts in promoted]
    assert len(list_row_failures(RegistryConfig(), create_input(*candidate), inputs)) == is_refused
    assert not list_row_failures(RegistryConfig(min_row_ratio=0), create_input(*candidate), inputs)


@pytest.mark.parametrize(
    ("missing_share", "previous_share", "is_refused"),
    [
        (1.0, 0.0, True),
        (0.95, 0.0, True),
        (1.0, 0.99, True),
        (0.5, 0.0, False),
        (1.0, 1.0, False),
        pytest.param(1.0, 0.9995, False, id="too rare for a sample"),
        pytest.param(1.0, None, False, id="no earlier profile"),
    ],
)
def test_field_must_keep_its_values(missing_share, previous_share, is_refused):
    candidate = create_input(missing_share=missing_share)
    incumbent = create_input(missing_share=previous_share)
    assert len(list_presence_failures(RegistryConfig(), candidate, incumbent)) == is_refused
    assert not list_presence_failures(RegistryConfig(min_presence_ratio=0), candidate, incumbent)


def test_lost_column_is_refused_in_another_letter_case():
    candidate = TrainingInput(1000, 1, {"USER": Presence(0.0, 10_000)})
    (failure,) = list_presence_failures(RegistryConfig(), candidate, create_input(missing_share=0))
    assert "'USER' is missing in 100.0%" in failure
