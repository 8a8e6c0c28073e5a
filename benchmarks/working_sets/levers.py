"""Simulates the fortnight job's round without one technique at a time.

    python -m benchmarks.working_sets.levers    # About eight minutes of CPU time.

Each row has the seconds, the GETs per section and the dollars of a mean round, on even hosts and on
hosts with recorded speeds. The GETs include hedges and records, but not the planned reads of logs.
"""

import math
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, nullcontext
from itertools import product
from statistics import mean
from unittest.mock import patch

from benchmarks.simulate_job import create_parser, run_simulation
from benchmarks.working_sets.fortnight import SETTINGS
from scatterfit.core.billing import compute_cost
from scatterfit.core.concurrency import get_core_count
from scatterfit.protocol.responses import encode_response

ROUND_COUNT = 16
FIRST_INDEX, LAST_INDEX = 4, 13
SEEDS = range(3)
HOST_SPEEDS = ("even", "recorded")


async def retain_no_rows(*_):
    return None


SLOW_DECODER = {"parse_seconds": 0.65}
VARIANTS = {
    "all techniques": {},
    "no queue of log downloads": {"storage.download_queue.MIN_QUEUED_SIZE": 10**12},
    "24 MB of read-ahead": {"read_ahead_mb": 24},
    "the earlier kernels": {
        "encode_seconds": 0.11,
        "merge_seconds": 0.26,
        "gather_seconds": 0.08,
        "apply_seconds": 0.034,
    },
    "responses with requests": {
        "worker.rounds.row_exchange.encode_response": lambda *parts: encode_response(*parts[:2])
    },
    "keys after training": {"worker.prefetch.Prefetcher.retain_when_read": retain_no_rows},
    "no early reads": {"worker.rounds.section_reader.SectionReader._record_lateness": lambda *_: 0},
    "all inputs are polled": {"worker.rounds.section_reader.MIN_LARGE_SIZE": 10**12},
    "hedges of shared links": {"storage.hedging._has_body": lambda _: False},
    "a slow decoder": SLOW_DECODER,
    "that without a pause": SLOW_DECODER
    | {"worker.prefetch.Prefetcher.pause_reads": lambda _: nullcontext()},
}
"""A name with a dot is patched in the package, and any other is an option of `simulate_job`."""


def measure_round(case):
    variant, host_speeds, seed = case
    parser = create_parser()
    parser.set_defaults(**SETTINGS)
    options = parser.parse_args([f"--seed={seed}", f"--host-speeds={host_speeds}", "--slice-mb=20"])
    options.input_gb *= ROUND_COUNT / options.rounds
    options.rounds = ROUND_COUNT
    with ExitStack() as stack:
        for name, value in VARIANTS[variant].items():
            if "." in name:
                stack.enter_context(patch(f"scatterfit.{name}", value))
            else:
                setattr(options, name, value)
        snapshots = run_simulation(options).commit_snapshots
    seconds, get_count, usd = (
        (read(snapshots[LAST_INDEX]) - read(snapshots[FIRST_INDEX])) / (LAST_INDEX - FIRST_INDEX)
        for read in (
            lambda snapshot: snapshot.time,
            lambda snapshot: snapshot.usage.requests.get,
            lambda snapshot: compute_cost(snapshot.usage).total,
        )
    )
    task_mb = 1000 * options.input_gb / options.shards / ROUND_COUNT
    get_count -= options.shards * math.ceil(task_mb / options.chunk_mb)
    return seconds, get_count / (2 * options.shards**2), usd


def main():
    with ProcessPoolExecutor(get_core_count()) as executor:
        results = executor.map(measure_round, product(VARIANTS, HOST_SPEEDS, SEEDS))
        for variant in VARIANTS:
            columns = (zip(*(next(results) for _ in SEEDS), strict=True) for _ in HOST_SPEEDS)
            cells = ("{:.2f} s {:.2f} ${:.5f}".format(*map(mean, column)) for column in columns)
            print(f"{variant:26}", *cells, sep=" | ", flush=True)


if __name__ == "__main__":
    main()
