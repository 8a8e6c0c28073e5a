"""Everything that determines a history."""

import math
from dataclasses import dataclass, field
from typing import Literal, NamedTuple

from scatterfit.config.job import LimitsConfig
from scatterfit.config.platform import DEFAULT_LIFETIME_SECONDS
from scatterfit.core.grid import MAX_ONE_LEVEL_SHARD_COUNT
from simulation.faults import Fault
from simulation.jobs import RandomJob


@dataclass(frozen=True, kw_only=True)
class Workload:
    """Sizes and CPU times. Times are seconds on one vCPU of a function."""

    byte_scale: int = 1
    """The number of simulated bytes that one byte of input or of a payload stands for."""
    input_bytes: float = 256
    """Per shard and round."""
    holdout_bytes: float = 128
    """Per shard."""
    chunk_bytes: float = 128
    contribution_bytes: float = 0
    """Per shard and round, as are the next three sizes."""
    partial_sum_bytes: float = 0
    slice_bytes: float = 0
    delta_bytes: float = 0
    request_bytes: float = 0
    """Per shard and round, as is `response_bytes`."""
    response_bytes: float = 0
    union_factor: float = 1
    """The distinct keys of a shard group, relative to those of a shard."""
    parameter_count: int = 1000
    import_seconds: float = 0.3
    create_replica_seconds: float = 0.05
    parse_seconds: float = 0.01
    """Receiving and parsing `input_bytes`."""
    train_seconds: float = 0.1
    """Training on `input_bytes`."""
    encode_seconds: float = 0.01
    """Building a contribution after the last row."""
    sum_seconds: float = 0.01
    merge_seconds: float = 0.01
    apply_seconds: float = 0.01
    """Applying the deltas of all slices, loading all slices, or creating a working set."""
    list_seconds: float = 0.005
    """Listing the keys of `input_bytes`."""
    gather_seconds: float = 0.0
    relay_seconds: float = 0.0


class HeldBucket(NamedTuple):
    """A bucket that executes the requests of a time interval only at its end."""

    bucket: str
    start_seconds: float
    end_seconds: float


class Exchange(NamedTuple):
    """A keyed exchange of a toy model. Its rows depend on the answers of all earlier ones."""

    shard_count: int
    fleet: tuple[int, int] | None = None
    """The worker count and the memory size, unless they are those of the training."""
    revises_input: bool = True


@dataclass(frozen=True, kw_only=True)
class Scenario:
    seed: int = 0
    model: Literal["trace", "sum", "sized"] = "trace"
    """See `simulation.models`. A history of the sized model is not recorded."""
    real_job: RandomJob | None = None
    """If set, the product's model and data layer replace `model` and the toy input."""
    constants: dict[str, float] = field(default_factory=dict)
    """Replaces the product's constants of these import paths, so that small objects take the code
    paths of large ones."""
    workload: Workload = Workload()
    shard_count: int = 4
    worker_count: int | None = None
    round_count: int = 4
    checkpoint_interval: int = 1
    exchange_shard_count: int = 0
    """If set, a toy model's rows depend on a keyed exchange, which is round 0."""
    exchange_fleet: tuple[int, int] | None = None
    """The worker count and the memory size, if the exchange or a real job's join has its own."""
    warm_ups_per_worker: float = 1
    """Of each fleet but the first. With more than one, the fleet chooses its hosts."""
    earlier_exchanges: tuple[Exchange, ...] = ()
    """The stages before that one."""
    has_phases: bool = False
    """Whether each exchange that ends a fleet has them."""
    restarts_training: bool = False
    """Whether the first evaluation of a toy model revises the input. A real job counts labels."""
    has_working_sets: bool = False
    max_one_level_shard_count: int = MAX_ONE_LEVEL_SHARD_COUNT
    memory_mb: int = 3008
    larger_memory_sizes_mb: tuple[int, ...] = ()
    """Those to which the run may grow its workers."""
    lifetime_seconds: int = DEFAULT_LIFETIME_SECONDS
    limits: LimitsConfig = field(default_factory=LimitsConfig)
    bucket_count: int = 2
    input_bucket_count: int = 1
    latency_profile: Literal["standard", "express"] = "standard"
    reads_per_second: float = 5500
    writes_per_second: float = 3500
    bucket_bytes_per_second: float = 0.0
    """What the server of one bucket sends at most, or 0 for no limit."""
    concurrency_quota: int = 1000
    quota_end_seconds: float = math.inf
    """From this time, the quota limits nothing, as if other functions had ended."""
    cold_start_seconds: tuple[float, float] = (0.3, 0.9)
    """The bounds of the time from an event to the handler's first line."""
    has_recorded_speeds: bool = False
    """Whether each invocation gets a new host with `HostSpeeds`, instead of the median host."""
    new_connection_seconds: float = 0.0
    """What a request waits for the handshakes if it finds no open connection to its bucket."""
    faults: tuple[Fault, ...] = ()
    held_bucket: HeldBucket | None = None
    fault_end_seconds: float = 300.0
    """No fault starts after this time."""
    is_client_attached: bool = True
    """If False, only the scheduled watchdog restarts the run."""
    reader_count: int = 0
    prune_times: tuple[float, ...] = ()
    cancel_times: tuple[float, ...] = ()
    resume_times: tuple[float, ...] = ()
    """When another client tries to resume the run, whatever its state is."""
    max_resume_count: int = 3
    """How often the submitter resumes a run. Before the last time, it waits for faults to end."""
    initial_objects: tuple[tuple[str, str, bytes], ...] = ()
    """The bucket, key and bytes of objects that precede the run."""
    may_stall: bool = False
    expected_states: tuple[str, ...] = ("succeeded",)
    timeout_seconds: float = 7200.0

    @property
    def has_trace_model(self) -> bool:
        """Whether every attempt writes other bytes, so that no version can be computed again."""
        return self.model == "trace" and self.real_job is None

    @property
    def first_round_index(self) -> int:
        return -len(self.earlier_exchanges)

    @property
    def exchanges(self) -> dict[int, Exchange]:
        """By round index."""
        if not self.exchange_shard_count:
            return {}
        last = Exchange(self.exchange_shard_count, self.exchange_fleet)
        return dict(enumerate([*self.earlier_exchanges, last], self.first_round_index))

    @property
    def base_round_index(self) -> int:
        """The round before the last training stage of a toy model."""
        return self.round_count + 1 if self.restarts_training else 0

    def get_max_fault_seconds(self) -> float:
        """Return the longest time from the trigger of a fault to its end."""
        faults = (fault for fault in self.faults if fault.kind != "clock_skew")
        return max((fault.seconds + fault.max_delay_seconds for fault in faults), default=0.0)
