import numba

from scatterfit.kernels import progress


def test_only_compilations_are_reported(monkeypatch):
    monkeypatch.setattr(progress, "REPORT_INTERVAL_SECONDS", 0)
    add_one = numba.njit(lambda value: value + 1)
    counts = []
    with progress.observe_compilation(counts.append):
        assert [add_one(1), add_one(2), add_one(0.5)] == [2, 3, 1.5]
    assert counts == [1, 2]
