"""Checks many simulated histories with random faults, or replays one.

Run it from the repository root: `python -m benchmarks.simulate_faults --help`.
"""

import argparse
import logging
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from itertools import count, islice, repeat

from simulation import chaos
from simulation.chaos import create_chaos_scenario
from simulation.checker import check_history
from simulation.fleet_changes import add_fleet_changes, can_have_spares
from simulation.version_damage import add_version_damage
from simulation.world import simulate


def set_working_set_probability(probability):
    chaos.WORKING_SET_PROBABILITY = probability


def create_scenario(seed, additions):
    """`additions` are functions that change the scenario."""
    scenario = create_chaos_scenario(seed)
    for add in additions:
        scenario = add(scenario)
    return scenario


def has_several_fleets(seed):
    scenario = create_chaos_scenario(seed)
    if scenario.real_job is not None:
        return bool(scenario.exchange_fleet and "row_id" in scenario.real_job.tables["data"])
    return any(exchange.fleet for exchange in scenario.exchanges.values())


def check_seed(seed, additions=()):
    logging.disable(logging.WARNING)  # Inspection writes notes about each real job.
    world = simulate(create_scenario(seed, additions))
    history = world.history
    invocations = [worker.invocation for worker in world.functions.started if worker.invocation]
    totals = Counter(
        requests=len(history.requests),
        invocations=len(world.functions.started),
        version_reads=len(history.version_reads),
        status_reads=len(history.status_reads),
        histories_with_replays=int(any("/replays/" in r.key and r.body for r in history.requests)),
        resumed_stalls=len(history.stall_reasons),
        real_jobs=int(world.real_job is not None),
        working_set_jobs=int(world.scenario.has_working_sets),
        histories_with_spares=int(any(i.is_spare for i in invocations)),
        histories_with_fleets=int(any(i.fleet_index for i in invocations)),
        resized_histories=int(any(b"quota admits" in (r.body or b"") for r in history.requests)),
        histories_with_faults=int(bool(world.faults.counts)),
    )
    totals[f"ended as {history.final_state}"] = 1
    return check_history(history), totals, world.faults.counts


def replay_seed(seed, additions):
    scenario = create_scenario(seed, additions)
    world = simulate(scenario)
    print(scenario)
    for request in world.history.requests:
        if request.method in ("create", "put", "delete"):
            print(
                f"{request.time:9.3f}",
                request.agent,
                request.method,
                request.key,
                request.status,
            )
    for runtime in world.functions.started:
        reason = runtime.report and (runtime.report.error or runtime.report.exit_reason)
        print(f"{runtime.name}: {runtime.start_time:.2f} to {runtime.end_time:.2f}: {reason}")
    print(world.history.stall_reasons, *check_history(world.history), sep="\n")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--count", type=int, default=10_000, help="the number of histories")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--processes", type=int, default=None, help="default: one per core")
    parser.add_argument("--replay", type=int, metavar="SEED", help="print one history's writes")
    parser.add_argument("--working-sets", action="store_true", help="in every history")
    parser.add_argument("--fleets", action="store_true", help="only histories with several")
    parser.add_argument("--phases", action="store_true", help="only histories with them")
    parser.add_argument("--version-damage", action="store_true", help="damage versions in each one")
    parser.add_argument("--spares", action="store_true", help="and fleets that follow the quota")
    options = parser.parse_args()
    additions = [add_fleet_changes] * options.spares + [add_version_damage] * options.version_damage
    probability = 1 if options.working_sets else chaos.WORKING_SET_PROBABILITY
    set_working_set_probability(probability)
    if options.replay is not None:
        replay_seed(options.replay, additions)
        return
    candidates = count(options.first_seed)
    if options.working_sets:
        candidates = (seed for seed in candidates if create_chaos_scenario(seed).has_working_sets)
    if options.spares:
        candidates = (seed for seed in candidates if can_have_spares(create_chaos_scenario(seed)))
    if options.fleets:
        candidates = (seed for seed in candidates if has_several_fleets(seed))
    if options.phases:
        candidates = (
            seed
            for seed in candidates
            if create_chaos_scenario(seed).has_phases and has_several_fleets(seed)
        )
    seeds = list(islice(candidates, options.count))
    totals = Counter()
    fault_counts = Counter()
    failed_count = 0
    start_time = time.monotonic()
    with ProcessPoolExecutor(
        options.processes, initializer=set_working_set_probability, initargs=[probability]
    ) as executor:
        for seed, outcome in zip(
            seeds,
            executor.map(check_seed, seeds, repeat(additions), chunksize=5),
            strict=True,
        ):
            violations, counts, faults = outcome
            totals.update(counts)
            fault_counts.update(faults)
            if violations:
                failed_count += 1
                promise, message = violations[0]
                print(f"seed {seed}: promise {promise}: {message.splitlines()[-1]}", flush=True)
    print(f"totals: {dict(totals)}\nfaults: {dict(fault_counts.most_common())}")
    seconds = time.monotonic() - start_time
    print(f"{failed_count} of {len(seeds)} simulated histories have a violation ({seconds:.0f} s)")
    sys.exit(1 if failed_count else 0)


if __name__ == "__main__":
    main()
