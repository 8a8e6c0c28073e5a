import numpy as np
import pytest

from scatterfit.data.sampling.weights import WeightProfile, profile_weights

LABELS = (np.arange(1000) % 10 == 0).astype(np.float32)


@pytest.mark.parametrize("labels", [LABELS, 0 * LABELS])
@pytest.mark.parametrize("weight", [1e-30, 1, 1000, 1e30])
def test_constant_weight_is_the_unit(labels, weight):
    profile = profile_weights(labels, np.full(len(labels), weight, np.float32))
    assert profile == pytest.approx((weight, weight, 1), rel=1e-6, abs=0)


def test_unit_of_downsampled_rows_is_close_to_the_weight_of_a_click():
    profile = profile_weights(LABELS, np.where(LABELS, 1, 10).astype(np.float32))
    assert profile == pytest.approx((1.1, 10, 0.1), rel=0.01)


@pytest.mark.parametrize("row_count", [0, 1000])
def test_sample_without_weight_has_the_default_profile(row_count):
    assert profile_weights(LABELS[:row_count], np.zeros(row_count, np.float32)) == WeightProfile()
