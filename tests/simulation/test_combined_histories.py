"""Random fault histories in which every stage, job key and fault can be drawn."""

import pytest

from tests.simulation.test_histories import check_seed


@pytest.mark.parametrize("seed", range(300, 380))
def test_all_draws_together_violate_no_promise(seed):
    check_seed(seed)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the stall is reported after 66 s")
def test_stall_in_a_store_outage_is_reported_on_time():
    check_seed(66000637)
