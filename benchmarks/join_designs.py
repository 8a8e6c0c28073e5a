"""Projects the bill of three designs of the label join at full size. See journal/join-cost.md.

    python -m benchmarks.join_designs

All read the same input, which is left out. The figures are a model, and no measurement.
"""

import math
from typing import NamedTuple

from scatterfit.config.platform import WORKER_BYTES_PER_SECOND
from scatterfit.core.billing import MEMORY_MB_PER_VCPU, USD_PER_GB_SECOND, USD_PER_GET, USD_PER_PUT
from scatterfit.core.grid import create_grid

RECORD_COUNT = 5.17e9
RECORD_SIZE = 13.2
CANDIDATE_SHARE = 0.09
"""The events, their rows, the duplicates and the collisions of 40-bit fingerprints."""
MEMORY_MB = 1024
USD_PER_SECOND = USD_PER_GB_SECOND * MEMORY_MB / 1024
TASK_SIZE = 360e6
FIXED_SECONDS = 9.0
"""Of each worker: its launch, and its wait for the slowest source and owner."""
BARRIER_SECONDS = 1.0


class Design(NamedTuple):
    name: str
    record_size: float
    """The bytes that a record sends, in all exchanges."""
    held_size: float
    """The bytes of a record in a task's memory."""
    record_seconds: float
    tasks_per_worker: int
    direct_count: int
    relayed_count: int
    """The exchanges between all shards, without and with relays."""


DESIGNS = [
    Design("whole records", RECORD_SIZE, RECORD_SIZE, 100e-9, 2, 1, 1),
    # A source keeps its records in memory until the owners have named the candidates.
    Design("fingerprints first", 2.1 + CANDIDATE_SHARE * RECORD_SIZE, RECORD_SIZE, 130e-9, 1, 1, 3),
    Design("also relayed", 4.2 + 2 * CANDIDATE_SHARE * RECORD_SIZE, RECORD_SIZE, 130e-9, 1, 0, 4),
]


def compute_bill(design):
    shard_count = math.ceil(RECORD_COUNT * design.held_size / TASK_SIZE)
    worker_count = shard_count / design.tasks_per_worker
    grid = create_grid(shard_count)
    relay_count = len(grid.shard_groups) * len(grid.slice_groups)
    relayed_gets = shard_count * (len(grid.shard_groups) + len(grid.slice_groups))
    get_count = design.direct_count * shard_count**2 + design.relayed_count * relayed_gets
    exchange_count = design.direct_count + design.relayed_count
    put_count = exchange_count * shard_count + design.relayed_count * relay_count
    # Only the last upload of a worker does not overlap with a scan.
    transfer_size = RECORD_COUNT * design.record_size * (1 + 1 / design.tasks_per_worker)
    barrier_count = exchange_count + design.relayed_count
    cpu_seconds = RECORD_COUNT * design.record_seconds
    return {
        "links": transfer_size / WORKER_BYTES_PER_SECOND * USD_PER_SECOND,
        "cpu": cpu_seconds * MEMORY_MB_PER_VCPU / MEMORY_MB * USD_PER_SECOND,
        "requests": get_count * USD_PER_GET + put_count * USD_PER_PUT,
        "waiting": worker_count
        * (FIXED_SECONDS + barrier_count * BARRIER_SECONDS)
        * USD_PER_SECOND,
    }


def main():
    for design in DESIGNS:
        bill = compute_bill(design)
        parts = ", ".join(f"{name} ${usd:.3f}" for name, usd in bill.items())
        print(f"{design.name}: ${sum(bill.values()):.3f} ({parts})")


if __name__ == "__main__":
    main()
