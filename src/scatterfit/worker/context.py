"""The state of an invocation that outlives a round."""

import asyncio
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from scatterfit.core.buffers import Buffer
from scatterfit.core.concurrency import TaskScope
from scatterfit.core.model import Model, SliceState
from scatterfit.fleet.invocation import Invocation
from scatterfit.protocol.claims import get_worker_index, get_worker_shards
from scatterfit.protocol.run import Run
from scatterfit.protocol.stages import Stage
from scatterfit.protocol.topology import Task
from scatterfit.worker.budget import MemoryBudget
from scatterfit.worker.liveness.claims import ClaimManager
from scatterfit.worker.liveness.spares import SwitchPlanner
from scatterfit.worker.liveness.speed import SpeedMonitor
from scatterfit.worker.liveness.supervisor import Supervisor
from scatterfit.worker.liveness.utilization import UtilizationMeter
from scatterfit.worker.prefetch import Prefetcher, RowKey
from scatterfit.worker.replica import ReplicaLoader
from scatterfit.worker.runtime import Runtime
from scatterfit.worker.set_aside_cache import SetAsideCache
from scatterfit.worker.storage_ledger import StorageLedger
from scatterfit.worker.timing import Durations, Progress, Timeline


class SliceIdentity(NamedTuple):
    """What a manifest must state for a cached slice to be part of its version."""

    version: int
    parent_digest: str
    contribution_hash: int
    slice_digest: str


class CachedSlice(NamedTuple):
    identity: SliceIdentity
    state: SliceState


@dataclass(kw_only=True)
class WorkerContext:
    """Nothing here affects a result: every cache is checked against a manifest."""

    runtime: Runtime
    invocation: Invocation
    run: Run
    scope: TaskScope
    timeline: Timeline
    progress: Progress
    storage_ledger: StorageLedger
    utilization: UtilizationMeter
    supervisor: Supervisor
    claim_manager: ClaimManager
    budget: MemoryBudget
    stage: Stage
    """That of the round which is being served."""
    model: Model
    prefetcher: Prefetcher
    replica: ReplicaLoader
    durations: Durations
    speed: SpeedMonitor
    row_lock: asyncio.Lock
    """Held by the task that consumes rows."""
    slice_states: dict[int, CachedSlice] = field(default_factory=dict)
    """The slices that this worker merged or restored last: see slices.py."""
    slice_locks: dict[int, asyncio.Lock] = field(default_factory=lambda: defaultdict(asyncio.Lock))
    prefetched_responses: dict[tuple[Task, int], Buffer] = field(default_factory=dict)
    """What the last update phase has read for a shard's next working set, by source and shard."""
    sent_requests: dict[int, Sequence[Buffer]] = field(default_factory=dict)
    """Those in the last contribution of each shard, which their responses omit."""
    listed_requests: dict[RowKey, Sequence[Buffer]] = field(default_factory=dict)
    """The keys of a later round's rows, which this worker has listed during a barrier."""
    confirmation: asyncio.Task[None] | None = None
    """Ends once the store holds the manifest that this worker derived last."""
    is_confirmation_awaited: asyncio.Event = field(default_factory=asyncio.Event)
    set_aside_cache: SetAsideCache = field(default_factory=SetAsideCache)

    def __post_init__(self) -> None:
        self.switch_planner = SwitchPlanner(self.invocation.is_spare)
        self.slice_slots = asyncio.Semaphore(self.budget.merge_count)
        """Held by each task that loads, merges or reads a slice."""

    async def wait_for_confirmation(self) -> None:
        """Return once the version that this worker computes on is known to be committed."""
        if self.confirmation is not None:
            self.is_confirmation_awaited.set()
            await asyncio.shield(self.confirmation)

    def get_shards(self, worker_index: int) -> range:
        worker_count = self.supervisor.control.launched_count
        return get_worker_shards(worker_index, len(self.stage.graph.shards), worker_count)

    def get_worker_index(self, shard_index: int) -> int:
        worker_count = self.supervisor.control.launched_count
        return get_worker_index(shard_index, len(self.stage.graph.shards), worker_count)
