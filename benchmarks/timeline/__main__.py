"""Shows where the fortnight job's time goes, on one Linux machine that runs nothing else.

    python -m benchmarks.timeline LOGS generate --row-count 1000000000 --seed 1
    python -m benchmarks.timeline LOGS run --worker-count 24 --round-count 20

Each worker gets one core. The emulators and the client share the remaining ones. `run` passes
further options to `benchmarks.fortnight run`, and fails if a count differs from the generator's.
"""

import argparse
import os
import sys
from pathlib import Path

from benchmarks.fortnight import StreamLayout
from benchmarks.timeline import logs, report
from benchmarks.timeline.limit import measure_rates
from benchmarks.timeline.measurement import measure_run
from scatterfit.synthetic.streams.workload import StreamWorkload


def generate_logs(arguments: argparse.Namespace) -> None:
    layout = StreamLayout(
        workload=StreamWorkload(row_count=arguments.row_count, seed=arguments.seed),
        holdout_row_count=arguments.holdout_row_count,
        buckets=[logs.BUCKET],
    )
    logs.generate_logs(arguments.directory, layout)
    print(logs.read_summary(arguments.directory))


def report_run(arguments: argparse.Namespace, job_options: list[str]) -> None:
    cores = sorted(os.sched_getaffinity(0))
    if arguments.worker_count >= len(cores):
        sys.exit(f"--worker-count={arguments.worker_count} must be below {len(cores)} cores")
    worker_cores = cores[-arguments.worker_count :]
    service_cores = cores[: -arguments.worker_count]
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    summary = logs.read_summary(arguments.directory)
    log_paths = logs.list_impression_files(arguments.directory)
    rates = measure_rates(worker_cores, log_paths[len(log_paths) // 2])
    os.sched_setaffinity(0, service_cores)
    run = measure_run(arguments.directory, arguments.run_directory, worker_cores, job_options)
    for lines in (
        report.format_requests(run),
        report.format_limit(summary, rates),
        report.format_cpu(run),
        report.format_phases(run, worker_cores, service_cores),
        report.format_result(run, summary),
    ):
        print(*lines, sep="\n", flush=True)
    if (counts := report.get_counts(run)) != summary.true_counts:
        sys.exit(f"expected the counts {summary.true_counts}, got {counts}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=lambda text: Path(text).resolve(), help="of the logs")
    commands = parser.add_subparsers(dest="command", required=True)
    add = commands.add_parser("generate").add_argument
    add("--row-count", type=int, required=True)
    add("--holdout-row-count", type=int, default=2_000_000)
    add("--seed", type=int, required=True)
    add = commands.add_parser("run").add_argument
    add("--worker-count", type=int, required=True)
    add("--run-directory", type=Path, default=Path("/dev/shm"), help="for the run's buckets")
    arguments, job_options = parser.parse_known_args()
    if arguments.command == "run":
        report_run(arguments, job_options)
    else:
        generate_logs(parser.parse_args())


if __name__ == "__main__":
    main()
