"""Follows each row of a chain through random rewrites, moves, restores and changes of the job.

Set `SCATTERFIT_CHAIN_SEEDS=FIRST:END` to check other histories.
"""

import os

import pytest

from tests.nightly.random_chains import NIGHT_COUNT, SEEDS, History

FAILED_SEEDS = () if "SCATTERFIT_CHAIN_SEEDS" in os.environ else (355, 506, 887)
"""Histories whose bugs no shorter test shows."""


@pytest.mark.parametrize("seed", sorted({*SEEDS, *FAILED_SEEDS}))
def test_each_head_trains_on_each_selected_row_once(seed, monkeypatch):
    history = History(seed)
    if history.is_large:  # Text files have no bounds then.
        monkeypatch.setattr("scatterfit.data.times.declared.MAX_SCANNED_SIZE", 0)
    if seed % 100 == 99:  # Sampling many small files is slow.
        monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)
    for _ in range(NIGHT_COUNT):
        history.run_night()
    assert len(history.lineage) > 1
