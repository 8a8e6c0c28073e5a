"""Draws a small job and its faults from a seed."""

import math
from dataclasses import replace
from random import Random
from typing import Any

from scatterfit.config.job import LimitsConfig
from scatterfit.core.latency import NEW_CONNECTION_SECONDS
from scatterfit.protocol.working_set_graphs import PULL_PATH, UPDATE_PATH
from simulation.faults import READS, STORE_METHODS, WRITES, Fault
from simulation.jobs import TORCH_TYPES, draw_job
from simulation.real_job import INPUT_PREFIX
from simulation.scenario import Exchange, Scenario, Workload

ACTIVE_SECONDS = 12.0
"""About the time of a small run without faults."""
REAL_JOB_PROBABILITY = 0.3
SEVERE_PROBABILITY = 0.25
FAULT_PROBABILITY = 0.25
"""Each history has a random subset of the faults, so that no kind always masks another."""
RECORD_KEYS = (
    "spec.json",
    "manifests/*",
    "result.json",
    "control/*",
    "backups/*",
    "liveness/*",
    "reports/*",
)
BLOCKED_WRITE_PROBABILITY = 0.12
ORPHANED_OUTPUT_PROBABILITY = 0.1
RECORD_PARTITION_PROBABILITY = 0.03
RESTART_PROBABILITY = 0.15
CHECKPOINT_PROBABILITY = 0.5
EXCHANGE_PROBABILITY = 0.25
EXCHANGE_FLEET_PROBABILITY = 0.6
PHASE_PROBABILITY = 0.5
LAST_PHASE_WORKER_COUNT = "scatterfit.protocol.phases.MAX_LAST_PHASE_WORKER_COUNT"
WORKING_SET_PROBABILITY = 0.4
PACKING_PROBABILITY = 0.5
RECORDED_SPEED_PROBABILITY = 0.4
WORKING_SET_KEYS = tuple(f"{step}-*" for step in (*PULL_PATH, *UPDATE_PATH[2:]))
EXCHANGE_KEYS = ("keys-*", "relayed-keys-*", "replies-*", "relayed-replies-*", "answer-*")
WRITTEN_KEYS = (
    "contribution-*",
    "partial-sum-*",
    "slice-*",
    "slice-0000",
    "bundle-*",
    "evaluation-*",
    "set-aside/*",
    "manifests/*",
    "result.json",
    "replays/*",
    "control/*",
    "backups/*",
    "claim-*",
    "heartbeat.json",
    "usage/*",
    "failures/*",
    "reports/*",
    "clock",
    "read/*",
    "*",
)
OUTAGES = ("slow_down", "outage", "store_restart", "full_disk")
SECTION_READ_SIZE = "scatterfit.protocol.outputs.MAX_READ_SIZE"
MIN_SLOT_SIZE = "scatterfit.protocol.outputs.MIN_SLOT_SIZE"
BUNDLE_READERS = "scatterfit.protocol.topology.READERS_PER_BUNDLE"
LARGE_EXCHANGE_CONSTANTS = {
    "scatterfit.worker.rounds.large_tasks.RESERVED_BYTES": 2**40,
    "scatterfit.worker.rounds.keyed_exchange.MAX_CACHED_SIZE": 0,
    "scatterfit.worker.rounds.section_reader.MAX_EAGER_SHARD_COUNT": 0,
}
"""A worker then holds one task at a time, reads what a source retains, and queues its reads."""
DIRECT_KEY_SHARD_COUNT = "scatterfit.protocol.topology.MAX_DIRECT_KEY_SHARD_COUNT"
MIN_PACKED_SIZE = "scatterfit.worker.rounds.merging.MIN_PACKED_PARAMETER_BYTES"
LARGE_TRANSFER_PROBABILITY = 0.6
LARGE_TRANSFER_SIZES = (
    "scatterfit.worker.rounds.section_reader.MIN_LARGE_SIZE",
    "scatterfit.storage.download_queue.MIN_QUEUED_SIZE",
    "scatterfit.storage.download_queue.PENDING_SIZE",
)
SMALL_INPUT_SIZES = (
    "scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE",
    "scatterfit.data.inspection.order_choice.MAX_RESIDENT_SIZE",
)
SMALL_INPUT_CONSTANTS = {
    "scatterfit.data.order.plan.MIN_BLOCK_COUNT": 32,
    "scatterfit.data.sources.content.DECOMPRESSED_BLOCK_SIZE": 16 << 10,
}
"""With these, a small file has several blocks, and a shuffle few requests."""


