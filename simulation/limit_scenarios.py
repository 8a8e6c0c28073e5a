"""Draws a fleet shape, its faults and a cost limit that it reaches, from a seed."""

import math
from dataclasses import replace
from random import Random

from scatterfit.config.job import LimitsConfig
from scatterfit.core.billing import USD_PER_GB_SECOND, USD_PER_GET, USD_PER_PUT
from simulation.faults import Fault
from simulation.scenario import HeldBucket, Scenario, Workload

_BASE = Scenario(model="sized", round_count=1000, workload=Workload(train_seconds=2))
SHAPES = {
    "1 worker": replace(_BASE, shard_count=1, memory_mb=1024),
    "4 workers": _BASE,
    "12 shards per worker": replace(
        _BASE, shard_count=24, worker_count=2, memory_mb=1024, workload=Workload(train_seconds=0.05)
    ),
    "long tasks": replace(_BASE, workload=Workload(train_seconds=40)),
    "short lifetime": replace(_BASE, lifetime_seconds=12),
    "low quota": replace(_BASE, shard_count=12, concurrency_quota=2),
    "64 workers": replace(_BASE, shard_count=64, workload=Workload(train_seconds=8)),
    "300 workers": replace(
        _BASE, shard_count=300, bucket_count=8, workload=Workload(train_seconds=8)
    ),
}
FAULT_PROFILES = ("none", "kills", "kill_all", "outages", "full_disk", "held_bucket", "cancels")
HOLD_SECONDS = 30.0


def create_cost_scenario(shape: str, fault_profile: str, seed: int, seconds: float) -> Scenario:
    """Return an endless run whose limit pays for about `seconds` of its running workers."""
    random = Random(f"{shape}/{fault_profile}/{seed}")
    scenario = SHAPES[shape]
    event_times = [random.uniform(1, 4 * seconds) for _ in range(6)]
    event_times[0] = random.uniform(1, seconds / 2)
    bucket = f"bucket-{seed % scenario.bucket_count}"
    held_bucket = HeldBucket(bucket, event_times[0], event_times[0] + HOLD_SECONDS)
    return replace(
        scenario,
        seed=seed,
        held_bucket=held_bucket if fault_profile == "held_bucket" else None,
        limits=LimitsConfig(max_cost_usd=seconds * _estimate_usd_per_second(scenario)),
        faults=_draw_faults(fault_profile, event_times, random),
        fault_end_seconds=math.inf,
        cancel_times=tuple(event_times) if fault_profile == "cancels" else (),
        is_client_attached=random.random() < 0.5,
        max_resume_count=12,
        may_stall=True,
        expected_states=("stalled",),
    )


def _estimate_usd_per_second(scenario: Scenario) -> float:
    worker_count = min(scenario.worker_count or scenario.shard_count, scenario.concurrency_quota)
    function_usd = worker_count * scenario.memory_mb / 1024 * USD_PER_GB_SECOND
    shard_usd = 2 * USD_PER_PUT + min(scenario.shard_count, 48) * USD_PER_GET
    round_seconds = 1 + scenario.workload.train_seconds * scenario.shard_count / worker_count
    return function_usd + scenario.shard_count * shard_usd / round_seconds


def _draw_faults(profile: str, times: list[float], random: Random) -> tuple[Fault, ...]:
    match profile:
        case "kills":
            kill = Fault("kill", methods=("start",), probability=0.3, max_count=math.inf)
            return (replace(kill, max_delay_seconds=30),)
        case "kill_all":
            return tuple(Fault("kill_all", at_seconds=time) for time in times)
        case "outages" | "full_disk":
            kind = "slow_down" if profile == "outages" else profile
            return tuple(Fault(kind, seconds=random.uniform(5, 60), at_seconds=t) for t in times)
    return ()
