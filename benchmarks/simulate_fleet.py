"""Simulates a fleet of 1,000 workers, and fleets under churn.

    python -m benchmarks.simulate_fleet tenfold                   # Takes about 15 minutes.
    python -m benchmarks.simulate_fleet parquet-64 none half-in-35 all-in-60 all-in-20
    python -m benchmarks.simulate_fleet working-sets none lifetime-40

Further options go to `benchmarks.simulate_job`. The payload sizes of `tenfold` are estimates.
"""

import argparse

from benchmarks import simulate_job
from scatterfit.core.billing import compute_cost

PARQUET = (
    "--rounds 10 --holdout-gb 0.15 --chunk-mb 30.4 --contribution-mb 5 --byte-scale 1024 "
    "--parse-seconds 0.265 --train-seconds 0.265"
)
TEXT = "--schedule equal --pilot-fraction 0 --set-aside-kb 0 --byte-scale 1024"
JOBS = {
    "parquet-300": f"{PARQUET} --input-gb 127.2",
    "parquet-64": f"{PARQUET} --input-gb 27.1 --shards 64 --pilot-fraction 0.0028",
    "text-300": TEXT,
    "text-64": f"{TEXT} --input-gb 85 --shards 64",
    "tenfold": f"{PARQUET} --shards 1000 --quota 1100 --memory-mb 1769 --input-gb 1290 "
    "--pilot-fraction 0.00006 --contribution-mb 10 --partial-sum-mb 2 --slice-mb 0.48 "
    "--delta-mb 10 --parse-seconds 0.81 --train-seconds 0.81 --encode-seconds 0.16 "
    "--sum-seconds 0.08 --byte-scale 2048",
    "working-sets": "--shards 32 --rounds 16 --schedule equal --pilot-fraction 0 --input-gb 66 "
    "--holdout-gb 0.15 --checkpoint-interval 8 --contribution-mb 10 --request-mb 4 "
    "--response-mb 36 --slice-mb 220 --delta-mb 0 --parse-seconds 1.3 --train-seconds 3.8 "
    "--list-seconds 0.18 --encode-seconds 0.4 --merge-seconds 0.3 --gather-seconds 0.2 "
    "--apply-seconds 0.13 --byte-scale 256",
}
FAULTS = {
    "none": "",
    "5-percent": "--kill-fraction 0.05",
    "half-in-35": "--kill-fraction 0.5 --kill-window-seconds 35",
    "all-in-60": "--kill-fraction 1 --kill-window-seconds 60",
    "all-in-20": "--kill-fraction 1 --kill-window-seconds 20",
    "lifetime-15": "--lifetime-seconds 15",
    "lifetime-40": "--lifetime-seconds 40",
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job", choices=JOBS)
    parser.add_argument("faults", nargs="*", help=f"any of {', '.join(FAULTS)}")
    options, further_arguments = parser.parse_known_args()
    for name in options.faults or ["none"]:
        arguments = [*JOBS[options.job].split(), *FAULTS[name].split(), *further_arguments]
        world = simulate_job.run_simulation(simulate_job.create_parser().parse_args(arguments))
        usage = world.take_snapshot().usage
        throttled_fraction = usage.requests.throttled / world.store.request_counts.total()
        print(
            f"{options.job}, {name}: {world.history.final_state} in "
            f"{world.commit_snapshots[-1].time:.1f} s, ${compute_cost(usage).total:.3f}, "
            f"{usage.invocation_count} invocations, {world.faults.counts['kill']} kills, "
            f"{throttled_fraction:.2%} throttled (simulated, list prices)",
            *filter(None, [world.history.final_reason, *world.history.errors[:1]]),
            flush=True,
        )


if __name__ == "__main__":
    main()