def create_chaos_scenario(seed: int) -> Scenario:
    random = Random(seed)
    scenario = _add_checkpoints(_draw_fleet(seed, random), Random(f"{seed}/checkpoints"))
    if random.random() < REAL_JOB_PROBABILITY:
        scenario = _add_real_job(scenario, random)
    is_severe = random.random() < SEVERE_PROBABILITY
    candidates = _list_mild_faults(random)
    if is_severe:
        candidates += _list_severe_faults(random) + _list_damage(random, scenario)
    faults = [fault for fault in candidates if random.random() < FAULT_PROBABILITY]
    faults = faults or [random.choice(candidates)]
    faults += _draw_orphaned_writes(Random(f"{seed}/orphaned writes"))
    faults += _draw_slow_workers(Random(f"{seed}/slow workers"))
    faults += _draw_partitions(Random(f"{seed}/partitions"))

    def draw_times(probability: float) -> tuple[float, ...]:
        return tuple(
            random.uniform(1, ACTIVE_SECONDS) for _ in range(2) if random.random() < probability
        )

    scenario = replace(
        scenario,
        faults=tuple(faults),
        fault_end_seconds=random.choice([20, 60]),
        limits=_draw_limits(random, is_severe),
        is_client_attached=random.random() < 0.4,
        reader_count=random.choice([0, 1]),
        prune_times=draw_times(0.2),
        cancel_times=draw_times(0.05),
        resume_times=draw_times(0.05),
        may_stall=is_severe,
    )
    scenario = _add_stages(scenario, Random(f"{seed}/stages"))
    scenario = _add_exchange_fleet(scenario, Random(f"{seed}/fleets"))
    scenario = _add_earlier_exchanges(scenario, Random(f"{seed}/earlier exchanges"))
    scenario = _add_phases(scenario, Random(f"{seed}/phases"))
    scenario = _add_working_sets(scenario, Random(f"{seed}/working sets"))
    scenario = _add_recorded_speeds(scenario, Random(f"{seed}/recorded speeds"))
    scenario = _add_orphaned_outputs(scenario, Random(f"{seed}/orphaned outputs"))
    scenario = _add_record_partition(scenario, Random(f"{seed}/record partition"))
    return _add_blocked_writes(scenario, Random(f"{seed}/blocked writes"))


def _add_checkpoints(scenario: Scenario, random: Random) -> Scenario:
    """Leave versions between the checkpoints, which are the first and the last at least."""
    if random.random() >= CHECKPOINT_PROBABILITY:
        return scenario
    interval = random.choice([2, 3, 8])
    return replace(scenario, round_count=scenario.round_count + 2, checkpoint_interval=interval)


def _add_stages(scenario: Scenario, random: Random) -> Scenario:
    if scenario.real_job is not None:
        return scenario
    scenario = replace(scenario, restarts_training=random.random() < RESTART_PROBABILITY)
    if random.random() >= EXCHANGE_PROBABILITY:
        return scenario
    shard_count = scenario.shard_count + random.choice([0, 1, 5])
    constants = {**scenario.constants, DIRECT_KEY_SHARD_COUNT: random.choice([1, shard_count])}
    if shard_count % 2:
        constants |= LARGE_EXCHANGE_CONSTANTS
    return replace(scenario, exchange_shard_count=shard_count, constants=constants)


def _add_exchange_fleet(scenario: Scenario, random: Random) -> Scenario:
    """Only a fleet of more than 8 has workers that exit before the commit."""
    if random.random() >= EXCHANGE_FLEET_PROBABILITY:
        return scenario
    count = random.choice([1, 2, 4, 11])
    if scenario.exchange_shard_count:
        shard_count = max(scenario.exchange_shard_count, count)
        scenario = replace(scenario, exchange_shard_count=shard_count)
    fleet = count, random.choice([1024, scenario.memory_mb])
    return replace(scenario, exchange_fleet=fleet, warm_ups_per_worker=random.choice([0, 1, 2, 2]))


