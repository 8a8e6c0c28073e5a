"""Lets a worker notice that the fleet keeps waiting for it. See journal/stragglers.md.

Hosts differ in speed for minutes at a time, so a successor is probably faster.
"""

from contextlib import suppress

from scatterfit.core.concurrency import gather
from scatterfit.errors import StoreError
from scatterfit.fleet.invocation import Invocation
from scatterfit.protocol.outputs import RoundOutputs
from scatterfit.protocol.topology import Step, Task
from scatterfit.worker.context import WorkerContext
from scatterfit.worker.timing import ROW_PHASE

MIN_SHARD_COUNT = 8
MIN_ROW_PHASE_SECONDS = 1.0
"""The store rounds its times down to seconds."""
PEER_COUNT = 4
TOLERATED_FRACTION = 0.15
"""Of the row phase. A smaller delay per round does not accumulate."""
HANDOVER_SECONDS = 4.0
"""About the time that the fleet loses in a handover."""
MIN_DELAYED_ROUND_COUNT = 3
MAX_DELAY = "maximum delay"
"""An entry of `Durations`. It doubles with each such handover, as the rows may be the cause."""


class HostHistory:
    """Outlives an invocation. A platform prefers the warm process that a straggler has left."""

    def __init__(self) -> None:
        self._slow_run_id: str | None = None
        self._rejected_predecessor_ids: set[str | None] = set()

    def record_straggler(self, invocation: Invocation) -> None:
        self._slow_run_id = invocation.run_id

    def reject_successor(self, invocation: Invocation) -> bool:
        """Return whether a straggler's successor should run elsewhere. Each is rejected once."""
        if invocation.run_id != self._slow_run_id or MAX_DELAY not in invocation.durations:
            return False
        is_new = invocation.predecessor_id not in self._rejected_predecessor_ids
        self._rejected_predecessor_ids.add(invocation.predecessor_id)
        return is_new and not invocation.claims_at_once


async def record_delay(worker: WorkerContext, outputs: RoundOutputs, has_waited: bool) -> None:
    """Set `Progress.is_straggler` once a handover costs less than the delays so far and to come.

    `has_waited` says whether another worker's contribution was later, which saves the requests.
    """
    row_seconds = worker.durations.get_latest(ROW_PHASE, default=0.0)
    if row_seconds < MIN_ROW_PHASE_SECONDS or not _has_equal_peers(worker, outputs):
        return
    max_seconds = worker.durations.get_latest(MAX_DELAY, default=HANDOVER_SECONDS)
    seconds = 0.0 if has_waited else await _read_delay(worker, outputs)
    seconds -= TOLERATED_FRACTION * row_seconds
    progress = worker.progress
    step_seconds = min(seconds, max_seconds / (MIN_DELAYED_ROUND_COUNT - 0.5))
    progress.delay_seconds = max(0.0, progress.delay_seconds + step_seconds)
    future_seconds = seconds * (outputs.stage.rounds[-1] - outputs.round_index - 2)
    if seconds > 0 and min(progress.delay_seconds, future_seconds / 2) > max_seconds:
        if not progress.is_straggler.is_set():
            worker.durations.replace_samples(MAX_DELAY, 2 * max_seconds)
        progress.is_straggler.set()


def _has_equal_peers(worker: WorkerContext, outputs: RoundOutputs) -> bool:
    """Return whether each worker trains one shard, and this one reads all contributions."""
    grid = outputs.graph.grid
    return (
        MIN_SHARD_COUNT <= grid.shard_count == worker.supervisor.control.launched_count
        and not grid.is_two_level
        and not worker.claim_manager.list_taken_over_indices()
    )


async def _read_delay(worker: WorkerContext, outputs: RoundOutputs) -> float:
    """Return the seconds from the last contribution of some random peers to this worker's."""
    own_index = worker.claim_manager.own_index
    peers = [index for index in outputs.graph.shards if index != own_index]
    indices = [own_index, *worker.runtime.random.sample(peers, PEER_COUNT)]
    tasks = (Task(outputs.round_index, Step.CONTRIBUTION, index) for index in indices)
    with suppress(StoreError):
        infos = await gather(worker.run.client.head(outputs.get_location(task)) for task in tasks)
        if all(infos):
            own_time, *peer_times = (info.modified_time for info in filter(None, infos))
            return own_time - max(peer_times)
    return 0.0
