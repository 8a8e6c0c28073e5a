"""The control log: a run's state and limits.

Every change creates the next epoch, so only one of several rivals acts.
"""

from typing import Literal

import msgspec

from scatterfit.billing import USD_PER_GB_SECOND
from scatterfit.config.job import LimitsConfig
from scatterfit.protocol.records import (
    create_record,
    find_last_record,
    read_record,
    wait_until_visible,
)
from scatterfit.protocol.run import Run

REQUEST_COST_ALLOWANCE = 1.25
"""The bill of a run, as a multiple of its function time."""


class Fleet(msgspec.Struct, frozen=True):
    worker_count: int
    memory_mb: int
    lifetime_seconds: int


class Control(msgspec.Struct, frozen=True, kw_only=True):
    epoch: int
    author: str
    """A unique id of the writer, by which it recognizes its own record."""
    time: float
    state: Literal["running", "stalled", "failed", "cancelled", "succeeded"]
    """No record follows `succeeded`."""
    decides_outcome: bool = False
    """Whether success takes a `succeeded` record. Release 0.1.0 wrote none: its result sufficed."""
    reason: str
    is_invalid_input: bool = False
    fleet: Fleet
    limits: LimitsConfig
    generation: int = 0
    launch_epoch: int
    """The epoch that started the current workers. Workers of another launch exit."""
    launch_time: float
    launched_count: int
    """The number of worker indices. A long staging pass runs on fewer than the whole fleet."""
    launch_round_index: int = 0
    restart_count: int = 0
    """Consecutive restarts by the watchdog in `launch_round_index` with no new task output."""
    spent_usd: float = 0.0
    """The estimated bill of all earlier launches."""

    def estimate_cost(self, elapsed_seconds: float) -> float:
        """Return the run's bill if the whole fleet ran for `elapsed_seconds` since its launch."""
        gb_seconds = max(0, elapsed_seconds) * self.launched_count * self.fleet.memory_mb / 1024
        return self.spent_usd + gb_seconds * USD_PER_GB_SECOND * REQUEST_COST_ALLOWANCE

    def get_inactivity_timeout(self) -> float:
        """Return the seconds without any write after which all workers count as dead."""
        return min(30.0, max(12.0, self.limits.stall_timeout_seconds / 4))


async def read_control(run: Run, epoch: int) -> Control | None:
    return await read_record(run.client, run.keys.get_control(epoch), Control)


async def find_latest_control(
    run: Run, known: Control | None = None, min_epoch: int = 0
) -> Control:
    """Return the newest record, given one that was read earlier or an epoch that exists."""
    first_epoch = min_epoch if known is None else known.epoch + 1

    async def find_record() -> Control | None:
        return await find_last_record(lambda epoch: read_control(run, epoch), first_epoch) or known

    control = await wait_until_visible(run.client, find_record, run.keys.control_prefix.key)
    if control.state == "succeeded":  # The store may show this record before the result.
        await run.get_commit(run.topology.result_round_index)
    return control


async def append_control(
    run: Run, previous: Control, author: str, time: float, **changes: object
) -> Control:
    """Try to create the epoch after `previous`, and return the record that it holds."""
    epoch = previous.epoch + 1
    record = msgspec.structs.replace(
        previous, epoch=epoch, author=author, time=time, decides_outcome=True, **changes
    )
    return await create_record(run.client, run.keys.get_control(epoch), record)