def _add_earlier_exchanges(scenario: Scenario, random: Random) -> Scenario:
    def draw_exchange() -> Exchange:
        shard_count = random.choice([1, 3, 5, 10])
        fleet = (random.randint(1, shard_count), random.choice([1024, scenario.memory_mb]))
        fleets = [fleet, fleet, None]
        return Exchange(shard_count, random.choice(fleets), revises_input=random.random() < 0.5)

    count = random.choice([0, 1, 2]) if scenario.exchange_shard_count else 0
    return replace(scenario, earlier_exchanges=tuple(draw_exchange() for _ in range(count)))


def _add_phases(scenario: Scenario, random: Random) -> Scenario:
    if not scenario.exchange_fleet or random.random() >= PHASE_PROBABILITY:
        return scenario
    constants = {**scenario.constants, LAST_PHASE_WORKER_COUNT: random.choice([1, 3, 32])}
    return replace(scenario, has_phases=True, constants=constants)


def _add_working_sets(scenario: Scenario, random: Random) -> Scenario:
    if (job := scenario.real_job) and job.tables["model"]["type"] in TORCH_TYPES:
        return scenario
    if random.random() >= WORKING_SET_PROBABILITY:
        return scenario
    constants = {MIN_PACKED_SIZE: 0} if job and random.random() < PACKING_PROBABILITY else {}
    if random.random() < LARGE_TRANSFER_PROBABILITY:
        constants |= dict.fromkeys(LARGE_TRANSFER_SIZES, 0)
    return replace(scenario, has_working_sets=True, constants={**scenario.constants, **constants})


def _add_recorded_speeds(scenario: Scenario, random: Random) -> Scenario:
    """Give the hosts uneven speeds, and new connections a cost. Neither justifies a stall."""
    if random.random() >= RECORDED_SPEED_PROBABILITY:
        return scenario
    return replace(
        scenario, has_recorded_speeds=True, new_connection_seconds=NEW_CONNECTION_SECONDS
    )


def _add_record_partition(scenario: Scenario, random: Random) -> Scenario:
    """Cut a worker off from the first bucket. As in an outage, it waits for the stall timeout."""
    if random.random() >= RECORD_PARTITION_PROBABILITY:
        return scenario
    fault = Fault(
        "partition",
        bucket="bucket-0",
        seconds=scenario.limits.stall_timeout_seconds,
        at_seconds=random.uniform(0, ACTIVE_SECONDS),
    )
    return replace(scenario, faults=(*scenario.faults, fault), may_stall=True)


def _add_orphaned_outputs(scenario: Scenario, random: Random) -> Scenario:
    """Combine the late outputs of dead workers with damage at rest, which is a severe fault."""
    if scenario.has_trace_model or random.random() >= ORPHANED_OUTPUT_PROBABILITY:
        return scenario
    faults = [
        Fault("orphaned_write", key, seconds=random.uniform(0, 20), probability=0.2, max_count=2)
        for key in ("versions/*", "rounds/0*", "replays/*")
    ]
    faults += [fault for fault in _list_damage(random, scenario) if random.random() < 0.5]
    return replace(scenario, faults=(*scenario.faults, *faults), may_stall=True)


def _add_blocked_writes(scenario: Scenario, random: Random) -> Scenario:
    """Let one kind of write fail or hang until long after the stall is due."""
    if random.random() >= BLOCKED_WRITE_PROBABILITY:
        return scenario
    timeout_seconds = scenario.limits.stall_timeout_seconds
    end_seconds = scenario.fault_end_seconds + timeout_seconds + 120
    keys = WRITTEN_KEYS + EXCHANGE_KEYS * bool(scenario.exchange_shard_count)
    blocked = Fault(
        random.choice(["internal_error", "drop"]),
        random.choice(keys + WORKING_SET_KEYS * scenario.has_working_sets),
        WRITES,
        max_count=math.inf,
        active_seconds=(random.uniform(1, ACTIVE_SECONDS / 3), end_seconds),
    )
    others = (replace(f, active_seconds=(0, scenario.fault_end_seconds)) for f in scenario.faults)
    short_lifetime = random.randint(10, int(timeout_seconds) - 1)
    return replace(
        scenario,
        faults=(blocked, *others),
        fault_end_seconds=end_seconds,
        lifetime_seconds=random.choice([scenario.lifetime_seconds, short_lifetime]),
        may_stall=True,
    )


