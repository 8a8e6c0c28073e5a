from random import Random

import numpy as np
import pytest

from benchmarks.real_speeds.tails import measure_tails, read_recorded_runs
from scatterfit.core.function_hosts import HostSpeeds, ScalingLimit

RECORDED_ROUND_SECONDS = 6.4


def test_scaling_limit_admits_1000_environments_at_once_and_in_each_further_10_seconds():
    limit = ScalingLimit(0.0)
    now = 500.0
    start_times = []
    for _ in range(3000):
        now += limit.get_delay_seconds(now)
        assert limit.get_delay_seconds(now) == 0
        limit.record_environment(now)
        start_times.append(now)
    assert start_times[999::1000] == pytest.approx([500, 510, 520])


def test_slowdowns_do_not_depend_on_how_often_they_are_read():
    frequent, rare = (HostSpeeds(Random(1), 0.0) for _ in range(2))
    values = [frequent.get_slowdowns(step / 10) for step in range(1001)]
    assert values[-1] == rare.get_slowdowns(100.0) != values[0]


def test_slowdowns_have_the_tails_of_the_first_recorded_run():
    def measure_fleet(seed):
        hosts = [HostSpeeds(Random(f"{seed}/{index}"), 0.0) for index in range(48)]
        times = RECORDED_ROUND_SECONDS * np.arange(108)
        values = np.array([[host.get_slowdowns(now) for host in hosts] for now in times])
        names = ["training", "merge", "upload"]
        return measure_tails({name: values[..., index] for index, name in enumerate(names)})

    fleets = [measure_fleet(seed) for seed in range(10)]
    actual = {name: np.mean([fleet[name] for fleet in fleets]) for name in fleets[0]}
    expected = measure_tails(read_recorded_runs()["defaults"])
    # A recorded merge also shared its CPU with prefetching, as only a simulated worker's does.
    for name in [name for name in expected if "merge" not in name]:
        assert actual[name] == pytest.approx(expected[name], rel=0.2), name
    assert (
        actual["Slowest training, all"]
        < actual["Slowest merge, all"]
        < expected["Slowest merge, all"]
    )
