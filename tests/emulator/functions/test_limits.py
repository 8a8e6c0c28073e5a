import random
import statistics

import pytest
from hypothesis import given
from hypothesis import strategies as st

from scatterfit.config.platform import FunctionConfig, get_function_name
from scatterfit.emulator.functions.host import draw_cold_start_seconds
from scatterfit.emulator.functions.limits import CPU_PERIOD_SECONDS, CpuQuota, parse_function_name


@given(st.integers(128, 10_240), st.integers(1, 1800))
def test_function_name_round_trips(memory_mb, lifetime_seconds):
    name = get_function_name(FunctionConfig(), memory_mb, lifetime_seconds)
    function = parse_function_name(name)
    assert (function.memory_mb, function.lifetime_seconds) == (memory_mb, lifetime_seconds)


@pytest.mark.parametrize(
    ("name", "cause"),
    [
        ("worker", "form"),
        ("w-127mb-9s", "memory_mb=127"),
        ("w-128mb-1801s", "lifetime_seconds=1801"),
    ],
)
def test_invalid_function_name_is_rejected(name, cause):
    with pytest.raises(ValueError, match=cause):
        parse_function_name(name)


@given(st.floats(0.07, 5.8), st.integers(1, 16), st.floats(0, 1000))
def test_busy_process_gets_its_share_after_any_idle_time(vcpu_count, thread_count, idle_seconds):
    step_seconds = 0.02
    step_count = 1000
    quota = CpuQuota(vcpu_count, 0.0, 0.0)
    cpu_seconds = 0.0
    for step_index in range(step_count):
        if quota.record_usage(idle_seconds + step_index * step_seconds, cpu_seconds):
            cpu_seconds += thread_count * step_seconds
    expected = min(vcpu_count, thread_count) * step_seconds * step_count
    tolerance = vcpu_count * CPU_PERIOD_SECONDS + thread_count * step_seconds
    assert cpu_seconds == pytest.approx(expected, abs=tolerance)


@given(st.floats(0.25, 5.8), st.integers(1, 4), st.floats(1, 4))
def test_slowdown_divides_the_progress_of_a_busy_process(vcpu_count, thread_count, slowdown):
    step_seconds = 0.02
    quota = CpuQuota(vcpu_count, 0.0, 0.0)
    cpu_seconds = 0.0
    for step_index in range(5000):
        if quota.record_usage(step_index * step_seconds, cpu_seconds, slowdown):
            cpu_seconds += thread_count * step_seconds
    assert cpu_seconds == pytest.approx(100 * min(vcpu_count, thread_count) / slowdown, rel=0.03)


def test_cold_start_delays_span_the_documented_range():
    generator = random.Random(0)
    delays = [draw_cold_start_seconds(0.25, generator) for _ in range(10_000)]
    assert min(delays) == 0.1
    assert statistics.median(delays) == pytest.approx(0.25, rel=0.05)
    assert statistics.quantiles(delays, n=100)[-1] == pytest.approx(1.0, rel=0.1)