def _draw_fleet(seed: int, random: Random) -> Scenario:
    shard_count = random.choice([1, 2, 2, 3, 3, 4, 4, 4, 4, 5, 6, 9])
    worker_count = random.choice([shard_count, random.randint(1, shard_count)])
    return Scenario(
        seed=seed,
        model=random.choice(["trace", "trace", "sum"]),
        workload=Workload(train_seconds=random.choice([0.05, 0.05, 0.3, 0.3, 1.0, 3.0])),
        shard_count=shard_count,
        worker_count=worker_count,
        round_count=random.randint(1, 5),
        max_one_level_shard_count=random.choice([1, 1, 48]),
        lifetime_seconds=random.choice([10, 20, 900, 900]),
        bucket_count=random.randint(1, 3),
        concurrency_quota=random.choice([random.randint(1, worker_count), 1000, 1000, 1000]),
        memory_mb=random.choice([1769, 3008, 10240]),
        latency_profile=random.choice(["standard", "standard", "express"]),
        constants=random.choice(
            [
                {},
                {SECTION_READ_SIZE: 64, MIN_SLOT_SIZE: random.choice([8, 1024]), BUNDLE_READERS: 1},
            ]
        ),
    )


def _add_real_job(scenario: Scenario, random: Random) -> Scenario:
    row_count = random.choice([200, 600])
    job = draw_job(random, scenario.shard_count, scenario.round_count, row_count, INPUT_PREFIX)
    constants = {
        SECTION_READ_SIZE: random.choice([16 << 10, 8 << 20]),
        **SMALL_INPUT_CONSTANTS,
        **dict.fromkeys(SMALL_INPUT_SIZES, random.choice([0, 64 << 20])),
    }
    if job.tables["model"]["type"] == "torch":  # As the planner does.
        scenario = replace(scenario, checkpoint_interval=1)
    return replace(scenario, real_job=job, constants=constants)


def _draw_limits(random: Random, is_severe: bool) -> LimitsConfig:
    """Limits below their defaults may stall a run, which only severe faults justify."""
    return LimitsConfig(
        deadline_seconds=random.choice([30, 300]),
        max_cost_usd=random.choice([10, 100]),
        stall_timeout_seconds=random.choice([20, 120] if is_severe else [120, 300]),
        max_attempt_count=random.choice([3, 10] if is_severe else [10, 30]),
    )


def _list_mild_faults(random: Random) -> list[Fault]:
    """Return faults that may delay a run with default limits, but must not stall it."""

    def create_fault(
        kind: str,
        methods: tuple[str, ...],
        probability: float,
        max_seconds: float = 0.0,
        **fields: Any,
    ) -> Fault:
        fields.setdefault("max_count", math.inf)
        return Fault(
            kind,
            methods=methods,
            probability=probability * random.uniform(0.2, 1),
            seconds=random.uniform(0, max_seconds),
            **fields,
        )

    def create_event(kind: str, max_seconds: float = 0.0) -> Fault:
        seconds = random.uniform(0, max_seconds)
        time = random.uniform(0, ACTIVE_SECONDS)
        return Fault(kind, seconds=seconds, at_seconds=time)

    def create_record_damage(key: str) -> Fault:
        kind = random.choice(["corrupt_object", "deleted_object"])
        return Fault(kind, key, at_seconds=random.uniform(1, ACTIVE_SECONDS))

    return [
        create_fault("kill", WRITES, 0.08, max_count=2),
        create_fault("kill", (*WRITES, "delete", "invoke"), 0.08, max_count=2, timing="after"),
        create_event("kill"),
        create_event("pause", 30),
        create_fault("pause", WRITES, 0.08, 30, max_count=2),
        create_fault("pause", WRITES, 0.5, 30, max_count=1, key="manifests/*"),
        create_fault("late_write", (*WRITES, "delete"), 0.08, 30, max_count=4),
        create_fault("duplicate", ("invoke",), 1.0, 10),
        create_fault("drop", ("invoke",), 0.4, max_count=2),
        create_fault("throttle", ("invoke",), 0.4, max_count=2),
        create_fault("throttle", STORE_METHODS, 0.2),
        create_fault("conflict", ("create",), 0.3),
        create_fault("internal_error", (*STORE_METHODS, "invoke"), 0.2, timing="after"),
        create_fault("drop", STORE_METHODS, 0.02),
        create_fault("truncated_body", ("get",), 0.03),
        create_fault("corrupt_body", ("get",), 0.03),
        create_fault("corrupt_upload", WRITES, 0.2),
        create_fault(random.choice(["internal_error", "reset"]), STORE_METHODS, 0.1),
        create_fault("corrupt_object", ("create",), 0.1, max_count=2, key="rounds/*"),
        create_fault("not_found", ("get",), 0.02, 3, max_count=1),
        *(create_record_damage(key) for key in random.sample(RECORD_KEYS, 2)),
        create_fault("delayed_visibility", WRITES, 0.3, 3),
        create_event("cut_off", 30),
        Fault("clock_skew", "*", ("start",), random.uniform(-600, 600), 0.4, max_count=math.inf),
        create_event(random.choice(OUTAGES), 30),
        create_event("kill_all"),
    ]


