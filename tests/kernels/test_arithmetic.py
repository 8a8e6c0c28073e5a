import math

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from scatterfit.kernels.arithmetic import compute_exp, compute_log


@settings(deadline=None, derandomize=True)
@given(st.floats(-700, 700))
def test_exp_is_accurate(x):
    assert compute_exp(x) == pytest.approx(math.exp(x), rel=1e-9, abs=0)


@settings(deadline=None, derandomize=True)
@given(st.floats(1e-300, 1e300))
def test_log_is_accurate(x):
    assert compute_log(x) == pytest.approx(math.log(x), abs=1e-10)
