"""The time of `scatterfit reference` for several shard counts, which alternate.

    scatterfit generate logs --workload streams --row-count 8000000
    taskset -c 0-15 python -m benchmarks.reference_time logs/job.toml

The job file must have no `[training]` table. Tuning is off, since it is the same for all counts.
"""

import argparse
import json
import resource
import subprocess
import sys
import time
from pathlib import Path


def measure_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job", type=Path)
    parser.add_argument("--shard-counts", nargs="+", type=int, default=[1, 16, 32])
    parser.add_argument("--repeat-count", type=int, default=3)
    arguments = parser.parse_args()
    for count in arguments.shard_counts * arguments.repeat_count:
        path = arguments.job.with_stem(f"shards-{count}")
        settings = f"\n[training]\nshard_count = {count}\ntune = false\n"
        path.write_text(arguments.job.read_text() + settings)
        command = [sys.executable, "-m", "scatterfit", "reference", path, "--json"]
        start_time, start_cpu_seconds = time.monotonic(), measure_cpu_seconds()
        result = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)
        print(
            f"{count} shards, {result['round_count']} rounds:",
            f"{time.monotonic() - start_time:.1f} s,",
            f"{measure_cpu_seconds() - start_cpu_seconds:.0f} CPU s,",
            result["model_digest"][:8],
        )


if __name__ == "__main__":
    main()
