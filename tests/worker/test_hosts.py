import time

from scatterfit.worker.liveness.hosts import time_fixed_work


def test_the_probe_computes_for_its_duration_and_returns_the_mean_of_its_repetitions():
    start_time = time.monotonic()
    seconds = time_fixed_work(duration_seconds=0.2)
    assert 0 < seconds < time.monotonic() - start_time >= 0.2
