"""Makes a random history one in which workers request spares, and the fleet follows the quota."""

from dataclasses import replace
from random import Random

from simulation.faults import Fault
from simulation.scenario import Scenario

MIN_ROUND_COUNT = 8
"""A spare needs two delayed rounds, three to get ready, and one to serve."""
MIN_WORKER_COUNT = 3
EAGER_CONSTANTS = {
    "scatterfit.worker.liveness.speed.FIRST_EXCHANGE_SECONDS": 0.0,
    "scatterfit.worker.liveness.speed.MIN_EXCHANGE_INTERVAL_SECONDS": 0.0,
    "scatterfit.worker.liveness.speed.SWITCH_SECONDS": 0.02,
    "scatterfit.worker.capacity.MIN_REMAINING_ROUND_COUNT": 2,
    "scatterfit.worker.capacity.FIRST_GROWTH_CHECK_SECONDS": 2.0,
    "scatterfit.worker.capacity.LAUNCH_SECONDS": -100.0,
}
"""With these, a change of the fleet is worthwhile in a run of a few short rounds."""


def can_have_spares(scenario: Scenario) -> bool:
    has_peers = (scenario.worker_count or scenario.shard_count) >= MIN_WORKER_COUNT
    return scenario.real_job is None or (has_peers and scenario.round_count >= MIN_ROUND_COUNT - 1)


def add_fleet_changes(scenario: Scenario) -> Scenario:
    """The rows of a real job are drawn for its shards and rounds, so it keeps those."""
    random = Random(f"{scenario.seed}/fleet changes")
    if scenario.real_job is None:
        worker_count = max(scenario.worker_count or 0, MIN_WORKER_COUNT)
        shard_count = max(scenario.shard_count, worker_count)
        exchange_shard_count = scenario.exchange_shard_count
        scenario = replace(
            scenario,
            shard_count=shard_count,
            worker_count=worker_count,
            exchange_shard_count=exchange_shard_count and max(exchange_shard_count, shard_count),
            round_count=MIN_ROUND_COUNT + random.randint(0, 2),
        )
    index = str(random.randrange(MIN_WORKER_COUNT))
    count = 2 + 4 * len(scenario.exchanges)  # Earlier fleets and warm-ups have that index too.
    slow_host = Fault("slow_cpu", index, ("start",), max_count=count, speed_factor=0.45)
    return replace(
        scenario,
        faults=(*scenario.faults, slow_host),
        constants={**scenario.constants, **EAGER_CONSTANTS},
        larger_memory_sizes_mb=random.choice([(), (4096, 10240)]),
        quota_end_seconds=random.choice([random.uniform(10, 40), scenario.quota_end_seconds]),
    )
