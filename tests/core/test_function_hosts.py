from random import Random

import numpy as np
import pytest

from benchmarks.real_speeds.tails import measure_tails, read_recorded_runs
from scatterfit.core.function_hosts import HostSpeeds, ScalingLimit

RECORDED_ROUND_SECONDS = 6.4
RECORDED_TASK_SECONDS = 1.4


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


def test_slowdowns_have_the_tails_of_the_recorded_runs():
    def measure_task(host, start_time):
        times = start_time + np.linspace(0, RECORDED_TASK_SECONDS, 3)
        return np.mean([host.get_slowdowns(now) for now in times], axis=0)

    def measure_fleet(seed):
        hosts = [HostSpeeds(Random(f"{seed}/{index}"), 0.0) for index in range(48)]
        times = RECORDED_ROUND_SECONDS * np.arange(108)
        values = np.array([[measure_task(host, now) for host in hosts] for now in times])
        names = ["training", "merge", "upload"]
        return measure_tails({name: values[..., index] for index, name in enumerate(names)})

    fleets = [measure_fleet(seed) for seed in range(10)]
    runs = [measure_tails(run) for run in read_recorded_runs().values()]
    for name in runs[0]:
        recorded = [run[name] for run in runs]
        actual = np.mean([fleet[name] for fleet in fleets])
        # A recorded merge also shared its CPU with prefetching, which the model leaves to workers.
        min_ratio = 0.7 if "merge" in name else 0.8
        assert min_ratio * min(recorded) < actual < 1.2 * max(recorded), name
