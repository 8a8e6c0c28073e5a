"""The chains of all releases continue through the random nights of `tests.nightly`."""

import pytest

from tests.nightly.random_chains import NIGHT_COUNT, SEEDS
from tests.released.chain_histories import ARCHIVED_SEEDS, RELEASED_DAYS, RELEASES, restore_history


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("release", RELEASES)
def test_each_head_trains_on_each_selected_row_once(release, seed, monkeypatch):
    history = restore_history(release, ARCHIVED_SEEDS[seed % len(ARCHIVED_SEEDS)], seed)
    if history.is_large:
        monkeypatch.setattr("scatterfit.data.times.declared.MAX_SCANNED_SIZE", 0)
    for _ in range(NIGHT_COUNT - len(RELEASED_DAYS)):
        history.run_night()
