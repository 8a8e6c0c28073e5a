"""Random fault histories in which every stage, job key and fault can be drawn."""

import pytest

from tests.simulation.test_histories import check_seed


@pytest.mark.parametrize("seed", range(300, 380))
def test_all_draws_together_violate_no_promise(seed):
    check_seed(seed)
