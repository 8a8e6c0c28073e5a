"""Claims and heartbeats: who runs the tasks of a worker index. They affect only liveness.

Each worker index has a block of consecutive shards. Its claims form a chain of write-once
attempts, and the last one counts.
"""

from typing import Literal, NamedTuple

import msgspec
from msgspec.structs import replace

from scatterfit.errors import CorruptObjectError
from scatterfit.protocol.records import create_record, encode_record, find_last_record, read_record
from scatterfit.protocol.run import Run
from scatterfit.storage.interface import Location

ClaimKind = Literal["launch", "handover", "takeover", "replacement", "reclaim"]


class Claim(msgspec.Struct, frozen=True, kw_only=True):
    worker_index: int
    attempt: int
    invocation_id: str
    kind: ClaimKind
    """A takeover is temporary: its holder has a worker index of its own."""
    time: float
    round_index: int
    """The round that was open when the claim was made."""
    round_attempt_count: int
    """The number of claims in `round_index` that followed a failure, this one included."""
    is_eviction: bool = False
    """Whether this is a takeover from a slow holder, which reclaims only if it finishes first."""
    remaining_seconds: float | None = None
    """Of the claimant's lifetime."""
    follows_failed_retry: bool = False
    """Whether this is a handover from a successor that finished no task in its whole lifetime."""


class Utilization(NamedTuple):
    cpu: float = 0.0
    """1 is one vCPU, or the function's whole share of one."""
    link: float = 0.0
    """1 is a download at `WORKER_BYTES_PER_SECOND`."""


class Heartbeat(msgspec.Struct, frozen=True):
    """Written only during a long task, a long round that makes progress, or a slowdown."""

    time: float
    interval_seconds: float
    idle_seconds: float | None = 0.0
    """The time since the writer's work last advanced. None if it has not, or keeps failing."""
    is_retry: bool = False
    """Whether the writer repeats a task that another invocation has begun."""
    is_computing: bool = False
    """Whether the writer is in a computation, which shows no progress until it ends."""
    claim_attempt: int | None = None
    """The writer's claim, whose time on the store's clock dates a heartbeat that arrives late."""
    claim_age_seconds: float = 0.0
    """The time since the writer began to store that claim."""
    utilization: Utilization | None = None
    """The writer's recent use of its CPU and link. None if unknown, or if the store limited it."""
    is_partitioned: bool = False
    """Whether a failing request has kept the writer's task from advancing for a long time."""
    pending_read: Location | None = None
    """A download that the writer has waited for. It tells a slow bucket from a slow host."""
    first_attempt: "Heartbeat | None" = None
    """What a retry's heartbeat replaced, with the store's `time`. That progress still counts."""
    row_seconds: float = 0.0
    """For how long a retry has consumed rows. The stall timeout is suspended for that time."""
    remaining_seconds: float = 0.0
    """Of the writer's lifetime. A retry cannot recover after that, so the suspension ends."""
    earlier_retry: "Heartbeat | None" = None
    """Like `first_attempt`, for a replaced heartbeat with more `row_seconds`."""


def get_worker_index(shard_index: int, shard_count: int, worker_count: int) -> int:
    return shard_index * worker_count // shard_count


def get_worker_shards(worker_index: int, shard_count: int, worker_count: int) -> range:
    start, end = (
        -(-index * shard_count // worker_count) for index in (worker_index, worker_index + 1)
    )
    return range(start, end)


class ClaimLog:
    """The claims of one launch."""

    def __init__(self, run: Run, launch_epoch: int) -> None:
        self._run = run
        self._launch_epoch = launch_epoch
        self._latest: dict[int, Claim] = {}

    async def find_latest(self, worker_index: int) -> Claim | None:
        known = self._latest.get(worker_index)
        first_attempt = 0 if known is None else known.attempt + 1
        claim = await find_last_record(
            lambda attempt: self._read_claim(worker_index, attempt), first_attempt
        )
        return self._latest.get(worker_index) if claim is None else self._remember(claim)

    async def has_started(self, worker_index: int) -> bool:
        """Return whether an invocation with `worker_index` as its own index has claimed it."""
        attempt = 0
        while (claim := await self._read_claim(worker_index, attempt)) and claim.kind == "takeover":
            attempt += 1
        return claim is not None

    async def create(self, claim: Claim) -> bool:
        """Return whether `claim` won its attempt."""
        location = self._run.keys.get_claim(self._launch_epoch, claim.worker_index, claim.attempt)
        try:
            winner = await create_record(self._run.client, location, claim)
        except CorruptObjectError:
            return False
        self._remember(winner)
        return winner.invocation_id == claim.invocation_id

    async def read_heartbeat(self, worker_index: int) -> Heartbeat | None:
        location = self._run.keys.get_heartbeat(self._launch_epoch, worker_index)
        try:
            return await read_record(self._run.client, location, Heartbeat)
        except CorruptObjectError:
            return None

    async def write_heartbeat(self, worker_index: int, heartbeat: Heartbeat) -> None:
        location = self._run.keys.get_heartbeat(self._launch_epoch, worker_index)
        if heartbeat.is_retry and (previous := await self.read_heartbeat(worker_index)):
            kept = {
                "first_attempt": previous.first_attempt,
                "earlier_retry": previous.earlier_retry,
            }
            is_longer = previous.row_seconds > heartbeat.row_seconds
            has_progress = not previous.is_retry or is_longer
            if has_progress and (info := await self._run.client.head(location)):
                name = "earlier_retry" if previous.is_retry else "first_attempt"
                kept[name] = replace(previous, time=info.modified_time, **dict.fromkeys(kept))
            heartbeat = replace(heartbeat, **kept)
        await self._run.client.put(location, encode_record(heartbeat))

    async def _read_claim(self, worker_index: int, attempt: int) -> Claim | None:
        location = self._run.keys.get_claim(self._launch_epoch, worker_index, attempt)
        try:
            return await read_record(self._run.client, location, Claim)
        except CorruptObjectError:
            # An unreadable claim acts as an expired takeover, which anyone may follow.
            return Claim(
                worker_index=worker_index,
                attempt=attempt,
                invocation_id="",
                kind="takeover",
                time=0.0,
                round_index=0,
                round_attempt_count=1,
            )

    def _remember(self, claim: Claim) -> Claim:
        known = self._latest.get(claim.worker_index)
        if known is None or claim.attempt > known.attempt:
            self._latest[claim.worker_index] = claim
        return self._latest[claim.worker_index]
