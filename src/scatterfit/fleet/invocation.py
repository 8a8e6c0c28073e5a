"""What a worker is started for, and the interface that starts it."""

from typing import Protocol

import msgspec

from scatterfit.config.job import LimitsConfig
from scatterfit.protocol.control import Fleet
from scatterfit.protocol.failures import Failure
from scatterfit.protocol.replay import Replay


class Invocation(msgspec.Struct, frozen=True, kw_only=True):
    """What an invocation is started for."""

    run_id: str
    fleet: Fleet
    fleet_index: int = 0
    """`Control.fleet_index` of the launch."""
    launch_epoch: int
    replay: Replay | None = None
    """`Control.replay` of the launch."""
    worker_index: int
    budget_usd: float = LimitsConfig().max_cost_usd
    """`Control.get_budget_usd`, which also binds a worker that cannot read the store."""
    descendant_count: int = 0
    """This invocation starts that many of the following worker indices."""
    elapsed_seconds: float = 0.0
    """The time since the launch, measured on monotonic clocks."""
    predecessor_id: str | None = None
    """The invocation that holds the index, and hands over to this one or is replaced by it."""
    has_predecessor_progressed: bool = False
    is_predecessor_dead: bool = False
    """Whether the platform has reported its death to the client, which counts no deaths."""
    is_predecessor_starved: bool = False
    """Such a successor continues however little CPU time it gets, since a third would too."""
    candidate_count: int = 0
    """If the predecessor is only slow, it invokes this many candidates for its spare."""
    is_predecessor_waiting: bool = False
    """Whether the index's holder, a taker or a dead worker, leaves its tasks to this one."""
    store_timeout_seconds: float | None = None
    """For how long a successor that starts during an outage retries its first requests."""
    blocked_environment_id: str | None = None
    """The execution environment in which the store blocked the predecessor."""
    is_quota_probe: bool = False
    """Such an invocation exits at once. Its caller learns whether the quota had room for it."""
    is_warm_up: bool = False
    """Such an invocation loads the kernels of a fleet that starts later, and exits."""
    durations: dict[str, float] = msgspec.field(default_factory=dict)
    """The invoker's typical durations, from which this invocation derives its first deadlines."""
    remaining_usd: float | None = None
    """What the launcher's listing has left of the budget, if the previous fleet has ended."""

    @property
    def is_first_launch(self) -> bool:
        """Whether the submission started it, so that it probably finds no trained version."""
        return self.launch_epoch == 0 and self.elapsed_seconds == 0 and not self.is_warm_up

    @property
    def is_spare(self) -> bool:
        """Whether its predecessor continues for as long as this one needs to get ready."""
        return self.candidate_count > 0

    @property
    def is_optional(self) -> bool:
        """Whether it is dropped instead of queued if the quota has no room for it."""
        return self.is_warm_up or self.is_spare

    @property
    def claims_at_once(self) -> bool:
        """Whether no predecessor runs the tasks of the index while this invocation gets ready."""
        return self.is_predecessor_starved or self.is_predecessor_waiting


class WorkerLauncher(Protocol):
    """Anything that may start workers: a client, the watchdog or a worker."""

    launcher_id: str

    def get_wall_time(self) -> float:
        """Return seconds since the Unix epoch. The clock may be wrong."""

    async def invoke(self, invocation: Invocation) -> None:
        """Start a worker asynchronously, or raise `FunctionError`."""

    async def invoke_and_watch(self, invocation: Invocation) -> Failure | None:
        """Like `invoke`, but wait, and return why the invocation died or was queued, if known."""