def _draw_orphaned_writes(random: Random) -> list[Fault]:
    """Return late writes of dead workers, which find their record deleted. They are mild faults."""
    return [
        Fault("orphaned_write", key, seconds=random.uniform(0, 20), probability=0.5, max_count=2)
        for key in ("manifests/*", random.choice(["result.json", "control/*", "backups/*"]))
        if random.random() < FAULT_PROBABILITY
    ]


def _draw_slow_workers(random: Random) -> list[Fault]:
    return [
        Fault(kind, at_seconds=random.uniform(0, ACTIVE_SECONDS))
        for kind in ("slow_cpu", "slow_cpu", "slow_link")
        if random.random() < FAULT_PROBABILITY
    ]


def _draw_partitions(random: Random) -> list[Fault]:
    bucket = random.choice(["logs-0", "bucket-1"])
    fault = Fault("partition", bucket=bucket, at_seconds=random.uniform(0, ACTIVE_SECONDS))
    return [fault] if random.random() < FAULT_PROBABILITY else []


def _list_severe_faults(random: Random) -> list[Fault]:
    """Return faults after which a run may stall, and must succeed when it is resumed."""
    time = random.uniform(0, ACTIVE_SECONDS)
    outage = random.choice(OUTAGES)
    return [
        Fault("kill", "contribution-0000", max_count=math.inf, skip_count=1),
        Fault("kill", methods=WRITES, probability=0.2, max_count=math.inf, timing="after"),
        Fault("pause", methods=READS, probability=0.005, seconds=100, max_count=3),
        Fault("drop", methods=("invoke",), probability=0.7, max_count=math.inf),
        Fault("corrupt_object", "rounds/*", probability=0.3, max_count=math.inf),
        Fault(outage, seconds=random.uniform(30, 150), at_seconds=time),
        Fault("kill_all", at_seconds=time),
    ]


def _list_damage(random: Random, scenario: Scenario) -> list[Fault]:
    """Return severe faults at rest. What cannot be computed again is restored after a time."""

    def create_damage(key: str, kind: str | None = None, seconds: float = 0.0) -> Fault:
        kind = kind or random.choice(["corrupt_object", "deleted_object"])
        if random.random() < 0.5:
            return Fault(kind, key, seconds=seconds, at_seconds=random.uniform(1, ACTIVE_SECONDS))
        method = "get" if kind == "not_found" else random.choice(["create", "get"])
        return Fault(kind, key, (method,), seconds, probability=0.1, max_count=2)

    seconds = random.uniform(5, 60)
    logs = "input" if scenario.real_job is None else "part-*"
    faults = [
        Fault("changed_object", seconds=seconds, at_seconds=random.uniform(0, ACTIVE_SECONDS)),
        create_damage(logs, "deleted_object", seconds),
        create_damage("runs/*", "not_found", seconds),
    ]
    if not scenario.has_trace_model:
        faults += [create_damage(key) for key in ("versions/*", "versions/*", "rounds/0*")]
    return faults
