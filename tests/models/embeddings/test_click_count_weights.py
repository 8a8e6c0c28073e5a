import pytest

from scatterfit.core.rows import InputSummary
from scatterfit.models.embeddings.click_count_weights import derive_click_count_weights


@pytest.mark.parametrize(
    ("click_count", "round_count", "expected"),
    [(0, 24, 1), (1000, 24, 1), (10_000, 24, 1.5), (100_000, 6, 2), (10**9, 24, 4), (1000, 5, 4)],
)
def test_constants_are_interpolated_in_the_logarithm(click_count, round_count, expected):
    summary = InputSummary(
        field_count=5, numeric_count=0, row_count=2 * click_count, positive_rate=0.5
    )
    assert derive_click_count_weights(summary, round_count).interpolate(1, 2, 4) == pytest.approx(
        expected
    )
